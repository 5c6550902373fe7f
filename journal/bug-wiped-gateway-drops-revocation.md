# A gateway on an empty disk rejected a pending revocation for good

**Found by** an independent tester (a model), on real processes without a WAN.

**Symptom.** A revocation was logged while the center's gateway got a new disk. It never reached the root, and the revoked key kept commanding.

**Cause.** The gateway judged what the validators sent under the genesis registry, and dropped it. Once it had caught up, they repeated only
anchors and plan changes.

**Fix.** Validators give their head to their own gateway if its registry is older, and repeat every message to any such gateway once it has caught
up. The head verifies from genesis. So the gateway also does not begin its next pass with cancellations that it cannot verify.

**Cost.** One new message. A gateway of an earlier release closes the connection on it, until it has the head from elsewhere. A head of over 1 MiB is not sent.

**Test.** `give_the_head_to_a_gateway_with_an_old_registry_and_then_repeat_an_operation` on real processes.
