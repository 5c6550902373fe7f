# Blocked timed commands filled the gate's reserve for ready ones

**Found by** an independent tester (a model), on real processes without a fault.

**Symptom.** A timed command that read as on time was not admitted. Its operator had 400 timed steps with a tolerance of 6 hours, behind loads whose image was in transfer.

**Cause.** Every timed command counted as ready, on the assumption that its tolerance ends soon.

**Fix.** A blocked timed command counts as ready only in the last 2 hours before its tolerance ends.

**Cost.** If the other reserve is full, such a command stays with the courier until then, or until it is no longer blocked.

**Remainder,** by reading. In those 2 hours blocked commands can still fill the reserve, and the status does not name that limit.

**Test.** `execute_burn_although_blocked_timed_commands_with_a_long_tolerance_fill_the_gate` in `orbital-command`.
