# A damaged page of the command index stayed until a restart

**Found by** a review ([documented-limits](documented-limits.md)), and reproduced in a test.

**Symptom.** Every query that met the page was refused. The list of deferred commands has the same files, so the validator also stopped sending those.

**Cause.** The indexes are derived from the log, but only a start derived them. A control copy already rebuilt its own.

**Fix.** A failed read marks its file. The finality job then builds both indexes again from the log's control entries, and replaces the old ones once that has succeeded.

Starting a new finality machine, as after a change of branch, was rejected: it would forget the revocations and anchors that came from peers.

**Cost.** That validator signs no anchor during the rebuild, which takes as long as the indexing at a start. It sends its open commands again.

**Test.** `rebuild_damaged_indexes_and_resume_deferred_commands` in `crates/ground/finality`. It covers the machine; no test damages the file of a running process.
