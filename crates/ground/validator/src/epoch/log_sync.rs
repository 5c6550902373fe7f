//! Makes the entry log and the epoch's root head durable, in the background. No acknowledgement waits for it.

use super::{Epoch, MATCHING_HEAD_FORMAT_VERSION};
use crate::node::Node;
use crossbeam_channel::{Receiver, Sender};
use orbital_protocol::{Hash, LogId, codec};
use orbital_storage::{EntryLog, LogSyncer, StateStore, StateWriter, StorageError};
use orbital_validator_proto::EpochState;
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

/// The interval is drawn from this range, so that validators that share a disk do not sync together.
const SYNC_INTERVAL_MS: std::ops::Range<u64> = 1_500..2_500;
/// Each sync delays the write-ahead log on the same disk, and a mirror can fetch its unsynced entries again.
const MIRROR_SYNC_INTERVAL_MS: std::ops::Range<u64> = 3_000..4_000;
pub(crate) const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct LogSync {
    /// The size of the active branch that a restart would find.
    pub durable_size: AtomicU64,
    log: LogId,
    syncer: LogSyncer,
    stores: Mutex<HeadStores>,
    requests: Sender<()>,
    is_sync_requested: AtomicBool,
    is_stopping: AtomicBool,
}

/// Each store is followed by what this process last wrote to it.
struct HeadStores {
    state_store: StateWriter,
    written_state: Option<EpochState>,
    /// See [`EpochState::compute_log_hash`]. It also covers a state that an earlier process has written.
    stored_log_hash: Option<Hash>,
    head_store: StateWriter,
    written_matching_size: u64,
}

impl LogSync {
    pub fn new(
        log: LogId,
        writer: &EntryLog,
        (state_store, stored_state): (StateStore, Option<&EpochState>),
        head_store: StateStore,
    ) -> (Self, Receiver<()>) {
        let stored_log_hash = stored_state.map(|state| state.compute_log_hash(log));
        let (requests, receiver) = crossbeam_channel::bounded(1);
        let log_sync = Self {
            durable_size: AtomicU64::new(writer.get_size()),
            log,
            syncer: writer.get_syncer(),
            stores: Mutex::new(HeadStores {
                state_store: state_store.into_writer(),
                written_state: None,
                stored_log_hash,
                head_store: head_store.into_writer(),
                written_matching_size: 0,
            }),
            requests,
            is_sync_requested: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
        };
        (log_sync, receiver)
    }

    pub fn request_sync(&self) {
        self.is_sync_requested.store(true, Ordering::Release);
        self.request_write();
    }

    /// Requests a write of the buffered records without a sync. Small, frequent writes keep the disk's queue short for
    /// the write-ahead log.
    pub fn request_write(&self) {
        let _already_requested = self.requests.try_send(());
    }

    pub fn request_stop(&self) {
        self.is_stopping.store(true, Ordering::Release);
        self.request_sync();
    }

    /// Returns whether a sync has been requested since the last call.
    pub fn take_sync_request(&self) -> bool {
        self.is_sync_requested.swap(false, Ordering::AcqRel)
    }

    /// Returns the durable size.
    pub fn sync_entries(&self) -> Result<u64, StorageError> {
        let size = self.syncer.sync_log()?.size;
        self.durable_size.store(size, Ordering::Release);
        Ok(size)
    }

    /// Syncs the log, and stores the root head and the receipts. If the quorum is lost for good, no peer can
    /// supply a receipt again.
    pub fn sync_epoch(&self, node: &Node) -> Result<(), StorageError> {
        let mut stores = self.stores.lock();
        let log = self.log;
        // The view is read first, so that the synced log covers it.
        let Some(view) = node.view.borrow().clone() else { return Ok(()) };
        let Some(epoch) = view.copies.get(&log) else { return Ok(()) };
        let size = self.sync_entries()?;
        node.driver.send_event(move |driver| driver.machine.handle_log_synced(log, size));
        if let Some(head) = epoch.get_older_head()
            && stores.written_matching_size < epoch.get_matching_size()
        {
            stores.head_store.write_state(&codec::encode_versioned(MATCHING_HEAD_FORMAT_VERSION, head))?;
            stores.written_matching_size = epoch.get_matching_size();
        }
        let state = epoch.get_state();
        let log_hash = Some(state.compute_log_hash(log));
        if node.is_past_epoch(log) && stores.stored_log_hash == log_hash {
            // The newer epochs store the newest head.
            stores.written_state = None;
        } else if stores.written_state.as_ref() != Some(&state) {
            stores.state_store.write_state(&state.encode_state())?;
            stores.written_state = Some(state);
            stores.stored_log_hash = log_hash;
        }
        if log.center == node.config.center {
            node.revocations.update_store(&view.revocations, &epoch.get_head().state.registry)?;
        }
        node.disk_origin.record_synced_log(&view, log);
        node.disk_origin.write_origin()?;
        Ok(())
    }
}

pub(super) fn spawn_worker(
    node: &Arc<Node>,
    epoch: &Arc<Epoch>,
    requests: Receiver<()>,
) -> std::io::Result<JoinHandle<()>> {
    let thread_node = node.clone();
    let epoch = epoch.clone();
    let interval_ms = if epoch.is_mirror { MIRROR_SYNC_INTERVAL_MS } else { SYNC_INTERVAL_MS };
    let draw_interval = move || Duration::from_millis(rand::random_range(interval_ms.clone()));
    node.spawn_thread("log-sync", move || {
        let log_sync = &epoch.log_sync;
        let mut sync_at = Instant::now() + draw_interval();
        let mut is_disk_full = false;
        while !thread_node.is_past_epoch(epoch.log) {
            let _timeout = requests.recv_deadline(sync_at);
            let is_stopping = log_sync.is_stopping.load(Ordering::Acquire);
            let is_requested = log_sync.take_sync_request();
            let is_sync_due = is_requested || is_stopping || sync_at <= Instant::now();
            match if is_sync_due { log_sync.sync_epoch(&thread_node) } else { log_sync.syncer.write_records() } {
                Ok(()) if is_sync_due => (sync_at, is_disk_full) = (Instant::now() + draw_interval(), false),
                Ok(()) => {}
                Err(error) if error.is_retryable() && !is_stopping => {
                    if !std::mem::replace(&mut is_disk_full, true) {
                        tracing::error!(log = %epoch.log, %error, "cannot write the entry log");
                    }
                    std::thread::sleep(DISK_FULL_RETRY_INTERVAL);
                    sync_at = Instant::now();
                }
                Err(error) => return Err(error.into()),
            }
            if is_stopping {
                return Ok(());
            }
        }
        Ok(())
    })
}
