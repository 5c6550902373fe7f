# Concurrent calls of `cluster add` lost nodes

**Found by** an independent tester (a model), by reading. Of five concurrent additions, the manifest kept one.

**Cause.** Each call read and rewrote the manifest without a lock.

**Fix.** `cluster add` and `cluster remove` lock the cluster's directory before they open it.

**Cost.** None.

**Test.** `keep_each_node_of_concurrent_additions` in `tests/client_cli/governance_waits.rs`.
