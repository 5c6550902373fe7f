//! One validator process: the production [`Ledger`] and [`Finality`] machines on a disk in memory.

use crate::context::{Context, Timer};
use orbital_finality::{Finality, PeerMessage, RootKnowledge};
use orbital_fixtures::MemoryLog;
use orbital_ledger::{
    Effect, Ledger, LedgerConfig, LedgerError, LedgerLog, Limits, Reply, SharedSubmission, SyncId, WalRecord,
};
use orbital_protocol::*;
use rand::RngExt;
use std::sync::Arc;
use std::time::Duration;

/// A longer write-ahead log is replaced by a snapshot.
const MAX_WAL_RECORD_COUNT: usize = 256;
/// A validator syncs its entry log at this interval. Until then, new entries are durable in the write-ahead log only.
const LOG_SYNC_INTERVAL_MS: u64 = 2_000;
/// A ledger without a quorum retries every few seconds for hours. After this many timeouts without a submission, a
/// commit or a change of connections, each further one fires a second later than the last, up to `MAX_TIMER_SLACK_MS`.
const PUNCTUAL_TIMEOUT_COUNT: u64 = 100;
const MAX_TIMER_SLACK_MS: u64 = 600_000;
/// A busy log reaches each anchor's cut with a commit, so the finality machine's own timeout is only the fallback.
const FINALITY_GRACE_MS: u64 = 1_000;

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

#[derive(Clone)]
pub(crate) enum Message {
    Ledger(orbital_ledger::Message),
    Finality(PeerMessage),
}

pub(crate) enum Input {
    Timeout,
    Submission(super::client::SessionId, SharedSubmission),
    Peer(ValidatorId, Message),
    PeerConnection(ValidatorId, bool),
    Gateway(FromGateway),
    /// A certificate that a client shows.
    Certificate(CheckpointCertificate),
    WalSynced {
        sync_id: SyncId,
        record_count: u64,
    },
    LogSynced {
        size: u64,
    },
}

pub(crate) enum Output {
    /// `None`: to every peer.
    Send(Option<ValidatorId>, Message),
    SendToGateways(ToGateway),
    /// The input that reports the end of a sync.
    Sync(Input),
    Reply(Reply<super::client::SessionId>),
    ProverChanged,
    /// An anchor is due, and the log needs the entries up to now.
    CutReached,
}

/// What a restart finds. The log is here only while no ledger owns it.
#[derive(Clone)]
pub(crate) struct Disk {
    log: MemoryLog,
    synced_size: u64,
    last_log_sync: MissionTime,
    wal: Vec<WalRecord>,
    /// Both count from the first record ever written.
    appended_record_count: u64,
    synced_record_count: u64,
    knowledge: RootKnowledge,
    receipt: Option<Receipt>,
}

impl Disk {
    pub fn create_empty(filler_rate: u64, snapshot: Arc<RootSnapshot>) -> Self {
        Self {
            log: MemoryLog::with_filler_rate(filler_rate),
            synced_size: 0,
            last_log_sync: MissionTime::ZERO,
            wal: Vec::new(),
            appended_record_count: 0,
            synced_record_count: 0,
            knowledge: RootKnowledge::from_snapshot(snapshot),
            receipt: None,
        }
    }

    /// Keeps a random prefix of what was not synced.
    fn lose_unsynced_writes(&mut self, context: &mut Context) {
        let lost_count = context.random.random_range(0..=self.appended_record_count - self.synced_record_count);
        self.wal.truncate(self.wal.len() - lost_count as usize);
        self.synced_record_count = self.appended_record_count;
        self.log = self.log.copy_prefix(context.random.random_range(self.synced_size..=self.log.get_size()));
        self.synced_size = self.log.get_size();
        self.receipt.take_if(|receipt| receipt.checkpoint.size > self.synced_size);
    }
}

struct Process {
    /// `None` after the ledger met a block of another branch. The process still serves reads.
    ledger: Option<Ledger<MemoryLog, super::client::SessionId>>,
    finality: Finality,
    announced_deadline: Option<MissionTime>,
    fruitless_timeout_count: u64,
}

