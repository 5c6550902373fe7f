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
        if epoch.is_mirror {
            crate::mirror::lower_thread_priority();
        }
        let mut retention = RetentionTask::new(&node, &epoch, syncer.clone());
        let mut scrubbing = ScrubTask::new(node.clone(), syncer);
        let mut orphaned_branch_count = 0;
        loop {
            let stored_count = epoch.orphaned_branch_count.lock();
            // The view follows a change of branches after a moment.
            if let Some(view) = node.find_copy(epoch.log).filter(|view| view.orphaned_branches.len() == *stored_count) {
                if orphaned_branch_count != *stored_count {
                    orphaned_branch_count = *stored_count;
                    scrubbing.restart_pass();
                    retention.iter_mut().for_each(RetentionTask::reopen_archiver);
                }
                scrubbing.scrub_due_spans(&epoch);
                retention.iter_mut().for_each(|retention| retention.archive_due_records(&view));
            }
            drop(stored_count);
            let sleep = async { tokio::time::sleep(POLL_INTERVAL).await };
            if node.runtime.block_on(stop_signal.run_until_cancelled(sleep)).is_none() {
                return Ok(());
            }
        }
    })
}
