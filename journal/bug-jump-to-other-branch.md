# An honest validator continued its log with the other branch's blocks

**Found by** a review ([safety-review](safety-review.md)), and reproduced in a test.

**Cause.** A log that is ahead of its write-ahead log completed a catch-up as soon as it was long enough, on any branch.

**Fix.** A catch-up completes only if the log has the root that three peers have signed for the target size.

**Still open.** If the peers hold every block, there is no catch-up: blocks within the log are skipped without a comparison, and the next one is appended.
Comparing their leaves would close that. `append_no_block_of_other_branch_after_fetching_its_earlier_blocks` is expected to fail.

**Cost.** Such a validator needs three peers and one more round trip, as one with an empty disk does.

**Test.** `append_no_block_of_other_branch_without_write_ahead_log` in `crates/ground/ledger`.
