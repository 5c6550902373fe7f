# Cancelled campaigns filled the gate of an earlier image

**Found by** an independent tester (a model), on real processes, without any fault.

**Symptom.** An operator cancelled 1,152 routine commands that had never left the ground. A satellite on 59c83e23 then ignored that operator's cancellation of a burn, and ran it.

**Cause.** The limit that protects such a gate's 2,048 records exempted the cancellation of every command that the gateway holds.

**Fix.** It also covers a held routine command that has no outcome, and that the peer of a two-way pass does not list. Burns and one-way passes stay exempt: there, a withheld cancellation is the greater risk.

**Rejected,** by reading. Exempting only what this gateway has uplinked: another may have done so.

**Open.** The limit holds within one pass, which is all that the test covers. The tester's case on real processes, over many passes, still put 1,024 cancellations on board, and the burn ran. The cause is not known.

**Cost.** Beyond 768 cancelled commands in 30 days, such a cancellation gets no outcome. A carrier that has the command, and meets no holder of the cancellation, can still deliver it.

**Test.** `leave_records_of_earlier_image_free_although_cancelled_commands_are_held` in `orbital-command`.
