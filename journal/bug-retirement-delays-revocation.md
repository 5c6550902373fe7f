# A postponed retirement delays a revocation (open)

**Found by** an independent tester (a model), on real processes.

**Symptom.** An operation retired a working voter while others were down, and revoked a principal. It stayed pending without limit, and satellites kept accepting the revoked key.
No command said why, and a repeated `submit --wait` exited with 1 as if the pending operation had been refused.

**Cause.** The root applies an operation as a whole. One that retires or rekeys voters waits until a quorum of the next committee has signed its `Readiness`, and its other actions wait with it.

**Workaround.** Submit the revocation as an operation of its own. The pending retirement does not delay that one.

**Best fix, not implemented.** The root takes the operation at once and applies its revocations, and keeps the committee change in its state until the signatures arrive, as it keeps candidates.
A revocation then never depends on the next committee. It changes the root state and the result of an operation, so it needs a new format.
Refusing such a mixed operation at submission is simpler, but does not help one that is already logged.

**Test.** `apply_revocation_while_retirement_in_same_operation_is_postponed` in `crates/space/root`, an expected failure.
