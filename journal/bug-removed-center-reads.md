# Two reads failed for a removed center

**Found by** an independent tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `/checkpoint` and `/entries/{position}/signature` answered 404 for what exists | Only the center's validators serve them, and an address that is missing was mapped to `not-found` | 409 `unavailable`, with the reason | `test_report_signatures_of_removed_center_as_unavailable` |
| Python's `get_command` failed once every center with the outcome was retired | It searched only the active centers | It searches the retired ones last | `test_verify_outcome_that_only_removed_center_has_logged` |

**Cost.** None.
