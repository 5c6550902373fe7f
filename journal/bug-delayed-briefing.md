# A disk stall during a pass made a later burn miss

**Found by** an independent tester (a model), at speed 1 with two syncs of 58 s. The soak's timed commands that were `missed` on a stalling disk, and one under a load average of 550, fit the same cause.

**Cause.** A briefing waited in the input queue for 69 s, and the gate compared its time with that of its handling. It concluded that the gateway's clock disputed its own, until the next briefing.

**Fix.** A peer's two-way session opens after this node has answered its stream, so the time since that answer bounds a message's delay. A briefing that is behind by at most that bound is only a lower bound, as a one-way one is.
In a continuous contact the bound is useless, so an offset counts once a later briefing repeats it.

**Tried and failed.** The first bound was the age of the satellite's own stream. A second tester started the downlink 14 s before the uplink, and a clock that was 16 s ahead went undisputed.
Stamping datagrams in the modem thread misses a stopped process, a full queue, a retransmission through a fade, and a gateway's own slow write.

**Cost.** A clock that is ahead by less than a fade at the start of a pass is disputed only in the next one.

**What remains.** A command that falls due during a stall of over a minute waits for a pass, since a cancellation may be queued. One whose own write outlasts its tolerance is `missed`.

**Tests.** `dispute_a_clock_that_is_ahead_although_the_uplink_starts_after_the_downlink`, `execute_on_time_after_a_stall_has_delayed_the_only_briefing`, and `take_a_briefing_for_delayed_only_within_its_bound_and_until_its_offset_repeats`.
