//! The governance entries of every log that this validator stores. Each archive needs them for its authors' keys.

use crate::{epoch::Epoch, node::Node};
use orbital_protocol::{Leaf, LogId, LoggedOperation};
use orbital_storage::StorageError;
use parking_lot::Mutex;
use std::collections::BTreeMap;

const MAX_LEAF_COUNT_PER_SCAN: usize = 256;

#[derive(Default)]
pub(crate) struct KnownOperations {
    /// Unverified. It only grows.
    operations: Mutex<Vec<LoggedOperation>>,
    /// The next index to scan, by log and by the number of branches that the log had set aside.
    cursors: Mutex<BTreeMap<(LogId, usize), u64>>,
}

impl KnownOperations {
    pub fn add_leaf(&self, leaf: &Leaf) {
        let Some(operation) = LoggedOperation::from_leaf(leaf) else { return };
        let mut operations = self.operations.lock();
        if !operations.contains(&operation) {
            operations.push(operation);
        }
    }

    /// Lists the operations that were added after the first `skip_count`.
    pub fn list_operations(&self, skip_count: usize) -> Vec<LoggedOperation> {
        self.operations.lock()[skip_count..].to_vec()
    }

    /// Reads the next control entries of each full copy and own log. It may wait for the disk or an archive.
    pub fn scan_logs(&self, node: &Node) {
        let mirrored_epochs = node.mirrors.list_epochs();
        if mirrored_epochs.is_empty() {
            return;
        }
        let Some(mut cursors) = self.cursors.try_lock() else { return };
        for epoch in mirrored_epochs.into_iter().chain(node.list_epochs()) {
            let cursor = cursors.entry((epoch.log, epoch.orphaned_branches.read().len())).or_default();
            if let Err(error) = self.scan_epoch(&epoch, cursor) {
                tracing::warn!(log = %epoch.log, %error, "cannot read governance entries for the archive");
            }
        }
    }

    fn scan_epoch(&self, epoch: &Epoch, cursor: &mut u64) -> Result<(), StorageError> {
        for (index, leaf) in epoch.get_active_branch().reader.read_control_leaves(*cursor, MAX_LEAF_COUNT_PER_SCAN)? {
            self.add_leaf(&leaf);
            *cursor = index + 1;
        }
        Ok(())
    }
}
