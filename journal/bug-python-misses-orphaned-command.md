# Python could neither read nor cancel a command of a losing branch

**Found by** an independent tester (a model). `get_command` and `cancel_command` raised `ProofError`, and the routine command ran.

**Cause.** The client read the report's location by position, which gives the winner's entry.

**Fix.** For a contested or orphaned command it searches the target's commands, since a search covers every branch, and verifies the identifier as before.

**Cost.** Such a read verifies the target's newer commands too.

**Tests.** `test_show_losing_branch_below_anchor_and_its_cancellation`.
