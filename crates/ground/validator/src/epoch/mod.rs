//! The files of one log of the center, or of the full mirror of another center's, and the threads that maintain them.

mod log_sync;
mod past_epochs;
mod store;
mod stored_head;

pub(crate) use log_sync::DISK_FULL_RETRY_INTERVAL;
pub(crate) use past_epochs::spawn_past_epoch_worker;
pub(crate) use store::StoredLog;
pub use stored_head::{
    read_matching_head, read_stored_head, read_stored_state, read_witnessed_anchor, write_matching_head,
    write_stored_head, write_stored_state, write_witnessed_anchor,
};

use crate::{
    maintenance::MaintenanceSignals,
    node::{Node, join_thread},
};
use anyhow::Context;
use log_sync::LogSync;
use orbital_index::Index;
use orbital_protocol::{Checkpoint, LogId, codec};
use orbital_storage::{Directory, EntryLog, LogOptions, LogSyncer, StateStore, StorageError, StoredState};
use orbital_validator_proto::{EpochState, OpenedLog};
use parking_lot::Mutex;
use std::{
    path::{Path, PathBuf},
    str::FromStr,
    sync::{Arc, atomic::AtomicBool},
    thread::JoinHandle,
    time::{Duration, Instant},
};

const STATE_NAME: &str = "root";
const MATCHING_HEAD_FORMAT_VERSION: u8 = 1;
const MATCHING_HEAD_NAME: &str = "matching-head";
/// A mirror is rarely read, so it keeps less of its log in memory.
const MIRROR_CACHE_DIVISOR: usize = 8;
/// A validator whose write-ahead log takes longer to commit reports that it is not ready.
const MAX_WAL_COMMIT_DURATION: Duration = Duration::from_secs(10);
const EPOCH_DIRECTORY_PREFIX: &str = "epoch-";
const LOG_DIRECTORY_NAME: &str = "log";
const INDEX_DIRECTORY_NAME: &str = "index";
const DAMAGED_LOG_PREFIX: &str = "damaged-log-";
pub(crate) const WAL_DIRECTORY_NAME: &str = "wal";

/// Returns where a validator with `data_directory` keeps the entries of `log`.
pub fn get_log_directory(data_directory: &Path, log: LogId) -> PathBuf {
    data_directory.join(get_epoch_directory_name(log)).join(LOG_DIRECTORY_NAME)
}

/// Lists, in ascending order, the epochs that have a directory in `data_directory`.
pub fn list_stored_epochs(data_directory: &Path) -> std::io::Result<Vec<u32>> {
    list_numbered_directories(data_directory, EPOCH_DIRECTORY_PREFIX)
}

/// Returns whether a validator has run consensus on `data_directory`.
pub fn has_write_ahead_log(data_directory: &Path) -> std::io::Result<bool> {
    let get_path = |epoch| data_directory.join(format!("{EPOCH_DIRECTORY_PREFIX}{epoch}")).join(WAL_DIRECTORY_NAME);
    Ok(list_stored_epochs(data_directory)?.into_iter().any(|epoch| get_path(epoch).exists()))
}

/// Lists, in ascending order, the numbers that follow `prefix` in the names in `parent`.
pub(crate) fn list_numbered_directories<T: FromStr + Ord>(parent: &Path, prefix: &str) -> std::io::Result<Vec<T>> {
    let mut numbers = Vec::new();
    for entry in std::fs::read_dir(parent)? {
        let name = entry?.file_name();
        numbers.extend(name.to_str().and_then(|name| name.strip_prefix(prefix)?.parse::<T>().ok()));
    }
    numbers.sort();
    Ok(numbers)
}

fn get_epoch_directory_name(log: LogId) -> String {
    format!("{EPOCH_DIRECTORY_PREFIX}{}", log.epoch)
}

pub(crate) struct Epoch {
    pub log: LogId,
    /// Whether the log is another center's.
    pub is_mirror: bool,
    pub directory: Directory,
    /// The number of orphaned branches on the disk. It is locked while the active one is scrubbed or set aside.
    pub orphaned_branch_count: Mutex<usize>,
    /// Only the finality stage writes it.
    pub index: Index,
    pub syncer: LogSyncer,
    pub log_sync: LogSync,
    /// When the commit of the write-ahead log that is under way began.
    pub wal_commit_start: Mutex<Option<Instant>>,
    pub threads: Mutex<Vec<JoinHandle<()>>>,
    pub maintenance: MaintenanceSignals,
    /// Whether the archiver has found every released record, or its own shard of it, in the archive.
    pub is_archive_complete: AtomicBool,
}

