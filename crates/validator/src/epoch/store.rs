//! Adapts the on-disk entry log to the ledger's interfaces.

use orbital_ledger::{AppendedBatch, LedgerLog, RecordSource, SharedSubmission};
use orbital_merkle::{CompactRange, NodeSource, SourceError};
use orbital_protocol::{Hash, Leaf, LogView, MissionTime, PrincipalId, SignedSubmission, codec};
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

    fn decode_records(records: &[u8]) -> Option<Vec<SignedSubmission>> {
        Some(codec::decode::<Vec<LogRecord>>(records).ok()?.into_iter().map(|record| record.signed).collect())
    }

    fn append_records(
        &mut self,
        records: &[u8],
        is_expected: &dyn Fn(u64, Hash) -> bool,
    ) -> Result<Option<AppendedBatch>, SourceError> {
        let Ok(records) = codec::decode::<Vec<LogRecord>>(records) else { return Ok(None) };
        let is_trusted =
            |frontier: &CompactRange| frontier.compute_root().is_ok_and(|root| is_expected(frontier.get_end(), root));
        match self.writer.append_records(&records, &[], is_trusted) {
            Ok(appended) => Ok(Some(self.describe_append(appended))),
            Err(StorageError::InvalidRecords(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}

pub(crate) struct RecordReader(pub LogReader);

impl RecordSource for RecordReader {
    fn read_records(&self, first_index: u64, end_index: u64, max_bytes: usize) -> Result<(Vec<u8>, u64), SourceError> {
        let mut records = self.0.read_records(first_index, max_bytes)?;
        records.retain(|record| record.get_indexes().end <= end_index);
        Ok((codec::encode(&records), records.last().map_or(first_index, |record| record.get_indexes().end)))
    }
}

impl NodeSource for RecordReader {
    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, SourceError> {
        self.0.get_subtree_hash(level, index)
    }
}

impl LogView for RecordReader {
    fn get_size(&self) -> u64 {
        self.0.get_size()
    }

    fn read_leaf(&self, index: u64) -> Result<Leaf, SourceError> {
        self.0.read_leaf(index)
    }
}
