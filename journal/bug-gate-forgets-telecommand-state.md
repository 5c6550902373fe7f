# The mission gate kept too little state per telecommand

**Found by** a review (the first row) and independent testers (models).

| Symptom | Cause |
|---|---|
| A fork or a closed epoch took an acknowledged telecommand, with no event | The gate forgot a telecommand at its receipt |
| After a crash and a change of epoch, hundreds of queued telecommands failed with "it may be in that log" | The queue did not record whether one had been submitted |
| After a restart, the oldest queued telecommand kept an ended incarnation | The same |

**Fix.** A queued telecommand names no epoch until just before its first submission. In the queue of an earlier release, only the oldest, or one whose predecessor
is in the log, counts as possibly submitted. After the receipt, the queue keeps its location and leaf hash. The observer that rules on digests rules on it too, and
the gate reports `command-unproven` unless it is proven root-final.

**Cost.** A second sync before each telecommand's submission, not measured, and one read with proof after it.

**Test.** `report_orphaned_telecommand_and_issue_unsubmitted_ones_after_crash_and_end_of_epoch`.
