# A routine command of a fork's hidden branch was never sent (open)

**Found by** seed 24412045 at 4fd47744: "command 7 is Orphaned with the logged outcomes {}: it could have started at T+11893.645s".

**Symptom.** Center 1004 forked at 1,809 s, and its second branch reached no gateway until 4,943 s. The command was issued at 2,214 s. No gateway logged an uplink,
although its target had a two-way pass with gateway 1003 at 9,652 s, before any gateway had a head above height 1. It never ran, and ended as `orphaned`.

**Cause.** Unknown: either the product withholds the command, or the observer expects too much, as in [an earlier seed](bug-observer-ignores-hidden-branch.md).
The trace does not show which branch logged it; the second is assumed. No gateway had restarted, and none reported a rejected bundle before that pass.

**Test.** `send_routine_command_of_hidden_branch_before_the_ruling` expects the seed's failure, which 60cf73cb still has. It takes about two minutes.
