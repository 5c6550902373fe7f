//! Keeps a stored log equal to what its sources hold and the root has ruled.
//!
//! The replicator polls its sources for what they hold, and fetches toward the first of these that one of them offers:
//!
//! 1. the end of a damaged span;
//! 2. the root's anchor, and then one that only witness votes have made root-final, after setting a losing branch aside;
//! 3. the anchor of an older root head, if the newest one is lost;
//! 4. the largest receipt, and each larger one that appears meanwhile, after setting aside differing records that no
//!    certificate covers here;
//! 5. each branch whose receipt contradicts the log, and once the root has recorded a fork each losing one. They are stored
//!    beside the log.
//!
//! A log that consensus writes gets only the first, and the tree to which its ledger catches up. Its validator must not
//! change branches while the epoch is active: it could sign checkpoints on both, and be convicted of the fork. For such a
//! log the replicator also reports what the mirrors hold.
//!
//! Records from another center are fetched by one validator at a time, and its peers copy them. A mirror asks third
//! centers only while the log's own center does not offer the anchor.
//!
//! # Driver contract
//!
//! After each `handle_*` call, and at [`Replicator::get_deadline`], call [`Replicator::poll_effects`] and apply the
//! effects before the next call. Answer every request with [`Replicator::handle_reply`], after a timeout too.
//! Call [`Replicator::set_shared_time`] whenever the time has advanced.

mod branches;
mod exchange;
mod fetch;
mod mirror_monitor;
mod older_anchor;
mod planning;
mod requests;
mod sources;
mod stripes;
mod tail;

pub use branches::BranchView;
pub use mirror_monitor::{MirrorProgress, SURVEY_TIMEOUT};
pub use stripes::STRIPE_DURATION;

use crate::{rotation::SourceRotation, window::TransferWindow, *};
use branches::BranchCopies;
use exchange::PeerExchange;
use fetch::{Fetch, FetchGoal};
use mirror_monitor::MirrorMonitor;
use orbital_merkle::{CompactRange, MerkleError};
use orbital_protocol::*;
use sources::Sources;
use std::{sync::Arc, time::Duration};
use stripes::StripeSchedule;
use tail::TailSurvey;

/// The pause after a local error, and after a fetch for which the sources had too few copies.
const RETRY_DELAY: Duration = Duration::from_millis(500);

pub struct ReplicatorConfig {
    pub log: LogId,
    /// The center of the validator that stores the copy.
    pub own_center: NodeId,
    pub own_number: ValidatorId,
    /// Whether that validator is in the log's validator set, so that consensus writes the log while it is active.
    pub is_member: bool,
    /// Whether the stored log has set a branch aside.
    pub has_orphaned_branch: bool,
    /// A mirror that has not grown for this time no longer limits anchors. With `None`, none does.
    pub mirror_stall_timeout: Option<Duration>,
    pub verifier: RootVerifier,
}

/// A change to the stored log. Its records are verified.
#[derive(Debug, PartialEq, Eq)]
pub enum LogWrite {
    Append(Vec<LogRecord>),
    /// Records toward the tree of [`Replicator::handle_catch_up_target`]. They may be appended after the next poll.
    CatchUp(Vec<LogRecord>),
    /// The root's anchor has another entry at `fork_index`.
    DetachBranch {
        fork_index: u64,
    },
    /// The records of the span of [`Replicator::handle_damage`].
    Repair(Vec<LogRecord>),
    /// Begin a copy of a losing branch, in place of an unfinished one, and call [`Replicator::handle_branch_start`].
    StartBranch {
        common_size: u64,
    },
    /// The next records of that copy. After the last ones, it is an orphaned branch of the log.
    ExtendBranch {
        records: Vec<LogRecord>,
        is_last: bool,
    },
}

