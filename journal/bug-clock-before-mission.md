# A clock before the mission's start muted a satellite

**Found by** an independent tester (a model), in three ways. A satellite that started with such a clock sent one frame per pass. After a correction of that clock it missed every timed command.
One whose clock was reset while it ran stopped voting after 168 kB.

**Cause.** Such a clock reads zero. The uptime was the difference of two mission times, so it stayed zero for the life of the process. The simulator supplies its own uptime, and could not show that.
And only the link's timers followed the uptime: the pass budget, the briefings, the penalty of a peer and the transfer frames stood still.

**Fix.** The uptime is the host's boot time times the speed. While the clock reads zero, a node gives all of its protocols a time that advances from zero by the uptime, so the case is that of any clock that is behind.
That replaces the link's own correction. It begins with the first carrier, because before the mission a reading of zero is right. Transfer frames use the uptime alone.

**Tried and failed.** Briefings with that running time: a gateway then looked only minutes behind, and two simulator tests ran a command that must wait. Briefings and the gate keep the reading.
My first fix also gave the gate the uptime of a wait for the mission's start. A second tester showed that the gate took the wait for a step back, and ran a burn early by its length.
The gate's uptime now starts with the mission, or with the first briefing that shows the mission has started.

**Cost.** None.

**Tests.** `start_on_time_after_a_wait_for_the_start_of_the_mission`, `advance_uptime_while_the_clock_is_before_origin`, and `keep_voting_while_clocks_are_before_mission_start` in `harness/byzantine`.
