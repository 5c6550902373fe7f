# The copies of a removed center failed the audit

**Found by** an independent tester (a model), on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `audit --profile` could not fetch a head | It asked the audited center, which has no address any more | It asks the profile's center, and all others | `add_use_and_retire_center_and_satellite_under_load` |
| A backup by 59c83e23 failed the audit and the restore with "epoch-1 is absent" | [An absent epoch is an omission](bug-restore-and-audit-omissions.md), but that release wrote nothing for an empty one, and a retirement ends with one | The last epoch of a retired center is no omission, since it cannot have entries | `accept_backup_without_the_epoch_that_a_retirement_opens_and_closes` |

**Wrong guess.** The earlier fix accepted the false finding "until the backup is repeated". A removed center cannot repeat it.

**Rejected.** Accepting every absent epoch that is closed at size 0: it can have orphaned entries, which `relog` needs.

**Cost.** None.
