//! Drives one [`Finality`] machine on its own thread, because its BLS operations and disk reads take milliseconds.

use super::Epoch;
use crate::{consensus::PeerMessage, node::Node, spill::create_spill_storage, transfer::TransferInput};
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use orbital_finality::{BranchStatus, CommandHistory, Effect, Finality, FinalityError};
use orbital_protocol::{
    CheckpointCertificate, CommandId, ForkEvidence, Leaf, MissionTime, NodeId, Receipt, SignedGovernance, ToGateway,
    ValidatorId,
};
use orbital_storage::{EntryLog, LogReader};
use parking_lot::Mutex;
use std::{
    io,
    sync::{Arc, atomic::Ordering},
    thread::JoinHandle,
    time::Duration,
};
use tokio::sync::oneshot;

const MAX_QUEUED_INPUT_COUNT: usize = 256;
const CONTROL_PAGE_LEAF_COUNT: usize = 1024;
/// The delay after a failed read of the log, during which the scrubber can repair it.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) enum FinalityInput {
    /// The root head or the [`Progress`] has changed.
    Wake,
    Peer(ValidatorId, orbital_finality::PeerMessage),
    PeerUp(ValidatorId),
    GatewayUp(NodeId),
    Certificate(CheckpointCertificate),
    Evidence(Box<ForkEvidence>),
    Revocation(SignedGovernance),
    FindCommand(CommandId, oneshot::Sender<io::Result<CommandHistory>>),
    FindGovernance {
        skip_count: usize,
        max_count: usize,
        reply: oneshot::Sender<io::Result<Vec<u64>>>,
    },
    /// Start again on another branch, and then drop the sender.
    Restart(LogStart, Sender<()>),
    Stop,
}

/// The log at the start of a machine. Its control entries are read from the disk, later ones from [`Progress`].
pub(crate) struct LogStart {
    reader: LogReader,
    size: u64,
    last_time: MissionTime,
}

impl LogStart {
    pub fn new(writer: &EntryLog) -> Self {
        Self { reader: writer.get_reader(), size: writer.get_size(), last_time: writer.get_last_time() }
    }
}

/// The growth of the log that the machine has not seen yet.
#[derive(Default)]
pub(crate) struct Progress {
    /// The log's size and the time of its last leaf.
    pub end: Option<(u64, MissionTime)>,
    pub control_leaves: Vec<(u64, Leaf)>,
    pub receipt: Option<Arc<Receipt>>,
}

pub(crate) struct FinalityHandle {
    inputs: Sender<FinalityInput>,
    /// Update it, then call [`Self::wake_worker`]. Unlike a queue, it never blocks the appender and never loses a commit.
    pub progress: Mutex<Progress>,
}

impl FinalityHandle {
    pub(super) fn new() -> (Self, Receiver<FinalityInput>) {
        let (inputs, receiver) = crossbeam_channel::bounded(MAX_QUEUED_INPUT_COUNT);
        (Self { inputs, progress: Mutex::default() }, receiver)
    }

    /// Blocks while the queue is full.
    pub fn send_input(&self, input: FinalityInput) {
        let _stopped = self.inputs.send(input);
    }

    /// Drops `input` and returns false if the queue is full.
    pub fn try_send_input(&self, input: FinalityInput) -> bool {
        self.inputs.try_send(input).is_ok()
    }

    /// With a full queue the worker is awake already.
    pub fn wake_worker(&self) {
        self.try_send_input(FinalityInput::Wake);
    }
}

pub(super) fn spawn_worker(
    node: &Arc<Node>,
    epoch: &Arc<Epoch>,
    start: LogStart,
    inputs: Receiver<FinalityInput>,
) -> anyhow::Result<JoinHandle<()>> {
    let worker = Worker::new(node.clone(), epoch.clone(), start)?;
    Ok(node.spawn_thread("finality", move || worker.process_inputs(&inputs))?)
}

struct Worker {
    node: Arc<Node>,
    epoch: Arc<Epoch>,
    machine: Finality,
    start: LogStart,
    /// The control entries of `start` below this index have been reported. `None` once all have.
    replayed_size: Option<u64>,
}

impl Worker {
    fn new(node: Arc<Node>, epoch: Arc<Epoch>, start: LogStart) -> Result<Self, FinalityError> {
        let knowledge = epoch.get_prover().get_knowledge().clone();
        let machine = Finality::new(node.verifier.clone(), epoch.identity.keys.clone(), epoch.log, knowledge)?
            .with_spill_storage(create_spill_storage(&node));
        Ok(Self { node, epoch, machine, start, replayed_size: Some(0) })
    }

    fn process_inputs(mut self, inputs: &Receiver<FinalityInput>) -> anyhow::Result<()> {
        let mut input = FinalityInput::Wake;
        loop {
            let result = self.follow_log_and_root().and(self.handle_input(input));
            self.apply_effects();
            let timeout = match result {
                Err(FinalityError::Storage(error)) => {
                    tracing::warn!(log = %self.epoch.log, %error, "cannot read the log for anchoring");
                    Some(RETRY_INTERVAL)
                }
                other => {
                    other.unwrap_or_else(|error| tracing::debug!(%error, "ignored an invalid input"));
                    self.machine.get_deadline().map(|deadline| self.node.clock.get_wall_delay(deadline))
                }
            };
            input = match timeout.map_or_else(|| Ok(inputs.recv()?), |timeout| inputs.recv_timeout(timeout)) {
                Ok(FinalityInput::Stop) | Err(RecvTimeoutError::Disconnected) => return Ok(()),
                Ok(FinalityInput::Restart(start, _restart_signal)) => {
                    *self.epoch.finality.progress.lock() = Progress::default();
                    self = Self::new(self.node, self.epoch, start)?;
                    FinalityInput::Wake
                }
                Ok(input) => input,
                Err(RecvTimeoutError::Timeout) => FinalityInput::Wake,
            };
        }
    }

