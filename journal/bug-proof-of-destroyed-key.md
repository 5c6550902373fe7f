# A satellite proved a key that it had destroyed

**Found by** an independent tester (a model). Two of four satellites were rekeyed on command, and governance registered their previous keys again. After their next restart the root had no quorum, for good.

**Cause.** The previous signer stayed in memory after its file was replaced, and signed the readiness. A withdrawal also had no `require-proven-key`, so it registered a destroyed key if the rekeying overtook it.

**Fix.** Once a next key exists, generated or (as a second tester found) configured, the key file's signer is *expiring*, and a voter proves no expiring key. Every `set-satellite` of a registered satellite requires the proof.

**Considered.** Dropping the signer at the promotion is too late: the replica signs for a pending rollback in the same poll that brings the head, before the driver renames the file.

**Cost.** A satellite that votes with `node.next_key` returns to `node.key` only after the two are swapped. A satellite with version 5 is not protected.

**Test.** `prove_no_key_that_a_generated_one_replaces` in `crates/space/root`, and `mark_the_key_that_a_generated_one_replaces_as_expiring` in `crates/space/satellite`.
