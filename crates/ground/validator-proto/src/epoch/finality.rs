//! The stage that runs one [`Finality`] machine, whose BLS operations and disk reads take milliseconds.

use super::index_checkpoints::CheckpointSchedule;
use crate::{
    BranchReader, Clocks, NodeConfig, ReadResult,
    clients::{IndexQuery, ReadOutcome, describe_storage_failure},
    job::Stage,
};
use orbital_finality::{AnchorLimit, BranchStatus, Effects, Finality, FinalityError, Prover, RootKnowledge};
use orbital_index::Index;
use orbital_merkle::MerkleError;
use orbital_protocol::{
    ledger::{MAX_LOCATION_COUNT, Refusal, Response},
    *,
};
use std::{sync::Arc, time::Duration};

const MAX_QUEUED_LEAF_COUNT: usize = 128;
const CONTROL_PAGE_LEAF_COUNT: usize = 1024;
/// The delay after a failed read of the log, during which the scrubber can repair it.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The time between two attempts to read skipped entries. Each can wait for an archive that hangs.
const REREAD_INTERVAL: Duration = Duration::from_secs(2);
/// The least time between two rebuilds of the command indexes, since a bad disk may damage each new one.
const REBUILD_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) enum FinalityInput {
    Peer(ValidatorId, orbital_finality::PeerMessage),
    PeerUp(ValidatorId),
    GatewayUp(NodeId),
    GatewayCaughtUp(NodeId),
    Certificate(CheckpointCertificate),
    OlderHead(Arc<RootSnapshot>),
    OlderAnchor(Box<RootAnchor>),
    Evidence(Box<ForkEvidence>),
    Revocation(SignedGovernance),
    Claims(NodeId, ResolutionRequest),
    FindOutcomes(Vec<(NodeId, CommandId)>),
    Query(u64, IndexQuery),
}

pub(crate) struct FinalityContext<Reader> {
    pub head: Arc<RootSnapshot>,
    pub witnessed_anchors: Arc<WitnessedAnchors>,
    pub progress: Progress<Reader>,
    pub anchor_limit: AnchorLimit,
    pub durable_size: u64,
    /// The logs that take the outcomes of this log's commands once it is closed.
    pub later_logs: Vec<(LogId, Reader)>,
}

/// The changes to the log that the stage has not seen yet. Its size is bounded.
pub(crate) struct Progress<Reader> {
    /// The branch to start again on.
    pub new_branch: Option<Reader>,
    /// The log's size and the time of its last leaf.
    pub end: Option<(u64, MissionTime)>,
    /// `None` if they must be read from the log. Such a read delays the write-ahead log on the same disk.
    pub control_leaves: Option<Vec<(u64, Leaf)>>,
    pub receipt: Option<Arc<Receipt>>,
}

impl<Reader> Default for Progress<Reader> {
    fn default() -> Self {
        Self { new_branch: None, end: None, control_leaves: Some(Vec::new()), receipt: None }
    }
}

impl<Reader> Progress<Reader> {
    pub fn add_control_leaves(&mut self, new_leaves: Option<Vec<(u64, Leaf)>>) {
        match (&mut self.control_leaves, new_leaves) {
            (Some(leaves), Some(new_leaves)) if leaves.len() + new_leaves.len() <= MAX_QUEUED_LEAF_COUNT => {
                leaves.extend(new_leaves)
            }
            _ => self.control_leaves = None,
        }
    }
}

#[derive(Default)]
pub(crate) struct FinalityOutput {
    pub peer_messages: Vec<(Option<ValidatorId>, orbital_finality::PeerMessage)>,
    pub gateway_messages: Vec<(Option<NodeId>, ToGateway)>,
    pub query_results: Vec<(u64, ReadResult)>,
    pub revocations: Vec<SignedGovernance>,
    pub new_prover: Option<Arc<Prover>>,
    pub new_cancellation_usage: Option<orbital_finality::CancellationUsage>,
    pub awaiting_cancellation_index: Option<u64>,
    /// The newest head, if the log holds its anchor.
    pub matching_head: Option<Arc<RootSnapshot>>,
    pub anchored_size: u64,
    pub due_anchor_size: u64,
    pub certified_size: u64,
    pub deadline: Option<MissionTime>,
    /// The monotonic time at which to repeat a failed read, or to write the index.
    pub retry_at: Option<Duration>,
}

