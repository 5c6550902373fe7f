# During a fork, a range read ended at the anchor

**Found by** an independent tester (a model). Python's `read_entries` returned 10 root-final entries and ended normally, although 25 acknowledged ones were contested.

**Cause.** The size of a forked log is that of its anchor, which suits the search index. The range took it for the log's end.

**Fix.** A range that starts at a contested position fails with `forked`. Its positions are consecutive, so it cannot hold two branches; a search returns both.

**Cost.** Until the root's ruling, `read_entries` raises after the root-final entries.

**Test.** `test_follow_fork_and_search_across_its_epochs`.
