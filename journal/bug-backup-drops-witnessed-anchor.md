# A backup lost the proof of entries that witness votes had made root-final

**Found by** an independent tester (a model), on real processes.

**Symptom.** A center without a WAN was rebuilt from a backup after a later anchor had become final. Entries that were root-final at the backup read `unavailable`, although their bytes were restored.

**Cause.** Archives held only final heads. The newer head proves nothing without the lost entries, and gateways drop a witnessed anchor once a head has passed it.

**Fix.** The archiver and the backup store the witnessed anchor after the tail that holds it, the audit checks it, and a restore installs it. Only one validator need be restored, so a
log whose newest anchor no source offers also asks its sources for theirs.

**Cost.** One more object per epoch, and a new request. A validator's archive gets the anchor with its next tail, within 30 s.

**Test.** `prove_witnessed_entries_of_a_backup_whose_later_entries_are_lost` on real processes.
