# Staged images kept an urgent software load from its satellite

**Found by** an independent tester (a model). Two images of 8 MiB that were due in a week filled the satellite's store, and a small load of the same signers was missed.

**Cause.** The images of one set of signers were selected in log order.

**Fix.** They are selected by start time.

**Cost.** A displaced image is transferred again afterwards.

**Test.** `quotas::collect_image_of_urgent_load_although_staged_ones_fill_the_store`.
