# A validator that reconnected sent a burn ahead of its cancellation

**Found by** an independent tester (a model). The burn became root-final with the first head of the new connection, and ran in 5 of 14 rounds.

**Cause.** The connection's queue was open before the repetition. The cancellation had been dropped while there was no connection, and the gateway's quorum dated from its start.

**Fix.** A new connection's commands wait in its queue until the confirmation, which follows the cancellations. That now also waits for the repetitions of the validator's mirrors.

**Cost.** A validator that cannot confirm, because it is behind its peers, sends no command on a new connection. My first version held those of replaced validators too, which may never confirm;
`send_commands_from_a_replaced_validator_until_its_successors_answer` failed, so they are exempt.

**Test.** The tests of `GatewayQueue` in `orbital-validator`.
