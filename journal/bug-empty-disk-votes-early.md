# A validator with an empty disk voted before it held the closed epochs

**Found by** an independent tester (a model), on real processes.

**Symptom.** The seven disks of a center without a WAN were replaced one at a time, each once the previous validator voted again. Two thirds of
a closed epoch of 1.5 million root-final entries then existed nowhere.

**Cause.** Consensus waits only for the active epoch. Closed ones were fetched in the background, and no status showed that.

**Fix.** The disk check, which already keeps a validator with a doubtful disk out of consensus, also waits for the earlier epochs. The status lists
each epoch whose anchor is missing, and an alert reads it.

| Rule | Verdict |
|---|---|
| Wait until every epoch is complete | Rejected: a rebuilt center would stop for days, and one with a partly lost epoch for good |
| Wait while any peer claims more | Rejected: two lying peers could keep two honest validators out, and then stop voting |
| **Wait until two peers state that they hold no more, while five peers vote** | Chosen. A peer that has not answered counts as holding more, so a slow start cannot open the gate. |

The peers must lack a quorum for 10 s, since none is connected right after a start. A validator that has begun to vote keeps voting: two
incomplete ones would otherwise take turns without end.

**Cost.** After a disk replacement the center tolerates one fault less until the earlier epochs are fetched too. If it needs that validator for
a quorum, it stops for 10 s more.

**Test.** `vote_on_an_empty_disk_only_with_the_closed_epoch_or_without_a_quorum` on real processes.
