# Accepted commands made a satellite refuse all others

**Found by** an independent tester (a model), on real processes, without any fault. Two operators' campaigns of large packets were due in 10 days, and a third operator's commands never ran.

**Cause.** Accepted commands counted toward the target's 2 MiB, and could not be evicted. The store tried to shrink their share, found no candidate, and refused the new command.

**Fix.** Orders that the node's own gate has accepted count toward no limit of its store. The gate's limits bound them.

**Rejected.** Evicting them: the target's inventory must show that it still has them.

**Cost.** The courier's record can exceed 2 MiB by the size of the gate's waiting commands.

**Test.** `quotas::store_command_of_third_operator_although_accepted_ones_exceed_the_store` in `orbital-command`.
