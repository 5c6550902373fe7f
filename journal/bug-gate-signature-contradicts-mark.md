# A mission gate's signature contradicted the routine-only mark

**Found by** two independent testers (models), by reading.

**Symptom.** After a change of the hazard table between two attempts, the gate signed an unmarked packet, or logged a marked one without a signature, which nobody can approve under the new table.

**Cause.** The mark was set once, but each attempt decided the signature from the current class.

**Fix.** `decide_signature` follows the mark. A marked packet that is no longer routine fails.

**Open.** An unmarked packet that was in flight at a restart is still signed if it has become routine. Earlier releases marked no order, so the first design, which signed no unmarked one, would have left their queued routine packets waiting for an approval. Marking it then would change its identifier, and it could run twice.

**Cost.** A packet that becomes routine during its submission waits for its owner's approval.

**Tests.** `keep_signature_consistent_with_routine_only_mark_after_class_change`; `sign_no_recovered_order_that_was_hazardous_at_first_submission` is expected to fail.
