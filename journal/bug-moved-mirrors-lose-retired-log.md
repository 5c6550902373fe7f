# Moving both mirrors of a retired center lost its log

**Found by** an independent tester (a model), on real processes, with no fault.

**Symptom.** Two centers moved to new machines by the manual. `orbital_validator_incomplete` was 0 at all new validators, so the old ones were switched off.
No new validator had a byte of a retired center's log.

**Cause.** [Replaced validators](bug-moved-center-loses-epochs.md) were sources only for their own center's logs, and the gauge covered only those.
Their copies would not have confirmed the signatures of a replaced key either, because only a center's newest set counted.

**Fix.** They are sources for every full copy, as a third center is: while the log's own center does not offer the anchor. Any set of any center confirms a log
that takes no more entries. The gauge covers each closed log that the validator mirrors, which also protects a rolling replacement of disks.

**Cost.** Three leaked keys of any replaced set can confirm a false signature in a superseded log, if they answer at a validator's address. They cannot change an entry.
The gauge is 1 for good at the mirrors of a partly lost epoch too.

**Test.** `fetch_the_log_of_a_removed_center_from_replaced_mirrors` in `tests/ground`.
