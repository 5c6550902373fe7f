# A postponed retirement delays a revocation

**Found by** an independent tester (a model), on real processes.

**Symptom.** An operation retired a working voter while others were down, and revoked a principal. It stayed pending without limit, and satellites kept accepting the revoked key.
No command said why, and a repeated `submit --wait` exited with 1 as if the pending operation had been refused.

**Cause.** The root applies an operation as a whole. One that retires or rekeys voters waits until a quorum of the next committee has signed its `Readiness`, and its other actions wait with it.

**Fix.** No revocation is ever part of an operation that waits. `draft` and `submit` refuse the mixture. If one is logged anyway, or its candidate has become a voter
since, the root takes it at once as `refused`, which applies its revocations and nothing else. A center's retirement already had that rule.

**Rejected.** Taking the operation at once and keeping the committee change in the state: operators switch a satellite off, or destroy its old key, once the operation is in effect,
and that is the loss of the quorum that the wait prevents. Taking the operation in two steps needs two records per operation in every replay of the registry's history.

**Test.** `apply_revocation_while_retirement_in_same_operation_is_postponed` in `crates/space/root`.
