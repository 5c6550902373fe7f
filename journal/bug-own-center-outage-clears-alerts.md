# The outage of a burn's own center clears its alerts

**Found by** an independent tester (a model), on real processes. **It is open;** no fix was attempted, for lack of time.

**Symptom.** While the validators and the gateway of the center that logged a root-final burn are down, it has no forecast, and its `at-risk` and `cancellation-at-risk` alerts can end. `unread_centers` names the center.

**Cause.** `forecast_subjects` calls `fetch_votes` also for root-final commands. That fails without the center, and only the centers of commands that await the root are exempt.

**A fix to try.** Skip `fetch_votes` for a command that is on board. For one that awaits its uplink the failure is deliberate, since only its center's validators release it.
