//! Syncs and scrubs all [past epochs](Node::is_past_epoch) on one thread, and removes their write-ahead logs.

use super::{Epoch, WAL_DIRECTORY_NAME};
use crate::{maintenance::ScrubTask, node::Node};
use orbital_protocol::{EpochStatus, LogId, LogView};
use orbital_storage::{LogReader, StorageError};
use orbital_validator_proto::EpochView;
use std::sync::{Arc, atomic::Ordering};
use std::{collections::BTreeMap, fs, io, thread::JoinHandle, time::Duration};

/// Each round scrubs one epoch, so all of them together get at most the rate of one.
const ROUND_INTERVAL: Duration = Duration::from_millis(100);

struct PastEpoch {
    epoch: Arc<Epoch>,
    scrubbing: ScrubTask,
    may_have_wal: bool,
}

pub(crate) fn spawn_past_epoch_worker(node: &Arc<Node>) -> io::Result<JoinHandle<()>> {
    let thread_node = node.clone();
    node.spawn_thread("past-epochs", move || {
        let node = thread_node;
        let mut epochs = BTreeMap::<LogId, PastEpoch>::new();
        for round in 0.. {
            let sleep = async { tokio::time::sleep(ROUND_INTERVAL).await };
            let is_stopping = node.runtime.block_on(node.stop_signal.run_until_cancelled(sleep)).is_none();
            for (log, epoch) in node.epochs.read().iter().filter(|(log, _)| node.is_past_epoch(**log)) {
                epochs.entry(*log).or_insert_with(|| PastEpoch::new(&node, epoch));
            }
            let scrubbed_position = round % epochs.len().max(1);
            for (position, past) in epochs.values_mut().enumerate() {
                match past.sync_changes(&node) {
                    Err(error) if error.is_retryable() && !is_stopping => past.epoch.log_sync.request_sync(),
                    result => result?,
                }
                if !is_stopping && (position == scrubbed_position || past.scrubbing.has_damage()) {
                    past.scrubbing.run_due_steps(&past.epoch);
                }
            }
            if is_stopping {
                break;
            }
        }
        Ok(())
    })
}

impl PastEpoch {
    fn new(node: &Arc<Node>, epoch: &Arc<Epoch>) -> Self {
        epoch.log_sync.request_sync();
        Self { epoch: epoch.clone(), scrubbing: ScrubTask::new(node.clone(), epoch.syncer.clone()), may_have_wal: true }
    }

    fn sync_changes(&mut self, node: &Node) -> Result<(), StorageError> {
        let log_sync = &self.epoch.log_sync;
        let Some(view) = node.find_copy(self.epoch.log) else { return Ok(()) };
        let has_new_entries = view.active_branch.reader.get_size() != log_sync.durable_size.load(Ordering::Acquire);
        let removes_wal = self.may_have_wal && holds_closing_anchor(&view);
        if log_sync.take_sync_request() || has_new_entries || removes_wal {
            log_sync.sync_epoch(node)?;
        }
        if removes_wal {
            self.may_have_wal = false;
            match remove_wal_files(&self.epoch) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    tracing::warn!(log = %self.epoch.log, %error, "cannot remove the write-ahead log of a closed epoch")
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// No block follows a closing entry. After a fork or `close-epoch`, the write-ahead log can be the last copy of a tail.
fn holds_closing_anchor(view: &EpochView<LogReader>) -> bool {
    let state = view.get_root_log();
    state.status == EpochStatus::Closed
        && state.certificate.as_ref().is_some_and(|anchor| anchor.statement.is_closing)
        && view.get_matching_size() == state.get_size()
}

/// The empty directory still shows that a validator has run consensus on this disk.
fn remove_wal_files(epoch: &Epoch) -> io::Result<()> {
    fs::read_dir(epoch.directory.get_path().join(WAL_DIRECTORY_NAME))?
        .try_for_each(|file| fs::remove_file(file?.path()))
}
