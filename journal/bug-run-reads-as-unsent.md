# A command that had run awaited `capacity` or its uplink

**Found by** the history check's case `partitions`, and by an independent tester (a model), who twice read "no uplink is logged yet" after a run.

| It read | Cause | Fix |
|---|---|---|
| `capacity` | A gateway's report of a stall took precedence over [the rule](bug-run-reads-as-waiting.md), although the report is as old as the last pass | A command that may have run awaits `outcome`, and the text still names the limit |
| `uplink` | Without answers from gateways, the rule assumed that every uplink was logged. They were never asked about a plain routine command, and a failed request counted as a denial | The default evidence excludes nothing. Gateways are asked about every due command without a logged uplink, in one request per page and without a forecast |

The second row follows from the code and a test; the tester's two runs were not repeated.

**Cost.** `command issue` and `command status` of an unsent routine command fetch the plan and each gateway's report and status, and wait up to 2 s for the plan if no gateway answers.
`command history` asks no gateway, so it explains every due, unsent command as possibly run.

**Tests.** `await_outcome_of_stalled_command_that_may_have_run` and `deny_no_uplink_of_ready_command_without_answers_of_gateways` in `orbital-client`;
`test_deny_uplink_of_routine_command_only_while_its_gateway_answers`.
