# A carrier starts a cancelled successor, or never gets its predecessor (open)

**Found by** an independent tester (a model), on real processes without a fault. In both cases a routine step waits on board for a burn, and only the step is cancelled.

| Symptom | Cause |
|---|---|
| A carrier sends 8 other cancellations, then the burn, and the step runs | It has neither the accepted step nor its link, so it sees no [trigger](bug-predecessor-overtakes-cancellation.md) |
| The burn is missed, and reads as on time | Gateways withhold it from carriers too, and report no wait |

**Attempt.** A carrier sent the cancellation of an unknown command before whatever may be its trigger. Gateways gave the burn to a carrier that listed the cancellation, and reported the wait.
Both tests passed, but on real processes the burn was still missed.

**Tests,** both expected failures in `orbital-command`: `send_cancellation_of_unknown_command_before_its_possible_predecessor` and
`give_predecessor_to_carrier_that_lists_the_cancellation_of_its_successor_and_report_the_wait`.
