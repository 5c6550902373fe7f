# Plan changes restated passes that nobody had edited

**Found by** an independent tester (a model), in three forms. An interrupted addition of one pass deleted all 17,325. Of two planners' concurrent changes one was lost. A revoked
planner's pass stayed, under the signature of another.

**Cause.** A draft cleared a range of start times and restated it whenever that was shorter. With a full share it cleared all time first, and then restated the plan
in many changes, each of which applied at once.

| Option | Result |
|---|---|
| Log the clearing change last, or all in one submission | Rejected: the restatement still copies and reverts other planners' changes, and satellites receive changes one by one. |
| Clear a range only if every pass in it changes | Rejected: it still deletes a concurrent addition. |
| **Only explicit edits, and each change repeats what it evicts** | Every prefix holds each pass that was not removed, and a planner signs only its own edits. |

A change repeats the needed edits of all of the planner's differences outside the reliable part of its share, not only of the next one. Otherwise two processes with one key,
such as the service and `plan update`, would both repeat the same difference and evict two.

**Cost.** A shifted pass is a removal and an addition: moving 5,000 passes takes 10 changes instead of 5. Cancelling one pass takes 19 bytes instead of 13. No format changes.

**Tests.** `keep_plan_after_each_change_of_update_with_full_share`, `apply_concurrent_addition_among_cancelled_passes`,
`void_pass_of_revoked_planner_among_edits_of_another`, `keep_edits_that_two_processes_with_one_key_evict_together`. The property test
`keep_each_target_until_the_next_update` checks the plan after every single change.
