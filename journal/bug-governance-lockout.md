# Valid operations could end governance for good

**Found by** an independent tester (a model). After the revocation of both operators, no principal had a role that may log an operation, although the governance keys were intact.
Closing every center's epoch left no log to take one.

**Cause.** Nothing checked that a way to log the next operation remains. The root cannot: satellites of earlier releases must compute the same registry.

**Fix.** Refusing the last operator's revocation was the first idea. It would keep a leaked key valid for hours, and two revocations at different centers would
pass it. Instead, validators let any principal log an operation while the registry has no operator and no approver. That also frees a fleet that is already locked out.
`submit` refuses an operation after which, with the pending ones, no principal or no open epoch would remain. It counts only principals that are already
in effect, because the root can refuse a registration and still take the revocations beside it. With `--keep-commands` it checks again after its wait.

**Cost.** While no operator exists, a read-only key can log governance entries; the root ignores those without the signatures. No format changes.

**What remained.** Two operations that together revoke every principal, or close every epoch, passed if neither submitter could see the other's.

**Fix in [format 4](format-4.md).** The root refuses an operation that closes the last open epoch. Refusing the last revocation has the flaw named above, so an operation
that would leave no principal removes only the roles of those it revokes. Their keys then sign nothing, and can still read and log the operation that registers new ones. Validators
apply a pending revocation the same way, since they would otherwise lock everyone out hours before the root does. The check is in the root's step and not in
`compute_next_state`, because a draft may close an epoch in its first action and open one in its second.

**Tests.** `register_operator_after_revocation_of_the_last_one`, `keep_an_open_epoch_and_a_principal_under_overlapping_drafts`,
`keep_an_open_epoch_after_concurrent_closings`, `keep_a_submitter_of_operations_after_concurrent_revocations`.
