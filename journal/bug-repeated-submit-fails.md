# A repeated `governance submit` of an applied operation failed

**Found by** an independent tester (a model), on real processes.

**Symptom.** It exited with 1, and for a retirement asked for a new draft.

**Cause.** `submit` asked only whether the root would take the operation again.

**Fix.** It first looks for the result, and logs nothing if there is one. A retirement may leave no record, so the registry's history decides for it.
Orphaned entries are not logged again, because another profile may have done that; the note names `relog`.

**Cost.** The JSON result of a repeat has no `log` and `index`.

**Test.** `report_the_result_of_an_applied_operation_that_is_submitted_again`.
