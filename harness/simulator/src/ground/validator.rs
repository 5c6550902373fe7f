//! One validator process: the driver of a [`ValidatorNode`] on virtual time.

use super::control_store::MemoryControlStore;
use super::disk::{EndorsementFile, LogFiles, LogWriter, SharedLog};
use super::{ConnectionId, SimulationOptions};
use crate::context::{Context, Timer};
use orbital_ledger::{Limits, SharedSubmission, SyncId};
use orbital_merkle::CompactRange;
use orbital_protocol::ledger::{ClientMessage, Request, ServerMessage};
use orbital_protocol::*;
use orbital_transfer::{LogRecord, LogRequest, RecordSource, SourceId, SourceReply};
use orbital_validator_proto::{
    AnswerEncoder, ClientRead, Clocks, CopyKind, Effects, EpochView, Job, JobKind, LogEffect, NodeConfig, NodeView,
    PeerMessage, ReadEffects, SubmissionReply, ValidatorKey, ValidatorNode,
};
use parking_lot::Mutex;
use rand::RngExt;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// A longer write-ahead log is replaced by a snapshot.
const MAX_WAL_RECORD_COUNT: usize = 256;
/// A validator syncs its entry log at this interval. Until then, new entries are durable in the write-ahead log only.
const LOG_SYNC_INTERVAL_MS: u64 = 2_000;
const DAMAGED_SPAN_BYTES: usize = 16 << 10;
const SYNC_DELAY_MS: u64 = 1;
/// A ledger without a quorum retries every few seconds for hours. After this many timeouts without a new submission,
/// a commit or a change of connections, each further one fires a second later than the last, up to `MAX_TIMER_SLACK_MS`.
const PUNCTUAL_TIMEOUT_COUNT: u64 = 100;
const MAX_TIMER_SLACK_MS: u64 = 600_000;
/// A busy log reaches each anchor's cut with a commit, which [`Output::CutReached`] causes within this time.
const ANCHOR_GRACE_MS: u64 = 1_000;
/// Far below that of a real validator, so that most restarts begin at a checkpoint.
const INDEX_CHECKPOINT_ENTRY_COUNT: usize = 4;

/// Which half of a fork a process serves. Outside a fork, all are on the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Branch {
    First,
    Second,
}

/// A validator's key, and one of the two processes that may hold it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct InstanceId {
    pub log: LogId,
    pub number: ValidatorId,
    pub is_twin: bool,
}

pub(crate) enum Input {
    Timeout,
    /// A message on a connection that the principal has authenticated.
    Client(ConnectionId, PrincipalId, ClientMessage),
    Peer(ValidatorId, PeerMessage),
    PeerConnection(ValidatorId, bool),
    Gateway(NodeId, FromGateway),
    SourceReply(LogId, CopyKind, SourceId, Option<SourceReply>),
    JobDue(Job<LogWriter>),
    WalSynced {
        sync_id: SyncId,
        record_count: u64,
    },
    LogSyncDue(LogId),
}

pub(crate) enum Output {
    /// `None`: to every peer.
    Send(Option<ValidatorId>, PeerMessage),
    /// `None`: to every gateway.
    SendToGateway(Option<NodeId>, ToGateway),
    Client(ConnectionId, ServerMessage),
    SourceRequest(LogId, CopyKind, SourceId, LogRequest),
    /// A job for the copy of another center's log, or of a later epoch. It may be suspended while that log is unchanged.
    CopyJob(Job<LogWriter>),
    /// An input for this process, after a delay in milliseconds.
    Delayed(u64, Input),
    /// Consensus has started or stopped, which opens or closes the connections to the peers.
    ConsensusChanged,
    /// The connection to this peer was silent for too long.
    Disconnected(ValidatorId),
    Repaired,
    /// The log has a new receipt, or the root a new record of it.
    LogChanged(LogId),
    /// The status of an entry of the validator's own log may have changed.
    ProverChanged,
    /// An anchor is due, and the log needs the entries up to now.
    CutReached,
}

pub(crate) type Disk = BTreeMap<LogId, Arc<Mutex<LogFiles>>>;

fn create_files(options: &SimulationOptions) -> Arc<Mutex<LogFiles>> {
    Arc::new(Mutex::new(LogFiles::create_empty(options.entries_per_s)))
}

pub(crate) fn create_backup(disk: &Disk) -> Disk {
    disk.iter().map(|(log, files)| (*log, Arc::new(Mutex::new(files.lock().create_backup())))).collect()
}

struct PendingRead {
    connection: ConnectionId,
    request_id: u64,
    read: ClientRead,
    has_query: bool,
}

