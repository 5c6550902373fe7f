# A corrected hazard table kept the recovery rule of a pending one

**Found by** an independent tester (a model). A table with a recovery rule was pending, and a second one withdrew it. Both were `applied`, and the rule stayed.

**Cause.** `set-hazard-table` emitted `SetRecoveryRules` only if the file's rules differed from those of the final head.

**Fix.** It always emits both actions. No other action depends on the registry that way, except [a retirement](bug-stale-retirement.md). The cost is 5 bytes per operation.

**Test.** `replace_recovery_rules_of_pending_table`.
