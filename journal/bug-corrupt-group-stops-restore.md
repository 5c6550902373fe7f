# One wrong bit in an archive's `group` object stopped a restore

**Found by** an independent tester (a model). `store restore` installed nothing, although the archive had a full copy of every record.

**Cause.** Every read of a part first read the group, and passed its corruption on.

**Fix.** With a corrupt `group`, a tool reads the full copies, and the shards of the configured `archive_group`. An audit still lists the object.

**Test.** `read_the_full_copies_of_an_archive_with_a_corrupt_group_object` in `orbital-storage`.
