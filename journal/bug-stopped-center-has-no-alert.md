# The burn of a stopped center had no alert

**Found by** an independent tester (a model), on real processes.

**Symptom.** A center's validators died before an approved burn was anchored. The command line gave it 0%, while `orbital serve` raised no alert, counted no unread center, and alternated between 0% and 100%.

**Cause.** The alerts dropped every unread log whose mirror had been read. The forecast probes only unread centers, and its result is cached for the other routes too.

**Fix.** The alerts judge a command with the same unread centers as every other route. `orbital_commands_unread_centers` counts an open log although its mirror was read, since the center may log more.

**Cost.** `OrbitalCommandsUnknown` also fires for a stopped center with a mirror, until its epoch is closed.

**Test.** `test_report_burn_of_stopped_center_whose_mirror_is_read`.