/// Root-final control entries that could not be read. Anchors do not depend on them, but the command indexes do.
struct SkippedEntries {
    first_index: u64,
    reread_at: Duration,
}

pub(crate) struct FinalityStage<Reader> {
    config: Arc<NodeConfig>,
    log: LogId,
    machine: Finality,
    reader: Reader,
    /// The size of the log that `machine` knows.
    reported_size: u64,
    /// The progress that a read error has kept from `machine`.
    unreported: Progress<Reader>,
    /// The newest values of [`Progress`], for a new machine on the same branch.
    end: Option<(u64, MissionTime)>,
    receipt: Option<Arc<Receipt>>,
    skipped: Option<SkippedEntries>,
    index: Index,
    /// Whether `machine` has taken `index`. That reads the disk, so it waits for the first job.
    has_restored_index: bool,
    checkpoints: CheckpointSchedule,
    rebuild_allowed_at: Duration,
    output: FinalityOutput,
}

impl<Reader: BranchReader> FinalityStage<Reader> {
    pub fn new(config: Arc<NodeConfig>, log: LogId, knowledge: RootKnowledge, reader: Reader, index: Index) -> Self {
        let identity_index = config.find_member(&knowledge.snapshot, log).map_or(0, |(_, index)| index);
        let signer = config.identities[identity_index].signer.clone();
        let machine = Finality::new(config.verifier.clone(), signer, log, knowledge).expect("the head names the log");
        Self {
            config,
            log,
            machine,
            reader,
            reported_size: 0,
            unreported: Progress::default(),
            end: None,
            receipt: None,
            skipped: None,
            index,
            has_restored_index: false,
            checkpoints: CheckpointSchedule::default(),
            rebuild_allowed_at: Duration::ZERO,
            output: FinalityOutput::default(),
        }
    }

    fn add_progress(&mut self, Progress { new_branch, end, control_leaves, receipt }: Progress<Reader>) {
        if let Some(reader) = new_branch {
            self.restart_machine(reader);
        }
        self.end = end.or(self.end);
        self.unreported.end = end.or(self.unreported.end);
        self.unreported.add_control_leaves(control_leaves);
        if receipt.is_some() {
            self.receipt = receipt.clone();
            self.unreported.receipt = receipt;
        }
    }

    fn restart_machine(&mut self, reader: Reader) {
        let knowledge = self.machine.get_prover().get_knowledge().clone();
        // The tables have rows beyond their checkpoint.
        self.index.clear_tables();
        let stage = Self::new(self.config.clone(), self.log, knowledge, reader, self.index.clone());
        let previous = std::mem::replace(self, stage);
        self.machine.inherit_certificates(previous.machine);
    }

    /// Starts again from index 0 once the first skipped entries can be read.
    fn reread_skipped_entries(&mut self, now: Duration) {
        let Some(skipped) = self.skipped.as_mut().filter(|skipped| skipped.reread_at <= now) else { return };
        skipped.reread_at = now + REREAD_INTERVAL;
        // The stage anchors nothing and follows no head while it reads, so it must not wait for an archive.
        if self.reader.lacks_pinned_pages() {
            return;
        }
        let first_index = skipped.first_index;
        if let Err(error) = self.reader.read_control_leaves(first_index, CONTROL_PAGE_LEAF_COUNT) {
            return tracing::warn!(log = %self.log, first_index, %error, "sending no command until the control entries can be read");
        }
        let new_branch = Some(self.reader.clone());
        self.add_progress(Progress { new_branch, end: self.end, control_leaves: None, receipt: self.receipt.clone() });
    }

