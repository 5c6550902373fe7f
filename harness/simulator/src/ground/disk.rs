//! A validator's disk in memory. A power cut keeps what was synced, and a random prefix of the rest.

use crate::context::Context;
use orbital_fixtures::MemoryLog;
use orbital_index::Index;
use orbital_ledger::{AppendedBatch, LedgerLog, SharedSubmission, WalRecord};
use orbital_merkle::{CompactRange, NodeSource, SourceError};
use orbital_protocol::*;
use orbital_transfer::{IndexedLog, LogRecord, RecordSource};
use orbital_validator_proto::{EpochLog, EpochView, OpenedLog};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rand::RngExt;
use std::sync::Arc;

/// One branch of a log.
#[derive(Clone)]
pub(crate) struct SharedLog(Arc<RwLock<MemoryLog>>);

impl SharedLog {
    fn new(log: MemoryLog) -> Self {
        Self(Arc::new(RwLock::new(log)))
    }

    pub fn lock_log(&self) -> RwLockReadGuard<'_, MemoryLog> {
        self.0.read()
    }
}

/// The files of one log.
#[derive(Clone)]
pub(crate) struct LogFiles {
    /// The active branch is the last.
    pub branches: Vec<SharedLog>,
    synced_size: u64,
    pub published_view: Option<Arc<EpochView<SharedLog>>>,
    /// Stands for the stored root heads and receipts.
    synced_view: Option<Arc<EpochView<SharedLog>>>,
    index: Index,
    pub wal: Vec<WalRecord>,
    /// Both count from the first record ever written.
    pub appended_record_count: u64,
    pub synced_record_count: u64,
    /// Only the files of the validator's own log have one.
    pub endorsement_record: Option<Vec<u8>>,
    /// Whether each write of that record fails, as on a full disk.
    pub refuses_endorsement_record: bool,
}

pub(crate) struct EndorsementFile(pub Arc<Mutex<LogFiles>>);

impl orbital_validator_proto::EndorsementStore for EndorsementFile {
    fn read_record(&self) -> std::io::Result<Option<Vec<u8>>> {
        Ok(self.0.lock().endorsement_record.clone())
    }

    fn write_record(&self, bytes: &[u8]) -> std::io::Result<()> {
        let mut files = self.0.lock();
        if files.refuses_endorsement_record {
            return Err(std::io::ErrorKind::StorageFull.into());
        }
        files.endorsement_record = Some(bytes.to_vec());
        Ok(())
    }
}

impl LogFiles {
    pub fn create_empty(filler_rate: u64) -> Self {
        Self {
            branches: vec![SharedLog::new(MemoryLog::with_filler_rate(filler_rate))],
            synced_size: 0,
            published_view: None,
            synced_view: None,
            index: Index::default(),
            wal: Vec::new(),
            endorsement_record: None,
            refuses_endorsement_record: false,
            appended_record_count: 0,
            synced_record_count: 0,
        }
    }

    /// Returns the durable size.
    pub fn sync_log(&mut self) -> u64 {
        self.synced_size = self.get_active_branch().get_size();
        self.synced_view = self.published_view.clone();
        self.synced_size
    }

    /// Returns the files as a backup taken now would have them.
    pub fn create_backup(&self) -> Self {
        let branches = self.branches.iter().map(|branch| SharedLog::new(branch.lock_log().clone())).collect();
        let index = self.copy_durable_index();
        let mut backup = Self { branches, index, synced_record_count: self.appended_record_count, ..self.clone() };
        backup.sync_log();
        backup
    }

    pub fn lose_unsynced_writes(&mut self, context: &mut Context) {
        let lost_count = context.random.random_range(0..=self.appended_record_count - self.synced_record_count);
        self.wal.truncate(self.wal.len() - lost_count as usize);
        self.synced_record_count = self.appended_record_count;
        let branch = self.get_active_branch().clone();
        if self.synced_size < branch.get_size() {
            let prefix =
                branch.lock_log().copy_prefix(context.random.random_range(self.synced_size..=branch.get_size()));
            *branch.0.write() = prefix;
        }
        self.synced_size = branch.get_size();
        self.published_view = self.synced_view.clone();
    }

    fn copy_durable_index(&self) -> Index {
        self.index.copy_durable_state().expect("a simulated index is in memory")
    }

    pub fn get_active_branch(&self) -> &SharedLog {
        self.branches.last().expect("a log has a branch")
    }
}

pub(crate) struct LogWriter {
    files: Arc<Mutex<LogFiles>>,
    branch: SharedLog,
    branch_copy: Option<MemoryLog>,
}

impl LogWriter {
    pub fn open_log(
        verifier: &RootVerifier,
        log: LogId,
        files: &Arc<Mutex<LogFiles>>,
    ) -> anyhow::Result<OpenedLog<Self>> {
        let mut stored = files.lock();
        stored.index = stored.copy_durable_index();
        let index = stored.index.clone();
        let writer = Self { files: files.clone(), branch: stored.get_active_branch().clone(), branch_copy: None };
        let view = stored.synced_view.clone();
        drop(stored);
        let older_head = view.as_ref().and_then(|view| view.get_older_head().cloned());
        Ok(OpenedLog::verify_log(verifier, log, writer, view.map(|view| view.get_state()), older_head)?
            .with_index(index))
    }
}

