# A repeated `governance submit` of an applied operation failed

**Found by** an independent tester (a model), on real processes.

**Symptom.** It exited with 1, and for a retirement asked for a new draft.

**Cause.** `submit` asked only whether the root would take the operation again.

**Fix.** It first looks for the result, and logs nothing if there is one. A retirement may leave no record, so the registry's history decides for it.

Another tester (a model) found two gaps:

| Symptom | Cause | Fix |
|---|---|---|
| During an outage, the repeat of a retirement still asked for a new draft | An incomplete history counted as "not taken" | The error says that the operation may be in effect |
| A repeated `submit --wait` of `close-epoch` logged no orphaned entry again | It could not tell whether another profile had done that | The profile that logs the operation with `--wait` creates its `relog` directory first, and its repeats continue there. Others get the note that names `relog`. The first fix also created it without `--wait`, and an independent tester (a model) showed that a repeat then duplicated another profile's `relog`. That remains possible after a `--wait` that ends before its relog. |

Adding the file's own operation to the incomplete history was rejected: two operations that differ only in `close-epoch` lead to the same registry.

**Cost.** The JSON result of a repeat has no `log` and `index`.

**Tests.** `report_the_result_of_an_applied_operation_that_is_submitted_again`, `ask_for_no_new_draft_of_an_applied_retirement_whose_entry_cannot_be_read` and
`relog_in_a_repeated_submit_only_with_the_profile_that_logged_the_closing`.
