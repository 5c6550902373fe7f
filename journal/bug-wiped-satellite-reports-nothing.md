# A wiped satellite did not report the recovery command that it ran

**Found by** an independent tester (a model), by reading. In a test, the command ran and had no outcome for as long as the root lacked a quorum.

**Cause.** A link of the outcome chain names an incarnation, which a wiped satellite gets only when its rejoin is final.

**Fix.** Until then it also signs each terminal outcome with a known effect in the unchained form of 10e8ad4, which every node reads. The link follows after the rejoin, as it does after an upgrade from that release.

**Rejected.** Guessing the incarnation: two wipes would give two chains with one number, which reads as equivocation.

**Cost.** Such an outcome is logged twice. No format changes.

**Test.** `restart::report_recovery_command_of_wiped_satellite_without_root_quorum` in `orbital-byzantine`.
