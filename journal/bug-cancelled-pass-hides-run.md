# A cancelled pass hid the run of a burn

**Found by** an independent tester (a model), on real processes. A gateway lost its ground network, the planner cancelled its pass, and it flew the pass. The burn ran, and read as not sent.

**Cause.** The reader excluded a run by its own plan. A silent gateway has an older one, and uses unplanned contacts too. The bound on an image's bytes made the same assumption.

**Fix.** While the gateway of an active center is silent, or has heard the target and has unlogged entries, the plan excludes no run: `is_run_unknown` is set, and the text says why.

**Rejected.** Adding the base plan's passes: a planner's earlier additions and unplanned contacts remain. Removing the forecast too: operators need it most while a station is down.

**Limit.** An unplanned one-way pass of a gateway that answers the reader, and reaches no ledger, needed [a later fix](bug-one-way-pass-hides-run.md).

**Cost.** While a gateway is down, every ready and due command has `is_run_unknown`.

**Test.** `count_possible_run_in_pass_that_was_cancelled_while_its_gateway_was_silent`.
