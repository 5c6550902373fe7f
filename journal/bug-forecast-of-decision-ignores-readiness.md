# A replacement or selection read 100%, and the command that it should end ran

**Found by** an independent tester (a model). An accepted replacement load lost its deadline although its image was hours away. A selection ignored the image of its alternative. The old burn read only "being replaced".

**Cause.** The forecast took "on board" for "ready", and covered only the decision's own order.

**Fix.** Only a packet without a predecessor is ready once accepted. A selection is forecast together with its command, under the group's deadline. The command that a late decision should end warns that it runs.
A rival that has not been sent cannot start before the target's next contact, so the deadline is no earlier: an independent tester (a model) found an untimed burn that read as running and was replaced.
The dry run of a selection has no such forecast.

**Cost.** A second round of gateway requests for a command with an open decision.

**Test.** `forecast_selection_by_image_of_its_alternative_and_warn_that_default_runs`.
