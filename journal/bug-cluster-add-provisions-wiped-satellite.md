# `cluster add` provisioned a wiped satellite again

**Found by** an independent tester (a model), by reading; a test confirmed it.

**Cause.** Only the data directory decided whether a satellite was new. A removed one without data got an empty counter and a first start under its old key, so it could vote and run commands again.

**Fix.** A satellite whose configuration exists is never provisioned. Without data it starts as after a lost disk.

**Cost.** After a `cluster add` that was interrupted between those two writes, the satellite needs `--provision`.

**Test.** `provision_no_satellite_that_is_added_again_without_its_data`.
