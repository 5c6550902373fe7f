//! The satellite as a state machine.

use crate::mission_wait::MissionWait;
use crate::reporter::{Reporter, is_rejoining};
use crate::vote_record::VoteRecordWriter;
use orbital_command::courier::{self, Source};
use orbital_command::{ExecutionRequest, ExecutionResult, Gate, GateConfig, GateInputs, GateWrite};
use orbital_protocol::*;
use orbital_relay::{
    NodeEvent, NodeSetup, Radio, RadioNode, ReceivedBriefing, Records, Relay, StoredState, Transmit, UnreadableRecord,
    Write,
};
use orbital_root::VotingStatus;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The driver must make `writes` durable before it sends `transmits` or dispatches `request`. Otherwise a restarted
/// satellite could sign two conflicting votes, or run a command twice.
#[derive(Debug, Default)]
#[must_use]
pub struct SatelliteEffects {
    /// The driver must increment the monotonic counter after `writes` and before any other effect. Never set without
    /// [`NodeSetup::counter`].
    pub is_counter_increment_due: bool,
    pub writes: Vec<Write>,
    pub transmits: Vec<Transmit>,
    /// Answer it with [`SatelliteMachine::handle_execution_result`].
    pub request: Option<ExecutionRequest>,
    pub events: Vec<NodeEvent>,
}

/// What a driver needs from a satellite.
pub trait SatelliteMachine: RadioNode {
    /// Reports the mission time since the start by a monotonic clock. Call it before each poll: without it, the
    /// satellite takes every step of its clock for elapsed time.
    fn handle_uptime(&mut self, _uptime_ms: u64) {}

    /// See [`StoredState::has_fast_lock`]. Call it before the first poll, which overwrites that lock.
    fn has_fast_lock(&self) -> bool {
        false
    }

    /// Passes the result of [`crate::FlightSoftware::list_past_executions`]. Call it before the first poll.
    fn set_past_executions(&mut self, _executions: Vec<(CommandId, MissionTime)>) {}

    /// Reports that the driver has read no input for a long time, up to `now` and the last [`Self::handle_uptime`].
    /// `undispatched` is the command of a [`SatelliteEffects::request`] that the driver has therefore dropped.
    fn handle_pause(&mut self, now: MissionTime, undispatched: Option<CommandId>) {
        if let Some(command) = undispatched {
            self.handle_execution_result(now, command, ExecutionResult::Missed);
        }
    }

    /// Precedes the success of [`CommandAction::GenerateKey`]. `signers` are all keys of the node, of which the last is the
    /// generated one. Each must be durable.
    fn handle_next_key(&mut self, _command: CommandId, _signers: Vec<Arc<dyn Signer>>) {}

    /// Returns the key with which the root-final committee lets this satellite vote, unless another one is registered.
    fn get_settled_key(&self) -> Option<Ed25519PublicKey> {
        None
    }

    /// Returns whether a root-final committee has ever let this satellite vote with `key`.
    fn has_voted_with(&self, _key: Ed25519PublicKey) -> bool {
        true
    }

    /// Replaces the signers by others with the same keys.
    fn set_signers(&mut self, _signers: Vec<Arc<dyn Signer>>) {}

    /// Runs the timers that are due and returns the effects of all input so far.
    fn poll_effects(&mut self, now: MissionTime) -> SatelliteEffects;

    /// `now` and the last [`Self::handle_uptime`] give the time of the dispatch, which becomes that of the outcome.
    fn handle_execution_result(&mut self, now: MissionTime, command: CommandId, result: ExecutionResult);
}

pub struct SatelliteNode {
    relay: Relay,
    gate: Gate,
    /// The gate decides nothing until a poll has returned this write.
    first_write: Option<GateWrite>,
    past_executions: BTreeMap<CommandId, MissionTime>,
    /// The commands and centers of the acceptances that peers have returned, until the gate has seen them.
    returned_acceptances: Vec<(CommandId, NodeId)>,
    /// The newest state of the replica, to write again with each state of the gate.
    votes: StoredState,
    writer: VoteRecordWriter,
    reporter: Reporter,
    /// The inputs with which the gate last ran.
    gate_revision: Option<InputRevision>,
    /// The gate has refused a bundle under those inputs, and may take it later.
    has_refused_bundle: bool,
    /// The clock's reading at the start.
    start_time: MissionTime,
    uptime_ms: Option<u64>,
    mission_wait: MissionWait,
    unreadable_records: Vec<UnreadableRecord>,
}

