# The overview of a fork showed only one branch

**Found by** a test: `test_follow_fork_and_search_across_its_epochs` failed once in CI.

**Symptom.** The console said that validators had signed two branches, and listed one.

**Cause.** The overview used the trees of the evidence only if a search had found no branch at all. A search that misses the two holders of
one branch finds the other, and that result replaced the evidence. It also replaced an earlier, complete result, and it was not repeated if the holders
had listed their tree and then failed to serve it.

**Fix.** The branches of a search replace the evidence only if they conflict. A branch leaves the list only when the anchor changes, and a search that
skipped a tree is repeated. With one branch and no evidence, the console says that a losing branch may start earlier.

**Tests.** `test_list_both_branches_of_fork_while_the_holders_of_one_are_down` fails without the fix. I first guessed that the other validators would
copy the branch too soon for such a test, and wrote only the two unit tests in `forks.rs`.

**Cost.** While a faulty validator shows a receipt whose entries nobody has, the search runs every 2 s.
