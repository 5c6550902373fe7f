# An export after a burn was complete, without a warning, until the next downlink

**Found by** an independent tester (a model). `command status` said "It may have run", and `export` without `--to` wrote "0 ran or may have run".

**Cause.** The check for later runs read only logged outcomes.

**Fix.** It also takes the satellite's open commands whose status says that they may have run, and any run that was logged after the period and that the proof does not name, since a slow clock dates it earlier.

**Cost.** One more scan, of the open commands.

**Test.** `name_burn_in_export_before_its_outcome_is_downlinked`.
