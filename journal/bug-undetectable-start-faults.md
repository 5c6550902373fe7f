# A wrong but plausible clock, and a counter that is restored with its disk

**Found by** a review of the documented limits. Both reproduce, and both stay open. For each there are two executions in which the gate has the same disk, counter, clock readings and messages.

| | Faulty execution | Correct execution with the same inputs |
|---|---|---|
| Clock | A restart takes no time, and sets the clock 5 minutes ahead. A burn runs 5 minutes early, before any pass | The satellite is off for 5 minutes. The burn must run at that reading, without a pass |
| Counter | A burn runs, and no peer hears of it. The disk and the counter of a minute earlier are restored. The burn runs again | The satellite is off for that minute. The burn must run once peers exclude its cancellation |

The gate is a function of those inputs, so no rule is right in both. Each alternative gives up a promise in the ordinary case for the sake of a hardware fault:

- Waiting for a pass after every start misses each burn between a restart and the next pass. That is the mutant `gate-needs-pass-after-restart`.
- Holding every overdue command makes each outage across a burn's time need two people and two passes.

A fallback to 10e8ad4 followed by a restored disk is the second case: that image does not advance the counter, and cannot be changed. The gate uses the other inputs that can tell the executions
apart: outcomes that peers return, and the executions that the flight software remembers. A first version of this entry missed one: a clock error that [the previous boot knew of](bug-restart-forgets-clock-error.md).

**Tests**, both expected to fail, in `orbital-byzantine`: `restart::execute_no_burn_early_after_start_with_plausible_wrong_clock` and `never_repeat_burn_after_counter_is_restored_with_disk`.
