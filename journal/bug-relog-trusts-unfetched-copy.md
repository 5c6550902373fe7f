# `relog` took validators that had not fetched the epoch for holders without a tail

**Found by** an independent tester (a model), on real processes.

**Symptom.** A center moved to new machines, and its epoch was closed in the same operation. `governance submit --wait` logged 0 orphaned entries again, and exited with 0. 39 had survived.

**Cause.** A validator answered `ListBranches` with an empty list while it was still fetching the log, and the client counted five such answers as a quorum of holders.

**Fix.** A copy of a closed log answers only once its fetch has settled, and with an empty list only if it holds the anchor. Otherwise it refuses, so the client waits, and then reports that the list is incomplete.
A validator with a receipt of its own epoch or with a losing branch always answers, since it may be the last holder.

**First attempt.** The tester's script still failed with that alone. A new validator can lack the head that closes the log, so one that is no member of its center's active log refuses too.

**Tests.** `list_no_branches_of_a_closed_epoch_before_it_is_fetched` and `list_no_branches_at_a_new_validator_that_lacks_the_closing_head` on real processes.

**Cost.** Until the new validators have fetched a closed log, `relog` and the other readers of its branches report them as unread. If the log is lost entirely, they always do.
