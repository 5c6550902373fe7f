//! Compares the committed blocks with a log that already holds their entries, as after a transfer or a restore.
//!
//! It hashes the blocks into a tree of their own, so each comparison of roots covers all earlier blocks. The root at the end
//! of the log is in memory. Entries that are released or damaged therefore delay a comparison at most until then.

use crate::{Batch, LedgerError, LedgerLog, SharedSubmission, WalRecord};
use orbital_bft::{Block, Record};
use orbital_merkle::CompactRange;
use orbital_protocol::codec;
use std::collections::BTreeMap;

/// Starts an application record with the frontier after a committed block. No receipt starts with these bytes.
const FRONTIER_TAG: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xfffrontier";

pub(crate) struct CommittedTree {
    /// By size: the tree after the last compared block, and those after blocks that the write-ahead log omits.
    frontiers: BTreeMap<u64, CompactRange>,
}

impl CommittedTree {
    pub fn from_records(records: &[WalRecord]) -> Self {
        let frontiers = records.iter().filter_map(|record| match record {
            Record::Application(bytes) => codec::decode::<CompactRange>(bytes.strip_prefix(FRONTIER_TAG)?).ok(),
            _ => None,
        });
        let frontiers = frontiers.chain([CompactRange::default()]);
        Self { frontiers: frontiers.map(|frontier| (frontier.get_end(), frontier)).collect() }
    }

    /// Returns the application record that lets a write-ahead log omit the blocks up to `position`.
    pub fn encode_frontier(&self, log: &impl LedgerLog, position: u64) -> Option<Vec<u8>> {
        Some([FRONTIER_TAG, &codec::encode(&self.find_frontier(log, position)?)].concat())
    }

    /// Takes the verified tree at the end of a catch-up.
    pub fn insert_frontier(&mut self, frontier: CompactRange) {
        self.frontiers.insert(frontier.get_end(), frontier);
    }

    /// Compares the submissions of `block` that start within `log` with its entries. Returns the others, after the index
    /// of their first entry. Call it for each committed block, in order.
    pub fn skip_held_submissions<'a>(
        &mut self,
        log: &impl LedgerLog,
        block: &'a Block<Batch>,
    ) -> Result<(u64, &'a [SharedSubmission]), LedgerError> {
        let batch = &block.payload;
        let size = log.get_view().get_size();
        let start_index = log.get_batch_start(block.parent.position, batch.time);
        let mut submissions = &batch.submissions[..];
        let mut leaf_hashes = Vec::new();
        while start_index + (leaf_hashes.len() as u64) < size
            && let Some(held) = submissions.split_off_first()
        {
            leaf_hashes.extend(held.submission.hash_leaves(batch.time));
        }
        let end_index = start_index + leaf_hashes.len() as u64;
        if leaf_hashes.is_empty() {
            return Ok((end_index, submissions));
        }
        if end_index > size {
            return Err(describe_divergence(block, size));
        }
        // Only the write-ahead log of an earlier release can lack the frontier.
        if let Some(mut frontier) = self.find_frontier(log, block.parent.position) {
            log.get_view().append_skipped_leaves(&mut frontier, start_index);
            frontier.append_leaves(&leaf_hashes, |_, _| {});
            if read_frontier(log, end_index).is_some_and(|stored| stored != frontier) {
                return Err(describe_divergence(block, size));
            }
            self.frontiers = self.frontiers.split_off(&end_index);
            self.insert_frontier(frontier);
        }
        Ok((end_index, submissions))
    }

    /// Without an own frontier, the blocks up to `position` are those that were appended to `log`.
    fn find_frontier(&self, log: &impl LedgerLog, position: u64) -> Option<CompactRange> {
        self.frontiers.get(&position).cloned().or_else(|| read_frontier(log, position))
    }
}

/// Returns the tree of the first `size` entries of `log`, unless that would wait for an archive or a repair.
pub(crate) fn read_frontier(log: &impl LedgerLog, size: u64) -> Option<CompactRange> {
    if size < log.get_view().get_size() && log.is_archived(size) {
        return None;
    }
    CompactRange::read(log.get_view(), 0, size).ok()
}

pub(crate) fn describe_divergence(block: &Block<Batch>, size: u64) -> LedgerError {
    LedgerError::DivergentBlock { height: block.parent.height + 1, size }
}
