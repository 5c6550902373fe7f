//! Drives one [`Replicator`] on its own thread, which verifies and stores what the sources send.

use super::{SourceLinks, decode_reply};
use crate::{
    epoch::{Epoch, FinalityInput},
    node::Node,
};
use anyhow::{Context, ensure};
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use orbital_merkle::CompactRange;
use orbital_net::PeerKey;
use orbital_protocol::{Checkpoint, CheckpointCertificate, EpochRecord, RootSnapshot, ValidatorId};
use orbital_transfer::*;
use parking_lot::Mutex;
use std::{
    sync::Arc,
    thread::JoinHandle,
    time::{Duration, Instant},
};
use tokio::sync::watch;

const LOG_WRITE_BYTES: u64 = 256 << 10;
const LOG_SYNC_BYTES: u64 = 16 << 20;
/// A peer may learn the ruling, or fetch the winner, a little later. That is no reason for an alert.
const ALERT_DELAY: Duration = Duration::from_secs(1);
const ALERT_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) enum TransferInput {
    /// The root head or the matching head has changed.
    Wake,
    Reply(SourceId, Option<(PeerKey, Bytes)>),
    /// Fetch the records that extend `start` to `end`. It replaces an unfinished repair.
    Repair {
        start: CompactRange,
        end: Checkpoint,
        reply: Sender<Vec<LogRecord>>,
    },
    Stop,
}

pub(crate) struct TransferHandle {
    /// Holds at most one reply per source, and one wake-up per root head.
    inputs: Sender<TransferInput>,
    /// The root's record under which the log has had all that its sources offered.
    pub settled_record: watch::Sender<Option<EpochRecord>>,
    /// The result of [`Replicator::compute_lag`], with its time.
    lag: Mutex<(Duration, Instant)>,
}

impl TransferHandle {
    pub fn new() -> (Self, Receiver<TransferInput>) {
        let (inputs, receiver) = crossbeam_channel::unbounded();
        let lag = Mutex::new((Duration::ZERO, Instant::now()));
        (Self { inputs, settled_record: watch::Sender::new(None), lag }, receiver)
    }

    pub fn send_input(&self, input: TransferInput) {
        let _stopped = self.inputs.send(input);
    }

    /// A lag keeps growing while the thread is blocked.
    pub fn get_lag(&self) -> Duration {
        let (lag, measured_at) = *self.lag.lock();
        if lag.is_zero() { lag } else { lag + measured_at.elapsed() }
    }
}

/// The thread only logs storage errors: `log-sync` ends the process after a fatal one.
pub(crate) fn spawn_worker(
    node: &Arc<Node>,
    epoch: &Arc<Epoch>,
    inputs: Receiver<TransferInput>,
) -> std::io::Result<JoinHandle<()>> {
    let config = ReplicatorConfig {
        log: epoch.log,
        own_center: node.config.center,
        is_member: epoch.own_id.is_some(),
        has_orphaned_branch: !epoch.orphaned_branches.read().is_empty(),
        verifier: node.verifier.clone(),
    };
    let mut worker = Worker {
        machine: Replicator::new(config, epoch.get_prover().get_knowledge().snapshot.clone()),
        links: SourceLinks::new(node.clone(), epoch.log),
        node: node.clone(),
        epoch: epoch.clone(),
        started_at: Instant::now(),
        repair_reply: None,
        is_ruling_durable: false,
        alert_at: None,
        has_write_failed: false,
    };
    node.spawn_thread("transfer", move || {
        worker.epoch.lower_mirror_priority();
        worker.process_inputs(&inputs);
        Ok(())
    })
}

struct Worker {
    node: Arc<Node>,
    epoch: Arc<Epoch>,
    machine: Replicator,
    links: Arc<SourceLinks>,
    /// The origin of the machine's time.
    started_at: Instant,
    repair_reply: Option<Sender<Vec<LogRecord>>>,
    is_ruling_durable: bool,
    /// When to report that the log lacks the anchor of its closed epoch.
    alert_at: Option<Duration>,
    has_write_failed: bool,
}

