# A timed command ran 845 s early after the clock was corrected

**Found by** the simulator's seed 930115, in which a status denied a run. The status was right.

**Cause.** A satellite with only one-way passes followed a step of its clock that a gateway and two satellites shared. All were corrected hours before the command. One-way briefings that are behind the gate's time are ignored,
so it kept the old time, although another gateway's briefings agreed with its reading. With two-way passes, a tie among the gateways had the same effect.

**Fix.** Once the gate has followed a step, a step back that a gateway confirms is inside its bounds, as a forward one was. A one-way briefing suffices while the gate knows no live gateway's time.

**Tried and rejected.** Any confirmed step back: the gate's model check then found that one recording, or one hacked gateway, delays a burn.
Following the step: the older reports tie with the new one, and a recording must not set the time.

**Cost.** Such a command is `missed` if its tolerance is below the step.

**Tests.** `start_nothing_early_once_a_gateway_confirms_a_step_back_that_older_reports_outvote`, and the seed.
