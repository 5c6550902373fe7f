# A readmission orphaned an executed burn whose certificate the validators held

**Found by** an independent tester (a model). Witness votes made a burn root-final, and it ran. Its three signers and both gateways then lost their disks, and governance closed the destroyed center's epoch.
After the readmission the root closed the log below the burn, although a mirror still proved it.

**Cause.** The draft asked only gateways. Validators, mirrors and clients store the witnessed anchor, and nothing returns it to a wiped gateway.

**Fix.** The draft also reads the head and the witnessed anchors of every validator, and adds those of its own session. The base keeps them, and the readmitted satellites adopt them as locks.
A draft whose base cannot keep one fails without `--override-locks`. So does one that reaches no quorum of any center, and it names each center that it could not read.

**Tried and rejected.** Raising the readmission's view to that of the witnessed header: no node may hold a certificate for that view, so the satellites would wait for its end for good.

**What remains.** A certificate that no ground node holds, in a log that has forked or that the base closes. [That has no fix](bug-readmission-halts-root.md).

**Cost.** A silent validator delays the draft by one timeout.

**Tests.** `adopt_a_witnessed_anchor_that_only_one_validator_holds` in `tests/governance_process.rs`, and `name_a_witnessed_checkpoint_that_the_certified_block_orphans`.
