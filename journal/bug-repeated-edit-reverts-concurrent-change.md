# A repeated edit reverted another planner's concurrent change

**Found by** an independent tester (a model). A planner with a full share added a pass while another cancelled its oldest one. In 3 of 12 rounds the cancelled pass stayed. **It is fixed in format 4.**

**Cause.** The first change [repeated the addition that it evicted](bug-plan-restatement.md) as the newest change. An old edit thereby overtook a cancellation that its planner had not seen.

**A first fix that was too narrow.** Repetitions were numbered from the newest change on, and new edits 512 higher. A second update's repetitions still overtook a cancellation that was on its way.

**Fix.** Repetitions travel in changes of their own, numbered directly after the differences that they replace. That makes them the next to be evicted, so they replace the older half of the planner's differences at once.
Otherwise every update would send them over the space links again. A change now survives a delay of half as many differences of another planner as that one may rely on: 96 with two planners, and 48 with four.
It is fewer if the older half does not fit in fewer changes.

**What remains in format 3, and why.** Nodes, including satellites in flight, apply and evict changes by the same number. Let two planners draft different changes from one plan, and let only one arrive. A third planner reverts that one, and
then edits the same pass once for each change of its share. Each edit needs a higher number than the last, so all its changes, with its repetitions, end above the delayed one. No numbering that treats the two drafts alike prevents that.
A repetition that carries its original number would, but earlier releases would compute another plan from it.

**Why no release can fix format 3.** Every node must compute the same plan from the same changes, and format 3 includes satellites that run a96668e5. That leaves only what a planner logs:

| Option | Why it fails |
|---|---|
| Other numbers | The argument above |
| The repeating planner omits what the delayed change edits | It has not seen that change |
| It stops once its share is full | Its changes expire two days after their last contact, so a planner would stop replacing lost passes for days |
| The author logs its change again | The service decides anew from the plan in force. `plan update` has ended by then, and cannot tell a repetition from a later edit |

The case is therefore listed in the upgrade guide, and not among the known issues: `enable-format` is its fix.

**The fix in format 4.** A repetition is a list of differences, each with its original number. The change's number orders only the eviction. Two alternatives were rejected on paper:
a number for each pass costs about 3 bytes for each of up to 1,024 passes, where one for each group costs about 13 for each original change; and one repetition for each original change frees no room in the share.
Equal numbers were ordered by hash, which a repetition changes, so a repeated edit follows the originals of its number: it is repeated only if it has prevailed.
The original number is capped at the change's own. Otherwise a planner could claim one that no later draft exceeds.

**Cost.** With a full share, an update takes more changes once per half of the share.

**Tests.** `plan_changes/concurrency.rs`. `apply_cancellation_that_is_delayed_across_a_whole_share_of_updates` holds for delays of up to 100 updates with a share of 16. Its twin for format 3 is expected to fail.
