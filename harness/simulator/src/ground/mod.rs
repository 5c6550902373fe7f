//! The ground tier: every center's validators, their network, and the clients that submit and read.

mod calls;
mod client;
mod control_store;
mod disk;
mod endorsers;
mod fork;
mod governance;
mod network;
mod operators;
mod probes;
mod read_audit;
mod reader;
mod reviews;
mod submissions;
mod subscriber;
mod transfers;
mod validator;

pub use endorsers::EndorserBehavior;
pub use fork::ForkOptions;
pub(crate) use submissions::{Item, Origin};
pub use transfers::TransferCounts;
pub use validator::Branch;

use crate::context::Context;
use crate::{DiskState, SimulationOptions};
use anyhow::Context as _;
use client::ClientProcess;
pub(crate) use client::{ClientEvent, ClientId};
use fork::Fork;
use orbital_protocol::*;
use orbital_scenario::{Operators, ScheduledSubmission};
pub(crate) use reviews::schedule_run_reviews;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use submissions::Image;
use validator::{Disk, Input, InstanceId, Output, Validator, create_backup};

/// Where a validator sends its answers.
#[derive(Clone, Copy)]
pub(crate) enum ConnectionId {
    Client(ClientId, u64),
    /// Asks for the submission whose entries end at `end_index`.
    Probe {
        log: LogId,
        end_index: u64,
    },
    Unread,
}

pub(crate) enum GroundEvent {
    SubmissionDue(ScheduledSubmission),
    /// The launch or the retirement of a scenario's satellites.
    OperationDue(Vec<GovernanceAction>),
    HoldReviewDue,
    ReviewDue {
        center: NodeId,
        review: reviews::Review,
    },
    /// A gateway asks to log an entry, preferably at `center`.
    LogRequest {
        center: NodeId,
        item: Box<Item>,
    },
    SubmissionReviewDue,
    Client(ClientId, ClientEvent),
    ValidatorTimeout(InstanceId),
    IsolationEnded(InstanceId),
    PeerConnectionsChanged,
    SourceReplyDue(transfers::RequestId),
    ReadProbeDue {
        log: LogId,
        end_index: u64,
        request: ledger::Request,
    },
    /// From a peer's process, or from the validator's own disk and jobs.
    ValidatorInput {
        sender: InstanceId,
        recipient: InstanceId,
        start_count: u32,
        input: Box<Input>,
    },
    FromGateway {
        gateway: NodeId,
        center: NodeId,
        message: Arc<FromGateway>,
    },
    GatewayStarted {
        gateway: NodeId,
        may_lack_images: bool,
    },
    ForkStarted {
        center: NodeId,
        validators: Vec<ValidatorId>,
    },
    /// The attacker who controls the gateways prepares its forged blocks.
    BranchEndorsementsDue,
    SlowAnswerDue {
        id: InstanceId,
        gateway: NodeId,
        message: Arc<ToGateway>,
    },
    ForkRevealed(LogId),
    ForkEnded(NodeId),
}

pub(crate) struct Ground {
    options: SimulationOptions,
    validators: BTreeMap<InstanceId, Validator>,
    /// The ordered pairs of processes that have a connection.
    peer_connections: BTreeSet<(InstanceId, InstanceId)>,
    gateway_connections: BTreeSet<(InstanceId, NodeId)>,
    /// The newest head that each center's clients have verified.
    client_heads: BTreeMap<NodeId, Arc<RootSnapshot>>,
    client_verifier: RootVerifier,
    clients: BTreeMap<ClientId, ClientProcess>,
    client_connection_count: u64,
    /// Since when a client has waited for a center that has a quorum.
    stall_starts: BTreeMap<(ClientId, NodeId), MissionTime>,
    /// The items to submit again, with their preferred center.
    failed_items: Vec<(NodeId, Item)>,
    pub operators: Operators,
    images: Vec<Image>,
    forks: BTreeMap<LogId, Fork>,
    endorser_faults: endorsers::EndorserFaults,
    operations: Vec<OperationId>,
    backups: BTreeMap<InstanceId, Disk>,
    transfers: transfers::Transfers,
    probes: probes::Probes,
}