#[derive(Default)]
#[must_use]
pub struct ReplicatorEffects {
    pub requests: Vec<(SourceId, LogRequest)>,
    /// If it fails, call [`Replicator::handle_write_failure`].
    pub write: Option<LogWrite>,
    /// For [`CertifiedChunk::read_chunk`], once `write` is applied.
    pub extension: Option<TreeExtension>,
    /// A verified receipt for a prefix of the log.
    pub receipt: Option<Arc<Receipt>>,
    /// Verified receipts for prefixes of orphaned branches.
    pub orphaned_receipts: Vec<Arc<Receipt>>,
    /// A verified older root head whose anchor the log holds.
    pub matching_head: Option<Arc<RootSnapshot>>,
    /// A verified witnessed anchor that the log holds, below the head's anchor that it lacks.
    pub matching_anchor: Option<RootAnchor>,
    /// Verified receipts that may contradict the log, or that a mirror holds beyond its end.
    pub conflicting_receipts: Vec<Arc<Receipt>>,
    pub source_faults: Vec<(SourceId, SourceFault)>,
    /// The step is retried.
    pub local_error: Option<MerkleError>,
}

pub struct Replicator {
    config: ReplicatorConfig,
    head: Arc<RootSnapshot>,
    /// The size of the largest root anchor that the log holds.
    matching_size: u64,
    /// A verified head with an anchor between `matching_size` and the anchor of `head`.
    older_head: Option<Arc<RootSnapshot>>,
    /// The size of the last [`ReplicatorEffects::matching_anchor`].
    older_anchor_size: u64,
    /// See [`Self::handle_witnessed_anchor`].
    witnessed_anchor: Option<AnchorCertificate>,
    /// The size of the largest receipt that was found to match the log.
    certified_size: u64,
    /// See [`Self::set_stored_certificate_size`].
    stored_certificate_size: u64,
    /// A receipt within the log's size that differs from it, perhaps only in records that no certificate covers.
    conflicting_receipt: Option<Arc<Receipt>>,
    /// The receipts of trees that were just fetched. Their sources may have replaced them by larger ones meanwhile.
    fetched_receipts: Vec<Arc<Receipt>>,
    /// The tree before a damaged span, and the tree after it.
    damage: Option<(CompactRange, Checkpoint)>,
    catch_up_target: Option<Checkpoint>,
    /// The last repair failed, so the log's growth has the next turn.
    defers_repair: bool,
    sources: Sources,
    rotation: SourceRotation,
    mirrors: MirrorMonitor,
    stripes: StripeSchedule,
    window: TransferWindow,
    /// The [`Fetch::stride`] at the end of the log.
    stride: Option<u64>,
    exchange: PeerExchange,
    branches: BranchCopies,
    tail_survey: TailSurvey,
    fetch: Option<Fetch>,
    /// When the fetch needs a step although no reply has arrived.
    step_at: Option<Duration>,
    /// No data is requested before this time.
    resume_at: Option<Duration>,
    is_settled: bool,
    /// See [`Self::has_whole_tail`].
    has_heard_mirrors: bool,
    /// Whether [`Self::has_caught_up_with_peers`] has been true for a closing log that consensus writes.
    has_whole_closing_log: bool,
    effects: ReplicatorEffects,
}

impl Replicator {
    /// `head` is verified and names the log. Time is monotonic and starts at zero.
    pub fn new(config: ReplicatorConfig, head: Arc<RootSnapshot>) -> Self {
        Self {
            sources: Sources::new(config.log.center, config.own_center),
            rotation: SourceRotation::new(config.own_center),
            mirrors: MirrorMonitor::new(config.mirror_stall_timeout),
            config,
            head,
            matching_size: 0,
            older_head: None,
            older_anchor_size: 0,
            witnessed_anchor: None,
            certified_size: 0,
            stored_certificate_size: 0,
            conflicting_receipt: None,
            fetched_receipts: Vec::new(),
            damage: None,
            catch_up_target: None,
            defers_repair: false,
            stripes: StripeSchedule::new(),
            window: TransferWindow::new(),
            stride: None,
            exchange: PeerExchange::default(),
            branches: BranchCopies::default(),
            tail_survey: TailSurvey::default(),
            fetch: None,
            step_at: None,
            resume_at: Some(Duration::ZERO),
            is_settled: false,
            has_heard_mirrors: false,
            has_whole_closing_log: false,
            effects: ReplicatorEffects::default(),
        }
    }

