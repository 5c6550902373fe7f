# A blocked standard output stopped the mission gate

**Found by** an independent tester (a model), by reading.

**Symptom.** Once the reader of its output stopped reading, the gate issued no telecommand and passed on no telemetry.

**Cause.** One task serves all ports, and wrote each event and warning itself.

**Fix.** A thread writes each of the two streams from a queue of 65,536 lines, and counts further ones.

**Rejected.** Never waiting for that thread: `command-logged` is printed before the command leaves the gate's queue, so that a crash cannot lose the line. The gate waits 100 ms for a write, and not at all behind an unfinished one.

**Cost.** A crash loses the lines that a blocked output has not taken. The exit waits up to 10 s for each stream.

**Tests.** `issue_telecommands_while_standard_output_is_blocked` and `count_lines_that_exceed_the_queue_of_a_blocked_output`.
