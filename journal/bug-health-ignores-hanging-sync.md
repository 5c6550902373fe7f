# `/health` was 200 while the syncs of a quorum hung

**Found by** an independent tester (a model). Every submission timed out for 75 s, with 7 ready validators.

**Cause.** A validator's readiness ignored a sync that does not return. The server's own detection counts view changes, which need syncs too.

**Fix.** A validator reports that it is not ready while one commit of its write-ahead log has lasted over 10 s.

**Cost.** A clock read and two uncontended locks per commit.

**Tests.** `test_report_center_as_unhealthy_while_its_syncs_hang`.
