# A full gate ignored commands in silence

**Found by** an independent tester (a model): one operator's 2,049th command in four days got no outcome, and its status said that it may have run. By review, 128 waiting commands of an operator
kept out that operator's urgent burn in the same way.

**Cause.** The gate's limits were within plain use, took no account of urgency, and nothing reported them.

**Fix.** An operator has 16,384 records per class. A command that is due within an hour has a reserve beyond the limit of waiting ones, and a recovery command beyond both. A gateway reports
each command that its target lists in two passes without an outcome, also for earlier images. Its status then awaits `capacity`, and it has no forecast.

**Rejected.** A signed refusal: without a record the gate could not keep it, and earlier images cannot relay a new kind of outcome. Pruning a full share early: it needs a new field in the
gate's record, which a fallback image would not honor. A refusal at the issue: no client knows the gate's records, and a gateway's word is unproven, so one gateway could block an urgent burn.

**Cost.** The gate's record, which is written for each decision, can grow to eight times as many entries.

**Tests.** `quotas::` in `orbital-command`, and `explanations::name_limit_that_keeps_a_command_from_the_gate`.