/// Changes whenever [`GateInputs`] or the courier's bundles do.
#[derive(Clone, Copy, PartialEq, Eq)]
struct InputRevision {
    courier_revision: u64,
    head_position: (u32, u64),
    witnessed_block: BlockId,
    is_suspended: bool,
    is_rejoining_with_chain: bool,
    has_returned_outcomes: bool,
}

impl SatelliteNode {
    pub fn new(now: MissionTime, setup: NodeSetup, mut records: Records) -> Self {
        let NodeSetup { node: satellite, entropy, clock_speed, counter, gate_limits, .. } = setup;
        let boot = BootId::derive(&entropy);
        let (writer, (votes, gate_state, chain_state)) = VoteRecordWriter::open(now, boot, &mut records);
        let mut relay = Relay::new(now, setup, votes.clone(), &mut records);
        let config = GateConfig { satellite, boot, clock_speed, limits: gate_limits };
        let (mut gate, first_write) = Gate::new(now, config, gate_state, counter);
        // The gate still holds the commands from before an earlier start from an old disk, whose lost vote may yet appear.
        if !gate.create_chain_config().is_disk_current || chain_state.has_unproven_old_disk_start() {
            relay.get_replica_mut().enable_old_disk_marker();
        }
        for outcome in relay.get_courier().list_own_outcomes() {
            gate.adopt_outcome(relay.get_root_state(), outcome);
        }
        // The courier collects the image of a software load only while it holds the bundle.
        for bundle in gate.list_pending_bundles() {
            let _ = relay.get_courier_mut().insert_bundle(now, Source::Local, bundle.clone());
        }
        let reporter = Reporter::new(now, &mut relay, &gate, chain_state);
        // A wiped satellite has no chain. For any other, the gate has stored that the rejoin is unmarked, or has found a disk old.
        if votes.is_rejoining() && relay.get_courier().has_chain_tip() && !gate.has_unmarked_rejoin() {
            relay.get_replica_mut().mark_resumed_rejoin();
        }
        Self {
            relay,
            gate,
            first_write: Some(first_write),
            past_executions: BTreeMap::new(),
            returned_acceptances: Vec::new(),
            votes,
            writer,
            reporter,
            gate_revision: None,
            has_refused_bundle: false,
            start_time: now,
            uptime_ms: None,
            mission_wait: MissionWait::new(now),
            unreadable_records: records.into_unreadable_records(),
        }
    }

    pub fn get_relay(&self) -> &Relay {
        &self.relay
    }

    pub fn get_relay_mut(&mut self) -> &mut Relay {
        &mut self.relay
    }

    fn update_gate_clock(&mut self, now: MissionTime) {
        let uptime_ms = self.uptime_ms.unwrap_or(now.get_ms_since(self.start_time));
        self.gate.handle_time(now, self.mission_wait.convert_uptime(now, uptime_ms));
        for (peer, received) in self.relay.get_briefings_mut().take_received() {
            let ReceivedBriefing { briefing, is_fresh, max_delay_ms } = received;
            // A retired satellite keeps its links, but its key may have leaked.
            if self.relay.get_root_state().registry.get_node_keys(peer).is_some() {
                self.mission_wait.record_peer_time(briefing.time);
                self.gate.handle_briefing(peer, briefing, is_fresh, max_delay_ms);
            }
        }
    }

    fn adopt_returned_outcomes(&mut self) {
        while let Some(event) = self.relay.get_courier_mut().poll_event() {
            if let courier::Event::Report { report, peer: Some(_), is_key_replaced: false, .. } = event {
                for outcome in report.list_outcomes().iter() {
                    self.gate.adopt_outcome(self.relay.get_root_state(), outcome);
                    if outcome.kind == OutcomeKind::Accepted && outcome.satellite == self.relay.get_setup().node {
                        self.returned_acceptances.push((outcome.command, outcome.center));
                    }
                }
            }
        }
    }

