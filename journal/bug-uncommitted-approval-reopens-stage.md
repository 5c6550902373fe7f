# An approval in an uncommitted block reopened a terminal `window-ended`

**Found by** a review of [the fix for late approvals](bug-late-approval-reopens-stage.md).

**Cause.** A report ended an unapproved command by the reader's clock. An entry has the time of its block's proposal, and a locked block keeps that time however late it commits. The reader also
took its clock after the lookup, so an approval that committed between the two had the same effect.

**Fix.** The stage is terminal only if the reader has every entry up to the last start time. `GetWatermark` returns the earliest time that a validator can still vote for or commit. Once
five validators of every open log are past the last start time, the reader reads again, and only then ends the command. Lookups and followers share that code.

**Rejected.**

| Option | Why |
|---|---|
| A fixed delay | A block can stay locked for any time |
| Waiting for a later entry in every log | An idle log has none for hours |
| Refusing reads while a block is stuck | Cancellations and governance need those reads |
| Ignoring the approval afterwards | No entry records when a block committed |

**A wrong lead.** `has_pending_release` ignores the status of the operation's entry. That is right: validators pass an operation to the gateways at its commit, and the root takes it on its
signatures, so an orphaned hazard table can still take effect.

**Second fix.** Two validators that lied about their watermarks could hide an entry that had committed at one honest validator and had no receipt: that validator's watermark passed it, and the next read missed it. A watermark now stays at the first entry without a receipt,
and an entry with one is on three honest validators. Test: `keep_watermark_at_time_of_committed_block_until_it_has_a_receipt`.

**Limit.** A clock that steps back lowers its validator's watermark. An earlier entry then needs the votes of five such validators, or of three and two faulty ones.

**Cost.** On an idle log the stage is terminal 30 s later. Reading a command in the 48 hours after it has ended unapproved takes two more round trips. The request is new, so a validator of an
earlier release closes the connection on it, and the stage stays open; clients are upgraded after the centers.

**Tests.** `end_unapproved_burn_only_once_no_quorum_can_commit_an_earlier_approval`, `find_approval_that_commits_between_a_read_and_the_watermark`, `keep_watermark_at_time_of_block_until_it_commits`.
