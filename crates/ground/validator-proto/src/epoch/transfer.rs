//! The stage that runs one [`Replicator`], stores what the sources send, and rolls back a branch that has lost a fork.

use crate::{
    Branch, Clocks, CopyKind, EpochLog, EpochView, LogEffect, NodeConfig,
    job::Stage,
    storage::{holds_checkpoint, list_branches},
    view::CopyLag,
};
use orbital_ledger::{AppendedBatch, list_stored_receipts, replay_committed_blocks};
use orbital_merkle::{CompactRange, SourceError};
use orbital_protocol::*;
use orbital_transfer::*;
use std::{sync::Arc, time::Duration};

/// A peer may learn the ruling, or fetch the winner, a little later. That is no reason for an alert.
const ALERT_DELAY: Duration = Duration::from_secs(1);
const ALERT_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) enum TransferInput<Log> {
    /// Consensus will never write the log again.
    Writer(Log),
    Reply(SourceId, Option<SourceReply>),
    StartMirrorSurvey,
    /// The result of [`LogEffect::FindSnapshot`].
    Snapshot(Option<LogSnapshot>),
    /// A replaced validator of this log of the own center has dialed from another address, to offer its copies.
    PredecessorConnected(LogId, ValidatorId),
    /// Fetch the records that extend `start` to `end`. It replaces an unfinished repair.
    Damage {
        start: CompactRange,
        end: Checkpoint,
    },
}

pub(crate) struct TransferContext<Reader> {
    pub epoch: Arc<EpochView<Reader>>,
    /// This field and the next are the arguments of [`Replicator::handle_catch_up_target`].
    pub size: u64,
    pub target: Option<Checkpoint>,
    pub due_anchor_size: u64,
}

pub(crate) enum TransferEvent<Reader> {
    Effect(LogEffect),
    Appended(AppendedBatch),
    /// Records for consensus to append.
    CatchUp(Vec<LogRecord>),
    /// A snapshot for consensus to install.
    Snapshot(LogSnapshot),
    /// The log now starts from a snapshot.
    SnapshotInstalled(AppendedBatch),
    /// The active branch was set aside. `end` is the size of the new one and the time of its last leaf.
    BranchChanged {
        active: Branch<Reader>,
        orphaned: Vec<Branch<Reader>>,
        end: (u64, MissionTime),
    },
    /// A losing branch was copied, or has got a larger receipt.
    OrphanedBranches(Vec<Branch<Reader>>),
    Extension(Arc<TreeExtension>),
    Receipt(Arc<Receipt>),
    ConflictingReceipt(Arc<Receipt>),
    MatchingHead(Arc<RootSnapshot>),
    MatchingAnchor(Box<RootAnchor>),
}

/// Its times are monotonic.
pub(crate) struct TransferOutput<Reader> {
    pub events: Vec<TransferEvent<Reader>>,
    pub settled_record: Option<EpochRecord>,
    pub has_whole_tail: bool,
    pub may_lack_branch: bool,
    pub has_uncopied_source: bool,
    pub may_lack_tail: bool,
    pub lacks_answers_of_holders: bool,
    pub has_caught_up_with_peers: bool,
    pub lag: CopyLag,
    pub mirror_progress: Option<MirrorProgress>,
    pub is_mirror_survey_finished: bool,
    pub deadline: Option<Duration>,
}

/// An empty log looks for a snapshot once, and stores no record meanwhile.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SnapshotSearch {
    NotStarted,
    Running,
    Finished,
}

pub(crate) struct TransferStage<Log: EpochLog> {
    config: Arc<NodeConfig>,
    machine: Replicator,
    /// `None` while consensus writes the log, or may still start.
    writer: Option<Log>,
    reader: Log::Reader,
    /// The origin of the machine's time.
    started_at: Duration,
    is_ruling_durable: bool,
    is_wal_replayed: bool,
    /// The registry whose validators `machine` has as sources.
    source_registry_hash: Option<orbital_protocol::Hash>,
    /// When to report that the log lacks the anchor of its closed epoch.
    alert_at: Option<Duration>,
    has_write_failed: bool,
    snapshot_search: SnapshotSearch,
    /// The size of the largest anchor or catch-up target.
    target_size: u64,
    /// The newest receipt of each orphaned branch. The view follows after the job.
    orphaned_receipts: Vec<Arc<Receipt>>,
    events: Vec<TransferEvent<Log::Reader>>,
}

