# A gateway that started before its WAN released a cancelled burn

**Found by** an independent tester (a model), on real processes.

**Symptom.** A satellite and a whole center restarted, and the WAN returned 6 s later. An overdue burn that was cancelled at another center ran after 4 s.

**Cause.** `CatchUp` waited for a quorum of the gateway's own center. Other centers confirmed nothing, and had 2 s to connect.

**Fix.** In a fleet with a WAN, the gateway also waits for an inventory from each other active center's gateway, and then for 2 s. A gateway whose own validators have not
confirmed yet marks its inventory with a reserved tag, and sends another when they have. That covers centers that restart together. Cancellations from gateways now extend
the wait as those from validators do. The timeout stays 30 s. Only briefings and earlier commands wait; cancellations and root traffic do not.

**Rejected.** Confirmations from other centers' validators: a gateway of an earlier release closes the connection on that message, whereas it ignores the tag.
Staying `Unconfirmed` after the timeout while a center is missing: one lost center would keep every restarted gateway from releasing commands that it does not hold,
which `release_overdue_burn_in_the_pass_in_which_the_validators_return` forbids.

**Limit.** After 30 s without its WAN, a gateway acts as any partitioned one does, on the cancellations that it has. A gateway of an earlier release counts as confirming once it connects.

**Cost.** While another center's gateway is unreachable, each start loses up to 30 s of a pass for briefings and earlier commands, instead of 2 s. Each start sends one more inventory per WAN session.

**Tests,** in `orbital-byzantine`: `release_no_overdue_burn_before_another_center_connects_within_the_timeout` and `release_no_overdue_burn_while_the_gateway_of_another_center_awaits_its_validators`
fail without the fix. The other tests of `gateway_start::`, and `wait_for_another_center_only_with_a_wan_and_until_the_timeout`, bound the wait.