pub(crate) struct Validator {
    pub id: InstanceId,
    pub branch: Branch,
    /// A faulty validator ignores evidence and keeps its findings to itself, so it goes on certifying its branch.
    pub is_faulty: bool,
    pub timer: Timer,
    /// Messages and syncs of an earlier start are dropped.
    pub start_count: u32,
    pub disk: Disk,
    process: Option<Process>,
}

impl Validator {
    pub fn new(id: InstanceId, disk: Disk) -> Self {
        Self {
            id,
            branch: Branch::First,
            is_faulty: false,
            timer: Timer::default(),
            start_count: 0,
            disk,
            process: None,
        }
    }

    pub fn get_finality(&self) -> Option<&Finality> {
        self.process.as_ref().map(|process| &process.finality)
    }

    pub fn get_log(&self) -> &MemoryLog {
        self.process.as_ref().and_then(|process| process.ledger.as_ref()).map_or(&self.disk.log, Ledger::get_log)
    }

    pub fn get_receipt(&self) -> Option<&Receipt> {
        self.disk.receipt.as_ref()
    }

    /// Tests whether the process runs a ledger whose entries it would acknowledge.
    pub fn is_serving(&self) -> bool {
        self.process
            .as_ref()
            .is_some_and(|process| process.ledger.is_some() && process.finality.get_prover().is_acknowledging())
    }

    /// Returns the disk as a backup taken now would have it.
    pub fn copy_disk(&self) -> Disk {
        let (log, synced_record_count) = (self.get_log().clone(), self.disk.appended_record_count);
        Disk { synced_size: log.get_size(), log, synced_record_count, ..self.disk.clone() }
    }

    fn sync_log_if_due(&mut self, now: MissionTime) {
        if now.0 / LOG_SYNC_INTERVAL_MS > self.disk.last_log_sync.0 / LOG_SYNC_INTERVAL_MS {
            (self.disk.synced_size, self.disk.last_log_sync) = (self.get_log().get_size(), now);
        }
    }

    pub fn cut_power(&mut self, context: &mut Context) {
        self.sync_log_if_due(context.now);
        let Some(process) = self.process.take() else { return };
        if let Some(ledger) = process.ledger {
            self.disk.log = ledger.into_log();
        }
        self.disk.lose_unsynced_writes(context);
    }

    pub fn start_process(&mut self, context: &mut Context) -> anyhow::Result<()> {
        let InstanceId { log: log_id, number, .. } = self.id;
        let signer = context.keys.create_signer(KeyOwner::Validator(log_id, number));
        let (verifier, knowledge) = (context.keys.create_verifier(), self.disk.knowledge.clone());
        verifier.verify_snapshot(&knowledge.snapshot)?;
        let config = LedgerConfig {
            log: log_id,
            context: context.keys.context.clone(),
            registry: knowledge.snapshot.state.registry.clone(),
            signer: Arc::clone(&signer),
            limits: Limits::default(),
        };
        let mut finality = Finality::new(verifier, signer, log_id, knowledge)?;
        let (log, local_time) = (std::mem::take(&mut self.disk.log), context.get_local_time(log_id.center));
        finality.handle_commit(&log, local_time, log.get_size(), log.get_last_time(), &log.list_control_leaves(0))?;
        if let Some(receipt) = self.disk.receipt.clone() {
            finality.handle_receipt(&log, local_time, receipt)?;
        }
        let ledger = Ledger::new(get_wall_time(context), config, log, self.disk.wal.clone(), context.random.random())?;
        let process = self.process.insert(Process {
            ledger: Some(ledger),
            finality,
            announced_deadline: None,
            fruitless_timeout_count: 0,
        });
        process.follow_root();
        self.start_count += 1;
        Ok(())
    }