impl Ground {
    pub fn new(context: &mut Context, options: &SimulationOptions) -> Self {
        let genesis = Arc::new(context.keys.genesis.create_snapshot());
        let mut ground = Self {
            options: options.clone(),
            validators: BTreeMap::new(),
            peer_connections: BTreeSet::new(),
            gateway_connections: BTreeSet::new(),
            client_heads: context.scenario.fleet.get_centers().map(|center| (center, Arc::clone(&genesis))).collect(),
            client_verifier: context.keys.create_verifier(),
            clients: BTreeMap::new(),
            client_connection_count: 0,
            stall_starts: BTreeMap::new(),
            failed_items: Vec::new(),
            operators: Operators::default(),
            images: Vec::new(),
            forks: BTreeMap::new(),
            endorser_faults: endorsers::EndorserFaults::default(),
            operations: Vec::new(),
            backups: BTreeMap::new(),
            transfers: transfers::Transfers::default(),
            probes: probes::Probes::default(),
        };
        for center in context.scenario.fleet.get_centers() {
            ground.add_new_epochs(context, center);
        }
        for submission in context.scenario.list_submissions() {
            context.schedule_at(submission.time, GroundEvent::SubmissionDue(submission));
        }
        for (time, actions) in context.scenario.list_satellite_operations(&context.keys.fleet) {
            context.schedule_at(time, GroundEvent::OperationDue(actions));
        }
        context.schedule_after(0, GroundEvent::HoldReviewDue);
        context.schedule_after(0, GroundEvent::SubmissionReviewDue);
        fork::schedule_forks(context);
        ground
    }

    pub fn get_client_head(&self, center: NodeId) -> &Arc<RootSnapshot> {
        &self.client_heads[&center]
    }

    pub fn handle_event(&mut self, context: &mut Context, event: GroundEvent) -> anyhow::Result<()> {
        match event {
            GroundEvent::SubmissionDue(submission) => self.submit_scheduled(context, submission),
            GroundEvent::OperationDue(actions) => {
                self.submit_governance(context, context.scenario.select_governance_center(), actions)
            }
            GroundEvent::HoldReviewDue => self.answer_holds(context),
            GroundEvent::ReviewDue { center, review } => self.start_review(context, center, review),
            GroundEvent::LogRequest { center, item } => self.submit_item(context, center, Branch::First, *item),
            GroundEvent::SubmissionReviewDue => self.review_submissions(context),
            GroundEvent::Client(id, event) => self.handle_client_event(context, id, event),
            GroundEvent::ValidatorTimeout(id) => match self.get_validator(id).timer.take_expiry(context.now) {
                true => self.deliver_input(context, id, Input::Timeout),
                false => Ok(()),
            },
            GroundEvent::ValidatorInput { sender, recipient, start_count, input } => {
                let is_connected = sender == recipient || self.peer_connections.contains(&(sender, recipient));
                match is_connected && self.validators[&recipient].start_count == start_count {
                    true => self.deliver_input(context, recipient, *input),
                    false => Ok(()),
                }
            }
            GroundEvent::IsolationEnded(id) => {
                self.get_validator(id).is_isolated = false;
                // The process has closed its silent connections by now.
                self.peer_connections.retain(|&(first, second)| first != id && second != id);
                self.apply_conditions(context)
            }
            GroundEvent::PeerConnectionsChanged => {
                self.update_peer_connections(context)?;
                self.update_client_connections(context)
            }
            GroundEvent::SourceReplyDue(request) => self.deliver_source_reply(context, request),
            GroundEvent::ReadProbeDue { log, end_index, request } => {
                self.send_read_probes(context, log, end_index, request)
            }
            GroundEvent::FromGateway { gateway, center, message } => {
                self.deliver_gateway_message(context, gateway, center, &message)
            }
            GroundEvent::GatewayStarted { gateway, may_lack_images } => {
                if may_lack_images {
                    self.upload_images_again(context, gateway);
                }
                self.reconnect_gateway(context, gateway)
            }
            GroundEvent::ForkStarted { center, validators } => self.start_fork(context, center, &validators),
            GroundEvent::BranchEndorsementsDue => {
                self.request_branch_endorsements(context);
                Ok(())
            }
            GroundEvent::SlowAnswerDue { id, gateway, message } => {
                self.send_to_gateway(context, &self.validators[&id], gateway, &message);
                Ok(())
            }
            GroundEvent::ForkRevealed(log) => self.reveal_fork(context, log),
            GroundEvent::ForkEnded(center) => self.replace_forked_validators(context, center),
        }
    }

