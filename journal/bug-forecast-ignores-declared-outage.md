# A forecast relied on passes in a declared outage

**Found by** an independent tester (a model). A burn read "100% likely to start in time" while every station was declared down until after its time.

**Cause.** Such passes stay in the plan if an operator has booked them, or no service runs. Only `plan expedite` left them out.

**Fix.** Every forecast of the command line and the API uses `FleetPlan::select_expected_passes`. It keeps the passes that have started, since they may have delivered a command.

**Cost.** One pass over the plan per forecast.

**Tests.** `forecast_no_delivery_through_passes_in_declared_outages`.
