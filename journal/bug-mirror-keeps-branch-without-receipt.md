# A killed mirror kept a branch that it could not prove

**Found by** a review, and reproduced in tests.

**Symptom.** A mirror that was killed within 4 s of receiving records restarted with them, but without their receipt. If the center then certified other
entries, the mirror had no evidence of the fork, and rejected every chunk until a final head anchored the other branch. Meanwhile it counted for no anchor.

**Cause.** The sync before a report to the center covered the records and not the receipt. And the replicator treated every stored record as certified, although
a large write, or a fetch that ends before its target, also leaves records beyond the last receipt.

**Fix.** That sync stores the receipt too. Only the prefix that a stored certificate covers is protected: a fetch toward a receipt first searches for a difference
if the log is longer than that prefix, and sets the records aside if the difference lies beyond it. A log that lacks the root's anchor sets nothing aside for a receipt.

Records without a receipt can still be under an anchor that is on its way to the root. If all their holders had set them aside, nobody would offer that
anchor. So a validator that has it in an orphaned branch asks the sources' orphaned branches for it.

| Option, by reading | Why not |
|---|---|
| Store each receipt before its records | A sync per chunk on the disk of the write-ahead log. A part of a receipt's tree is no evidence either. |
| Delete the records at a start | They were acknowledged, and can be the last copy. It misses the unfinished fetch. |

A kill can still lose the receipts of the last 4 s, as it can lose their records. A fork within them is then proven by another holder of such a receipt, or not at all.

**Cost.** One more small synced write per poll for a due anchor, and one round trip before a fetch that starts beyond the last receipt. Neither was measured.

**Tests.** `follow_certified_branch_after_restart_with_other_branch_without_receipt` and `return_to_anchored_branch_that_every_holder_has_detached` in `orbital-transfer`;
`store_a_receipt_before_a_mirror_reports_it_to_the_center` and `mirror_the_certified_branch_in_place_of_records_without_a_receipt` on real processes.
