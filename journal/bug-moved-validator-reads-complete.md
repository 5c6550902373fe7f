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
| An answer from a quorum of the old validators | `close-epoch` exists for epochs without one |
| An answer from the mirrors instead | A center that is cut off from the WAN still confirms entries |
| Every receipt of a growing mirrored log | The gauge would be 1 under any load |

**Second form.** To a new validator, an old one that has never connected looks like a destroyed one, and the gauge assumed the latter. Now it assumes the former: if the predecessors' epoch has
no closing entry, three of its seven validators must answer, which includes a signer of every receipt. Only the operator can know that they are destroyed, and says so in `destroyed_epochs`.
The wait applies to [the first disk of a key](bug-new-disk-marks-mount-point.md), which a quorum of each new set has, and its end is stored. So a restart, a later disk and an upgrade raise no alert.
After a fork, the culprits need not answer. Mirrored logs have no wait of their own: after an orderly close, their gauge counts the other mirrors and the replaced validators that have connected. Nor do epochs before the newest replaced one, as an independent tester (a model) noted. So the procedure still waits for `the successors hold every log`.

**Cost.** The gauge is 1 at new validators while the old epoch is `closing`, which can raise the warning during a slow move. After a start it is 1 until each source has been polled, up to 10 s for a silent one.
If an offered tail is destroyed before it is copied, the gauge stays 1 until a restart. The rebuild of a destroyed center needs one more line in each `node.toml`.

**Tests.** `report_new_validator_as_incomplete_until_*` in `tests/ground/moves.rs`, and `tails` in `crates/ground/transfer/tests`.
The two tests of moved mirrors expected 0 while the mirror's own earlier epoch was `closing`. They now close it first, and require 1 both at once and after the survey.
`report_new_validator_as_incomplete_while_no_holder_of_an_orphaned_tail_has_connected` shows the second form. The test of a center whose old validators never ran now sets `destroyed_epochs`.
