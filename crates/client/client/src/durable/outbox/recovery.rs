//! Opens an outbox.

use super::segments::{self, Chunks, SegmentWriter};
use super::state::{OutboxState, Record};
use super::writers::{WAL_OPTIONS, is_disk_full, run_log_writer, run_segment_writer};
use super::{COMMIT_FORMAT_VERSION, Outbox, OutboxContents, OutboxError, OutboxLimits, SharedOutbox, Stage, version_1};
use orbital_protocol::{Entry, codec};
use orbital_storage::{Directory, DirectoryLock, StorageError, Wal, WalRecord};
use parking_lot::{Condvar, Mutex};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use tokio::sync::Notify;

impl Outbox {
    /// Opens or creates the outbox at `path`, and locks it.
    pub fn open_directory(path: &Path, limits: OutboxLimits) -> Result<Self, OutboxError> {
        Self::open_on_disk(Arc::new(orbital_storage::disk::SystemDisk), path, limits)
    }

    /// Like [`Self::open_directory`], with the write-ahead log on `disk`.
    pub fn open_on_disk(
        disk: Arc<dyn orbital_storage::disk::Disk>,
        path: &Path,
        limits: OutboxLimits,
    ) -> Result<Self, OutboxError> {
        let convert_error = |error| match error {
            StorageError::Locked { path } => OutboxError::Locked(path),
            error => OutboxError::from_cause(path, error),
        };
        let lock = DirectoryLock::acquire(path).map_err(convert_error)?;
        let directory = Directory::open_on_disk(disk, path).map_err(convert_error)?;
        let (wal, recovery) = Wal::open(&directory, WAL_OPTIONS).map_err(convert_error)?;
        let (state, unflushed_entries) = recover_state(path, &recovery.records)?;
        let contents = OutboxContents {
            segments: segments::list_segments(path).map_err(|error| OutboxError::from_cause(path, error))?,
            durable_number: state.next_number,
            flushed_number: state.next_number - unflushed_entries.len() as u64,
            flush_target: state.next_number,
            recent_bytes: unflushed_entries.iter().map(codec::get_encoded_size).sum(),
            recent_entries: unflushed_entries.into(),
            state,
            ..OutboxContents::default()
        };
        let shared = Arc::new(SharedOutbox {
            path: path.into(),
            limits,
            contents: Mutex::new(contents),
            commit_requested: Condvar::new(),
            flush_requested: Condvar::new(),
            committed: Notify::new(),
            cached_segment: Mutex::default(),
        });
        let threads = vec![
            spawn_writer(&shared, |shared| run_log_writer(shared, wal)),
            spawn_writer(&shared, run_segment_writer),
        ];
        Ok(Self { shared, threads, is_damaged: recovery.is_corrupt, _lock: lock })
    }
}

fn spawn_writer<E: ToString>(
    shared: &Arc<SharedOutbox>,
    run_writer: impl FnOnce(&SharedOutbox) -> Result<(), E> + Send + 'static,
) -> JoinHandle<()> {
    let shared = shared.clone();
    thread::spawn(move || {
        if let Err(error) = run_writer(&shared) {
            shared.record_failure(OutboxError::from_cause(&shared.path, error));
        }
    })
}

/// Replays the write-ahead log, and moves its entries to a segment. On a full disk it returns them instead, and the log
/// keeps them until the segment writer has succeeded.
fn recover_state(path: &Path, commits: &[WalRecord]) -> Result<(OutboxState, Vec<Entry>), OutboxError> {
    let convert_error = |error: io::Error| OutboxError::from_cause(path, error);
    let segment_numbers = Vec::from_iter(segments::list_segments(path).map_err(convert_error)?.into_keys());
    // If every snapshot is lost, all entries of the segments are logged again.
    let mut state = OutboxState::default();
    if let (Some(&first), Some(&last)) = (segment_numbers.first(), segment_numbers.last()) {
        let last_chunk = segments::read_segment(path, last)?.pop_last();
        state.next_number = last_chunk.map_or(last, |(number, entries)| number + entries.len() as u64);
        if first < state.next_number {
            state.stages.insert(first..state.next_number, Stage::Pending);
        }
    }
    let mut chunks = Chunks::new();
    for commit in commits {
        let records = match commit.bytes.split_first() {
            Some((1, bytes)) => version_1::decode_records(bytes),
            _ => codec::decode_versioned(COMMIT_FORMAT_VERSION, &commit.bytes),
        };
        for record in records.map_err(|error| OutboxError::from_cause(path, error))? {
            state.apply_record(&record);
            if let Record::Entries { first_number, entries } = record {
                chunks.insert(first_number, entries);
            }
        }
    }
    let mut chunks = merge_chunks(chunks);
    let Err(error) = store_chunks(path, &segment_numbers, &chunks) else { return Ok((state, Vec::new())) };
    // Memory holds only consecutive entries up to `next_number`, and a damaged log can have a gap.
    match chunks.pop_first() {
        Some((number, entries)) if is_disk_full(&error) && number + entries.len() as u64 == state.next_number => {
            Ok((state, entries))
        }
        _ => Err(convert_error(error)),
    }
}

fn merge_chunks(mut chunks: Chunks) -> Chunks {
    let mut merged_chunks = Chunks::new();
    while let Some((number, mut entries)) = chunks.pop_first() {
        while let Some(next_entries) = chunks.remove(&(number + entries.len() as u64)) {
            entries.extend(next_entries);
        }
        merged_chunks.insert(number, entries);
    }
    merged_chunks
}

/// Replaces the segments that hold only entries of `chunks`, which the write-ahead log keeps until the next commit.
fn store_chunks(path: &Path, segment_numbers: &[u64], chunks: &Chunks) -> io::Result<()> {
    let Some(&first_number) = chunks.keys().next() else { return Ok(()) };
    for number in segment_numbers.iter().filter(|number| **number >= first_number) {
        segments::remove_segment(path, *number)?;
    }
    let mut writer = SegmentWriter::create_segment(path, first_number)?;
    chunks.iter().try_for_each(|(number, entries)| writer.append_entries(*number, entries))
}
