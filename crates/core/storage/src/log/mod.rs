//! The entry log of one center and epoch.
//!
//! | Handle | Thread | Does |
//! |---|---|---|
//! | [`EntryLog`] | one appender | hashes and buffers committed batches; detaches or copies a losing branch |
//! | [`LogSyncer`] | background | writes and syncs the buffers, then commits the manifest |
//! | [`LogReader`] | any | entries, tree nodes and lookups |
//! | [`Scrubber`] | background | rehashes stored entries and repairs damage |
//! | [`Archiver`] | background | copies root-final records to an object store and frees local segments |
//! | [`Sharder`] | background | replaces the archive's copy of those segments by erasure-coded shards |
//! | [`PrefixFiller`] | background | adds the entries before the snapshot from which the log has started |
//!
//! An append is not durable until the next sync. The caller keeps its own write-ahead log until then.

mod archive_trees;
mod archiver;
mod branch;
mod branch_archive;
mod copy;
mod encoder;
mod format;
mod inspection;
mod manifest;
mod page;
mod pinned;
mod prefix;
mod prefix_leaves;
mod prepared;
mod reader;
mod scrubber;
mod sharder;
mod span;
mod stream;
mod syncer;
mod tip;

pub use archiver::{ArchiveProgress, Archiver, PartProbe};
pub use branch_archive::BranchUpload;
pub use copy::BranchCopy;
pub use format::{LogRecord, decode_records, get_record_bytes, read_record_size};
pub use inspection::{LogInspection, inspect_log};
pub use prefix::PrefixFiller;
pub use prefix_leaves::PrefixLeafWriter;
pub use prepared::PreparedBatch;
pub use reader::LogReader;
pub use scrubber::{Damage, ScrubOutcome, Scrubber};
pub use sharder::Sharder;
pub use syncer::{DurablePosition, LogSyncer};

use crate::disk::PAGE_BYTES;
use crate::error::PoisonFlag;
use crate::{Directory, RecordError, StateStore, StorageError, StoredState};
use branch::Branch;
use copy::{COPIES_NAME, CopyRecord, decode_copies};
use encoder::{Increment, LogFormat, LogState};
use format::StreamKind;
use manifest::{BranchRecord, Manifest};
use orbital_merkle::CompactRange;
use orbital_protocol::{Checkpoint, Leaf, LogId, MissionTime, PrincipalId, SignedSubmission, SubmissionStream, codec};
use parking_lot::Mutex;
use std::borrow::Borrow;
use std::sync::Arc;
use stream::ColdPrefix;
use syncer::{DurableLog, SharedLog};

const MANIFEST_NAME: &str = "manifest";

/// Memory limits and file sizes of an [`EntryLog`].
#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// Proofs for this many of the newest entries need no I/O and no rehashing. Costs 64 bytes each.
    pub recent_leaf_count: usize,
    /// Written record bytes that stay in memory for reads.
    pub recent_record_bytes: u64,
    /// If the syncer lags by more than this, the appender writes to the files itself.
    pub max_unwritten_bytes: u64,
    /// Record bytes after which a group is divided: the unit of a random read. An existing log keeps its value.
    pub mark_bytes: u64,
    /// Record bytes between snapshots: the unit of scrubbing and repair. An existing log keeps its value.
    pub span_bytes: u64,
    /// Size of each segment file. An existing log keeps its value.
    pub segment_bytes: u64,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self {
            recent_leaf_count: 1 << 18,
            recent_record_bytes: 16 << 20,
            max_unwritten_bytes: 64 << 20,
            mark_bytes: 32 << 10,
            span_bytes: 1 << 20,
            segment_bytes: 256 << 20,
        }
    }
}

/// The result of one append.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AppendedBatch {
    /// The size and the root after the append.
    pub checkpoint: Checkpoint,
    /// The index of the first entry of each submission.
    pub first_indexes: Vec<u64>,
    /// The appended [control entries](orbital_protocol::Entry::is_control) with their indexes.
    pub control_leaves: Vec<(u64, Leaf)>,
}

/// A branch that lost a fork. It stays readable, with proofs against its own checkpoints.
#[derive(Clone)]
pub struct OrphanedBranch {
    /// Index of the first entry that differs from the branch that replaced it.
    pub fork_index: u64,
    pub reader: LogReader,
    /// Its record bytes below this offset are in the files of the active branch.
    shared_offset: u64,
}

