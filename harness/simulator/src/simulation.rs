//! The event loop, and the controls with which tests interrupt it.

use crate::context::{Context, Event};
use crate::ground::{Ground, Item, Origin};
use crate::planner_service::PlannerService;
use crate::space::{Space, SpaceEvent};
use crate::{Branch, DiskState, DisputeStep, EndorserBehavior, SimulationOptions, TransferCounts};
use orbital_fixtures::TestFleet;
use orbital_gateway::GatewayMachine;
use orbital_protocol::*;
use orbital_relay::Relay;
use orbital_root::{CheckpointLock, ReadmissionPlan};
use orbital_scenario::{EntryKey, Observer, Operators, Report, Scenario, Subject};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A run in progress. Its methods fail only if a node fails in a way that no input may cause.
pub struct Simulation {
    pub(crate) context: Context,
    pub(crate) ground: Ground,
    space: Space,
    planner: Option<PlannerService>,
}

impl Simulation {
    pub fn new(scenario: &Scenario, options: &SimulationOptions) -> Self {
        let mut spec = scenario.create_fleet_spec();
        (options.configure_fleet)(&mut spec);
        let keys = TestFleet::create_stand_in(&spec);
        let mut context = Context {
            now: MissionTime::ZERO,
            scenario: scenario.clone(),
            conditions: scenario.compute_conditions(MissionTime::ZERO),
            observer: Observer::new(scenario, keys.create_verifier()),
            registered_centers: keys.genesis.registry.centers.keys().copied().collect(),
            keys,
            installed_keys: BTreeMap::new(),
            random: ChaCha8Rng::seed_from_u64(scenario.seed),
            events: BTreeMap::new(),
        };
        if !options.has_monotonic_counter {
            context.observer.remove_monotonic_counters();
        }
        // These come first, so that every other event of a time meets that time's conditions.
        let mut fault_times = scenario.get_fault_times();
        fault_times.insert(MissionTime::ZERO);
        fault_times.into_iter().for_each(|time| context.schedule_at(time, Event::ConditionsChanged));
        let planner = scenario.planner.as_ref().map(|setup| PlannerService::new(&mut context, setup));
        Self { ground: Ground::new(&mut context, options), space: Space::new(&mut context, options), planner, context }
    }

    /// Handles every event up to and including `end`, or the end of the scenario.
    pub fn run_until(&mut self, end: MissionTime) -> anyhow::Result<()> {
        let Self { context, ground, space, planner } = self;
        let end = end.min(context.scenario.duration).max(context.now);
        loop {
            while let Some(event) = context.pop_due_event() {
                match event {
                    Event::ConditionsChanged => {
                        context.conditions = context.scenario.compute_conditions(context.now);
                        space.apply_conditions(context);
                        ground.apply_conditions(context)?;
                    }
                    Event::PlannerPollDue => {
                        planner.as_mut().expect("only a planner polls").poll_fleet(context, ground, space)?
                    }
                    Event::Ground(event) => ground.handle_event(context, event)?,
                    Event::Space(event) => space.handle_event(context, event),
                }
            }
            space.deliver_channel_events(context, ground);
            space.poll_hosts(context);
            let next_time = context.get_next_event_time().into_iter().chain(space.get_channel_deadline()).min();
            match next_time.filter(|&time| time <= end) {
                Some(time) => context.now = time.max(context.now),
                None => {
                    context.now = end;
                    return Ok(());
                }
            }
        }
    }

    /// Audits the stored logs, and returns the report of the run so far.
    pub fn create_report(&mut self) -> Report {
        self.ground.audit_entries(&mut self.context);
        self.context.observer.clone().create_report()
    }

    /// Runs to the end of the scenario and returns the report.
    pub fn finish_run(&mut self) -> anyhow::Result<Report> {
        self.run_until(MissionTime::MAX)?;
        Ok(self.create_report())
    }

    pub fn get_time(&self) -> MissionTime {
        self.context.now
    }

    pub fn get_keys(&self) -> &TestFleet {
        &self.context.keys
    }

    pub fn get_observer(&self) -> &Observer {
        &self.context.observer
    }

    /// Returns the state of a running satellite or gateway with production software.
    pub fn get_relay(&self, node: NodeId) -> Option<&Relay> {
        self.space.get_relay(node)
    }

