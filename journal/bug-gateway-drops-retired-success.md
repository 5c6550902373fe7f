# A gateway dropped the logged success of a retired satellite

**Found by** an independent tester (a model), by reading. A rollout would expire if a satellite of an earlier stage had retired, and the gateways no longer held its outcome.

**Cause.** A gateway took a validator's answer only under a current key, although satellites accept the last key of a retired one.

**Fix.** It accepts that key too.

**Cost.** None.

**Test.** `deliver_logged_success_of_a_satellite_that_has_retired_since` in `orbital-command`.