/// The single writer of a log.
pub struct EntryLog {
    shared: Arc<SharedLog>,
    options: LogOptions,
    branch: Arc<Branch>,
    state: LogState,
    orphaned_branches: Vec<OrphanedBranch>,
}

impl EntryLog {
    /// Opens the log in `directory` at its last synced state, or creates it. The time is independent of its length.
    pub fn open(directory: &Directory, log: LogId, options: LogOptions) -> Result<Self, StorageError> {
        let (store, stored) = StateStore::open(directory, MANIFEST_NAME)?;
        let manifest = decode_manifest(directory, stored)?.unwrap_or_else(|| {
            let segment_bytes = options.segment_bytes.max(1).next_multiple_of(PAGE_BYTES as u64);
            let format =
                LogFormat { log, mark_bytes: options.mark_bytes, span_bytes: options.span_bytes, segment_bytes };
            Manifest { format, released_offset: 0, branches: vec![BranchRecord::default()], absent_prefix: None }
        });
        if manifest.format.log != log {
            let path = directory.get_path().into();
            return Err(StorageError::WrongLog { path, log: manifest.format.log, expected_log: log });
        }
        let (copy_store, stored_copies) = StateStore::open(directory, COPIES_NAME)?;
        let copies = decode_copies(&manifest, stored_copies);
        let (branch, orphaned_branches) = open_branches(directory, &manifest, &copies, &options, &Arc::default())?;
        // A crash may have come between the release of a segment and its deletion.
        branch.get_stream(StreamKind::Records).remove_released_segment()?;
        branch.load_prefix_leaves()?;
        let state = manifest.get_active_branch().state.clone();
        let durable = Mutex::new(DurableLog {
            store,
            manifest,
            active_branch: branch.clone(),
            copy_store,
            copies,
            orphaned_branches: orphaned_branches.clone(),
        });
        let shared = Arc::new(SharedLog { directory: directory.clone(), poison: PoisonFlag::default(), durable });
        Ok(Self { shared, options, branch, state, orphaned_branches })
    }

    /// A reader of the active branch.
    pub fn get_reader(&self) -> LogReader {
        LogReader { branch: self.branch.clone() }
    }

    pub fn get_syncer(&self) -> LogSyncer {
        LogSyncer(self.shared.clone())
    }

    /// The branches that were detached, oldest first, and then those that were copied.
    pub fn get_orphaned_branches(&self) -> &[OrphanedBranch] {
        &self.orphaned_branches
    }

    pub fn get_size(&self) -> u64 {
        self.state.position.get_size()
    }

    pub fn get_frontier(&self) -> &CompactRange {
        &self.state.position.frontier
    }

    /// The time of the newest record, or zero.
    pub fn get_last_time(&self) -> MissionTime {
        self.state.position.last_time
    }

    pub fn get_next_sequence(&self, client: PrincipalId) -> u64 {
        self.state.get_next_sequence(client)
    }

    pub fn get_last_stream(&self, client: PrincipalId) -> SubmissionStream {
        self.state.get_last_stream(client)
    }

    /// The marker of the newest append. Empty for a new log and after [`Self::detach_branch`].
    pub fn get_marker(&self) -> Vec<u8> {
        self.branch.tip.read().marker.clone()
    }

    /// Appended bytes that no sync has written yet.
    pub fn get_unwritten_bytes(&self) -> u64 {
        self.branch.get_unwritten_bytes()
    }

    /// Appends a committed batch, which may be empty. After a crash the log has all of it or none.
    ///
    /// `marker` is a small opaque value, such as the consensus height, that is stored atomically with the batch.
    /// Sequence numbers must be consecutive per client, and `time` must not decrease. Signatures are not checked.
    /// On an error the log is unchanged.
    pub fn append_batch<S: Borrow<SignedSubmission> + borsh::BorshSerialize>(
        &mut self,
        time: MissionTime,
        submissions: &[S],
        marker: &[u8],
    ) -> Result<AppendedBatch, StorageError> {
        self.append_prepared(&PreparedBatch::new(self.get_size(), time, submissions), marker)
    }

    /// Like [`Self::append_batch`]. `batch` must start at the log's size.
    pub fn append_prepared(&mut self, batch: &PreparedBatch, marker: &[u8]) -> Result<AppendedBatch, StorageError> {
        self.limit_unwritten_bytes()?;
        let increment = self.state.encode_batch(&self.branch.format, batch)?;
        Ok(self.publish_increment(&increment, batch, marker))
    }

