# Adding a removed node replaced its configuration

**Found by** an independent tester (a model), on real processes.

**Symptom.** After `cluster remove 4` and `cluster add 4`, the satellite had lost `[forwarding]`. A command read `executed`, and the flight software received nothing.

**Cause.** An earlier fix let `cluster add` accept the directory of a removed node. It kept the data, and still wrote a default `node.toml`, also for validators and gateways.

**Fix.** An existing file gets only the new addresses. It costs nothing.

**Test.** `keep_settings_of_nodes_that_are_added_again` in `orbital-cluster`.
