# A burn ended as `predecessor-failed` although its predecessor was forwarded

**Found by** an independent tester (a model), on real processes.

**Symptom.** A timed command had been forwarded, and 100 more. The satellite started from a disk on which it still waited, and ended it as `effect-unknown`. A new burn that followed it was refused.

| Cause | Fix |
|---|---|
| The gate refused the successor on arrival. A gateway returns the lost outcome only once it holds the successor, and sends it later | The successor waits for one whole ground pass after its acceptance, or until its last start time |
| A returned `forwarded` did not replace `effect-unknown`, because its effect counts as unknown too | Every outcome of a boot that had the record replaces `effect-unknown` and `wrong-incarnation` |
| A gateway that had dropped the success, but held `effect-unknown`, did not ask its validators | It asks |

The tester named the first cause, and a review found the others.

**Rejected,** by reading. Sending the outcome before the successor: a carrier can deliver the successor first. Waiting until the window ends: a campaign behind a lost step would stay open for days.

**Cost.** Such a successor is refused two ground passes later. Until then its status says not to issue it again. Earlier images still refuse it at once.

**Tests.** `start_successor_of_unknown_effect_once_a_gateway_returns_the_success` and `refuse_successor_of_unknown_effect_after_a_whole_ground_pass_or_at_its_deadline` in `orbital-command`,
and `execute_successor_of_command_that_an_old_disk_ends_as_effect_unknown` in `orbital-byzantine`.
