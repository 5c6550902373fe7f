# A gateway that starts before its WAN releases a cancelled burn

**Found by** an independent tester (a model), on real processes.

**Symptom.** A satellite and a whole center restarted, and the WAN returned 6 s later. An overdue burn that was cancelled at another center ran after 4 s.

**Cause.** `CatchUp` waits for a quorum of the gateway's own center. Other centers confirm nothing, and have 2 s to connect.

**Open.** No fix was tried. Waiting for every center would delay each start by the full timeout of 30 s while one is down, and a longer WAN outage would have the same effect.

**Test.** The expected failure `release_no_overdue_burn_before_another_center_connects_within_the_timeout` in `orbital-byzantine`.
