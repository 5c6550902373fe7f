//! The governance entries of every log that this validator stores. Each archive needs them for its authors' keys.

use crate::{epoch::decode_stored, node::Node};
use orbital_protocol::{Leaf, LogId, LoggedOperation, PrincipalId, codec};
use orbital_storage::{Directory, LogReader, StateStore, StorageError};
use parking_lot::Mutex;
use std::collections::BTreeMap;

const MAX_LEAF_COUNT_PER_SCAN: usize = 256;
/// Any operator can log invalid operations. Beyond its share, an audit may need `--keys-from` for its valid ones.
const MAX_BYTES_PER_CLIENT: usize = 1 << 20;
const MIN_OPERATION_BYTES: usize = 256;
const RESTORED_NAME: &str = "restored-operations";
const RESTORED_FORMAT_VERSION: u8 = 1;

#[derive(Default)]
pub(crate) struct KnownOperations {
    /// Unverified. It only grows.
    operations: Mutex<Vec<LoggedOperation>>,
    bytes_by_client: Mutex<BTreeMap<PrincipalId, usize>>,
    /// The next index to scan, by log and by the number of branches that the log had set aside.
    cursors: Mutex<BTreeMap<(LogId, usize), u64>>,
}

/// Returns the unverified operations that a restore has left in `data_directory`. A damaged store has none.
pub fn read_restored_operations(data_directory: &Directory) -> anyhow::Result<Vec<LoggedOperation>> {
    let stored = decode_stored(RESTORED_FORMAT_VERSION, StateStore::read_state(data_directory, RESTORED_NAME)?)?;
    let operations: Vec<_> = stored.unwrap_or_default();
    Ok(operations.into_iter().map(|(logged_at, governance)| LoggedOperation { logged_at, governance }).collect())
}

/// The caller holds the lock on `data_directory`.
pub fn write_restored_operations(data_directory: &Directory, operations: &[LoggedOperation]) -> anyhow::Result<()> {
    let operations = Vec::from_iter(operations.iter().map(|operation| (operation.logged_at, &operation.governance)));
    let (mut store, _) = StateStore::open(data_directory, RESTORED_NAME)?;
    Ok(store.write_state(&codec::encode_versioned(RESTORED_FORMAT_VERSION, &operations))?)
}

impl KnownOperations {
    pub fn open(data_directory: &Directory) -> anyhow::Result<Self> {
        Ok(Self { operations: Mutex::new(read_restored_operations(data_directory)?), ..Self::default() })
    }

    pub fn add_leaf(&self, leaf: &Leaf) {
        let Some(operation) = LoggedOperation::from_leaf(leaf) else { return };
        let mut operations = self.operations.lock();
        let mut bytes_by_client = self.bytes_by_client.lock();
        let byte_count = bytes_by_client.entry(leaf.client).or_default();
        if *byte_count < MAX_BYTES_PER_CLIENT && !operations.contains(&operation) {
            *byte_count += codec::get_encoded_size(leaf).max(MIN_OPERATION_BYTES);
            operations.push(operation);
        }
    }

    /// Lists the operations that were added after the first `skip_count`.
    pub fn list_operations(&self, skip_count: usize) -> Vec<LoggedOperation> {
        self.operations.lock()[skip_count..].to_vec()
    }

    /// Reads the next control entries of each full copy and own log. It may wait for the disk or an archive.
    pub fn scan_logs(&self, node: &Node) {
        let view = node.get_view();
        if view.copies.keys().all(|log| log.center == node.config.center) {
            return;
        }
        let Some(mut cursors) = self.cursors.try_lock() else { return };
        for epoch in view.copies.values().filter(|epoch| epoch.active_branch.reader.require_prefix().is_ok()) {
            let cursor = cursors.entry((epoch.log, epoch.orphaned_branches.len())).or_default();
            if let Err(error) = self.scan_epoch(&epoch.active_branch.reader, cursor) {
                tracing::warn!(log = %epoch.log, %error, "cannot read governance entries for the archive");
            }
        }
    }

    fn scan_epoch(&self, reader: &LogReader, cursor: &mut u64) -> Result<(), StorageError> {
        for (index, leaf) in reader.read_control_leaves(*cursor, MAX_LEAF_COUNT_PER_SCAN)? {
            self.add_leaf(&leaf);
            *cursor = index + 1;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::{Entry, GovernanceOperation, MissionTime, SignedGovernance};

    #[test]
    fn keep_other_clients_operations_during_flood() {
        let known = KnownOperations::default();
        for (client, sequence) in (0..5000).map(|sequence| (1, sequence)).chain([(2, 9000)]) {
            let governance = SignedGovernance::create_unsigned(GovernanceOperation { sequence, actions: Vec::new() });
            let client = PrincipalId(client);
            let entry = Entry::Governance(Box::new(governance));
            known.add_leaf(&Leaf {
                time: MissionTime::ZERO,
                client,
                sequence,
                stream_tag: 0,
                stream_id: None,
                position: 0,
                entry,
            });
        }
        let last_operations = known.list_operations(MAX_BYTES_PER_CLIENT / MIN_OPERATION_BYTES);
        assert!(last_operations.iter().map(|logged| logged.governance.operation.sequence).eq([9000]));
    }
}
