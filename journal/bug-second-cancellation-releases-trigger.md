# A second cancellation released the trigger of a cancelled burn

**Found by** an independent tester (a model), on real processes. A burn and another operator's routine step before it were on board, and both were cancelled.
A pass lost the cancellations and delivered the step's predecessor, so the burn ran.

**Cause.** The walk through the burn's predecessors ended at a cancelled one, and relied on that one's own walk. That of a routine command withholds only its operator's commands.

**Fix.** A walk ends at a cancelled predecessor only if that one's walk withholds at least as much.

**Cost.** The predecessor waits for a round trip, as it does with only the burn cancelled.

**Test.** `triggers::withhold_predecessor_of_cancelled_burn_across_cancelled_routine_step_of_another_operator` in `orbital-command`.
