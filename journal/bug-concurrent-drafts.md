# Concurrent drafts lost an action

**Found by** an independent tester (a model). Two calls of `draft` on one file succeeded, and the file had one revocation.

**Cause.** `draft` and `sign` read the file, waited, and wrote it.

**Fix.** The write fails if the file has changed since the read. A lock on the directory covers the comparison and the write.

**Considered.** A lock from the read on would let a slow draft or a passphrase prompt delay a revocation.

**Cost.** The second call must be repeated.

**Test.** `keep_the_action_of_each_concurrent_draft_that_succeeds` in `tests/client_cli/governance_waits.rs`.
