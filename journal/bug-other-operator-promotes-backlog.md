# Another operator's commands moved a backlog ahead of a timed command

**Found by** an independent tester (a model), on real processes. It was a regression of [an earlier fix](bug-backlog-precedes-urgent-command.md).

**Symptom.** A timed command, first in the ledger, had two passes and was missed. Its operator's later untimed backlog took that operator's share of both, and a third pass was lost.

**Cause.** One deadline decided the order both within and across operators. The backlog inherited the earlier deadline of another operator's later commands, and the timed command did not.

**Fix.** Each operator's commands are sorted by deadlines from its own commands. Those from all operators only merge these sequences: a command that moves forward takes along those before it.

**Rejected,** by reading. Sorting by the common deadline, and refilling each operator's positions in its own order: a timed command would take an untimed one's position, and another operator's later command would overtake that.

**Cost.** A second computation of deadlines and one more sort per queue, not measured. As before, the ledger's order across operators holds only within a round of 8 commands each.

**Test.** `send_timed_command_before_its_operators_backlog_although_another_operator_has_an_earlier_deadline` in `orbital-command`.