    /// Returns each gateway's account of its passes, or `None` while it is down.
    pub fn collect_link_reports(&mut self) -> BTreeMap<NodeId, Option<LinkReport>> {
        self.space.collect_link_reports(&self.context)
    }

    /// Returns the newest head that the clients of `center` have verified.
    pub fn get_client_head(&self, center: NodeId) -> &Arc<RootSnapshot> {
        self.ground.get_client_head(center)
    }

    /// Returns the answer of each running validator that holds the entry.
    pub fn read_entry(&self, key: EntryKey) -> Vec<Result<EntryProof, ledger::Refusal>> {
        self.ground.list_answers(key).collect()
    }

    /// Submits an entry as the first operator. The observer follows it once it has a receipt.
    pub fn submit_entry(&mut self, center: NodeId, branch: Branch, entry: Entry) -> anyhow::Result<()> {
        self.context.observer.observe_disruption(self.context.now);
        self.ground.submit_item(&mut self.context, center, branch, Item::new(entry, Origin::Harness(Subject::Probe)))
    }

    /// Lets an auditor at `center` read entries of each log. A wrong answer is a violation.
    pub fn start_read_audit(&mut self, center: NodeId) -> anyhow::Result<()> {
        self.ground.start_read_audit(&mut self.context, center)
    }

    /// Returns the action that registers the keys with which the nodes of `center` run.
    pub fn create_center_addition(&self, center: NodeId) -> GovernanceAction {
        let fleet = self.get_keys().fleet;
        let validators = fleet.create_validator_set(LogId { center, epoch: 0 }, orbital_scenario::VALIDATOR_COUNT);
        GovernanceAction::AddCenter {
            center,
            gateway: fleet.create_signer(KeyOwner::Gateway(center)).get_node_keys(),
            validators,
        }
    }

    /// Signs a queued governance operation with the genesis keys, and submits it through `center`.
    pub fn submit_governance(&mut self, center: NodeId, actions: Vec<GovernanceAction>) -> anyhow::Result<()> {
        self.ground.submit_governance(&mut self.context, center, actions)
    }

    /// Tests whether the clients of every center have seen every submitted governance operation take effect.
    pub fn is_governance_final(&self) -> bool {
        self.find_unapplied_operation().is_none()
    }

    /// Returns a submitted operation that is pending or refused by the head of some center.
    pub fn find_unapplied_operation(&self) -> Option<OperationId> {
        self.ground.find_unapplied_operation()
    }

    /// Returns the readmission that the gateways' reports call for, if too many satellites wait for a quorum to remain.
    pub fn plan_readmission(&self) -> Option<ReadmissionPlan> {
        let relays = self.context.scenario.fleet.get_centers().filter_map(|center| self.get_relay(center));
        let replicas: Vec<_> = relays.map(|relay| relay.get_replica()).collect();
        let head =
            replicas.iter().map(|replica| replica.get_snapshot()).max_by_key(|head| head.head.header.get_position())?;
        let reports: Vec<_> = replicas.iter().map(|replica| replica.create_recovery_report()).collect();
        let readmission = orbital_root::plan_readmission(&self.get_keys().create_verifier(), head, &reports).ok()?;
        let committee = &head.state.registry.committee;
        (readmission.requests.len() > committee.members.len() - committee.get_quorum_size()).then_some(readmission)
    }

    /// Tests whether a gateway holds two blocks of one height above `base`, in the view of `base`.
    pub fn has_fork_above(&self, base: &BlockId) -> bool {
        self.context.scenario.fleet.get_centers().filter_map(|center| self.get_relay(center)).any(|relay| {
            let blocks = relay.get_replica().create_recovery_report().blocks;
            let mut heights = BTreeSet::new();
            let mut later_blocks =
                blocks.iter().filter(|signed| signed.block.view == base.view && signed.block.height > base.height);
            later_blocks.any(|signed| !heights.insert(signed.block.height))
        })
    }

    /// Tests whether a running satellite holds a checkpoint lock from a block above `certified`.
    pub fn has_checkpoint_lock_above(&self, certified: &BlockId) -> bool {
        let relays = self.context.scenario.fleet.get_satellites().filter_map(|satellite| self.get_relay(satellite));
        relays.flat_map(|relay| relay.get_replica().list_checkpoint_locks()).any(|lock| lock.get_block() > *certified)
    }

