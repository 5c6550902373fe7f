# A subscription never leaves a partly lost or withheld epoch

**Found by** run 18 of the [promise check](promise-check.md).

**Symptom.** At the first anchored entry that nobody holds, a subscription failed with "the validator does not have its data". It named no range and gave no cursor, so
the later epochs were out of reach. Entries that it had returned as ground-final were never withdrawn, although the anchor can be of another tree.

**Cause.** A subscription left a closed epoch only at its anchor, and passed `Unavailable` on like any other error.

**Fix.** In a closed epoch, that refusal first rewinds to the last entry that is proven root-final. Then it becomes `EntriesUnreadable`, with the range and a cursor
at the next epoch. In an open epoch, `log --follow` and the HTTP stream wait, as they do for a fork. For a removed center, the refusals of all
mirrors at an anchored index now count as `Unavailable`; they used to be the retryable `MirrorEnded` for ever.

| Option, not built | Why not |
|---|---|
| Report the range once and advance, as a rewind does | A program that calls again after any error, or ignores unknown events, would skip in silence. No client can tell a loss from a backup that is not restored yet |
| Report only when every single validator has refused | One dead or faulty validator would block all subscribers |

**Tests.** `rewind_unproven_entries_and_resume_after_unreadable_range`, `report_unreadable_range_of_removed_center`, and on real processes
`test_resume_subscription_after_lost_epoch` (Python, HTTP and `log --follow`). `report_no_unreadable_range_during_outage_of_mirror` guards against a false report.
The recorders resume at the cursor, and the checker allows that only under the anchor of a log that was declared as withheld.

**Cost.** A subscriber must resume explicitly. The rewind also withdraws entries that are on the anchored branch, if that can no longer be proven.
