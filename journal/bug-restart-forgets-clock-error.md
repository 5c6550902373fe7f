# A restart made the gate trust a clock that it knew to be wrong

**Found by** a review of the [argument](bug-undetectable-start-faults.md) that no gate can detect a plausible clock error at its start. That argument holds only if the error begins while the gate is off.

**Symptom.** The clock steps 5 minutes ahead, and the gate does not follow; or a gateway disputes it by 5 minutes, and the gate starts nothing. After a restart, a burn runs 5 minutes early.

**Cause.** The evidence was only in memory. The next boot found its clock within an hour after the last write, and took it for right.

**Fix.** While the gate knows of an error of up to an hour, it stores a time two hours in the past. The next boot then finds neither the wrong reading nor a corrected one plausible, and waits for a peer.
A larger error needs nothing, since the wrong reading is implausible by itself. That write increments the counter: without that, the long model check restored the disk from before it, and the burn ran early.
The format is unchanged, so a fallback image waits too.

| Option, by reading | Why not |
|---|---|
| A new field with the offset | Earlier images could not read the record |
| Store time 0 | A clock that a restart resets to the epoch would be plausible |

**Tests.** `await_peer_time_after_restart_with_clock_that_was_known_to_be_wrong`. The gate's model check no longer excuses a run at a wrong time if the previous boot knew of the error.

**Cost.** If the restart itself corrects the clock, or the dispute came from a hacked gateway, a timed command now needs a pass first, and is `missed` without one. The gate cannot tell those cases from a clock that
stayed wrong, so the model check no longer demands a run in them. If that disk is later restored, the period that the outcome chain leaves unproven starts two hours earlier.
