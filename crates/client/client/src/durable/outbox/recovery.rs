//! Opens an outbox.

use super::segments::{self, Chunks, SegmentWriter};
use super::state::{OutboxState, Record};
use super::writers::{WAL_OPTIONS, run_log_writer, run_segment_writer};
use super::{COMMIT_FORMAT_VERSION, Outbox, OutboxContents, OutboxError, OutboxLimits, SharedOutbox, Stage, version_1};
use orbital_protocol::codec;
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
        let convert_error = |error| match error {
            StorageError::Locked { path } => OutboxError::Locked(path),
            error => OutboxError::from_cause(path, error),
        };
        let lock = DirectoryLock::acquire(path).map_err(convert_error)?;
        let directory = Directory::open(path).map_err(convert_error)?;
        let (wal, recovery) = Wal::open(&directory, WAL_OPTIONS).map_err(convert_error)?;
        let state = recover_state(path, &recovery.records)?;
        let contents = OutboxContents {
            segments: segments::list_segments(path).map_err(|error| OutboxError::from_cause(path, error))?,
            durable_number: state.next_number,
            flushed_number: state.next_number,
            flush_target: state.next_number,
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

/// Replays the write-ahead log, and moves its entries to a segment.
fn recover_state(path: &Path, commits: &[WalRecord]) -> Result<OutboxState, OutboxError> {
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
    store_chunks(path, &segment_numbers, chunks).map_err(convert_error)?;
    Ok(state)
}

/// Replaces the segments that hold only entries of `chunks`, which the write-ahead log keeps until the next commit.
fn store_chunks(path: &Path, segment_numbers: &[u64], mut chunks: Chunks) -> io::Result<()> {
    let Some(&first_number) = chunks.keys().next() else { return Ok(()) };
    for number in segment_numbers.iter().filter(|number| **number >= first_number) {
        segments::remove_segment(path, *number)?;
    }
    let mut writer = SegmentWriter::create_segment(path, first_number)?;
    while let Some((number, mut entries)) = chunks.pop_first() {
        while let Some(next_entries) = chunks.remove(&(number + entries.len() as u64)) {
            entries.extend(next_entries);
        }
        writer.append_entries(number, &entries)?;
    }
    Ok(())
}
