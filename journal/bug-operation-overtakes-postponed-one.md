# An operation overtook an earlier one that the proposer had postponed

**Found by** an independent tester (a model), on real processes, and by the seeds 4800013 and 4800228.

| Symptom | Cause |
|---|---|
| With over 192 KiB of pending operations, new governance keys voided the last of them, without a record | `Block::build` skipped an item for its size, and took the small replacement after it |
| The retirement of silent satellites was refused, and their launch applied later | A dispute held the launch back. The retirement changed no committee, since it failed, so nothing held it |

**Fix.** Once a block has postponed an operation, for its size or its claims, it takes no later one except a revocation or a readmission that keeps the governance keys. While a dispute holds an operation, the pool also holds
each later one that the root would refuse. `close-epoch` still passes, and ends the dispute. No rule of validity changes.

**Failed.** My first fix of the second form was in the pool alone. A view's first block starts its dispute itself, which is my explanation of why seed 4800228 still failed. Neither seed nor the tester's script was run on the final fix.

**Cost.** An operation can wait for one more block, and an invalid one gets its refusal only after the dispute.

**Tests.** `propose_new_governance_keys_after_every_operation_that_exceeds_the_block` and `keep_the_retirement_of_a_satellite_pending_while_a_dispute_holds_its_launch` in `crates/space/root`.
