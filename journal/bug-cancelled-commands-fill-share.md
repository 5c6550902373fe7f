# Cancelling a dead satellite's backlog blocked commands for healthy ones

**Found by** an independent tester (a model), on real processes. An operator's backlog filled its share of each gateway. Once it was cancelled, no large command of that operator was stored.

**Cause.** A command with a cancellation could not be evicted, so that the cancellation stays outside the quota. Only its target's answer ended that.

**Fix.** That protection holds only against commands for the same target. For another target, the usual order of eviction applies.

**Cost.** The cancellation of an evicted command counts toward its operator's share of cancellations, unless the target has accepted the command.

**Test.** `quotas::store_command_although_cancelled_ones_of_another_target_fill_the_share` in `orbital-command`.