struct Process {
    node: ValidatorNode<LogWriter, ConnectionId>,
    config: Arc<NodeConfig>,
    view: Option<Arc<NodeView<SharedLog>>>,
    reads: BTreeMap<u64, PendingRead>,
    announced_deadline: Option<MissionTime>,
    idle_timeout_count: u64,
    /// The log, client and sequence number of each submission so far.
    submissions: BTreeSet<(LogId, PrincipalId, u64)>,
    connected_peers: BTreeSet<ValidatorId>,
    /// The original records of each span that is reported as damaged.
    damaged_records: BTreeMap<LogId, Vec<LogRecord>>,
}

pub(crate) struct Validator {
    pub id: InstanceId,
    pub key: Ed25519PublicKey,
    pub branch: Branch,
    /// A faulty validator ignores evidence and keeps its findings to itself, so it goes on certifying its branch.
    pub is_faulty: bool,
    /// Only clients reach the process. Its other connections stay open and lose every message.
    pub is_isolated: bool,
    /// The machine and its disk no longer exist.
    pub is_destroyed: bool,
    pub timer: Timer,
    /// Messages, jobs and syncs of an earlier start are dropped.
    pub start_count: u32,
    pub disk: Disk,
    process: Option<Process>,
}

impl Validator {
    pub fn new(context: &Context, id: InstanceId, disk: Disk) -> Self {
        let key = context.keys.create_signer(KeyOwner::Validator(id.log, id.number)).get_ed25519_key();
        let branch = Branch::First;
        let timer = Timer::default();
        Self {
            id,
            key,
            branch,
            is_faulty: false,
            is_isolated: false,
            is_destroyed: false,
            timer,
            start_count: 0,
            disk,
            process: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn get_node(&self) -> Option<&ValidatorNode<LogWriter, ConnectionId>> {
        Some(&self.process.as_ref()?.node)
    }

    pub fn get_view(&self) -> Option<&Arc<NodeView<SharedLog>>> {
        self.process.as_ref()?.view.as_ref()
    }

    /// Returns the state of the log whose key the running validator has.
    pub fn get_epoch(&self) -> Option<&Arc<EpochView<SharedLog>>> {
        self.get_view()?.copies.get(&self.id.log)
    }

    /// Lists the stored branches of that log, the active one last.
    pub fn list_branches(&self) -> Vec<SharedLog> {
        self.disk.get(&self.id.log).map(|files| files.lock().branches.clone()).unwrap_or_default()
    }

    pub fn cut_power(&mut self, context: &mut Context) {
        self.process = None;
        self.disk.values().for_each(|files| files.lock().lose_unsynced_writes(context));
    }

    /// The process starts from genesis, and learns of a later epoch from its disk or a gateway.
    pub fn start_process(&mut self, context: &Context, options: &SimulationOptions) {
        let InstanceId { log, number, .. } = self.id;
        let genesis = Arc::new(context.keys.genesis.create_snapshot());
        let signer = context.keys.create_signer(KeyOwner::Validator(log, number));
        let own_files = self.disk.entry(log).or_insert_with(|| create_files(options));
        let config = Arc::new(NodeConfig {
            center: log.center,
            number,
            peers: (1..=orbital_scenario::VALIDATOR_COUNT).map(ValidatorId).filter(|peer| *peer != number).collect(),
            identities: vec![ValidatorKey { signer, note_keys: None }],
            verifier: context.keys.create_verifier(),
            limits: match options.disseminates_submissions {
                true => Limits { max_small_weight: 0, ..Limits::default() },
                false => Limits::default(),
            },
            heartbeat_interval: options.heartbeat_interval_ms.map(Duration::from_millis),
            progress_delay: Duration::ZERO,
            anchor_grace_ms: ANCHOR_GRACE_MS,
            mirrored_centers: options.has_mirrors.then(Vec::new),
            clock_speed: 1.0,
            index_checkpoint_entry_count: INDEX_CHECKPOINT_ENTRY_COUNT,
            endorsement_store: Arc::new(EndorsementFile(own_files.clone())),
        });
        let node = ValidatorNode::new(config.clone(), genesis, read_clocks(context, log.center));
        self.process = Some(Process {
            node,
            config,
            view: None,
            reads: BTreeMap::new(),
            announced_deadline: None,
            idle_timeout_count: 0,
            submissions: BTreeSet::new(),
            connected_peers: BTreeSet::new(),
            damaged_records: BTreeMap::new(),
        });
        self.start_count += 1;
    }

    /// Returns the true time of the next [`Input::Timeout`].
    pub fn get_deadline(&self, context: &Context) -> Option<MissionTime> {
        let process = self.process.as_ref()?;
        let deadline = process.node.get_deadline();
        let slack_ms = process.idle_timeout_count.saturating_sub(PUNCTUAL_TIMEOUT_COUNT) * 1_000;
        let earliest = context.now.add_ms(slack_ms.min(MAX_TIMER_SLACK_MS));
        let monotonic_deadline = deadline.monotonic_time.map(|time| earliest.max(convert_monotonic_time(time)));
        let read_deadlines = process.reads.values().filter_map(|pending| pending.read.get_deadline());
        let anchor_deadline = deadline.mission_time.map(|time| {
            let lead_ms = if process.announced_deadline == Some(time) { 0 } else { ANCHOR_GRACE_MS };
            context.convert_local_time(self.id.log.center, MissionTime(time.0 - lead_ms))
        });
        read_deadlines.map(convert_monotonic_time).chain(monotonic_deadline).chain(anchor_deadline).min()
    }

    /// Fails only on an error that no input may cause.
    pub fn handle_input(
        &mut self,
        context: &mut Context,
        options: &SimulationOptions,
        input: Input,
    ) -> anyhow::Result<Vec<Output>> {
        if self.is_faulty && input.is_evidence() {
            return Ok(Vec::new());
        }
        let Some(process) = self.process.as_mut() else { return Ok(Vec::new()) };
        let clocks = read_clocks(context, self.id.log.center);
        process.node.set_time(clocks);
        let mut step =
            Step { context, options, clocks, own_log: self.id.log, disk: &mut self.disk, process, outputs: Vec::new() };
        step.apply_input(input);
        loop {
            step.poll_reads();
            let effects = step.process.node.poll_effects();
            if effects.is_empty() {
                return Ok(step.outputs);
            }
            step.apply_effects(effects)?;
        }
    }
}

impl Input {
    fn is_evidence(&self) -> bool {
        matches!(
            self,
            Self::Gateway(
                _,
                FromGateway::Evidence(_) | FromGateway::Certificate(_) | FromGateway::Endorser(ToEndorser::Evidence(_))
            ) | Self::Peer(_, PeerMessage::Finality(orbital_finality::PeerMessage::Evidence(_)))
                | Self::Client(
                    _,
                    _,
                    ClientMessage::Request { request: Request::ReportCertificate(_) | Request::ReportEvidence(_), .. }
                )
        )
    }
}

/// One input of a process, and all that follows from it at the same time.
struct Step<'a> {
    context: &'a mut Context,
    options: &'a SimulationOptions,
    clocks: Clocks,
    own_log: LogId,
    disk: &'a mut Disk,
    process: &'a mut Process,
    outputs: Vec<Output>,
}

impl Step<'_> {
    fn apply_input(&mut self, input: Input) {
        let Process { node, idle_timeout_count, submissions, connected_peers, announced_deadline, .. } =
            &mut *self.process;
        let log = self.own_log;
        let is_change = match &input {
            Input::Client(_, client, ClientMessage::Submit(signed)) => {
                submissions.insert((signed.submission.log, *client, signed.submission.sequence))
            }
            Input::PeerConnection(peer, true) => {
                connected_peers.insert(*peer);
                true
            }
            Input::PeerConnection(peer, false) => connected_peers.remove(peer),
            Input::SourceReply(..) => true,
            _ => false,
        };
        if is_change {
            *idle_timeout_count = 0;
        }
        match input {
            Input::Timeout => {
                *idle_timeout_count += 1;
                let deadline = node.get_deadline().mission_time;
                if deadline != *announced_deadline
                    && deadline.is_some_and(|time| time <= self.clocks.mission_time.add_ms(ANCHOR_GRACE_MS))
                {
                    *announced_deadline = deadline;
                    self.outputs.push(Output::CutReached);
                }
            }
            Input::Client(connection, client, message) => self.handle_client_message(connection, client, message),
            Input::Peer(peer, message) => node.handle_peer_message(log, peer, message),
            Input::PeerConnection(peer, true) => node.handle_peer_connected(log, peer, None).unwrap_or_default(),
            Input::PeerConnection(peer, false) => node.handle_peer_disconnected(log, peer),
            Input::Gateway(gateway, message) => node.handle_gateway_message(gateway, message),
            Input::SourceReply(log, kind, source, reply) => node.handle_source_reply(log, kind, source, reply),
            Input::JobDue(job) => node.handle_job_result(job.run_job()),
            Input::WalSynced { sync_id, record_count } => {
                let mut files = self.disk[&log].lock();
                files.synced_record_count = files.synced_record_count.max(record_count);
                node.handle_wal_synced(log, Some(sync_id), files.wal.len() > MAX_WAL_RECORD_COUNT);
            }
            Input::LogSyncDue(log) => {
                node.handle_log_synced(log, self.disk[&log].lock().sync_log());
                let probability = self.options.log_damage_probability;
                if probability > 0.0 && self.context.random.random_bool(probability) {
                    self.report_damage(log);
                }
            }
        }
    }

