# Only a command's own center delivered it

**Found by** an independent tester (a model), on real processes.

**Symptom.** A center died after it had anchored a burn. The burn became root-final, read as ready, and was not uplinked in 18 passes. It ran
when the center returned, so an operator who issued it again got two burns. After `close-epoch` of a dead center, gateways also dropped its
root-final routine commands and cancellations, which they held only with receipts, and nobody sent them again.

**Cause.** Mirrors ran the same command tracker, but their bundles were discarded, and they did not answer a gateway's `RepeatCommands`.

**Fix.** A mirror gives its own gateway every bundle, and repeats them on request, as it does its evidence of a fork. Gateways exchange bundles, so
none has to cross the WAN from seven validators. The request is queued apart from the gateway's other messages: a mirror's jobs have a low
priority, and would have held back the next root head.

Reading the tracker showed three ways in which a command could leave without its cancellation:

- In a closed epoch a cancellation needed a root proof, which one above the last anchor never gets. Its receipt suffices.
- After a start, a root-final burn was released when the log was read, and its cancellation only with the receipt. Cancellations leave first.
- A principal's 32,768 open commands deferred its cancellations too. They have a share of their own.

**Cost.** A gateway gets each bundle of the two mirrored centers from seven more validators. A center that is only cut off cannot be told from
a dead one: if it logs a cancellation after the burn's anchor has left, other gateways can uplink the burn before they hear of the cancellation.

**Tests.** `execute_a_burn_that_becomes_root_final_after_its_center_has_died` in the simulator;
`release_unanchored_cancellation_of_closed_epoch_before_its_command` and `release_cancellation_despite_full_share_of_commands` in `orbital-finality`.