impl<Log: EpochLog> TransferStage<Log> {
    pub fn new(config: Arc<NodeConfig>, started_at: Duration, epoch: &EpochView<Log::Reader>) -> Self {
        let replicator_config = ReplicatorConfig {
            log: epoch.log,
            own_center: config.center,
            own_number: config.number,
            is_member: epoch.own_id.is_some(),
            has_orphaned_branch: !epoch.orphaned_branches.is_empty(),
            mirror_stall_timeout: config.get_mirror_stall_timeout(),
            verifier: config.verifier.clone(),
        };
        let mut stage = Self {
            config,
            machine: Replicator::new(replicator_config, epoch.get_head().clone()),
            writer: None,
            reader: epoch.active_branch.reader.clone(),
            started_at,
            is_ruling_durable: false,
            // The write-ahead log is of the first branch.
            is_wal_replayed: !epoch.orphaned_branches.is_empty(),
            source_registry_hash: None,
            alert_at: None,
            has_write_failed: false,
            snapshot_search: SnapshotSearch::NotStarted,
            target_size: 0,
            orphaned_receipts: Vec::new(),
            events: Vec::new(),
        };
        stage.set_orphaned_branches(&epoch.orphaned_branches);
        stage
    }

    fn set_orphaned_branches(&mut self, branches: &[Branch<Log::Reader>]) {
        self.orphaned_receipts = branches.iter().filter_map(|branch| branch.receipt.clone()).collect();
        let views = branches.iter().map(|branch| Box::new(branch.reader.clone()) as BranchView);
        self.machine.handle_orphaned_branches(views.collect());
    }

    /// Lists the writer's branches again, after a change. Returns the active and the orphaned ones.
    fn reload_branches(&mut self, epoch: &EpochView<Log::Reader>) -> (Branch<Log::Reader>, Vec<Branch<Log::Reader>>) {
        let writer = self.writer.as_ref().expect("consensus has ended before a branch changes");
        let receipts = [&epoch.get_state().receipts[..], &self.orphaned_receipts].concat();
        let (active, orphaned) = list_branches(writer, &receipts);
        self.set_orphaned_branches(&orphaned);
        (active, orphaned)
    }

    /// Any center may hold a copy, also a retired one. The replicator decides which of them it asks.
    fn list_sources(&self, epoch: &EpochView<Log::Reader>) -> Vec<SourceId> {
        let config = &self.config;
        let registry = &epoch.get_head().state.registry;
        let mut sources: Vec<_> =
            config.peers.iter().map(|&number| SourceId { center: config.center, number }).collect();
        for (&center, keys) in &registry.centers {
            if registry.parameters.has_wan && center != config.center {
                sources.extend(list_validators(center, keys.epochs.last()));
            }
        }
        sources
    }

    /// Adds what consensus has committed and certified, and the entry log lacks because consensus ended first.
    fn replay_wal(&mut self, epoch: &EpochView<Log::Reader>) {
        let is_written_by_consensus = epoch.own_id.is_some() && epoch.get_root_log().status.is_active();
        let Some(writer) = &mut self.writer else { return };
        if self.is_wal_replayed || is_written_by_consensus {
            return;
        }
        self.is_wal_replayed = true;
        let records = match writer.read_wal() {
            Ok(records) => records,
            Err(error) => return tracing::error!(log = %epoch.log, "cannot read the write-ahead log: {error}"),
        };
        let report_append = |appended| self.events.push(TransferEvent::Appended(appended));
        let has_forked = matches!(epoch.get_root_log().status, orbital_protocol::EpochStatus::Forked { .. });
        if let Err(error) = replay_committed_blocks(writer, &records, has_forked, report_append) {
            tracing::warn!(log = %epoch.log, "stopped the replay of the write-ahead log: {error}");
        }
        let mut receipts = Vec::from_iter(list_stored_receipts(&records));
        receipts.sort_by_key(|receipt| receipt.checkpoint.size);
        let receipt = receipts.into_iter().rfind(|receipt| holds_checkpoint(&self.reader, &receipt.checkpoint));
        self.events.extend(receipt.map(Arc::new).map(TransferEvent::Receipt));
    }