    /// `shared_time` advances like `now`, and is about equal at the center's validators. A difference costs only bytes.
    pub fn set_shared_time(&mut self, now: Duration, shared_time: Duration) {
        self.stripes.set_shared_time(now, shared_time);
    }

    /// Takes the size of the largest certificate that the validator has for its active branch, from any origin.
    pub fn set_stored_certificate_size(&mut self, size: u64) {
        self.stored_certificate_size = size;
    }

    /// Adds the sources that are not known yet. Their first turns are in this order.
    pub fn handle_sources(&mut self, sources: impl IntoIterator<Item = SourceId>) {
        let registry = &self.head.state.registry;
        let mirror_centers = ledger::list_assigned_mirrors(registry, self.config.own_center);
        for source in sources {
            if self.config.is_member
                && source.center != self.config.own_center
                && registry.is_center_active(source.center)
            {
                self.mirrors.add_source(source, mirror_centers.contains(&source.center));
            }
            self.sources.add_source(source);
            self.rotation.add_source(source);
        }
    }

    /// Takes a verified head, and the size of the largest root anchor that the log is known to hold.
    pub fn handle_head(&mut self, now: Duration, view: &dyn LogView, head: Arc<RootSnapshot>, matching_size: u64) {
        let previous = std::mem::replace(&mut self.head, head);
        self.matching_size = self.matching_size.max(matching_size);
        let previous = &previous.state.chain.logs[&self.config.log];
        let state = self.get_log_state();
        let lacks_new_anchor = previous != state && holds_checkpoint(view, &self.get_anchor()) != Ok(true);
        let has_new_status = previous.status != state.status;
        if has_new_status {
            self.tail_survey.restart_survey(now);
        }
        if self.has_forked() {
            // The log ends at its anchor, and the sources no longer serve a losing branch as their active one.
            self.fetch.take_if(|fetch| fetch.goal == FetchGoal::Receipts);
        }
        if lacks_new_anchor || has_new_status {
            self.is_settled = false;
            self.has_heard_mirrors = false;
            self.sources.start_survey(now);
        }
    }

    /// Takes the verified anchor beyond the head's that witness votes have made root-final, if the log may lack it.
    pub fn handle_witnessed_anchor(&mut self, now: Duration, view: &dyn LogView, anchor: Option<&AnchorCertificate>) {
        let is_missing = |anchor: &&AnchorCertificate| holds_checkpoint(view, &anchor.statement.checkpoint) != Ok(true);
        let anchor = if self.is_growing() { anchor.filter(is_missing) } else { None };
        if anchor != self.witnessed_anchor.as_ref() {
            self.witnessed_anchor = anchor.cloned();
            self.sources.start_survey(now);
        }
    }

    /// Requests the records that extend `start` to `end`. The driver reports one span at a time.
    pub fn handle_damage(&mut self, now: Duration, start: CompactRange, end: Checkpoint) {
        self.damage = (start.get_end() < end.size).then_some((start, end));
        self.fetch = None;
        self.sources.start_survey(now);
    }

    /// Sets the tree that consensus needs. `size` is that of the log with each [`LogWrite::CatchUp`] that is still to
    /// be appended. Repeat the call if one is refused.
    pub fn handle_catch_up_target(&mut self, now: Duration, size: u64, target: Option<Checkpoint>) {
        let is_current =
            |fetch: &Fetch| Some(fetch.get_last_target().tree) == target && fetch.frontier.get_end() == size;
        self.fetch.take_if(|fetch| fetch.goal == FetchGoal::CatchUp && !is_current(fetch));
        if target.is_some() && target != self.catch_up_target {
            self.sources.start_survey(now);
        }
        self.catch_up_target = target;
    }

