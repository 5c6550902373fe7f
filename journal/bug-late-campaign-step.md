# A campaign's step 100 days after its predecessor never ran

**Found by** an independent tester (a model). The file was accepted, and the step expired although its predecessor had run.

**Cause.** A gate remembers a run for 60 days after its window. `command issue --after` checked that, and campaigns did not.

**Fix.** Both use `CommandOrder::can_follow`, so such a file is refused with the step and the remedy.

**Cost.** None.

**Test.** `refuse_step_whose_predecessor_its_satellite_has_forgotten` in `orbital-orders`.
