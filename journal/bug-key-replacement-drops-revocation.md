# New governance keys dropped a pending revocation

**Found by** an independent tester (a model). A leaked key was revoked, and its principal given a new key, at a center without passes. `set-governance-keys` took effect first
without repeating the revocation, and the leaked key was valid again.

**Cause.** The draft inferred revocations from principals that the pending registry lacks. A principal with a new key is not absent.

**Fix.** The draft repeats every key that the pending registry records as revoked since the head. It costs nothing.

**Test.** `repeat_pending_revocation_of_principal_that_has_a_new_key`.
