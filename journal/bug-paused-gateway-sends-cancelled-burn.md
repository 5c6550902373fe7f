# A gateway that resumed after a full disk sent a cancelled burn

**Found by** an independent tester (a model), on real processes.

**Symptom.** A gateway's disk filled during a pass. A burn was approved, 20 other commands followed, and the burn was cancelled. Space was freed 10 s later, and the burn ran.

**Cause.** The node's thread waits while the disk is full, and each connection's backlog stays in order of time. The gateway transmitted after each batch of inputs, so it sent
the burn while the cancellation was unread. It caught up only after a start.

**Fix.** A pause of over 5 s counts as a start. The driver checks before each poll and after its writes. It discards that poll's frames and closes its ground connections,
and the node restarts its radio sessions and its `CatchUp`. That also withholds briefings.

**Rejected,** by reading. Asking for a repetition on the old connections: other centers' earlier inventories would count as confirmations.

**Limit.** A shorter pause is not detected. A running gateway whose WAN returns during a pass does not wait, so one center's command can precede another center's cancellation.
That is open, with the expected failure `send_no_command_of_a_backlog_before_its_cancellation_when_the_wan_returns`. No fix was tried: a wait at each connection would let one faulty gateway withhold commands.

**Cost.** After each pause, earlier commands and briefings wait 2 to 30 s, and validators repeat all open commands. A gateway that always pauses again within that wait sends none.

**Test.** `send_and_release_no_command_after_a_pause_before_the_unread_cancellations` in `orbital-byzantine`, whose control omits the report of the pause. It does not cover the driver. The tester's script does, and held in one run with the fix.
