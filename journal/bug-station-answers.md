# The plan and the stations disagreed

**Found by** an independent tester (a model). A pass that a station retained stayed out of the plan, and its satellite was booked twice. A station that withdrew an imminent pass had its whole answer
discarded, as had one that sent `null` for an empty list. A pass that `plan update` added near the lead time read `booked`, and no station was asked.

**Cause.** The service judged an answer only against its own edit of that cycle, and a request never reached back before the lead time.

**Fix.** Every retained pass enters the plan and frees its radios, and every refused pass of that station leaves it. A request starts at the earliest pass that an operator has booked or cancelled, and the
station decides whether that is too late. Refusing such a pass in `plan update` was rejected, since the command does not know the lead time. It costs nothing.

**Tests.** `restore_retained_pass_that_has_left_the_plan`, `remove_withdrawn_passes_of_own_station_also_within_lead_time`, `read_null_and_absent_lists_as_empty`,
`tell_station_of_pass_that_is_added_within_lead_time`.
