//! One log of the center, or the full mirror of another center's. It joins consensus, finality and transfer.

mod consensus;
mod disk_check;
mod finality;
mod index_checkpoints;
mod lease;
mod transfer;

pub(crate) use finality::{FinalityInput, FinalityStage};
pub(crate) use lease::LEASE_DURATION;
pub(crate) use transfer::{TransferInput, TransferStage, log_source_fault};

use crate::{
    gateway_survey::SurveyPhase,
    job::{Origin, StageResult, StageSlot, Work},
    root::RootOutput,
    view::CopyLag,
    *,
};
use consensus::Consensus;
use disk_check::SurveyResult;
use finality::{FinalityContext, Progress};
use orbital_finality::{AnchorLimit, CancellationUsage, Prover, RootKnowledge};
use orbital_ledger::{AppendedBatch, Effect, Ledger, LedgerConfig, LedgerError, SharedSubmission, WalRecord};
use orbital_protocol::{ledger::Refusal, *};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use transfer::{TransferContext, TransferEvent};

/// The most inputs of one peer, or of all clients, that wait for the finality stage.
const MAX_QUEUED_INPUT_COUNT: usize = 256;

/// Who holds the log's writer. The states follow each other in this order, so consensus never starts again.
enum WriterState<Log, ReplyAddress> {
    Unused(Log),
    AwaitingWal(Log),
    Consensus(Box<Consensus<Log, ReplyAddress>>),
    Transfer,
}

pub(crate) struct Epoch<Log: EpochLog, ReplyAddress> {
    config: Arc<NodeConfig>,
    pub view: Arc<EpochView<Log::Reader>>,
    writer: WriterState<Log, ReplyAddress>,
    pub finality: StageSlot<FinalityStage<Log::Reader>>,
    pub transfer: StageSlot<TransferStage<Log>>,
    progress: Progress<Log::Reader>,
    /// The gateways to which the next finality job of a mirror repeats its messages.
    requesting_gateways: BTreeSet<NodeId>,
    /// Those to which the running job does.
    served_gateways: BTreeSet<NodeId>,
    /// See [`orbital_finality::Finality::find_awaiting_cancellation`].
    pub awaiting_cancellation_index: Option<u64>,
    /// See [`FinalityContext::later_logs`].
    pub later_logs: Vec<(LogId, Log::Reader)>,
    /// As of the last finality job.
    cancellation_usage: CancellationUsage,
    finality_deadline: Deadline,
    transfer_deadline: Option<Duration>,
    /// Whether the first finality job, which reads the log's control entries, has finished.
    pub is_indexed: bool,
    mirror_survey: SurveyPhase,
    survey_result: SurveyResult,
    has_caught_up_with_peers: bool,
    /// The last one that the finality stage was given.
    anchor_limit: AnchorLimit,
    due_anchor_size: u64,
    /// The size of the synced entry log.
    durable_size: u64,
    /// The last one that the transfer stage was given.
    catch_up_target: Option<Checkpoint>,
    /// The ledger has refused records since the last transfer job started.
    has_refused_records: bool,
    /// They are appended during the next transfer job, which verifies their successors.
    fetched_records: Option<Vec<orbital_transfer::LogRecord>>,
}

