//! The governance entries of every log that this validator stores. Each archive needs them for its authors' keys.

use crate::{epoch::decode_stored, node::Node};
use orbital_finality::CommandIndex;
use orbital_protocol::{Entry, Leaf, LogId, LogView, LoggedOperation, PrincipalId, codec};
use orbital_storage::{Directory, LogReader, StateStore};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// Per log. The index lists the verified operations first, and the others by turns of their authors.
const MAX_SCANNED_COUNT: usize = 32_768;
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(500);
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
    scan: Mutex<ScanProgress>,
}

#[derive(Default)]
struct ScanProgress {
    started_at: Option<Instant>,
    /// The entries that were read, by log and by the number of branches that the log had set aside.
    indexes: BTreeMap<(LogId, usize), BTreeSet<u64>>,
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

    /// Reads the new governance entries that the index of each full copy and own log lists. It may wait for the disk or an archive.
    pub fn scan_logs(&self, node: &Node) {
        let view = node.get_view();
        if view.copies.keys().all(|log| log.center == node.config.center) {
            return;
        }
        let Some(mut scan) = self.scan.try_lock() else { return };
        if scan.started_at.is_some_and(|time| time.elapsed() < MIN_SCAN_INTERVAL) {
            return;
        }
        scan.started_at = Some(Instant::now());
        for epoch in view.copies.values().filter(|epoch| epoch.active_branch.reader.require_prefix().is_ok()) {
            let indexes = scan.indexes.entry((epoch.log, epoch.orphaned_branches.len())).or_default();
            let commands = CommandIndex::new(&node.get_epoch(epoch.log).index);
            if let Err(error) = self.scan_epoch(&epoch.active_branch.reader, &commands, indexes) {
                tracing::warn!(log = %epoch.log, %error, "cannot read governance entries for the archive");
            }
        }
    }

    fn scan_epoch(
        &self,
        reader: &LogReader,
        commands: &CommandIndex,
        indexes: &mut BTreeSet<u64>,
    ) -> anyhow::Result<()> {
        for index in commands.list_governance_indexes(0, MAX_SCANNED_COUNT)? {
            // For a moment after a start or a rollback, the index can be of another branch.
            if !indexes.contains(&index) && index < reader.get_size() {
                let leaf = reader.read_leaf(index)?;
                indexes.extend(matches!(leaf.entry, Entry::Governance(_)).then_some(index));
                self.add_leaf(&leaf);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::{GovernanceOperation, MissionTime, SignedGovernance};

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
