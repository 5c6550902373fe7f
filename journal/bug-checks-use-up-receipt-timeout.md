# A timed command was logged although `issue` reported a failure

**Found by** an independent tester (a model). While a gateway's disk stalled, every timed `command issue` exited with "no receipt", and five of six were logged.

**Cause.** One timeout covered the announcement to the gateway and the submission, and the announcement could take all of it.

**Fix.** The receipt's timeout starts when a submission is queued, for every subcommand. The checks before it get four timeouts.

**Cost.** None. The issue still waits one timeout for the silent gateway.

**Test.** `start_timeout_when_submission_is_queued`.
