# An honest validator continued its log with the other branch's blocks

**Found by** a review ([safety-review](safety-review.md)), and reproduced in a test.

**Cause.** A log that is ahead of its write-ahead log completed a catch-up as soon as it was long enough, on any branch.

**Fix.** A catch-up completes only if the log has the root that three peers have signed for the target size.

**Second form.** If the peers hold every block, there is no catch-up. Blocks within the log were skipped without a comparison, and the next one was appended.
Now the leaves of every committed block that the log already holds, in whole or in part, are compared with it, and a difference stops consensus.

That alone would have lasted until a restart: a commit is durable before its block is applied, and a start takes each commit within the log as applied.
So a start, and the replay of a closed epoch, also compare the committed blocks of the write-ahead log.

**Third form.** Entries that were released or damaged were not compared, since consensus waits for neither. Branches that differed only there still passed, and so did a
catch-up whose local root was unreadable. That looked unavoidable only because each block was compared by itself. Now the held blocks extend a tree of their own, and each comparison is of
whole roots. An unreadable one is covered by the next, and the last is in memory. A catch-up waits for a readable root.

Each snapshot of the write-ahead log, and each catch-up, stores the frontier from which the remaining blocks continue: at most 2 KiB. A write-ahead log of an earlier release lacks it until its
next snapshot, and is compared from the first readable root on.

**Open for that write-ahead log.** It holds no receipt and no root, and block identifiers cannot be computed from entries, so no local check covers what precedes its first block. Two designs were rejected,
and neither was built. Reading the archive covers only its own blocks, and makes a start wait for the archive. Appending nothing until three peers sign the log's root fails when a whole center is upgraded
and fewer hold the longest log. It would also prove nothing: their signatures bind a root to a size and not to a block, and both branches of a fork have that many.

A third design was built: append no block without a frontier. It refuses the other branch, and equally an acknowledged block of the validator's own, which after a power loss can be the only copy
(`append_block_of_own_branch_from_the_write_ahead_log_of_an_earlier_release`). The two inputs differ only in hashes of omitted blocks, so a local check must treat them alike. It was undone.
A new message with which a quorum signs a block together with its root was not tried: peers of the earlier release cannot answer it. Such blocks are [now refused once the root knows the fork](incomplete-copies.md).

**Cost.** A catch-up needs three peers and one more round trip, as with an empty disk. A start hashes the blocks that both logs hold; that was not measured.

**Tests.** `append_no_block_of_other_branch_without_write_ahead_log`, `append_no_block_of_other_branch_after_fetching_its_earlier_blocks` and
`append_no_block_of_other_branch_after_replaying_its_earlier_blocks`, and both `append_no_block_of_branch_that_differs_only_*`, in `crates/ground/ledger`.