    /// Tests whether the base of `readmission` changes the committee, and lacks an adopted anchor of an active log. No child
    /// of such a block can hold claims, so the readmitted satellites refuse them all.
    pub fn has_adopted_lock_beyond_committee_change(&self, readmission: &ReadmissionPlan) -> bool {
        let relays = self.context.scenario.fleet.get_centers().filter_map(|center| self.get_relay(center));
        let mut blocks = relays.flat_map(|relay| relay.get_replica().list_tip_chain());
        let Some((base, _)) = blocks.find(|(block, _)| block.id == readmission.base) else { return false };
        let mut checkpoints = readmission.locked_anchors.iter().map(|anchor| anchor.statement.checkpoint);
        base.state.registry.committee.epoch > base.id.committee_epoch
            && checkpoints.any(|Checkpoint { log, size, .. }| {
                base.state.get_active_validators(log).is_some() && size > base.state.get_log_size(log)
            })
    }

    /// Fails if a running gateway knows a higher certified block or view than `readmission` names. A defect in the plan
    /// must not make the lost votes look like a fault outside the model.
    pub fn check_readmission(
        &self,
        ReadmissionPlan { certified: base, view, .. }: &ReadmissionPlan,
    ) -> anyhow::Result<()> {
        for center in self.context.scenario.fleet.get_centers() {
            let Some(replica) = self.get_relay(center).map(Relay::get_replica) else { continue };
            let certificate = replica.create_recovery_report().prepare_certificate;
            let head = replica.get_snapshot().head.header.compute_id();
            let certified = certificate.map_or(head, |certificate| certificate.compute_block_id());
            let status = replica.get_status();
            anyhow::ensure!(
                certified <= *base && (status.committee_epoch, status.view) <= (base.committee_epoch, *view),
                "the readmission names base {base:?} and view {view}, but gateway {center} has {certified:?} and {}",
                status.view
            );
        }
        Ok(())
    }

    /// Counts the satellites that `readmission` makes faulty, because they had voted above what the gateways reported.
    pub fn count_faulty_readmitted_satellites(&self, readmission: &ReadmissionPlan) -> usize {
        self.space.lost_votes.count_faulty_satellites(readmission)
    }

    /// Lists the positions of the subscribers that have not left a closed log whose successor exists.
    pub fn list_stalled_subscribers(&self) -> Vec<EntryLocation> {
        self.ground.list_stalled_subscribers()
    }

    /// Returns the steps of disputes that the chain of any honest satellite has held.
    pub fn get_dispute_steps(&self) -> &BTreeSet<DisputeStep> {
        &self.space.disputes.steps
    }

    pub fn get_transfer_counts(&self) -> &TransferCounts {
        self.ground.get_transfer_counts()
    }

    /// Lists the size up to which each running validator of `center` has a copy of `log` of that `kind`.
    pub fn list_copy_sizes(&self, center: NodeId, log: LogId, kind: orbital_validator_proto::CopyKind) -> Vec<u64> {
        self.ground.list_copy_sizes(center, log, kind)
    }

    pub fn get_operators(&self) -> &Operators {
        &self.ground.operators
    }

    pub fn upload_blob(&mut self, gateway: NodeId, bytes: Vec<u8>) {
        self.context.schedule_after(0, SpaceEvent::BlobUploaded { gateway, bytes });
    }

    /// Restarts a satellite or gateway with one more key, for a rotation.
    pub fn install_key(&mut self, node: NodeId, signer: Arc<dyn Signer>) {
        self.context.installed_keys.entry(node).or_default().push(signer);
        self.restart_node(node, DiskState::Intact);
    }

    /// Cuts the power of a satellite or gateway for an instant.
    pub fn restart_node(&mut self, node: NodeId, disk_state: DiskState) {
        self.context.observer.observe_disruption(self.context.now);
        self.space.restart_node(&mut self.context, node, disk_state);
    }

