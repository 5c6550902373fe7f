# A key rotation voided a cancellation

**Found by** an independent tester (a model), without any fault.

**Symptom.** An operator cancelled a command while the rotation of that operator's key was pending. The status said "expected to arrive in time". The rotation became root-final first,
and the command ran. Meanwhile the status said that the cancellation of a routine command needed a second signature.

**Cause.** Pending operations were applied only to commands with a forecast, which excludes every cancellation, and never to a command's cancellations. A cancellation that had lost its
signature had the stage of one that never had it.

**First attempt: warnings.** Every command that can still start is judged under the pending operations, and so are its cancellations. `command cancel`, both statuses and the alert of a hazardous command warn.
Afterwards the status says that the cancellation is void and must be repeated, and has no forecast.

Its first version took a signature as lost only if the newest registry at its logging authorized it. The tester's script showed that this misses the very case: the operation is logged first.
A burn that was approved and uplinked in that interval also read as never approved. Both now count the earlier registries.

With the warnings, the command still ran unless somebody else cancelled it.

**Fix.** Gates, couriers, validators and reports count a replaced key on a cancellation while its principal has the role, and neither that key nor a later one is revoked
(`PrincipalKeyHistory`). Each node derives the keys from the registries that it has seen. Gateways and satellites store them in a new record, which earlier releases ignore.

**Rejected.** Refusing the cancellation: the new key is invalid for hours, so its owner could cancel nothing, and a center does not know every pending operation. Keeping the keys in
the registry: earlier images would compute another hash. A time limit: no root block has a time. Counting only the key of the entry's submitter: that voids a two-person cancellation.
The wrong guess had been that a cancellation cannot outlive its key because revocations must end it; the registry tells the two apart.

**Cost.** A key that is replaced but not revoked still signs cancellations, if a registered operator or approver, or a faulty center, logs them. A cancellation takes up to 7 more
verifications per signature. The warnings take one more request to each gateway per status.

**Limits.** Satellites on 10e8ad4 and 59c83e23 reject the replaced key once they know the rotation. Gateways then withhold the command, but one on board runs, and the warnings remain.
They also remain for a revocation or a lost role.

This fix left out the [keys that a node has never seen](bug-skipped-key-voids-cancellation.md).

**Tests.** `cancellation::apply_cancellation_that_is_logged_before_key_rotation_of_its_signer_is_final` in `orbital-command`, `deliver_cancellation_after_key_rotation_and_restart_of_every_node`
in `orbital-byzantine`, `repeat_cancellation_after_key_rotation_but_not_after_revocation` in `orbital-finality`, `keep_cancellation_effective_through_key_rotation` in `orbital-history`,
`count_replaced_key_only_on_cancellations_of_unrevoked_principal` in `orbital-protocol`, and `cancel_accepted_command_of_satellite_that_is_off_during_key_rotation` on real processes.
The three tests of the warnings now use an earlier image or a lost role.
