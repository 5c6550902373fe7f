# Another center's outage cleared the alert of a burn

**Found by** an independent tester (a model), by reading.

**Symptom.** An untimed burn that was 50% to 89% likely to start in time lost its alert while any center was unread.

**Cause.** That center may have sent it, so its forecast is removed. The alert then compared only the median start with the deadline.

**Fix.** The removed forecast's probability is kept, and decides while no delivery is logged.

**Cost.** The alert also stays if the unread center has sent the burn.

**Test.** `keep_alert_of_unlikely_burn_that_may_have_unlogged_uplink`.
