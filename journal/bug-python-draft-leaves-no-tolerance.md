# Python issued a burn that had no time to start

**Found by** an independent tester (a model). With `execute_at` at the end of its window, a burn was approved, read as on time, and was missed.

**Cause.** The Python client builds its orders itself, and lacked the rule of the other drafts.

**Fix.** All call `reserve_start_time`, which extends a default window and refuses another.

**Cost.** Such a call now raises `ValueError`.

**Tests.** `test_leave_timed_command_time_to_start`.
