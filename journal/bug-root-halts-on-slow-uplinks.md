# The root halts after `block_window` is lowered during a backlog

**Found by** random seed 800189, with two-phase finality.

**Symptom.** Seven satellites have uplinks of 2 kbps. One is Byzantine, one is rolled back, up to three are off for 11 hours, and the sequencer equivocates. An operation
lowers `block_window` from 256 to 8. Height 37 is final after 20 hours, and no later block in the remaining 100, through six view changes. No safety rule is broken.

**Cause.** The window and the quotas came from the final head alone. Five satellites had certified height 54 under the old window. Two others learned of the new head first
and stopped at height 45, so they could never fetch the block that every later view extends. Catching up rests on an invariant that this broke: a block that one node has
admitted is admitted by every node with the same head or a later one.

**Fix.** The window of a chain is the least `block_window` of the final head and of the chain's blocks. A later head only removes values from that set. Admission, the quotas
and the proposer all use it.

| Option, by reading | Why not |
|---|---|
| The window of the block's parent | It has the invariant too, but a higher value would apply before it is final, and satellites of earlier releases would refuse those blocks |
| The larger of the parent's and the head's | It still shrinks when the head advances |
| Exempt the ancestors of a certified block | The certificate would have to precede its blocks, and a new view can also extend an uncertified block |

The new rule admits nothing that the old one refuses, so an upgraded proposer also protects satellites of earlier releases. A proposer of an earlier release can still cause the halt.

**Tests.** `accept_every_block_of_a_peer_after_its_head_changes_the_window`, `propose_within_a_lowered_window_before_it_is_final`, and the seed in `resume_finality_after_outage_on_slow_uplinks`.

**Cost.** After an operation that lowers the window below the backlog, the proposer waits until the backlog fits the new window, instead of from the operation's finality on.
