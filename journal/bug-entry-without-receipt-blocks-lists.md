# An orphaned entry without a receipt made its log unreadable for good

**Found by** a review of [orphan-reads](orphan-reads.md), which doubted that it had found the whole cause of "pending for ever".

**Cause.** A block that is committed just before its log forks or is closed may never get a receipt, so storing receipts cannot prevent the state. A read of such an entry
already ends as `orphaned`. But validators also list it among the control entries, and the client repeated a listing until every entry had a proof. The list of commands then timed out
on that log for good and lacked its root-final commands.

**Fix.** Above the anchor of a closed log, an entry that a validator cannot certify does not count as listed by it. Any validator of the quorum that has a receipt still supplies the entry.
While the log is only frozen by evidence, the entry counts as unproven, so the center reads as unread at once.

**Cost.** None. The state was reproduced with mock validators only.

**Test.** `read_commands_of_closed_log_whose_last_entry_has_no_receipt` in `orbital-client`.
