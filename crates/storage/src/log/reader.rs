//! Reads and proofs.

use super::branch::Branch;
use super::format::{CONTROL_ITEM_BYTES, GROUP_LEAF_COUNT, GROUP_LEVEL, NODE_ITEM_BYTES};
use super::format::{LogRecord, StreamKind, get_group_offset, get_node_offset};
use crate::StorageError;
use orbital_merkle::{Hash, MemoryTree, NodeSource, SourceError};
use orbital_protocol::{Checkpoint, Leaf, LogId, LogView, PrincipalId};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

const CACHED_GROUP_COUNT: usize = 32;
const MAX_CACHED_GROUP_BYTES: u64 = 512 << 10;
/// Bytes per read when a lookup scans a span.
const SCAN_BYTES: usize = 256 << 10;

/// The records that overlap one group, and the tree over the group's leaves.
pub(super) struct Group {
    index: u64,
    records: Vec<LogRecord>,
    tree: MemoryTree,
}

/// Newest first. One proof needs up to eight nodes of one group.
pub(super) type GroupCache = Mutex<VecDeque<Arc<Group>>>;

/// Read access to one branch of a log, from any thread. It sees every append, also before the append is durable.
///
/// Every byte that it returns has passed a checksum. A reader stays on its branch when that branch is set aside.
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
        self.map_record(index, LogRecord::clone)
    }

    /// Returns consecutive records, the first of which holds the entry at `from_index`. They occupy about `max_bytes`,
    /// but include at least one record. Returns none if `from_index` is not below the size.
    pub fn read_records(&self, from_index: u64, max_bytes: usize) -> Result<Vec<LogRecord>, StorageError> {
        if from_index >= self.get_size() {
            return Ok(Vec::new());
        }
        let group_range = self.locate_group(from_index >> GROUP_LEVEL)?.0;
        let records = self.branch.read_record_range(group_range, max_bytes as u64)?;
        let mut total_bytes = 0;
        let has_room = |record: &LogRecord| {
            total_bytes += orbital_protocol::codec::get_encoded_size(record);
            total_bytes <= max_bytes || record.first_index <= from_index
        };
        Ok(records
            .into_iter()
            .skip_while(|record| record.get_indexes().end <= from_index)
            .take_while(has_room)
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
        let item_count = self.branch.tip.read().position.get_length(StreamKind::Control) / CONTROL_ITEM_BYTES;
        let read_index =
            |number| self.branch.read_item(StreamKind::Control, number * CONTROL_ITEM_BYTES, CONTROL_ITEM_BYTES);
        let mut candidates = 0..item_count;
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            if read_index(middle)? < from_index { candidates.start = middle + 1 } else { candidates.end = middle }
        }
        let read_leaf = |number| read_index(number).and_then(|index| Ok((index, self.load_leaf(index)?)));
        (candidates.start..item_count).take(max_count).map(read_leaf).collect()
    }

    fn search_submission(&self, client: PrincipalId, sequence: u64) -> Result<u64, StorageError> {
        let snapshot = self.branch.search_snapshots(|state| state.get_next_sequence(client) <= sequence)?;
        let mut index = snapshot.position.get_size();
        loop {
            let records = self.read_records(index, SCAN_BYTES)?;
            let is_match = |record: &&LogRecord| {
                (record.signed.submission.client, record.signed.submission.sequence) == (client, sequence)
            };
            match (records.iter().find(is_match), records.last()) {
                (Some(record), _) => return Ok(record.first_index),
                (None, Some(last)) => index = last.get_indexes().end,
                (None, None) => {
                    let offset = snapshot.position.get_length(StreamKind::Records);
                    return Err(self.branch.report_corruption(StreamKind::Records, offset));
                }
            }
        }
    }

    fn load_leaf(&self, index: u64) -> Result<Leaf, StorageError> {
        self.map_record(index, |record| record.create_leaf(index).expect("the record holds index"))
    }

    fn map_record<T>(&self, index: u64, map: impl FnOnce(&LogRecord) -> T) -> Result<T, StorageError> {
        let group = self.load_group(index)?;
        Ok(map(&group.records[group.records.partition_point(|record| record.get_indexes().end <= index)]))
    }

    /// Returns the byte range of the records of a group, and the group's current leaf count.
    fn locate_group(&self, group_index: u64) -> Result<(Range<u64>, u64), StorageError> {
        {
            let position = &self.branch.tip.read().position;
            if group_index == position.get_size() >> GROUP_LEVEL {
                let range = position.group_start_offset..position.get_length(StreamKind::Records);
                return Ok((range, position.get_size() % GROUP_LEAF_COUNT));
            }
        }
        let range = self.branch.read_location(StreamKind::Tree, get_group_offset(group_index), StreamKind::Records)?;
        Ok((range, GROUP_LEAF_COUNT))
    }

    /// Returns the group that holds the leaf at `index`. A complete group is checked against its stored node.
    fn load_group(&self, index: u64) -> Result<Arc<Group>, StorageError> {
        let size = self.get_size();
        if index >= size {
            return Err(StorageError::IndexOutOfRange { index, size });
        }
        let group_index = index >> GROUP_LEVEL;
        let holds_leaf =
            |group: &&Arc<Group>| group.index == group_index && index % GROUP_LEAF_COUNT < group.tree.get_size();
        if let Some(group) = self.branch.groups.lock().iter().find(holds_leaf) {
            return Ok(group.clone());
        }
        let (range, leaf_count) = self.locate_group(group_index)?;
        let records = self.branch.read_record_range(range.clone(), 0)?;
        let first_index = group_index << GROUP_LEVEL;
        let skipped_count = records.first().map_or(0, |record| first_index.saturating_sub(record.first_index));
        let leaf_hashes = records.iter().flat_map(|record| record.signed.submission.hash_leaves(record.time));
        let tree: MemoryTree = leaf_hashes.skip(skipped_count as usize).take(leaf_count as usize).collect();
        let is_intact = records.first().is_some_and(|record| record.first_index <= first_index)
            && records.is_sorted_by(|previous, next| previous.get_indexes().end == next.first_index)
            && tree.get_size() == leaf_count
            && (leaf_count < GROUP_LEAF_COUNT || tree.compute_root() == self.load_node(GROUP_LEVEL, group_index)?);
        if !is_intact {
            return Err(self.branch.report_corruption(StreamKind::Records, range.start));
        }
        let group = Arc::new(Group { index: group_index, records, tree });
        if range.end - range.start <= MAX_CACHED_GROUP_BYTES {
            let mut cache = self.branch.groups.lock();
            cache.truncate(CACHED_GROUP_COUNT - 1);
            cache.push_front(group.clone());
        }
        Ok(group)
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
        if level >= GROUP_LEVEL {
            return self.branch.read_item(StreamKind::Tree, get_node_offset(level, index), NODE_ITEM_BYTES);
        }
        let group = self.load_group(((index + 1) << level) - 1)?;
        Ok(group
            .tree
            .get_subtree_hash(level, index % (GROUP_LEAF_COUNT >> level))
            .expect("the group holds the last leaf"))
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
}
