# A restart left a cancellation without its result

**Found by** an independent tester (a model), under random crashes. An approver's cancellation stayed `accepted` for 65 hours, and its command got no uplink and no outcome. The command did not run.

**Cause.** The gate needs the command to judge an approver's cancellation. The courier released the command only on an acceptance of the cancellation from the target's
[newest boot](bug-burn-overtakes-cancellation.md). The target restarted two hours after its acceptance, and a gate does not repeat one.

**Fix.** An acceptance from an earlier boot counts in a pass in which the target lists the cancellation. A target that has lost it with its disk does not list it.

**Rejected.** Counting every earlier acceptance: the command could overtake the cancellation after a rollback of the disk. A new acceptance in each boot as the fix: earlier images sign none.

**Open.** After such a restart, the result needs a two-way pass between the target and a node that already holds the command. No further carrier gets it
(`cancellation_delivery::release_command_to_carrier_after_restart_of_target`, an expected failure).

**Tests.** `random_delivery::end_every_command_and_cancellation_after_restarts_and_message_loss_stop` and
`cancellation_delivery::release_command_to_restarted_target_only_if_it_lists_the_cancellation`.
