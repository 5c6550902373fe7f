# The observer expected a command that a known fork withholds

**Found by** seed 24412045 at 4fd47744: "command 7 is Orphaned with the logged outcomes {}: it could have started at T+11893.645s". An independent tester (a model) traced it.

**Symptom.** Center 1004 forked at 1,809 s, and its second branch reached no gateway until 4,943 s. The command was logged on that branch at 2,214 s. No gateway sent it, although its target had a pass at 9,652 s.

**Cause.** The branch's validators held fork evidence from 2,400 s, and a validator that knows of a fork releases no routine command on a receipt. The observer voided a receipt only after the root's closing.

**Fix.** Such a command has no release time if every running validator of its branch holds evidence when the branch first reaches a gateway. One validator without evidence keeps the old expectation.

**Test.** `withhold_routine_command_of_hidden_branch_whose_validators_know_of_the_fork` runs the seed, in about two minutes.
