# A second stop during the replay lost entries and stopped the center

**Found by** an independent tester (a model). Seven validators were stopped with about 1,000 blocks that only their write-ahead
logs held, started, and stopped again during the replay. They then stayed at 70 to 393 entries, and gave no more receipts.

**Cause.** A snapshot of the write-ahead log held only the commit certificates within 64 heights of the committed block. The
first sync after a start can request a snapshot, which released the records of all later certificates. They then existed only in memory.

**Fix.** `Replica::create_snapshot` keeps every certificate whose block is in the write-ahead log. A certificate from a peer above
the buffered heights stays out: its blocks are not there, and it may be of another branch. Postponing snapshots until the end
of the replay would only have avoided this trigger.

**Cost.** None in format or protocol. A snapshot during a replay is larger by one certificate per block.

**Test.** `keep_every_replayed_commit_in_snapshot` in `crates/core/bft`.
