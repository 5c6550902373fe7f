//! The files of one log of the center, or of the full mirror of another center's, and the threads that maintain them.

mod log_sync;
mod store;
mod stored_head;

pub(crate) use store::StoredLog;
pub use stored_head::{
    read_matching_head, read_stored_head, read_stored_state, read_witnessed_anchor, write_matching_head,
    write_stored_head, write_stored_state,
};

use crate::{
    maintenance::MaintenanceSignals,
    node::{Node, join_thread},
};
use anyhow::Context;
use log_sync::LogSync;
use orbital_protocol::{LogId, codec};
use orbital_storage::archive::ObjectStore;
use orbital_storage::{Directory, EntryLog, LogOptions, StateStore, StoredState};
use orbital_validator_proto::{EpochState, OpenedLog};
use parking_lot::Mutex;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
    thread::JoinHandle,
};

const STATE_NAME: &str = "root";
const MATCHING_HEAD_FORMAT_VERSION: u8 = 1;
const MATCHING_HEAD_NAME: &str = "matching-head";
/// A mirror is rarely read, so it keeps less of its log in memory.
const MIRROR_CACHE_DIVISOR: usize = 8;
const LOG_DIRECTORY_NAME: &str = "log";
pub(crate) const WAL_DIRECTORY_NAME: &str = "wal";

/// Returns where a validator with `data_directory` keeps the entries of `log`.
pub fn get_log_directory(data_directory: &Path, log: LogId) -> PathBuf {
    data_directory.join(get_epoch_directory_name(log)).join(LOG_DIRECTORY_NAME)
}

fn get_epoch_directory_name(log: LogId) -> String {
    format!("epoch-{}", log.epoch)
}

pub(crate) struct Epoch {
    pub log: LogId,
    /// Whether the log is another center's.
    pub is_mirror: bool,
    pub directory: Directory,
    /// Where certified records are copied, if anywhere.
    pub archive: Option<Arc<dyn ObjectStore>>,
    /// The number of orphaned branches on the disk. It is locked while the active one is scrubbed, archived or set aside.
    pub orphaned_branch_count: Mutex<usize>,
    pub log_sync: LogSync,
    pub threads: Mutex<Vec<JoinHandle<()>>>,
    pub maintenance: MaintenanceSignals,
}

impl Epoch {
    /// Opens or creates the stores of `log`, starts their threads and adds the epoch to `node`.
    pub fn open(node: &Arc<Node>, log: LogId) -> anyhow::Result<OpenedLog<StoredLog>> {
        let is_mirror = log.center != node.config.center;
        let (parent_directory, archive) = match is_mirror {
            true => crate::mirror::open_mirror_stores(node, log.center)?,
            false => (node.directory.clone(), node.archive.clone()),
        };
        let directory = parent_directory.open_subdirectory(&get_epoch_directory_name(log))?;
        // The write-ahead log and the transfer bound the unwritten bytes, so the appender never has to write.
        let mut options = LogOptions { max_unwritten_bytes: u64::MAX, ..LogOptions::default() };
        if is_mirror {
            options.recent_leaf_count /= MIRROR_CACHE_DIVISOR;
            options.recent_record_bytes /= MIRROR_CACHE_DIVISOR as u64;
        }
        let writer = EntryLog::open(&directory.open_subdirectory(LOG_DIRECTORY_NAME)?, log, options)?;
        if let Some(objects) = archive.clone() {
            writer.get_reader().attach_archive(orbital_storage::archive::LogArchive::new(objects, log.epoch));
        }
        let (state_store, stored) = StateStore::open(&directory, STATE_NAME)?;
        let (head_store, stored_head) = StateStore::open(&directory, MATCHING_HEAD_NAME)?;
        let state = match stored {
            StoredState::Intact { payload, .. } => Some(EpochState::decode_state(&payload)?),
            StoredState::Empty | StoredState::Corrupt => None,
        };
        let matching_head = decode_stored(MATCHING_HEAD_FORMAT_VERSION, stored_head)?;
        let (log_sync, sync_requests) = LogSync::new(log, &writer, state_store, head_store);
        let syncer = writer.get_syncer();
        let epoch = Arc::new(Self {
            log,
            is_mirror,
            directory,
            archive,
            orphaned_branch_count: Mutex::new(writer.get_orphaned_branches().len()),
            log_sync,
            threads: Mutex::default(),
            maintenance: MaintenanceSignals::default(),
        });
        let writer = StoredLog::new(node.clone(), epoch.clone(), writer);
        let opened = OpenedLog::verify_log(&node.verifier, log, writer, state, matching_head).with_context(|| {
            format!("the root head in {} is not from this genesis", epoch.directory.get_path().display())
        })?;
        *epoch.threads.lock() = vec![
            log_sync::spawn_worker(node, &epoch, sync_requests)?,
            crate::maintenance::spawn_worker(node, &epoch, syncer)?,
        ];
        node.epochs.write().insert(log, epoch);
        Ok(opened)
    }

    /// Stops the threads, after a last sync of the entry log. The driver must have stopped.
    pub fn stop_threads(&self) {
        self.maintenance.stop_signal.cancel();
        self.log_sync.request_stop();
        std::mem::take(&mut *self.threads.lock()).into_iter().for_each(join_thread);
    }
}

/// Returns `None` for an empty or corrupt store.
fn decode_stored<T: borsh::BorshDeserialize>(version: u8, stored: StoredState) -> anyhow::Result<Option<T>> {
    let StoredState::Intact { payload, .. } = stored else { return Ok(None) };
    Ok(Some(codec::decode_versioned(version, &payload)?))
}
