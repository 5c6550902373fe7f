# A validator without the log of an outcome repeated an executed command

**Found by** a review of [an earlier fix](bug-replaced-validators-repeat-commands.md). Two simulations confirmed it.

**Symptom.** A gateway with an empty disk got a command of a closed log that had run hours before, and would have spent passes on it. Nothing runs twice.

| Trigger | Cause | Fix |
|---|---|---|
| A validator with an empty disk fetches the closed log before the later one | It took the end of its copy for the end of the later log | It sends only the closed log's cancellations until its copy of the active later log has reached the root's anchor once |
| A retired center's mirror, in a fleet of six, while its gateway and those of the other centers that it mirrors are down | It looked for outcomes only in its full copies | It also reads its copies of the other centers' control entries |

**Rejected.** Waiting for every later log: a closed one, or that of a dead center, may never arrive. Waiting whenever the copy is behind: a mirror often is, and each time it would send everything again.

The second case needs those outages, since every gateway logs every outcome. My first fix for it still failed its test: a restart can lose those copies. After a start, the mirror now waits up to 60 s for them.

**Cost.** Such a validator sends the closed log's commands only after its fetch, and checks for that every 2 s. A retired center's mirror reads all control entries again per start, until that center's commands have ended.

**Tests.** `repeat_no_command_from_a_validator_that_has_not_fetched_the_later_log` and `repeat_no_command_from_the_mirror_of_a_retired_center_in_a_fleet_of_six` in the simulator.
