# Reports and proofs named an approver on whose signature a burn had not run

**Found by** an independent tester (a model). An approver was revoked before the uplink, and another signed the burn. The status and a complete
history proof named the first one.

**Cause.** Both took the first logged copy that had been authorized when it was logged, and used the target's own copy only if no ledger had one.

**Fix.** `select_admitted_copy` takes the logged copy that equals the one in the target's chain, and a proof includes that link even if it precedes
the period. Without such a link, it prefers a copy that was authorized at the time of the outcome. Cancellations are exempt, because a gate admits
copies of them that have no authority.

A review found the same mistake about time in the authority of cancellations: one that was signed while the rotation of its key was pending read
as unauthorized. It is judged under the nearest registry that authorizes it.

**Cost.** At most one more entry per command in a proof; the format is unchanged. An older file that names other signers than its own links do
no longer verifies.

**Tests.** `outcomes::name_signers_of_copy_that_target_has_admitted`, `name_signers_that_were_valid_at_execution_without_copy_of_target` and
`accept_cancellation_under_key_whose_rotation_was_pending` in `orbital-history`.