    /// Asks the validators of all other centers once for their newest receipt of a log that consensus writes.
    pub fn start_mirror_survey(&mut self, now: Duration) {
        self.mirrors.start_survey(now);
    }

    /// Polls the mirrors until they hold `size` entries, for an anchor that is due.
    pub fn handle_due_anchor(&mut self, now: Duration, size: u64) {
        self.mirrors.await_size(now, size);
    }

    /// Takes the answer to the source's request. `None` reports a timeout or a transport error.
    pub fn handle_reply(&mut self, now: Duration, view: &dyn LogView, id: SourceId, reply: Option<SourceReply>) {
        let Some((request, sent_at)) = self.sources.find_source(id).and_then(|source| source.finish_request(now))
        else {
            return;
        };
        let is_poll =
            matches!(request, LogRequest::Summary | LogRequest::Branches | LogRequest::CertifiedRecords { .. });
        let reply = reply.filter(|reply| is_poll || reply.response != LogResponse::Unavailable);
        let duration = self.rotation.finish_request(now, id, reply.is_some()).unwrap_or_default();
        let result = match request {
            LogRequest::Summary => {
                self.rotation.record_poll(id, now - sent_at);
                let had_summary = self.sources.find_source(id).is_some_and(|source| source.summary.is_some());
                let result = self.handle_summary(view, id, reply);
                self.record_offered_tail(id, sent_at);
                self.record_mirror_reply(now, view, id);
                self.request_branch_list(now, id, had_summary);
                self.request_older_anchor(now, view, id);
                result.map_err(TransferError::from)
            }
            LogRequest::Branches => {
                self.request_older_anchor(now, view, id);
                self.handle_branch_list(id, reply).map_err(TransferError::from)
            }
            LogRequest::MatchingAnchor => self.handle_older_anchor(view, reply).map_err(TransferError::from),
            LogRequest::MatchingHead => self.handle_older_head(reply).map_err(TransferError::from),
            LogRequest::CertifiedRecords { .. } => self.handle_peer_chunk(now, view, id, reply),
            _ => self.handle_fetch_reply(now, view, id, reply, duration),
        };
        match result {
            Ok(()) => {}
            Err(TransferError::LocalTree(error)) => self.pause_after_error(now, error),
            Err(TransferError::Source(fault)) => self.record_fault(now, id, fault),
        }
    }

    pub fn handle_write_failure(&mut self, now: Duration) {
        self.branches.handle_failure();
        self.abandon_fetch(now + RETRY_DELAY);
    }

    /// `view` is the active branch of the stored log.
    pub fn poll_effects(&mut self, now: Duration, view: &dyn LogView) -> ReplicatorEffects {
        self.sources.update_fallback(self.get_log_state().get_size());
        if self.effects.write.is_none() && self.resume_at.is_none_or(|resume_at| resume_at <= now) {
            self.resume_at = None;
            self.step_at = None;
            if let Err(error) = self.advance_replication(now, view) {
                self.pause_after_error(now, error);
            }
        }
        if self.effects.write.is_some() {
            // `view` lacks the write, so the next step waits for the next poll.
            self.resume_at = Some(now);
        }
        self.has_whole_closing_log |= self.is_comparing_closing_log() && self.has_caught_up_with_peers(view);
        if self.needs_sources() {
            self.effects.requests.extend(self.sources.start_polls(now, self.needs_new_receipts()));
        }
        if self.is_written_by_consensus() {
            for id in self.mirrors.list_due_sources(now) {
                if self.sources.is_idle(id) {
                    self.send_request(now, id, LogRequest::Summary);
                }
            }
        }
        std::mem::take(&mut self.effects)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let poll_at =
            if self.needs_sources() { self.sources.get_poll_deadline(self.needs_new_receipts()) } else { None };
        let fetch_at = self.resume_at.or(self.step_at);
        let mirror_at =
            self.is_written_by_consensus().then(|| self.mirrors.get_deadline(|id| self.sources.is_idle(id)));
        [poll_at, fetch_at, mirror_at.flatten()].into_iter().flatten().min()
    }

