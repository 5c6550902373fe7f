//! The state after an uncommitted block, and the rules that a child of that block must follow.

use crate::{Batch, LedgerLog, SharedSubmission, batch::MAX_BATCH_WEIGHT};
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

    /// Returns whether each submission in `run`, which is of one client, can follow the one before it.
    fn has_intact_streams(&self, log: &impl LedgerLog, run: &[SharedSubmission]) -> bool {
        run[0].get_stream().can_follow(self.get_next_position(log, run[0].get_client()).stream)
            && run.windows(2).all(|pair| pair[1].get_stream().can_follow(pair[0].get_stream()))
    }

    pub fn is_closed(&self, log: &impl LedgerLog) -> bool {
        self.get_next_sequence(log, PrincipalId::LEDGER) > 0
    }

    /// Returns the log size after a child with `batch`.
    pub fn compute_position(&self, log: &impl LedgerLog, batch: &Batch) -> u64 {
        log.get_batch_start(self.block.position, batch.time).saturating_add(batch.get_entry_count())
    }

    /// Checks every rule that is the same on all validators. Keys and clocks are not.
    pub fn is_valid_child(&self, log: &impl LedgerLog, child: &Block<Batch>) -> bool {
        let batch = &child.payload;
        // Sorting by client makes each client's leaves adjacent, so that one proof covers them.
        let has_consecutive_sequences =
            batch.submissions.chunk_by(|left, right| left.get_client() == right.get_client()).all(|run| {
                let first_sequence = self.get_next_sequence(log, run[0].get_client());
                // An invalid ancestor can set `first_sequence` to `u64::MAX`.
                run.iter()
                    .zip(0..)
                    .all(|(item, offset)| first_sequence.checked_add(offset) == Some(item.get_sequence()))
                    && self.has_intact_streams(log, run)
            });
        has_consecutive_sequences
            && batch.submissions.is_sorted_by_key(|submission| submission.get_client())
            && (1..=MAX_BATCH_WEIGHT).contains(&batch.get_weight())
            && batch.time >= self.time
            && child.position == self.compute_position(log, batch)
            && !self.is_closed(log)
    }
}
