# A revoked token worked again after a restart of the server

**Found by** an independent tester (a model), on real processes, in a fleet without a WAN.

**Cause.** `orbital serve` saved the root head, and kept the pending revocations only in memory. After the restart, the only center that had the revocation was down.

**Fix.** The server writes a new revocation to `revocations/` in its data directory before it acts on it, and verifies the file's operations again at each start.

**Cost.** Requests wait for one sync per revocation.

**Test.** `test_refuse_revoked_token_after_restart_while_its_center_is_down`.
