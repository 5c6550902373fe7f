# The planner service cancelled every pass of a new satellite

**Found by** an independent tester (a model). After `set-satellite` with a plan, the satellite had no ground pass for two days, and nothing reported an error.

**Cause.** The service checked its elements against the committee only when a file changed, and cancelled each pass that they did not predict.

**Fix.** It also checks them when the registry changes. It keeps the passes of a satellite or center that its opportunities never name.

**Cost.** One more prediction per governance operation. Leaving a station out of a file of opportunities no longer cancels its passes; `plan outage` does.

**Tests.** `keep_passes_of_node_that_opportunities_do_not_name` in `orbital-planner`, and `keep_predicting_from_last_valid_elements` in `orbital-planner-service`.