    /// Returns the true time of the next [`Input::Timeout`].
    pub fn get_deadline(&self, context: &Context) -> Option<MissionTime> {
        let process = self.process.as_ref()?;
        let ledger_deadline = process.ledger.as_ref().and_then(Ledger::get_deadline);
        let slack_ms = process.fruitless_timeout_count.saturating_sub(PUNCTUAL_TIMEOUT_COUNT) * 1_000;
        let earliest = context.now.add_ms(slack_ms.min(MAX_TIMER_SLACK_MS));
        let ledger_deadline =
            ledger_deadline.map(|deadline| earliest.max(MissionTime(deadline.as_nanos().div_ceil(1_000_000) as u64)));
        let finality_deadline = process.finality.get_deadline().map(|deadline| {
            let grace_ms = if process.announced_deadline == Some(deadline) { FINALITY_GRACE_MS } else { 0 };
            context.convert_local_time(self.id.log.center, deadline.add_ms(grace_ms))
        });
        ledger_deadline.into_iter().chain(finality_deadline).min()
    }

    /// Fails only on an error that no input may cause.
    pub fn handle_input(&mut self, context: &Context, input: Input) -> anyhow::Result<Vec<Output>> {
        self.sync_log_if_due(context.now);
        let Some(process) = &mut self.process else { return Ok(Vec::new()) };
        let local_time = context.get_local_time(self.id.log.center);
        let mut outputs = Vec::new();
        if let Some(ledger) = &mut process.ledger {
            ledger.set_time(get_wall_time(context), local_time);
        }
        match input {
            Input::Timeout => process.fruitless_timeout_count += 1,
            Input::Submission(..) | Input::PeerConnection(..) => process.fruitless_timeout_count = 0,
            _ => {}
        }
        let is_evidence = matches!(
            input,
            Input::Gateway(FromGateway::Evidence(_) | FromGateway::Certificate(_))
                | Input::Peer(_, Message::Finality(PeerMessage::Evidence(_)))
                | Input::Certificate(_)
        );
        if !(self.is_faulty && is_evidence) {
            process.apply_input(&mut self.disk, local_time, input, &mut outputs)?;
        }
        match process.drain_effects(&mut self.disk, local_time, &mut outputs) {
            Err(error) if matches!(error.downcast_ref(), Some(LedgerError::DivergentBlock { .. })) => {
                anyhow::ensure!(context.scenario.does_center_fork(self.id.log.center), error);
                self.disk.log = process.ledger.take().map(Ledger::into_log).unwrap_or_default();
            }
            result => result?,
        }
        Ok(outputs)
    }
}

impl Process {
    /// Gives the ledger what the finality machine has learned from the root.
    fn follow_root(&mut self) {
        let Some(ledger) = &mut self.ledger else { return };
        ledger.set_registry(self.finality.get_pending_operations().get_client_registry().clone());
        if self.finality.get_prover().get_record().record.status == EpochStatus::Closing {
            ledger.begin_closing();
        }
    }

    fn apply_input(
        &mut self,
        disk: &mut Disk,
        now: MissionTime,
        input: Input,
        outputs: &mut Vec<Output>,
    ) -> anyhow::Result<()> {
        let view = self.ledger.as_ref().map_or(&disk.log, Ledger::get_log);
        match input {
            Input::Timeout => match self.finality.get_deadline() {
                Some(deadline) if deadline <= now && self.announced_deadline != Some(deadline) => {
                    self.announced_deadline = Some(deadline);
                    outputs.push(Output::CutReached);
                }
                Some(deadline) if deadline.add_ms(FINALITY_GRACE_MS) <= now => {
                    self.finality.handle_timeout(view, now)?
                }
                _ => {}
            },
            Input::Peer(sender, Message::Finality(message)) => {
                self.finality.handle_peer_message(view, now, sender, message)?
            }
            Input::Certificate(certificate) => self.finality.handle_certificate(view, certificate)?,
            // A Byzantine gateway may send anything.
            Input::Gateway(message) => drop(self.finality.handle_gateway_message(view, now, message)),
            input => self.apply_ledger_input(disk, input, outputs),
        }
        Ok(())
    }

