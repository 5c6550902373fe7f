# A satellite's full store starved an urgent burn, and showed in no status

**Found by** an independent tester (a model), on real processes, without any fault. An operator's large timed commands exceeded its share of the target's store, which drops those that are needed last.

| Symptom | Cause | Fix | Test in `orbital-command` |
|---|---|---|---|
| A burn that was due in 2 hours was not sent in 12 passes | Commands went in ledger order, so every pass began with the dropped ones | They go in the order in which a store keeps them. Those that are due within 12 hours keep the ledger's order | `send_commands_in_the_order_in_which_they_are_needed` |
| Dropped commands read as on time, and were missed | A gateway counted only the commands that the target listed | It also counts an uplink after which the target lacks the command. After two, the command awaits `capacity` | `report_command_that_its_target_lacks_after_two_uplinks` |

**Regressions.** A second tester (a model) found three.

| Symptom | Cause | Fix |
|---|---|---|
| 220 later untimed packets displaced a burn from its last pass | Only commands that were due within 10 minutes kept the ledger's order | 12 hours, twice the longest gap between passes |
| After a gateway's new disk, a successor followed the whole backlog | Without its predecessor's outcome it was never due | It is sent by its own start time |
| Recovery commands for a dead satellite kept out a command for another | They were evicted after the commands of all targets | They go last within their target |

A backlog that was due within 12 hours [still preceded an urgent command](bug-backlog-precedes-urgent-command.md).

**Commands beyond the share** that were due before the next pass were still missed. The issue now asks the center's gateway, which has the plan and the open commands, and fails if
those that are due between two uplinks exceed the gate's 128 and the store's 1 MiB (`refuse_campaign_that_cannot_be_on_board_between_two_uplinks`). Reading the logs instead would cost each issue the whole history.
A gateway holds a burn only once it is root-final, so it also counts what was announced to it in the last day and since its start.

**Cost.** A command that two early ends of passes have cut off also awaits `capacity`, and has no forecast until its outcome.