    /// Appends records from a peer, provided that `is_trusted` accepts the frontier that they lead to.
    /// The tree covers everything in the records except the signatures. On an error the log is unchanged.
    pub fn append_records(
        &mut self,
        records: &[LogRecord],
        marker: &[u8],
        is_trusted: impl FnOnce(&CompactRange) -> bool,
    ) -> Result<AppendedBatch, StorageError> {
        self.limit_unwritten_bytes()?;
        let mut state = self.state.clone();
        let batch = state.prepare_records(records)?;
        let increment = state.encode_batch(&self.branch.format, &batch)?;
        if !is_trusted(&state.position.frontier) {
            return Err(RecordError::RootMismatch { size: state.position.get_size() }.into());
        }
        self.state = state;
        Ok(self.publish_increment(&increment, &batch, marker))
    }

    /// Freezes the active branch, whose entry at `fork_index` lost a fork, and continues on a new branch. Atomic and
    /// durable. Nothing is copied: the new branch shares the files of the common prefix.
    ///
    /// The new branch ends before the submission that holds the last common entry, because the winner's version of
    /// that submission may have more entries. Readers and scrubbers of the new branch must be obtained afresh.
    pub fn detach_branch(&mut self, fork_index: u64) -> Result<(), StorageError> {
        if fork_index >= self.get_size() {
            return Err(StorageError::IndexOutOfRange { index: fork_index, size: self.get_size() });
        }
        let state = self.compute_state_before(fork_index.saturating_sub(1))?;
        assert!(
            state.position.get_size() <= fork_index,
            "the new branch would keep the entry at fork_index {fork_index}"
        );
        let durable = &mut *self.shared.durable.lock();
        self.shared.sync_active_branch(durable)?;
        let mut manifest = durable.manifest.clone();
        let start_offsets = state.position.stream_lengths;
        if state.position.get_length(StreamKind::Records) < manifest.released_offset {
            return Err(StorageError::ForkBelowArchive { fork_index });
        }
        manifest.branches.push(BranchRecord { fork_index, start_offsets, state: state.clone(), marker: Vec::new() });
        let (branch, orphaned_branches) = open_branches(
            &self.shared.directory,
            &manifest,
            &durable.copies,
            &self.options,
            &self.branch.cold_records,
        )?;
        self.shared.guard_write(|| durable.write_manifest(manifest))?;
        durable.active_branch = branch.clone();
        durable.orphaned_branches = orphaned_branches.clone();
        self.branch = branch;
        self.state = state;
        self.orphaned_branches = orphaned_branches;
        Ok(())
    }

    /// Returns the state before the record that holds the entry at `index`, by replaying less than one span.
    fn compute_state_before(&self, index: u64) -> Result<LogState, StorageError> {
        let mut state = self.branch.search_snapshots(|state| state.position.get_size() <= index)?;
        let reader = self.get_reader();
        loop {
            let offset = state.position.get_length(StreamKind::Records);
            let mut records = reader.read_records(state.position.get_size(), self.branch.format.span_bytes as usize)?;
            records.retain(|record| record.get_indexes().end <= index);
            let result = state.encode_records(&self.branch.format, &records);
            result.map_err(|_| self.branch.report_corruption(StreamKind::Records, offset))?;
            if records.is_empty() {
                return Ok(state);
            }
        }
    }

    fn limit_unwritten_bytes(&self) -> Result<(), StorageError> {
        let is_over_limit = self.branch.get_unwritten_bytes() > self.options.max_unwritten_bytes;
        self.shared.guard_write(|| if is_over_limit { self.branch.write_streams() } else { Ok(()) })
    }

    fn publish_increment(&self, increment: &Increment, batch: &PreparedBatch, marker: &[u8]) -> AppendedBatch {
        let position = &self.state.position;
        let published_size = self.branch.tip.read().position.get_size();
        assert!(
            batch.0.first().is_none_or(|record| record.first_index == published_size),
            "the batch does not start at published_size {published_size}"
        );
        self.branch.publish_increment(increment, position, marker);
        let first_indexes = batch.0.iter().map(|record| record.first_index).collect();
        let control_leaves = batch.0.iter().flat_map(|record| record.control_leaves.iter().cloned()).collect();
        let checkpoint =
            Checkpoint { log: self.branch.format.log, size: position.get_size(), root: position.compute_root() };
        AppendedBatch { checkpoint, first_indexes, control_leaves }
    }
}

