# Moved validators read as complete without the old machines' entries

**Found by** an independent tester (a model), twice, on real processes without a WAN.

**Symptom.** `orbital_validator_incomplete` was 0 at all seven new validators, so the operator stopped the old ones, as the manual allowed. Once the new ones had no head and no entry.
Once they held 12 to 35 MB of an orphaned tail of 105 MB, and `relog` then found nothing to log.

**Cause.** The gauge was 0 unless the validator knew of a missing anchor or branch. A missing head and a source's larger receipt both counted for nothing.

**Fix.** It is 0 only once the validator's head lists its key and closes its predecessors' epoch, every full copy is open and follows such a head, and each has reached the largest
verified receipt that its sources have offered since the log's status changed. That size outlasts the source's failure. A replaced validator that has dialed must answer, because the logs compete for its
connections, so a poll can fail while it runs. The answer that successors give to a replaced validator uses the same test of the tails.

| Rejected option | Why |
|---|---|
| `has_whole_tail` | It can be true before a replaced validator has dialed, and stays true |
| An answer from a quorum of the old validators | `close-epoch` exists for epochs without one. A rebuilt center would alert forever. |
| Every receipt of a growing mirrored log | The gauge would be 1 under any load |

**What the gauge cannot know.** To a new validator, an old one that has never connected looks like a destroyed one. If the anchor is empty or comes from elsewhere, the gauge can be 0 without
that validator's tail. The old validator does know, since it asks its successors for its own newest receipt. So the procedure also waits for its `the successors hold every log`.

**Cost.** The gauge is 1 at new validators while the old epoch is `closing`, which can raise the warning during a slow move. After a start it is 1 until each source has been polled, up to 10 s for a silent one.
If an offered tail is destroyed before it is copied, the gauge stays 1 until a restart. No format changes.

**Tests.** `report_new_validator_as_incomplete_until_*` in `tests/ground/moves.rs`, and `tails` in `crates/ground/transfer/tests`.
The two tests of moved mirrors expected 0 while the mirror's own earlier epoch was `closing`. They now close it first, and require 1 both at once and after the survey.
`report_new_validator_as_incomplete_while_no_holder_of_an_orphaned_tail_has_connected` is an expected failure.