    /// Reads the new control entries from the log in pages, so that a flood of them needs no queue.
    fn report_progress(&mut self, clocks: Clocks, durable_size: u64) -> Result<(), FinalityError> {
        let now = clocks.mission_time;
        let anchor_size = self.machine.get_prover().get_record().record.checkpoint.size;
        while let Some((size, last_time)) = self.unreported.end {
            if !std::mem::replace(&mut self.has_restored_index, true) {
                self.reported_size = self.machine.restore_checkpoint(&self.reader, now, size, self.index.clone());
                tracing::debug!(log = %self.log, start_index = self.reported_size, "indexing the control entries");
            }
            let mut leaves = self.unreported.control_leaves.as_mut().map(std::mem::take).unwrap_or_default();
            if self.unreported.control_leaves.is_none() {
                let page = self.reader.read_control_leaves(self.reported_size, CONTROL_PAGE_LEAF_COUNT);
                if page.is_err() && (self.reported_size + 1..=size).contains(&anchor_size) {
                    let reread_at = clocks.monotonic_time + RETRY_INTERVAL;
                    self.skipped.get_or_insert(SkippedEntries { first_index: self.reported_size, reread_at });
                    self.reported_size = anchor_size;
                    continue;
                }
                leaves = page.map_err(MerkleError::from)?;
                leaves.retain(|(index, _)| *index < size);
            }
            // Each page is reported with its own end, so that the machine signs nothing before it has seen a closing entry.
            let last_leaf = leaves.get(CONTROL_PAGE_LEAF_COUNT - 1);
            let (end, time) = last_leaf.map_or((size, last_time), |(index, leaf)| (index + 1, leaf.time));
            if last_leaf.is_none() {
                self.unreported.end = None;
                self.unreported.control_leaves = Some(Vec::new());
            }
            assert!(
                end >= self.reported_size,
                "{} shrank from {} to {end} on one branch",
                self.log,
                self.reported_size
            );
            self.reported_size = end;
            self.checkpoints.entry_count += leaves.len();
            self.machine.handle_commit(&self.reader, now, end, time, &leaves)?;
            if self.unreported.end.is_some() {
                self.update_checkpoint(clocks.monotonic_time, durable_size)?;
            }
        }
        let Some(receipt) = self.unreported.receipt.take() else { return Ok(()) };
        self.machine.handle_receipt(&self.reader, now, Arc::unwrap_or_clone(receipt))
    }

    fn handle_input(&mut self, now: MissionTime, input: FinalityInput) -> Result<(), FinalityError> {
        match input {
            FinalityInput::Peer(sender, message) => {
                self.machine.handle_peer_message(&self.reader, now, sender, message)?
            }
            FinalityInput::PeerUp(peer) => {
                let messages = self.machine.list_peer_messages().into_iter();
                self.output.peer_messages.extend(messages.map(|message| (Some(peer), message)));
            }
            FinalityInput::GatewayUp(center) if self.is_mirror() && center != self.config.center => {
                self.send_to_gateways(Some(center), self.machine.get_pending_evidence().map(ToGateway::Evidence));
            }
            FinalityInput::GatewayUp(center) => {
                self.send_to_gateways(Some(center), self.machine.list_gateway_messages(&self.reader)?);
            }
            FinalityInput::GatewayCaughtUp(center) => {
                let messages = self.machine.list_head_dependent_messages(&self.reader)?.into_iter();
                self.output.gateway_messages.extend(messages.map(|message| (Some(center), message)));
            }
            FinalityInput::Claims(center, request) => {
                let messages = self.machine.answer_claims(&self.reader, &request)?.into_iter();
                self.output.gateway_messages.extend(messages.map(|message| (Some(center), message)));
            }
            FinalityInput::FindOutcomes(commands) => {
                let messages = self.machine.prove_terminal_outcomes(&self.reader, &commands).into_iter();
                self.output.gateway_messages.extend(messages.map(|message| (Some(self.config.center), message)));
            }
            FinalityInput::Certificate(certificate) => self.machine.handle_certificate(&self.reader, certificate)?,
            FinalityInput::OlderHead(head) => self.machine.handle_older_head(&self.reader, now, &head)?,
            FinalityInput::OlderAnchor(anchor) => self.machine.adopt_matching_anchor(&self.reader, now, &anchor)?,
            FinalityInput::Evidence(evidence) => self.machine.handle_evidence(*evidence)?,
            FinalityInput::Revocation(signed) => self.machine.handle_revocation(&signed)?,
            FinalityInput::Query(query_id, query) => {
                self.output.query_results.push((query_id, ReadResult(self.read_index(query))));
            }
        }
        Ok(())
    }

