# The observer expected a command that no gateway could have

**Found by** seed 4,000,655 at 007ae8e8: "it could have started at T+76036.500s".

**Cause.** The routine command was logged at 75,274 s on the second branch of a fork, which the scenario separated from every gateway until 76,197 s. All three gateways had it afterwards,
until the root closed the epoch at 77,008 s. The simulator told the observer only of partitions of the first branch. The product was not at fault.

**Wrong guess.** That the gateway withheld the command because the closing of its epoch was pending.

**Fix.** A routine command is due at the gateways when its own branch first reaches one.

**Test.** `expect_routine_command_of_hidden_branch_to_start_only_after_the_partition`, which also requires that the command then runs.

**Cost.** None.
