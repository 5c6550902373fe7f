# A cancelled burn ran after a pause that began in the flight software

**Found by** an independent tester (a model), by reading, and then shown on real processes.

**Symptom.** A satellite was stopped in the forwarder's 20 ms wait, and missed the uplink of a cancellation. The burn fell due in that pause, and was forwarded 3 s after its end.

**Cause.** The driver subtracted the time in the flight software from the interval between two polls. A stop, a suspension or a hung `fsync` inside that call was therefore no pause.

**Fix.** Every interval without a poll counts. The node reads no cancellation in it, whatever the reason.

**Wrong guess.** The exemption assumed that a slow command is harmless. It blocks the radio just as a stop does.

**Rejected,** by reading. A watchdog thread can tell a stop from a slow call, but a cancellation is lost in both.

**Cost.** After a call of over a minute, a successor waits for one briefing. `FlightSoftware::execute_command` already asked for a prompt return.

**Test.** `start_no_command_without_a_briefing_after_a_pause_in_the_flight_software`.
