# A carrier started a cancelled successor, or never got its predecessor

**Found by** an independent tester (a model), on real processes without a fault. In both cases a routine step waits on board for a burn, and only the step is cancelled.

| Symptom | Cause | Fix |
|---|---|---|
| A carrier sent 8 other cancellations, then the burn, and the step ran | It has neither the accepted step nor its link, so it saw no [trigger](bug-predecessor-overtakes-cancellation.md) | The cancellation of an unknown command [precedes](../docs/commands.md#delivery) whatever may be its trigger |
| The burn was missed, and read as on time | Gateways withheld it from carriers too, and reported no wait | A carrier that lists the cancellation gets the burn. Gateways report the wait as a stall |

**First attempt.** It covered only steps with one signer, and the burn was still missed on real processes: the step of a hazardous campaign needs two.

**Rejected,** by reading. All cancellations before all commands: one operator's flood would delay every burn. Sending carriers the link: they keep only a satellite's newest 64 reports.
Releasing the predecessor of a hazardous command too: a carrier that lacks it awaits no signature, and a one-way crosslink can lose the cancellation.

**Limit.** Over uplink-only passes, or ahead of a cancelled hazardous command, the predecessor still waits for a downlink and can be missed. Its status says so.

**Cost.** A command can follow 128 cancellations of another operator. A one-way crosslink that loses the cancellation can now start the routine step with a burn that left the ground after it.

**Tests,** in `orbital-command`: `send_cancellation_of_unknown_command_before_its_possible_predecessor` and
`give_predecessor_to_carrier_that_lists_the_cancellation_of_its_successor_and_report_the_wait`.
