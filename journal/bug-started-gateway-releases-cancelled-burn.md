# A gateway that had just started released a cancelled burn

**Found by** an independent tester (a model), from reading. Tests confirmed all three cases.

| Symptom | Cause |
|---|---|
| A gateway with a slow start sent a stored command ahead of its cancellation | [Its 2 s wait](bug-restarted-gateway-sends-cancelled-burn.md) began before it verified its store and opened its port |
| A gateway on an old disk released an overdue burn on board | The wait did not cover briefings, and ended whether or not a validator had answered |
| One on an empty disk did so too | An empty list of cancellations releases every command |

**Fix.** `CatchUp` replaces the wait, and starts at the first poll. A validator that has caught up with its peers sends its own gateway `CancellationsRepeated`, behind the cancellations.
The gateway sends no briefing and no earlier command until a quorum has done so, 2 s have passed, and no missed cancellation has arrived for 1 s.
After 30 s it delivers commands anyway, as a dead center requires. Its briefings then release only the commands that it holds, until the quorum answers.
A new command now also waits if it would overtake a withheld one, so the test that required it to leave at once covers both cases.

**Rejected.** A briefing that releases nothing: a gate keeps the oldest head that a peer has named, and an empty disk names genesis. Confirmations from other centers: their gateways
may be of an earlier release, which closes the connection on an unknown message. No timeout: a stored burn would be missed whenever its center is down.

**Limit.** A gateway that hears nobody for 30 s cannot tell an old disk from a current one. It then acts as a partitioned gateway does, on the cancellations that it has.

**Cost.** The first briefing is 2 s late. Without a quorum of its validators, a gateway loses 30 s of a pass per start, and a briefing releases at most 512 commands.

**Tests.** `gateway_start::` in `orbital-byzantine`, `withhold_new_command_after_a_start_only_behind_an_earlier_one_that_its_target_lacks` in `orbital-command`,
and `confirm_repetition_to_the_own_gateway_after_the_last_cancellation` on real validators.
