# Without a WAN, a replacement of the governance keys lost revocations

**Found by** an independent tester (a model), on real processes. Neither form needs a fault.

| Symptom | Cause | Fix |
|---|---|---|
| An operation under the new keys was logged and became root-final, but never took effect | Its center did not have the head with those keys yet, and validators verified an entry only once | They keep the index of each operation that the root has not taken, and verify it again when the keys change. The first fix kept only those that failed, which lost one between two pending replacements. |
| A revocation that was logged between the draft of the replacement and its `submit` was undone | Only `draft` looked at the pending revocations | `submit` refuses a replacement that omits one. Without a WAN it also refuses one that could overtake another center's pending operation. |
| The same, for a principal whose registration was pending too | That check compared only the principals of the head | It also requires each key that a new draft would revoke |

**Rejected.** Refusing an operation at a center with an older head: a revocation would wait for a pass before it is even logged. Keeping the unverified operations themselves: any operator can log them.

**Cost.** Eight bytes of memory per such entry. A replacement must be drafted and signed again, or wait, after a later revocation. Until its center has the new keys, a revocation is not enforced, which `submit` says.

**Two later finds.** An operation in an unread log could still be voided. `submit` now reads every active log for a replacement, and refuses while one is unread. That had been rejected
because one unreachable center would block the replacement of leaked keys; `--skip-center` is the explicit way past it. Clients also applied pending operations
in order of drafting, so new keys hid a later draft that proposers take first. Clients now try each operation under every pending key set.

**Tests.** `take_an_operation_that_is_logged_before_the_head_with_its_governance_keys`, `keep_an_operation_that_only_the_keys_between_two_replacements_have_not_signed`,
`refuse_new_governance_keys_that_would_void_a_pending_operation`.
`refuse_new_governance_keys_that_would_void_a_revocation_in_an_unread_log`, `see_later_draft_beside_pending_governance_keys`.