impl EpochLog for LogWriter {
    type Reader = SharedLog;

    fn get_reader(&self) -> SharedLog {
        self.branch.clone()
    }

    fn list_orphaned_readers(&self) -> Vec<SharedLog> {
        let branches = &self.files.lock().branches;
        branches[..branches.len() - 1].to_vec()
    }

    fn read_wal(&mut self) -> Result<Vec<WalRecord>, SourceError> {
        Ok(self.files.lock().wal.clone())
    }

    fn reserve_space(&mut self) -> Result<(), SourceError> {
        Ok(())
    }

    fn detach_branch(&mut self, fork_index: u64) -> Result<(), SourceError> {
        let prefix = self.branch.lock_log().copy_prefix(fork_index.saturating_sub(1));
        let mut files = self.files.lock();
        files.synced_size = prefix.get_size();
        self.branch = SharedLog::new(prefix);
        files.branches.push(self.branch.clone());
        Ok(())
    }

    fn start_branch_copy(&mut self, common_size: u64) -> Result<CompactRange, SourceError> {
        let prefix = self.branch_copy.insert(self.branch.lock_log().copy_prefix(common_size.saturating_sub(1)));
        CompactRange::read(prefix, 0, prefix.get_size()).map_err(|error| SourceError(error.to_string()))
    }

    fn extend_branch_copy(&mut self, records: &[LogRecord], is_last: bool) -> Result<(), SourceError> {
        let copy = self.branch_copy.as_mut().expect("start_branch_copy precedes the records");
        copy.append_records(records)?.expect("the records continue the copy");
        if let Some(copy) = self.branch_copy.take_if(|_| is_last) {
            let mut files = self.files.lock();
            let active_index = files.branches.len() - 1;
            files.branches.insert(active_index, SharedLog::new(copy));
            files.synced_size = self.branch.get_size();
        }
        Ok(())
    }

    fn sync_epoch(&mut self) -> Result<(), SourceError> {
        self.files.lock().sync_log();
        Ok(())
    }
}

impl LedgerLog for LogWriter {
    fn get_view(&self) -> &dyn LogView {
        &self.branch
    }

    fn get_last_time(&self) -> MissionTime {
        self.branch.lock_log().get_last_time()
    }

    fn get_next_sequence(&self, client: PrincipalId) -> u64 {
        self.branch.get_next_sequence(client)
    }

    fn get_last_stream(&self, client: PrincipalId) -> SubmissionStream {
        self.branch.lock_log().get_last_stream(client)
    }

    fn get_batch_start(&self, size: u64, time: MissionTime) -> u64 {
        self.branch.lock_log().get_batch_start(size, time)
    }

    fn append_batch(
        &mut self,
        time: MissionTime,
        submissions: &[SharedSubmission],
    ) -> Result<AppendedBatch, SourceError> {
        self.branch.0.write().append_batch(time, submissions)
    }

    fn append_records(&mut self, records: &[LogRecord]) -> Result<Option<AppendedBatch>, SourceError> {
        self.branch.0.write().append_records(records)
    }
}

impl NodeSource for SharedLog {
    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, SourceError> {
        self.lock_log().get_subtree_hash(level, index)
    }
}

impl LogView for SharedLog {
    fn get_size(&self) -> u64 {
        self.lock_log().get_size()
    }

    fn read_leaf(&self, index: u64) -> Result<Leaf, SourceError> {
        self.lock_log().read_leaf(index)
    }

    fn read_time(&self, index: u64) -> Result<MissionTime, SourceError> {
        self.lock_log().read_time(index)
    }

    fn append_skipped_leaves(&self, frontier: &mut CompactRange, end_index: u64) {
        orbital_fixtures::FillerLog::append_filler(frontier, end_index, |_, _, _| {});
    }
}

impl RecordSource for SharedLog {
    fn read_chunk_records(&self, from_index: u64, max_bytes: usize) -> Result<Vec<LogRecord>, SourceError> {
        self.lock_log().read_chunk_records(from_index, max_bytes)
    }
}

impl IndexedLog for SharedLog {
    fn get_next_sequence(&self, client: PrincipalId) -> u64 {
        self.lock_log().get_next_sequence(client)
    }

    fn find_submission(&self, client: PrincipalId, sequence: u64) -> Result<Option<LogRecord>, SourceError> {
        let log = self.lock_log();
        let found = log
            .list_submissions()
            .rfind(|(_, _, signed)| (signed.get_client(), signed.get_sequence()) == (client, sequence));
        Ok(found.map(|(first_index, time, signed)| LogRecord { first_index, time, signed: (**signed).clone() }))
    }

    fn read_control_indexes(&self, from_index: u64, max_count: usize) -> Result<Vec<u64>, SourceError> {
        Ok(self.read_control_leaves(from_index, max_count)?.into_iter().map(|(index, _)| index).collect())
    }

    fn read_control_leaves(&self, from_index: u64, max_count: usize) -> Result<Vec<(u64, Leaf)>, SourceError> {
        Ok(self.lock_log().read_control_leaves(from_index, max_count))
    }
}