    /// Cuts the power of validators of the center's current epoch for an instant, all at once.
    pub fn restart_validators(
        &mut self,
        center: NodeId,
        numbers: &[ValidatorId],
        disk_state: DiskState,
    ) -> anyhow::Result<()> {
        self.context.observer.observe_disruption(self.context.now);
        self.ground.restart_validators(&mut self.context, center, numbers, disk_state)
    }

    /// Uses the key of every gateway to lock each satellite, at its next uplink, on one of `variant_count` forged blocks.
    pub fn equivocate_as_sequencer(&mut self, variant_count: u8) {
        self.context.observer.observe_disruption(self.context.now);
        self.space.equivocate_as_sequencer(&mut self.context, variant_count);
    }

    /// Uses the key of every gateway and endorser to make one branch of a fork root-final, and to lock satellites on the other.
    pub(crate) fn split_witness_votes(&mut self, split: crate::space::VoteSplit) {
        self.context.observer.observe_disruption(self.context.now);
        self.space.split_witness_votes(&self.context, split);
    }

    /// Fails if a final head has anchored another branch than the one that [`Self::split_witness_votes`] has made root-final.
    /// The observer compares only checkpoints of equal size.
    pub(crate) fn check_witnessed_branch(&self) -> anyhow::Result<()> {
        let Some(witnessed) = &self.space.disputes.witnessed_checkpoint else { return Ok(()) };
        for anchor in self.get_observer().list_anchors(witnessed.log).filter(|anchor| anchor.size >= witnessed.size) {
            anyhow::ensure!(
                !self.ground.has_holder(anchor) || self.ground.has_holder_of_both(anchor, witnessed),
                "the final anchor {anchor:?} does not extend the root-final checkpoint {witnessed:?}"
            );
        }
        Ok(())
    }

    pub fn set_endorser_behavior(&mut self, center: NodeId, behavior: EndorserBehavior) {
        self.ground.set_endorser_behavior(center, behavior);
    }

    /// Restarts validators of the center's current epoch with their ledger, and without their endorsement records.
    pub fn wipe_endorsement_records(&mut self, center: NodeId, numbers: &[ValidatorId]) -> anyhow::Result<()> {
        self.context.observer.observe_disruption(self.context.now);
        self.ground.wipe_endorsement_records(&mut self.context, center, numbers)
    }

    /// Lists the endorsers that the gateway of `center` reports as absent.
    pub fn list_absent_endorsers(&self, center: NodeId) -> Vec<NodeId> {
        self.get_gateway_warnings(center).absent_endorsers
    }

    pub fn get_gateway_warnings(&self, center: NodeId) -> gateway::GatewayWarnings {
        let status =
            self.space.get_gateway(center).map(|gateway| gateway.get_status(self.context.get_local_time(center)));
        status.map(|status| status.warnings).unwrap_or_default()
    }

    /// Tests whether an endorser has sent the ranges between the checkpoints of a closed log.
    pub fn has_served_endorsed_ranges(&self) -> bool {
        self.ground.has_served_endorsed_ranges()
    }

    /// Cuts a validator of the center's current epoch off from everything but clients.
    pub fn isolate_validator(&mut self, center: NodeId, number: ValidatorId, duration_ms: u64) -> anyhow::Result<()> {
        self.context.observer.observe_disruption(self.context.now);
        self.ground.isolate_validator(&mut self.context, center, number, duration_ms)
    }

    /// Fails if an honest validator lacks the anchor of a closed log that another one of its center holds.
    pub fn check_closed_logs(&self) -> anyhow::Result<()> {
        let Some((validator, log)) = self.ground.find_validator_without_anchor() else { return Ok(()) };
        anyhow::bail!("{validator:?} never stored the anchored branch of {log}")
    }

    /// Fails unless each followed entry of a forked log has read as root-final or orphaned. Only plain witness votes, or
    /// the loss of every endorser, can leave a tail undecided.
    pub fn check_fork_rulings(&self) -> anyhow::Result<()> {
        let observer = self.get_observer();
        for key in self.context.scenario.fleet.get_centers().flat_map(|center| observer.list_unsettled_entries(center))
        {
            anyhow::ensure!(
                !self.ground.is_split(key.log) || self.is_tail_undecidable(key.log),
                "{key} is neither root-final nor orphaned after a fork"
            );
        }
        Ok(())
    }

