# A routine step that had run read "ended before approval"

**Found by** an independent tester (a model), on real processes. A campaign was issued at one center and approved at another. Its routine step ran in an uplink-only pass, and a fork then orphaned the approval.

**Cause.** A report disregarded every orphaned copy if any other existed, here the unapproved one.

**Fix.** An orphaned copy counts if its receipt sufficed to send it. The step reads `orphaned`, and may have run.

The tester's script still failed after that: the entry of the uplink was lost with the same branch, and the gateways reported none unlogged. A contested or orphaned command now counts as possibly on board.

**Cost.** Such a campaign can no longer be approved again. Cancel it, and issue a new one.

**Test.** `prospects::count_possible_run_of_routine_command_whose_approval_is_orphaned` in `orbital-history`.
