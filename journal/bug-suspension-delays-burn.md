# A burn ran late after its host was suspended

**Found by** an independent tester (a model), on real processes, with a library that stops `CLOCK_MONOTONIC` as a suspension does.

**Symptom.** A burn with a tolerance of 2 minutes ran 20 minutes late, and its outcome had the planned time. The system clock and all peers were right.

**Cause.** The uptime omitted the suspension, so the correct clock looked like a step. Reports from before it outvoted the one gateway that confirmed it.

**Fix.** The uptime is `CLOCK_BOOTTIME` on Linux. A frozen virtual machine can stop that too, so a forward step that a live gateway confirms also widens the gate's time bounds.

**Without a pass,** such a freeze equals a wrong step of the clock, and the first fix let the burn run by the uptime. One of the two must lose. A late burn
is a wrong action with a false record, and a missed one is reported, so the step now widens the bounds until any later briefing confirms the time without it.
Earlier briefings cannot refute it, because a freeze makes them all wrong. A step of over 30 days counts as an error, so that a week rollover or a wrong year still costs no burn.

**Cost.** A wrong step forward makes a timed command miss if no pass precedes it, or if one gateway shares it.

**Tests.** `execute_no_burn_late_after_a_freeze_that_stops_the_uptime` in `orbital-byzantine`; `start_burn_after_a_freeze_only_inside_its_tolerance_by_both_times` and
`execute_no_burn_late_after_a_step_that_one_gateway_confirms` in `orbital-command`. No test suspends a host.
