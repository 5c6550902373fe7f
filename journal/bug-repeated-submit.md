# A repeated `submit` denied a pending operation

**Found by** an independent tester (a model). It said "nothing was changed", and the operation then voided a burn.

**Cause.** Only an operation that the root had taken counted as a repetition.

**Fix.** If a gateway or a log holds the operation, `submit` says so, prints its checks as warnings, and goes on.

**Cost.** `draft` and `submit` read every active log.

**Test.** `say_that_a_repeated_operation_is_logged_and_voids_a_later_burn` in `tests/client_cli/governance_waits.rs`.
