//! Keeps one epoch's stored log intact and equal to what the root has ruled, on a background thread.
//! `docs/storage.md` describes scrubbing, repair, retention and fork resolution.

mod peers;
mod retention;
mod ruling;
mod scrubbing;
mod server;

pub(crate) use server::{identify_validator, serve_peer};

use crate::{epoch::Epoch, node::Node};
use orbital_storage::LogSyncer;
use peers::Peers;
use retention::RetentionTask;
use ruling::RulingTask;
use scrubbing::ScrubTask;
use std::{sync::Arc, thread::JoinHandle, time::Duration};
use tokio_util::sync::CancellationToken;

/// How soon the thread notices a failed read or a ruling.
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
        let mut peers = Peers::new(&node, epoch.log, &stop_signal);
        let mut ruling = RulingTask::default();
        let mut retention = RetentionTask::new(&node, &epoch, syncer.clone());
        let mut scrubbing = ScrubTask::new(node.clone(), syncer);
        loop {
            if ruling.follow_ruling(&epoch, &mut peers) {
                scrubbing.restart_pass();
                retention.iter_mut().for_each(RetentionTask::reopen_archiver);
            }
            scrubbing.scrub_due_spans(epoch.log, &mut peers);
            retention.iter_mut().for_each(|retention| retention.archive_due_records(&epoch));
            let sleep = async { tokio::time::sleep(POLL_INTERVAL).await };
            if node.runtime.block_on(stop_signal.run_until_cancelled(sleep)).is_none() {
                return Ok(());
            }
        }
    })
}
