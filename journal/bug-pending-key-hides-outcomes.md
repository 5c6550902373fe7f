# A pending key hid every outcome of its satellite

**Found by** an independent tester (a model). After `set-satellite` with an absent key, an executed burn read `uplinked` for good, and nothing listed the operation.

**Cause.** Outcomes were discounted from the logging of any replacement, also of one that waits for its proof.

**Fix.** Only a replacement without `require-proven-key` discounts them while it is pending. `governance satellites` lists pending keys and retirements.

**Cost.** Once the key is in effect, the outcomes of the wait count again only when the chain confirms them, in the satellite's next pass. Root blocks have no time, so a reader cannot tell them from later forgeries.

**Test.** `count_outcome_while_a_new_key_waits_for_its_proof` in `crates/commanding/history`.
