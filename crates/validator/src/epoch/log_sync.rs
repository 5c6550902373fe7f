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
    time::Duration,
};
use tokio::sync::watch;

/// The interval is drawn from this range, so that validators that share a disk do not sync together.
const SYNC_INTERVAL_MS: std::ops::Range<u64> = 1_500..2_500;
const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct LogSync {
    /// The size of the active branch that a restart would find.
    pub durable_size: watch::Sender<u64>,
    syncer: LogSyncer,
    /// The store and the value that this process last wrote to it.
    state: Mutex<(StateStore, Option<EpochState>)>,
    requests: Sender<()>,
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
            is_stopping: AtomicBool::new(false),
        };
        (log_sync, receiver)
    }

    pub fn request_sync(&self) {
        let _already_requested = self.requests.try_send(());
    }

    pub fn request_stop(&self) {
        self.is_stopping.store(true, Ordering::Release);
        self.request_sync();
    }

    /// Syncs the log, and stores the root head and the receipts. A new receipt alone is stored only after consensus has
    /// stopped: until then peers supply one.
    pub fn sync_epoch(&self, epoch: &Epoch) -> Result<(), StorageError> {
        let (store, written) = &mut *self.state.lock();
        // The state is read first, so that the synced log covers it.
        let state =
            EpochState { knowledge: epoch.get_prover().get_knowledge().clone(), receipts: epoch.list_receipts() };
        self.durable_size.send_replace(self.syncer.sync_log()?.size);
        let is_current = |written: &EpochState| {
            written.knowledge == state.knowledge
                && (epoch.get_consensus().is_some() || written.receipts == state.receipts)
        };
        if !written.as_ref().is_some_and(is_current) {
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
    let draw_interval = || Duration::from_millis(rand::random_range(SYNC_INTERVAL_MS));
    node.spawn_thread("log-sync", move || {
        let mut interval = draw_interval();
        loop {
            let _timeout = requests.recv_timeout(interval);
            let is_stopping = epoch.log_sync.is_stopping.load(Ordering::Acquire);
            interval = match epoch.log_sync.sync_epoch(&epoch) {
                Ok(()) => draw_interval(),
                Err(error) if error.is_retryable() => {
                    if interval != DISK_FULL_RETRY_INTERVAL {
                        tracing::error!(log = %epoch.log, %error, "cannot sync the entry log");
                    }
                    DISK_FULL_RETRY_INTERVAL
                }
                Err(error) => return Err(error.into()),
            };
            if is_stopping {
                return Ok(());
            }
        }
    })
}