    fn read_index(&self, query: IndexQuery) -> Result<ReadOutcome, Refusal> {
        // An incomplete history would deny a committed command.
        if self.unreported.control_leaves.is_none() || self.skipped.is_some() {
            return Err(Refusal::NotReady);
        }
        let result = match query {
            IndexQuery::Command(command) => {
                let history = self.machine.get_command_history(&command).map(Option::unwrap_or_default);
                history.map(|history| {
                    let has_command = !history.command_indexes.is_empty();
                    ReadOutcome::Indexes(self.log, history.list_indexes(), has_command)
                })
            }
            IndexQuery::Governance { skip_count } => {
                let indexes = self.machine.list_governance_indexes(skip_count as usize, MAX_LOCATION_COUNT as usize);
                indexes.map(|indexes| ReadOutcome::Indexes(self.log, indexes, false))
            }
            IndexQuery::Overlaps(query) => self
                .machine
                .list_overlapping_indexes(query)
                .map(|indexes| ReadOutcome::Indexes(self.log, indexes, false)),
            IndexQuery::Orders(selection) => {
                let orders = self.machine.list_indexed_orders(selection);
                orders.map(|orders| ReadOutcome::Response(Response::IndexedOrders(orders)))
            }
        };
        result.map_err(describe_storage_failure)
    }

    fn repair_indexes(&mut self, clocks: Clocks) -> Result<(), FinalityError> {
        if !self.index.is_damaged() || clocks.monotonic_time < self.rebuild_allowed_at {
            return Ok(());
        }
        self.rebuild_allowed_at = clocks.monotonic_time + REBUILD_INTERVAL;
        tracing::warn!(log = %self.log, "rebuilding the damaged command index");
        self.checkpoints = CheckpointSchedule::default();
        self.checkpoints.entry_count = self.config.index_checkpoint_entry_count;
        let read_leaves = |from_index| Ok(self.reader.read_control_leaves(from_index, CONTROL_PAGE_LEAF_COUNT)?);
        self.machine.rebuild_indexes(&self.reader, clocks.mission_time, read_leaves)
    }

    fn is_index_complete(&self) -> bool {
        self.skipped.is_none() && !self.index.is_damaged()
    }

    fn update_checkpoint(&mut self, now: Duration, durable_size: u64) -> Result<(), FinalityError> {
        self.checkpoints.persist_checkpoint(&self.index, durable_size);
        if self.is_index_complete() && self.checkpoints.is_due(now, self.config.index_checkpoint_entry_count) {
            self.machine.create_checkpoint(&self.reader)?;
            self.checkpoints.record_checkpoint(now, self.reported_size, self.machine.count_open_commands());
            self.checkpoints.persist_checkpoint(&self.index, durable_size);
        }
        Ok(())
    }

    /// Returns the time at which the index needs a job.
    fn get_index_deadline(&self, now: Duration) -> Option<Duration> {
        if self.index.is_damaged() {
            return Some(self.rebuild_allowed_at);
        }
        self.checkpoints.get_deadline(now, self.config.index_checkpoint_entry_count).filter(|_| self.skipped.is_none())
    }

    /// After a read error, a command is delivered again, and its target does not run it twice.
    fn follow_later_logs(&mut self, now: MissionTime, later_logs: &[(LogId, Reader)]) {
        for (later_log, reader) in later_logs {
            if [self.log.center, self.config.center].contains(&later_log.center) {
                self.machine.set_later_log_size(*later_log, reader.get_size());
            }
            let read_leaves = |from_index| Ok(reader.read_control_leaves(from_index, CONTROL_PAGE_LEAF_COUNT)?);
            if let Err(error) = self.machine.follow_later_log(now, *later_log, read_leaves) {
                tracing::warn!(log = %self.log, %later_log, %error, "cannot read the outcomes of a closed log's commands");
            }
        }
    }

    fn is_mirror(&self) -> bool {
        self.log.center != self.config.center
    }

    /// A mirror does not speak for the log's center. It exposes a fork, and gives its own gateway the commands and the
    /// signed governance operations, which prove themselves, so that they are delivered while their center is down.
    fn send_to_gateways(&mut self, recipient: Option<NodeId>, messages: impl IntoIterator<Item = ToGateway>) {
        for message in messages {
            let recipient = match message {
                _ if !self.is_mirror() => recipient,
                ToGateway::Evidence(_) => recipient,
                ToGateway::Command(_) => Some(self.config.center),
                ToGateway::Governance(ref signed) if !signed.signatures.is_empty() => Some(self.config.center),
                _ => continue,
            };
            self.output.gateway_messages.push((recipient, message));
        }
    }