impl Epoch {
    /// Opens or creates the stores of `log`, starts their threads and adds the epoch to `node`.
    pub fn open(node: &Arc<Node>, log: LogId) -> anyhow::Result<OpenedLog<StoredLog>> {
        let is_mirror = log.center != node.config.center;
        let parent_directory = match is_mirror {
            true => node.directory.open_subdirectory(&crate::mirror::get_mirror_directory_name(log.center))?,
            false => node.directory.clone(),
        };
        let directory = parent_directory.open_subdirectory(&get_epoch_directory_name(log))?;
        // The write-ahead log and the transfer bound the unwritten bytes, so the appender never has to write.
        let mut options = LogOptions { max_unwritten_bytes: u64::MAX, ..create_log_options(&node.config) };
        if is_mirror {
            options.recent_leaf_count /= MIRROR_CACHE_DIVISOR;
            options.recent_record_bytes /= MIRROR_CACHE_DIVISOR as u64;
        }
        let writer = open_entry_log(&directory, log, options)?;
        let archives = node.archive.as_ref().map(|archive| archive.get_log_archives(log, is_mirror));
        if let Some(archives) = &archives {
            writer.get_reader().attach_archive(archives.reads.clone());
        }
        let (state_store, stored) = StateStore::open(&directory, STATE_NAME)?;
        let (head_store, stored_head) = StateStore::open(&directory, MATCHING_HEAD_NAME)?;
        let mut state = match stored {
            StoredState::Intact { payload, .. } => Some(EpochState::decode_state(&payload)?),
            StoredState::Empty | StoredState::Corrupt => None,
        };
        let matching_head = decode_stored(MATCHING_HEAD_FORMAT_VERSION, stored_head)?;
        let (log_sync, sync_requests) = LogSync::new(log, &writer, (state_store, state.as_ref()), head_store);
        let syncer = writer.get_syncer();
        let head = node.get_snapshot();
        let anchor = head.state.chain.logs.get(&log).map(|log_state| log_state.get_checkpoint(log));
        // The old head of a past epoch proves nothing more then, and each would cost a verification.
        if let (Some(state), Some(anchor)) = (&mut state, anchor)
            && node.is_past_epoch(log)
            && head.is_newer_than(&state.knowledge.snapshot)
            && state.knowledge.snapshot.state.chain.logs.get(&log) == head.state.chain.logs.get(&log)
            && anchor.size <= writer.get_size()
            && Checkpoint::read(&writer.get_reader(), log, anchor.size) == Ok(anchor)
        {
            state.knowledge.matching_record = head.prove_record(log).map(Arc::new);
            state.knowledge.snapshot = head;
        }
        let epoch = Arc::new(Self {
            log,
            is_mirror,
            index: Index::open(directory.get_path().join(INDEX_DIRECTORY_NAME)),
            directory,
            orphaned_branch_count: Mutex::new(writer.get_orphaned_branches().len()),
            syncer: syncer.clone(),
            log_sync,
            wal_commit_start: Mutex::default(),
            threads: Mutex::default(),
            maintenance: MaintenanceSignals::default(),
            is_archive_complete: AtomicBool::new(false),
        });
        let reader = writer.get_reader();
        let writer = StoredLog::new(node.clone(), epoch.clone(), writer);
        let opened = OpenedLog::verify_log(&node.verifier, log, writer, state, matching_head).with_context(|| {
            format!("the root head in {} is not from this genesis", epoch.directory.get_path().display())
        })?;
        let opened = opened.with_index(epoch.index.clone());
        if !node.is_past_epoch(log) {
            *epoch.threads.lock() = vec![
                log_sync::spawn_worker(node, &epoch, sync_requests)?,
                crate::maintenance::spawn_worker(node, &epoch)?,
            ];
        }
        if reader.require_prefix().is_err() {
            let thread_node = node.clone();
            epoch.threads.lock().push(node.spawn_thread("snapshot", move || {
                crate::maintenance::keep_prefix_leaves(&thread_node, &reader);
                Ok(())
            })?);
        }
        if let Some(archives) = archives {
            epoch.threads.lock().push(crate::maintenance::spawn_archiver(node, &epoch, syncer, archives.uploads)?);
        }
        node.epochs.write().insert(log, epoch);
        Ok(if is_mirror { opened } else { opened.with_revocations(node.revocations.list_revocations()) })
    }

    pub fn is_wal_blocked(&self) -> bool {
        self.wal_commit_start.lock().is_some_and(|start| start.elapsed() > MAX_WAL_COMMIT_DURATION)
    }

    /// Stops the threads, after a last sync of the entry log. The node and its driver must have stopped.
    pub fn stop_threads(&self) {
        self.log_sync.request_stop();
        std::mem::take(&mut *self.threads.lock()).into_iter().for_each(join_thread);
    }
}

pub fn create_log_options(config: &orbital_config::ValidatorConfig) -> LogOptions {
    let defaults = LogOptions::default();
    LogOptions { segment_bytes: config.segment_bytes.unwrap_or(defaults.segment_bytes), ..defaults }
}

/// Keeps the files of a log whose manifest is beyond repair under another name, and starts empty, as on a new disk.
fn open_entry_log(epoch_directory: &Directory, log: LogId, options: LogOptions) -> anyhow::Result<EntryLog> {
    let open_log = || EntryLog::open(&epoch_directory.open_subdirectory(LOG_DIRECTORY_NAME)?, log, options);
    match open_log() {
        Err(error @ StorageError::Corrupt { .. }) => {
            let path = epoch_directory.get_path();
            let number = list_numbered_directories::<u32>(path, DAMAGED_LOG_PREFIX)?.last().map_or(1, |last| last + 1);
            let damaged_path = path.join(format!("{DAMAGED_LOG_PREFIX}{number}"));
            std::fs::rename(path.join(LOG_DIRECTORY_NAME), &damaged_path).with_context(|| error.to_string())?;
            tracing::error!(%log, %error, "moved the entry log to {}; peers will supply it", damaged_path.display());
            Ok(open_log()?)
        }
        result => Ok(result?),
    }
}

/// Returns `None` for an empty or corrupt store.
pub(crate) fn decode_stored<T: borsh::BorshDeserialize>(version: u8, stored: StoredState) -> anyhow::Result<Option<T>> {
    let StoredState::Intact { payload, .. } = stored else { return Ok(None) };
    Ok(Some(codec::decode_versioned(version, &payload)?))
}