    /// The machine records each input even if it then fails to read the log, so no step is skipped after an error.
    fn follow_log_and_root(&mut self) -> Result<(), FinalityError> {
        let now = self.node.clock.get_time();
        let snapshot_result = self.machine.handle_snapshot(&self.start.reader, now, self.node.get_snapshot());
        self.replay_control_leaves(now)?;
        let view = &self.start.reader;
        let Progress { end, control_leaves, receipt } = std::mem::take(&mut *self.epoch.finality.progress.lock());
        let commit_result = end.map(|(size, time)| self.machine.handle_commit(view, now, size, time, &control_leaves));
        let receipt_result = receipt.map(|receipt| self.machine.handle_receipt(view, now, (*receipt).clone()));
        let timeout_result = self.machine.handle_timeout(view, now);
        [snapshot_result, timeout_result].into_iter().chain(commit_result).chain(receipt_result).collect()
    }

    fn replay_control_leaves(&mut self, now: MissionTime) -> Result<(), FinalityError> {
        let LogStart { reader, size, last_time } = &self.start;
        while let Some(first_index) = self.replayed_size {
            let page = reader.read_control_leaves(first_index, CONTROL_PAGE_LEAF_COUNT);
            let mut leaves =
                page.map_err(|error| FinalityError::Storage(orbital_merkle::SourceError::from(error).into()))?;
            leaves.retain(|(index, _)| index < size);
            // Each page is reported with its own end, so that the machine signs nothing before it has seen a closing entry.
            let last_leaf = leaves.last().filter(|_| leaves.len() == CONTROL_PAGE_LEAF_COUNT);
            let (end, time) = last_leaf.map_or((*size, *last_time), |(index, leaf)| (index + 1, leaf.time));
            self.replayed_size = last_leaf.map(|_| end);
            self.machine.handle_commit(reader, now, end, time, &leaves)?;
            let receipt = self.epoch.get_active_branch().receipt.filter(|receipt| receipt.checkpoint.size <= end);
            receipt.map_or(Ok(()), |receipt| self.machine.handle_receipt(reader, now, (*receipt).clone()))?;
        }
        Ok(())
    }

    fn handle_input(&mut self, input: FinalityInput) -> Result<(), FinalityError> {
        let (view, now) = (&self.start.reader, self.node.clock.get_time());
        match input {
            FinalityInput::Wake | FinalityInput::Restart(..) | FinalityInput::Stop => {}
            FinalityInput::Peer(sender, message) => self.machine.handle_peer_message(view, now, sender, message)?,
            FinalityInput::PeerUp(peer) => {
                self.machine
                    .list_peer_messages()
                    .into_iter()
                    .for_each(|message| self.send_to_peers(Some(peer), message));
            }
            FinalityInput::GatewayUp(center) => {
                let messages = self.machine.list_gateway_messages(view)?;
                messages.iter().for_each(|message| self.node.gateways.send_message(Some(center), message));
            }
            FinalityInput::Certificate(certificate) => self.machine.handle_certificate(view, certificate)?,
            FinalityInput::Evidence(evidence) => self.machine.handle_evidence(*evidence)?,
            FinalityInput::Revocation(signed) => self.machine.handle_revocation(&signed)?,
            // An incomplete history would deny a committed command.
            FinalityInput::FindCommand(..) | FinalityInput::FindGovernance { .. } if self.replayed_size.is_some() => {}
            FinalityInput::FindCommand(command, reply) => {
                let _canceled = reply.send(self.machine.get_command_history(&command).map(Option::unwrap_or_default));
            }
            FinalityInput::FindGovernance { skip_count, max_count, reply } => {
                let _canceled = reply.send(self.machine.list_governance_indexes(skip_count, max_count));
            }
        }
        Ok(())
    }

    fn apply_effects(&mut self) {
        for signed in self.machine.get_pending_operations().list_revocations() {
            if let Err(error) = self.node.adopt_revocation(signed) {
                tracing::debug!(%error, "a newer head has invalidated a pending revocation");
            }
        }
        if self.machine.get_branch_status() == BranchStatus::Matching {
            self.epoch.matching_head.adopt_head(self.machine.get_snapshot().clone());
        }
        for effect in self.machine.take_effects() {
            match effect {
                Effect::Broadcast(message) => self.send_to_peers(None, message),
                Effect::Send(recipient, message) => self.send_to_peers(Some(recipient), message),
                // A mirror does not speak for the log's center, except to expose a fork.
                Effect::SendToGateways(message)
                    if self.epoch.is_mirror && !matches!(message, ToGateway::Evidence(_)) => {}
                Effect::SendToGateways(message) => self.node.gateways.send_message(None, &message),
                Effect::ProverChanged => {
                    self.epoch.prover.send_replace(self.machine.get_prover().clone());
                    self.epoch.transfer.send_input(TransferInput::Wake);
                }
            }
        }
        self.epoch.anchored_size.store(self.machine.get_anchored_size(), Ordering::Relaxed);
        let status = self.machine.get_branch_status();
        self.epoch.branch_status.send_if_modified(|published| std::mem::replace(published, status) != status);
    }

    fn send_to_peers(&self, recipient: Option<ValidatorId>, message: orbital_finality::PeerMessage) {
        if let Some(consensus) = self.epoch.get_consensus() {
            consensus.send_to_peers(recipient, &PeerMessage::Finality(message));
        }
    }
}
