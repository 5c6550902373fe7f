# One isolated validator stalled a submitter, and a sequence conflict read as unknown

**Found by** an independent tester (a model), after a rise in latency at all validators: stalls of 24 s, and 503 for a conflict.

**Cause.** Each connection began by sorting the validators that are not marked slow to the front. One without receipts is never marked, so it was dialed again and again, and a refusal never got its three answers.

**Fix.** After a failure or a refusal the order only rotates.

**Cost.** A submitter can use a slow validator for three round trips after a failure.

**Test.** `try_every_validator_after_failures_although_all_but_one_are_slow`.
