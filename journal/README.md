# Journal

One entry per design decision: the problem, the options with their numbers, and the wrong guesses. An entry records the
state at the time of the decision; [docs/](../README.md#documentation) describes the present. The *design study* and the
*starting design* are the models and prototypes that preceded this code. They are not in the repository, and their figures
were not measured with it.

| Area | Entry | Subject |
|---|---|---|
| Foundations | [rejected-foundations](rejected-foundations.md) | Why the root has two voting phases, and the ground its own consensus core |
| | [baseline](baseline.md) | The first end-to-end version, against which later ones are measured |
| | [released-formats](released-formats.md) | Data and known-answer bytes from the release, and why a round trip pins nothing |
| Ground | [ground-protocol](ground-protocol.md) | The choice of BFT protocol, by the disk syncs on the path of a receipt |
| | [ground-timeouts](ground-timeouts.md) | Fast failover without heartbeats or needless view changes |
| | [ground-recovery](ground-recovery.md) | Every start assumes an old disk |
| | [ground-signatures](ground-signatures.md) | Ed25519 tables per key, and the cache misses that first cancelled their gain |
| | [ground-ledger](ground-ledger.md) | Strict blocks, fair admission, catch-up and leases for reads |
| | [ground-dissemination](ground-dissemination.md) | Proposals by digest, a send window on commit latency, and the replacement of a slow leader |
| | [leader-progress](leader-progress.md) | One time limit for the leader, from probes that two faulty validators cannot slow |
| | [ground-latency](ground-latency.md) | The roofline of latency and throughput, and what each change gained |
| | [ground-throughput](ground-throughput.md) | Why two validators fell behind at saturation, and the removal of the block pacer |
| | [ground-bottlenecks](ground-bottlenecks.md) | The roofline of seven machines, whole turns, and why cheaper signatures would not reach the target |
| | [ground-peers](ground-peers.md) | Latency and throughput against etcd and a BFT peer on seven machines |
| | [validator-machine](validator-machine.md) | One validator for the process and the simulator, and the mutants that its seeds catch |
| | [anchors](anchors.md) | Compact ranges, anchor sizes that follow from the log, and one tree per epoch |
| Storage | [entry-log](entry-log.md) | One stream of records, from which every index is derived |
| | [disk-writes](disk-writes.md) | Direct I/O, frequent writes of the entry log, and recovery after a failed `fsync` |
| | [tree-hashing](tree-hashing.md) | Batched SHA-256 near the limit of the compression function |
| | [retention](retention.md) | One format for archive, backup and audit |
| | [mirrors](mirrors.md) | Every validator of the next center pulls the log, with one transfer protocol |
| | [source-rotation](source-rotation.md) | Sources take turns whose time only verified data refills |
| | [wan-replication](wan-replication.md) | One validator at a time fetches over the WAN, with a window, and its peers copy from it |
| | [mirror-lag](mirror-lag.md) | Each receipt is requested at once, and the next owners repeat only what is late |
| | [mirrored-anchors](mirrored-anchors.md) | A share waits for the mirror; a start asks mirrors and gateways whether the disks are old |
| | [backup-and-audit](backup-and-audit.md) | A backup ends with its own audit, and no signature stays unchecked |
| Root | [cumulative-votes](cumulative-votes.md) | A vote counts for its ancestors |
| | [root-proposer](root-proposer.md) | Who proposes blocks, how often, and how many may be in flight |
| | [sequencer](sequencer.md) | The gateways as one proposer, and how little that gains without a fault |
| | [fast-path](fast-path.md) | Finality in one sweep: four quorums compared, and the rules that needed repair |
| | [fast-path-review](fast-path-review.md) | An independent reading of the fast path and of relaxed checks: five defects |
| | [witness-votes](witness-votes.md) | Cosigned checkpoints instead of the fast path, and how the root still rules on forks |
| | [tail-rulings](tail-rulings.md) | Denials that list checkpoints, so that only an undecidable tail stays undecided |
| | [root-review](root-review.md) | A second reading: a closed log that could grow, and one-way passes that never caught up |
| | [pass-limit](pass-limit.md) | Why single passes exceeded 200 kB, and what may still exceed it |
| | [root-lock-rule](root-lock-rule.md) | Two lock rules, compared and model-checked |
| | [root-deadlines](root-deadlines.md) | Deadlines derived from the contact plan |
| | [root-quotas](root-quotas.md) | A share of the block window for each center |
| | [governance-queue](governance-queue.md) | Operations apply in any order, once each, and a revocation never loses |
| | [fleet-growth](fleet-growth.md) | Starting an added center, and retiring one without a new encoding |
| | [readmission](readmission.md) | Restarting a root that has lost more than a third of its disks |
| Planning | [pass-prediction](pass-prediction.md) | Passes from orbital elements, and plans that keep their UTC times |
| | [plan-changes](plan-changes.md) | Differences that bypass the root, and bounds on a malicious planner |
| | [planner-service](planner-service.md) | Notices that old nodes ignore, whole schedules for stations, and a lease without a store |
| | [pass-optimizer](pass-optimizer.md) | A cheap objective for the wait, a lower bound, and what missed passes cost |
| | [rebooking](rebooking.md) | Replacing lost passes by the exact wait, and what knowing the open commands gains |
| | [expediting](expediting.md) | The fewest extra passes for one command, and backups against misses |
| | [forecast](forecast.md) | Predicting the time of finality and of the uplink |
| Commands | [pass-protocol](pass-protocol.md) | Delivery within a lossy, one-way or interrupted pass |
| | [command-gate](command-gate.md) | At most one execution, despite old disks and wrong clocks |
| | [command-delivery](command-delivery.md) | Which satellites carry commands, images and outcomes |
| | [gate-after-start](gate-after-start.md) | What the gate may trust after a start: holds, catch-up, clocks, and who may cancel |
| | [outcome-chains](outcome-chains.md) | Chained outcomes, kept until they are root-final at two centers |
| | [command-history](command-history.md) | An index that evicts nothing, and proof that a list is complete |
| | [command-workflow](command-workflow.md) | One rule for approvals, a status that invites no second burn, and key rotations that keep burns |
| | [link-encryption](link-encryption.md) | Nonces that survive a rollback, and peers with unknown keys |
| | [later-versions](later-versions.md) | What a fallback image does with records that it cannot read |
| | [uplink-copies](uplink-copies.md) | Logging an uplink whose gateway is lost |
| | [gate-counter](gate-counter.md) | A monotonic counter in place of the gate's guesses; copies of a cancellation; the model check |
| | [lost-commands](lost-commands.md) | Six ways in which an accepted command was lost or late; which limits remain; a smaller gate |
| | [courier-fairness](courier-fairness.md) | Fair order in the courier's and the gateway's bounded lists |
| | [flight-integration](flight-integration.md) | An outcome for a command handler that never answers, and a run against cFS |
| | [flight-upgrade](flight-upgrade.md) | Satellites' versions in the boot identifier, and a loss that pinning the release revealed |
| Clients | [shared-keys](shared-keys.md) | Streams, which keep the order of processes that share a key |
| | [client-trust](client-trust.md) | What a client verifies, and how many unproven answers it needs |
| | [documented-limits](documented-limits.md) | A verdict on each limit in the docs; subscription cursors; receipts for a revoked key |
| | [client-machine](client-machine.md) | One client for processes and for the simulator |
| | [client-latency](client-latency.md) | Slow validators, and one submission through each interface |
| | [client-speed](client-speed.md) | Pacing, the choice of validator, and overload |
| | [http-api](http-api.md) | A server that holds no author's key, and its search index |
| | [durable-submission](durable-submission.md) | Keeping digests until they are root-final, and showing every branch |
| | [mission-control-gate](mission-control-gate.md) | Giving bare CCSDS packets an author and a target |
| | [unaltered-input](unaltered-input.md) | Stated layouts instead of guessed ones, and packet boundaries in a TCP stream |
| | [python-binding](python-binding.md) | One verifier for Rust and Python |
| | [server-freshness](server-freshness.md) | The HTTP server confirms its state before it answers |
| | [fleet-health](fleet-health.md) | Which missed passes mean an outage, and whose |
| | [operator-console](operator-console.md) | Paging on the server, the age of all data, and signing decoded bytes |
| | [command-dictionary](command-dictionary.md) | Which dictionary decodes a packet, the comparison with Yamcs, and the meaning of UTC |
| | [verified-input](verified-input.md) | Packets that decode to what was typed, tables that drop nothing, and stale plans |
| | [campaigns](campaigns.md) | One approval for many orders, and what lowered the forecast's error |
| Checks | [simulator](simulator.md) | Production code on virtual time, and what random seeds found |
| | [observer](observer.md) | How the observer judges executions, and which mutant each scenario catches |
| | [seed-excuses](seed-excuses.md) | What the checks still excuse, and what the stricter seeds found |
| | [random-operators](random-operators.md) | Simulated operators, explanations instead of exemptions, and what wider seeds found |
| | [real-process-runs](real-process-runs.md) | The same scenarios on real processes, and what they found |
| | [promise-check](promise-check.md) | A separate recorder and checker of the guarantees, and its findings |
| | [specification-review](specification-review.md) | The code against the specifications and libraries that it relies on |
| | [first-use](first-use.md) | Obstacles met when using the product from its documentation alone |
| | [witnessed-proofs](witnessed-proofs.md) | What readers keep of witnessed blocks, and the waits with witness votes |
| | [orphan-reads](orphan-reads.md) | Why a quorum cannot deny an entry after a fork |
| | [safety-review](safety-review.md) | Two changed fault tests, the root's voting rules with rejoins, and why a ground block takes two syncs |
| | [witness-model-check](witness-model-check.md) | Witness votes on the production replicas, and five defects in new views, reports and readmission |
| | [ground-review](ground-review.md) | How one client or two validators could stall dissemination |
| | [design-review](design-review.md) | Crate boundaries, duplicated logic and names: what changed and what stayed |
