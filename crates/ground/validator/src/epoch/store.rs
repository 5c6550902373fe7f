//! Adapts the on-disk entry log to the ledger's interfaces.

use orbital_ledger::{AppendedBatch, LedgerLog, SharedSubmission};
use orbital_merkle::{CompactRange, SourceError};
use orbital_protocol::{LogView, MissionTime, PrincipalId};
use orbital_storage::{EntryLog, LogReader, LogRecord, StorageError};

pub(crate) struct StoredLog {
    pub writer: EntryLog,
    reader: LogReader,
}

impl StoredLog {
    pub fn new(writer: EntryLog) -> Self {
        Self { reader: writer.get_reader(), writer }
    }

    fn describe_append(&self, appended: orbital_storage::AppendedBatch) -> AppendedBatch {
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
        Ok(self.describe_append(appended))
    }

    fn append_records(
        &mut self,
        records: &[LogRecord],
        is_expected: &dyn Fn(&CompactRange) -> bool,
    ) -> Result<Option<AppendedBatch>, SourceError> {
        match self.writer.append_records(records, &[], is_expected) {
            Ok(appended) => Ok(Some(self.describe_append(appended))),
            Err(StorageError::InvalidRecords(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}