    fn run_gate(&mut self, now: MissionTime) -> Option<ExecutionRequest> {
        let courier = self.relay.get_courier();
        let replica = self.relay.get_replica();
        let revision = InputRevision {
            courier_revision: courier.get_revision(),
            head_position: replica.get_snapshot().head.header.get_position(),
            witnessed_block: replica.get_certified(Phase::Witness),
            is_suspended: !matches!(
                replica.get_voting_status(),
                VotingStatus::Candidate | VotingStatus::Starting | VotingStatus::Voting
            ),
            is_rejoining_with_chain: is_rejoining(replica.get_voting_status()) && courier.has_chain_tip(),
            has_returned_outcomes: courier.has_returned_outcomes(),
        };
        if self.first_write.is_some() || (self.gate_revision == Some(revision) && now < self.gate.get_deadline()) {
            return None;
        }
        let has_new_inputs = self.gate_revision.replace(revision) != Some(revision);
        if std::mem::take(&mut self.has_refused_bundle) || has_new_inputs {
            self.admit_bundles(revision);
        }
        provide_gate_inputs(&self.relay, revision, &self.past_executions, |inputs| {
            for (command, center) in self.returned_acceptances.drain(..) {
                self.gate.report_past_execution(inputs, command, center);
            }
            self.gate.poll_request(inputs)
        })
    }

    /// A command stays in the courier while the gate or the outcome chain has no capacity for it.
    fn admit_bundles(&mut self, revision: InputRevision) {
        let satellite = self.relay.get_setup().node;
        let courier = self.relay.get_courier();
        let new_bundles = (courier.list_bundles(satellite)).filter(|(command, bundle)| {
            bundle.get_command().is_ok_and(|signed| self.gate.is_new_copy(command, signed))
        });
        let mut new_bundles: Vec<_> = new_bundles.map(|(command, bundle)| (*command, bundle.clone())).collect();
        // The gate needs a command to tell which copy of its cancellation has authority.
        let is_control =
            |bundle: &CommandBundle| bundle.get_command().is_ok_and(|signed| signed.order.action.is_control());
        new_bundles.sort_by_key(|(_, bundle)| (is_control(bundle), bundle.leaf.time, bundle.index));
        for (command, bundle) in new_bundles {
            let has_chain_capacity = self.relay.get_courier_mut().has_chain_capacity(&command);
            let admit_bundle = |inputs: &GateInputs| self.gate.handle_bundle(inputs, &bundle, has_chain_capacity);
            match provide_gate_inputs(&self.relay, revision, &self.past_executions, admit_bundle) {
                Ok(()) => self.relay.get_courier_mut().record_admission(&bundle),
                Err(error) => {
                    self.has_refused_bundle = true;
                    tracing::debug!(%command, %error, "the gate ignored a command");
                }
            }
        }
    }

    fn take_gate_write(&mut self) -> Option<GateWrite> {
        let votes = self.relay.take_vote_state();
        let is_forced = votes.is_some() || self.relay.get_courier().is_chain_dirty();
        if let Some(votes) = votes {
            self.votes = votes;
        }
        self.first_write.take().or_else(|| self.gate.take_write(is_forced))
    }
}

fn provide_gate_inputs<T>(
    relay: &Relay,
    revision: InputRevision,
    past_executions: &BTreeMap<CommandId, MissionTime>,
    call_gate: impl FnOnce(&GateInputs) -> T,
) -> T {
    let courier = relay.get_courier();
    let root = relay.get_root_state();
    call_gate(&GateInputs {
        verifier: relay.get_verifier(),
        root,
        key_history: courier.get_key_history(),
        head_position: revision.head_position,
        witnessed_state: relay.get_replica().get_witnessed_block().map_or(root, |block| &block.state),
        witnessed_block: revision.witnessed_block,
        is_suspended: revision.is_suspended,
        is_rejoining_with_chain: revision.is_rejoining_with_chain,
        has_returned_outcomes: revision.has_returned_outcomes,
        past_executions,
        read_image: &|image| courier.get_complete_blob(image),
        list_void_copies: &|command| courier.list_void_copies(command),
        list_command_copies: &|command| courier.list_command_copies(command).cloned().collect(),
        holds_bundle: &|command, bundle| courier.holds_bundle(command, bundle),
        is_cancelled: &|command, signed| courier.is_cancelled(command, signed),
        has_unproven_success: &|command| courier.has_unproven_success(relay.get_setup().node, command),
        evaluate_prerequisites: &|order| courier.evaluate_prerequisites(order),
    })
}

