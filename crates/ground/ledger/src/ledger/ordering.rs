//! Proposes, validates and applies blocks.

use super::{Ledger, LedgerError, LedgerStatus};
use crate::{
    AppendedBatch, Batch, BlockRejection, Effect, LedgerLog, Placement, Rejection, SharedSubmission, ValidatorMask,
    batch::LOADED_BATCH_WEIGHT,
    compact::list_runs,
    replay::find_missing_submissions,
    tip::Tip,
    verification::{JOB_WEIGHT, Purpose, split_by_weight},
};
use orbital_bft::{Block, BlockId, Effect as ConsensusEffect, Record};
use orbital_protocol::{SignedSubmission, ValidatorId};
use std::sync::Arc;

/// Each block in flight, up to this many, raises the least weight of the next one. Votes cost the same for any block.
const MAX_WEIGHT_STEP_COUNT: usize = 3;
/// A lighter block is hashed in less time than a job costs.
const MIN_PREPARED_WEIGHT: usize = 32 << 10;

impl<Log: LedgerLog, ReplyAddress> Ledger<Log, ReplyAddress> {
    pub(super) fn drain_replica(&mut self) {
        let status = self.replica.get_status();
        if self.observed_view != status.view {
            self.observed_view = status.view;
            self.sent_proposals.clear();
            self.partial_proposals.clear();
            self.proposal_times.clear();
            self.progress.enter_view(self.now, status.timeout);
            self.admission.window.is_leader = self.is_leader();
        }
        while self.failure.is_none()
            && let Some(effect) = self.replica.poll_effect()
        {
            match effect {
                ConsensusEffect::Send { recipient, message } => {
                    let recipient = ValidatorId::from_index(recipient.into());
                    let message = self.compress_message(Some(recipient), message);
                    self.send_message(recipient, message);
                }
                ConsensusEffect::Broadcast(message) => {
                    let message = self.compress_message(None, message);
                    self.effects.push_back(Effect::Broadcast(message));
                    self.send_deferred_shares();
                }
                ConsensusEffect::Append(record) => {
                    match &record {
                        Record::Lock(lock) => self.record_lock(lock.vote.block.height),
                        // A block that arrives after its certificate is stored without a validation.
                        Record::Block(block) => self.prepare_append(block.parent, &block.payload),
                        Record::View(_) | Record::Commit(_) | Record::Application(_) => {}
                    }
                    self.effects.push_back(Effect::AppendWal(record));
                }
                ConsensusEffect::Sync(sync_id) => {
                    self.processing.start_sync(self.now, sync_id);
                    self.effects.push_back(Effect::SyncWal(sync_id));
                }
                ConsensusEffect::Validate { id, block, ancestors } => self.validate_block(id, &block, &ancestors),
                ConsensusEffect::Commit { id, block } => {
                    let result = self.apply_block(id, &block);
                    self.record_failure(result);
                }
                ConsensusEffect::CatchUp { certificate, .. } => {
                    self.start_transfer(certificate);
                }
            }
        }
    }

    pub(super) fn propose_blocks(&mut self) {
        while (!self.mempool.is_empty() || self.closing_since.is_some())
            && let Some(slot) = self.replica.get_proposal_slot()
            && let Some(tip) = self.take_tip(slot.parent, &slot.ancestors)
        {
            let tip = self.tip.insert(tip);
            let submissions = if tip.is_closed(&self.log) {
                Vec::new()
            } else if self.closing_since.is_some() {
                vec![SharedSubmission::new(SignedSubmission::create_closing(self.log_id))]
            } else {
                let min_weight = LOADED_BATCH_WEIGHT * slot.ancestors.len().min(MAX_WEIGHT_STEP_COUNT);
                self.mempool.select_submissions(self.now, min_weight, |client| tip.get_next_sequence(&self.log, client))
            };
            if submissions.is_empty() {
                return;
            }
            let mut waiting_validators = ValidatorMask::default();
            for origin in submissions.iter().filter_map(|submission| self.mempool.get_origin(submission)) {
                waiting_validators.insert_validator(origin.peer.unwrap_or(self.own_id));
            }
            let batch = Batch { time: self.mission_time.max(tip.time), submissions, waiting_validators };
            let position = tip.compute_position(&self.log, &batch);
            let Ok(id) = self.replica.propose(self.now, batch.clone(), position) else { return };
            tip.apply_batch(id, &batch);
            self.proposal_times.insert(id.height, self.now);
            self.prepare_append(slot.parent, &batch);
            self.drain_replica();
        }
    }

    /// Hashes a large block's leaves in a job before it commits. Otherwise the append hashes them, which makes a
    /// lagging validator slower than the quorum that it has to catch up with. See `journal/ground-throughput.md`.
    fn prepare_append(&mut self, parent: BlockId, batch: &Batch) {
        let first_index = self.log.get_batch_start(parent.position, batch.time);
        if batch.get_weight() < MIN_PREPARED_WEIGHT {
            return;
        }
        if let Some(preparation) = self.log.prepare_batch(first_index, batch.time, &batch.submissions) {
            self.start_job(Purpose::Append(preparation), batch.submissions.clone());
        }
    }

    /// Returns the state after `block`, unless the log is already beyond it.
    fn take_tip(&mut self, block: BlockId, ancestors: &[Arc<Block<Batch>>]) -> Option<Tip> {
        let cached = self.tip.take().filter(|tip| tip.block == block);
        (block.position >= self.get_size()).then(|| cached.unwrap_or_else(|| Tip::build(&self.log, block, ancestors)))
    }

