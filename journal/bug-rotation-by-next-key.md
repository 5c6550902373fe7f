# A satellite's rotation by `node.next_key` never ended, or lost a later key

**Found by** an independent tester (a model), on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A `rekeying` satellite with its new key as `node.key` never proved it, and kept voting with the leaked one | [An earlier fix](bug-proof-of-destroyed-key.md) marked `node.key` as expiring whenever `node.next_key` was set | The mark is lifted at the start if no committee has had that key as the satellite's voting key |
| After the operator had changed `node.key` without a restart, a generated key replaced the old file, and the next start had no voting key | The process keeps the paths of its start | `--generate-key` fails while a configured next key is neither `node.key` nor a former key. The manual's last step now has the restart |

**Considered.** Reading `node.toml` again at the generation does not help if the operator changes it afterwards.

**Limit.** The first check uses the stored head, so after a lost disk a former key can count as new.

**Tests.** `follow_each_step_of_a_rotation_by_the_operator` in `crates/space/satellite`, and `tell_a_voting_key_from_a_new_one`.
The first script holds. The second expects the generation to succeed, and now stops at its refusal; it was not adapted.
