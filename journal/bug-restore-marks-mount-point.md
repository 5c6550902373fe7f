# The first start after a restore took an empty mount point for the archive

**Found by** a review of [the fix for upgrades](bug-upgrade-marks-mount-point.md), and reproduced on real processes.

**Symptom.** A restored validator whose archive was unmounted wrote the marker under the mount point, and archived there. If the location was a directory
below the mount point, the validator did not start, also at the first start after an upgrade.

**Cause.** A disk counted as new unless it had a write-ahead log, which a restore does not create. And a location without a stored marker had to exist at the start.

**Fix.** A disk with a stored root head is not new. Such a validator starts without touching the archive, and marks only a directory that has its objects or a marker.

Letting the restore decide was rejected: to a restore from a backup, an unmounted archive looks like a new one too.

**Cost.** Whoever gives a restored validator an empty archive directory must create `orbital-archive`, as the logged error says.

**Test.** `mark_no_empty_mount_point_at_the_first_start_after_a_restore` in `tests/ground`.
