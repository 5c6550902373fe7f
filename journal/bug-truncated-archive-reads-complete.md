# An archive with truncated objects read as complete

**Found by** an independent tester (a model). After a move to a volume that ran out of space, five shards were empty files, and `orbital_validator_incomplete` was 0.

**Cause.** The probe asked only whether an object exists.

**Fix.** It reads the last byte of the shard, or the last released byte of the full copy. The number of requests is unchanged. Damage within an object is still found only by the scrub.

**A second tester** truncated a shard that waited beside its full copy. The full copy was then deleted on the shard's header alone. The shard is now verified before that, and written again, for one more download per part.

**Tests.** `find_a_truncated_shard_or_full_copy_after_a_start` and `rewrite_a_truncated_shard_before_its_full_copy_is_deleted` in `orbital-storage`.
