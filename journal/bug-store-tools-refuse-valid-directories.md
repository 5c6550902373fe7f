# A restore refused a mount point, and an audit a reference with released segments

**Found by** an independent tester (a model), by reading.

**Cause.** `lost+found` counted as content. The reference was opened without an archive, and each validator has its own.

**Fix.** The restore ignores that name. `--reference-archive` supplies the location. Using that of `--archive` was rejected, since it may be the altered copy.

**Refuted.** `--keys-from` reads only control entries, which stay local. The same test passes it a directory with released segments.

**Cost.** None.

**Tests.** `restore_into_the_root_of_a_new_file_system` and `serve_released_entries_and_restore_destroyed_center` in `tests/ground`.
