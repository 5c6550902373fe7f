//! Reads and proofs.

use super::branch::Branch;
use super::format::{CONTROL_ITEM_BYTES, GROUP_LEVEL, LogRecord, StreamKind};
use super::page::PageContent;
use crate::StorageError;
use orbital_merkle::{Hash, NodeSource, SourceError};
use orbital_protocol::{Checkpoint, Leaf, LogId, LogView, MissionTime, PrincipalId};
use orbital_transfer::{IndexedLog, LogSnapshot, RecordSource};
use std::ops::Range;
use std::sync::Arc;

/// Bytes per read when a lookup scans a span.
const SCAN_BYTES: usize = 256 << 10;

/// Read access to one branch of a log, from any thread. It sees every append, also before the append is durable.
///
/// Every byte that it returns has passed a checksum. A reader stays on its branch when that branch is detached.
#[derive(Clone)]
pub struct LogReader {
    pub(super) branch: Arc<Branch>,
}

impl LogReader {
    pub fn get_log_id(&self) -> LogId {
        self.branch.format.log
    }

    /// The current size and root.
    pub fn compute_checkpoint(&self) -> Checkpoint {
        let position = self.branch.tip.read().position.clone();
        Checkpoint { log: self.get_log_id(), size: position.get_size(), root: position.compute_root() }
    }

    pub fn get_next_sequence(&self, client: PrincipalId) -> u64 {
        self.branch.tip.read().get_next_sequence(client)
    }

    /// Returns the record that holds the entry at `index`.
    pub fn read_record(&self, index: u64) -> Result<LogRecord, StorageError> {
        Ok(self.branch.load_page(index, PageContent::Record)?.get_record(index).clone())
    }

    /// Returns consecutive records, the first of which holds the entry at `from_index`. They occupy about `max_bytes`,
    /// but include at least one record. Returns none if `from_index` is not below the size.
    pub fn read_records(&self, from_index: u64, max_bytes: usize) -> Result<Vec<LogRecord>, StorageError> {
        if from_index >= self.get_size() {
            return Ok(Vec::new());
        }
        let location = self.branch.locate_page(from_index)?;
        if let Some(page) = self.branch.load_pinned_page(&location)?
            && let Some(record) = page.find_record(from_index)
            && orbital_protocol::codec::get_encoded_size(record) >= max_bytes
        {
            return Ok(vec![record.clone()]);
        }
        let records = self.branch.read_record_range(location.record_range, max_bytes as u64)?;
        let mut total_bytes = 0;
        let has_capacity = |record: &LogRecord| {
            total_bytes += orbital_protocol::codec::get_encoded_size(record);
            total_bytes <= max_bytes || record.first_index <= from_index
        };
        Ok(records
            .into_iter()
            .skip_while(|record| record.get_indexes().end <= from_index)
            .take_while(has_capacity)
            .collect())
    }

    /// Returns the submission `(client, sequence)`, however old it is, or `None` if it is not in the log.
    ///
    /// An old one costs a binary search over the snapshots, each of which has every client's next sequence number,
    /// and a scan of one span.
    pub fn find_submission(&self, client: PrincipalId, sequence: u64) -> Result<Option<LogRecord>, StorageError> {
        let (next_sequence, recent_index) = {
            let tip = self.branch.tip.read();
            (tip.get_next_sequence(client), tip.get_recent_index(client, sequence))
        };
        if sequence >= next_sequence {
            return Ok(None);
        }
        let first_index = recent_index.map_or_else(|| self.search_submission(client, sequence), Ok)?;
        self.read_record(first_index).map(Some)
    }

    /// Returns the first `max_count` [control entries](orbital_protocol::Entry::is_control) at or after `from_index`,
    /// with their indexes. The cost does not depend on the number of other entries.
    pub fn read_control_leaves(&self, from_index: u64, max_count: usize) -> Result<Vec<(u64, Leaf)>, StorageError> {
        let indexes = self.read_control_indexes(from_index, max_count)?;
        indexes.into_iter().map(|index| Ok((index, self.load_leaf(index)?))).collect()
    }

    /// Returns the indexes of [`Self::read_control_leaves`], without reading a record.
    pub fn read_control_indexes(&self, from_index: u64, max_count: usize) -> Result<Vec<u64>, StorageError> {
        let first_index = self.branch.get_first_index();
        if from_index < first_index {
            let mut indexes = self.branch.list_prefix_indexes(from_index, max_count)?;
            indexes.extend(self.read_control_indexes(first_index, max_count - indexes.len())?);
            return Ok(indexes);
        }
        let numbers =
            self.branch.search_items(StreamKind::Control, CONTROL_ITEM_BYTES, |index: &u64| *index < from_index)?;
        let read_index =
            |number| self.branch.read_item(StreamKind::Control, number * CONTROL_ITEM_BYTES, CONTROL_ITEM_BYTES);
        numbers.take(max_count).map(read_index).collect()
    }

