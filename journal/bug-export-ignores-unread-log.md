# An export without `--to` omitted a burn of a stopped center

**Found by** an independent tester (a model), without a WAN. It exited with 0 and a warning.

**Cause.** The search for later runs took an unread log for one without a run.

**Fix.** It fails unless each log or its mirror was read. `--to` still exports an earlier period.

**Test.** `export_no_history_without_an_end_while_a_log_is_unread`.
