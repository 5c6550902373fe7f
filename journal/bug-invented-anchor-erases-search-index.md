# One invented anchor erased a center's search index

**Found by** an independent tester (a model). A hacked center anchored 2^49 entries, which put every real one outside the retention.

**Cause.** The retention took anchored sizes for entry counts.

**Fix.** An anchor counts once its last entry has been read. Suspending the retention instead would let such a center fill the server's disk.
Five hacked validators that also serve a proof of that last entry still move the retention; they could equally log that many entries over time.

**Cost.** One read per new anchor, once a center exceeds the retention.

**Test.** `count_only_anchors_whose_last_entry_is_readable`.
