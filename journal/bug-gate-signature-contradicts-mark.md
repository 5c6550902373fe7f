# A mission gate's signature contradicted the routine-only mark

**Found by** two independent testers (models), by reading.

**Symptom.** After a change of the hazard table between two attempts, the gate signed an unmarked packet, or logged a marked one without a signature, which nobody can approve under the new table.

**Cause.** The mark was set once, but each attempt decided the signature from the current class.

**Fix.** `decide_signature` follows the mark. A marked packet that is no longer routine fails.

**After a restart** the gate still signed an unmarked packet that had become routine, since earlier releases marked no order. If it became hazardous again, one approver could release it.
The queue now records whether the gate has decided the mark, as version 3 of a command's record. Only an order of version 2 is signed without the mark; its release signed every packet.

**Rejected.** Signing no unmarked order leaves an earlier release's routine packet waiting for an approval. Marking it changes its identifier, so it could run twice. `issued_at` does not tell the releases apart.

**Cost.** A packet that becomes routine during its submission waits for its owner's approval. So does one that is in flight when `sign_hazardous_commands` is turned off.

**Tests.** `keep_signature_consistent_with_routine_only_mark_after_class_change`, `sign_no_recovered_order_that_was_hazardous_at_first_submission`, `sign_recovered_order_of_earlier_release_only_if_it_is_routine`.
