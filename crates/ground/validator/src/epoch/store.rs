//! Adapts the on-disk entry log to the state machine's interfaces.

use super::Epoch;
use crate::node::Node;
use orbital_ledger::{AppendedBatch, LedgerLog, SharedSubmission};
use orbital_merkle::SourceError;
use orbital_protocol::{LogView, MissionTime, PrincipalId};
use orbital_storage::{EntryLog, LogReader, LogRecord, StorageError};
use orbital_validator_proto::EpochLog;
use std::sync::Arc;

const LOG_WRITE_BYTES: u64 = 256 << 10;
const LOG_SYNC_BYTES: u64 = 16 << 20;

pub(crate) struct StoredLog {
    node: Arc<Node>,
    epoch: Arc<Epoch>,
    writer: EntryLog,
    reader: LogReader,
}

impl StoredLog {
    pub fn new(node: Arc<Node>, epoch: Arc<Epoch>, writer: EntryLog) -> Self {
        Self { node, epoch, reader: writer.get_reader(), writer }
    }

    fn finish_append(&self, appended: orbital_storage::AppendedBatch) -> AppendedBatch {
        if self.writer.get_unwritten_bytes() >= LOG_WRITE_BYTES {
            self.epoch.log_sync.request_write();
        }
        let (size, root) = (appended.checkpoint.size, appended.checkpoint.root);
        AppendedBatch { time: self.writer.get_last_time(), size, root, control_leaves: appended.control_leaves }
    }
}

impl LedgerLog for StoredLog {
    fn get_view(&self) -> &dyn LogView {
        &self.reader
    }

    fn get_last_time(&self) -> MissionTime {
        self.writer.get_last_time()
    }

    fn get_next_sequence(&self, client: PrincipalId) -> u64 {
        self.writer.get_next_sequence(client)
    }

    fn append_batch(
        &mut self,
        time: MissionTime,
        submissions: &[SharedSubmission],
    ) -> Result<AppendedBatch, SourceError> {
        let appended = self.writer.append_batch(time, submissions, &[])?;
        Ok(self.finish_append(appended))
    }

    fn append_records(&mut self, records: &[LogRecord]) -> Result<Option<AppendedBatch>, SourceError> {
        match self.writer.append_records(records, &[], |_verified_by_replicator| true) {
            Ok(appended) => Ok(Some(self.finish_append(appended))),
            Err(StorageError::InvalidRecords(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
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

    fn reserve_space(&mut self) -> Result<(), SourceError> {
        let min_free_bytes = self.node.config.mirror.min_free_bytes;
        if self.epoch.is_mirror
            && let Some(free_bytes) = self.node.measure_available_disk_bytes().filter(|bytes| *bytes < min_free_bytes)
        {
            return Err(SourceError(format!(
                "{free_bytes} bytes are free, and mirror.min_free_bytes is {min_free_bytes}"
            )));
        }
        if self.writer.get_unwritten_bytes() >= LOG_SYNC_BYTES {
            self.writer.get_syncer().sync_log()?;
        }
        Ok(())
    }

    fn set_branch_aside(&mut self, fork_index: u64) -> Result<(), SourceError> {
        let mut orphaned_branch_count = self.epoch.orphaned_branch_count.lock();
        self.writer.set_branch_aside(fork_index)?;
        (self.reader, *orphaned_branch_count) = (self.writer.get_reader(), self.writer.get_orphaned_branches().len());
        Ok(())
    }

    fn sync_epoch(&mut self) -> Result<(), SourceError> {
        Ok(self.epoch.log_sync.sync_epoch(&self.node)?)
    }
}