impl Worker {
    fn process_inputs(&mut self, inputs: &Receiver<TransferInput>) {
        let (mut input, mut record) = (Some(TransferInput::Wake), None);
        loop {
            let (now, reader) = (self.started_at.elapsed(), self.epoch.get_active_branch().reader);
            match input {
                Some(TransferInput::Wake) => {
                    let head = self.epoch.get_prover().get_knowledge().snapshot.clone();
                    record = head.state.get_record(self.epoch.log);
                    self.machine.handle_sources(self.list_sources(&head));
                    self.machine.handle_head(now, &reader, head, self.epoch.matching_head.get_size());
                }
                Some(TransferInput::Reply(source, reply)) => {
                    self.machine.handle_reply(now, &reader, source, decode_reply(source, reply));
                }
                Some(TransferInput::Repair { start, end, reply }) => {
                    self.repair_reply = Some(reply);
                    self.machine.handle_damage(now, start, end);
                }
                Some(TransferInput::Stop) => return,
                None => {}
            }
            let effects = self.machine.poll_effects(now, &reader);
            self.apply_effects(now, effects);
            self.publish_status(now, record.as_ref().expect("the first input is a wake-up"));
            input = match self.machine.get_deadline() {
                Some(deadline) => inputs.recv_deadline(self.started_at + deadline).ok(),
                None => {
                    self.links.close_connections();
                    inputs.recv().ok()
                }
            };
        }
    }

    /// A mirror asks the log's center and its own peers. A log of this center may have a mirror at any other.
    fn list_sources(&self, head: &RootSnapshot) -> Vec<SourceId> {
        let (config, registry, origin) = (&self.node.config, &head.state.registry, self.epoch.log.center);
        let mut sources: Vec<_> =
            config.validators.iter().map(|peer| SourceId { center: peer.center, number: peer.number }).collect();
        for (&center, keys) in &registry.centers {
            if registry.parameters.has_wan && center != config.center && [center, config.center].contains(&origin) {
                let validator_count = keys.epochs.last().map_or(0, |validators| validators.members.len());
                sources.extend(
                    (0..validator_count).map(|index| SourceId { center, number: ValidatorId::from_index(index) }),
                );
            }
        }
        sources
    }

    fn apply_effects(&mut self, now: Duration, effects: ReplicatorEffects) {
        let (epoch, log) = (self.epoch.clone(), self.epoch.log);
        for (source, request) in effects.requests {
            let (links, inputs) = (self.links.clone(), epoch.transfer.inputs.clone());
            self.node.runtime.spawn(async move {
                let _stopped = inputs.send(TransferInput::Reply(source, links.send_request(source, request).await));
            });
        }
        if let Some(write) = effects.write {
            let result = self.apply_write(write);
            let is_first_failure = !std::mem::replace(&mut self.has_write_failed, result.is_err());
            if let Err(error) = result {
                self.machine.handle_write_failure(now);
                if is_first_failure {
                    tracing::error!(%log, "cannot store fetched entries: {error:#}");
                }
            }
        }
        if let Some(receipt) = effects.receipt {
            epoch.finality.progress.lock().receipt = Some(receipt.clone());
            epoch.active_branch.send_modify(|branch| {
                if receipt.checkpoint.size > branch.get_certified_size() {
                    branch.receipt = Some(receipt);
                }
            });
            epoch.finality.wake_worker();
        }
        if let Some(head) = effects.matching_head {
            epoch.matching_head.adopt_head(head);
        }
        for receipt in effects.conflicting_receipts {
            let certificate = CheckpointCertificate::Receipt(Arc::unwrap_or_clone(receipt));
            epoch.finality.try_send_input(FinalityInput::Certificate(certificate));
        }
        for (source, fault) in effects.source_faults {
            log_source_fault(log, source, &fault);
        }
        if let Some(error) = effects.local_error {
            tracing::warn!(%log, %error, "cannot read the log for a transfer");
        }
    }