    fn apply_effects(&mut self, now: Duration, epoch: &EpochView<Log::Reader>) {
        self.replay_wal(epoch);
        let effects = self.machine.poll_effects(now, &self.reader);
        let log = epoch.log;
        for (source, request) in effects.requests {
            self.events.push(TransferEvent::Effect(LogEffect::RequestSource(CopyKind::Full, source, request)));
        }
        // The receipt is for the branch before the write.
        self.events.extend(effects.receipt.map(TransferEvent::Receipt));
        if !effects.orphaned_receipts.is_empty() {
            self.orphaned_receipts.extend(effects.orphaned_receipts);
            let (_, orphaned) = self.reload_branches(epoch);
            self.events.push(TransferEvent::OrphanedBranches(orphaned));
        }
        if effects.write.as_ref().is_some_and(|write| self.defer_to_snapshot(write)) {
            self.machine.handle_write_failure(now);
        } else if let Some(write) = effects.write {
            let result = self.apply_write(epoch, write);
            if let Err(error) = &result {
                self.machine.handle_write_failure(now);
                if !self.has_write_failed {
                    tracing::error!(%log, "cannot store fetched entries: {error}");
                }
            }
            self.has_write_failed = result.is_err();
            if result.is_ok() {
                self.events.extend(effects.extension.map(Arc::new).map(TransferEvent::Extension));
            }
        }
        self.events.extend(effects.matching_head.map(TransferEvent::MatchingHead));
        self.events.extend(effects.matching_anchor.map(Box::new).map(TransferEvent::MatchingAnchor));
        self.events.extend(effects.conflicting_receipts.into_iter().map(TransferEvent::ConflictingReceipt));
        for (source, fault) in effects.source_faults {
            log_source_fault(log, source, &fault);
        }
        if let Some(error) = effects.local_error {
            tracing::warn!(%log, %error, "cannot read the log for a transfer");
        }
    }

    /// Returns whether to drop `write`. The search starts at the first records, unless they are all that the log lacks.
    fn defer_to_snapshot(&mut self, write: &LogWrite) -> bool {
        let (LogWrite::Append(records) | LogWrite::CatchUp(records)) = write else { return false };
        if self.snapshot_search == SnapshotSearch::NotStarted {
            let has_backlog = records.last().is_some_and(|record| record.get_indexes().end < self.target_size);
            self.snapshot_search = SnapshotSearch::Finished;
            if has_backlog && self.reader.accepts_snapshot() {
                self.snapshot_search = SnapshotSearch::Running;
                self.events.push(TransferEvent::Effect(LogEffect::FindSnapshot));
            }
        }
        self.snapshot_search == SnapshotSearch::Running
    }

    fn finish_snapshot_search(&mut self, now: Duration, epoch: &EpochView<Log::Reader>, snapshot: Option<LogSnapshot>) {
        self.snapshot_search = SnapshotSearch::Finished;
        let Some(snapshot) = snapshot else { return };
        // The fetch from index 0 ends, and the next one starts after this job.
        self.machine.handle_write_failure(now);
        if epoch.own_id.is_some() && epoch.get_root_log().status.is_active() {
            return self.events.push(TransferEvent::Snapshot(snapshot));
        }
        let appended = self.prepare_writer(epoch).ok().and_then(|writer| writer.install_snapshot(&snapshot));
        self.events.extend(appended.map(TransferEvent::SnapshotInstalled));
    }

