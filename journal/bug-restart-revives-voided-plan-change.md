# A validator's restart revived a voided plan change

**Found by** an independent tester (a model). A planner lost its role and got it back. After a restart of one validator, its voided change removed 96 passes again.

**Cause.** A node judges a change under the newest registry, which does not say since when a key has had its role. A restart replays the log.

**Fix.** No registry may make a voided change valid again. `governance submit` reads the logs whenever an operation adds a planner or changes the base plan, and refuses it if
an unexpired change would become valid. The planner then needs a new key, or the plan must differ.

**Not built.** A validator could store what it has voided. That helps no node with a new disk, none that was down across both operations, and no satellite of an earlier release. A time in the
registry would help, but satellites of every release must compute the same registry.

**What remains.** An unread log gives only a warning. A role that an earlier release has already granted again has [its own entry](bug-replay-revives-plan-change-of-earlier-release.md).

**Cost.** Such an operation reads the control entries once more, and waits up to 10 s for a dead center.

**Tests.** `refuse_operation_that_revives_voided_plan_change`.
