# A change of validators deleted commands on board

**Found by** an independent tester (a model), on real processes, without any fault. Of 160 timed routine commands, 32 were missed after `replace-validators`.

**Cause.** Commands beyond an operator's 128 slots wait in the target's courier. It verified their receipts again when their epoch ended, and the gate did so at their admission.

**Fix.** The target judges a receipt's epoch only on arrival. Signers and class are still checked under each new registry.

**Cost.** An orphaned routine command that waits in the courier now runs, as one in the gate does.

**Test.** `governance::execute_commands_that_wait_outside_the_gate_when_their_epoch_ends` in `orbital-byzantine`.
