# A mission gate did not restart on a full disk

**Found by** a review; a test with real processes confirmed it.

**Symptom.** A running gate outlasts a full disk, but a restart ended with `No space left on device`. No telemetry was passed on, and the queue, which may have filled the disk, was never drained. Every durable submitter had the fault.

**Cause.** Opening an outbox copied the entries of the write-ahead log to a segment, and failed if it could not.

**Fix.** On a full disk those entries stay in memory as unflushed, which is the state of a running outbox. The segment writer retries, and the write-ahead log releases nothing before it succeeds.

**Limits.** A first start needs space for the write-ahead log. So does one whose log has lost both copies of a commit, since memory holds only consecutive entries. Both fail with the cause.

**Cost.** None.

**Test.** `test_restart_mission_gate_on_full_disk_and_log_each_digest_once`.
