# Expediting booked passes in a declared outage

**Found by** an independent tester (a model). Three of four bookings were at a station that was declared down, with a probability of 95%.

**Cause.** The command line and the HTTP API read the plan, and not the notices.

**Fix.** Both remove the passes in declared outages and those that an operator has cancelled, from the plan and from the opportunities. It costs nothing.

**Tests.** `remove_passes_that_outages_and_cancellations_make_unavailable`.
