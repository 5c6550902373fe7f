# Cancelled campaigns fill the gate of an earlier image (open)

**Found by** an independent tester (a model), on real processes, without any fault.

**Symptom.** An operator cancels 1,152 routine commands that have never left the ground. A satellite on 59c83e23 then ignores that operator's cancellation of a burn, and runs it.

**Cause.** Such a gate has 2,048 records per operator, and each of these cancellations takes two. The limit that protects them exempts the cancellation of every command that the gateway holds.

**First attempt, removed.** The limit of 768 also covered a held routine command that had no outcome, and that the peer of a two-way pass did not list. Its test had one pass, and on real processes it only delayed the overflow until the second. A satellite lists the commands that it has cancelled, and their outcomes take several passes to arrive. Meanwhile they counted neither as sent nor as cancelled. In one trace, the second pass began with 132 outcomes and 636 listed commands, and the gateway withheld none of the other 384.

**Wrong guess.** That the outcomes had left the store of 2,048 settled reports. It held 266 reports then.

**Second attempt, rejected.** With the listed commands counted too, the tester's case stopped at 768, and the burn was cancelled (one run). But both attempts withhold a cancellation from a target that has free records, even while a carrier has the command and can deliver it. The target's inventory does not show that a command has never left the ground.

**Rejected,** by reading. Exempting only what this gateway has uplinked: another may have done so. A sound limit needs every gateway's durable statement that it has not sent the command and never will. No message carries that.

**Tests,** in `orbital-command`. `leave_records_of_earlier_image_free_although_cancelled_commands_are_held` is expected to fail. `send_earlier_image_the_cancellation_of_a_command_that_only_a_carrier_lists` fails with either attempt.
