# A longer second branch hid a fork from its mirror

**Found by** an independent tester (a model), on real processes.

**Symptom.** A center restarted from earlier disks while its mirror was down, and logged more entries than it had lost. With everything connected
again, nobody built evidence, and the rewritten branch became root-final. A mirror that changed to a longer winner also never reported the
branch that it had left, so the epoch read as closed, and `log` and `relog` omitted the losing entries.

**Cause.** Evidence needs hashes of the longer branch, and its holder never compared the shorter receipt:

- A validator kept a mirror's receipt only if it exceeded its own log, and counted the mirror's size toward the anchor whatever its branch.
- A change of branch started a new finality machine, without the old branch's receipt or the certificates that awaited comparison.
- A log that was fetched up to the root's anchor had no certificate of its own to compare with.

**Fix.** Every receipt of a mirror is compared, and a copy counts only if its receipt matches the log. The new machine inherits the old one's
certificates, and gets the receipts of the orphaned branches after each start too. The root's anchor serves as the local certificate.

**Cost.** One read of a tree root per poll of a mirror. A validator that is behind a mirror's receipt counts that copy only once it has caught up.

**Tests.** `report_a_mirror_on_a_shorter_branch_and_count_none_of_its_entries` in `orbital-transfer`;
`send_evidence_after_a_mirror_has_left_a_shorter_branch` on real processes.