impl<Log: EpochLog, ReplyAddress> Epoch<Log, ReplyAddress> {
    pub fn new(config: Arc<NodeConfig>, clocks: Clocks, head: &Arc<RootSnapshot>, opened: OpenedLog<Log>) -> Self {
        let OpenedLog { log, writer, knowledge, matching_heads, active_branch, orphaned_branches, index, .. } = opened;
        let mut knowledge = knowledge.unwrap_or_else(|| RootKnowledge::from_snapshot(head.clone()));
        if head.is_newer_than(&knowledge.snapshot) {
            knowledge.snapshot = head.clone();
        }
        let own_id = config.find_member(&knowledge.snapshot, log).map(|(id, _)| id);
        let size = active_branch.reader.get_size();
        tracing::info!(%log, size, number = own_id.map(|id| id.0), "opened the log");
        let end = Some((size, writer.get_last_time()));
        let receipt = active_branch.receipt.clone();
        let finality = FinalityStage::new(config.clone(), log, knowledge.clone(), active_branch.reader.clone(), index);
        let prover = Prover::new(config.verifier.get_context().genesis_hash, log, knowledge);
        let view = Arc::new(EpochView {
            log,
            own_id,
            active_branch,
            orphaned_branches,
            prover: Arc::new(prover.expect("the head names every opened log")),
            matching_prover: None,
            anchored_size: 0,
            consensus: None,
            is_disk_full: false,
            settled_record: None,
            has_whole_tail: false,
            may_lack_branch: false,
            has_uncopied_source: false,
            may_lack_tail: true,
            lacks_answers_of_holders: true,
            lag: CopyLag::Unknown,
            mirror_progress: None,
            tree_cache: Arc::default(),
            listing_cache: Arc::default(),
            extension: None,
        });
        let mut epoch = Self {
            transfer: StageSlot::new(TransferStage::new(config.clone(), clocks.monotonic_time, &view)),
            config,
            view,
            writer: WriterState::Unused(writer),
            finality: StageSlot::new(finality),
            progress: Progress { new_branch: None, end, control_leaves: None, receipt },
            requesting_gateways: BTreeSet::new(),
            served_gateways: BTreeSet::new(),
            awaiting_cancellation_index: None,
            later_logs: Vec::new(),
            cancellation_usage: CancellationUsage::default(),
            finality_deadline: Deadline { monotonic_time: None, mission_time: None },
            transfer_deadline: None,
            is_indexed: false,
            mirror_survey: SurveyPhase::NotStarted,
            survey_result: SurveyResult::default(),
            has_caught_up_with_peers: false,
            anchor_limit: AnchorLimit::Suspended,
            due_anchor_size: 0,
            durable_size: size,
            catch_up_target: None,
            has_refused_records: false,
            fetched_records: None,
        };
        matching_heads.into_iter().for_each(|head| epoch.adopt_matching_head(head));
        epoch.report_orphaned_branches();
        epoch
    }

    pub fn edit_view(&mut self) -> &mut EpochView<Log::Reader> {
        Arc::make_mut(&mut self.view)
    }

    pub fn get_consensus(&mut self) -> Result<&mut Consensus<Log, ReplyAddress>, InputRejection> {
        match &mut self.writer {
            WriterState::Consensus(consensus) => Ok(consensus),
            _ => Err(InputRejection::ConsensusStopped),
        }
    }

    /// Runs consensus for as long as this validator may sign in the epoch.
    pub fn follow_root(&mut self, root: &RootOutput, effects: &mut Effects<Log, ReplyAddress>) {
        let view = &self.view;
        // A validator that has changed branches must never sign in this epoch again, even if it has lost the ruling.
        let may_sign = view.own_id.is_some() && view.orphaned_branches.is_empty();
        let is_active =
            root.snapshot.state.get_active_validators(view.log).is_some() && view.get_root_log().status.is_active();
        if !(may_sign && is_active) {
            return self.stop_consensus(effects);
        }
        self.writer = match std::mem::replace(&mut self.writer, WriterState::Transfer) {
            WriterState::Unused(writer) => {
                effects.log_effects.push((self.view.log, LogEffect::StartConsensus));
                WriterState::AwaitingWal(writer)
            }
            state => state,
        };
        if let Ok(consensus) = self.get_consensus() {
            consensus.follow_root(root);
        }
    }

    pub fn start_consensus(
        &mut self,
        clocks: Clocks,
        root: &RootOutput,
        records: Vec<WalRecord>,
        nonce: u64,
    ) -> Result<(), LedgerError> {
        self.writer = match std::mem::replace(&mut self.writer, WriterState::Transfer) {
            WriterState::AwaitingWal(writer) => {
                let config = &self.config;
                let log = self.view.log;
                let (_, identity_index) =
                    config.find_member(&root.snapshot, log).expect("only a member starts consensus");
                let ledger_config = LedgerConfig {
                    log,
                    context: config.verifier.get_context().clone(),
                    registry: root.client_registry.clone(),
                    signer: config.identities[identity_index].signer.clone(),
                    limits: config.limits,
                };
                let ledger = Ledger::new(clocks.monotonic_time, ledger_config, writer, records, nonce)?;
                WriterState::Consensus(Box::new(Consensus::new(log, ledger, clocks, root, config.heartbeat_interval)))
            }
            state => state,
        };
        Ok(())
    }

