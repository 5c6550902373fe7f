# A cancelled command had no outcome while its target met only a carrier

**Found by** seed 6879 of `end_every_command_through_a_carrier_in_many_seeds`, from 01f55ede on. It was the only one of that test's 3,000 seeds that failed.

**Symptom.** Both gateways, the carrier and the target held an approver's order of format 3, so the command could not run. The target never signed `cancelled`, also not after 30 hourly rounds through the carrier.

**Cause.** The target needs the command as evidence, and a gateway sends that only once it holds the target's request ([seed 4113](bug-carrier-lacks-request-for-cancelled-command.md)). Since 01f55ede a carrier keeps and lists that link as long as the cancellation.
It still offered it to gateways only for its forwarding period of 6 hours. Before, the carrier dropped the link then, and got it again from the target with a new period. Now the target saw it listed, and no gateway ever got it.

**Wrong guess.** That 01f55ede had only shifted the random stream. A dump of each node's outcomes showed the link on both satellites, and on no gateway.

**Fix.** A node offers such a link to gateways for as long as it keeps it.

**Test.** `offer_the_request_for_a_cancelled_command_to_gateways_after_its_forwarding_period` and `end_cancelled_command_whose_target_meets_only_a_carrier` in `orbital-command`.
