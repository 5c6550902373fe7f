# A new base plan voided a declared outage without a message

**Found by** an independent tester (a model), while retiring a center.

**Cause.** An outage is a plan change, so a new base plan or planner key voids it. No command said so, neither for an earlier outage nor for one that is declared while the operation is pending.

**Fix.** `governance submit` compares the notices before and after the operation, and names what is lost. `plan outage` and `plan update` compare the head with the pending state.

**Rejected.** Keeping outages across base plans: satellites of earlier releases refuse such a change, and an upgrade would revive outages that operators know as voided. Logging them again in
`submit`: that needs a planner's key, hours later.

**Cost.** One read of the plan before such an operation, and one of the pending operations after each of the two commands. The HTTP API gives no such warning.

**Test.** `name_outage_that_a_new_base_plan_voids`.
