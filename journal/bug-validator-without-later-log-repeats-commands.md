# A validator without the log of an outcome repeated an executed command

**Found by** a review of [an earlier fix](bug-replaced-validators-repeat-commands.md). Two simulations confirmed it.

**Symptom.** A gateway with an empty disk got a command of a closed log that had run hours before, and would have spent passes on it. Nothing runs twice.

| Trigger | Cause | Fix |
|---|---|---|
| A validator with an empty disk fetches the closed log before the later one | It took the end of its copy for the end of the later log | It sends only the closed log's cancellations until its copy of the active later log has reached the root's anchor once |
| A retired center's mirror, in a fleet of six, while its gateway and those of the other centers that it mirrors are down | It looked for outcomes only in its full copies | A gateway asks its own validators for the outcome of each held command of a retired center, and forwards it |

**Rejected.** Waiting for every later log: a closed one, or that of a dead center, may never arrive. Waiting whenever the copy is behind: a mirror often is, and each time it would send everything again.

**Failed attempts.** The second case needs those outages, since every gateway logs every outcome. I made validators also read their copies of other centers' control entries, and then also wait 60 s for those copies.
The test failed both times, so I removed both. The retired center's own validators, whose copies end at its retirement, still sent the command. So did the mirror, although its copies were complete; I did not find why.
The gateways' request works whoever sends the command.

**Cost.** Such a validator sends the closed log's commands only after its fetch, and checks for that every 2 s. Gateways repeat their requests every 10 minutes.

**Tests.** `repeat_no_command_from_a_validator_that_has_not_fetched_the_later_log` and `repeat_no_command_from_the_mirror_of_a_retired_center_in_a_fleet_of_six` in the simulator.
