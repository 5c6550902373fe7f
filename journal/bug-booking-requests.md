# An operator's request was taken as met, or never made

**Found by** an independent tester (a model). A request that overlapped one minute of a planned pass read `booked`, and was never booked. A pass of `--add` that the plan already had was cancelled in an outage.

**Cause.** Any overlap met a request. `plan update` derived its requests from the difference to the present plan.

**Fix.** Only a pass that covers a request meets it, and every listed pass is requested. A repeated `--add` therefore counts against the limit on requests. A pass that is added before the
service's first heartbeat is still no request.

**Tests.** `report_request_as_booked_only_if_a_pass_covers_it`, `keep_added_pass_that_the_plan_already_had`.
