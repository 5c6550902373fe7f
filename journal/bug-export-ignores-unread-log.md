# An export without `--to` omitted a burn of a stopped center

**Found by** an independent tester (a model), without a WAN. It exited with 0 and a warning.

**Cause.** The search for later runs took an unread log for one without a run.

**Fix.** It fails unless each open log or its mirror was read. My first version included closed logs, so that a retired center stopped every such export, as a second tester found. `--to` still exports an earlier period.

**Test.** `export_no_history_without_an_end_while_a_log_is_unread`.
