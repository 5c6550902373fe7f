# An operation made a voided burn valid again without consent

**Found by** an independent tester (a model). A satellite was retired with `--void-commands` and later added again. No tool listed its burn, which then ran.

**Cause.** The list of affected commands skipped every command that was invalid before the operation. A restored approver's burn was listed as becoming routine.

**Fix.** A command that is invalid before an operation and valid after it is listed as revived, and needs the same consent. A command for a retired satellite reads as voided.

**Cost.** None.

**Test.** `voiding::list_void_burn_that_becomes_valid_again` in `orbital-history`.
