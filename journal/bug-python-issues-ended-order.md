# Python issued orders that could never start

**Found by** an independent tester (a model).

**Symptom.** `issue_command` logged an order whose window had ended, which then read as possibly run. With a Unix time as `now_ms`, the window lay decades ahead.

**Cause.** Python drafts single orders itself, and shared only one of the command line's checks of their times.

**Fix.** Both use `check_deadlines` and the limit of 10 years. Python raises `ValueError`.

**Cost.** None. `test_refuse_late_approval_on_every_route` needs such an order, and now builds it itself.

**Test.** `test_refuse_order_that_has_ended_or_starts_at_unix_time`.
