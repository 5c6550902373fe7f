//! The state after an uncommitted block, and the rules that a child of that block must follow.

use crate::{Batch, BlockRejection, LedgerLog, SharedSubmission, batch::MAX_BATCH_WEIGHT, compact::list_runs};
use orbital_bft::{Block, BlockId};
use orbital_protocol::{MissionTime, PrincipalId, StreamPosition};
use std::{collections::HashMap, sync::Arc};

/// The log as it will be if `block` commits.
pub(crate) struct Tip {
    pub block: BlockId,
    pub time: MissionTime,
    /// Overrides the log for the clients of uncommitted blocks: the next sequence number, and the last stream.
    next_sequences: HashMap<PrincipalId, StreamPosition>,
}

impl Tip {
    /// `ancestors` are the uncommitted blocks up to and including `block`. The log must not extend beyond `block`.
    pub fn build(log: &impl LedgerLog, block: BlockId, ancestors: &[Arc<Block<Batch>>]) -> Self {
        let mut tip = Self { block, time: log.get_last_time(), next_sequences: HashMap::new() };
        ancestors.iter().for_each(|ancestor| tip.apply_batch(block, &ancestor.payload));
        tip
    }

    pub fn apply_batch(&mut self, block: BlockId, batch: &Batch) {
        self.block = block;
        self.time = self.time.max(batch.time);
        for submission in &batch.submissions {
            let sequence = submission.get_sequence().saturating_add(1);
            self.next_sequences
                .insert(submission.get_client(), StreamPosition { sequence, stream: submission.get_stream() });
        }
    }

    pub fn get_next_sequence(&self, log: &impl LedgerLog, client: PrincipalId) -> u64 {
        self.get_next_position(log, client).sequence
    }

    fn get_next_position(&self, log: &impl LedgerLog, client: PrincipalId) -> StreamPosition {
        let sequence = log.get_next_sequence(client);
        match self.next_sequences.get(&client) {
            Some(uncommitted) if uncommitted.sequence > sequence => *uncommitted,
            _ => StreamPosition { sequence, stream: log.get_last_stream(client) },
        }
    }

    /// Checks that each submission in `run`, which is of one client, follows the one before it.
    fn check_run(&self, log: &impl LedgerLog, run: &[SharedSubmission]) -> Result<(), BlockRejection> {
        let client = run[0].get_client();
        let mut expected = self.get_next_position(log, client);
        for submission in run {
            let sequence = submission.get_sequence();
            if sequence != expected.sequence {
                return Err(BlockRejection::WrongSequence { client, sequence, expected_sequence: expected.sequence });
            }
            if !submission.get_stream().can_follow(expected.stream) {
                return Err(BlockRejection::BrokenStream { client, sequence });
            }
            // Only an invalid ancestor leads to `u64::MAX`, and consensus ignores the verdict on its children.
            expected = StreamPosition { sequence: sequence.saturating_add(1), stream: submission.get_stream() };
        }
        Ok(())
    }

    pub fn is_closed(&self, log: &impl LedgerLog) -> bool {
        self.get_next_sequence(log, PrincipalId::LEDGER) > 0
    }

    /// Returns the log size after a child with `batch`.
    pub fn compute_position(&self, log: &impl LedgerLog, batch: &Batch) -> u64 {
        log.get_batch_start(self.block.position, batch.time).saturating_add(batch.get_entry_count())
    }

    /// Checks every rule that is the same on all validators. Keys and clocks are not.
    pub fn check_child(&self, log: &impl LedgerLog, child: &Block<Batch>) -> Result<(), BlockRejection> {
        let batch = &child.payload;
        if self.is_closed(log) {
            return Err(BlockRejection::LogClosed);
        }
        if batch.submissions.is_empty() {
            return Err(BlockRejection::Empty);
        }
        if batch.get_weight() > MAX_BATCH_WEIGHT {
            return Err(BlockRejection::Oversized);
        }
        // Sorting by client makes each client's leaves adjacent, so that one proof covers them.
        if !batch.submissions.is_sorted_by_key(SharedSubmission::get_client) {
            return Err(BlockRejection::UnsortedClients);
        }
        list_runs(&batch.submissions).try_for_each(|run| self.check_run(log, run))?;
        if batch.time < self.time {
            return Err(BlockRejection::TimeBeforeParent { time: batch.time, parent_time: self.time });
        }
        let expected_position = self.compute_position(log, batch);
        if child.position != expected_position {
            return Err(BlockRejection::WrongPosition { position: child.position, expected_position });
        }
        Ok(())
    }
}