    /// Ends consensus for good, and passes the writer to the transfer stage.
    fn stop_consensus(&mut self, effects: &mut Effects<Log, ReplyAddress>) {
        let stop_effects = [LogEffect::StopConsensus, LogEffect::SyncLog].map(|effect| (self.view.log, effect));
        let writer = match std::mem::replace(&mut self.writer, WriterState::Transfer) {
            WriterState::Transfer => return,
            WriterState::Unused(writer) => {
                return self.transfer.push_input(Origin::Local, TransferInput::Writer(writer));
            }
            WriterState::AwaitingWal(writer) => writer,
            WriterState::Consensus(mut consensus) => {
                effects.replies.extend(consensus.ledger.cancel_submissions().map(SubmissionReply::from_ledger));
                consensus.ledger.into_log()
            }
        };
        effects.log_effects.extend(stop_effects);
        self.edit_view().consensus = None;
        self.transfer.push_input(Origin::Local, TransferInput::Writer(writer));
    }

    pub fn handle_submission(
        &mut self,
        now: orbital_protocol::MissionTime,
        reply_address: ReplyAddress,
        submission: SharedSubmission,
        effects: &mut Effects<Log, ReplyAddress>,
    ) {
        let reply = match &mut self.writer {
            WriterState::Consensus(consensus) if self.view.prover.is_acknowledging() && consensus.may_sign() => {
                // A repetition gets its receipt.
                let is_new =
                    submission.get_sequence() >= consensus.ledger.get_log().get_next_sequence(submission.get_client());
                let result = if self.view.is_disk_full {
                    Err(Refusal::StorageFailure("the disk is full".into()))
                } else if is_new {
                    let registry = &self.view.prover.get_knowledge().snapshot.state.registry;
                    let limits = registry.check_submission_limits(&submission.submission, now);
                    (limits.map_err(|error| Refusal::Invalid(error.to_string())))
                        .and(self.cancellation_usage.check_submission(&submission.submission, registry.get_format()))
                } else {
                    Ok(())
                };
                match result {
                    Ok(()) => return consensus.ledger.handle_submission(reply_address, submission),
                    Err(refusal) => SubmissionReply::create_refusal(&submission, refusal),
                }
            }
            _ => SubmissionReply::Lookup(submission),
        };
        effects.replies.push((reply_address, reply));
    }

    pub fn handle_log_synced(&mut self, size: u64) {
        if self.due_anchor_size > self.durable_size {
            self.finality.request_job();
        }
        self.durable_size = size;
        if let Ok(consensus) = self.get_consensus() {
            consensus.ledger.handle_log_synced(size);
        }
    }

    /// Queues an input that its sender repeats if it is lost.
    pub fn queue_finality_input(&mut self, origin: Origin, input: FinalityInput) -> Result<(), InputRejection> {
        if self.finality.count_inputs(origin) >= MAX_QUEUED_INPUT_COUNT {
            return Err(InputRejection::QueueFull);
        }
        self.finality.push_input(origin, input);
        Ok(())
    }

    /// The jobs of a mirror have a low priority, so its input must not hold back the gateway's next message.
    pub fn repeat_gateway_messages(&mut self, gateway: NodeId) {
        if self.view.log.center == self.config.center {
            return self.finality.push_input(Origin::Gateway(gateway), FinalityInput::GatewayUp(gateway));
        }
        self.requesting_gateways.insert(gateway);
        self.finality.request_job();
    }

    /// Returns whether this mirror may have released a command to `gateway`, and has yet to repeat its cancellations.
    pub fn is_repetition_pending(&self, gateway: NodeId) -> bool {
        self.is_indexed && (self.requesting_gateways.contains(&gateway) || self.served_gateways.contains(&gateway))
    }

