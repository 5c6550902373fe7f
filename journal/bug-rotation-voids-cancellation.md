# A key rotation voided a cancellation without a warning

**Found by** an independent tester (a model), without any fault.

**Symptom.** An operator cancelled a command while the rotation of that operator's key was pending. The status said "expected to arrive in time". The rotation became root-final first,
and the command ran. Meanwhile the status said that the cancellation of a routine command needed a second signature.

**Cause.** Pending operations were applied only to commands with a forecast, which excludes every cancellation, and never to a command's cancellations. A cancellation that had lost its
signature had the stage of one that never had it.

**Fix.** Every command that can still start is judged under the pending operations, and so are its cancellations. `command cancel`, both statuses and the alert of a hazardous command warn.
Afterwards the status says that the cancellation is void and must be repeated, and has no forecast.

The first fix took a signature as lost only if the newest registry at its logging authorized it. The tester's script showed that this misses the very case: the operation is logged first.
A burn that was approved and uplinked in that interval also read as never approved. Both now count the earlier registries.

**Rejected.** Refusing the cancellation: it often arrives before the operation. Letting it outlive its key: a revocation must end the cancellations of a leaked key, and satellites
of earlier releases judge under the newest registry. So the command still runs if nobody else cancels it.

**Cost.** One more request to each gateway per status or page with a waiting command.

**Tests.** `voiding::report_cancellation_that_key_rotation_voids` and `count_signatures_of_key_whose_rotation_was_logged_but_still_pending` in `orbital-history`, and `warn_of_pending_operation_that_voids_a_later_cancellation` on real processes.

**Expected failure.** `cancellation::apply_cancellation_that_is_logged_before_key_rotation_of_its_signer_is_final` in `orbital-command` shows what remains: the cancellation has a receipt,
the rotation becomes root-final before its uplink, and the gate executes the command. Without the rotation the command is cancelled.