impl LogReader {
    /// Opens the active branch of an existing log at its last synced state, without writing anything.
    /// Returns `None` if `directory` holds no log. A validator may keep appending meanwhile.
    pub fn open_read_only(directory: &Directory) -> Result<Option<Self>, StorageError> {
        let directory = &directory.to_read_only();
        let Some(manifest) = read_manifest(directory)? else { return Ok(None) };
        let cold_records = Arc::new(ColdPrefix { has_other_writer: true, ..ColdPrefix::default() });
        Ok(Some(Self { branch: open_branches(directory, &manifest, &[], &LogOptions::default(), &cold_records)?.0 }))
    }

    /// Opens the orphaned branches of the log that [`Self::open_read_only`] has opened in `directory`.
    pub fn open_orphaned_branches(&self, directory: &Directory) -> Result<Vec<Self>, StorageError> {
        let mut readers = self.open_all_branches(directory)?;
        readers.pop();
        Ok(readers)
    }

    /// Returns the branches at their last synced state, the active one last. They use the archive of this reader.
    fn open_all_branches(&self, directory: &Directory) -> Result<Vec<Self>, StorageError> {
        let directory = &directory.to_read_only();
        // The manifest is read last, so that it has the parent of each copy.
        let stored_copies = StateStore::read_state(directory, COPIES_NAME)?;
        let Some(manifest) = read_manifest(directory)? else { return Ok(Vec::new()) };
        let copies = decode_copies(&manifest, stored_copies);
        let (branch, orphaned) =
            open_branches(directory, &manifest, &copies, &LogOptions::default(), &self.branch.cold_records)?;
        Ok(orphaned.into_iter().map(|branch| branch.reader).chain([Self { branch }]).collect())
    }
}

fn read_manifest(directory: &Directory) -> Result<Option<Manifest>, StorageError> {
    decode_manifest(directory, StateStore::read_state(directory, MANIFEST_NAME)?)
}

fn decode_manifest(directory: &Directory, stored: StoredState) -> Result<Option<Manifest>, StorageError> {
    let manifest = match stored {
        StoredState::Empty => return Ok(None),
        StoredState::Corrupt => None,
        StoredState::Intact { payload, .. } => codec::decode::<Manifest>(&payload).ok(),
    };
    let is_valid = |manifest: &Manifest| {
        let has_frontier = |branch: &BranchRecord| branch.state.position.frontier.get_start() == 0;
        !manifest.branches.is_empty() && manifest.format.segment_bytes > 0 && manifest.branches.iter().all(has_frontier)
    };
    let error = || StorageError::Corrupt { path: directory.get_path().join(MANIFEST_NAME), offset: 0 };
    manifest.filter(is_valid).map(Some).ok_or_else(error)
}

/// Returns the active branch and the orphaned ones.
fn open_branches(
    directory: &Directory,
    manifest: &Manifest,
    copies: &[CopyRecord],
    options: &LogOptions,
    cold_records: &Arc<ColdPrefix>,
) -> Result<(Arc<Branch>, Vec<OrphanedBranch>), StorageError> {
    cold_records.released_offset.store(manifest.released_offset, std::sync::atomic::Ordering::Release);
    *cold_records.first_state.write() = manifest.absent_prefix.as_ref().map(|prefix| Arc::new(prefix.end.clone()));
    let open_branch = |branch_number| {
        Branch::open(directory, manifest.get_layout(branch_number), options, cold_records).map(Arc::new)
    };
    let detached_branches = manifest.branches.iter().skip(1).enumerate().map(|(branch_number, successor)| {
        Ok(OrphanedBranch {
            fork_index: successor.fork_index,
            reader: LogReader { branch: open_branch(branch_number)? },
            shared_offset: manifest.get_shared_offset(branch_number),
        })
    });
    let copied_branches = copies
        .iter()
        .enumerate()
        .map(|(copy_index, copy)| copy.open_copy(directory, manifest, copy_index, cold_records));
    let orphaned_branches = detached_branches.chain(copied_branches);
    Ok((open_branch(manifest.branches.len() - 1)?, orphaned_branches.collect::<Result<_, StorageError>>()?))
}