    fn search_submission(&self, client: PrincipalId, sequence: u64) -> Result<u64, StorageError> {
        let snapshot = self.branch.search_snapshots(|state| state.get_next_sequence(client) <= sequence)?;
        let end = self.branch.read_state_after(&snapshot)?.position;
        let start_index = snapshot.position.get_size();
        let mut local_index = start_index;
        if self.is_released(start_index)? {
            let start_offset = self.branch.locate_page(start_index)?.record_range.start;
            let record_range = start_offset..end.get_length(StreamKind::Records);
            if let Some(first_index) = self.branch.find_pinned_submission(record_range, client, sequence) {
                return Ok(first_index);
            }
            local_index = self.branch.find_first_page_from(self.get_released_offset())?.min(end.get_size());
        }
        for indexes in [local_index..end.get_size(), start_index..local_index] {
            if let Some(first_index) = self.scan_records(indexes, client, sequence)? {
                return Ok(first_index);
            }
        }
        Err(self.branch.report_corruption(StreamKind::Records, snapshot.position.get_length(StreamKind::Records)))
    }

    fn scan_records(
        &self,
        mut indexes: Range<u64>,
        client: PrincipalId,
        sequence: u64,
    ) -> Result<Option<u64>, StorageError> {
        while !indexes.is_empty() {
            let records = self.read_records(indexes.start, SCAN_BYTES)?;
            let is_match = |record: &&LogRecord| {
                (record.signed.submission.client, record.signed.submission.sequence) == (client, sequence)
            };
            if let Some(record) = records.iter().find(is_match) {
                return Ok(Some(record.first_index));
            }
            indexes.start = records.last().map_or(indexes.end, |last| last.get_indexes().end);
        }
        Ok(None)
    }

    /// Returns whether a read of the entry at `index` may need the archive.
    pub fn is_released(&self, index: u64) -> Result<bool, StorageError> {
        let released_offset = self.get_released_offset();
        Ok(released_offset > 0 && self.branch.locate_page(index)?.record_range.start < released_offset)
    }

    fn load_leaf(&self, index: u64) -> Result<Leaf, StorageError> {
        if index < self.branch.get_first_index() {
            return self.branch.read_prefix_leaf(index);
        }
        Ok(self
            .branch
            .load_page(index, PageContent::Record)?
            .get_record(index)
            .create_leaf(index)
            .expect("the record holds index"))
    }

    fn load_node(&self, level: u32, index: u64) -> Result<Hash, StorageError> {
        {
            let tip = self.branch.tip.read();
            let size = tip.position.get_size();
            if index >= size.checked_shr(level).unwrap_or(0) {
                let last_index = index.saturating_add(1).saturating_mul(2u64.saturating_pow(level)) - 1;
                return Err(StorageError::IndexOutOfRange { index: last_index, size });
            }
            if let Some(hash) = tip.get_recent_node(level, index) {
                return Ok(hash);
            }
        }
        if let Some(first) = self.branch.get_first_state().filter(|first| index < first.position.get_size() >> level) {
            let mut subtrees = first.position.frontier.list_subtrees();
            let subtree = subtrees.find(|subtree| (subtree.0, subtree.1) == (level, index));
            return subtree.map_or_else(|| self.branch.read_prefix_node(level, index), |(.., hash)| Ok(hash));
        }
        if level >= GROUP_LEVEL {
            return self.branch.read_stored_node(level, index);
        }
        Ok(self.branch.load_page(((index + 1) << level) - 1, PageContent::Nodes)?.get_node(level, index))
    }
}

impl NodeSource for LogReader {
    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, SourceError> {
        Ok(self.load_node(level, index)?)
    }
}

impl LogView for LogReader {
    fn get_size(&self) -> u64 {
        self.branch.tip.read().position.get_size()
    }

    fn read_leaf(&self, index: u64) -> Result<Leaf, SourceError> {
        Ok(self.load_leaf(index)?)
    }

    fn read_time(&self, index: u64) -> Result<MissionTime, SourceError> {
        if index < self.branch.get_first_index() {
            return Ok(self.branch.read_prefix_leaf(index)?.time);
        }
        Ok(self.branch.load_page(index, PageContent::Record)?.get_record(index).time)
    }
}

impl RecordSource for LogReader {
    fn read_chunk_records(&self, from_index: u64, max_bytes: usize) -> Result<Vec<LogRecord>, SourceError> {
        Ok(self.read_records(from_index, max_bytes)?)
    }
}

impl IndexedLog for LogReader {
    fn get_next_sequence(&self, client: PrincipalId) -> u64 {
        LogReader::get_next_sequence(self, client)
    }

    fn find_submission(&self, client: PrincipalId, sequence: u64) -> Result<Option<LogRecord>, SourceError> {
        Ok(LogReader::find_submission(self, client, sequence)?)
    }

    fn read_control_indexes(&self, from_index: u64, max_count: usize) -> Result<Vec<u64>, SourceError> {
        Ok(LogReader::read_control_indexes(self, from_index, max_count)?)
    }

    fn read_control_leaves(&self, from_index: u64, max_count: usize) -> Result<Vec<(u64, Leaf)>, SourceError> {
        Ok(LogReader::read_control_leaves(self, from_index, max_count)?)
    }

    fn accepts_snapshot(&self) -> bool {
        self.get_size() == 0 && self.branch.cold_records.archive.get().is_some()
    }

    fn lacks_pinned_pages(&self) -> bool {
        LogReader::lacks_pinned_pages(self) || self.lacks_prefix_leaves()
    }

    fn lacks_prefix(&self) -> bool {
        self.branch.get_first_index() > 0
    }

    fn read_safe_snapshot(&self, max_size: u64) -> Option<LogSnapshot> {
        self.find_safe_snapshot(max_size).ok()?
    }
}
