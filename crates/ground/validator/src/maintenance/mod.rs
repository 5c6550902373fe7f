//! Keeps one epoch's stored log intact and within its disk, on a background thread.
//! `docs/storage.md` describes scrubbing, repair and retention.

mod retention;
mod scrubbing;

use crate::{epoch::Epoch, node::Node};
use orbital_storage::LogSyncer;
use retention::RetentionTask;
use scrubbing::ScrubTask;
use std::{sync::Arc, thread::JoinHandle, time::Duration};
use tokio_util::sync::CancellationToken;

/// How soon the thread notices a failed read.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The thread ends after `stop_signal`. It only logs storage errors: `log-sync` ends the process after a fatal one.
pub(crate) fn spawn_worker(
    node: &Arc<Node>,
    epoch: &Arc<Epoch>,
    syncer: LogSyncer,
    stop_signal: CancellationToken,
) -> std::io::Result<JoinHandle<()>> {
    let (thread_node, epoch) = (node.clone(), epoch.clone());
    node.spawn_thread("maintenance", move || {
        let node = thread_node;
        epoch.lower_mirror_priority();
        let mut retention = RetentionTask::new(&node, &epoch, syncer.clone());
        let mut scrubbing = ScrubTask::new(node.clone(), syncer);
        let mut orphaned_branch_count = 0;
        loop {
            let branch_guard = epoch.branch_lock.lock();
            if orphaned_branch_count != epoch.orphaned_branches.read().len() {
                orphaned_branch_count = epoch.orphaned_branches.read().len();
                scrubbing.restart_pass();
                retention.iter_mut().for_each(RetentionTask::reopen_archiver);
            }
            scrubbing.scrub_due_spans(&epoch);
            retention.iter_mut().for_each(|retention| retention.archive_due_records(&epoch));
            drop(branch_guard);
            let sleep = async { tokio::time::sleep(POLL_INTERVAL).await };
            if node.runtime.block_on(stop_signal.run_until_cancelled(sleep)).is_none() {
                return Ok(());
            }
        }
    })
}
