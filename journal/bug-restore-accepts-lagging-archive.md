# A center was rebuilt from its one archive that lagged

**Found by** an independent tester (a model). The restore exited with 0, and root-final entries read as lost although six other archives held them.

**Cause.** A restore compared the copy only with its own head.

**Fix.** It reads and verifies the head and the tail of each archive of `archive_group` and of the source's own group, and names the longest. For an epoch in `destroyed_epochs` it then restores nothing, unless `--allow-lost-entries` is given.
Otherwise it warns, since the archive of a single lost validator always lags, and its peers supply the rest.

**Cost.** Three small reads per archive and epoch.

**Test.** `restore_no_destroyed_epoch_from_an_archive_that_lags_behind_its_group` in `tests/ground`.