    pub fn is_mirror_survey_finished(&self, now: Duration) -> bool {
        self.mirrors.is_survey_finished(now)
    }

    /// Returns `None` unless this validator anchors the log, and waits for its mirrors.
    pub fn compute_mirror_progress(&self, now: Duration) -> Option<MirrorProgress> {
        if self.is_written_by_consensus() { self.mirrors.compute_progress(now) } else { None }
    }

    /// Returns whether, since the root last changed its ruling, the log has once had all that its sources offered.
    pub fn is_settled(&self) -> bool {
        self.is_settled
    }

    /// Returns whether the log is known to end where its copies do. Unlike [`Self::is_settled`], that takes an answer from a
    /// quorum of each assigned mirror, which may be the last holder of entries above the anchor.
    pub fn has_whole_tail(&self) -> bool {
        self.is_settled && (self.has_heard_mirrors || !self.is_following())
    }

    /// Returns whether no quorum of the own center can hold more of the log than `view`: as many peers as a quorum leaves
    /// out have stated that they do not. It is false while consensus writes an open log.
    pub fn has_caught_up_with_peers(&self, view: &dyn LogView) -> bool {
        if self.has_forked() && self.holds_anchor() {
            return self.branches.has_caught_up_with_peers;
        }
        if !self.is_following() && !self.is_comparing_closing_log() {
            return !self.is_written_by_consensus() || self.has_whole_closing_log;
        }
        let offers_nothing = |summary: &&LogSummary| {
            let has_longer_tail =
                summary.receipt.as_ref().is_some_and(|receipt| receipt.checkpoint.size > view.get_size());
            match self.holds_anchor() {
                _ if self.is_written_by_consensus() => !has_longer_tail && summary.matching_size <= view.get_size(),
                true => !has_longer_tail,
                false => summary.matching_size <= self.matching_size,
            }
        };
        let summaries = self.list_peers().filter_map(|peer| peer.summary.as_ref());
        summaries.filter(offers_nothing).count() >= self.rotation.get_fault_count(self.config.own_center)
    }

    pub fn holds_anchor(&self) -> bool {
        self.matching_size >= self.get_log_state().get_size()
    }

    /// Returns an upper bound on the age of the oldest ground-final entry that the log lacks. There is none until the
    /// log has once reached what the origin offers, since it may lack entries from before the start.
    pub fn compute_lag(&self, now: Duration) -> Option<Duration> {
        if self.is_complete() {
            return Some(Duration::ZERO);
        }
        Some(now.saturating_sub(self.sources.compute_matched_time()?))
    }

    /// Returns whether the epoch is closed, and the log holds its anchor and all that the sources offer.
    pub fn is_complete(&self) -> bool {
        !self.get_log_state().status.is_active() && self.is_settled && self.holds_anchor()
    }

    fn get_log_state(&self) -> &LogState {
        &self.head.state.chain.logs[&self.config.log]
    }

    fn get_anchor(&self) -> Checkpoint {
        self.get_log_state().get_checkpoint(self.config.log)
    }

    /// Returns the first root-final anchor that the log lacks: the head's, or else the witnessed one.
    fn find_missing_anchor(&self) -> Option<Checkpoint> {
        if !self.holds_anchor() {
            return Some(self.get_anchor());
        }
        self.witnessed_anchor.as_ref().map(|anchor| anchor.statement.checkpoint)
    }

    /// Returns the size of the prefix that no receipt of another branch replaces. A kill or an unfinished fetch leaves records
    /// beyond it, which prove nothing without their receipt.
    fn get_protected_size(&self) -> u64 {
        if self.find_missing_anchor().is_some() || self.branches.is_full() {
            return u64::MAX;
        }
        self.get_proven_size()
    }

