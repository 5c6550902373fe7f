//! Makes appended records durable, on a thread other than the appender's.

use super::OrphanedBranch;
use super::branch::Branch;
use super::copy::CopyRecord;
use super::format::StreamKind;
use super::manifest::Manifest;
use crate::error::PoisonFlag;
use crate::{Directory, StateStore, StorageError};
use orbital_protocol::codec;
use parking_lot::Mutex;
use std::sync::Arc;

const MIN_WRITE_BYTES: u64 = 128 << 10;

/// The state that a restart would find.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DurablePosition {
    pub size: u64,
    /// The marker of the append that produced `size`.
    pub marker: Vec<u8>,
}

/// Syncs the active branch of an [`EntryLog`](super::EntryLog) from any thread.
#[derive(Clone)]
pub struct LogSyncer(pub(super) Arc<SharedLog>);

pub(super) struct SharedLog {
    pub directory: Directory,
    pub poison: PoisonFlag,
    /// Held during every sync. Appends and reads never take it.
    pub durable: Mutex<DurableLog>,
}

pub(super) struct DurableLog {
    pub store: StateStore,
    pub manifest: Manifest,
    pub active_branch: Arc<Branch>,
    pub copy_store: StateStore,
    pub copies: Vec<CopyRecord>,
    pub orphaned_branches: Vec<OrphanedBranch>,
}

impl LogSyncer {
    /// Writes buffered records without a sync, once there are enough for an efficient write. Call it every few
    /// milliseconds: a sync that has a second's worth to write stalls the write-ahead logs on the same disk.
    pub fn write_records(&self) -> Result<(), StorageError> {
        let branch = self.0.durable.lock().active_branch.clone();
        let records = branch.get_stream(StreamKind::Records);
        self.0.guard_write(
            || if records.get_unwritten_bytes() >= MIN_WRITE_BYTES { records.write_tail() } else { Ok(()) },
        )
    }

    /// Makes everything appended so far durable. Performs no I/O if nothing was appended since the last sync.
    ///
    /// After a [retryable](StorageError::is_retryable) error the records stay in memory. After any other error the log
    /// refuses all appends and syncs.
    pub fn sync_log(&self) -> Result<DurablePosition, StorageError> {
        let durable = &mut *self.0.durable.lock();
        self.0.sync_active_branch(durable)?;
        let branch = durable.manifest.get_active_branch();
        Ok(DurablePosition { size: branch.state.position.get_size(), marker: branch.marker.clone() })
    }
}

impl SharedLog {
    /// Runs `write`, unless an earlier write failed for good.
    pub fn guard_write<T>(&self, write: impl FnOnce() -> Result<T, StorageError>) -> Result<T, StorageError> {
        self.poison.check_usable(self.directory.get_path())?;
        self.poison.record_result(write())
    }

    pub fn sync_active_branch(&self, durable: &mut DurableLog) -> Result<(), StorageError> {
        self.guard_write(|| {
            let mut manifest = durable.manifest.clone();
            let record = manifest.branches.last_mut().expect("a manifest has at least one branch");
            {
                let tip = durable.active_branch.tip.read();
                let durable_size = record.state.position.get_size();
                assert!(
                    tip.position.get_size() >= durable_size,
                    "a sync would shrink the branch below durable_size {durable_size}"
                );
                record.state = tip.copy_state();
                record.marker = tip.marker.clone();
            }
            if manifest == durable.manifest {
                return Ok(());
            }
            durable.active_branch.write_streams()?;
            durable.active_branch.sync_streams()?;
            self.directory.sync_names()?;
            durable.write_manifest(manifest)
        })
    }
}

impl DurableLog {
    pub fn write_manifest(&mut self, manifest: Manifest) -> Result<(), StorageError> {
        self.store.write_state(&codec::encode(&manifest))?;
        self.manifest = manifest;
        Ok(())
    }
}
