# An idle outbox refused a batch as full

**Found by** an independent tester (a model).

**Symptom.** With no center up, every second `store_entries` of 36 MB raised `OutboxFullError`, even after seconds without a call.

**Cause.** Entries leave memory in a flush, and only a later commit started one. The refused call was that commit.

**Fix.** The log writer starts a flush by itself whenever memory holds over 4 MiB. That replaces the empty commits of `wait_for_memory_capacity`.

**Test.** `free_memory_of_large_batch_without_further_change`.

**Cost.** One more commit after a large batch.