    /// Returns the revocations that are pending in this log.
    pub fn finish_finality_job(
        &mut self,
        result: StageResult<FinalityStage<Log::Reader>>,
        effects: &mut Effects<Log, ReplyAddress>,
    ) -> Vec<SignedGovernance> {
        let output = self.finality.finish_job(result);
        let log = self.view.log;
        if matches!(self.writer, WriterState::Consensus(_)) {
            let messages = output.peer_messages.into_iter();
            effects
                .log_effects
                .extend(messages.map(|(peer, message)| (log, LogEffect::Send(peer, PeerMessage::Finality(message)))));
        }
        effects.gateway_messages.extend(output.gateway_messages);
        effects.query_results.extend(output.query_results);
        if let Some(usage) = output.new_cancellation_usage {
            self.cancellation_usage = usage;
        }
        if let Some(prover) = output.new_prover {
            self.edit_view().prover = prover;
            // This stores the head, so that an audit after a kill can prove what readers were shown.
            effects.log_effects.push((log, LogEffect::SyncLog));
            self.transfer.request_job();
        }
        if let Some(head) = output.matching_head {
            self.adopt_matching_head(head);
        }
        self.is_indexed = true;
        self.served_gateways.clear();
        self.awaiting_cancellation_index = output.awaiting_cancellation_index;
        self.survey_result.certified_size = output.certified_size;
        if output.due_anchor_size > self.due_anchor_size && self.view.mirror_progress.is_some() {
            self.transfer.request_job();
        }
        if output.due_anchor_size > self.due_anchor_size.max(self.durable_size) {
            effects.log_effects.push((log, LogEffect::SyncLog));
        }
        self.due_anchor_size = output.due_anchor_size;
        if self.view.anchored_size != output.anchored_size {
            self.edit_view().anchored_size = output.anchored_size;
        }
        self.finality_deadline.mission_time = output.deadline.map(|time| time.add_ms(self.config.anchor_grace_ms));
        output.retry_at.into_iter().for_each(|time| self.schedule_finality_job(time));
        output.revocations
    }

    pub fn finish_transfer_job(
        &mut self,
        result: StageResult<TransferStage<Log>>,
        effects: &mut Effects<Log, ReplyAddress>,
    ) {
        let output = self.transfer.finish_job(result);
        let log = self.view.log;
        for event in output.events {
            match event {
                TransferEvent::Effect(effect) => effects.log_effects.push((log, effect)),
                TransferEvent::Appended(appended) => self.record_append(appended, Duration::ZERO),
                TransferEvent::CatchUp(records) => {
                    self.append_fetched_records();
                    self.fetched_records = Some(records);
                }
                TransferEvent::Snapshot(snapshot) => {
                    if let Ok(Consensus { ledger, .. }) = self.get_consensus()
                        && ledger.handle_snapshot(&snapshot)
                    {
                        self.progress.end = Some((snapshot.tree.size, ledger.get_log().get_last_time()));
                        self.progress.add_control_leaves(None);
                    }
                }
                TransferEvent::SnapshotInstalled(appended) => {
                    self.record_append(appended, Duration::ZERO);
                    self.progress.add_control_leaves(None);
                }
                TransferEvent::BranchChanged { active, orphaned, end } => {
                    let new_branch = Some(active.reader.clone());
                    let receipt = active.receipt.clone();
                    self.progress = Progress { new_branch, end: Some(end), control_leaves: None, receipt };
                    self.finality.request_job();
                    let view = self.edit_view();
                    view.active_branch = active;
                    view.orphaned_branches = orphaned;
                    view.tree_cache = Arc::default();
                    view.listing_cache = Arc::default();
                    view.extension = None;
                    self.report_orphaned_branches();
                }
                TransferEvent::OrphanedBranches(orphaned) => {
                    self.edit_view().orphaned_branches = orphaned;
                    effects.log_effects.push((log, LogEffect::SyncLog));
                }
                TransferEvent::Extension(extension) => self.edit_view().extension = Some(extension),
                TransferEvent::Receipt(receipt) => self.record_receipt(receipt, Duration::ZERO),
                TransferEvent::ConflictingReceipt(receipt) => self.report_conflict(Arc::unwrap_or_clone(receipt)),
                TransferEvent::MatchingAnchor(anchor) => {
                    self.finality.push_input(Origin::Local, FinalityInput::OlderAnchor(anchor))
                }
                TransferEvent::MatchingHead(head) => {
                    if self.view.get_head().is_newer_than(&head) {
                        self.finality.push_input(Origin::Local, FinalityInput::OlderHead(head.clone()));
                    }
                    self.adopt_matching_head(head);
                }
            }
        }
        if self.view.settled_record != output.settled_record && !self.view.get_root_log().status.is_active() {
            effects.log_effects.push((log, LogEffect::SyncLog));
        }
        if self.transfer_deadline.is_some() && output.deadline.is_none() {
            effects.log_effects.push((log, LogEffect::CloseSources(CopyKind::Full)));
        }
        self.transfer_deadline = output.deadline;
        self.has_caught_up_with_peers = output.has_caught_up_with_peers;
        if output.is_mirror_survey_finished {
            self.mirror_survey = SurveyPhase::Finished;
        }
        let view = self.edit_view();
        view.settled_record = output.settled_record;
        view.has_whole_tail = output.has_whole_tail;
        view.may_lack_branch = output.may_lack_branch;
        view.has_uncopied_source = output.has_uncopied_source;
        view.may_lack_tail = output.may_lack_tail;
        view.lacks_answers_of_holders = output.lacks_answers_of_holders;
        view.lag = output.lag;
        view.mirror_progress = output.mirror_progress;
    }

