# A paused gateway sent a cancelled burn again

**Found by** an independent tester (a model), from the history of the tests. [The earlier fix](bug-paused-gateway-sends-cancelled-burn.md) had been removed with the mechanisms that the barrier replaced, and its test changed to assert the run.

**Cause.** The barrier covers the cancellations that a node stores. After a pause they are still in its sockets, behind the backlog.

**Fix.** The driver reports an interval of over 5 s between two checks, before each poll and after its writes. It discards that poll's frames, restarts the radio sessions and closes the validators' connections.
The courier then sends only cancellations, and its briefings release nothing, until a quorum of each center has confirmed on a new connection, or for 30 s.

**Rejected,** by reading. Dropping the commands, as a restart does: an overloaded gateway would verify all of them again after each pause. Counting a confirmation of an old connection, which can be from the middle of the pause.

**Cost.** After a pause, commands wait for one reconnection, or for 30 s while a center is down. A shorter pause is not detected, and no gateway can read across a partition.

**Test.** `send_and_release_no_command_after_a_pause_before_the_unread_cancellations` in `orbital-byzantine` is restored; its control omits the report of the pause. `send_commands_after_a_pause_once_all_centers_have_confirmed_or_timed_out` bounds the wait. Neither covers the driver.
