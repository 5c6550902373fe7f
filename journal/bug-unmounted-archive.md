# An unmounted archive directory was created again on the local disk

**Found by** an independent tester (a model). With the archive's file system unmounted, the validator logged no error, archived under the empty
mount point, and deleted a segment against that copy. After the remount the real archive had a hole, and restored nothing.

**Cause.** The directory was checked only at the start, and the library creates missing parents. An upload filled an absent part with zeros up to its offset.

**Fix.** Each request looks the directory up again. That does not help if the location is the mount point itself, so the validator also keeps a marker
file in the archive, and the path in its data directory. Without the marker, writes fail and nothing reads as absent. An upload that finds the preceding byte
missing continues one part earlier.

The `owner` object could not serve as the marker: a new epoch has none yet, and a restart wrote it again.

**Cost.** Two more reads of an empty file per upload to a directory. The archive has one more file, and the data directory one more state store.
A validator with an empty disk cannot tell an empty mount point from a new archive.

**Tests.** `write_and_release_nothing_while_archive_is_unmounted` in `tests/ground`, `upload_again_what_the_archive_has_lost_before_its_end` in `crates/core/storage`.
