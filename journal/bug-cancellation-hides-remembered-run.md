# A cancellation hid a run that the flight software remembered

**Found by** an independent tester (a model), on real processes. A burn ran, the satellite lost its disk before the next downlink, and an operator cancelled the burn. It never read `executed`.

**Cause.** The gate compared only its pending commands with the flight software's list. Gateways withhold a cancelled command, so the cancellation ended it unseen.

**Fix.** The gate also looks up the command that a pending cancellation names, and signs `executed` for it.

**Cost.** None.

**Test.** `cancellation::report_run_of_cancelled_command_that_only_flight_software_remembers` in `orbital-command`.
