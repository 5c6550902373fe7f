# A root-final burn waited for the ruling, and could miss

**Found by** fork seed 100011022, with a forked center and equivocating proposers. The check first excused the delay, and a second reader (a model) found that.

**Cause.** A witnessed proof stays valid when its block is abandoned, but the gate accepted the command only while it held a final or witnessed block that covered it,
to see every [earlier revocation](witnessed-proofs.md#the-gate). A view change that abandons the block disputes the log, and no node had a covering block
until the resolution, or after a fork the [ruling](../docs/guarantees.md#undecided-tails).

**Invariant.** A node that has held a witnessed block can always give a gate what that needs to accept its commands. It has two parts:

- A witnessed or final block that is later than the proof's header, by committee epoch, view and height, suffices without covering the command. A witness vote needs a lock
  of its own view, so that block descends from every ancestor of the header that can become final. The operations of the other ancestors are pending again.
- Until such a block exists, nodes send the witnessed block's chain, although their tip has left it.

A revocation in the abandoned block thus stops the command only once a later block has it. That already held after the dispute's end, and for an accepted command. A faulty proposer gains nothing,
since it could omit the revocation from either block.

| Option | Verdict |
|---|---|
| Send the abandoned block's registry with the command | The state hash binds it only together with the whole chain state, which validators lack |
| Put the registry's hash into each log's record | It changes every proof, and a gate with another registry still needs the block |
| **Accept under a later block, and relay the witnessed one** | No format changes |

**The check** counted no pass whose gateway lacked a covering block at the start, which hid this bug unless the block was abandoned during a pass. That excuse is gone.
By reading, a gateway can still have a command without any such block, if it reaches the center's validators but no node that holds one. The gate then rightly waits. No seed has drawn that.

**Tests.** `deliver_root_final_burn_whose_witnessed_block_is_abandoned`, `accept_command_of_abandoned_block_only_under_a_later_block`, `relay_a_witnessed_block_that_the_new_view_abandons`.
