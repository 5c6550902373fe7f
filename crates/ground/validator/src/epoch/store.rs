//! Adapts the on-disk entry log to the state machine's interfaces.

use super::{Epoch, WAL_DIRECTORY_NAME};
use crate::node::Node;
use orbital_ledger::{AppendedBatch, LedgerLog, Preparation, SharedSubmission, WalRecord};
use orbital_merkle::{CompactRange, SourceError};
use orbital_protocol::{LogView, MissionTime, PrincipalId, SubmissionStream, codec};
use orbital_storage::log::BranchCopy;
use orbital_storage::{EntryLog, LogReader, LogRecord, PreparedBatch, StorageError, Wal};
use orbital_transfer::LogSnapshot;
use orbital_validator_proto::EpochLog;
use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
};

const LOG_WRITE_BYTES: u64 = 256 << 10;
const LOG_SYNC_BYTES: u64 = 16 << 20;
/// As many uncommitted blocks as consensus buffers at a lagging validator.
const MAX_PROPOSED_BATCH_COUNT: usize = 64;

/// A batch that may commit. A job or the append prepares it, whichever comes first.
struct ProposedBatch {
    first_index: u64,
    time: MissionTime,
    submissions: Vec<SharedSubmission>,
    prepared: OnceLock<PreparedBatch>,
}

impl ProposedBatch {
    fn has_content(&self, first_index: u64, time: MissionTime, submissions: &[SharedSubmission]) -> bool {
        self.first_index == first_index && self.time == time && self.submissions == submissions
    }

    fn get_prepared(&self) -> &PreparedBatch {
        self.prepared.get_or_init(|| PreparedBatch::new(self.first_index, self.time, &self.submissions))
    }
}

pub(crate) struct StoredLog {
    node: Arc<Node>,
    epoch: Arc<Epoch>,
    writer: EntryLog,
    reader: LogReader,
    proposed_batches: VecDeque<Arc<ProposedBatch>>,
    branch_copy: Option<BranchCopy>,
    /// The length of the record stream at the last sync by [`EpochLog::reserve_space`].
    synced_length: u64,
}

impl StoredLog {
    pub fn new(node: Arc<Node>, epoch: Arc<Epoch>, writer: EntryLog) -> Self {
        Self {
            node,
            epoch,
            reader: writer.get_reader(),
            writer,
            proposed_batches: VecDeque::new(),
            branch_copy: None,
            synced_length: 0,
        }
    }

    /// Keeps data that another center has written, or that has lost a fork, from filling the disk.
    fn check_free_space(&self) -> Result<(), SourceError> {
        let min_free_bytes = self.node.config.mirror.min_free_bytes;
        match self.node.measure_available_disk_bytes().filter(|bytes| *bytes < min_free_bytes) {
            Some(free_bytes) => {
                Err(SourceError(format!("{free_bytes} bytes are free, and mirror.min_free_bytes is {min_free_bytes}")))
            }
            None => Ok(()),
        }
    }

    fn finish_append(&self, appended: orbital_storage::AppendedBatch) -> AppendedBatch {
        if self.writer.get_unwritten_bytes() >= LOG_WRITE_BYTES {
            self.epoch.log_sync.request_write();
        }
        let size = appended.checkpoint.size;
        let root = appended.checkpoint.root;
        AppendedBatch { time: self.writer.get_last_time(), size, root, control_leaves: appended.control_leaves }
    }
}

impl LedgerLog for StoredLog {
    fn get_view(&self) -> &dyn LogView {
        &self.reader
    }

    fn is_archived(&self, size: u64) -> bool {
        self.reader.is_released(size.saturating_sub(1)).unwrap_or(true)
    }

    fn get_last_time(&self) -> MissionTime {
        self.writer.get_last_time()
    }

    fn get_next_sequence(&self, client: PrincipalId) -> u64 {
        self.writer.get_next_sequence(client)
    }

    fn get_last_stream(&self, client: PrincipalId) -> SubmissionStream {
        self.writer.get_last_stream(client)
    }

    fn prepare_batch(
        &mut self,
        first_index: u64,
        time: MissionTime,
        submissions: &[SharedSubmission],
    ) -> Option<Preparation> {
        if self.proposed_batches.iter().any(|batch| batch.has_content(first_index, time, submissions)) {
            return None;
        }
        let batch =
            Arc::new(ProposedBatch { first_index, time, submissions: submissions.to_vec(), prepared: OnceLock::new() });
        self.proposed_batches.push_front(batch.clone());
        self.proposed_batches.truncate(MAX_PROPOSED_BATCH_COUNT);
        Some(Box::new(move || {
            batch.get_prepared();
        }))
    }

