# The successor of a cancelled command read as waiting

**Found by** an independent tester (a model).

**Cause.** Only the forecast knew that a predecessor was not under way. The rule for whether a command can start looked at the command alone.

**Fix.** `find_successor_obstacle` passes each command's verdict down its chain. A predecessor that has ended without a success, such as a cancellation that came too late, is final.
One that is only not expected to run, such as a burn whose cancellation is under way, leaves the advice not to issue the successor again. An approved burn behind either raises `at-risk`.

**Cost.** Such a command has no forecast, instead of one that awaits its `predecessor`.

**Test.** `test_expect_no_start_of_commands_that_follow_cancelled_one`, for the console, the alerts and the command line.