    /// Reports a random span as the scrubber would. Reads of it go on to succeed.
    fn report_damage(&mut self, log: LogId) {
        let branch = self.disk[&log].lock().get_active_branch().clone();
        if branch.get_size() == 0 || self.process.damaged_records.contains_key(&log) {
            return;
        }
        let index = self.context.random.random_range(0..branch.get_size());
        let records = branch.read_chunk_records(index, DAMAGED_SPAN_BYTES).expect("memory is readable");
        let Some((first, last)) = records.first().zip(records.last()) else { return };
        let start = CompactRange::read(&branch, 0, first.first_index).expect("the log holds the span");
        let end = Checkpoint::read(&branch, log, last.get_indexes().end).expect("the log holds the span");
        self.process.node.handle_damage(start, end);
        self.process.damaged_records.insert(log, records);
    }

    /// Like the process, which listens only then, it ignores clients until its stored logs are open.
    fn handle_client_message(&mut self, connection: ConnectionId, client: PrincipalId, message: ClientMessage) {
        let Process { node, view: Some(view), reads, .. } = self.process else { return };
        let (request_id, read) = match message {
            ClientMessage::Request { id, request } => (id, ClientRead::new(None, request)),
            ClientMessage::MirrorRequest { id, log, request } => (id, ClientRead::new(Some(log), request)),
            ClientMessage::Submit(signed) => {
                return match view.check_submission(client, &signed) {
                    Ok(()) => node.handle_submission(connection, SharedSubmission::new(signed)),
                    Err(refusal) => self.send_reply(connection, SubmissionReply::create_refusal(&signed, refusal)),
                };
            }
        };
        let number = reads.last_key_value().map_or(0, |(number, _)| number + 1);
        reads.insert(number, PendingRead { connection, request_id, read, has_query: false });
    }