    /// Returns whether this is a log of the own center of which the peers may hold more.
    pub fn is_behind_peers(&self) -> bool {
        let has_caught_up_in_consensus =
            matches!(&self.writer, WriterState::Consensus(consensus) if consensus.ledger.get_status().is_ready());
        self.view.log.center == self.config.center && !has_caught_up_in_consensus && !self.has_caught_up_with_peers
    }

    /// Asks the mirrors once the gateways, which supply their addresses, can be heard.
    pub fn advance_survey(&mut self, gateway_survey: SurveyPhase, lacks_earlier_epoch: bool) {
        self.survey_result.lacks_earlier_epoch = lacks_earlier_epoch;
        if self.survey_result.is_finished || gateway_survey == SurveyPhase::NotStarted || self.get_consensus().is_err()
        {
            return;
        }
        if self.mirror_survey == SurveyPhase::NotStarted {
            self.mirror_survey = SurveyPhase::Running;
            self.transfer.push_input(Origin::Local, TransferInput::StartMirrorSurvey);
        }
        let has_unread_receipt = self.finality.count_inputs(Origin::Local) > 0;
        self.survey_result.is_finished =
            [gateway_survey, self.mirror_survey] == [SurveyPhase::Finished; 2] && !has_unread_receipt;
    }

    pub fn poll_effects(&mut self, clocks: Clocks, root: &RootOutput, effects: &mut Effects<Log, ReplyAddress>) {
        let log = self.view.log;
        if !self.transfer.is_idle() || self.get_fetched_end() >= self.catch_up_target.map(|target| target.size) {
            self.append_fetched_records();
        }
        // Only more than two faulty validators can commit a block that does not fit the log. The validator goes on to
        // serve reads and to learn the root's ruling. A failing disk stops it through the driver.
        if let Err(error) = self.poll_consensus(clocks, effects) {
            tracing::error!(%log, "consensus stopped: {error}");
            self.stop_consensus(effects);
        }
        if let WriterState::Consensus(consensus) = &mut self.writer {
            let anchor_size = root.witnessed_anchors.get_root_final_size(&root.snapshot, log);
            let certified_size = self.survey_result.certified_size.max(anchor_size);
            consensus.check_disk(SurveyResult { certified_size, ..self.survey_result }, effects);
        }
        if self.anchor_limit != self.compute_anchor_limit() {
            self.anchor_limit = self.compute_anchor_limit();
            self.finality.request_job();
        }
        let is_due = |deadline: Option<Duration>| deadline.is_some_and(|deadline| deadline <= clocks.monotonic_time);
        let Deadline { monotonic_time, mission_time } = self.finality_deadline;
        if is_due(monotonic_time) || mission_time.is_some_and(|deadline| deadline <= clocks.mission_time) {
            self.finality.request_job();
        }
        if self.finality.is_job_due() {
            self.finality_deadline = Deadline { monotonic_time: None, mission_time: None };
            self.served_gateways = std::mem::take(&mut self.requesting_gateways);
            for &gateway in &self.served_gateways {
                self.finality.push_input(Origin::Local, FinalityInput::GatewayUp(gateway));
            }
            let context = FinalityContext {
                head: root.snapshot.clone(),
                witnessed_anchors: root.witnessed_anchors.clone(),
                progress: std::mem::take(&mut self.progress),
                anchor_limit: self.anchor_limit,
                durable_size: self.durable_size,
                later_logs: self.later_logs.clone(),
            };
            let job = self.finality.start_job(clocks, context);
            effects.jobs.push(Job(Work::Finality(log, job)));
        }
        let target = self.get_consensus().ok().and_then(|consensus| consensus.ledger.get_catch_up_target());
        if target != self.catch_up_target {
            self.catch_up_target = target;
            self.transfer.request_job();
        }
        if self.transfer.is_job_due() || (self.transfer.is_idle() && is_due(self.transfer_deadline)) {
            let has_refused_records = std::mem::take(&mut self.has_refused_records);
            let size = match self.get_fetched_end() {
                Some(fetched_end) if !has_refused_records => fetched_end,
                _ => self.view.active_branch.reader.get_size(),
            };
            let context =
                TransferContext { epoch: self.view.clone(), size, target, due_anchor_size: self.due_anchor_size };
            effects.jobs.push(Job(Work::Transfer(log, self.transfer.start_job(clocks, context))));
        }
    }

