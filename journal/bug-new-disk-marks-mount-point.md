# The first start on a new disk takes an empty mount point for the archive

**Found by** an independent tester (a model), by reading. A test on real processes confirmed it. **It is open.**

**Symptom.** A validator starts with an empty data directory while its archive, whose location is the mount point itself, is unmounted. It creates the marker there, and then treats that directory as its archive.
After the mount, the real archive lacks what was released meanwhile, until the archiver's pass has fetched it from peers. The copy below the mount point remains.

**Cause.** The only record that the location has been used was on the lost disk.

**Why no fix is compatible.** Release 59c83e23 documents an existing empty directory as a new archive. A validator that first starts later than its peers with such a directory has the same files,
configuration and messages as this one, and must archive. None of these options was built:

| Option | Why not |
|---|---|
| Only the operator creates the marker | It is sound, but a validator that is set up by the released manual would archive nothing and fill its disk |
| No marker if the log is older than the disk | The same for each late starter, and new keys at an old location still pass |
| No marker on the root or data file system | Valid archives are there too |
| A record beside the key file | That directory can be write-protected, or on the lost disk |

A location below the mount point is safe: it does not exist while unmounted, so the validator does not start.

**Test.** `mark_no_empty_mount_point_at_the_first_start_on_a_new_disk` in `tests/ground` is expected to fail.