impl RadioNode for SatelliteNode {
    fn get_radio_mut(&mut self) -> &mut Radio {
        self.relay.get_radio_mut()
    }

    fn list_unreadable_records(&self) -> &[UnreadableRecord] {
        &self.unreadable_records
    }

    fn get_deadline(&self) -> Option<MissionTime> {
        Some(self.relay.get_clock().convert_deadline(self.relay.get_deadline()).min(self.gate.get_deadline()))
    }
}

impl SatelliteMachine for SatelliteNode {
    fn handle_uptime(&mut self, uptime_ms: u64) {
        self.uptime_ms = Some(uptime_ms);
    }

    fn has_fast_lock(&self) -> bool {
        self.votes.has_fast_lock()
    }

    fn set_past_executions(&mut self, executions: Vec<(CommandId, MissionTime)>) {
        self.past_executions = executions.into_iter().collect();
    }

    fn handle_pause(&mut self, now: MissionTime, undispatched: Option<CommandId>) {
        self.update_gate_clock(now);
        self.gate.handle_pause(undispatched);
        // The gate now needs new briefings, which peers send at the start of a session.
        self.relay.get_radio_mut().restart_sessions();
    }

    fn handle_next_key(&mut self, command: CommandId, signers: Vec<Arc<dyn Signer>>) {
        self.relay
            .get_courier_mut()
            .record_next_key(command, &**signers.last().expect("signers has the generated key"));
        self.relay.set_signers(signers);
    }

    fn has_voted_with(&self, key: Ed25519PublicKey) -> bool {
        let setup = self.relay.get_setup();
        let mut committees = self.relay.get_replica().get_snapshot().list_committees(&setup.genesis);
        committees.any(|committee| committee.get_keys(setup.node).is_some_and(|keys| keys.ed25519 == key))
    }

    fn set_signers(&mut self, signers: Vec<Arc<dyn Signer>>) {
        self.relay.set_signers(signers);
    }

    fn get_settled_key(&self) -> Option<Ed25519PublicKey> {
        let (registry, satellite) = (&self.relay.get_root_state().registry, self.relay.get_setup().node);
        let voting_keys = registry.committee.get_keys(satellite)?;
        (registry.get_satellite_keys(satellite) == Some(voting_keys)).then_some(voting_keys.ed25519)
    }

    fn poll_effects(&mut self, reading: MissionTime) -> SatelliteEffects {
        self.relay.get_radio_mut().handle_uptime(reading, self.uptime_ms.unwrap_or(0));
        let now = self.relay.get_clock().convert_reading(reading);
        self.relay.process_input(now);
        self.update_gate_clock(reading);
        let has_chain = self.relay.get_courier().has_chain_tip();
        self.gate.set_unmarked_rejoin(has_chain && self.relay.get_replica().has_unmarked_rejoin());
        self.adopt_returned_outcomes();
        let request = self.run_gate(reading);
        let outcomes = self.gate.take_outcomes();
        self.reporter.report_outcomes(now, self.gate.get_time(), &mut self.relay, &outcomes, request.is_some());
        let transmits = self.relay.poll_transmits(now);
        let gate_write = self.take_gate_write();
        let is_counter_increment_due = gate_write.as_ref().is_some_and(|write| write.is_counter_increment_due);
        let chain_state = self.relay.get_courier_mut().take_chain_state();
        let format = self.relay.get_root_state().registry.get_format();
        let mut writes = gate_write.map_or_else(Vec::new, |write| {
            self.writer.create_writes(format, &mut self.gate, (self.votes.clone(), write.state, chain_state))
        });
        writes.extend(self.relay.take_courier_writes(now));
        let mut events = self.relay.take_events();
        events.extend(outcomes.into_iter().map(NodeEvent::Outcome));
        SatelliteEffects { is_counter_increment_due, writes, transmits, request, events }
    }

    fn handle_execution_result(&mut self, now: MissionTime, command: CommandId, result: ExecutionResult) {
        self.update_gate_clock(now);
        self.gate.handle_result(command, result);
    }
}