    /// Returns the size of the prefix that a receipt or an anchor covers.
    fn get_proven_size(&self) -> u64 {
        self.certified_size.max(self.stored_certificate_size).max(self.matching_size)
    }

    fn is_written_by_consensus(&self) -> bool {
        self.config.is_member && self.get_log_state().status.is_active()
    }

    fn is_growing(&self) -> bool {
        !self.config.is_member && self.get_log_state().status.is_active()
    }

    /// A poll occupies a source for a round trip, which a long backlog needs for its chunks.
    fn needs_new_receipts(&self) -> bool {
        self.is_growing() && !self.fetch.as_ref().is_some_and(Fetch::is_first_target_distant)
    }

    /// Returns whether a single branch of ground-final entries may exist above the anchor.
    fn may_have_tail(&self) -> bool {
        let certificate = &self.get_log_state().certificate;
        let has_closing_entry = certificate.as_ref().is_some_and(|certificate| certificate.statement.is_closing);
        !has_closing_entry && !self.has_forked()
    }

    fn has_forked(&self) -> bool {
        matches!(self.get_log_state().status, EpochStatus::Forked { .. })
    }

    /// Returns whether the replicator writes the log, and sources may have more of it.
    fn is_following(&self) -> bool {
        !self.is_written_by_consensus() && (!self.holds_anchor() || self.may_have_tail())
    }

    /// A closing epoch may have no quorum left, and its consensus then never shows whether this log is complete.
    fn is_comparing_closing_log(&self) -> bool {
        self.config.is_member && self.get_log_state().status == EpochStatus::Closing && !self.has_whole_closing_log
    }

    fn needs_sources(&self) -> bool {
        self.damage.is_some()
            || self.catch_up_target.is_some()
            || self.is_following()
            || self.has_forked()
            || self.is_comparing_closing_log()
    }

    fn pause_after_error(&mut self, now: Duration, error: MerkleError) {
        self.handle_write_failure(now);
        self.effects.local_error = Some(error);
    }

    fn handle_summary(
        &mut self,
        view: &dyn LogView,
        id: SourceId,
        reply: Option<SourceReply>,
    ) -> Result<(), SourceFault> {
        let source = self.sources.find_source(id).expect("the source had a request");
        source.summary = None;
        let mut summary = match reply.map(|reply| reply.response) {
            Some(LogResponse::Summary(summary)) => summary,
            // Unlike a source that is down, this one states that it has no copy.
            Some(LogResponse::Unavailable) => {
                source.summary = Some(LogSummary::default());
                return Ok(());
            }
            Some(_) => return Err(SourceFault::UnexpectedResponse),
            // A source that is down is polled at the usual rate, so that the lag ends as soon as it returns.
            None => return Ok(()),
        };
        let is_known =
            |tree: &Checkpoint| tree.size <= self.certified_size && holds_checkpoint(view, tree) != Ok(false);
        summary.receipt = summary.receipt.filter(|receipt| !is_known(&receipt.checkpoint));
        if let Some(receipt) = &summary.receipt {
            if receipt.checkpoint.log != self.config.log || receipt.checkpoint.size > summary.size {
                return Err(SourceFault::UnexpectedResponse);
            }
            let validators = self.head.state.registry.get_validators(self.config.log).expect("the head names the log");
            receipt.verify(self.config.verifier.get_context(), validators)?;
        }
        source.record_claim(summary.receipt.as_ref().map_or(0, |receipt| receipt.checkpoint.size));
        source.summary = Some(summary);
        Ok(())
    }

