# Commands that ran after their epoch had closed were uplinked again

**Found by** an independent tester (a model), on real processes.

**Symptom.** 300 commands were logged before a change of validators, and ran after it. Two days later a gateway got an empty disk. It spent three passes on uplinking them again, and a new command was missed. Nothing ran twice.

**Cause.** A command tracker ended a command only by an outcome in its own log, and a closed log gets none. Only the gateways' memory of the outcomes hid that.

**Fix.** While a closed log has commands to deliver, its tracker also reads the control entries of the logs that take their outcomes: the later epochs of its center, or, if that has no open epoch, the other
logs of which the validator has a full copy. It reads them before it sends anything, also after a start.

| Option, by reading | Why not |
|---|---|
| The target repeats its outcome for a command that arrives again | That follows the wasted uplink, needs a new image, and the target keeps only 256 KiB of signed outcomes |
| Each log's stage forwards its outcomes to the others | At a start they can arrive before their commands, and their number has no bound |
| Replaced validators repeat nothing | They can be the only holders of a valid command until the new ones have fetched the log |

My first test failed after the fix, since the simulator never stops [replaced validators](bug-replaced-validators-repeat-commands.md), which hold no later log.

**Test.** `repeat_no_command_of_a_closed_log_whose_outcome_is_in_another` in the simulator.

**Cost.** The later logs' control entries are read a second time per start, until the closed log's last command has ended or expired.
