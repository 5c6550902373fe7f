# A restart made a center accept a revoked key again

**Found by** an independent tester (a model), on real processes without a WAN.

**Symptom.** A satellite brought another center's pending revocation. The validators and the gateway restarted between two passes, and the key logged an entry that became root-final.

**Cause.** A revocation that is in no local log was only in memory.

**Fix.** A validator stores each revocation that it adopts, until a stored head supersedes it. At a start it verifies them before it serves a client, and repeats them to its peers and gateways.
So the gateway needs no store of its own. The epoch's state was rejected as the location: a revocation outlives its epoch, and tools read that format.

**Second form**, found by a review. Refusals did not wait for the write, so after a power loss at all seven validators a key that had been refused was accepted again. A validator still stops taking the key's
submissions at once. But until the revocation is durable it closes that client's new connections without a reason, and holds back its answers. A power loss before that equals one before the revocation arrived.
Adopting a revocation only after the write was rejected: its own center would accept the key for one more sync after ground finality.

The validator and `orbital serve` now share `orbital_storage::RevocationStore`. Their files are unchanged.

**Cost.** One more state store, written twice per revocation. A revoked client's last receipts wait for that write. While the disk is full, it must ask another validator.
A restarted gateway accepts the key until a validator has connected, as for its own center's revocations.

**Tests.** `keep_revocation_of_another_center_through_restart` and `report_no_revocation_that_a_power_loss_would_undo` in `tests/ground`, and `revocation_store` in `crates/core/storage/tests`.
