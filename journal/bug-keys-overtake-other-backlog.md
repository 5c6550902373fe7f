# New governance keys voided another center's backlog

**Found by** an independent tester (a model), with 20 pending operations, mirrors disabled and an outage; with defaults, in 1 of 7 runs on a starved host.

**Cause.** `submit` took a WAN for a common route to the proposer. Gateways share only 16 operations, and the others return from their own center.

**Fix.** Beside a backlog, the keys must go through a center that holds all of it, as without a WAN.

**Test.** `refuse_governance_keys_beside_the_backlog_of_another_center`.
