# A lookup could miss a cancellation on a losing branch

**Found by** a review of two merged changes, each of which read the branches of forked logs in its own way.

| Case | Cause | Fix |
|---|---|---|
| Any gateway logs an outcome with an invalid signature | Branches were skipped if an unverified entry had a terminal outcome | The verified report decides |
| The command is issued while the center's replacement is pending | The old epoch was skipped from the time at which the operation was logged, hours before it applies | Every forked log is read |
| The only holder of the branch does not answer | Neither the lookup nor the follower checked who had listed branches | The forked center is unread, and the list incomplete |
| The winner is root-final by witness votes, and only the mirror holds the losing branch (found by the browser test) | The client asked for a proof of each order's status, which the mirror could not give, and skipped the branch as one that nobody holds. The console lacked its signers for the same reason | Orders are verified against the branch's receipt, and signers are read from it |
| The root has not ruled, and a new process looks up a command of another center (found by the browser test) | The client learns of a fork only from an entry's proof, and the forked center listed no entry | A lookup asks a quorum of each center, and reads the branches if 3 validators report a fork |

One function now reads the branches, each log at most once per lookup and all logs concurrently.

The error for a command that was not found began with "center N has not logged" also when N itself was unread. It now says that the status is unknown, and names the unread centers.
The history check took that prefix for a denial in `chaos-epochs`, although the answer was a 503.

**Cost.** Each lookup of a command without a terminal outcome takes one more round trip to each center, and lists the branches of every log that has ever forked, for up to 3 s. While any center is down, those that have forked count as unread too.

**Tests.** `show_cancellation_on_losing_branch_despite_forged_outcome_or_logged_replacement` and `name_forked_center_as_unread_while_holder_of_its_branches_does_not_list_them` in `orbital-client`;
`test_show_losing_branch_below_anchor_and_its_cancellation` on real processes.
