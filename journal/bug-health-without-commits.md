# `/health` was 200 while the center committed nothing

**Found by** an independent tester (a model).

**Symptom.** With three clocks a minute ahead, no submission got a receipt, and the center read `accepting`.

**Cause.** The state counted ready validators, and ready means only that peers echo heartbeats.

**Fix.** The server also follows the median view and size. A center is `stopped` once the view has changed more often than it has
validators without the log growing, until it grows or the view has stood still for 30 s.

**Rejected.** A new field in the validators' status, which earlier clients could not decode. A lower threshold, which a rolling restart of an
idle center would reach.

**Cost.** The stall shows only while something is submitted, and only after those changes of view.

**Tests.** `test_report_center_that_commits_nothing_as_stopped` in `python/tests`, and the unit test in `consensus_monitor.rs`.
