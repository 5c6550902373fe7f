# A new planner key or base plan renewed the allowance of urgent passes

**Found by** an independent tester (a model), by reading; a test confirmed it.

**Cause.** A restarted instance judged the logged notices of urgent bookings under the newest registry, which had voided them.

**Fix.** A notice counts if it was valid when it was logged. One under a revoked key does not, so that a stolen key cannot use up the allowance. It costs nothing.

**Test.** `count_urgent_bookings_after_new_key_or_base_plan_but_not_after_revocation`.
