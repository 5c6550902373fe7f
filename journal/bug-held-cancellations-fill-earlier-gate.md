# Cancelled campaigns filled the gate of an earlier image

**Found by** an independent tester (a model), on real processes, without any fault.

**Symptom.** An operator cancels 1,152 routine commands that have never left the ground. A satellite on 59c83e23 then ignores that operator's cancellation of a burn, and runs it.

**Cause.** Such a gate has 2,048 records per operator, and each of these cancellations takes two. The limit that protects them exempts the cancellation of every command that the gateway holds.

**First attempt, removed.** The limit of 768 also covered a held routine command that had no outcome, and that the peer of a two-way pass did not list. Its test had one pass, and on real processes it only delayed the overflow until the second. A satellite lists the commands that it has cancelled, and their outcomes take several passes to arrive. Meanwhile they counted neither as sent nor as cancelled. In one trace, the second pass began with 132 outcomes and 636 listed commands, and the gateway withheld none of the other 384.

**Wrong guess.** That the outcomes had left the store of 2,048 settled reports. It held 266 reports then.

**Second attempt, rejected.** With the listed commands counted too, the tester's case stopped at 768, and the burn was cancelled (one run). But both attempts withhold a cancellation from a target that has free records, even while a carrier has the command and can deliver it. The target's inventory does not show that a command has never left the ground.

**Rejected,** by reading. Exempting only what this gateway has uplinked: another may have done so. A sound limit needs every gateway's durable statement that it has not sent the command and never will. No message carries that.

**Fix.** A gateway counts the gate's records per operator: those of ended cancellations in its stored state, and then the held ones in ledger order, whether or not they were sent.
No outcome in transit is thus missing, and gateways select the same cancellations. The last records are [reserved](../docs/upgrade.md) by the risk that the command runs:
an uplink, another gateway's copy of one, or any satellite's inventory shows that it has left the ground.

The old limit also withheld cancellations that the satellite could apply. It counted other operators' cancellations and pruned records, and ignored that the target listed the command.
Without a WAN, that listing can be all that a gateway knows of it.

**Why no complete fix exists.** The image is fixed, and records at most 1,024 cancellations of one operator's commands that it has not seen. If carriers hold more,
and meet the target before the ground, any selection leaves some command uncancelled. The ground cannot know of a later cancellation either, so a reserve for a burn
must withhold an earlier one that would have fitted.

**Limit.** A gateway forgets uplinks at a restart, and the count with its disk; it then counts the outcomes that peers still carry.

**Cost.** From one operator's 897th such cancellation on, the status shows no outcome until records are pruned. A gateway stores 79 bytes per cancellation for such a satellite, at the end of its `courier` record.

**Tests,** in `orbital-command`: `leave_records_of_earlier_image_free_although_cancelled_commands_are_held`, `count_records_of_earlier_image_per_operator_across_a_restart_until_they_are_pruned`,
`use_reserved_records_of_earlier_image_for_commands_that_have_left_the_ground`, and the expected failure `cancel_more_carried_commands_than_an_earlier_image_can_record`.
