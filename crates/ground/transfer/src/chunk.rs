//! Consecutive records, and the proof that they belong to a tree.

use crate::{LogSnapshot, SourceFault};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::{CompactRange, MerkleError, SourceError};
use orbital_protocol::{Checkpoint, Leaf, LogView, MissionTime, PrincipalId, SignedSubmission};
use std::ops::Range;

/// About 20,000 telemetry entries. With its successor leaf, a chunk fits in a frame of 1 MiB.
pub(crate) const CHUNK_BYTES: usize = 768 << 10;

/// One committed submission and its position in the log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogRecord {
    pub first_index: u64,
    pub time: MissionTime,
    pub signed: SignedSubmission,
}

impl LogRecord {
    /// The indexes of the record's entries.
    pub fn get_indexes(&self) -> Range<u64> {
        self.first_index..self.first_index.saturating_add(self.signed.submission.entries.len() as u64)
    }

    /// Returns the leaf at log index `index`, if this record holds it.
    pub fn create_leaf(&self, index: u64) -> Option<Leaf> {
        self.signed.submission.create_leaf(self.time, index.checked_sub(self.first_index)?.try_into().ok()?)
    }
}

/// Supplies a log's records to other validators.
pub trait RecordSource: LogView {
    /// Returns consecutive records of about `max_bytes`, at least the one that holds the entry at `from_index`.
    fn read_chunk_records(&self, from_index: u64, max_bytes: usize) -> Result<Vec<LogRecord>, SourceError>;
}

/// A log that finds entries by client and by kind.
pub trait IndexedLog: RecordSource {
    /// Returns the number of submissions of `client`, without waiting for the disk.
    fn get_next_sequence(&self, client: PrincipalId) -> u64;

    fn find_submission(&self, client: PrincipalId, sequence: u64) -> Result<Option<LogRecord>, SourceError>;

    /// Returns the first `max_count` indexes from `from_index` for whose entry `Entry::is_control` holds.
    fn read_control_indexes(&self, from_index: u64, max_count: usize) -> Result<Vec<u64>, SourceError>;

    /// Returns those indexes with their leaves.
    fn read_control_leaves(&self, from_index: u64, max_count: usize) -> Result<Vec<(u64, Leaf)>, SourceError>;

    /// Returns whether the log is empty, and can start from a [`LogSnapshot`].
    fn accepts_snapshot(&self) -> bool {
        false
    }

    /// Returns whether the log has started from a snapshot, and reads of the entries before it still fail.
    fn lacks_prefix(&self) -> bool {
        false
    }

    /// Returns whether some control entries are not on the disk: in an archive only, or before the snapshot.
    fn lacks_pinned_pages(&self) -> bool {
        false
    }

    /// Answers [`LogRequest::Snapshot`](crate::LogRequest::Snapshot).
    fn read_safe_snapshot(&self, _max_size: u64) -> Option<LogSnapshot> {
        None
    }
}

/// Requests the records from the one that holds `from_index`, toward `tree_size`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkRequest {
    pub from_index: u64,
    pub tree_size: u64,
}

impl ChunkRequest {
    /// Reads the answer, which is the same at every honest source. It may wait for the disk.
    pub fn read_chunk(self, source: &impl RecordSource) -> Result<RecordChunk, MerkleError> {
        self.read_limited_chunk(source, CHUNK_BYTES)
    }

    /// Reads a valid answer of about `max_bytes`, with at least one record.
    pub fn read_limited_chunk(self, source: &impl RecordSource, max_bytes: usize) -> Result<RecordChunk, MerkleError> {
        let Self { from_index, tree_size } = self;
        if from_index >= tree_size || tree_size > source.get_size() {
            return Err(MerkleError::InvalidRange { start: from_index, end: tree_size });
        }
        let mut records = source.read_chunk_records(from_index, max_bytes)?;
        records.truncate(records.partition_point(|record| record.get_indexes().end <= tree_size).max(1));
        let end_index = records.last().map_or(from_index, |record| record.get_indexes().end);
        let successor = (end_index < tree_size).then(|| source.read_leaf(end_index)).transpose()?;
        let suffix = CompactRange::read(source, tree_size.min(end_index + 1), tree_size)?;
        Ok(RecordChunk { request: self, records, successor, suffix })
    }
}

