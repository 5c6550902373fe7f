# A repeated edit reverted another planner's concurrent change

**Found by** an independent tester (a model). A planner with a full share added a pass while another cancelled its oldest one. In 3 of 12 rounds the cancelled pass stayed. **A part of it is open.**

**Cause.** The first change [repeated the addition that it evicted](bug-plan-restatement.md) as the newest change. An old edit thereby overtook a cancellation that its planner had not seen.

**A first fix that was too narrow.** Repetitions were numbered from the newest change on, and new edits 512 higher. A second update's repetitions still overtook a cancellation that was on its way.

**Fix.** Repetitions travel in changes of their own, numbered directly after the differences that they replace. That makes them the next to be evicted, so they replace the older half of the planner's differences at once.
Otherwise every update would send them over the space links again. A change now survives a delay of half as many differences of another planner as that one may rely on: 96 with two planners, and 48 with four.
It is fewer if the older half does not fit in fewer changes.

**What remains, and why.** Nodes, including satellites in flight, apply and evict changes by the same number. Let two planners draft different changes from one plan, and let only one arrive. A third planner reverts that one, and
then edits the same pass once for each change of its share. Each edit needs a higher number than the last, so all its changes, with its repetitions, end above the delayed one. No numbering that treats the two drafts alike prevents that.
A repetition that carries its original number would, but earlier releases would compute another plan from it.

**Cost.** With a full share, an update takes more changes once per half of the share. No format changes.

**Tests.** `apply_concurrent_cancellation_of_pass_that_another_planner_repeats`, `apply_cancellation_that_is_delayed_across_two_updates_of_planner_with_full_share` and
`apply_cancellation_that_is_delayed_across_half_of_the_differences_of_a_share`. `apply_cancellation_that_is_delayed_across_a_whole_share_of_updates` is expected to fail.
