# A readmission can halt the root, and its remedy can revert a final block

**Found by** the simulator's seed 901. It stays open. It needs more than `f` wiped satellites, witness votes, and a proposer that equivocates.

**Cause.** The base of a readmission is the last reported block that can be final. Intact satellites that are locked on its rival refuse it. `--discard-uncertified` resumes the root, but gives up that base.

**No rule is both safe and live.** Of four satellites, 1 and 2 are wiped, 3 is locked on Y, and 4 is faulty and silent. Either 1, 2 and 4 have finalized X, or 1, 2 and 3 have witnessed Y, and the certificate was only on the lost disks
and at 4. Every remaining honest disk is the same in both executions. To resume, 3 must vote: for X, which in the second execution reverts a root-final checkpoint, or for a chain without X, which in the first reverts a final block.
So the root halts, and only governance takes that risk. [Readmission](readmission.md#the-model-check) lists the options that were tried.

This shows that some halts must remain, not that the one of seed 901 must. The [rule that would end that one](root-review.md) weakens the prepare rule of every fleet, and was not built.

**Tests**, both expected to fail, in `orbital-root`: `readmission::resume_from_the_base_although_an_unreported_lock_is_on_its_rival` and `keep_every_block_that_can_be_final_after_discarding_uncertified_blocks`.
