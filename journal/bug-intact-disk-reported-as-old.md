# An intact disk was reported as an old one

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a restart, a validator logged the error `the disk lacks certified entries`, and then joined consensus.

**Cause.** A validator that lags can learn a certificate before its peers connect. It rightly signs nothing meanwhile, but it logged the error at once.

**Fix.** The error follows only once a quorum lacks the certificate, or the peers have had no quorum for 10 s.

**Cost.** With seven old disks the error is up to 10 s later. Signing stops as early as before.

**Test.** `report_no_old_disk_while_a_lagging_validator_waits_for_its_peers`.

**Two other leads were refuted.** SIGTERM on a full disk fails if anything is left to sync (`fail_a_shutdown_whose_sync_a_full_disk_prevents`). And validators must reject an honest leader's block
if they learn of a key's replacement before it does, as at a retirement; that costs a view change (`commit_after_leader_proposes_under_key_that_only_its_peers_know_as_replaced`).
