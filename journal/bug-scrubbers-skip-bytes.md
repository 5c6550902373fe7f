# Scrubbers passed flipped bits

**Found by** an independent tester (a model). A bit flip stayed uncounted in a `records-N` object, in the `tail` of a closed epoch, and in the local tree of a released segment.

**Cause.** The archive scrub probed 64 bytes per span, and tested only the presence of most other objects. The local scrubber jumped over released spans, although their tree, indexes and pinned pages stay on the disk.

**Fix.** The archive scrub downloads and rehashes each span, each chunk of a losing branch and each other object, and reports every rewrite. The shard scrub also checks a full copy that stays beside its shard, and `group`.
The local scrubber verifies the checksums of a released span's items and pinned pages, which needs no archive.

**Cost.** Each log downloads up to 2 MiB/s from its archive, and a pass over full copies takes twice as long. A local pass visits up to 128 released spans per second.

**Test.** The module `bit_flips` of `orbital-storage` flips bits in every file of a log and in every object of an archive and of a group member.