    fn apply_ledger_input(&mut self, disk: &mut Disk, input: Input, outputs: &mut Vec<Output>) {
        if let Input::PeerConnection(peer, true) = input {
            let messages = self.finality.list_peer_messages().into_iter();
            outputs.extend(messages.map(|message| Output::Send(Some(peer), Message::Finality(message))));
        }
        let Some(ledger) = &mut self.ledger else { return };
        match input {
            Input::Submission(session, submission) => ledger.handle_submission(session, submission),
            Input::Peer(sender, Message::Ledger(message)) => ledger.handle_message(sender, message),
            Input::PeerConnection(peer, is_connected) => ledger.set_peer_connected(peer, is_connected),
            Input::WalSynced { sync_id, record_count } => {
                disk.synced_record_count = disk.synced_record_count.max(record_count);
                ledger.handle_wal_synced(sync_id);
            }
            Input::LogSynced { size } => {
                disk.synced_size = disk.synced_size.max(size);
                ledger.handle_log_synced(size);
            }
            Input::Timeout | Input::Peer(_, Message::Finality(_)) | Input::Gateway(_) | Input::Certificate(_) => {}
        }
    }

    fn drain_effects(&mut self, disk: &mut Disk, now: MissionTime, outputs: &mut Vec<Output>) -> anyhow::Result<()> {
        loop {
            self.drain_ledger(disk, now, outputs)?;
            let effects = self.finality.take_effects();
            if effects.is_empty() {
                return Ok(());
            }
            self.follow_root();
            for effect in effects {
                outputs.push(match effect {
                    orbital_finality::Effect::Broadcast(message) => Output::Send(None, Message::Finality(message)),
                    orbital_finality::Effect::Send(peer, message) => {
                        Output::Send(Some(peer), Message::Finality(message))
                    }
                    orbital_finality::Effect::SendToGateways(message) => Output::SendToGateways(message),
                    orbital_finality::Effect::ProverChanged => {
                        disk.knowledge = self.finality.get_prover().get_knowledge().clone();
                        Output::ProverChanged
                    }
                });
            }
        }
    }

    fn drain_ledger(&mut self, disk: &mut Disk, now: MissionTime, outputs: &mut Vec<Output>) -> anyhow::Result<()> {
        let Some(ledger) = &mut self.ledger else { return Ok(()) };
        while let Some(effect) = ledger.poll_effect()? {
            let log = ledger.get_log();
            match effect {
                Effect::Send { recipient, message } => {
                    outputs.push(Output::Send(Some(recipient), Message::Ledger(message)))
                }
                Effect::Broadcast(message) => outputs.push(Output::Send(None, Message::Ledger(message))),
                Effect::AppendWal(record) => {
                    disk.wal.push(record);
                    disk.appended_record_count += 1;
                }
                Effect::SyncWal(sync_id) => {
                    outputs.push(Output::Sync(Input::WalSynced { sync_id, record_count: disk.appended_record_count }));
                }
                Effect::SyncLog => outputs.push(Output::Sync(Input::LogSynced { size: log.get_size() })),
                Effect::Verify(job) => ledger.handle_verified(job.verify_submissions()),
                Effect::ServeChunk { recipient, request } => {
                    let chunk = request.read_chunk(log).map(|chunk| orbital_ledger::Message::Chunk(Box::new(chunk)));
                    outputs.extend(chunk.map(|chunk| Output::Send(Some(recipient), Message::Ledger(chunk))));
                }
                Effect::Appended(batch) => {
                    self.fruitless_timeout_count = 0;
                    self.finality.handle_commit(log, now, batch.size, batch.time, &batch.control_leaves)?
                }
                Effect::Certified(receipt) => {
                    self.finality.handle_receipt(
                        log,
                        now,
                        disk.receipt.insert(Arc::unwrap_or_clone(receipt)).clone(),
                    )?;
                }
                Effect::Conflict(receipt) => {
                    self.finality.handle_certificate(log, CheckpointCertificate::Receipt(receipt))?
                }
                Effect::Reply(reply) => outputs.push(Output::Reply(reply)),
            }
        }
        if disk.wal.len() > MAX_WAL_RECORD_COUNT {
            (disk.wal, disk.synced_size) = (ledger.create_wal_snapshot(), ledger.get_log().get_size());
            disk.synced_record_count = disk.appended_record_count;
        }
        Ok(())
    }
}

/// Consensus runs on wall time, which in the simulation is the true mission time.
fn get_wall_time(context: &Context) -> Duration {
    Duration::from_millis(context.now.0)
}
