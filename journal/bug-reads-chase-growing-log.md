# Histories and drafts never ended under steady traffic

**Found by** an independent tester (a model). At 7 commands per second and a round trip of 150 ms, `command history` and `governance draft` did not end. With 31,744 open commands a draft took 265 s.

**Cause.** A read ended only at an empty page. Every operation looked up every open command at every center, and repeated lookups at a lost center counted as progress.

**Fix.** A read ends after the last entry that the first quorum lists, or after a full page at the size that a quorum reports. An operation that no gate checks scans nothing. Any other looks up only the commands that it can affect, under one deadline.

**Result.** With 3,840 open commands at three centers, on a busy machine and in one run each, `set-endorsers` took 0.1 s instead of 19 s, and revoking an approver 1.1 s instead of 20 s.

**Cost.** None.

**Test.** `end_read_of_a_log_that_grows_during_each_page` in `crates/client/client`. Each case of `list_causes` in `crates/commanding/history` checks that the selection covers the voided commands.