    /// A busy stage has no deadline, because its result causes the next poll.
    pub fn get_deadline(&self) -> Deadline {
        let consensus_time = match &self.writer {
            WriterState::Consensus(consensus) => consensus.get_deadline(),
            _ => None,
        };
        let finality_time = if self.finality.is_idle() { self.finality_deadline.monotonic_time } else { None };
        let transfer_time = if self.transfer.is_idle() { self.transfer_deadline } else { None };
        let monotonic_time = [consensus_time, finality_time, transfer_time].into_iter().flatten().min();
        Deadline { monotonic_time, ..self.finality_deadline }
    }

    fn compute_anchor_limit(&self) -> AnchorLimit {
        let may_sign = match &self.writer {
            WriterState::Unused(_) | WriterState::AwaitingWal(_) => false,
            WriterState::Consensus(consensus) => consensus.may_sign(),
            WriterState::Transfer => true,
        };
        match self.view.mirror_progress.and_then(|progress| progress.anchor_limit) {
            _ if !may_sign => AnchorLimit::Suspended,
            Some(size) => self.config.create_anchor_limit(size),
            None => AnchorLimit::Unlimited,
        }
    }

    fn poll_consensus(&mut self, clocks: Clocks, effects: &mut Effects<Log, ReplyAddress>) -> Result<(), LedgerError> {
        let log = self.view.log;
        let report_at = clocks.monotonic_time + self.config.progress_delay;
        while let WriterState::Consensus(consensus) = &mut self.writer
            && let Some(effect) = consensus.ledger.poll_effect()?
        {
            let mut push_effect = |effect| effects.log_effects.push((log, effect));
            match effect {
                Effect::Send { .. } | Effect::Broadcast(_) if !consensus.may_sign() => {}
                Effect::Send { recipient, message } => {
                    push_effect(LogEffect::Send(Some(recipient), PeerMessage::Ledger(message)))
                }
                Effect::Broadcast(message) => push_effect(LogEffect::Send(None, PeerMessage::Ledger(message))),
                Effect::AppendWal(record) => push_effect(LogEffect::AppendWal(record)),
                Effect::SyncWal(sync_id) => {
                    // The sync starts before the ledger's remaining work, which the next poll does.
                    push_effect(LogEffect::SyncWal(sync_id));
                    return Ok(());
                }
                Effect::SyncLog => push_effect(LogEffect::SyncLog),
                Effect::Verify(job) => {
                    // A driver that runs the job at once has the result before the ledger forwards or proposes.
                    effects.jobs.push(Job(Work::Verification(log, job)));
                    return Ok(());
                }
                Effect::Appended(appended) => self.record_append(appended, report_at),
                Effect::Certified(receipt) => self.record_receipt(receipt, report_at),
                Effect::Conflict(receipt) => self.report_conflict(receipt),
                Effect::Reply(reply) => effects.replies.push(SubmissionReply::from_ledger(reply)),
            }
        }
        let WriterState::Consensus(consensus) = &mut self.writer else { return Ok(()) };
        if consensus.needs_wal_snapshot {
            consensus.needs_wal_snapshot = false;
            let records = consensus.ledger.create_wal_snapshot();
            let log_size = consensus.ledger.get_status().size;
            effects.log_effects.push((log, LogEffect::ReplaceWal { records, log_size }));
        }
        let status = Some(consensus.update_status(&self.view.prover));
        consensus.send_due_heartbeats(effects);
        if self.view.consensus != status {
            self.edit_view().consensus = status;
        }
        Ok(())
    }

