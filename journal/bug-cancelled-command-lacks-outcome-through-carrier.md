# A cancelled command has no outcome while its target meets only a carrier (open)

**Found by** seed 6879 of `end_every_command_through_a_carrier_in_many_seeds`, which passed at 01e389ec. It is the only one of that test's 3,000 seeds that fails.

**Symptom.** Both gateways, the carrier and the target hold the cancellation, so the command cannot run. The target never signs `cancelled`, also not after 30 hourly rounds through the carrier.

**Cause.** Not confirmed. The seed fails from 01f55ede on, which lets a carrier keep more links. That also shifts the random stream, so the fault may be older. It resembles [seed 4113](bug-carrier-lacks-request-for-cancelled-command.md), in which the target waited for the cancelled command as evidence, and the carrier withheld it.

**Test.** `end_cancelled_command_whose_target_meets_only_a_carrier` in `orbital-command`, an expected failure.
