# A carrier started a cancelled successor, or never got its predecessor

**Found by** an independent tester (a model), on real processes without a fault. In both cases a routine step waits on board for a burn, and only the step is cancelled.

| Symptom | Cause | Fix |
|---|---|---|
| A carrier sent 8 other cancellations, then the burn, and the step ran | It has neither the accepted step nor its link, so it saw no [trigger](bug-predecessor-overtakes-cancellation.md) | The cancellation of an unknown command [precedes](../docs/commands.md#delivery) whatever may be its trigger |
| The burn was missed, and read as on time | Gateways withheld it from carriers too, and reported no wait | Gateways report the wait as a stall |

**Attempts to release the burn.** A carrier that listed the cancellation got the burn. That covered only steps with one signer at first, and the step of a hazardous campaign
needs two. With both covered, the tester's script held. But a carrier that lacks the step awaits no signature, so a one-way crosslink that lost the cancellation could start the cancelled
step. The commit "Withhold the predecessor of a cancelled command from carriers again" removes that part: a reported wait is the smaller harm.

**Rejected,** by reading. All cancellations before all commands: one operator's flood would delay every burn. Sending carriers the link: they keep only a satellite's newest 64 reports.

**Open.** Over a crosslink or uplink-only passes, the predecessor waits for a downlink and can be missed. Its status says so.

**Cost.** A command can follow 128 cancellations of another operator.

**Tests,** in `orbital-command`: `send_cancellation_of_unknown_command_before_its_possible_predecessor`, and the expected failure
`give_predecessor_to_carrier_that_lists_the_cancellation_of_its_successor_and_report_the_wait`, which checks the report first.
