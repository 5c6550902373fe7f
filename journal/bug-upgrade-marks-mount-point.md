# The first start after an upgrade took an empty mount point for the archive

**Found by** an independent tester (a model), on real processes, against [the fix for unmounted archives](bug-unmounted-archive.md).

**Symptom.** A validator that was upgraded while its archive was unmounted archived under the mount point, and deleted a segment that the real archive lacked.

**Cause.** Without a stored path, the validator assumed that it had never used an archive. Earlier releases stored none.

**Fix.** A validator with a new disk or without an archive stores an empty path. One that has a write-ahead log and no stored path marks only a directory
that has objects of one of its epochs. Released segments could not serve as the sign, since the validator may have none yet.

**Cost.** Whoever adds the first archive in the same restart as the upgrade must create `orbital-archive`, as the logged error says.

**Test.** `mark_no_empty_mount_point_in_place_of_an_archive_without_a_marker` in `tests/ground`.