    fn take_output(&mut self) -> FinalityOutput {
        let Effects { peer_messages, gateway_messages, new_prover } = self.machine.poll_effects();
        self.send_to_gateways(None, gateway_messages);
        let mut output = std::mem::take(&mut self.output);
        output.peer_messages.extend(peer_messages);
        if self.skipped.is_some() {
            output.gateway_messages.retain(|(_, message)| !depends_on_earlier_entries(message));
        }
        let reread_at = self.skipped.as_ref().map(|skipped| skipped.reread_at);
        let is_matching = self.machine.get_branch_status() == BranchStatus::Matching;
        FinalityOutput {
            new_prover,
            awaiting_cancellation_index: self.machine.find_awaiting_cancellation(&self.reader),
            new_cancellation_usage: self.machine.poll_cancellation_usage(),
            revocations: self.machine.get_pending_operations().list_revocations().cloned().collect(),
            matching_head: is_matching.then(|| self.machine.get_snapshot().clone()),
            anchored_size: self.machine.get_anchored_size(),
            due_anchor_size: self.machine.get_due_size(),
            certified_size: self.machine.get_certified_size(),
            deadline: if output.retry_at.is_none() { self.machine.get_deadline() } else { None },
            retry_at: output.retry_at.or(reread_at),
            ..output
        }
    }
}

/// An earlier entry can cancel a command, or withdraw a plan change.
fn depends_on_earlier_entries(message: &ToGateway) -> bool {
    match message {
        ToGateway::Command(bundle) => !bundle.get_command().is_ok_and(|command| command.order.action.is_cancellation()),
        ToGateway::PlanChange(_) => true,
        _ => false,
    }
}

impl<Reader: BranchReader> Stage for FinalityStage<Reader> {
    type Context = FinalityContext<Reader>;
    type Input = FinalityInput;
    type Output = FinalityOutput;

    /// The machine records each input even if it then fails to read the log, so no step is skipped after an error.
    fn process_inputs(
        &mut self,
        clocks: Clocks,
        FinalityContext { head, witnessed_anchors, progress, anchor_limit, durable_size, later_logs }: Self::Context,
        inputs: Vec<FinalityInput>,
    ) -> FinalityOutput {
        let now = clocks.mission_time;
        self.add_progress(progress);
        self.reread_skipped_entries(clocks.monotonic_time);
        self.machine.set_anchor_limit(anchor_limit);
        self.machine.set_durable_size(durable_size);
        let mut results = vec![
            self.machine.handle_snapshot(&self.reader, now, head),
            self.report_progress(clocks, durable_size),
            self.machine.handle_timeout(&self.reader, now),
        ];
        if let Some(anchor) = witnessed_anchors.get_anchor(self.log) {
            results.push(self.machine.handle_witnessed_anchor(&self.reader, now, anchor.clone()));
        }
        self.follow_later_logs(now, &later_logs);
        results.push(self.machine.release_withheld_commands(&self.reader, now));
        if self.machine.awaits_later_log() {
            self.output.retry_at = Some(clocks.monotonic_time + REREAD_INTERVAL);
        }
        for input in inputs {
            results.push(self.handle_input(now, input));
        }
        results.push(self.repair_indexes(clocks));
        results.push(self.update_checkpoint(clocks.monotonic_time, durable_size));
        for error in results.into_iter().filter_map(Result::err) {
            if matches!(error, FinalityError::Storage(_)) {
                tracing::warn!(log = %self.log, %error, "cannot read the log for anchoring");
                self.output.retry_at = Some(clocks.monotonic_time + RETRY_INTERVAL);
            } else {
                tracing::debug!(log = %self.log, %error, "ignored an invalid input");
            }
        }
        let output = self.take_output();
        let index_deadline = self.get_index_deadline(clocks.monotonic_time);
        FinalityOutput { retry_at: output.retry_at.into_iter().chain(index_deadline).min(), ..output }
    }
}
