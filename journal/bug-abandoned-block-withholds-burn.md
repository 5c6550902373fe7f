# A root-final burn waits for the ruling, and can miss (open)

**Found by** fork seed 100011022, with a forked center and equivocating proposers. The check first excused the delay, and a second reader (a model) found that.

**Cause.** A witnessed proof stays valid when its block is abandoned, but the gate accepts the command only while it holds a final or witnessed block that covers it
(`awaits_root_block`). Only such a block shows every [earlier revocation](witnessed-proofs.md#the-gate). A view change that abandons the block disputes the log, and no node has a covering block
until the dispute ends. A fork closes the log, so that takes the [ruling](../docs/guarantees.md#undecided-tails). A burn that is already accepted is not affected.

By reading, a dispute without a fork has the same effect until its resolution. That needs a view change after a faulty proposer, a faulty satellite's report, or a lock that a proposer missed.

**Not built.** Sending the abandoned block's registry with the command, so that the gate can check for revocations without the block.

**Test.** `deliver_root_final_burn_whose_witnessed_block_is_abandoned` expects the late start. That seed's burn still runs; by reading, one whose window ends first misses.

**Gap in the check.** It counts no pass whose gateway lacks a covering block at the start, because a gateway that is cut off cannot get one from validators. That also covers a block that was abandoned
before the pass, so seeds show this bug only if the block is abandoned during one.
