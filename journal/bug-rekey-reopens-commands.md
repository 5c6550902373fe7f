# After a satellite's key rotation, a validator's restart reopened executed commands

**Found by** an independent tester (a model), on real processes.

**Symptom.** Gateways uplinked 400 executed commands again in every pass, and a new timed command was never sent. Nothing ran twice.

**Cause.** An outcome ended its command only if its key was not replaced at the time of reading. A start reads the whole log again.

**Fix.** An outcome from before the start counts under a replaced key too, unless the log has an earlier statement of that satellite under its
present key. For an outcome that is logged while the validator runs, the newest committee still decides.

**Rejected.** The time of the replacement: no root head has it, and the operation may be logged at another center. A stored time of learning it:
an empty disk has none.

**Cost.** A leaked key can forge an outcome between its replacement and the satellite's next statement. A validator that restarts later does not
send that command again. Running validators and mirrors do, and gateways keep it.

**Test.** `keep_a_command_closed_whose_outcome_precedes_the_replacement_of_its_key` in `orbital-finality`.