    fn get_fetched_end(&self) -> Option<u64> {
        Some(self.fetched_records.as_ref()?.last()?.get_indexes().end)
    }

    fn append_fetched_records(&mut self) {
        let (end_index, Some(records)) = (self.get_fetched_end(), self.fetched_records.take()) else { return };
        if let Ok(consensus) = self.get_consensus() {
            consensus.ledger.handle_records(&records);
        }
        if end_index != Some(self.view.active_branch.reader.get_size()) {
            self.has_refused_records = true;
            self.transfer.request_job();
        }
    }

    /// The finality stage hears of control entries at once, and of others at `report_at`.
    fn record_append(&mut self, appended: AppendedBatch, report_at: Duration) {
        self.progress.end = Some((appended.size, appended.time));
        self.schedule_finality_job(if appended.control_leaves.is_empty() { report_at } else { Duration::ZERO });
        self.progress.add_control_leaves(Some(appended.control_leaves));
    }

    fn record_receipt(&mut self, receipt: Arc<Receipt>, report_at: Duration) {
        let size = receipt.checkpoint.size;
        let branch = &self.view.active_branch;
        assert!(size <= branch.reader.get_size(), "receipt size {size} is beyond the end of {}", self.view.log);
        if size > branch.get_certified_size() {
            self.progress.receipt = Some(receipt.clone());
            self.edit_view().active_branch.receipt = Some(receipt);
            self.schedule_finality_job(report_at);
        }
    }

    /// A full queue loses nothing: the receipt's holders show it again.
    fn report_conflict(&mut self, receipt: Receipt) {
        let input = FinalityInput::Certificate(CheckpointCertificate::Receipt(receipt));
        let _queue_full = self.queue_finality_input(Origin::Local, input);
    }

    /// A losing branch that is shorter than the winner yields evidence only once the winner is fetched.
    fn report_orphaned_branches(&mut self) {
        let view = self.view.clone();
        for receipt in view.orphaned_branches.iter().filter_map(|branch| branch.receipt.as_deref()) {
            self.report_conflict(receipt.clone());
        }
    }

    pub fn schedule_finality_job(&mut self, time: Duration) {
        let deadline = &mut self.finality_deadline.monotonic_time;
        *deadline = Some(deadline.map_or(time, |earlier| earlier.min(time)));
    }

    /// Takes a verified head whose anchor the log holds, if that anchor is larger.
    fn adopt_matching_head(&mut self, head: Arc<RootSnapshot>) {
        let log = self.view.log;
        let genesis_hash = self.config.verifier.get_context().genesis_hash;
        let Some(state) = head.state.chain.logs.get(&log) else { return };
        // Otherwise each closed epoch would keep the head that has closed it in memory.
        let replaces_old_head = !state.status.is_active()
            && state.get_size() == self.view.get_matching_size()
            && self.view.matching_prover.as_ref().is_some_and(|old| head.is_newer_than(&old.get_knowledge().snapshot));
        if state.get_size() > self.view.get_matching_size() || replaces_old_head {
            self.edit_view().matching_prover =
                Prover::new(genesis_hash, log, RootKnowledge::from_snapshot(head)).map(Arc::new);
        }
    }
}
