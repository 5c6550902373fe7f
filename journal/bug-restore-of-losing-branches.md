# A losing branch made a restore fail, or was silently left out

**Found by** an independent tester (a model), on real processes.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| A losing branch has an entry without its author's signature | The backup succeeded, and its restore installed nothing | The restore took that for an altered copy, although the culprits of a fork can certify such an entry | It is a finding of its own, `branch-signature`, which stops neither a restore nor the repair of a backup |
| The object `branches` is lost | The restore omitted every losing branch, and succeeded | An absent list is also what an archive without a fork has | The head repeats the list, and each copy repairs the other |

Requiring the list whenever the head shows a fork was rejected: archives of earlier releases have none. The first fix kept the copy in an object of its own, and a review found that the loss of
both went unnoticed. The loss of the head is noticed.

**Open: the audit fails on `branch-signature` also at an honest validator.** No tree and no receipt covers a signature. A store in which an insider has destroyed a valid signature therefore has the same
bytes as one that has honestly copied the same entry from culprits who gave it that signature. An audit of one store must pass both or fail both. A mark that the validator writes when it
copies the entry does not help, since the insider has its disk and its key. Passing both was rejected, because `relog` omits such an entry.

The attempt showed another bug: the audit ended at that finding, so it hid any later damage to the branch, the indexes or the receipts, also from a backup's repair. It is now reported last.

**Cost.** One more object after a fork, and up to two more reads for each head that is written.

**Tests.** `repair_and_restore_a_backup_whose_losing_branch_lacks_a_signature`, `restore_a_losing_branch_after_the_loss_of_any_list` and `report_damage_beside_a_losing_branch_that_lacks_a_signature` in
`tests/ground`. The open case is [fixed by asking other holders](incomplete-copies.md).
