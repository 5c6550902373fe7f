# Sixteen waiting rekeyings blocked governance

**Found by** an independent tester (a model). The root took no further operation, not even a withdrawal.

**Cause.** Operations that wait without a limit shared the 16 slots of all others.

**Fix.** Those that wait for a key, and those that wait for a quorum, have 16 slots each. A withdrawal waits for neither.

**Cost.** A pool holds up to 32 more operations. A 17th rekeying still waits for a slot.

**Test.** `take_other_operations_beside_any_number_that_wait_for_keys` in `crates/space/root`.
