# The planner left whole days without passes

**Found by** an independent tester (a model). Stations refused bookings for 15 minutes, their endpoints failed during a renewal, or operators booked passes a month ahead. Each time a later day had no
ground pass, and no error or alert.

**Cause.** A refusal was kept until its pass had ended, so a few minutes excluded every opportunity. The plan's end was each satellite's last contact, so crosslinks or a distant
pass hid the gap before them from the renewal and from the alert.

**Fix.** All refusals of a station expire together after 15 minutes. Expiring them one by one would let a search fill a day thinly from the first few. Each search renews any 12 hours
before the horizon that have less than three quarters of their budget of ground passes. A gap-based end alone would miss a thin day. The alert's end is the start of the first day without
passes. The cost is one search per review for a period that cannot be filled, as in a long outage of most stations.

**Tests.** `renew_period_without_ground_passes_before_later_bookings`, `ask_again_for_refused_pass`, `end_coverage_before_distant_bookings_and_crosslinks`.
