# A full outcome chain kept out a recovery command

**Found by** an independent tester (a model), from reading. A test confirmed it.

**Symptom.** Without root finality, fewer than 1,000 large commands filled their operator's share of a satellite's outcome chain. That operator's recovery command then did not run.

**Cause.** The gate's limits had a reserve for recovery commands, and the chain, which is checked first, had none. Only root finality frees the chain, and the command may be meant to restore it.

**Fix.** A recovery command is admitted against a capacity that is 6 MiB larger. A share may grow while it is below the free capacity, so the reserve must exceed the largest share of 4 MiB.

**Rejected.** An exemption: a flood of recovery commands would have no bound. A share of their own: earlier images could not read the vote record after a rollback.

**Cost.** Recovery commands can grow the chain from 8 to 14 MiB.

**Test.** `execute_recovery_command_although_unproven_outcomes_of_its_operator_fill_the_chain` in `orbital-byzantine`.
