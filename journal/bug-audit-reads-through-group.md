# An audit passed an archive without its shards

**Found by** an independent tester (a model). With every `shard-N` deleted or zeroed, the audit exited with 0. It also passed altered pinned pages.

**Cause.** It read through the path that rebuilds a part from the other archives of the group.

**Fix.** After the records, the audit verifies the archive's own shard or full copy of each part, and the checksum of each other object. A failure is an omission. Damaged pinned pages are a finding.

**Cost.** The audit of a member downloads a third more.

**Test.** `convert_full_archives_to_shards_and_survive_the_loss_of_four` in `tests/ground`, and the module `bit_flips` of `orbital-storage`.
