//! A log that starts from a peer's snapshot, and gets the entries before it later.
//!
//! Every stream keeps the offsets of the whole log, with nothing stored below the snapshot. Reads there fail with
//! [`StorageError::PrefixAbsent`] until a [`PrefixFiller`] has encoded the earlier records and arrived at the same state.
//! Only the [control entries](super::prefix_leaves) are readable meanwhile.

use super::branch::Branch;
use super::encoder::{LogFormat, LogState};
use super::format::{LogRecord, STREAM_COUNT, StreamKind};
use super::syncer::SharedLog;
use super::tip::Tip;
use super::{ArchiveProgress, EntryLog, LogReader, LogSyncer};
use crate::archive::{LogArchive, PART_BYTES};
use crate::{RecordError, StorageError};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::CompactRange;
use orbital_protocol::{Checkpoint, codec};
use orbital_transfer::LogSnapshot;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// The filler stores its records in runs of this size, since each write to the archive reads a part first.
const FILL_BYTES: usize = 4 * PART_BYTES as usize;

/// The part of the manifest that describes the absent entries.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct AbsentPrefix {
    /// The state of the snapshot.
    pub end: LogState,
    /// The state after the records that are stored already.
    filled: LogState,
}

/// The content of [`LogSnapshot::state`].
#[derive(BorshSerialize, BorshDeserialize)]
struct SnapshotState {
    /// The offsets in `state` depend on this field and the next.
    mark_bytes: u64,
    span_bytes: u64,
    state: LogState,
}

impl Branch {
    /// Returns the state of the snapshot before which the entries are absent.
    pub fn get_first_state(&self) -> Option<Arc<LogState>> {
        self.cold_records.first_state.read().clone()
    }

    /// Returns the offset below which the stream `kind` is absent.
    pub fn get_first_offset(&self, kind: StreamKind) -> u64 {
        self.get_first_state().map_or(0, |first| first.position.get_length(kind))
    }

    pub fn get_first_index(&self) -> u64 {
        self.get_first_state().map_or(0, |first| first.position.get_size())
    }

    pub fn describe_absent_prefix(&self) -> StorageError {
        StorageError::PrefixAbsent { log: self.format.log, first_index: self.get_first_index() }
    }
}

impl LogReader {
    /// Fails while the log lacks the entries before its snapshot.
    pub fn require_prefix(&self) -> Result<(), StorageError> {
        if self.branch.get_first_index() == 0 { Ok(()) } else { Err(self.branch.describe_absent_prefix()) }
    }

    /// States that the archive has a verified copy, or a shard, of the record bytes below `offset`. It starts at 0.
    pub fn set_safe_offset(&self, offset: u64) {
        self.branch.cold_records.safe_offset.store(offset, Ordering::Relaxed);
    }

    /// Returns the last snapshot within `max_size` entries and the [safe offset](Self::set_safe_offset).
    pub fn find_safe_snapshot(&self, max_size: u64) -> Result<Option<LogSnapshot>, StorageError> {
        self.require_prefix()?;
        let safe_offset = self.branch.cold_records.safe_offset.load(Ordering::Relaxed);
        let state = self.branch.search_snapshots(|state| {
            state.position.get_size() <= max_size && state.position.get_length(StreamKind::Records) <= safe_offset
        })?;
        let LogFormat { mark_bytes, span_bytes, .. } = self.branch.format;
        let tree = compute_tree(&self.branch.format, &state);
        Ok((tree.size > 0)
            .then(|| LogSnapshot { tree, state: codec::encode(&SnapshotState { mark_bytes, span_bytes, state }) }))
    }
}

impl EntryLog {
    /// Continues an empty log after a verified snapshot, durably. The log must have an archive
    /// [attached](LogReader::attach_archive), since the segments before the snapshot count as released.
    pub fn install_snapshot(&mut self, snapshot: &LogSnapshot) -> Result<(), StorageError> {
        let branch = &self.branch;
        let format = &branch.format;
        let state = decode_snapshot(format, snapshot)?;
        if self.get_size() > 0 || !self.orphaned_branches.is_empty() {
            return Err(RecordError::UnusableSnapshot { size: snapshot.tree.size }.into());
        }
        let durable = &mut *self.shared.durable.lock();
        let mut manifest = durable.manifest.clone();
        let record_offset = state.position.get_length(StreamKind::Records);
        let released_offset = record_offset - record_offset % format.segment_bytes;
        manifest.released_offset = released_offset;
        manifest.branches[0].state = state.clone();
        manifest.absent_prefix = Some(AbsentPrefix { end: state.clone(), filled: LogState::default() });
        self.shared.guard_write(|| durable.write_manifest(manifest))?;
        *branch.cold_records.first_state.write() = Some(Arc::new(state.clone()));
        branch.cold_records.released_offset.store(released_offset, Ordering::Release);
        for kind in StreamKind::ALL {
            branch.get_stream(kind).skip_to_offset(state.position.get_length(kind));
        }
        *branch.tip.write() = Tip::new(&state, Vec::new(), self.options.recent_leaf_count);
        self.state = state;
        // The snapshot is installed either way, and `lacks_prefix_leaves` then has the file fetched again.
        let _unreadable = branch.load_prefix_leaves();
        Ok(())
    }
}

