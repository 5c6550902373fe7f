# A restart made a center accept a revoked key again

**Found by** an independent tester (a model), on real processes without a WAN.

**Symptom.** A satellite brought another center's pending revocation. The validators and the gateway restarted between two passes, and the key logged an entry that became root-final.

**Cause.** A revocation that is in no local log was only in memory.

**Fix.** A validator stores each revocation that it adopts, until a stored head supersedes it. At a start it verifies them before it serves a client, and repeats them to its peers and gateways.
So the gateway needs no store of its own. The epoch's state was rejected as the location: a revocation outlives its epoch, and tools read that format.

**Cost.** One more state store, written twice per revocation. The write starts at the adoption, and refusals do not wait for it, so a power loss at all seven validators within that sync still forgets the revocation.
A restarted gateway accepts the key until a validator has connected, as for its own center's revocations.

**Test.** `keep_revocation_of_another_center_through_restart` in `tests/ground`.
