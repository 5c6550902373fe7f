# What a client believes

## Problem

Two of a center's seven validators may lie, and in a fork all seven may. P3 must hold against the newest root head that
the client can reach, not the one that its validator chooses to show. The check must cost little, since it runs for
every receipt.

## Decisions

**Receipts carry their own proof of extension.** A validator sends one `Tree` frame per block: the receipt and a prefix
proof at its own anchor size. If the client's anchor has that size, the check is about 40 hashes and no round trip.
Otherwise the client fetches the newer head, or asks for a prefix proof at its own size. Rejected: the client names its
anchor size in each submission. The validator would then build one proof per distinct size on its hot path, and a client
could choose sizes that miss every cache. Not measured.

**A stale answer is rebuilt, not refused.** A center that is cut off from the root answers under an old head for hours.

| Option | Why not, or why |
|---|---|
| Refuse answers under an older head | every read at that center fails for hours, although the data is right |
| Push the client's head to the validator | makes clients a second path for root blocks; a test harness that reaches all centers would then shorten the very wait that it measures |
| Rebuild the proof locally (chosen) | two prefix proofs, at `index` and `index + 1`, hold every hash of the inclusion path in the anchored tree; the result goes through the ordinary `EntryProof::verify` |

**Unproven answers are counted.** Absence needs 5 validators: a ground-final entry is held by 3 honest ones, and any 5
include one of them. A refusal needs 3. The next sequence number is the largest *proven* one among 5 answers. With the
first answer alone, a lagging validator returns an old number, and a second `orbital submit` of equal text is silently
taken for a retry of the first (`log_equal_entries_again_when_validators_hide_the_last_submission`).

**Signing is late and final.** A submission gets its sequence number only when the send window has room. Until then it
can be refused or moved to a new epoch with certainty. Afterwards it is signed again only with proof that it cannot be
logged: another submission holds its number, or validators that hold the closing entry do not have it. Otherwise the
caller gets `UnknownResult`. Rejected: signing again after 3 refusals. A faulty validator can keep the later, already
signed submissions and log them once the gap is filled.

**Certificates are compared by sample.** Comparing every receipt with its predecessor needs a prefix proof per block and
process, which roughly doubles a quiet client's requests (an estimate). The client compares the newest certificate of
each validator once a second, equal sizes always, and every tree with the anchor.

## Bugs that tests found

- *Absence over certified state.* The message definition said that `FindCommand` lists certified entries. A validator
  that has signed a checkpoint but not yet collected the receipt then denies a ground-final entry, and the quorum
  argument fails: `approve` right after `issue` said "not found" in 4 of 5 runs on a loaded machine. Such answers must
  cover committed state.
- *Wrong voters after a re-keying.* While an epoch was closing only its old keys counted, but the same machines already
  answered under new keys, so pending submissions timed out. Either set now counts, and an answer of absence counts only
  from a validator that holds the closing entry.
- *Retired keys were refused outright.* After a forced close a subscriber could not reach any validator, although
  everything that it needed carries a proof. A client now talks to a key of any epoch, and counts only current ones.
- *`unavailable` read as "not found"*, first because the client's head was older than the anchor, and again on real
  processes for an orphan whose validators were still fetching the winner.
- *A ruling was retried as if it were a failure*, so a submission to a closed epoch ended only at the request timeout.

Found by reading, then fixed: a subscriber whose position equalled the winner's size moved on to the next epoch without
learning that its entries had lost; `wait_until_ruled` could return the winner's entry in place of the awaited one; a
validator could delay `command status` for minutes by naming 1,024 false locations.

Five mutants (`mutants/client-*.patch`) remove one rule each, and each makes its test fail.

## The test of each rule

The tests are in `crates/client/client/tests/client/`.

| Rule | Test |
|---|---|
| A receipt has 5 distinct valid signatures, and its tree holds the leaves that the client recomputes from its own submission | `reject_forged_receipts` |
| A ground-final answer extends the anchor in the client's newest head | `reject_receipt_that_does_not_extend_the_anchor`, `never_read_a_losing_branch_as_final` |
| ...in an epoch that is still active | `reject_receipt_in_a_closed_epoch`, `show_entries_beyond_a_closed_epoch_as_orphaned` |
| An answer under an older head is evaluated under the newer one, and its proof is rebuilt | `upgrade_stale_status_from_validators_with_an_old_head` |
| The same holds for the largest witnessed anchor of each log, which is saved too | `hold_stale_validators_to_saved_witnessed_anchor` |
| An undecided tail is never reported as orphaned | `show_undecided_tail_as_contested` |
| The head comes from every reachable center, is saved, and never goes back | `refresh_the_head_from_another_center_in_the_background`, `keep_the_newest_head_across_runs`, `ignore_a_forged_head` |
| Genesis never changes | `never_accept_another_genesis` |
| Certificates are compared, and evidence of a fork goes to every center | `expose_a_branch_that_only_this_client_has_seen` |
| Absence counts from 5 validators, a refusal from 3 | `report_absence_only_from_a_quorum`, `ignore_refusals_from_two_validators` |
| A submission is logged at most once, also across epochs and with a shared key | `log_once_when_receipts_are_withheld`, `follow_a_planned_epoch_change_without_loss_or_duplicate`, `log_each_submission_once_when_two_processes_share_a_key` |
| Each submitter has its own stream, so those that share a key keep their order, and their equal entries are all logged | `keep_order_of_each_pipeline_when_submitters_share_a_key` in `tests/ground` |
| A faulty validator cannot confirm another process's equal entry | `stream_tags.rs` |
| While a center is down its mirrors answer, and never prove an absence | `tests/center_loss` |
| A page of control entries has no gap, a size comes from validators with a lease, and "lost" or "not logged" needs every center | `absence.rs` |
| An outcome needs the target's signature | `show_an_outcome_only_with_the_signature_of_the_target` |
