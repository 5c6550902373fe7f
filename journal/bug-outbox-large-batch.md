# An outbox refused a large batch for ever

**Found by** an independent tester (a model).

**Symptom.** After 1.2 MB of other entries, `store_entries` refused 39.5 MiB as "full of entries that have no receipt", with none pending.

**Cause.** The limit of 40 MiB applied to the batch plus the entries in memory, of which up to 3 MiB stay while the outbox is idle.
A batch above 40 MiB got the same retryable error.

**Fix.** The memory limit leaves 4 MiB for those entries. A batch above 40 MiB fails with `BatchTooLarge` (`ValueError` in Python).

**Cost.** The bound on memory is 44 MiB.

**Test.** `accept_largest_batch_after_earlier_entries_and_name_the_limit_for_a_larger_one` in `orbital-client`.
