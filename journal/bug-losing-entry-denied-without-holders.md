# A losing entry was denied while its holders were down

**Found by** an independent tester (a model), on real processes.

**Symptom.** With the only two holders of a losing branch down, `get --leaf-hash` said that the log had no such entry, and `command status` that the command was not logged.

**Cause.** Both took a quorum's answer for an absence, although a branch can be on a single validator.

**Fix.** In a log with a known fork, another root-final entry at the index makes the requested one orphaned. A command that is not found names a forked center as unread while one of its validators is.
The first attempt failed the tester's case, in which only the client's own receipt showed the fork, so the client now compares its certificates first.
Reports of known commands keep the quorum rule, or one dead validator would keep them from becoming terminal.

**Cost.** After a fork, the lookup of an unknown command is retryable whenever a validator of that center is down. A mistyped leaf hash reads as orphaned there.

**Test.** `deny_nothing_that_an_unreachable_holder_of_a_branch_may_have`.
