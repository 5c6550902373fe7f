# Blocked timed commands filled the gate's reserve for ready ones

**Found by** an independent tester (a model), on real processes without a fault.

**Symptom.** A timed command that read as on time was not admitted. Its operator had 400 timed steps with a tolerance of 6 hours, behind loads whose image was in transfer.

**Cause.** Every timed command counted as ready, on the assumption that its tolerance ends soon.

**First fix.** A blocked timed command counted as ready only in the last 2 hours before its tolerance ends. A review found that it could still fill the reserve then, which with the default
tolerance is its whole last hour. So could the successors of an `effect-unknown` command, which wait for a ground pass.

**Fix.** Both kinds have a reserve of their own, below that of ready commands. Every command has at least its earlier limit.

**Cost.** An operator can have 512 waiting commands of a class instead of 384. If the lower reserves are full, a blocked command stays with the courier until those 2 hours, or until it is no longer blocked.

**Tests,** in `orbital-command`: `execute_burn_although_blocked_timed_commands_with_a_long_tolerance_fill_the_gate`, `execute_burn_although_blocked_commands_at_the_end_of_their_tolerance_fill_the_gate`
and `execute_burn_although_successors_of_an_unknown_effect_fill_the_gate`.