    fn apply_write(&mut self, epoch: &EpochView<Log::Reader>, write: LogWrite) -> Result<(), SourceError> {
        let event = match write {
            LogWrite::Append(records) => {
                let writer = self.prepare_writer(epoch)?;
                writer.reserve_space()?;
                let appended = writer.append_records(&records)?;
                TransferEvent::Appended(
                    appended.ok_or_else(|| SourceError("the records do not continue the log".into()))?,
                )
            }
            LogWrite::CatchUp(records) => TransferEvent::CatchUp(records),
            LogWrite::DetachBranch { fork_index } => self.detach_branch(epoch, fork_index)?,
            LogWrite::Repair(records) => TransferEvent::Effect(LogEffect::Repair(records)),
            LogWrite::StartBranch { common_size } => {
                let frontier = self.prepare_writer(epoch)?.start_branch_copy(common_size)?;
                self.machine.handle_branch_start(frontier);
                return Ok(());
            }
            LogWrite::ExtendBranch { records, is_last } => {
                self.prepare_writer(epoch)?.extend_branch_copy(&records, is_last)?;
                if !is_last {
                    return Ok(());
                }
                tracing::info!(log = %epoch.log, "copied a losing branch");
                TransferEvent::OrphanedBranches(self.reload_branches(epoch).1)
            }
        };
        self.events.push(event);
        Ok(())
    }

    /// A member writes only after the root has closed the epoch. That ruling must be durable before the log changes, or a
    /// restart would run consensus on another branch.
    fn prepare_writer(&mut self, epoch: &EpochView<Log::Reader>) -> Result<&mut Log, SourceError> {
        let is_member = epoch.own_id.is_some();
        assert!(!(is_member && epoch.get_root_log().status.is_active()), "{} changes outside consensus", epoch.log);
        let writer = self.writer.as_mut().expect("consensus ends before a stage learns that the epoch is closed");
        if is_member && !self.is_ruling_durable {
            writer.sync_epoch()?;
            self.is_ruling_durable = true;
        }
        Ok(writer)
    }

    fn detach_branch(
        &mut self,
        epoch: &EpochView<Log::Reader>,
        fork_index: u64,
    ) -> Result<TransferEvent<Log::Reader>, SourceError> {
        let writer = self.prepare_writer(epoch)?;
        // This write keeps the receipt that proves the losing entries.
        writer.sync_epoch()?;
        let orphaned_count = writer.get_view().get_size() - fork_index;
        writer.detach_branch(fork_index)?;
        tracing::warn!(log = %epoch.log, fork_index, orphaned_count, "set the losing branch aside");
        let last_time = writer.get_last_time();
        let (active, orphaned) = self.reload_branches(epoch);
        let end = (active.reader.get_size(), last_time);
        self.reader = active.reader.clone();
        Ok(TransferEvent::BranchChanged { active, orphaned, end })
    }

    fn report_missing_anchor(&mut self, now: Duration, EpochRecord { status, checkpoint, .. }: &EpochRecord) {
        if status.is_active() || self.machine.holds_anchor() || !self.machine.is_settled() {
            self.alert_at = None;
        } else if self.alert_at.is_none() {
            self.alert_at = Some(now + ALERT_DELAY);
        } else if self.alert_at <= Some(now) {
            tracing::error!(log = %checkpoint.log, anchor_size = checkpoint.size, "anchored entries are unavailable");
            self.alert_at = Some(now + ALERT_INTERVAL);
        }
    }
}

impl<Log: EpochLog> Stage for TransferStage<Log> {
    type Context = TransferContext<Log::Reader>;
    type Input = TransferInput<Log>;
    type Output = TransferOutput<Log::Reader>;