    /// Tests whether the root has anchored a private branch of `log`. No entry of its validators then has a provable status.
    pub fn is_anchor_withheld(&self, log: LogId) -> bool {
        let observer = self.get_observer();
        observer.has_log_forked(log, self.get_time())
            && observer.list_anchors(log).next().is_some_and(|anchor| !self.ground.has_holder(anchor))
    }

    /// Tests whether the tail of `log` is undecided, and the locks of no quorum of honest satellites, in the committee of
    /// the dispute, are equal or on the branch of an honest validator. A claim or more than `f` locks must cover that quorum's.
    /// With endorsers, it tests whether no honest one remains, or no quorum of honest satellites can deny.
    pub fn is_tail_undecidable(&self, log: LogId) -> bool {
        let head = self.get_client_head(log.center);
        let base = head.state.chain.logs[&log].get_checkpoint(log);
        let Some(committee) = head.find_denying_committee(&self.get_keys().create_verifier(), log) else {
            return false;
        };
        if !committee.has_witness_votes() {
            return false;
        }
        let members = committee.members.iter().filter(|member| self.context.scenario.is_node_honest(member.id));
        let mut locks = Vec::new();
        let mut denier_count = 0;
        for member in members {
            let Some(replica) = self.get_relay(member.id).map(Relay::get_replica) else { continue };
            // A retired satellite never rejoins, so no unknown lock stands for the one that it has lost.
            let is_retired = head.state.registry.committee.get_keys(member.id).is_none();
            let has_lost_disk = self.get_observer().has_lost_disk(member.id, MissionTime::ZERO..=MissionTime::MAX);
            if !is_retired || !has_lost_disk {
                locks.push(replica.get_checkpoint_lock(log));
                denier_count += usize::from(!(has_lost_disk && replica.has_lost_witness_votes(log)));
            }
        }
        if committee.has_endorsers() {
            let mut sets = head.state.registry.extensions.endorser_sets.iter();
            return denier_count < committee.get_quorum_size()
                || !sets.all(|endorsers| self.ground.has_honest_endorser(&self.context, endorsers));
        }
        let has_quorum = |is_on_branch: &dyn Fn(&Checkpoint) -> bool| {
            let supporting_locks = locks.iter().filter(|lock| match lock {
                Some(CheckpointLock::Anchor { certificate, .. }) => {
                    let checkpoint = &certificate.statement.checkpoint;
                    checkpoint.size <= base.size || (is_on_branch(&base) && is_on_branch(checkpoint))
                }
                Some(CheckpointLock::Unknown { .. }) => false,
                None => true,
            });
            let certificates = supporting_locks.map(|lock| lock.and_then(CheckpointLock::get_certificate));
            let mut sizes =
                Vec::from_iter(certificates.map(|lock| lock.map_or(0, |lock| lock.statement.checkpoint.size)));
            sizes.sort_unstable();
            let Some(&ruled_size) = sizes.get(committee.get_quorum_size() - 1) else { return false };
            let mut claims =
                head.state.chain.logs[&log].dispute.get_claims().iter().map(|claim| &claim.statement.checkpoint);
            ruled_size <= base.size
                || claims.any(|claim| claim.size >= ruled_size && is_on_branch(claim))
                || sizes.iter().filter(|&&size| size >= ruled_size).count() > committee.get_byzantine_count()
        };
        let mut certificates = locks.iter().flatten().filter_map(|lock| lock.get_certificate());
        !has_quorum(&|_| false)
            && !certificates
                .any(|lock| has_quorum(&|checkpoint| [base, lock.statement.checkpoint].contains(checkpoint)))
            && !self.ground.list_honest_branches(log).any(|is_on_branch| has_quorum(&is_on_branch))
    }

    /// Attacks a center as `center-fork` does, with too few validators to succeed.
    pub fn add_validator_twins(&mut self, center: NodeId, numbers: &[ValidatorId]) -> anyhow::Result<()> {
        self.context.observer.observe_disruption(self.context.now);
        self.ground.start_fork(&mut self.context, center, numbers)
    }

    /// Lets a client show its newest receipt of one branch of a fork to the validators of the other.
    pub fn show_receipt(&mut self, log: LogId, branch: Branch) -> anyhow::Result<()> {
        self.ground.show_receipt(&mut self.context, log, branch)
    }
}
