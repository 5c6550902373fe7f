//! Keeps one epoch's stored log intact and within its disk, on two background threads.
//! `docs/protocol/storage.md` describes scrubbing, repair and retention.

mod final_prefix;
mod prefix_fetch;
mod prefix_leaves;
mod retention;
mod scrubbing;
mod snapshot_search;

pub(crate) use prefix_leaves::keep_prefix_leaves;
pub(crate) use retention::{PastTasks, spawn_archiver};
pub(crate) use scrubbing::ScrubTask;
pub(crate) use snapshot_search::start_snapshot_search;

use crate::{epoch::Epoch, node::Node};
use orbital_storage::LogRecord;
use std::{
    sync::Arc,
    thread::JoinHandle,
    time::{Duration, Instant},
};
use tokio::sync::Notify;

/// Work that is due within this time is done together.
const MIN_SLEEP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct MaintenanceSignals {
    pub wake_signal: Arc<Notify>,
    repair_records: parking_lot::Mutex<Option<Vec<LogRecord>>>,
}

impl MaintenanceSignals {
    /// Passes on the records that were fetched for the scrubber's damaged span.
    pub fn deliver_repair(&self, records: Vec<LogRecord>) {
        *self.repair_records.lock() = Some(records);
        self.wake_signal.notify_one();
    }
}

/// The thread only logs storage errors: `log-sync` ends the process after a fatal one. It ends once the epoch is past.
pub(crate) fn spawn_worker(node: &Arc<Node>, epoch: &Arc<Epoch>) -> std::io::Result<JoinHandle<()>> {
    let thread_node = node.clone();
    let epoch = epoch.clone();
    node.spawn_thread("maintenance", move || {
        let node = thread_node;
        let signals = &epoch.maintenance;
        if epoch.is_mirror {
            crate::mirror::lower_thread_priority();
        }
        let mut scrubbing = ScrubTask::new(node.clone(), epoch.syncer.clone());
        while !node.is_past_epoch(epoch.log) {
            let mut views = node.view.subscribe();
            let deadline = scrubbing.run_due_steps(&epoch);
            let wait_for_work = async {
                match deadline.map(|deadline| deadline.max(Instant::now() + MIN_SLEEP)) {
                    Some(deadline) => {
                        drop(tokio::time::timeout_at(deadline.into(), signals.wake_signal.notified()).await)
                    }
                    None => drop(views.changed().await),
                }
            };
            if node.runtime.block_on(node.stop_signal.run_until_cancelled(wait_for_work)).is_none() {
                break;
            }
        }
        Ok(())
    })
}

/// Returns false if the validator stops.
fn sleep_unless_stopped(node: &Node, delay: Duration) -> bool {
    node.runtime.block_on(node.stop_signal.run_until_cancelled(async { tokio::time::sleep(delay).await })).is_some()
}
