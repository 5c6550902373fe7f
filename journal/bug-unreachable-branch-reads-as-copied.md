# A losing branch counted as copied while its holders were unreachable

**Found by** an independent tester (a model), on real processes.

**Symptom.** The only two holders of one side of a fork hung. `orbital_validator_incomplete` was 0 everywhere, so an operator could replace their disks. `relog` then exited with 0.

**Cause.** A source that failed counted as having no branch, and nothing used the fact that a forked log has at least two.

**Fix.** A copy of a forked log is complete only if it holds two branches that differ, or every source outside the retired centers has answered. `relog` fails if all listed trees are on one branch.

Comparing with the checkpoints of the evidence was rejected: the root's state does not hold them, so new validators and mirrors lack them. Waiting for every source in all cases would keep the gauge at 1 after
the old machines are shut down.

**Second form,** found by a review: two branches say nothing about a third. The gauge now also needs each source to have listed its branches once, and that list to be stored. A later failure does not undo
that, so old machines can be shut down. The answer that lets replaced validators stop sending commands keeps the first rule, or one dead source would make them repeat commands for ever.

**Cost.** If a branch is lost for good, `relog` always exits nonzero after it has copied the rest, and the gauge is 1 whenever a source is down. After a fork, a validator that restarts while a source is down
reports 1 until that source answers.

**Tests.** `report_a_missing_side_of_a_fork_while_a_source_is_unreachable` and `report_a_source_that_may_hold_a_third_branch_until_it_is_copied` in `orbital-transfer`; `report_a_fork_whose_second_branch_no_holder_lists` in `orbital-client`.
`report_a_forked_epoch_as_incomplete_until_every_source_has_listed_its_branches` in `tests/ground`.
