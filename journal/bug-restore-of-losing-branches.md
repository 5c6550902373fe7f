# A losing branch made a restore fail, or was silently left out

**Found by** an independent tester (a model), on real processes.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| A losing branch has an entry without its author's signature | The backup succeeded, and its restore installed nothing | The restore took that for an altered copy, although the culprits of a fork can certify such an entry | It is a finding of its own, `branch-signature`, which stops neither a restore nor the repair of a backup |
| The object `branches` is lost | The restore omitted every losing branch, and succeeded | An absent list is also what an archive without a fork has | The list is stored twice, and each copy repairs the other |

The audit still fails on `branch-signature`, also at an honest validator, because no tree covers a signature and so nothing shows who altered it.
Requiring the list whenever the head shows a fork was rejected: archives of earlier releases have none. The loss of both lists is not noticed.

**Cost.** One more object after a fork, and two small reads per pass over an archive.

**Tests.** `repair_and_restore_a_backup_whose_losing_branch_lacks_a_signature` and `restore_a_losing_branch_after_the_loss_of_either_list` in `tests/ground`.