/// Stores the records before the snapshot in the archive, and their tree and indexes on the local disk.
///
/// It must run on the thread of the [`Archiver`](super::Archiver), which must be opened again after the last record.
pub struct PrefixFiller {
    shared: Arc<SharedLog>,
    archive: LogArchive,
    format: LogFormat,
    prefix: AbsentPrefix,
    /// The state after `unstored_bytes`, which follow `prefix.filled` in each stream.
    state: LogState,
    unstored_bytes: [Vec<u8>; STREAM_COUNT],
}

impl LogSyncer {
    /// Returns `None` unless the log lacks its prefix. The filler continues after the records that are durable.
    pub fn open_prefix_filler(&self, archive: LogArchive) -> Option<PrefixFiller> {
        let manifest = &self.0.durable.lock().manifest;
        let prefix = manifest.absent_prefix.clone()?;
        Some(PrefixFiller {
            shared: self.0.clone(),
            archive,
            format: manifest.format,
            state: prefix.filled.clone(),
            prefix,
            unstored_bytes: Default::default(),
        })
    }
}

impl PrefixFiller {
    /// The tree that the next records extend.
    pub fn get_frontier(&self) -> &CompactRange {
        &self.state.position.frontier
    }

    /// The tree of the snapshot.
    pub fn compute_target(&self) -> Checkpoint {
        compute_tree(&self.format, &self.prefix.end)
    }

    /// Takes verified records. `Finished` means that the log is whole. After [`StorageError::InvalidRecords`] the filler is
    /// unchanged, and after any other error it must be dropped.
    pub fn append_records(&mut self, records: &[LogRecord]) -> Result<ArchiveProgress, StorageError> {
        let mut state = self.state.clone();
        let increment = state.encode_records(&self.format, records)?;
        let end = &self.prefix.end;
        let is_last = state.position.get_size() >= end.position.get_size();
        let exceeds_end = |kind| state.position.get_length(kind) > end.position.get_length(kind);
        if (is_last && state != *end) || StreamKind::ALL.into_iter().any(exceeds_end) {
            return Err(RecordError::RootMismatch { size: end.position.get_size() }.into());
        }
        self.state = state;
        self.unstored_bytes.iter_mut().zip(increment.streams).for_each(|(bytes, added)| bytes.extend(added));
        if is_last || self.unstored_bytes[StreamKind::Records as usize].len() >= FILL_BYTES {
            self.store_bytes(is_last)?;
        }
        Ok(if is_last { ArchiveProgress::Finished } else { ArchiveProgress::Unfinished })
    }

    fn store_bytes(&mut self, is_last: bool) -> Result<(), StorageError> {
        let streams = std::mem::take(&mut self.unstored_bytes);
        let start = std::mem::replace(&mut self.prefix.filled, self.state.clone()).position;
        // No sync may wait for the archive.
        let records = &streams[StreamKind::Records as usize];
        self.archive.overwrite_record_bytes(start.get_length(StreamKind::Records), records)?;
        let durable = &mut *self.shared.durable.lock();
        let branch = durable.active_branch.clone();
        self.shared.guard_write(|| {
            // Another branch has its own copy of the page in which it starts.
            for branch in durable.orphaned_branches.iter().map(|orphaned| &orphaned.reader.branch).chain([&branch]) {
                for (kind, bytes) in StreamKind::ALL.into_iter().zip(&streams) {
                    branch.get_stream(kind).overwrite_bytes(start.get_length(kind), bytes)?;
                }
                branch.sync_streams()?;
            }
            if is_last {
                // That segment may have been released without the pages before the snapshot.
                branch.remove_pinned_file(self.state.position.get_length(StreamKind::Records))?;
            }
            self.shared.directory.sync_names()?;
            let absent_prefix = (!is_last).then(|| self.prefix.clone());
            durable.write_manifest(super::Manifest { absent_prefix, ..durable.manifest.clone() })
        })?;
        if is_last {
            *branch.cold_records.first_state.write() = None;
            let _harmless_if_left = branch.remove_prefix_leaves();
        }
        Ok(())
    }
}

pub(super) fn decode_snapshot(format: &LogFormat, snapshot: &LogSnapshot) -> Result<LogState, RecordError> {
    let is_usable = |decoded: &SnapshotState| {
        (decoded.mark_bytes, decoded.span_bytes) == (format.mark_bytes, format.span_bytes)
            && decoded.state.position.frontier.get_start() == 0
            && compute_tree(format, &decoded.state) == snapshot.tree
    };
    let decoded = codec::decode(&snapshot.state).ok().filter(is_usable);
    decoded.map(|decoded| decoded.state).ok_or(RecordError::UnusableSnapshot { size: snapshot.tree.size })
}

pub(super) fn compute_tree(format: &LogFormat, state: &LogState) -> Checkpoint {
    Checkpoint { log: format.log, size: state.position.get_size(), root: state.position.compute_root() }
}
