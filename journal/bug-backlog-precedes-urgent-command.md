# A backlog that was due within 12 hours preceded an urgent command

**Found by** an independent tester (a model), who broke [an earlier fix](bug-full-satellite-store.md).

**Symptom.** Commands that were due in 10 hours exceeded their share and filled each pass. A later burn that was due in 2 hours was missed.

**Cause.** A constant stood for "has no later pass", and everything that was due within it kept the ledger's order.

**Fix.** Commands go by deadline, and with equal deadlines in ledger order.

| Command | Deadline |
|---|---|
| Timed | Its start time, or a later one of its predecessors |
| Starts on arrival | The least of its last start time, 12 hours from now, and the deadlines of all later commands for that target, so that none of them overtakes it |
| Either, if that is before the end of the target's next planned ground pass | That end, so that no later command displaces it from its last pass |

**Rejected,** by reading. Giving a timed command the least position of those that are due later: an untimed command with a short window would still follow the backlog, and 220 later packets
that are due a minute earlier would displace a burn from its last pass. Using only the plan: after one missed pass, later untimed packets would have displaced a burn again.

**Regression.** My first version took only the same operator's later commands. A second tester (a model) showed that another operator's shorter window then reversed two untimed commands
(`send_untimed_commands_of_two_operators_in_ledger_order_whatever_their_windows`). That fix caused [another regression](bug-other-operator-promotes-backlog.md).

**Cost.** A timed command that is overtaken depends on a later planned pass, which can be missed. One search of the plan per target and queue.

**Tests.** `send_urgent_burn_before_backlog_that_is_due_within_twelve_hours`, which was an expected failure, and the two before it in `quotas` of `orbital-command`.
