# A backup to a location with the other tail of a fork lost entries

**Found by** an independent tester (a model), on real processes.

**Symptom.** The backup failed at the forked epoch, and copied no later one. The test for that showed a worse form: if the validator's tail was the shorter one, the backup omitted it and succeeded.

**Cause.** An archive has one tail, and only root-final bytes could displace it. A shorter log counted as a lagging one without a comparison. The first error ended the whole backup.

**Fix.** A shorter tail is compared with the archive's bytes. In a closed epoch, a tail that differs is stored as a losing branch, also by the validator's archiver. In an active one the backup fails.
Every epoch is attempted before the first error is returned.

**Second form,** found by another tester (a model): a branch that ends below the location's anchor still passed for a lag. A comparison of its last record made the backup fail
(`fail_a_backup_whose_location_has_a_longer_anchor_of_another_branch`). Branches that end with the same record still passed, so [whole roots are compared](bug-backup-hides-losses.md).

**Rejected.** Replacing the archive's tail would drop its witnessed anchor. Storing a branch of an active epoch would upload a growing log again at each receipt, and keep a restored validator out of consensus.

**Cost.** A lagging validator reads its share of the archived tail once per upload.

**Tests.** `back_up_both_tails_of_a_closed_epoch_and_the_later_epochs`, `fail_a_backup_whose_location_has_another_tail_of_an_active_epoch` and `back_up_the_epochs_after_a_damaged_one` in `tests/ground`.
