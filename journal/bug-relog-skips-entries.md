# `relog` skipped orphaned entries and exited with 0

**Found by** an independent tester (a model), in two forms.

| Trigger | Cause |
|---|---|
| The larger branch of a fork is unreadable in the first call and readable in the second | The cursor was an index under the hash of the branch's first leaf. Branches share that leaf, so the second branch inherited the first one's index. |
| `add-center` changes the assignment of mirrors before `close-epoch` | The client asked only the log's center and its current mirror, whose seven empty answers counted as a complete list. |

**Fix.** The cursor is a list of checkpoints, one for each copied prefix, and each tree continues where it leaves the anchor and all of
them. Readers of branches ask every center. The list of branches is complete only with a quorum of each active center; otherwise
`relog` copies what it finds and exits nonzero, `log` warns and a search has `is_current: false`. In a forked log `relog` needs every
validator of the center, since one may be the last holder of a branch. A log that the root has closed by evidence counts as
having branches also if its closing entry is anchored.

**Rejected.** Trusting a cursor of the earlier format when only one branch is visible: it may have been counted in a branch that is
unreadable at that moment.

**Cost.** A read of a branch sends one request to every validator of the fleet instead of 14. `relog` waits up to `--timeout` for a silent
holder. Its first call after the upgrade copies an epoch's orphaned entries once more, which also repairs what was skipped.

**Tests.** `copy_each_entry_once_when_a_larger_branch_appears_between_two_calls`, `copy_from_any_center_and_name_one_that_does_not_answer`
and `log_stored_copies_and_distrust_cursor_without_a_tree` in `orbital-client`.
