# A run that the flight software remembered was never logged

**Found by** the promise check, for 1 of 145 commands. The satellite lost its disk between the run and its next pass.

**Cause.** The gate looked a command up in the flight software's list only when a peer delivered it again, which none does from about two days after the run on. An outcome needs the command's center, which that list lacks.

**Fix.** Peers return the satellite's own acceptances, which name the center. The gate reports each such command that it has no record of, and that the flight software lists.

**What remains.** A command whose acceptance never left the satellite, and that no peer delivers again. The case of the promise check was not rerun, and may be of that kind.

**Cost.** None.

**Test.** `log_a_run_that_only_the_flight_software_remembers_after_its_window_has_ended`.
