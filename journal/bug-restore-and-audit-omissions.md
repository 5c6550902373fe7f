# A restore without an epoch, and an audit without the mirrors, exited with 0

**Found by** an independent tester (a model), against [the fix for skipped epochs](bug-skipped-epochs.md). The cases were reconstructed from their titles.

| Effect | Cause | Fix | Test in `tests/ground` |
|---|---|---|---|
| A restore lacked root-final entries, and succeeded | It only warned | It installs the rest, and fails without `--allow-lost-entries`, as a backup does | `report_lost_epoch_and_keep_later_ones` |
| A deleted epoch passed the restore and the audit | An earlier epoch's head is not renewed, so it can name the next one as empty | An empty epoch has an `owner` object too, and a named epoch without objects is an omission | `fail_on_absent_epoch_of_which_no_head_shows_entries` |
| The audit of an archive ignored `mirror-CENTER` | Mirrors were listed only in a data directory | It looks for one of each center in the registry | `audit_the_mirrors_in_an_archive` |

Renewing every epoch's head at each anchor was rejected: it misses an epoch that has only ground-final entries.

**Cost.** The audit of an archive reads its mirrors too. An older backup with an empty epoch reads as incomplete until the backup is repeated.
