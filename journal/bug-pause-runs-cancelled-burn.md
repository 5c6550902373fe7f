# A cancelled burn ran after a pause or a full disk

**Found by** an independent tester (a model), on real processes.

| Trigger | Cause |
|---|---|
| The process was stopped from before two uplinks of the cancellation until the burn's window | The gate was polled before the queued input. Only a start or an unknown time made a command overdue |
| The disk was full at the write of the burn's start, during two such uplinks | After that write, the driver checked only the tolerance |

**Fix.** The driver reports a minute without a poll as a pause. What fell due before its end waits as after a start, for a briefing that was sent after the pause. A start that was written but not dispatched
becomes pending again, with a write of its own. A crash before that write reports `failed`, as before.

A second tester found that a pause inside a pass then made a burn miss, because an open session repeats its briefing only every 15 minutes. A pause now restarts the sessions
(`execute_burn_that_fell_due_in_a_pause_within_the_same_pass`).

**Rejected,** by reading. Draining the input first: the socket and the queue overflow in a long pause. Forgetting the briefings: a queued one from before the cancellation would release the burn,
and a recovery command waits only while a briefing announces its cancellation.

**Cost.** A command that falls due in a pause needs a pass, so a timed one can be missed. Time in the flight software was exempt at first, which left [a gap](bug-pause-in-flight-software.md).

**Test.** `start_burn_that_fell_due_in_a_pause_only_after_a_later_briefing` in `orbital-command`.