/// Consecutive records, and the hashes that extend them to the requested tree size.
///
/// An anchor may end inside a submission. That record comes in a chunk of its own, with an empty `suffix`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordChunk {
    pub request: ChunkRequest,
    pub records: Vec<LogRecord>,
    /// The leaf after the records, unless they reach the tree size.
    pub successor: Option<Leaf>,
    /// Covers the leaves after `successor`.
    pub suffix: CompactRange,
}

impl RecordChunk {
    /// Returns the index after the last record, as the source states it.
    pub fn get_end_index(&self) -> u64 {
        self.records.last().map_or(self.request.from_index, |record| record.get_indexes().end)
    }

    /// Returns the indexes of the entries, as the source states them, extended back to the requested one.
    pub(crate) fn get_indexes(&self) -> Range<u64> {
        let from_index = self.request.from_index;
        self.records.first().map_or(from_index, |record| record.first_index.min(from_index))..self.get_end_index()
    }

    pub(crate) fn discard_records_before(&mut self, index: u64) {
        let count = self.records.iter().take_while(|record| record.get_indexes().end <= index).count();
        self.records.drain(..count);
    }

    /// Returns whether `frontier`, the tree after the records, is a prefix of `target` that ends with a whole submission.
    ///
    /// A consistency proof alone would accept a truncated last submission, whose remainder could never be appended.
    pub fn is_prefix_of(&self, frontier: &CompactRange, target: &Checkpoint) -> bool {
        let Some(successor) = &self.successor else { return is_tree_of(frontier, target) };
        let mut frontier = frontier.clone();
        frontier.append_leaf(successor.compute_hash());
        let extension = frontier.append_range(&self.suffix);
        successor.position == 0 && extension.is_ok() && is_tree_of(&frontier, target)
    }

    /// Hashes the records onto `frontier`, and returns the result if they continue it within `target`.
    pub fn extend_frontier(&self, frontier: &CompactRange, target: &Checkpoint) -> Result<CompactRange, SourceFault> {
        self.extend_sparse_frontier(frontier, target, |_, _| {})
    }

    /// `skip_leaves` is [`LogView::append_skipped_leaves`].
    pub(crate) fn extend_sparse_frontier(
        &self,
        frontier: &CompactRange,
        target: &Checkpoint,
        skip_leaves: impl Fn(&mut CompactRange, u64),
    ) -> Result<CompactRange, SourceFault> {
        let mut frontier = frontier.clone();
        let mut leaf_hashes = Vec::new();
        for LogRecord { first_index, time, signed } in &self.records {
            let end_index = frontier.get_end() + leaf_hashes.len() as u64;
            let start_index = target.size.min(*first_index);
            if end_index < start_index {
                frontier.append_leaves(&std::mem::take(&mut leaf_hashes), |_, _| {});
                skip_leaves(&mut frontier, start_index);
            }
            let is_next = start_index == frontier.get_end() + leaf_hashes.len() as u64 && end_index < target.size;
            if !is_next || signed.submission.log != target.log || signed.submission.check_limits().is_err() {
                return Err(SourceFault::UnexpectedResponse);
            }
            leaf_hashes.extend(signed.submission.hash_leaves(*time));
        }
        let covered_count = (leaf_hashes.len() as u64).min(target.size.saturating_sub(frontier.get_end()));
        let (covered, uncovered) = leaf_hashes.split_at(covered_count as usize);
        frontier.append_leaves(covered, |_, _| {});
        if self.records.is_empty() || !self.is_prefix_of(&frontier, target) {
            return Err(SourceFault::TreeMismatch { tree_size: target.size });
        }
        frontier.append_leaves(uncovered, |_, _| {});
        Ok(frontier)
    }
}

fn is_tree_of(frontier: &CompactRange, target: &Checkpoint) -> bool {
    frontier.get_end() == target.size && frontier.compute_root() == Ok(target.root)
}
