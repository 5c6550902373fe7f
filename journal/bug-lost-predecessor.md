# A burn waited for a predecessor whose record was lost

**Found by** an independent tester (a model), on real processes. A command had run, and 80 more. The satellite then started from an older or an empty disk. A new burn
that named the first command as its predecessor read as on time, and ended as `missed`.

**Cause.** Peers return only the newest 32 KiB of outcomes after a start, so the gate waited for a record that nobody sent.

**Fix.** A node that holds a command sends its target the signed outcome of the predecessor, if the target has not signed that it kept its disk since. The gate adopts it like any
returned outcome, also on earlier images. It also takes the record from `list_past_executions`.

**Limit.** A gateway keeps the signed form of a satellite's newest 256 KiB of outcomes, for 30 days. An older predecessor needs the flight software's list.

**Cost.** One outcome per pass and waiting successor, only after a start from an old disk. No format changes.

**Tests.** `recovery::execute_successor_of_command_whose_record_is_lost` in `orbital-byzantine`, and `restart::start_successor_of_lost_predecessor_that_flight_software_remembers` in `orbital-command`.

**Expected failure.** `recovery::execute_successor_of_command_whose_outcome_the_gateways_have_dropped` shows the limit: after 1,200 further commands and an old disk, the successor is accepted
and expires. After 100 further commands it runs. The test does not cover the status, which reads as on time meanwhile.
