# New governance keys voided a pending retirement

**Found by** an independent tester (a model). Both calls of `submit` succeeded, and the retirement never applied and had no record.

**Cause.** `submit` relied on proposers taking new keys last. They skip an operation that waits for readiness or for the end of a dispute.

**Fix.** `submit` refuses new keys while a pending operation changes the satellites or the finality, unless `--void-operations` accepts its loss. A second tester found that keys with a revocation, or with a change of a voter, also overtake a backlog of 16, because they have another quota. That is refused likewise.

**Considered.** If the root held the keys back, whoever has the leaked ones could block their replacement with an operation that waits for good.

**Cost.** Two calls at different centers within the same moment can still miss each other; `submit --wait` reports the loser.

**Test.** `list_and_protect_a_rekeying_that_waits` in `tests/client_cli/governance_waits.rs`.
