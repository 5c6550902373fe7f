# A run was dated before the full disk that delayed it

**Found by** an independent tester (a model). A burn ran three hours after the gate had released it, once the disk had space. Its outcome had the earlier time, so the proof of the real period
omitted it. For the same reason, `missed` could carry a time within the tolerance.

**Cause.** The driver did not advance the gate's clock between the write and the dispatch.

**Fix.** It adds the write's duration, by the monotonic clock, to `Execution::time` and to the outcome. A write of up to one second of wall time always counts as on time, so
the time of a run is capped at its deadline.

**Cost.** None.

**Test.** `satellite_process::date_run_that_full_disk_has_delayed_by_its_dispatch`.
