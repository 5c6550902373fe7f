//! The control entries before the snapshot from which a log has started, so that its commands need no [prefix](super::prefix).
//!
//! The item file `pinned-prefix` holds each of them with its inclusion proof. The snapshot states their number, so a file
//! with that many proven ones is complete. The proofs have every tree node below the snapshot that a later proof needs.

use super::LogReader;
use super::branch::Branch;
use super::format::{CONTROL_ITEM_BYTES, StreamKind};
use super::prefix::{compute_tree, decode_snapshot};
use crate::disk::Caching;
use crate::{FORMAT_VERSION, ItemFile, RecordError, StorageError};
use orbital_merkle::{Hash, hash_children};
use orbital_protocol::{Checkpoint, Leaf, codec};
use orbital_transfer::{LogSnapshot, ProvenLeaf};
use std::ops::Range;
use std::sync::Arc;

const FILE_NAME: &str = "pinned-prefix";

pub(super) struct PrefixLeaves {
    file: ItemFile,
    /// The index of each leaf and its offset in `file`, in ascending order.
    offsets: Vec<(u64, u64)>,
}

/// Writes the file anew. Nothing reads it until it is complete.
pub struct PrefixLeafWriter {
    branch: Arc<Branch>,
    file: ItemFile,
    tree: Checkpoint,
    missing_count: u64,
    next_index: u64,
}

impl LogReader {
    /// Starts the file for `snapshot`, which may be installed once that is complete, or for the installed one.
    pub fn create_prefix_leaf_writer(&self, snapshot: Option<&LogSnapshot>) -> Result<PrefixLeafWriter, StorageError> {
        let branch = self.branch.clone();
        let state = match snapshot {
            Some(snapshot) => decode_snapshot(&branch.format, snapshot)?,
            None => branch.get_first_state().map(Arc::unwrap_or_clone).unwrap_or_default(),
        };
        branch.remove_prefix_leaves()?;
        Ok(PrefixLeafWriter {
            file: ItemFile::open(&branch.directory, FILE_NAME, |_, _| {})?,
            tree: compute_tree(&branch.format, &state),
            missing_count: state.position.get_length(StreamKind::Control) / CONTROL_ITEM_BYTES,
            next_index: 0,
            branch,
        })
    }

    /// Returns whether the log has started from a snapshot, and the file of the earlier control entries is lost or damaged.
    pub fn lacks_prefix_leaves(&self) -> bool {
        self.branch.get_first_index() > 0 && self.branch.cold_records.prefix_leaves.read().is_none()
    }
}

impl PrefixLeafWriter {
    pub fn get_tree(&self) -> Checkpoint {
        self.tree
    }

    /// Returns the index from which leaves are missing, or `None` if none is.
    pub fn get_next_index(&self) -> Option<u64> {
        (self.missing_count > 0).then_some(self.next_index)
    }

    /// Stores the leaves up to the first one that is out of order or not proven, which is [`StorageError::InvalidRecords`].
    pub fn append_leaves(&mut self, leaves: &[ProvenLeaf]) -> Result<(), StorageError> {
        for proven in leaves {
            if self.get_next_index().is_none_or(|index| proven.index < index) || !proven.is_control_entry_of(&self.tree)
            {
                return Err(RecordError::RootMismatch { size: self.tree.size }.into());
            }
            self.file.append_item(&codec::encode_versioned(FORMAT_VERSION, proven))?;
            (self.next_index, self.missing_count) = (proven.index + 1, self.missing_count - 1);
        }
        Ok(())
    }

    /// Makes the complete file durable.
    pub fn finish_file(self) -> Result<(), StorageError> {
        assert_eq!(self.missing_count, 0, "the file lacks control entries");
        self.file.sync_items()?;
        self.branch.directory.sync_names()?;
        self.branch.load_prefix_leaves()
    }
}

impl Branch {
    /// Verifies the file against the installed snapshot, if there is one, and uses it if it is complete.
    pub fn load_prefix_leaves(&self) -> Result<(), StorageError> {
        let Some(first) = self.get_first_state() else { return Ok(()) };
        let tree = compute_tree(&self.format, &first);
        let mut offsets: Vec<(u64, u64)> = Vec::new();
        let visit_item = |offset, payload: &[u8]| {
            if let Ok(proven) = codec::decode_versioned::<ProvenLeaf>(FORMAT_VERSION, payload)
                && offsets.last().is_none_or(|(index, _)| *index < proven.index)
                && proven.is_control_entry_of(&tree)
            {
                offsets.push((proven.index, offset));
            }
        };
        let file = ItemFile::open_read_only(&self.directory, FILE_NAME, visit_item)?;
        let is_complete = offsets.len() as u64 == first.position.get_length(StreamKind::Control) / CONTROL_ITEM_BYTES;
        let leaves = file.filter(|_| is_complete).map(|file| Arc::new(PrefixLeaves { file, offsets }));
        *self.cold_records.prefix_leaves.write() = leaves;
        Ok(())
    }

    pub fn remove_prefix_leaves(&self) -> Result<(), StorageError> {
        *self.cold_records.prefix_leaves.write() = None;
        match self.directory.find_file(FILE_NAME, Caching::Buffered)? {
            Some(_) => self.directory.remove_file(FILE_NAME),
            None => Ok(()),
        }
    }

    /// Returns the first `max_count` control indexes from `from_index` that precede the snapshot.
    pub fn list_prefix_indexes(&self, from_index: u64, max_count: usize) -> Result<Vec<u64>, StorageError> {
        let leaves = self.get_prefix_leaves()?;
        let start = leaves.offsets.partition_point(|(index, _)| *index < from_index);
        Ok(leaves.offsets[start..].iter().take(max_count).map(|(index, _)| *index).collect())
    }

    pub fn read_prefix_leaf(&self, index: u64) -> Result<Leaf, StorageError> {
        Ok(self.find_prefix_leaf(index..index + 1)?.leaf)
    }

    /// Returns a node whose parent ends before the snapshot, and covers a control entry.
    pub fn read_prefix_node(&self, level: u32, index: u64) -> Result<Hash, StorageError> {
        let proven = self.find_prefix_leaf((index & !1) << level..((index | 1) + 1) << level)?;
        if proven.index >> level != index {
            return Ok(proven.inclusion[level as usize]);
        }
        let hash_parent = |hash, (height, sibling): (u32, &Hash)| match (proven.index >> height) & 1 {
            0 => hash_children(&hash, sibling),
            _ => hash_children(sibling, &hash),
        };
        Ok((0..level).zip(&proven.inclusion).fold(proven.leaf.compute_hash(), hash_parent))
    }

    fn get_prefix_leaves(&self) -> Result<Arc<PrefixLeaves>, StorageError> {
        self.cold_records.prefix_leaves.read().clone().ok_or_else(|| self.describe_absent_prefix())
    }

    /// Returns the first control entry in `indexes`. A damaged item discards the file, so that it is fetched again.
    fn find_prefix_leaf(&self, indexes: Range<u64>) -> Result<ProvenLeaf, StorageError> {
        let leaves = self.get_prefix_leaves()?;
        let item = leaves.offsets.get(leaves.offsets.partition_point(|(index, _)| *index < indexes.start));
        let (_, offset) =
            item.filter(|(index, _)| *index < indexes.end).ok_or_else(|| self.describe_absent_prefix())?;
        let payload = leaves.file.read_item(*offset)?;
        payload.and_then(|payload| codec::decode_versioned(FORMAT_VERSION, &payload).ok()).ok_or_else(|| {
            *self.cold_records.prefix_leaves.write() = None;
            self.describe_absent_prefix()
        })
    }
}
