# A burn that was approved again read 100%, and the satellite refused it

**Found by** an independent tester (a model). The voided copy was on board, deferred, and the revocation arrived before the new approval.

**Cause.** Any valid logged copy ended the obstacle `voided`. The gate judges the copy that it holds, and refuses the identifier for good.

**Fix.** The obstacle `voided-copy-sent` stays from the new approval until the target's first outcome, if an earlier copy was uplinked. It raises the alert, and advises a new command.
Letting the gate drop such a copy without an outcome would save the burn, but would not help a satellite that flies today.

**Cost.** None.

**Test.** `allow_no_forecast_after_new_approval_while_target_may_hold_voided_copy`.
