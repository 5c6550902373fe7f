# A stage goes back if its command was signed while an operation was pending

**Found by** an independent tester (a model). A burn that is approved during the rotation of its approver's key returns to `awaiting-approval` once that takes effect. So does a command that is issued while a hazard table is pending.

**Cause.** A report takes a registry to be in force from the time at which its operation was logged, which is only a lower bound.

**State.** Open, and not attempted. Trying every earlier registry would show an approval by a long revoked key as once valid. The report needs the time of the operation's effect.

**Test.** `keep_stage_of_burn_that_is_approved_during_a_key_rotation` is expected to fail.