    fn record_mirror_reply(&mut self, now: Duration, view: &dyn LogView, id: SourceId) {
        if !self.is_written_by_consensus() || id.center == self.config.own_center {
            return;
        }
        let summary = self.sources.find_source(id).expect("the source had a request").summary.as_ref();
        // Only the holder of the longer branch can build evidence, so every receipt is compared, however short.
        let receipt = summary.and_then(|summary| summary.receipt.clone());
        let unmatched_receipt = receipt.filter(|receipt| holds_checkpoint(view, &receipt.checkpoint) == Ok(false));
        let size = summary.map(|summary| if unmatched_receipt.is_some() { 0 } else { summary.size });
        self.mirrors.record_reply(now, id, size);
        self.effects.conflicting_receipts.extend(unmatched_receipt);
    }

    fn handle_older_head(&mut self, reply: Option<SourceReply>) -> Result<(), SourceFault> {
        let LogResponse::MatchingHead(head) = reply.ok_or(SourceFault::Unavailable)?.response else {
            return Err(SourceFault::UnexpectedResponse);
        };
        self.config.verifier.verify_snapshot(&head)?;
        let known_size = self.get_older_anchor().map_or(self.matching_size, |anchor| anchor.size);
        match head.state.chain.logs.get(&self.config.log) {
            Some(state) if state.get_size() > known_size => self.older_head = Some(head),
            _ => return Err(SourceFault::Unavailable),
        }
        Ok(())
    }

    fn get_older_anchor(&self) -> Option<Checkpoint> {
        Some(self.older_head.as_ref()?.state.chain.logs[&self.config.log].get_checkpoint(self.config.log))
    }

    fn record_fault(&mut self, now: Duration, id: SourceId, fault: SourceFault) {
        let source = self.sources.find_source(id).expect("the source had a request");
        if matches!(fault, SourceFault::TreeMismatch { .. }) {
            self.branches.suspects_conflict = true;
            self.effects.conflicting_receipts.extend(source.summary.take().and_then(|summary| summary.receipt));
        }
        source.record_fault(now);
        self.rotation.suspend_source(now, id);
        self.effects.source_faults.push((id, fault));
    }

    fn schedule_step(&mut self, time: Duration) {
        self.step_at = Some(self.step_at.map_or(time, |earlier| earlier.min(time)));
    }

    fn finish_step(&mut self, now: Duration, write: Option<LogWrite>) {
        assert!(self.effects.write.is_none(), "poll_effects must be called after each input");
        match write {
            Some(LogWrite::Repair(_)) => self.damage = None,
            Some(LogWrite::DetachBranch { fork_index }) => {
                self.config.has_orphaned_branch = true;
                self.certified_size = 0;
                self.branches.forget_conflicts();
                self.damage.take_if(|(_, end)| end.size > fork_index);
            }
            Some(LogWrite::ExtendBranch { is_last, .. }) => {
                let frontier = self.fetch.as_ref().map(|fetch| fetch.frontier.clone());
                self.branches.set_frontier(if is_last { None } else { frontier });
            }
            Some(LogWrite::Append(_) | LogWrite::CatchUp(_) | LogWrite::StartBranch { .. }) | None => {}
        }
        self.effects.write = write;
        let Some(fetch) = &mut self.fetch else { return };
        if let Some(extension) = fetch.extension.take() {
            self.effects.extension = Some(extension);
        }
        if fetch.is_appending() {
            self.stride = fetch.stride;
        }
        while let Some(target) = fetch.take_reached_target() {
            if let Some(CheckpointCertificate::Receipt(receipt)) = target.certificate.as_deref() {
                self.fetched_receipts.push(Arc::new(receipt.clone()));
                self.stripes.record_fetched_receipt(now - target.known_at);
            }
        }
        if self.fetch.take_if(|fetch| fetch.is_finished).is_some_and(|fetch| fetch.goal == FetchGoal::CatchUp) {
            self.catch_up_target = None;
        }
    }
}

/// Returns whether the first `checkpoint.size` entries of `view` have `checkpoint.root`.
fn holds_checkpoint(view: &dyn LogView, checkpoint: &Checkpoint) -> Result<bool, MerkleError> {
    Ok(checkpoint.size <= view.get_size() && Checkpoint::read(view, checkpoint.log, checkpoint.size)? == *checkpoint)
}
