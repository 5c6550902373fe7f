# The root finalizes nothing for days after an outage (open)

**Found by** random seed 800189, with two-phase finality.

**Symptom.** Seven satellites have uplinks of 2 kbps. One is Byzantine, one is rolled back, up to three are off for 11 hours, and the sequencer equivocates. An operation
lowers `block_window` from 256 to 8. Height 37 is final after 20 hours, and no later block in the remaining 100, through six view changes. No safety rule is broken.

**Likely cause.** `admit_block` takes the window from the final head. Five satellites hold a certificate for height 54, which they can only have reached under the old
window. Two others stop at height 45, which is 37 plus the new window, so they can never fetch the certified block that every later view extends. The block has 3 of the
5 commit votes that it needs. No fix has been tried.

**Test.** `resume_finality_after_outage_on_slow_uplinks` in the simulator, which is expected to fail.
