//! Runs the archiver, if the configuration names an archive. Its thread holds no lock while it waits for the archive.

use crate::{epoch::Epoch, node::Node};
use orbital_protocol::Receipt;
use orbital_storage::archive::LogArchive;
use orbital_storage::log::{ArchiveProgress, Archiver};
use orbital_storage::{LogReader, LogSyncer};
use orbital_validator_proto::EpochView;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

const IDLE_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Each upload of ground-final records writes the last part again, which has up to 4 MiB.
const TAIL_INTERVAL: Duration = Duration::from_secs(30);
/// A pause after this many steps limits the rate to about 80 MB/s.
const MAX_STEPS_PER_CALL: usize = 4;

pub(crate) fn spawn_archiver(
    node: &Arc<Node>,
    epoch: &Arc<Epoch>,
    syncer: LogSyncer,
    archive: LogArchive,
) -> std::io::Result<JoinHandle<()>> {
    let mut task = RetentionTask {
        node: node.clone(),
        syncer,
        archive,
        retained_bytes: node.config.archive.as_ref().map_or(u64::MAX, |config| config.retained_bytes),
        archiver: None,
        orphaned_branch_count: 0,
        tail_receipt: None,
        next_tail_at: Instant::now(),
        uploaded_operation_count: 0,
    };
    let epoch = epoch.clone();
    node.spawn_thread("archiver", move || {
        if epoch.is_mirror {
            crate::mirror::lower_thread_priority();
        }
        loop {
            let delay = match task.node.find_copy(epoch.log).map(|view| task.run_steps(&view)) {
                None => super::MIN_SLEEP,
                Some(Ok(delay)) => delay,
                Some(Err(_)) if task.node.stop_signal.is_cancelled() => return Ok(()),
                Some(Err(error)) => {
                    tracing::error!(log = %epoch.log, %error, "cannot archive the log");
                    RETRY_DELAY
                }
            };
            let sleep = async { tokio::time::sleep(delay).await };
            if task.node.runtime.block_on(task.node.stop_signal.run_until_cancelled(sleep)).is_none() {
                return Ok(());
            }
        }
    })
}

struct RetentionTask {
    node: Arc<Node>,
    syncer: LogSyncer,
    archive: LogArchive,
    retained_bytes: u64,
    archiver: Option<Archiver>,
    /// Identifies the branch of `archiver`.
    orphaned_branch_count: usize,
    /// The receipt whose records are being uploaded, and when to take a newer one.
    tail_receipt: Option<Arc<Receipt>>,
    next_tail_at: Instant,
    uploaded_operation_count: usize,
}

impl RetentionTask {
    /// Returns the delay until the next call.
    fn run_steps(&mut self, epoch: &EpochView<LogReader>) -> anyhow::Result<Duration> {
        if self.orphaned_branch_count != epoch.orphaned_branches.len() {
            self.orphaned_branch_count = epoch.orphaned_branches.len();
            self.archiver = None;
            self.tail_receipt = None;
        }
        for _ in 0..MAX_STEPS_PER_CALL {
            if !self.run_step(epoch)? {
                return Ok(IDLE_DELAY);
            }
        }
        Ok(super::MIN_SLEEP)
    }

    /// Returns whether more work is due.
    fn run_step(&mut self, epoch: &EpochView<LogReader>) -> anyhow::Result<bool> {
        let archiver = match &mut self.archiver {
            Some(archiver) => archiver,
            None => self.archiver.insert(Archiver::open(
                epoch.active_branch.reader.clone(),
                self.archive.clone(),
                &self.node.verifier,
            )?),
        };
        let snapshot = epoch.get_head();
        // Only the newest entries are worth local disk, and a closed epoch has none of them.
        let retained_bytes = snapshot.state.get_active_validators(epoch.log).map_or(0, |_| self.retained_bytes);
        let archived_head = epoch.get_older_head().unwrap_or(snapshot);
        if archiver.upload_records(archived_head)? == ArchiveProgress::Unfinished {
            return Ok(true);
        }
        self.node.operations.scan_logs(&self.node);
        let operations = self.node.operations.list_operations(self.uploaded_operation_count);
        if !operations.is_empty() {
            self.archive.add_operations(&operations)?;
            self.uploaded_operation_count += operations.len();
        }
        if self.tail_receipt.is_none() && self.next_tail_at <= Instant::now() {
            self.tail_receipt = epoch.active_branch.receipt.clone();
            self.next_tail_at = Instant::now() + TAIL_INTERVAL;
        }
        if let Some(receipt) = self.tail_receipt.take()
            && archiver.upload_tail(&receipt)? == ArchiveProgress::Unfinished
        {
            self.tail_receipt = Some(receipt);
            return Ok(true);
        }
        Ok(archiver.release_segment(&self.syncer, retained_bytes)? == ArchiveProgress::Unfinished
            || archiver.restore_pinned_pages()? == ArchiveProgress::Unfinished)
    }
}