    fn append_batch(
        &mut self,
        time: MissionTime,
        submissions: &[SharedSubmission],
    ) -> Result<AppendedBatch, SourceError> {
        let first_index = self.writer.get_size();
        let proposed = self.proposed_batches.iter().find(|batch| batch.has_content(first_index, time, submissions));
        let appended = match proposed {
            Some(batch) => self.writer.append_prepared(batch.get_prepared(), &[])?,
            None => self.writer.append_batch(time, submissions, &[])?,
        };
        self.proposed_batches.retain(|batch| batch.first_index >= appended.checkpoint.size);
        Ok(self.finish_append(appended))
    }

    fn append_records(&mut self, records: &[LogRecord]) -> Result<Option<AppendedBatch>, SourceError> {
        match self.writer.append_records(records, &[], |_verified_by_replicator| true) {
            Ok(appended) => Ok(Some(self.finish_append(appended))),
            Err(StorageError::InvalidRecords(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    fn install_snapshot(&mut self, snapshot: &LogSnapshot) -> Option<AppendedBatch> {
        let orbital_protocol::Checkpoint { log, size, root } = snapshot.tree;
        if let Err(error) = self.writer.install_snapshot(snapshot) {
            tracing::warn!(%log, %error, "cannot start from the snapshot; fetching the whole log");
            return None;
        }
        tracing::info!(%log, size, "started the log from a snapshot");
        Some(AppendedBatch { time: self.writer.get_last_time(), size, root, control_leaves: Vec::new() })
    }
}

impl EpochLog for StoredLog {
    type Reader = LogReader;

    fn get_reader(&self) -> LogReader {
        self.reader.clone()
    }

    fn list_orphaned_readers(&self) -> Vec<LogReader> {
        self.writer.get_orphaned_branches().iter().map(|branch| branch.reader.clone()).collect()
    }

    fn read_wal(&mut self) -> Result<Vec<WalRecord>, SourceError> {
        let records = Wal::read_records(&self.epoch.directory.get_read_only_subdirectory(WAL_DIRECTORY_NAME))?;
        let records = records.iter().map(|record| codec::decode(&record.bytes));
        records.collect::<Result<_, _>>().map_err(|error| SourceError(error.to_string()))
    }

    fn reserve_space(&mut self) -> Result<(), SourceError> {
        if self.epoch.is_mirror {
            self.check_free_space()?;
        }
        // Only synced segments are released, and a fetch can fill the disk between two periodic syncs.
        let length = self.reader.get_record_stream_length();
        let delays_release = self.node.archive.is_some() && length.abs_diff(self.synced_length) >= LOG_SYNC_BYTES;
        if delays_release || self.writer.get_unwritten_bytes() >= LOG_SYNC_BYTES {
            self.writer.get_syncer().sync_log()?;
            self.synced_length = length;
        }
        Ok(())
    }

    fn detach_branch(&mut self, fork_index: u64) -> Result<(), SourceError> {
        let mut orphaned_branch_count = self.epoch.orphaned_branch_count.lock();
        self.writer.detach_branch(fork_index)?;
        self.epoch.maintenance.wake_signal.notify_one();
        self.reader = self.writer.get_reader();
        *orphaned_branch_count = self.writer.get_orphaned_branches().len();
        Ok(())
    }

    fn start_branch_copy(&mut self, common_size: u64) -> Result<CompactRange, SourceError> {
        self.branch_copy = None;
        self.check_free_space()?;
        Ok(self.branch_copy.insert(self.writer.start_branch_copy(common_size)?).get_frontier().clone())
    }

    fn extend_branch_copy(&mut self, records: &[LogRecord], is_last: bool) -> Result<(), SourceError> {
        let mut copy = self.branch_copy.take().expect("start_branch_copy precedes the records");
        self.check_free_space()?;
        self.writer.extend_branch_copy(&mut copy, records)?;
        if !is_last {
            self.branch_copy = Some(copy);
            return Ok(());
        }
        let mut orphaned_branch_count = self.epoch.orphaned_branch_count.lock();
        self.writer.finish_branch_copy(copy)?;
        self.epoch.maintenance.wake_signal.notify_one();
        *orphaned_branch_count = self.writer.get_orphaned_branches().len();
        Ok(())
    }

    fn sync_epoch(&mut self) -> Result<(), SourceError> {
        Ok(self.epoch.log_sync.sync_epoch(&self.node)?)
    }
}
