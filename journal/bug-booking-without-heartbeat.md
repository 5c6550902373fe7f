# A pass that was added after a key rotation was cancelled

**Found by** an independent tester (a model). After the planner's key was replaced, the restarted service cancelled the pass of `plan update --add`. `OrbitalPlannerDown` could not fire meanwhile.

**Cause.** The rotation voids the heartbeats, so the service read as `unused`. `plan update` then logged no request, and the metric of the alert was absent.

**Fix.** `plan update` logs its requests in that state too. It stops at half of the notices that a planner is sure to have, so that a fleet without the service keeps its
unlimited updates and room for outages. The alert also fires for a day after its metric has vanished from a running server.

**What remains.** Beyond that limit, 32 divided by the number of planners, a pass is kept only if it is added while the service runs.

**Cost.** One more change per `--add` or `--cancel` in a fleet without the service.

**Tests.** `keep_pass_that_was_added_while_no_heartbeat_was_in_force`, `test_fire_each_alert_only_on_its_condition`.
