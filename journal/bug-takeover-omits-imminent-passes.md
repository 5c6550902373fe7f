# After a takeover, a pass read `booked` that its station had cancelled

**Found by** an independent tester (a model). The active instance died after a station had cancelled a pass 22 minutes ahead, and before that was logged. Its successor took over 12 minutes later.

**Cause.** Every schedule began at the end of the lead time, so a difference that had moved into it was never sent. A failure to log, or an endpoint that is down, has the same effect.

**Fix.** A schedule begins 30 s ahead unless the station's last answer in this term covers the same imminent passes. The station then books the pass again or refuses it, and cancels or retains the other, and the plan follows its answer.

**Cost.** A station can be asked for a change within its lead time, but only to restore the logged plan.

**Test.** `send_passes_within_lead_time_if_station_may_differ_from_plan`.
