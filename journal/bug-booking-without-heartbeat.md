# A pass that was added after a key rotation was cancelled

**Found by** an independent tester (a model). After the planner's key was replaced, the restarted service cancelled the pass of `plan update --add`. `OrbitalPlannerDown` could not fire meanwhile.

**Cause.** The rotation voids the heartbeats, so the service read as `unused`. `plan update` then logged no request, and the metric of the alert was absent.

**Fix.** `plan update` logs its requests in that state too. They were notices at first, and are now [marked edits](bug-requests-exhaust-notices.md).
The alert also fires for a day after its metric has vanished from a running server.

**Tests.** `keep_pass_that_was_added_while_no_heartbeat_was_in_force`, `test_fire_each_alert_only_on_its_condition`.
