# Adding a removed satellite again emptied its counter

**Found by** an independent tester (a model). `cluster remove 4` and `cluster add 4` failed with "it is not empty", and left a counter of 0 bytes. The same tester found that `--provision`
fails on the `data/` that the deployment guide says to copy.

**Cause.** `cluster add` emptied the counter and then provisioned, whatever the data directory held. The guide named `--provision` for every new satellite.

**Fix.** `cluster add` keeps existing data and its counter, as it keeps a key. The guide and the error name `--initialize-counter`. It costs nothing.

**Test.** `keep_counter_of_satellite_that_is_added_again`.
