# After a rollback, the commands of the losing branch read as never logged

**Found by** an independent tester (a model), on real processes.

**Symptom.** `orbital log` printed a burn as `orphaned`, while `command status` said that it was never logged and `command history` succeeded without it.
The recovery from a fork relies on that list.

**Cause.** Validators list and look up the control entries of their active branch only. The client's catalog also holds one entry per index.

**Fix.** For a forked log the client finds the branches as `log` does, asks a holder of each for its orders (`ListBranchOrders`), and proves each by its
leaf hash. The catalog keeps them apart from the entries by index. A lookup of one command does this only if no active branch has the order.

**Rejected.** Merging those indexes into `ListControlEntries`: a page of them, with other entries on the winning branch, looks like the end of the
log to a client that expects control entries.

**Wrong guess.** The first fix read only the branches of the caller's center. A second tester followed the recovery steps, which switch to another center, and got "not logged" again.

**Cost.** One new request. Once any center has forked, the lookup of an unknown command also asks every center for its branches.

**Test.** `report_the_commands_of_a_losing_branch_as_orphaned` and `find_a_command_of_a_losing_branch_through_another_center` on real processes.
