# The HTTP API denied a successor's run for up to a minute

**Found by** an independent tester (a model).

**Symptom.** After a timed command and its successor had run between passes, the successor still had `is_run_unknown: false`.

**Cause.** The cached forecast also held the evidence that the predecessor had not started.

**Fix.** That evidence expires when the satellite can next receive data, or when one of the commands becomes due. The server then computes it again.

**Test.** `test_deny_no_run_of_successor_after_start_time_of_predecessor`.

**Cost.** After that time, and so throughout a contact, each request for such a command computes its forecast.