    /// Returns the state before `block`, if everything in it but the submissions' keys and roles is valid.
    fn check_block(&mut self, block: &Block<Batch>, ancestors: &[Arc<Block<Batch>>]) -> Result<Tip, BlockRejection> {
        let tip = self.take_tip(block.parent, ancestors);
        let tip = tip.ok_or(BlockRejection::StaleParent { parent_position: block.parent.position })?;
        tip.check_child(&self.log, block)?;
        let time = block.payload.time;
        let tolerance_ms = self.limits.max_clock_difference_ms;
        // After a clock has stepped back, the parent's time stays valid.
        if time > tip.time.max(self.mission_time.add_ms(tolerance_ms)) || time.add_ms(tolerance_ms) < self.mission_time
        {
            return Err(BlockRejection::ClockDifference { time, local_time: self.mission_time });
        }
        Ok(tip)
    }

    /// Only the first rejection in a view is a warning, because a faulty leader can send any number of blocks.
    pub(super) fn record_rejection(&mut self, height: u64, reason: BlockRejection) {
        self.rejected_blocks.count += 1;
        let rejected_count = self.rejected_blocks.count;
        let LedgerStatus { view, leader, .. } = self.get_status();
        if self.rejected_blocks.last_view == view {
            tracing::debug!(view, ?leader, height, rejected_count, %reason, "rejected a block");
        } else {
            tracing::warn!(view, ?leader, height, rejected_count, %reason, "rejected a block");
        }
        self.rejected_blocks.last_view = view;
        self.rejected_blocks.last_reason = Some(reason);
    }

    fn finish_validation(&mut self, id: BlockId, verdict: Result<(), BlockRejection>) {
        self.replica.handle_validated(self.now, id, verdict.is_ok());
        if let Err(reason) = verdict {
            self.record_rejection(id.height, reason);
        }
    }

    fn validate_block(&mut self, id: BlockId, block: &Block<Batch>, ancestors: &[Arc<Block<Batch>>]) {
        let batch = &block.payload;
        let mut tip = match self.check_block(block, ancestors) {
            Ok(tip) => tip,
            Err(reason) => return self.finish_validation(id, Err(reason)),
        };
        tip.apply_batch(id, batch);
        self.tip = Some(tip);
        self.prepare_append(block.parent, batch);

        let is_closing =
            matches!(&batch.submissions[..], [only] if only.is_closing() && only.submission.log == self.log_id);
        if is_closing && self.closing_since.is_none() {
            self.deferred_closing = Some(id);
            return;
        }
        let unverified = batch.submissions.iter().filter(|item| !is_closing && !self.mempool.contains_submission(item));
        let parts: Vec<_> = split_by_weight(unverified.cloned(), JOB_WEIGHT).collect();
        if parts.is_empty() {
            self.finish_validation(id, Ok(()));
        } else {
            self.block_jobs.entry(id).or_default().unfinished_count += parts.len();
            parts.into_iter().for_each(|part| self.start_job(Purpose::Block(id), part));
        }
    }

    pub(super) fn finish_block_job(&mut self, block: BlockId, verdicts: Vec<Result<(), Rejection>>) {
        let Some(jobs) = self.block_jobs.get_mut(&block) else { return };
        jobs.unfinished_count -= 1;
        if let Some(rejection) = verdicts.into_iter().find_map(Result::err) {
            jobs.rejection = Some(BlockRejection::InvalidSubmission(rejection));
        }
        if jobs.unfinished_count == 0 {
            let verdict = jobs.rejection.take().map_or(Ok(()), Err);
            self.block_jobs.remove(&block);
            self.finish_validation(block, verdict);
        }
    }

    fn apply_block(&mut self, id: BlockId, block: &Block<Batch>) -> Result<(), LedgerError> {
        let batch = &block.payload;
        let Some((mut first_index, submissions)) =
            find_missing_submissions(&mut self.committed_tree, &self.log, block)?
        else {
            return Ok(());
        };
        let appended = self.log.append_batch(batch.time, submissions)?;
        assert!(appended.size <= id.position, "size {} exceeds the committed block {id:?}", appended.size);
        self.record_uncertified_append(batch.time);
        self.admission.window.record_block(batch.get_weight(), batch.waiting_validators);
        for submission in submissions {
            self.admission.mark_committed(
                self.now,
                submission,
                Placement { first_index, time: batch.time },
                id.position,
            );
            self.reservations.record_commit(self.now, submission);
            first_index += submission.get_entry_count();
        }
        for run in list_runs(submissions) {
            let client = run[0].get_client();
            let next_sequence = self.log.get_next_sequence(client);
            self.mempool.remove_committed(self.now, client, next_sequence);
            self.reject_displaced(client, next_sequence, self.log.get_last_stream(client));
        }
        // Consensus commits only blocks that are durable, and only on top of a durable position.
        self.durable_size = appended.size;
        self.publish_share(appended.size, appended.root, batch.waiting_validators);
        self.announce_append(appended);
        Ok(())
    }

    pub(super) fn announce_append(&mut self, appended: AppendedBatch) {
        self.has_new_input = true;
        self.effects.push_back(Effect::Appended(appended));
        if self.is_closed() {
            for client in self.mempool.list_clients().chain(self.admission.list_clients()).collect::<Vec<_>>() {
                self.mempool.remove_client(client);
                self.admission.reject_client(client, &Rejection::Closed);
            }
        }
    }
}

/// The verification of one proposed block.
#[derive(Default)]
pub(super) struct BlockJobs {
    unfinished_count: usize,
    rejection: Option<BlockRejection>,
}
