# A validator that knew of a fork denied a certified submission

**Found by** a test: random seed 6000821.

**Symptom.** A validator answered that a submission was absent, just after five others had certified it.

**Cause.** It had received fork evidence before them. A frozen log needs no lease, because its validators may never agree again, so nothing showed that it
was behind. Another branch could hold the submission as well. Only an undecided tail was treated that way.

**Fix.** Until the root closes a frozen log, the lookup of a sequence number that the validator lacks is refused with `Forked`. The lookups of a client's
newest submission and of the closing entry still answer: clients use them to find the end of the log, and a frozen log accepts no submission.

**Test.** `deny_no_submission_of_a_forked_log_before_its_ruling`.

**Cost.** In that period, a submission over HTTP that fails its check gets `forked` instead of the check's error.