    fn process_inputs(
        &mut self,
        clocks: Clocks,
        TransferContext { epoch, size, target, due_anchor_size }: Self::Context,
        inputs: Vec<Self::Input>,
    ) -> Self::Output {
        let now = clocks.monotonic_time - self.started_at;
        self.machine
            .set_shared_time(now, Duration::from_millis(clocks.mission_time.0).div_f64(self.config.clock_speed));
        self.machine.handle_head(now, &self.reader, epoch.get_head().clone(), epoch.get_matching_size());
        let registry_hash = epoch.get_head().state.registry.get_hash();
        if self.source_registry_hash.replace(registry_hash) != Some(registry_hash) {
            self.machine.handle_sources(self.list_sources(&epoch));
        }
        self.machine
            .set_stored_certificate_size(epoch.active_branch.get_certified_size().max(epoch.get_held_anchor_size()));
        let witnessed_anchor = match &epoch.prover.get_knowledge().witnessed_anchor {
            Some(anchor) if !epoch.holds_root_final_anchor() => anchor.state.certificate.as_ref(),
            _ => None,
        };
        self.machine.handle_witnessed_anchor(now, &self.reader, witnessed_anchor);
        self.machine.handle_catch_up_target(now, size, target);
        self.target_size = epoch.get_root_log().get_size().max(target.map_or(0, |target| target.size));
        self.machine.handle_due_anchor(now, due_anchor_size);
        // A reply that was queued before the writer is handled under the newer head too.
        let (writers, others): (Vec<_>, _) =
            inputs.into_iter().partition(|input| matches!(input, TransferInput::Writer(_)));
        for input in writers.into_iter().chain(others) {
            match input {
                TransferInput::Writer(writer) => self.writer = Some(writer),
                TransferInput::Reply(source, reply) => self.machine.handle_reply(now, &self.reader, source, reply),
                TransferInput::PredecessorConnected(last_log, number) => {
                    // The head of a mirror can be older than `last_log`.
                    let registry = &epoch.get_head().state.registry;
                    let validators = registry.get_validators(last_log).or(registry.get_validators(epoch.log));
                    self.machine.handle_sources(list_validators(SourceId::PREDECESSOR_CENTER, validators));
                    self.machine.handle_source_connected(SourceId { center: SourceId::PREDECESSOR_CENTER, number });
                }
                TransferInput::Snapshot(snapshot) => self.finish_snapshot_search(now, &epoch, snapshot),
                TransferInput::StartMirrorSurvey => self.machine.start_mirror_survey(now),
                TransferInput::Damage { start, end } => self.machine.handle_damage(now, start, end),
            }
            self.apply_effects(now, &epoch);
        }
        self.apply_effects(now, &epoch);
        if self.machine.holds_anchor() {
            self.events.push(TransferEvent::MatchingHead(epoch.get_head().clone()));
        }
        let record = &epoch.prover.get_record().record;
        self.report_missing_anchor(now, record);
        let lag = match self.machine.compute_lag(now) {
            _ if self.machine.is_complete() => CopyLag::Complete,
            Some(lag) => CopyLag::Since(clocks.monotonic_time - lag),
            None => CopyLag::Unknown,
        };
        let mirror_progress = self.machine.compute_mirror_progress(now).map(|progress| MirrorProgress {
            unconfirmed_since: progress.unconfirmed_since.map(|time| self.started_at + time),
            ..progress
        });
        TransferOutput {
            events: std::mem::take(&mut self.events),
            settled_record: self.machine.is_settled().then(|| record.clone()),
            may_lack_branch: self.machine.may_lack_branch(),
            has_uncopied_source: self.machine.has_uncopied_source(),
            may_lack_tail: self.machine.may_lack_tail(),
            lacks_answers_of_holders: self.machine.lacks_answers_of_holders(),
            has_whole_tail: self.machine.has_whole_tail(),
            has_caught_up_with_peers: self.machine.has_caught_up_with_peers(&self.reader),
            lag,
            mirror_progress,
            is_mirror_survey_finished: self.machine.is_mirror_survey_finished(now),
            deadline: self.machine.get_deadline().map(|deadline| self.started_at + deadline),
        }
    }
}

fn list_validators(
    center: NodeId,
    validators: Option<&Hashed<ValidatorSet>>,
) -> impl Iterator<Item = SourceId> + use<> {
    let validator_count = validators.map_or(0, |validators| validators.members.len());
    (0..validator_count).map(move |index| SourceId { center, number: ValidatorId::from_index(index) })
}

pub(crate) fn log_source_fault(log: LogId, source: SourceId, fault: &SourceFault) {
    match fault {
        SourceFault::Unavailable => tracing::debug!(%log, %source, %fault, "rejected a response"),
        _ => tracing::warn!(%log, %source, %fault, "rejected a response"),
    }
}
