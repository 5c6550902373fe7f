# A restarted gateway hid a pending operation from a retirement

**Found by** an independent tester (a model), on real processes.

**Symptom.** Without a WAN, `replace-validators` was logged at a center that then lost power, and only its gateway restarted. The rotation's subject was retired, and got an open epoch when the validators returned.

**Cause.** The [earlier fix](bug-silent-gateway-hides-operation.md) wrongly assumed that a gateway which answers holds every operation of its center's log. It holds only what validators have sent it.

**Fix.** Without a WAN, `submit` of a retirement reads every active log, whatever the gateways answer. The log of the center that is being retired may still be unread, so a dead center can be retired.

**Cost.** Such a retirement needs a quorum of each remaining center, or `close-epoch` of its log. A valid entry that validators did not forward, because their queue was full or its keys were not yet in their head, blocks it until that operation is submitted again.

**Tests.** `refuse_retirement_while_a_remaining_center_runs_only_its_gateway`, `accept_retirement_of_a_center_that_runs_only_its_gateway`.
