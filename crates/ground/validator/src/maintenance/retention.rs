//! Runs the archiver, if the configuration names an archive.

use crate::{epoch::Epoch, node::Node};
use orbital_protocol::Receipt;
use orbital_storage::archive::LogArchive;
use orbital_storage::log::{ArchiveProgress, Archiver};
use orbital_storage::{LogReader, LogSyncer};
use orbital_validator_proto::EpochView;
use std::sync::Arc;
use std::time::{Duration, Instant};

const IDLE_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Each upload of ground-final records writes the last part again, which has up to 4 MiB.
const TAIL_INTERVAL: Duration = Duration::from_secs(30);
/// Limits the rate to about 80 MB/s, and the time until the thread scrubs again.
const MAX_STEPS_PER_CALL: usize = 4;

pub(super) struct RetentionTask {
    node: Arc<Node>,
    syncer: LogSyncer,
    archive: LogArchive,
    retained_bytes: u64,
    archiver: Option<Archiver>,
    run_at: Instant,
    /// The receipt whose records are being uploaded, and when to take a newer one.
    tail_receipt: Option<Arc<Receipt>>,
    next_tail_at: Instant,
    uploaded_operation_count: usize,
}

impl RetentionTask {
    pub fn new(node: &Arc<Node>, epoch: &Epoch, syncer: LogSyncer) -> Option<Self> {
        let archive = LogArchive::new(epoch.archive.clone()?, epoch.log.epoch);
        let retained_bytes = node.config.archive.as_ref()?.retained_bytes;
        let node = node.clone();
        let now = Instant::now();
        Some(Self {
            node,
            syncer,
            archive,
            retained_bytes,
            archiver: None,
            run_at: now,
            tail_receipt: None,
            next_tail_at: now,
            uploaded_operation_count: 0,
        })
    }

    /// Continues on the branch that is active now.
    pub fn reopen_archiver(&mut self) {
        self.archiver = None;
        self.tail_receipt = None;
    }

    pub fn get_deadline(&self) -> Instant {
        self.run_at
    }

    pub fn archive_due_records(&mut self, epoch: &EpochView<LogReader>) {
        for _ in 0..MAX_STEPS_PER_CALL {
            if Instant::now() < self.run_at {
                return;
            }
            match self.run_step(epoch) {
                Ok(true) => {}
                Ok(false) => self.run_at = Instant::now() + IDLE_DELAY,
                Err(error) => {
                    tracing::error!(log = %epoch.log, %error, "cannot archive the log");
                    self.run_at = Instant::now() + RETRY_DELAY;
                }
            }
        }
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
        Ok(archiver.release_segment(&self.syncer, retained_bytes)? == ArchiveProgress::Unfinished)
    }
}
