# `log` printed only the largest contested branch

**Found by** an independent tester (a model).

**Symptom.** Until the root had closed a forked epoch, `log` omitted the ten acknowledged entries of the smaller branch, with exit code 0.

**Cause.** One variable was both the bound on the index, from the log's size, and the bound on the number of lines of all branches.

**Fix.** They are two variables, and only `--count` bounds the branches.

**Test.** `finalize_every_digest_after_fork_and_show_both_branches` in `tests/center_loss`.
