# A forecast ignored a pending committee change, and the burn was missed

**Found by** an independent tester (a model): 98% after a launch was submitted, and then `missed`.

**Cause.** No anchor is proposed until a block that changes the committee is final. The forecast assumed a block 15 s after the anchor.

**Fix.** The gateway reports that block's phase and voters, and each trial starts the command's sweep when the change is final. `governance submit` does not list the burns that the pause delays; their statuses and alerts show it.

**Cost.** None beyond the request of [the stopped center's fix](bug-forecast-denies-burn-of-stopped-center.md).

**Test.** `start_sweep_when_pending_committee_change_is_final`.
