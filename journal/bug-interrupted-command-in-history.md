# A complete history proof omitted an interrupted command

**Found by** an independent tester (a model). A satellite stopped between the dispatch of a burn and its outcome. The outcome had the time of the restart, and the proof of the period of the
run was complete without it.

**Cause.** The gate marks such a start with a `disk_time` of zero, but `find_discontinuity` ignored that field if the disk was current.

**Fix.** It reports a `restart` period from the preceding link or head. The check runs on the ground, so it also covers satellites on earlier images. The gate uses zero for nothing else.

**Cost.** The period around such a stop is unproven. So is that of an earlier image's restart if its disk has never had a confirmed time.

**Tests.** `accounting::report_unproven_period_only_for_restart_that_interrupts_a_command`. `accept_a_restart_with_a_monotonic_counter` had used a `disk_time` of zero; its replacement
checks both values.
