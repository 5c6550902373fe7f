# A gate followed a clock step away from its only gateway

**Found by** random seed 11709.

**Symptom.** The clocks of a satellite and both neighbors jumped by 274 days, while that of the only gateway was 69 minutes behind. Valid commands ended as `expired`.

**Cause.** A gateway counted against a step only if it confirmed the gate's time within 5 s. This one confirmed neither time, so the neighbors decided.

**Fix.** A gateway counts against a step whenever it is closer to the time without it. To count for the step, it must still confirm it.

**Wrong guess.** The failure had been put down to the observer, because every time source was wrong. The gateway's error was 5,700 times smaller than the step.

**Cost.** A wrong gateway can delay a true correction until its next report. A Byzantine one already could. No format changes.

**Test.** `keep_commands_when_every_time_source_is_wrong` in the simulator.
