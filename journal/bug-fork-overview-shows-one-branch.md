# The overview of a fork showed only one branch

**Found by** a test: `test_follow_fork_and_search_across_its_epochs` failed once in CI.

**Symptom.** The console said that validators had signed two branches, and listed one.

**Cause**, by reading. The overview used the trees of the evidence only if a search had found no branch at all. A search that misses the two holders of
one branch finds the other, and that result replaced the evidence. It also replaced an earlier, complete result, and it was not repeated if the holders
had listed their tree and then failed to serve it.

**Fix.** The branches of a search replace the evidence only if they conflict. A branch leaves the list only when the anchor changes, and a search that
skipped a tree is repeated. With one branch and no evidence, the console says that a losing branch may start earlier.

**Tests.** `find_no_conflict_in_single_branch_that_extends_the_anchor` and `keep_branch_whose_holders_have_stopped_until_the_anchor_changes`. They test the
two rules alone: on real processes the other validators copy the branch within seconds, so the window cannot be held open.

**Cost.** While a faulty validator shows a receipt whose entries nobody has, the search runs every 2 s.