    fn send_reply(&mut self, connection: ConnectionId, reply: SubmissionReply) {
        let view = self.process.view.as_ref().expect("the submission met a view");
        let mut encoder = AnswerEncoder::default();
        encoder.add_answer(match reply {
            SubmissionReply::Answer(answer) => answer,
            SubmissionReply::Lookup(submission) => view.find_commit(&submission),
        });
        self.outputs.extend(encoder.take_messages(view).map(|message| Output::Client(connection, message)));
    }

    fn poll_reads(&mut self) {
        let Process { node, view: Some(view), reads, .. } = self.process else { return };
        'reads: for (number, mut pending) in std::mem::take(reads) {
            while !pending.has_query {
                match pending.read.poll_effects(self.clocks, view) {
                    ReadEffects { answer: Some(result), .. } => {
                        let response = ServerMessage::Response { id: pending.request_id, result };
                        self.outputs.push(Output::Client(pending.connection, response));
                        continue 'reads;
                    }
                    ReadEffects { job: Some(job), .. } => pending.read.handle_result(job.run_job()),
                    ReadEffects { query: Some(query), .. } => {
                        pending.has_query = true;
                        node.handle_query(number, query);
                    }
                    ReadEffects { lease_request, .. } => {
                        lease_request.into_iter().for_each(|(log, time)| node.handle_lease_request(log, time));
                        break;
                    }
                }
            }
            reads.insert(number, pending);
        }
    }

    fn apply_effects(&mut self, effects: Effects<LogWriter, ConnectionId>) -> anyhow::Result<()> {
        effects.view.into_iter().for_each(|view| self.publish_view(view));
        for (log, effect) in effects.log_effects {
            self.apply_log_effect(log, effect)?;
        }
        let messages = effects.gateway_messages.into_iter();
        self.outputs.extend(messages.map(|(gateway, message)| Output::SendToGateway(gateway, message)));
        effects.replies.into_iter().for_each(|(connection, reply)| self.send_reply(connection, reply));
        for (number, result) in effects.query_results {
            let pending = self.process.reads.get_mut(&number).expect("a read outlives its query");
            pending.has_query = false;
            pending.read.handle_result(result);
        }
        for job in effects.jobs {
            if let JobKind::Transfer(log) | JobKind::Control(log) = job.get_kind()
                && (log.center != self.own_log.center || log.epoch > self.own_log.epoch)
            {
                self.outputs.push(Output::CopyJob(job));
                continue;
            }
            match self.context.random.random_range(0..=self.options.validator_jitter_ms) {
                0 => self.process.node.handle_job_result(job.run_job()),
                delay_ms => self.outputs.push(Output::Delayed(delay_ms, Input::JobDue(job))),
            }
        }
        effects.failure.map_or(Ok(()), |failure| Err(failure.into()))
    }

    fn publish_view(&mut self, view: Arc<NodeView<SharedLog>>) {
        for (&log, epoch) in &view.copies {
            let previous = self.disk[&log].lock().published_view.replace(epoch.clone());
            let Some(previous) = previous.filter(|previous| !Arc::ptr_eq(previous, epoch)) else { continue };
            let has_new_prover = !Arc::ptr_eq(&previous.prover, &epoch.prover);
            let get_sizes =
                |epoch: &EpochView<_>| (epoch.active_branch.get_certified_size(), epoch.get_matching_size());
            let has_changed = get_sizes(&previous) != get_sizes(epoch)
                || (has_new_prover && previous.prover.get_record().record != epoch.prover.get_record().record);
            if has_changed {
                self.process.idle_timeout_count = 0;
                self.outputs.push(Output::LogChanged(log));
            }
            if has_changed || has_new_prover {
                self.outputs.push(Output::Delayed(LOG_SYNC_INTERVAL_MS, Input::LogSyncDue(log)));
            }
            if log == self.own_log && (has_new_prover || previous.get_matching_size() != epoch.get_matching_size()) {
                self.outputs.push(Output::ProverChanged);
            }
        }
        self.process.view = Some(view);
    }

    fn apply_log_effect(&mut self, log: LogId, effect: LogEffect) -> anyhow::Result<()> {
        let Process { node, config, view, .. } = self.process;
        let files = self.disk.entry(log).or_insert_with(|| create_files(self.options));
        match effect {
            LogEffect::Open(CopyKind::Full) => {
                node.handle_log_opened(LogWriter::open_log(&config.verifier, log, files)?)
            }
            LogEffect::StartConsensus => {
                let records = files.lock().wal.clone();
                node.handle_wal_opened(log, records, self.context.random.random());
                self.outputs.push(Output::ConsensusChanged);
            }
            LogEffect::StopConsensus => {
                let is_closed =
                    view.as_ref().is_some_and(|view| view.snapshot.state.get_active_validators(log).is_none());
                anyhow::ensure!(
                    is_closed || self.context.scenario.does_center_fork(log.center),
                    "consensus of {log} stopped"
                );
                self.outputs.push(Output::ConsensusChanged);
            }
            LogEffect::Send(peer, message) => self.outputs.push(Output::Send(peer, message)),
            LogEffect::AppendWal(record) => {
                let mut files = files.lock();
                files.wal.push(record);
                files.appended_record_count += 1;
            }
            LogEffect::SyncWal(sync_id) => {
                let record_count = files.lock().appended_record_count;
                self.outputs.push(Output::Delayed(SYNC_DELAY_MS, Input::WalSynced { sync_id, record_count }));
            }
            LogEffect::ReplaceWal { records, .. } => {
                let mut files = files.lock();
                files.sync_log();
                files.wal = records;
                files.synced_record_count = files.appended_record_count;
            }
            LogEffect::SyncLog => self.outputs.push(Output::Delayed(SYNC_DELAY_MS, Input::LogSyncDue(log))),
            LogEffect::RequestSource(kind, source, request) => {
                self.outputs.push(Output::SourceRequest(log, kind, source, request))
            }
            LogEffect::Open(CopyKind::ControlEntries) => {
                node.handle_control_store_opened(log, Arc::new(MemoryControlStore::new(config.verifier.clone())))
            }
            LogEffect::CloseSources(_) => {}
            LogEffect::FindSnapshot => node.handle_snapshot(log, None),
            LogEffect::Disconnect(peer) => self.outputs.push(Output::Disconnected(peer)),
            LogEffect::Repair(records) => {
                let expected = self.process.damaged_records.remove(&log);
                anyhow::ensure!(Some(records) == expected, "the repair of {log} differs from the original records");
                self.outputs.push(Output::Repaired);
            }
        }
        Ok(())
    }
}

/// Wall time in the simulation is the true mission time.
fn read_clocks(context: &Context, center: NodeId) -> Clocks {
    let wall_time = Duration::from_millis(context.now.0);
    Clocks { monotonic_time: wall_time, lease_time: wall_time, mission_time: context.get_local_time(center) }
}

pub(super) fn convert_monotonic_time(time: Duration) -> MissionTime {
    MissionTime(time.as_nanos().div_ceil(1_000_000) as u64)
}