    /// Starts and stops validators, and opens and closes connections, to match the current conditions.
    pub fn apply_conditions(&mut self, context: &mut Context) -> anyhow::Result<()> {
        for id in self.validators.keys().copied().collect::<Vec<_>>() {
            let validator = self.validators.get_mut(&id).expect("the key is from the map");
            if validator.is_destroyed || !context.conditions.is_validator_online(id.log.center, id.number) {
                validator.cut_power(context);
            } else if !validator.is_running() {
                validator.start_process(context, &self.options);
                self.transfers.cancel_requests(id);
                self.peer_connections.retain(|&(first, second)| first != id && second != id);
                self.gateway_connections.retain(|(other, _)| *other != id);
            }
        }
        // The clock may have changed.
        for id in self.validators.keys().copied().collect::<Vec<_>>() {
            self.deliver_input(context, id, Input::Timeout)?;
        }
        self.transfers.expedite_replies(context, None);
        self.update_peer_connections(context)?;
        self.update_gateway_connections(context)?;
        self.update_client_connections(context)
    }

    /// Cuts the power of validators for an instant, and restarts them with `disk_state`.
    pub fn restart_validators(
        &mut self,
        context: &mut Context,
        center: NodeId,
        numbers: &[ValidatorId],
        disk_state: DiskState,
    ) -> anyhow::Result<()> {
        for &number in numbers {
            let id = InstanceId { log: self.get_current_log(center), number, is_twin: false };
            let validator = self.validators.get_mut(&id).with_context(|| format!("{id:?} does not exist"))?;
            validator.cut_power(context);
            if disk_state != DiskState::Intact {
                self.endorser_faults.record_lost_record(id);
            }
            match disk_state {
                DiskState::Intact => drop(self.backups.insert(id, create_backup(&validator.disk))),
                DiskState::Empty => validator.disk.clear(),
                DiskState::Stale => validator.disk = self.backups.get(&id).map(create_backup).unwrap_or_default(),
            }
        }
        self.apply_conditions(context)
    }

    /// Restarts each validator of `center` from its backup, and keeps its disk as the backup. A second call restores the disks.
    pub fn swap_validator_disks(&mut self, context: &mut Context, center: NodeId) -> anyhow::Result<()> {
        let log = self.get_current_log(center);
        for (id, validator) in self.validators.iter_mut().filter(|(id, _)| id.log == log) {
            validator.cut_power(context);
            self.endorser_faults.record_lost_record(*id);
            let backup = self.backups.insert(*id, create_backup(&validator.disk));
            validator.disk = backup.unwrap_or_default();
        }
        self.apply_conditions(context)
    }

    /// Removes the validators of `center` and their disks, in all epochs before `end_epoch`.
    pub fn destroy_validators(&mut self, context: &mut Context, center: NodeId, end_epoch: u32) -> anyhow::Result<()> {
        for (id, validator) in &mut self.validators {
            if id.log.center == center && id.log.epoch < end_epoch {
                validator.is_destroyed = true;
                validator.disk.clear();
            }
        }
        self.apply_conditions(context)
    }

    /// Returns false for a destroyed center, and for one that governance adds but the scenario does not start.
    pub fn has_validators(&self, center: NodeId) -> bool {
        self.client_heads.contains_key(&center)
            && self.list_validators(self.get_current_log(center)).any(|validator| !validator.is_destroyed)
    }

    /// Cuts a validator of the center's current epoch off from everything but clients.
    pub fn isolate_validator(
        &mut self,
        context: &mut Context,
        center: NodeId,
        number: ValidatorId,
        duration_ms: u64,
    ) -> anyhow::Result<()> {
        let id = InstanceId { log: self.get_current_log(center), number, is_twin: false };
        self.get_validator(id).is_isolated = true;
        context.schedule_after(duration_ms, GroundEvent::IsolationEnded(id));
        self.apply_conditions(context)
    }

    fn get_validator(&mut self, id: InstanceId) -> &mut Validator {
        self.validators.get_mut(&id).expect("a validator is never removed")
    }

    fn list_validators(&self, log: LogId) -> impl Iterator<Item = &Validator> + Clone {
        let first = InstanceId { log, number: ValidatorId(0), is_twin: false };
        self.validators
            .range(first..)
            .map(|(_, validator)| validator)
            .take_while(move |validator| validator.id.log == log)
    }

