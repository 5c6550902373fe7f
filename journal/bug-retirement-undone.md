# A pending operation undid a retirement

**Found by** an independent tester (a model). A waiting rekeying brought a retired satellite back with another key. `replace-validators` and `set-gateway` could likewise reopen a retired center.

**Cause.** Only `submit` checked, against one predicted order, and the registry forgot a retired satellite.

**Fix.** From format 5 on the registry keeps the last key of each retired satellite, the root refuses what `check_invariants` does, and a plan loses its retired proposers. In every format, `submit` refuses a retirement that a pending later draft could undo.

**Considered.** Refusing only `require-proven-key` for an absent satellite misses `rekey-satellite` and `--allow-unproven-key`.

**Cost.** 34 bytes of the registry per retired satellite. For one that was retired before format 5, only `submit` checks.

**Test.** `return_a_retired_satellite_only_with_its_last_key` and `keep_a_center_retired_after_drafts_that_missed_its_retirement` in `crates/core/protocol`.
