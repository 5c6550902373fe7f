# A restart left a cancellation without its result

**Found by** an independent tester (a model), under random crashes. An approver's cancellation stayed `accepted` for 65 hours, and its command got no uplink and no outcome. The command did not run.

**Cause.** The gate needs the command to judge an approver's cancellation. The courier released the command only on an acceptance of the cancellation from the target's
[newest boot](bug-burn-overtakes-cancellation.md). The target restarted two hours after its acceptance, and a gate does not repeat one.

**Fix.** An acceptance from an earlier boot counts in a pass in which the target lists the cancellation. A target that has lost it with its disk does not list it.

**Rejected.** Counting every earlier acceptance: the command could overtake the cancellation after a rollback of the disk. A new acceptance in each boot as the fix: earlier images sign none.

**The first fix was incomplete.** It needed a two-way pass between the target and a node that already held the command, so no further carrier got the command.
Without the target's inventory, an acceptance therefore lasts while every later boot has signed a `start` with a current disk. A gate that starts from an old disk
accepts again, so one of the two always holds. Releasing the command to a carrier that lists the cancellation was rejected: a faulty carrier can list anything.

**Limit.** A gate signs for only the first of the copies that it cannot judge. If that one has no authority, the approver's copy still needs the target's inventory.

**Cost.** None measured. No format changes.

**Tests.** In `random_delivery`, `end_every_command_and_cancellation_after_restarts_and_message_loss_stop` and `end_every_command_and_cancellation_through_carrier_after_restarts`.
In `cancellation_delivery`, the tests named `release_command_`.