    fn get_current_log(&self, center: NodeId) -> LogId {
        self.client_heads[&center].state.registry.get_current_log(center).unwrap_or(LogId { center, epoch: 0 })
    }

    /// Adds the validators of every epoch that the center's clients have learned of. Returns whether there was one.
    fn add_new_epochs(&mut self, context: &Context, center: NodeId) -> bool {
        let validator_count = self.validators.len();
        for epoch in 0..=self.get_current_log(center).epoch {
            for number in (1..=orbital_scenario::VALIDATOR_COUNT).map(ValidatorId) {
                let id = InstanceId { log: LogId { center, epoch }, number, is_twin: false };
                self.validators.entry(id).or_insert_with(|| Validator::new(context, id, Disk::new()));
            }
        }
        self.validators.len() > validator_count
    }

    fn update_client_head(&mut self, context: &mut Context, center: NodeId, update: &RootUpdate) -> anyhow::Result<()> {
        let known = &self.client_heads[&center];
        if update.head.header.get_position() <= known.head.header.get_position() {
            return Ok(());
        }
        let snapshot = update.clone().into_snapshot(known);
        if self.client_verifier.verify_snapshot(&snapshot).is_ok() {
            if snapshot.state.registry.centers.len() > context.registered_centers.len() {
                context.registered_centers.extend(snapshot.state.registry.centers.keys());
                context.schedule_after(0, crate::context::Event::ConditionsChanged);
            }
            self.client_heads.insert(center, Arc::new(snapshot));
            if self.add_new_epochs(context, center) {
                self.apply_conditions(context)?;
            }
        }
        Ok(())
    }

    fn deliver_input(&mut self, context: &mut Context, id: InstanceId, input: Input) -> anyhow::Result<()> {
        let validator = self.validators.get_mut(&id).expect("a validator is never removed");
        let span = tracing::debug_span!("input", now = %context.now, ?id);
        let outputs = span.in_scope(|| validator.handle_input(context, &self.options, input));
        let outputs = outputs.with_context(|| format!("{id:?} failed at {}", context.now))?;
        let deadline = validator.get_deadline(context);
        let start_count = validator.start_count;
        let branch = validator.branch;
        validator.timer.set_deadline(context, deadline, GroundEvent::ValidatorTimeout(id));
        for output in outputs {
            match output {
                Output::Send(recipient, message) => self.send_to_peers(context, id, recipient, &message),
                Output::SendToGateway(gateway, message) => {
                    let Some(message) = self.intercept_answer(context, id, gateway, message) else { continue };
                    let message = Arc::new(message);
                    for gateway in
                        gateway.map_or_else(|| context.list_linked_centers(id.log.center), |gateway| vec![gateway])
                    {
                        self.send_to_gateway(context, &self.validators[&id], gateway, &message);
                    }
                }
                Output::Delayed(delay_ms, input) => {
                    let event =
                        GroundEvent::ValidatorInput { sender: id, recipient: id, start_count, input: Box::new(input) };
                    context.schedule_after(delay_ms, event);
                }
                Output::Client(ConnectionId::Client(client, number), message) => {
                    let event = GroundEvent::Client(client, ClientEvent::FromValidator(number, Box::new(message)));
                    context.schedule_delivery(id.log.center, client.center, event);
                }
                Output::Client(ConnectionId::Probe { log, end_index }, answer) => {
                    self.check_probe_answer(context, id, log, end_index, &answer)
                }
                Output::Client(ConnectionId::Unread, _) => {}
                Output::SourceRequest(log, kind, source, request) => {
                    self.transfers.send_request(context, (log, kind, id, source), request)
                }
                Output::CopyJob(job) => self.transfers.schedule_job(context, &self.validators[&id], job),
                Output::Repaired => self.transfers.counts.repair_count += 1,
                Output::Disconnected(peer) => self.close_peer_connection(context, id, peer),
                Output::ConsensusChanged => context.schedule_after(0, GroundEvent::PeerConnectionsChanged),
                Output::LogChanged(log) => {
                    self.transfers.record_change(context, &self.validators[&id], log);
                    self.schedule_probes(context, id, log)?;
                }
                Output::ProverChanged => self.read_unsettled_entries(context, id),
                Output::CutReached => self.fill_log(context, id.log, branch)?,
            }
        }
        Ok(())
    }
}
