# One connection reset failed a backup to S3

**Found by** an independent tester (a model), on real processes.

**Symptom.** The server reset the connection of one write, and `store backup` failed without a retry. Nothing was lost.

**Cause.** A backup's writes are [conditional](bug-overlapping-backups.md), and the S3 library does not repeat those after a reset or a timeout.

**Fix.** The backup repeats them, up to ten times and 1 s apart. That is safe: after a failed condition it accepts only an object with its own bytes.

**Cost.** None.

**Test.** `repeat_a_conditional_write_after_a_connection_reset` in `tests/released`.
