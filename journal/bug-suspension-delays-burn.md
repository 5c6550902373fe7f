# A burn ran late after its host was suspended

**Found by** an independent tester (a model), on real processes, with a library that stops `CLOCK_MONOTONIC` as a suspension does.

**Symptom.** A burn with a tolerance of 2 minutes ran 20 minutes late, and its outcome had the planned time. The system clock and all peers were right.

**Cause.** The uptime omitted the suspension, so the correct clock looked like a step. Reports from before it outvoted the one gateway that confirmed it.

**Fix.** The uptime is `CLOCK_BOOTTIME` on Linux. A frozen virtual machine can stop that too, so a forward step that a live gateway confirms also widens the gate's time bounds.

**Limit.** Without a pass, such a freeze equals a wrong step of the clock, through which a burn must run on time
(`execute_no_burn_late_after_a_freeze_that_stops_the_uptime`, an expected failure).

**Cost.** A wrong step that one gateway shares can make a timed command miss.

**Test.** `execute_no_burn_late_after_a_step_that_one_gateway_confirms` in `orbital-command`. No test suspends a host.
