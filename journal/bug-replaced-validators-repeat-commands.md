# Replaced validators that still ran repeated executed commands

**Found by** the test of [an earlier fix](bug-closed-epoch-reopens-commands.md).

**Symptom.** They sent every command without an outcome in their own log to each gateway that connected. A gateway that had forgotten the outcome uplinked it again.

**Cause.** A replaced key may read no later log, so such a validator never learns an outcome, and nothing ended its duty to deliver.

**Fix.** Once its epoch is closed, it asks the center's current validators whether they hold every log, at the addresses that its gateway announces. After a quorum has
said so, it sends no command. After a start it waits 10 s for those answers. Without them it may be the only holder, and sends its commands.

The validators of a retired center had the same defect. They ask its first mirror.

| Option, by reading | Why not |
|---|---|
| Stop when the next epoch has an anchor | New validators vote before they have fetched the old log, if none of them has it |
| Let the replaced keys read the later log | They may have been replaced because they leaked |
| Gateways ignore replaced validators | A gateway does not know what the successors hold |

**Cost.** A new request, which validators of earlier releases do not answer. A replaced validator that restarts sends its commands up to 10 s later.

**Tests.** `repeat_no_command_from_replaced_validators_that_still_run` and `repeat_no_command_from_validators_of_a_retired_center_that_still_run` in the simulator; `send_commands_from_a_replaced_validator_until_its_successors_answer` on real processes.

Two other holders of a closed log [had the same defect](bug-validator-without-later-log-repeats-commands.md).
