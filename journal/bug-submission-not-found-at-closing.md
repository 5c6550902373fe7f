# A submission failed with `not-found` during `close-epoch`

**Found by** an independent tester (a model). Eight Python submitters reproduced it in one of two runs.

**Cause.** To find the next sequence number, a client asks for its newest entry and then for that entry's proof. The root can close the epoch in between, and
the second request's refusal became the result.

**Fix.** The server and the Rust submitter then refresh the head, and report the closed epoch.

**Refuted.** A repeated POST of a root-final submission was suspected to answer `epoch-closed`. A validator looks the submission up before it refuses, and the
unchanged program returned the entry after a planned and an unplanned closing.

**Cost.** None.

**Tests.** `test_name_cause_when_epoch_is_closed_during_submissions`, which needs the race to fail, and `test_answer_repeated_submission_of_closed_epoch_with_its_entry`.
