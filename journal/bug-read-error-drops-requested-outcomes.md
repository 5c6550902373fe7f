# One unreadable outcome hid the others of a request

**Found by** an independent tester (a model), from reading. A test confirmed it.

**Symptom.** A validator answered a gateway's `FindOutcomes` only up to the first outcome that it could not read. The gateway repeats the request in the same order, so it never got the later ones from that validator.

**Cause.** The loop over up to 64 commands ended at the first error.

**Fix.** `prove_terminal_outcomes` logs the error and continues. It costs nothing.

**Refuted,** by reading: that this read waits for the archive. An outcome is a control entry, so its record and its group's leaf hashes are [pinned](../docs/protocol/storage.md#pinned-pages) on the local disk.
Only a missing or damaged pinned file sends a read to the archive, as it does for every command.

**Test.** `prove_requested_outcome_that_follows_an_unreadable_one` in `orbital-finality`.
