//! Makes the entry log and the epoch's root head durable, in the background. No acknowledgement waits for it.

use super::{Epoch, EpochState, STATE_FORMAT_VERSION};
use crate::node::Node;
use crossbeam_channel::{Receiver, Sender};
use orbital_protocol::codec;
use orbital_storage::{EntryLog, LogSyncer, StateStore, StorageError};
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};
use tokio::sync::watch;

/// The interval is drawn from this range, so that validators that share a disk do not sync together.
const SYNC_INTERVAL_MS: std::ops::Range<u64> = 1_500..2_500;
/// Each sync delays the write-ahead log on the same disk, and a mirror can fetch its unsynced entries again.
const MIRROR_SYNC_INTERVAL_MS: std::ops::Range<u64> = 3_000..4_000;
const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct LogSync {
    /// The size of the active branch that a restart would find.
    pub durable_size: watch::Sender<u64>,
    syncer: LogSyncer,
    /// The store and the value that this process last wrote to it.
    state: Mutex<(StateStore, Option<EpochState>)>,
    requests: Sender<()>,
    is_sync_requested: AtomicBool,
    is_stopping: AtomicBool,
}

impl LogSync {
    pub fn new(writer: &EntryLog, state_store: StateStore) -> (Self, Receiver<()>) {
        let (requests, receiver) = crossbeam_channel::bounded(1);
        let log_sync = Self {
            durable_size: watch::Sender::new(writer.get_size()),
            syncer: writer.get_syncer(),
            state: Mutex::new((state_store, None)),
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

    /// Syncs the log, and stores the root head and the receipts. If the quorum is lost for good, no peer can
    /// supply a receipt again.
    pub fn sync_epoch(&self, epoch: &Epoch) -> Result<(), StorageError> {
        let (store, written) = &mut *self.state.lock();
        // The state is read first, so that the synced log covers it.
        let state =
            EpochState { knowledge: epoch.get_prover().get_knowledge().clone(), receipts: epoch.list_receipts() };
        let matching_prover = epoch.matching_head.get_prover();
        self.durable_size.send_replace(self.syncer.sync_log()?.size);
        epoch.matching_head.store_head(matching_prover, &state.knowledge.snapshot)?;
        if written.as_ref() != Some(&state) {
            store.write_state(&codec::encode_versioned(STATE_FORMAT_VERSION, &state))?;
            *written = Some(state);
        }
        Ok(())
    }
}

pub(super) fn spawn_worker(
    node: &Arc<Node>,
    epoch: &Arc<Epoch>,
    requests: Receiver<()>,
) -> std::io::Result<JoinHandle<()>> {
    let epoch = epoch.clone();
    let interval_ms = if epoch.is_mirror { MIRROR_SYNC_INTERVAL_MS } else { SYNC_INTERVAL_MS };
    let draw_interval = move || Duration::from_millis(rand::random_range(interval_ms.clone()));
    node.spawn_thread("log-sync", move || {
        let log_sync = &epoch.log_sync;
        let (mut sync_at, mut is_disk_full) = (Instant::now() + draw_interval(), false);
        loop {
            let _timeout = requests.recv_deadline(sync_at);
            let is_stopping = log_sync.is_stopping.load(Ordering::Acquire);
            let is_requested = log_sync.is_sync_requested.swap(false, Ordering::AcqRel);
            let is_sync_due = is_requested || is_stopping || sync_at <= Instant::now();
            match if is_sync_due { log_sync.sync_epoch(&epoch) } else { log_sync.syncer.write_records() } {
                Ok(()) if is_sync_due => (sync_at, is_disk_full) = (Instant::now() + draw_interval(), false),
                Ok(()) => {}
                Err(error) if error.is_retryable() => {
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
    })
}
