# Journal

One entry per design decision: the problem, the options with their numbers, and the wrong guesses. An entry records the
state at the time of the decision; [docs/](../README.md#documentation) describes the present. The *design study* and the
*starting design* are the models and prototypes that preceded this code. They are not in the repository, and their figures
were not measured with it.

## Design decisions

Each area starts with its most important decision.

### Root finality

- [witness-votes](witness-votes.md): Cosigned checkpoints instead of the fast path, and how the root still rules on forks
- [endorsed-rulings](endorsed-rulings.md): Witness votes prove only endorsed checkpoints, so one honest center lets the root rule on every fork
- [cumulative-votes](cumulative-votes.md): A vote counts for its ancestors
- [rejected-foundations](rejected-foundations.md): Why the first root had two voting phases, and the ground has its own consensus core
- [root-proposer](root-proposer.md): Who proposes blocks, how often, and how many may be in flight
- [root-deadlines](root-deadlines.md): Deadlines derived from the contact plan
- [root-lock-rule](root-lock-rule.md): Two lock rules, compared and model-checked
- [root-quotas](root-quotas.md): A share of the block window for each center
- [endorser-outage](endorser-outage.md): After an endorser's return, gateways reported votes that prove nothing, so the planner cancelled the sweep that a storm needed
- [simulated-mirrors](simulated-mirrors.md): `scenario run` has mirrors only if a center can fail, since they triple its cost
- [endorsing-centers](endorsing-centers.md): Gateways collect the shares while the anchor is pending, so an absent endorser costs only the second phase
- [tail-rulings](tail-rulings.md): Denials that list checkpoints, so that only an undecidable tail stays undecided
- [witnessed-proofs](witnessed-proofs.md): What readers keep of witnessed blocks, and the waits with witness votes
- [fast-path](fast-path.md): The first design for one sweep, which witness votes replaced
- [sequencer](sequencer.md): The gateways as one proposer, and how little that gains without a fault
- [anchors](anchors.md): Compact ranges, anchor sizes that follow from the log, and one tree per epoch
- [root-state-transfer](root-state-transfer.md): Heads as differences and in chunks

### Planning passes

- [pass-optimizer](pass-optimizer.md): A cheap objective for the wait, a lower bound, and what missed passes cost
- [rebooking](rebooking.md): Replacing lost passes by the exact wait, and what knowing the open commands gains
- [second-leg](second-leg.md): An uplink after each proof, a cost that a move updates, and plan changes for 648 satellites
- [planner-service](planner-service.md): Notices that old nodes ignore, whole schedules for stations, and a lease without a store
- [plan-changes](plan-changes.md): Differences that bypass the root, and bounds on a malicious planner
- [expediting](expediting.md): The fewest extra passes for one command, and backups against misses
- [forecast](forecast.md): Predicting the time of finality and of the uplink
- [pass-prediction](pass-prediction.md): Passes from orbital elements, and plans that keep their UTC times
- [orbit-data-over-time](orbit-data-over-time.md): Each element set from its epoch, and ephemerides
- [sites](sites.md): Several sites and antennas per center, and satellite numbers beyond 1,000
- [fleet-health](fleet-health.md): Which missed passes mean an outage, and whose

### Commands and the gate

- [causal-delivery](causal-delivery.md): One store and one barrier instead of a rule per cancellation race
- [gate-counter](gate-counter.md): A monotonic counter in place of the gate's guesses; copies of a cancellation; the model check
- [command-gate](command-gate.md): At most one execution, despite old disks and wrong clocks
- [outcome-chains](outcome-chains.md): Chained outcomes, kept until they are root-final at two centers
- [status-from-positive-facts](status-from-positive-facts.md): One function for the status, checked against what ran
- [command-delivery](command-delivery.md): Which satellites carry commands, images and outcomes
- [gate-after-start](gate-after-start.md): What the gate may trust after a start: holds, catch-up, clocks, and who may cancel
- [exclusion-groups](exclusion-groups.md): Replacements and late decisions through one record on board
- [command-sequences](command-sequences.md): One signature and one proof for many commands, which stay single entries
- [cancellation-admission](cancellation-admission.md): Validators bound open cancellations, so that no node evicts one
- [command-history](command-history.md): An index that evicts nothing, and proof that a list is complete
- [command-workflow](command-workflow.md): One rule for approvals, a status that invites no second burn, and key rotations that keep burns
- [campaigns](campaigns.md): One approval for many orders, and what lowered the forecast's error
- [staged-rollouts](staged-rollouts.md): The gate verifies the previous stage's signed successes
- [lost-commands](lost-commands.md): Six ways in which an accepted command was lost or late; which limits remain; a smaller gate
- [courier-fairness](courier-fairness.md): Fair order in the courier's and the gateway's bounded lists
- [uplink-copies](uplink-copies.md): Logging an uplink whose gateway is lost
- [large-images](large-images.md): Images of 64 MiB stay on the disk
- [flight-integration](flight-integration.md): An outcome for a command handler that never answers, and a run against cFS

### Space links

- [pass-protocol](pass-protocol.md): Delivery within a lossy, one-way or interrupted pass
- [pass-bytes](pass-bytes.md): Which satellites carry others' data, and what a large fleet's blocks cost in bytes and CPU time
- [head-proofs](head-proofs.md): A gateway extends each path to the head on board, and sends no certificate
- [pass-limit](pass-limit.md): Why single passes exceeded 200 kB, and what may still exceed it
- [link-encryption](link-encryption.md): Nonces that survive a rollback, and peers with unknown keys
- [transfer-frames](transfer-frames.md): CCSDS frames without a carrier report, and the booking adapter

### Ground ledger

- [ground-protocol](ground-protocol.md): The choice of BFT protocol, by the disk syncs on the path of a receipt
- [ground-dissemination](ground-dissemination.md): Proposals by digest, a send window on commit latency, and the replacement of a slow leader
- [ground-recovery](ground-recovery.md): Every start assumes an old disk
- [leader-progress](leader-progress.md): One time limit for the leader, from probes that two faulty validators cannot slow
- [ground-ledger](ground-ledger.md): Strict blocks, fair admission, catch-up and leases for reads
- [validator-machine](validator-machine.md): One validator for the process and the simulator, and the mutants that its seeds catch
- [ground-timeouts](ground-timeouts.md): Fast failover without heartbeats or needless view changes
- [ground-signatures](ground-signatures.md): Ed25519 tables per key, and the cache misses that first cancelled their gain
- [receipt-path](receipt-path.md): What a sync less, a wider express path and a shorter send window gain
- [ground-throughput](ground-throughput.md): Why two validators fell behind at saturation, and the removal of the block pacer
- [orphan-reads](orphan-reads.md): Why a quorum cannot deny an entry after a fork

### Storage, mirrors and audit

- [entry-log](entry-log.md): One stream of records, from which every index is derived
- [mirrors](mirrors.md): Every validator of the next center pulls the log, with one transfer protocol
- [mirrored-anchors](mirrored-anchors.md): A share waits for the mirror; a start asks mirrors and gateways whether the disks are old
- [retention](retention.md): One format for archive, backup and audit
- [archive-shards](archive-shards.md): Erasure coding against shared write-once objects
- [wan-replication](wan-replication.md): One validator at a time fetches over the WAN, with a window, and its peers copy from it
- [growth-with-age](growth-with-age.md): Checkpointed indexes, skipping entries on three denials, and what still grows
- [slow-disk](slow-disk.md): Which syncs a burn waits for on a saturated or slow disk
- [disk-writes](disk-writes.md): Direct I/O, frequent writes of the entry log, and recovery after a failed `fsync`
- [log-snapshots](log-snapshots.md): An empty disk votes before it has the old records
- [backup-and-audit](backup-and-audit.md): A backup ends with its own audit, and no signature stays unchecked
- [audit-and-disk-growth](audit-and-disk-growth.md): A parallel, incremental audit, and notice before a disk is full
- [incomplete-copies](incomplete-copies.md): Second sources that show what a gauge, a backup or an audit lacks
- [mirror-lag](mirror-lag.md): Each receipt is requested at once, and the next owners repeat only what is late
- [source-rotation](source-rotation.md): Sources take turns whose time only verified data refills
- [archive-marker](archive-marker.md): Telling a new archive directory from an unmounted mount point
- [tree-hashing](tree-hashing.md): Batched SHA-256 near the limit of the compression function
- [timestamps](timestamps.md): An outside authority dates root heads, and hashes alone connect an entry to the earliest
- [telemetry-verification](telemetry-verification.md): A capture is compared with every leaf of its period, source by source

### Governance, keys and upgrades

- [satellite-admission](satellite-admission.md): A key votes only after it has signed
- [joint-committee-changes](joint-committee-changes.md): Joint quorums remove the pause of a launch, and why they are reverted
- [governance-queue](governance-queue.md): Operations apply in any order, once each, and a revocation never loses
- [readmission](readmission.md): Restarting a root that has lost more than a third of its disks
- [format-4](format-4.md): One format number in the registry, and room for the planned features
- [released-formats](released-formats.md): Data and known-answer bytes from the release, and why a round trip pins nothing
- [keys-outside-the-process](keys-outside-the-process.md): Tokens, ssh-agent, passphrases, and a console that never sees a key
- [principal-limits](principal-limits.md): An expiry that needs no clock
- [fleet-growth](fleet-growth.md): Starting an added center, and retiring one without a new encoding
- [flight-upgrade](flight-upgrade.md): Satellites' versions in the boot identifier, and a loss that pinning the release revealed
- [later-versions](later-versions.md): What a fallback image does with records that it cannot read
- [root-deleted-compatibility](root-deleted-compatibility.md): What served only older root nodes, and what had to stay

### Clients and interfaces

- [client-trust](client-trust.md): What a client verifies, and how many unproven answers it needs
- [durable-submission](durable-submission.md): Keeping digests until they are root-final, and showing every branch
- [client-machine](client-machine.md): One client for processes and for the simulator
- [http-api](http-api.md): A server that holds no author's key, and its search index
- [mission-control-gate](mission-control-gate.md): Giving bare CCSDS packets an author and a target
- [shared-keys](shared-keys.md): Streams, which keep the order of processes that share a key
- [command-dictionary](command-dictionary.md): Which dictionary decodes a packet, the comparison with Yamcs, and the meaning of UTC
- [operator-console](operator-console.md): Paging on the server, the age of all data, and signing decoded bytes
- [server-freshness](server-freshness.md): The HTTP server confirms its state before it answers
- [python-binding](python-binding.md): One verifier for Rust and Python
- [mission-gate-order](mission-gate-order.md): A port's commands run in the order sent
- [yamcs-history](yamcs-history.md): An order needs both a packet and its entry in Yamcs's command history
- [verified-input](verified-input.md): Packets that decode to what was typed, tables that drop nothing, and stale plans
- [unaltered-input](unaltered-input.md): Stated layouts instead of guessed ones, and packet boundaries in a TCP stream
- [client-speed](client-speed.md): Pacing, the choice of validator, and overload
- [client-latency](client-latency.md): Slow validators, and one submission through each interface

## Measurements and checks

### Measurements

- [where-the-time-goes](where-the-time-goes.md): The main job at full size: each phase, its limit and its tail
- [release-measurements](release-measurements.md): Every run behind the performance page, beside the previous release and the baseline
- [earlier-measurements](earlier-measurements.md): Figures of earlier commits that were not repeated, most of them from many machines
- [baseline](baseline.md): The first end-to-end version, against which later ones are measured
- [wait-tail](wait-tail.md): Why the slowest burns are last, what each cost gains, and what keeps the p99 above its targets
- [fewer-plan-changes](fewer-plan-changes.md): Why the planner changed its mind, why a distant change costs more, and why its changes are not held back
- [carrier-search](carrier-search.md): Why the slowest polar burns are last, what a search for carriers would gain, and why more backups gain nothing
- [command-load](command-load.md): What 65,000 commands a day cost, and why a simulated day stays above its target
- [ground-latency](ground-latency.md): The roofline of latency and throughput, and what each change gained
- [ground-bottlenecks](ground-bottlenecks.md): The roofline of seven machines, whole turns, and why cheaper signatures would not reach the target
- [ground-limits](ground-limits.md): A send window that closed on contended cores, where the cycles go, and why earlier proposals gain nothing
- [ground-peers](ground-peers.md): Latency and throughput against etcd and a BFT peer on seven machines
- [real-process-runs](real-process-runs.md): The same scenarios on real processes, and what they found
- [bug-fix-costs](bug-fix-costs.md): What the bug fixes cost

### Checkers and simulation

- [promise-check](promise-check.md): A separate recorder and checker of the guarantees, and its findings
- [release-check](release-check.md): What ran on which commit before the release of format 4, and what it found
- [promise-check-of-format-4](promise-check-of-format-4.md): An independent list of the promises, how each was checked, and three findings
- [simulator](simulator.md): Production code on virtual time, and what random seeds found
- [observer](observer.md): How the observer judges executions, and which mutant each scenario catches
- [witness-model-check](witness-model-check.md): Witness votes on the production replicas, and five defects in new views, reports and readmission
- [seed-excuses](seed-excuses.md): What the checks still excuse, and what the stricter seeds found
- [seed-families](seed-families.md): Seeds for reads during faults, cancellations under small quotas, and changes of centers
- [random-operators](random-operators.md): Simulated operators, explanations instead of exemptions, and what wider seeds found
- [restored-fork-checks](restored-fork-checks.md): Races, a time bound and an assertion that fault tests had lost, and what replaces them

### Reviews

- [safety-review](safety-review.md): Two changed fault tests, the root's voting rules with rejoins, and why a ground block takes two syncs
- [endorsement-test](endorsement-test.md): An independent test: forks were ruled, but a slow or replaced endorser made waits longer than two phases
- [root-review](root-review.md): A second reading: a closed log that could grow, and one-way passes that never caught up
- [fast-path-review](fast-path-review.md): An independent reading of the fast path and of relaxed checks: five defects
- [ground-review](ground-review.md): How one client or two validators could stall dissemination
- [specification-review](specification-review.md): The code against the specifications and libraries that it relies on
- [documented-limits](documented-limits.md): A verdict on each limit in the docs; subscription cursors; receipts for a revoked key
- [first-use](first-use.md): Obstacles met when using the product from its documentation alone
- [design-review](design-review.md): Crate boundaries, duplicated logic and names: what changed and what stayed

## Bugs

[reported-bugs](reported-bugs.md) has the state of each bug that testers have reported. Each entry says who found the bug, its cause, the fix, the test and the cost. The [README](../README.md#known-issues) lists those that are open.

### Delivery and execution of commands

- [Accepted commands made a satellite refuse all others](bug-accepted-commands-fill-store.md)
- [An alternative that arrived after a selection never ended](bug-alternative-outlives-selection.md)
- [Overlapping burns were approved without consent](bug-approval-skips-conflict-check.md)
- [A validator sent one operator's burns out of ledger order](bug-approvers-reorder-burns.md)
- [A backlog that was due within 12 hours preceded an urgent command](bug-backlog-precedes-urgent-command.md)
- [A target discarded every command of a pass, behind a cancellation that it had already applied](bug-barrier-misses-ended-cancellation.md)
- [An image could fill a satellite's disk for good](bug-blob-fills-disk.md)
- [A block that arrived under a fast clock stopped the finality deadline](bug-block-from-future-stops-deadline.md)
- [Blocked commands filled the gate's reserve, and holds came too late](bug-blocked-commands-fill-gate-reserve.md)
- [A burn overtook its cancellation in a pass that was cut](bug-burn-overtakes-cancellation.md)
- [A campaign that Python refused for a conflict was released in part](bug-campaign-approved-in-part.md)
- [Late steps of a campaign kept its first steps out of the gateways](bug-campaign-exceeds-gateway-quota.md)
- [`cancel` printed `cancelled`, and another burn fired](bug-cancel-omits-open-commands.md)
- [A quota separated a command from its cancellation](bug-cancellation-beyond-quota.md)
- [One operator's cancellations made another's burn miss](bug-cancellation-flood-delays-burn.md)
- [A cancellation hid a run that the flight software remembered](bug-cancellation-hides-remembered-run.md)
- [A cancellation was void once its epoch had ended](bug-cancellation-of-ended-epoch.md)
- [A cancelled campaign delays a later burn on a crosslink](bug-cancelled-campaign-delays-later-burn.md)
- [A cancelled command had no outcome while its target met only a carrier](bug-cancelled-command-lacks-outcome-through-carrier.md)
- [Cancelling a dead satellite's backlog blocked commands for healthy ones](bug-cancelled-commands-fill-share.md)
- [A cancelled schedule made `issue` refuse its correction](bug-cancelled-schedule-counts-as-open.md)
- [A cancelled command that only a carrier could deliver never ended](bug-carrier-lacks-request-for-cancelled-command.md)
- [A carrier started a cancelled successor, or never got its predecessor](bug-carrier-starts-cancelled-successor.md)
- [The promise check misjudged witnessed anchors below a withheld tree](bug-checker-ignores-witnessed-anchor.md)
- [A gate followed a clock step away from its only gateway](bug-clock-step-against-gateway.md)
- [Commands that ran after their epoch had closed were uplinked again](bug-closed-epoch-reopens-commands.md)
- [Over 8 MiB of open commands put validators into a redial loop](bug-command-backlog-redial-loop.md)
- [A command overtook a cancellation that its validator had deferred](bug-command-overtakes-deferred-cancellation.md)
- [Two commands expired although a pass could have delivered them](bug-commands-expire-under-load.md)
- [Concurrent calls of `cluster add` lost nodes](bug-concurrent-cluster-additions.md)
- [Restarted validators confirmed their cancellations without the newest one](bug-confirmation-precedes-receipt.md)
- [Without a WAN, a restarted gateway never sent a countersignature](bug-countersignature-never-leaves.md)
- [A countersignature changed the order of two burns](bug-countersignature-reorders-queue.md)
- [Only a command's own center delivered it](bug-dead-center-commands.md)
- [A superseded burn ran although its replacement had arrived in time](bug-decision-is-late.md)
- [A node that lacked the newest head dropped cancellations](bug-deferred-cancellation-is-dropped.md)
- [A deferred command could overtake its cancellation](bug-deferred-command-overtakes-cancellation.md)
- [A disk stall during a pass made a later burn miss](bug-delayed-briefing.md)
- [An earlier image rejected a cancellation whose key was replaced](bug-earlier-gate-rejects-replaced-key.md)
- [The images of ended loads blocked every upload for 30 days](bug-ended-loads-exhaust-upload-share.md)
- [A change of validators deleted commands on board](bug-epoch-end-drops-queued-commands.md)
- [A fallback to a96668e5 lost an image above 1 MiB](bug-fallback-loses-large-image.md)
- [A full outcome chain kept out a recovery command](bug-full-chain-blocks-recovery-command.md)
- [A satellite's full store starved an urgent burn, and showed in no status](bug-full-satellite-store.md)
- [A full gate ignored commands in silence](bug-gate-ignores-commands-beyond-quota.md)
- [A paused gateway sent a cancelled burn again](bug-gateway-pause-detection-removed.md)
- [A burn and its replacement both ran after two starts from an old disk](bug-group-runs-twice-after-old-disks.md)
- [Cancelled campaigns filled the gate of an earlier image](bug-held-cancellations-fill-earlier-gate.md)
- [Idle connections ended validators with a low limit of open files](bug-idle-connections-exhaust-descriptors.md)
- [An acknowledged image was lost with one gateway's disk](bug-image-has-one-copy.md)
- [Timed software loads were missed while they read as on time](bug-image-order-ignores-passes.md)
- [The order of images made timed software loads miss](bug-image-order-starves-timed-load.md)
- [A burn on board whose entry was lost had no conflicts, and was voided in silence](bug-index-omits-copies.md)
- [A campaign's step 100 days after its predecessor never ran](bug-late-campaign-step.md)
- [`issue` accepted commands that a later schedule kept off the gate](bug-later-schedule-fills-gate.md)
- [Principals that were limited to routine commands ended a burn](bug-limited-principals-end-burn.md)
- [A list read as complete without the orphaned entries of a slow holder](bug-list-omits-entries-of-slow-holder.md)
- [A burn waited for a predecessor whose record was lost](bug-lost-predecessor.md)
- [A new command overtook an overdue one after a restart](bug-new-command-overtakes-overdue-one.md)
- [A carrier started a successor that another operator had cancelled](bug-one-way-carrier-starts-cancelled-successor.md)
- [A status denied a run after an unplanned one-way pass](bug-one-way-pass-hides-run.md)
- [Another operator's commands moved a backlog ahead of a timed command](bug-other-operator-promotes-backlog.md)
- [A fork's only certificate was sent without an acknowledgement](bug-overtaken-anchor-is-not-acknowledged.md)
- [A cancelled burn ran after a pause that began in the flight software](bug-pause-in-flight-software.md)
- [A cancelled burn ran after a pause or a full disk](bug-pause-runs-cancelled-burn.md)
- [A gateway that resumed after a full disk sent a cancelled burn](bug-paused-gateway-sends-cancelled-burn.md)
- [A predecessor started a cancelled burn before its cancellation arrived](bug-predecessor-overtakes-cancellation.md)
- [The test of skipped commands raced a restarted gateway](bug-read-count-test-races-gateway.md)
- [One unreadable outcome hid the others of a request](bug-read-error-drops-requested-outcomes.md)
- [A validator that reconnected sent a burn ahead of its cancellation](bug-reconnection-sends-burn-first.md)
- [A stored recovery command ran at any restart](bug-recovery-command-after-restart.md)
- [A refused booking was booked later, or stayed `requested`](bug-refusal-is-forgotten.md)
- [A rejoining satellite reported no hold](bug-rejoin-reports-no-hold.md)
- [A rejoin from an old disk voided confirmed and new commands](bug-rejoin-voids-confirmed-burn.md)
- [After a satellite's key rotation, a validator's restart reopened executed commands](bug-rekey-reopens-commands.md)
- [A second `campaign cancel` logged nothing, and the burn ran](bug-repeated-campaign-cancellation.md)
- [A restart during a rejoin, or a second rejoin, voided a confirmed burn](bug-repeated-rejoin-voids-confirmed-burn.md)
- [A cancelled packet ran, because its deciding center depended on the reader](bug-repetition-center-depends-on-reader.md)
- [An unapproved burn could be approved after its replacement had run](bug-replaced-burn-asks-for-approval.md)
- [Replaced validators that still ran repeated executed commands](bug-replaced-validators-repeat-commands.md)
- [A replacement dropped the predecessor or the stage of its burn](bug-replacement-drops-predecessor.md)
- [A replacement with a retired satellite's number ran that satellite's burns](bug-replacement-satellite-runs-old-burns.md)
- [After an old disk, a confirmed replacement waited for an original that had ended](bug-replacement-waits-for-ended-rival.md)
- [A restart between an old disk and the detection of its lost vote voided a confirmed burn](bug-restart-before-lost-vote-voids-burn.md)
- [A restart made the gate trust a clock that it knew to be wrong](bug-restart-forgets-clock-error.md)
- [A restart forgot a witnessed revocation](bug-restart-forgets-witnessed-revocation.md)
- [A restart during a rejoin made a current disk count as old](bug-restart-in-rejoin-makes-disk-old.md)
- [A restart left a cancellation without its result](bug-restart-stalls-cancellation.md)
- [A restarted gateway sent a burn ahead of another center's cancellation](bug-restarted-gateway-sends-cancelled-burn.md)
- [A key rotation voided a cancellation](bug-rotation-voids-cancellation.md)
- [The approver of a second copy could not cancel](bug-second-approver-cannot-cancel.md)
- [A second cancellation released the trigger of a cancelled burn](bug-second-cancellation-releases-trigger.md)
- [A packet without a secondary header passed a PUS rule as routine](bug-secondary-header-flag.md)
- [A command overtook an earlier one in a pass](bug-shared-proof-reorders-commands.md)
- [Limited signers could not cancel, select or confirm what they had approved](bug-signers-cannot-act-on-own-command.md)
- [Simultaneous approvals of overlapping burns both passed](bug-simultaneous-approvals-miss-conflict.md)
- [A cancellation was void on a node that had never seen its key](bug-skipped-key-voids-cancellation.md)
- [Staged images kept an urgent software load from its satellite](bug-staged-images-block-urgent-load.md)
- [A gateway that started before its WAN released a cancelled burn](bug-started-gateway-ignores-other-centers.md)
- [A gateway that had just started released a cancelled burn](bug-started-gateway-releases-cancelled-burn.md)
- [A timed command ran 845 s early after the clock was corrected](bug-step-back-runs-early.md)
- [A burn ran late after its host was suspended](bug-suspension-delays-burn.md)
- [A small untimed load expired behind a large timed one](bug-timed-image-expires-untimed-load.md)
- [Blocked timed commands filled the gate's reserve for ready ones](bug-timed-successors-fill-gate-reserve.md)
- [A gateway evicted the image of a load that awaited approval](bug-unapproved-load-loses-image.md)
- [A wrong but plausible clock, and a counter that is restored with its disk](bug-undetectable-start-faults.md)
- [A burn ended as `predecessor-failed` although its predecessor was forwarded](bug-unknown-effect-fails-successor.md)
- [The image of an old untimed load starved a timed load](bug-untimed-image-starves-timed-load.md)
- [Untimed loads reused the margin of a timed image](bug-untimed-loads-reuse-margin.md)
- [A validator without the log of an outcome repeated an executed command](bug-validator-without-later-log-repeats-commands.md)
- [A burn at the end of its window was accepted, and always missed](bug-window-cuts-tolerance.md)
- [A wiped satellite did not report the recovery command that it ran](bug-wiped-satellite-reports-nothing.md)

### Status, forecasts and alerts of commands

- [A burn that had run read "It needs an approval"](bug-approval-at-unread-center.md)
- [The successor of a cancelled command read as waiting](bug-blocked-successor-reads-waiting.md)
- [The HTTP API denied a successor's run for up to a minute](bug-cached-evidence-denies-run.md)
- [`campaign status` omitted logged outcomes for good](bug-campaign-status-skips-outcomes.md)
- [`cancel --wait` printed `not-cancelled` for a cancelled burn](bug-cancel-wait-denies-cancellation.md)
- [A cancelled pass hid the run of a burn](bug-cancelled-pass-hides-run.md)
- [The command line misstated a confirmation and an unsigned packet](bug-command-line-misstates-requests.md)
- [The list of commands skipped entries and called itself complete](bug-command-list-gaps.md)
- [A command of an unread center read as "not logged"](bug-command-of-unread-center.md)
- [A load with a complete image read "57% sent", and as not run after its run](bug-complete-image-reads-unsent.md)
- [The console hid which burn would run, and advised running a command twice](bug-console-hides-which-burn-runs.md)
- [The console misstated what would become of commands](bug-console-misstates-commands.md)
- [The console misstated passes, forks and lags](bug-console-misstates-fleet.md)
- [An orphaned entry without a receipt made its log unreadable for good](bug-entry-without-receipt-blocks-lists.md)
- [An executed burn reads `window-ended` after its satellite's new key](bug-executed-stage-returns-after-rekey.md)
- [A burn of a stopped center read 0%, and ran on time](bug-forecast-denies-burn-of-stopped-center.md)
- [A forecast ignored a pending committee change, and the burn was missed](bug-forecast-ignores-committee-change.md)
- [A forecast relied on passes in a declared outage](bug-forecast-ignores-declared-outage.md)
- [A forecast gave an image a fixed share of every pass](bug-forecast-ignores-frame-loss.md)
- [A forecast ignores that a slow uplink cannot carry a command in one pass](bug-forecast-ignores-slow-uplink.md)
- [Forecasts were confident and hours early during a view change](bug-forecast-ignores-view-change.md)
- [A replacement or selection read 100%, and the command that it should end ran](bug-forecast-of-decision-ignores-readiness.md)
- [A load's forecast omitted the images ahead of it](bug-forecast-omits-other-images.md)
- [A held burn read `accepted`, and could not be confirmed](bug-held-reads-accepted.md)
- [A spliced history proof omitted the approver whose signature let a burn run](bug-history-hides-countersigner.md)
- [Reports and proofs named an approver on whose signature a burn had not run](bug-history-names-revoked-approver.md)
- [A history proof was complete without a burn of its period](bug-history-period-trusts-clock.md)
- [An intact disk was reported as an old one](bug-intact-disk-reported-as-old.md)
- [A complete history proof omitted an interrupted command](bug-interrupted-command-in-history.md)
- [A late approval reopened a terminal `window-ended`](bug-late-approval-reopens-stage.md)
- [A logged command was reported as refused](bug-logged-command-reported-as-refused.md)
- [A lookup could miss a cancellation on a losing branch](bug-lookup-skips-losing-branch.md)
- [After a rollback, the commands of the losing branch read as never logged](bug-losing-commands-never-logged.md)
- [Reports counted a lost epoch always, or never](bug-lost-epoch-misjudged.md)
- [An orphaned or lost selection read as pending or applied, and the wrong burn ran](bug-lost-selection-reads-as-pending.md)
- [A routine step that had run read "ended before approval"](bug-orphaned-approval-reads-never-run.md)
- [An orphaned approval returned a burn to `awaiting-approval`](bug-orphaned-approval-reverts-stage.md)
- [An orphaned cancellation read as void](bug-orphaned-cancellation-reads-void.md)
- [An orphaned governance entry left every history proof incomplete](bug-orphaned-operation-breaks-proofs.md)
- [Another center's outage cleared the alert of a burn](bug-outage-clears-alert-of-unlikely-burn.md)
- [`executed` went back to `uplinked` for good after a satellite's key was replaced](bug-outcome-lost-after-rekey.md)
- [The alert of an untimed burn ended minutes after its window](bug-overdue-alert-ends-early.md)
- [The outage of a burn's own center clears its alerts](bug-own-center-outage-clears-alerts.md)
- [A pending key hid every outcome of its satellite](bug-pending-key-hides-outcomes.md)
- [A command read as on time although a pending rejoin voided it](bug-pending-rejoin-reads-on-time.md)
- [A burn that was approved again read 100%, and the satellite refused it](bug-reapproved-burn-reads-on-time.md)
- [A rebuilt center hid its commands while it fetched their epoch](bug-rebuilt-center-hides-commands.md)
- [A run that the flight software remembered was never logged](bug-remembered-run-is-not-logged.md)
- [After a retirement, every new burn read "may have run"](bug-retired-center-stays-unread.md)
- [An approved burn of a retired satellite read `awaiting-approval`](bug-retired-target-awaits-approval.md)
- [A run was dated before the full disk that delayed it](bug-run-dated-before-full-disk.md)
- [A burn that had run read as awaiting the root](bug-run-hidden-by-isolated-center.md)
- [A command that had run awaited `capacity` or its uplink](bug-run-reads-as-unsent.md)
- [A command that had run read as waiting or failed](bug-run-reads-as-waiting.md)
- [The earliest start of a successor was too early, or too late](bug-runnable-time-of-successor.md)
- [A stage goes back if its command was signed while an operation was pending](bug-stage-goes-back-under-pending-operation.md)
- [`command images` listed the earlier of two loads](bug-status-lists-earlier-image.md)
- [A command's status missed a pending operation that voids it](bug-status-misses-pending-operations.md)
- [`command status` read 100% for a command whose campaign could not be approved](bug-status-omits-blocked-campaign.md)
- [A status omitted a pending revocation that a slow log held](bug-status-takes-timeout-for-no-operation.md)
- [The burn of a stopped center had no alert](bug-stopped-center-has-no-alert.md)
- [A cancellation that no gateway had was expected in time](bug-stranded-cancellation-reads-in-time.md)
- [A terminal `orphaned` changed to `cancelled`](bug-terminal-stage-of-orphaned-command.md)
- [A terminal `withdrawn` changed to `cancelled`](bug-terminal-stage-of-unapproved-command.md)
- [A pending hazard table reopened a terminal `window-ended`](bug-terminal-stage-under-pending-hazard-table.md)
- [An approval in an uncommitted block reopened a terminal `window-ended`](bug-uncommitted-approval-reopens-stage.md)
- [Two commands that could not start had no alert](bug-undeliverable-command-has-no-alert.md)
- [A successor read as on time although its gate could not adopt its predecessor's outcome](bug-unverifiable-predecessor-reads-on-time.md)

### Entries, mirrors and archives

- [An archive that had lost objects kept a hole in silence](bug-archive-hole.md)
- [Starting, submitting, anchoring, repairing and stopping waited for the archive](bug-archive-on-critical-path.md)
- [Released entries were unreadable during an outage of a center's archives, although a mirror held them](bug-archive-outage-skips-mirror.md)
- [A backup overwrote the only copy of acknowledged entries](bug-archive-overwrites-certified-tail.md)
- [Readers of a slow archive stopped mirrors and commands, and never recovered](bug-archive-reads-share-threads.md)
- [An audit ignored witnessed anchors](bug-audit-ignores-witnessed-anchors.md)
- [An audit passed an archive without its shards](bug-audit-reads-through-group.md)
- [A backup lost the proof of entries that witness votes had made root-final](bug-backup-drops-witnessed-anchor.md)
- [One connection reset failed a backup to S3](bug-backup-fails-on-connection-reset.md)
- [A backup hid what its location had lost](bug-backup-hides-losses.md)
- [Three faults of backup and restore with ordinary locations](bug-backup-locations.md)
- [A backup to a location with the other tail of a fork lost entries](bug-backup-skips-other-tail.md)
- [Acknowledged entries of an epoch that closed during a crash were denied](bug-closed-epoch-write-ahead-log.md)
- [A validator with an empty disk voted before it held a closing epoch](bug-closing-epoch-on-empty-disk.md)
- [A new disk never got the control entries of a retired center](bug-control-copy-of-retired-center.md)
- [A damaged page of the command index stayed until a restart](bug-damaged-command-index.md)
- [A validator with an empty disk voted before it held the closed epochs](bug-empty-disk-votes-early.md)
- [A validator that fetched a log larger than its disk archived nothing](bug-fetch-exceeds-disk.md)
- [The first `get` of a removed center failed](bug-first-read-of-removed-center.md)
- [A validator that knew of a fork denied a certified submission](bug-frozen-log-denies-submission.md)
- [A full disk ended a validator at an epoch change](bug-full-disk-epoch-change.md)
- [A segment that a full disk had released was unreadable after a restart](bug-full-disk-release-is-not-repeated.md)
- [One archive of a group stopped a restore, and a group needed `DeleteObjects`](bug-group-tools-and-timeouts.md)
- [Replacing disks as the manual says lost most root-final entries](bug-incomplete-gauge-ignores-active-log.md)
- [A second stop during the replay lost entries and stopped the center](bug-interrupted-replay.md)
- [An honest validator continued its log with the other branch's blocks](bug-jump-to-other-branch.md)
- [A center on old disks kept acknowledging below a known anchor](bug-late-certificate.md)
- [A validator answered from before a pause that had stopped its clocks](bug-lease-outlasts-pause.md)
- [A longer second branch hid a fork from its mirror](bug-longer-branch-hides-fork.md)
- [A losing branch lived only on the disks that had been on it](bug-losing-branch-has-no-copy.md)
- [A losing entry was denied while its holders were down](bug-losing-entry-denied-without-holders.md)
- [A mirror proved nothing while a fork's winner was only witnessed](bug-mirror-ignores-witnessed-winner.md)
- [A killed mirror kept a branch that it could not prove](bug-mirror-keeps-branch-without-receipt.md)
- [Root-final entries read as absent or lost while a mirror held them](bug-mirror-not-asked.md)
- [Mirrors copied a conflicting branch only after the root had recorded the fork](bug-mirror-waits-for-fork-record.md)
- [Validators on new machines could not fetch from the old ones](bug-moved-center-loses-epochs.md)
- [A moved mirror read as complete without a dead center's log](bug-moved-mirror-lacks-open-log.md)
- [Moving both mirrors of a retired center lost its log](bug-moved-mirrors-lose-retired-log.md)
- [Moved validators read as complete without the old machines' entries](bug-moved-validator-reads-complete.md)
- [The first start on a new disk takes an empty mount point for the archive](bug-new-disk-marks-mount-point.md)
- [A stalled backup rolled back a later one](bug-overlapping-backups.md)
- [A rebuilt center denied entries that its mirror held](bug-rebuilt-center-denies-tail.md)
- [A page of control entries had gaps while a mirror was rebuilt](bug-rebuilt-mirror-omits-control-entries.md)
- [A full disk kept its segments although they were archived](bug-release-needs-free-space.md)
- [`relog` copied an entry that a fork's culprits had invented](bug-relog-copies-invented-entry.md)
- [`relog` skipped orphaned entries and exited with 0](bug-relog-skips-entries.md)
- [`relog` took validators that had not fetched the epoch for holders without a tail](bug-relog-trusts-unfetched-copy.md)
- [The copies of a removed center failed the audit](bug-removed-center-audit.md)
- [The complete log of a removed center had no end](bug-removed-center-has-no-end.md)
- [Two reads failed for a removed center](bug-removed-center-reads.md)
- [Validator keys in another order stopped the center](bug-reordered-validator-keys.md)
- [A center was rebuilt from its one archive that lagged](bug-restore-accepts-lagging-archive.md)
- [A restore without an epoch, and an audit without the mirrors, exited with 0](bug-restore-and-audit-omissions.md)
- [The first start after a restore took an empty mount point for the archive](bug-restore-marks-mount-point.md)
- [A losing branch made a restore fail, or was silently left out](bug-restore-of-losing-branches.md)
- [Lookups left out retired centers, and subscriptions to them failed](bug-retired-center-left-out.md)
- [Losing two centers lost a retired center's log](bug-retired-log-has-two-copies.md)
- [Scrubbers passed flipped bits](bug-scrubbers-skip-bytes.md)
- [The send window stuck if the unloaded latency was near the target](bug-send-window.md)
- [A log had one mirror, so root-final entries could have one copy](bug-single-mirror.md)
- [Backup, restore and audit skipped epochs, and exited with 0](bug-skipped-epochs.md)
- [After a start from a snapshot, burns could not be approved, cancelled or delivered](bug-snapshot-lacks-control-entries.md)
- [A rebuilt mirror reported the end of a retired center's log](bug-stale-complete-mirror.md)
- [Reads and checkpoints took a log's size from validators that were behind](bug-stale-log-size.md)
- [A short-lived copy of a validator isolated the original](bug-stopped-copy.md)
- [A restore refused a mount point, and an audit a reference with released segments](bug-store-tools-refuse-valid-directories.md)
- [An unmounted archive directory was created again on the local disk](bug-unmounted-archive.md)
- [A losing branch counted as copied while its holders were unreachable](bug-unreachable-branch-reads-as-copied.md)
- [A fleet without a WAN had no second copy, and scrubbers on one host delayed its syncs](bug-unsafe-storage-defaults.md)
- [An empty disk that heard no peer reported itself complete](bug-empty-log-reads-complete.md)
- [An archive with truncated objects read as complete](bug-truncated-archive-reads-complete.md)
- [One wrong bit in an archive's `group` object stopped a restore](bug-corrupt-group-stops-restore.md)
- [Four defaults left too few copies, filled a disk or deleted an index](bug-remaining-storage-defaults.md)
- [A center took a third of its load at 3 to 4 ms between validators](bug-send-window-of-only-origin.md)
- [The first start after an upgrade took an empty mount point for the archive](bug-upgrade-marks-mount-point.md)
- [An archive outage at the first start after an upgrade stopped anchors and commands](bug-upgrade-without-archive.md)
- [Three limits of a validator that needed an operator or let one party take everything](bug-validator-limits.md)

### Root and governance

- [A root-final burn waited for the ruling, and could miss](bug-abandoned-block-withholds-burn.md)
- [The root admits dead candidates and halts](bug-admission-of-dead-candidates.md)
- [A clock before the mission's start muted a satellite](bug-clock-before-mission.md)
- [`close-epoch` of a dead center reported its log as unread](bug-close-epoch-leaves-dead-center-unread.md)
- [Concurrent drafts lost an action](bug-concurrent-drafts.md)
- [`enable-format` voided a replacement in an unread log](bug-enable-format-ignores-unread-log.md)
- [An extended draft could restore a revoked key](bug-extended-draft-restores-key.md)
- [A candidate whose clock was over 2 hours ahead was never admitted](bug-fast-candidate.md)
- [Satellites that started directly on data of 10e8ad4 all rejoined](bug-fast-lock-at-start.md)
- [`enable-format` ignored a pending launch](bug-format-ignores-pending-launch.md)
- [A full gateway hid pending operations from `draft` and `submit`](bug-full-gateway-hides-operations.md)
- [A gateway dropped the logged success of a retired satellite](bug-gateway-drops-retired-success.md)
- [New governance keys voided a pending retirement](bug-governance-keys-overtake-waiting-operation.md)
- [Valid operations could end governance for good](bug-governance-lockout.md)
- [After a gateway host's power loss, its validators did not reconnect](bug-half-open-connection.md)
- [One satellite with a high number halted the root](bug-high-satellite-number.md)
- [`host install` skipped a satellite's data](bug-install-skips-mount-point.md)
- [`--keep-commands` voided burns](bug-kept-commands-voided.md)
- [New governance keys dropped a pending revocation](bug-key-replacement-drops-revocation.md)
- [New governance keys voided another center's backlog](bug-keys-overtake-other-backlog.md)
- [An operation that exceeded a pass halted the root and all commands](bug-message-exceeds-pass.md)
- [Mirrors kept a dead center's pending operations to themselves](bug-mirror-withholds-pending-operations.md)
- [Without a WAN, a replacement of the governance keys lost revocations](bug-new-governance-keys-lose-operations.md)
- [An operation overtook an earlier one that the proposer had postponed](bug-operation-overtakes-postponed-one.md)
- [An operation made a voided burn valid again without consent](bug-operation-revives-command.md)
- [`--override-locks` did not resume the root](bug-override-ends-with-certificate.md)
- [The upgrade could not load the satellite image](bug-oversized-satellite-image.md)
- [A satellite proved a key that it had destroyed](bug-proof-of-destroyed-key.md)
- [A readmission can halt the root, and its remedy could revert a final block](bug-readmission-halts-root.md)
- [A readmission orphaned an executed burn whose certificate the validators held](bug-readmission-ignores-validators.md)
- [A readmission left an honest log disputed for good](bug-readmission-leaves-log-disputed.md)
- [Histories and drafts never ended under steady traffic](bug-reads-chase-growing-log.md)
- [A corrected hazard table kept the recovery rule of a pending one](bug-recovery-rule-kept.md)
- [A satellite renamed the file of `node.next_key`](bug-renamed-next-key-file.md)
- [A wrong PIN reached the token many times](bug-repeated-pin.md)
- [A repeated `governance submit` of an applied operation failed](bug-repeated-submit-fails.md)
- [A repeated `submit` denied a pending operation](bug-repeated-submit.md)
- [A restart made a center accept a revoked key again](bug-restart-forgets-relayed-revocation.md)
- [A restarted endorser abstained for two sweeps](bug-restarted-endorser-abstains.md)
- [A restarted gateway hid a pending operation from a retirement](bug-restarted-gateway-hides-operation.md)
- [A postponed retirement delays a revocation](bug-retirement-delays-revocation.md)
- [A planned retirement was reported as a fork](bug-retirement-reads-as-fork.md)
- [A pending operation undid a retirement](bug-retirement-undone.md)
- [A retirement without a WAN could not finish, and then blocked key rotations](bug-retirement-without-wan.md)
- [A gateway that returned flooded its passes for six hours](bug-returning-gateway-floods.md)
- [Revoking a principal by name revoked its successor](bug-revocation-hits-successor.md)
- [The root halts after `block_window` is lowered during a backlog](bug-root-halts-on-slow-uplinks.md)
- [A satellite's rotation by `node.next_key` never ended, or lost a later key](bug-rotation-by-next-key.md)
- [A rotation could reopen a center whose retirement was in an unread log](bug-rotation-ignores-unread-retirement.md)
- [A satellite dropped the only anchor of a fork's first branch](bug-satellite-drops-forked-anchor.md)
- [The sequencer stalled after lost disks, and in term 65,536](bug-sequencer-stalls.md)
- [A silent gateway hid a pending operation from a retirement](bug-silent-gateway-hides-operation.md)
- [A rekeying beside `enable-format` skipped its proof](bug-skipped-key-proof.md)
- [A center's retirement applied to another registry than that of its draft](bug-stale-retirement.md)
- [`governance submit` reported the opposite of what happened](bug-submit-misreports-operation.md)
- [Without a WAN, two retirements left one open log](bug-two-closings-leave-one-center.md)
- [A fork's tail could stay contested for good](bug-undecided-tail.md)
- [Endorsers were not what operators intended](bug-unintended-endorsers.md)
- [An unproven governance entry read as absent, and a repeated page never ended a lookup](bug-unproven-governance-page.md)
- [`replace-validators` shrank a center in silence](bug-validator-count.md)
- [A satellite withheld votes from a gateway that had just restarted](bug-votes-withheld-from-restarted-gateway.md)
- [Sixteen waiting rekeyings blocked governance](bug-waiting-operations-fill-pool.md)
- [A gateway on an empty disk rejected a pending revocation for good](bug-wiped-gateway-drops-revocation.md)

### Planning

- [The planner service cancelled every pass of a new satellite](bug-added-satellite-loses-passes.md)
- [A first name without elements renumbered the fleet](bug-ambiguous-first-name.md)
- [An operator's request was taken as met, or never made](bug-booking-requests.md)
- [A pass that was added after a key rotation was cancelled](bug-booking-without-heartbeat.md)
- [The text of a bulletin was confused with its elements](bug-bulletin-boundaries.md)
- [A distant booking in the base plan stopped all renewals](bug-distant-booking-empties-budget.md)
- [An evicted plan change returned, and reverted a newer one](bug-evicted-plan-change-returns.md)
- [`plan expedite` booked passes that could not be used](bug-expedite-books-unusable-passes.md)
- [Expediting booked passes in a declared outage](bug-expedite-in-outage.md)
- [Governance refused the fleet's own plan after a retirement](bug-exported-plan-names-retired-node.md)
- [Heartbeats evicted confirmed plan changes](bug-heartbeats-evict-plan-changes.md)
- [A cancellation within the lead time never reached its station](bug-imminent-cancellation-not-sent.md)
- [A center with an old head dropped a plan change](bug-lagging-center-drops-plan-change.md)
- [The planner flew one pass above its limit](bug-late-cancellation-exceeds-budget.md)
- [Many planners ended the service's lease](bug-many-planners-end-lease.md)
- [A new planner removed confirmed passes](bug-new-planner-evicts-changes.md)
- [Several OEMs in one file were misread in silence](bug-oem-messages-conflict.md)
- [Times with ten fractional digits were refused, and a CDM's probability was dropped](bug-orbit-data-digits-and-probability.md)
- [A new base plan voided a declared outage without a message](bug-outage-voided-silently.md)
- [The planner left whole days without passes](bug-plan-gaps-not-renewed.md)
- [Plan changes restated passes that nobody had edited](bug-plan-restatement.md)
- [The runbook's upload did not restore a lost plan](bug-plan-upload-encoding.md)
- [The planner service cancelled booked contacts, or never completed a renewal](bug-planner-cancels-aws-contacts.md)
- [The planner flew more than 3% extra passes](bug-planner-exceeds-pass-limit.md)
- [A planner instance that could book nothing kept the lease](bug-planner-lease.md)
- [A running planner missed an added station's endpoint](bug-planner-misses-added-endpoint.md)
- [A new planner key ended the plan without a warning](bug-planner-rotation-ends-plan.md)
- [Incomplete elements were accepted, and ordinary files refused](bug-planning-inputs.md)
- [A repeated edit reverted another planner's concurrent change](bug-repeated-edit-reverts-concurrent-change.md)
- [A replay revived plan changes of a key that an earlier release had restored](bug-replay-revives-plan-change-of-earlier-release.md)
- [Requests of `plan update` were refused or silently omitted](bug-requests-exhaust-notices.md)
- [A validator's restart revived a voided plan change](bug-restart-revives-voided-plan-change.md)
- [The planner service sent a stale plan to the stations](bug-stale-plan-reaches-stations.md)
- [The plan and the stations disagreed](bug-station-answers.md)
- [After a takeover, a pass read `booked` that its station had cancelled](bug-takeover-omits-imminent-passes.md)
- [A planner instance that took over got a new allowance of urgent passes](bug-takeover-resets-urgent-allowance.md)
- [A new planner key or base plan renewed the allowance of urgent passes](bug-voiding-renews-urgent-allowance.md)
- [Withdrawing a refused request cancelled another operator's pass](bug-withdrawal-cancels-other-booking.md)
- [`plan outage --withdraw` removed later maintenance](bug-withdrawal-removes-maintenance.md)
- [Withdrawn outages used up the limit on notices](bug-withdrawn-outages-fill-quota.md)

### Clients, the HTTP server and the mission gate

- [An adopted queue starved, and was dropped at a stop](bug-adopted-queue-starves.md)
- [The approver was shown something other than a packet meant](bug-approver-sees-other-meaning.md)
- [A blocked standard output stopped the mission gate](bug-blocked-output-stops-gate.md)
- [Over HTTP, an operator could not repeat its campaign cancellation at another center](bug-campaign-cancellation-not-repeated-over-http.md)
- [Over HTTP, a campaign cancellation always lost its sequence number during an outage](bug-campaign-cancellation-starves.md)
- [A mission gate repeated a cancelled packet](bug-cancelled-packet-is-repeated.md)
- [A timed command was logged although `issue` reported a failure](bug-checks-use-up-receipt-timeout.md)
- [A current client logs nothing at a center of 10e8ad4](bug-client-before-center.md)
- [A closed output turned a failure into exit code 0](bug-closed-output-hides-failure.md)
- [Adding a removed node replaced its configuration](bug-cluster-add-drops-settings.md)
- [Adding a removed satellite again emptied its counter](bug-cluster-add-empties-counter.md)
- [`cluster add` provisioned a wiped satellite again](bug-cluster-add-provisions-wiped-satellite.md)
- [A campaign table took MBps for Mbps](bug-column-suffix-ignores-case.md)
- [One approver could give both signatures through a mission gate](bug-command-port-has-no-sender.md)
- [Connection resets were reported as an outdated center](bug-connection-resets-blame-release.md)
- [A deleted search directory was never rebuilt](bug-deleted-search-directory.md)
- [Long names in a dictionary exhausted memory](bug-dictionary-long-names.md)
- [A durable submitter logged an entry twice in one log](bug-digest-twice-in-one-log.md)
- [The test of offered uplinks depended on a random search](bug-dry-run-test-depends-on-search.md)
- [A stalled command made earlier clients report a station as unreachable](bug-earlier-client-loses-link-report.md)
- [An export without `--to` omitted a burn of a stopped center](bug-export-ignores-unread-log.md)
- [An export after a burn was complete, without a warning, until the next downlink](bug-export-omits-burn-before-downlink.md)
- [A filtered subscription never passed a long run without a match](bug-filtered-subscription-stalls.md)
- [`find_packet` reported an acknowledged packet as absent](bug-find-packet-reports-lost-packet-as-absent.md)
- [The overview of a fork showed only one branch](bug-fork-overview-shows-one-branch.md)
- [The mission gate kept too little state per telecommand](bug-gate-forgets-telecommand-state.md)
- [A mission gate rejected or doubled valid input](bug-gate-input-rejected-or-doubled.md)
- [A mission gate with a replaced key queued telecommands without a report](bug-gate-queues-commands-under-replaced-key.md)
- [A mission gate's signature contradicted the routine-only mark](bug-gate-signature-contradicts-mark.md)
- [A mission gate signed a packet that a pending table made hazardous](bug-gate-signs-under-pending-hazard-table.md)
- [The server's root head went back at a restart](bug-head-goes-back-after-restart.md)
- [A client accused an honest validator of withholding a head](bug-head-replaces-witnessed-anchor.md)
- [`/health` was 200 while the syncs of a quorum hung](bug-health-ignores-hanging-sync.md)
- [`/health` was 200 while the center committed nothing](bug-health-without-commits.md)
- [An idle outbox refused a batch as full](bug-idle-outbox-refuses-batch.md)
- [One invented anchor erased a center's search index](bug-invented-anchor-erases-search-index.md)
- [`log` printed only the largest contested branch](bug-log-omits-contested-branch.md)
- [`log` omitted the contested entries of a center that was down](bug-log-omits-contested-entries-of-mirror.md)
- [A sequence of over 257 commands aborted the server, or made a burn read 0%](bug-long-sequence-aborts-server.md)
- [The mission gate acted on its saved root head](bug-mission-gate-stale-head.md)
- [The mission gate lost digests, telecommands and telemetry without a count](bug-mission-gate-uncounted-losses.md)
- [Readers could not sign in at common OIDC providers](bug-oidc-providers-refused.md)
- [The attachment of an orphaned order read as not found](bug-orphaned-attachment-is-not-found.md)
- [A mission gate did not restart on a full disk](bug-outbox-fails-to-open-on-full-disk.md)
- [An outbox refused a large batch for ever](bug-outbox-large-batch.md)
- [An outbox released an entry on the leaf of another process](bug-outbox-shared-key.md)
- [A packet overtook its port's burn, or the port halted](bug-port-loses-order.md)
- [A mission gate's port misjudged three states of a replacement](bug-port-misjudges-replacement.md)
- [Python issued a burn that had no time to start](bug-python-draft-leaves-no-tolerance.md)
- [Python issued orders that could never start](bug-python-issues-ended-order.md)
- [Python could neither read nor cancel a command of a losing branch](bug-python-misses-orphaned-command.md)
- [Python could not read UTF-16 files](bug-python-refuses-utf-16.md)
- [Python ran a command on another satellite, with another value, or in part](bug-python-sends-other-command.md)
- [Python could not read the status of a command whose outcome had left the search index](bug-python-status-needs-search.md)
- [Python's `wait_until_ruled` raised during an outage](bug-python-wait-ends-in-outage.md)
- [During a fork, a range read ended at the anchor](bug-range-ends-at-contested-entries.md)
- [A range read skipped final entries at a change of validators](bug-range-read-skips-end-of-epoch.md)
- [A refusal was final although the submission could still commit](bug-refusal-after-role-change.md)
- [Issues that logged nothing used up a satellite's capacity for a day](bug-refused-issue-reserves-capacity.md)
- [A `relog` from a second profile can copy entries twice](bug-relog-repeats-copies.md)
- [Requeued digests follow later ones](bug-requeued-digests-out-of-order.md)
- [A restarted server dropped a proven culprit](bug-restart-drops-culprit.md)
- [A revoked token worked again after a restart of the server](bug-revoked-token-returns.md)
- [A search read as complete without the matches of a lost epoch](bug-search-complete-while-epoch-is-lost.md)
- [Searches failed after the loss of indexed entries](bug-search-fails-after-lost-epoch.md)
- [The search index could be of another branch than the log](bug-search-index-of-other-branch.md)
- [A search reported a root-final packet as absent](bug-search-trusts-foreign-block.md)
- [`orbital serve` aborted when its profile changed during a search](bug-serve-aborts-at-reload.md)
- [`orbital serve` exited at a reload if a file was unreadable](bug-serve-exits-at-reload.md)
- [A mission gate kept its operator from cancelling a burn](bug-shared-key-starves-cancellation.md)
- [Equal entries of two processes became one if their stream tags collided](bug-stream-tag-collision.md)
- [A submission failed with `not-found` during `close-epoch`](bug-submission-not-found-at-closing.md)
- [One isolated validator stalled a submitter, and a sequence conflict read as unknown](bug-submitter-returns-to-failed-validator.md)
- [A subscription never leaves a partly lost or withheld epoch](bug-subscription-stops-at-unreadable-epoch.md)
- [A campaign table read `86.400` as 86.4 seconds](bug-table-time-is-ambiguous.md)
- [A crash left forwarded telemetry without a digest](bug-telemetry-forwarded-without-digest.md)
- [`telemetry verify` passed a reordered file, and failed true ones](bug-telemetry-verify-sources.md)
- [Timestamps of a general-purpose certificate were accepted, and valid ones refused](bug-timestamp-certificate-purposes.md)
- [A token alone could fill an operator's share of uploads](bug-token-uploads-images.md)
- [An outbox kept its entries under an invented anchor](bug-unprovable-anchor-keeps-outbox.md)
- [An upgraded mission gate logged digests twice](bug-upgrade-repeats-submission.md)
- [A lost dictionary of several files could not be uploaded again](bug-upload-takes-one-dictionary-file.md)
- [During a fork, a write was answered with another client's entry](bug-write-answered-with-other-branch.md)
- [A Yamcs entry ran twice, at once, or got no result](bug-yamcs-entry-repeated-or-dropped.md)

### Tests and documentation

- [Pages of the manual contradicted each other](bug-contradicting-pages.md)
- [The test of a delaying leader measured the machine's speed](bug-delaying-leader-test-measures-speed.md)
- [The observer expected a command that no gateway could have](bug-observer-ignores-hidden-branch.md)
- [Seed 701482 reported a broken P5](bug-observer-phase-count.md)
- [Seed 701176: the observer did not read a log whose validators had all forked](bug-observer-skips-fully-forked-log.md)
- [The scenario's operator gave up on a retirement](bug-scenario-abandons-retirement.md)
- [The simulated operator expected an answer from a center without a quorum](bug-scenario-overcounts-quorum.md)
- [Simulated operators ignored a hold from another incarnation](bug-simulated-operators-ignore-later-hold.md)
- [The observer expected a command that a known fork withholds](bug-hidden-branch-command-is-not-sent.md)
