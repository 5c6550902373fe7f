# The earliest start of a successor was too early, or too late

**Found by** an independent tester (a model), as two bugs. A short restart stopped a campaign at its second untimed step, and the burn after it was missed. And after an old disk, the
gate signed `cancelled` for a burn that had run as the successor of a cancellation.

**Cause.** `get_runnable_time` took only the direct predecessor's own start time. So the second untimed step seemed to have fallen due during the outage. And a cancellation has its
command's `not_before` although it acts on arrival, so its successor seemed unable to have run.

**Fix.** The bound is the maximum over the whole chain, and a record keeps it when it loses its bundle. Cancellations, confirmations and recovery commands are runnable from their
creation. A finished predecessor counts at most with the time of its outcome, which also corrects the records of earlier releases. The maximum alone would have made the second bug worse.

**Cost.** None; no format changes.

**Tests.** `restart::execute_chain_of_untimed_steps_after_restart_without_any_pass` and `report_unknown_effect_of_lost_successor_whose_predecessor_ended_before_its_window`.
