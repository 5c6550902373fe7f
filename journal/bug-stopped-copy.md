# A short-lived copy of a validator isolated the original

**Found by** an independent tester (a model). After a second process with validator 5's key had run for 2 s, validators 6 and 7 refused the original for good, and nothing was logged.
Two further faults then stopped the center.

**Cause.** A peer refused every process that a newer one had replaced, also after the newer one had gone. Two notices are too few to end the original.

**Fix.** A replaced process is refused only while the newer one is connected, and for 3 s afterwards. The original warns of each peer's first notice, and forgets the notice at that peer's next heartbeat.

**Cost.** None.

**Test.** `accept_original_process_after_its_copy_has_stopped` in `tests/ground`.
