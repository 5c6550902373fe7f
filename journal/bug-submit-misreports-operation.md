# `governance submit` reported the opposite of what happened

**Found by** an independent tester (a model), on real processes.

| Trigger | Effect | Cause | Fix |
|---|---|---|---|
| An earlier draft is submitted while `set-governance-keys` is pending | Exit 0, and the operation never took effect | Only a revocation was checked against the pending keys | Any other operation without their signatures is refused before it is logged |
| An operator rotates its own key with `--wait` | `refused`, although the operation took effect | The check before the wait covered only a principal that disappears | It compares the key. A wait that fails for another reason says that the operation is logged. |

**Cost.** Such a draft must be made and signed again, also if a proposer would have taken it first. Like the other checks, this one sees only what the reachable gateways hold.

**Tests.** `keep_revocations_that_are_pending_during_a_replacement_of_the_governance_keys` and
`refuse_revoked_key_at_every_center_before_root_finality_and_apply_every_operation` each have a further case.
