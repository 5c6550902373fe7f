# A repeated edit reverted another planner's concurrent change

**Found by** an independent tester (a model). A planner with a full share added a pass while another cancelled its oldest one. In 3 of 12 rounds the cancelled pass stayed.

**Cause.** The first change [repeated the addition that it evicted](bug-plan-restatement.md), under the same sequence number as the cancellation, so their hashes decided.

**Fix.** Repeated edits travel in changes of their own, numbered from the newest change on. New edits are numbered 512 higher, so they follow whatever a draft from the same plan repeats.

**What remains.** A change that is still on its way while another planner completes one update and drafts a second can be older than that second one's repetitions.

**Cost.** With a full share, an update takes one more change. No format changes.

**Test.** `apply_concurrent_cancellation_of_pass_that_another_planner_repeats`.

**Expected failure.** `apply_cancellation_that_is_delayed_across_two_updates_of_planner_with_full_share` shows what remains. One planner drafts the cancellation of one of 40 passes, and another
completes two updates before it arrives. The cancellation is accepted, and the pass stays in the plan.
