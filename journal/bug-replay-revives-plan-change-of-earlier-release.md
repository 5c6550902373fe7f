# A replay revived plan changes of a key that an earlier release had restored

**Found by** a review of [the refusal](bug-restart-revives-voided-plan-change.md) of such operations; a test confirmed it. A fleet that had restored a planner's key or a base plan before its upgrade was still exposed.

**Cause.** A validator replays its log under the newest registry, which does not say since when a key has had its role.

**Fix.** A replayed operation that the head records as applied removes the earlier changes that it has voided. That needs evidence that the head's key or plan is older than the operation:
genesis, or an earlier operation in the log. Without that condition, logging any old operation again would remove valid changes.

**Open.** The operations can be in another center's log or another epoch, or have no record (`replay_no_plan_change_that_an_operation_in_another_log_has_voided`, an expected failure). No fix exists for
another center without a WAN: a change before both operations and one after them leave the validator the same log and the same head, and only the second is valid. The earlier release stored nothing about
what it voided, and the drafter's clock in the registry dates a draft, not its effect. A new key for that planner ends the exposure, and so does the expiry of the changes.

Two further designs were examined, and not built:

| Design | Why not |
|---|---|
| Replay no change that is older than the draft of the head's last operation on its planner | A renamed planner leaves the same log, and a head that differs only in hashes, and its changes are valid (`replay_plan_changes_of_renamed_planner`). A drafter's wrong clock would drop new changes |
| With a WAN, read the operations from the validator's other copies first | Those can lag or be released to the archive, so every fleet's replay would wait for another center or the archive, for a state that no current release can create |

**Cost.** One search of the operation records per governance entry.

**Tests.** `replay_no_voided_plan_change_of_key_that_has_regained_its_role`, `replay_plan_changes_of_renamed_planner`.