    fn apply_write(&mut self, write: LogWrite) -> anyhow::Result<()> {
        match write {
            LogWrite::Append(records) => self.append_records(&records),
            LogWrite::SetBranchAside { fork_index } => self.set_branch_aside(fork_index),
            LogWrite::Repair(records) => {
                let _canceled = self.repair_reply.take().map(|reply| reply.send(records));
                Ok(())
            }
        }
    }

    /// A member writes only after the root has closed the epoch. That ruling must be durable before the log changes, or a
    /// restart would run consensus on another branch.
    fn end_consensus(&mut self) -> anyhow::Result<()> {
        if self.epoch.own_id.is_some() && !self.is_ruling_durable {
            self.epoch.stop_consensus();
            self.epoch.log_sync.sync_epoch(&self.epoch)?;
            self.is_ruling_durable = true;
        }
        Ok(())
    }

    fn append_records(&mut self, records: &[LogRecord]) -> anyhow::Result<()> {
        self.end_consensus()?;
        let (epoch, min_free_bytes) = (&self.epoch, self.node.config.mirror.min_free_bytes);
        if let Some(free_bytes) = self.node.measure_available_disk_bytes().filter(|_| epoch.is_mirror) {
            ensure!(
                free_bytes >= min_free_bytes,
                "{free_bytes} bytes are free, and mirror.min_free_bytes is {min_free_bytes}"
            );
        }
        let mut writer = epoch.writer.lock();
        let writer = writer.as_mut().context("consensus has not returned the log's writer")?;
        if writer.get_unwritten_bytes() >= LOG_SYNC_BYTES {
            writer.get_syncer().sync_log()?;
        }
        let appended = writer.append_records(records, &[], |_verified_by_replicator| true)?;
        if writer.get_unwritten_bytes() >= LOG_WRITE_BYTES {
            epoch.log_sync.request_write();
        }
        let mut progress = epoch.finality.progress.lock();
        progress.end = Some((appended.checkpoint.size, writer.get_last_time()));
        progress.control_leaves.extend(appended.control_leaves);
        epoch.finality.wake_worker();
        Ok(())
    }

    fn set_branch_aside(&mut self, fork_index: u64) -> anyhow::Result<()> {
        self.end_consensus()?;
        let epoch = &self.epoch;
        // This write keeps the receipt that proves the losing entries.
        epoch.log_sync.sync_epoch(epoch)?;
        let (_maintenance_guard, mut writer) = (epoch.branch_lock.lock(), epoch.writer.lock());
        let writer = writer.as_mut().context("consensus has not returned the log's writer")?;
        let orphaned_count = writer.get_size() - fork_index;
        writer.set_branch_aside(fork_index)?;
        epoch.reload_branches(writer);
        tracing::warn!(log = %epoch.log, fork_index, orphaned_count, "set the losing branch aside");
        Ok(())
    }

    fn publish_status(&mut self, now: Duration, record: &EpochRecord) {
        let (handle, anchor) = (&self.epoch.transfer, record.checkpoint);
        *handle.lag.lock() = (self.machine.compute_lag(now), self.started_at + now);
        let settled_record = self.machine.is_settled().then(|| record.clone());
        if *handle.settled_record.borrow() != settled_record {
            handle.settled_record.send_replace(settled_record);
            if !record.status.is_active() {
                self.epoch.log_sync.request_sync();
            }
        }
        if record.status.is_active() || self.machine.holds_anchor() || !self.machine.is_settled() {
            self.alert_at = None;
        } else if *self.alert_at.get_or_insert(now + ALERT_DELAY) <= now {
            tracing::error!(log = %anchor.log, anchor_size = anchor.size, "anchored entries are unavailable");
            self.alert_at = Some(now + ALERT_INTERVAL);
        }
    }
}

pub(crate) fn log_source_fault(log: orbital_protocol::LogId, source: SourceId, fault: &SourceFault) {
    match fault {
        SourceFault::Unavailable => tracing::debug!(%log, %source, %fault, "rejected a response"),
        _ => tracing::warn!(%log, %source, %fault, "rejected a response"),
    }
}
