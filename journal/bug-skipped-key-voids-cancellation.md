# A cancellation was void on a node that had never seen its key

**Found by** an independent tester (a model), who broke the [first fix](bug-rotation-voids-cancellation.md). The last two rows are that tester's leads from reading.

| Trigger | Symptom |
|---|---|
| The target had no contact from a key's registration until its replacement | It ran a command that this key had cancelled |
| Validators restarted after the replacement of a key that is not in genesis | They no longer sent its cancellation |
| K0 is replaced by K1, then the principal is revoked and gets K2 | A node that never saw K1 still counted K0 |
| One operation without a record revokes a principal and registers it again | The revoked key still counted |

**Cause.** Each node derived the keys from the registries that it happened to see, and nothing made two nodes agree.

**Fix.** A node also learns keys and revocations from the governance operations, in any order. The registry lists the hash of each operation that the root has taken, so any peer can supply one.
Validators repeat those of their log to each gateway. Couriers list up to 16 digests of theirs in an inventory, and send the buckets that differ. An operation that arrives before its root head is deferred.

A validator does not read other centers' operations. It therefore sends every cancellation that names a current operator, once the fleet has had two operations, and gateways judge the signature.
Reports count all replaced keys again, so the test that required a warning for a key outside genesis now requires that the cancellation stays effective.

| Option, by reading | Why not |
|---|---|
| Validators store the keys | An empty disk or a new validator still lacks them |
| Gateways send their lists of keys | One faulty gateway could then cancel any burn |
| A cancellation carries the old registry with its root head | About 12 KB each, and it cannot show that no revocation followed |
| Send operations only with a cancellation | An honest node sends no void cancellation, so nobody would learn of a skipped revocation |

My first version verified all bundles again for each stored operation, which a peer could have repeated with an evicted one. Now only a change of the keys causes that, once per poll.

A second tester (a model) showed that one-way passes repeated the operations less often than their cancellation. Both now follow one rule.

**Cost.** 8 to 136 bytes per inventory, and a new courier message, which two-way sessions send only to nodes that list its tag. The record `principal-keys`, which no release has, became `key-history`.
Validators send a cancellation with an invalid signature until it expires, within its submitter's share.

**Limits.** Operations before a fleet's first queued one have no record, and verify by the current governance keys. A signed rival that the root did not take then counts too.
Until an operation arrives, a node judges by the registries alone. Satellites of earlier releases count no replaced key.

**Tests.** `apply_cancellation_whose_key_was_registered_and_replaced_while_its_target_was_off` and `repeat_cancellation_after_restart_although_its_replaced_key_is_not_in_genesis` were expected failures.
New: `key_operations` in `orbital-command`, `repeat_taken_registration_of_an_operator_to_a_gateway` in `orbital-finality`, and three in `principal_keys` of `orbital-protocol`.
