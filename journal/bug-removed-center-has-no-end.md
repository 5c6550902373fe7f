# The complete log of a removed center had no end

**Found by** an independent tester (a model), on real processes.

**Symptom.** Past its last entry, `get` said that the center was unreachable, `log` warned, and `log --follow` waited for an epoch that does not exist.

**Cause.** A mirror never proves an absence. The client did not use the root head, which does once it anchors the closing entry.

**Fix.** At a retired center, the end of the mirrors beyond such an anchor is an absence. `log --follow` exits once no ruling can extend any epoch.
A log that was cut off still has an unknown end.

**The retirement's own epoch,** which is the default of `get` and `log`. The first fix took a retired center's last epoch for it if its anchor was empty. An independent tester (a model) showed that this
hid the orphaned entries of an epoch that was closed before its first anchor, so that part was undone (`look_for_orphaned_entries_in_the_unanchored_last_epoch_of_a_retired_center`).
The head does not tell the two apart, but the registry's history does: one operation has opened and closed the epoch. The HTTP server already checked that. The check has moved into the client,
which runs it when the mirrors end in such an epoch. While a governance entry cannot be read, the end stays unknown.

**Cost.** Such a read fetches the governance entries, once per session.

**Tests.** `add_use_and_retire_center_and_satellite_under_load`, `report_no_entry_in_the_epoch_that_a_retirement_opens_and_closes`, whose fleet now logs the operation as a real one does, and
`report_no_end_of_a_last_epoch_that_a_later_operation_has_closed`.
