//! The two threads that write an outbox.

use super::segments::{SegmentWriter, remove_segment};
use super::state::Record;
use super::{COMMIT_FORMAT_VERSION, MAX_IDLE_BYTES, OutboxContents, SharedOutbox};
use orbital_protocol::codec;
use orbital_storage::disk::PAGE_BYTES;
use orbital_storage::{StorageError, Wal, WalOptions};
use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::time::Duration;

/// No peer holds the outbox, so each group of changes is committed this many times.
const COMMIT_COPY_COUNT: usize = 2;
pub(super) const WAL_OPTIONS: WalOptions =
    WalOptions { file_bytes: 4 << 20, preallocated_file_count: 4, max_bytes: 1 << 30, max_commit_bytes: 256 << 20 };
/// Keeps the write-ahead log within its preallocated files.
const SNAPSHOT_INTERVAL_BYTES: usize = 4 << 20;
/// The size of both files, after which the next segment starts.
const MAX_SEGMENT_BYTES: u64 = 16 << 20;
/// Under a small `max_disk_bytes`, a segment is at most this fraction of it.
const MIN_SEGMENT_COUNT: u64 = 16;
/// Flushed entries of this size stay in memory, so that a submitter that keeps up reads no segment.
const CACHED_BYTES: usize = 1 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Commits changes until the outbox is dropped.
pub(super) fn run_log_writer(shared: &SharedOutbox, mut wal: Wal) -> Result<(), StorageError> {
    // The first commit has a snapshot, so that the previous run's records are released.
    let mut written_bytes = SNAPSHOT_INTERVAL_BYTES;
    let mut snapshot_record_number = 0;
    loop {
        let mut contents = shared.contents.lock();
        while contents.durable_change == contents.last_change {
            if contents.is_closing {
                return Ok(());
            } else if contents.needs_flush() {
                break;
            }
            shared.commit_requested.wait(&mut contents);
        }
        let is_flushed = contents.flushed_number == contents.flush_target;
        let has_snapshot = contents.needs_flush() || (is_flushed && written_bytes >= SNAPSHOT_INTERVAL_BYTES);
        let records = contents.take_records(has_snapshot);
        let change = contents.last_change;
        let end_number = contents.state.next_number;
        drop(contents);

        if is_flushed {
            wal.release_before(snapshot_record_number);
        }
        let bytes = codec::encode_versioned(COMMIT_FORMAT_VERSION, &records);
        let record_number = wal.append_record(&bytes)?;
        retry_while_full(shared, StorageError::is_retryable, || wal.commit_copies(COMMIT_COPY_COUNT as u64))?;
        written_bytes += COMMIT_COPY_COUNT * bytes.len().next_multiple_of(PAGE_BYTES);

        let mut contents = shared.contents.lock();
        contents.durable_change = change;
        contents.durable_number = end_number;
        if has_snapshot {
            snapshot_record_number = record_number;
            written_bytes = 0;
            contents.flush_target = end_number;
            shared.flush_requested.notify_one();
        }
        drop(contents);
        shared.committed.notify_waiters();
    }
}

/// Moves entries to segments and removes segments, until the outbox is dropped.
pub(super) fn run_segment_writer(shared: &SharedOutbox) -> io::Result<()> {
    let mut writer = None;
    loop {
        retry_while_full(shared, is_disk_full, || {
            let result = flush_entries(shared, &mut writer);
            reclaim_segments(shared)?;
            result
        })?;
        let mut contents = shared.contents.lock();
        if contents.is_closing {
            return Ok(());
        } else if contents.flushed_number == contents.flush_target {
            shared.flush_requested.wait_for(&mut contents, RETRY_DELAY);
        }
    }
}

pub(super) fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

fn retry_while_full<E: Display>(
    shared: &SharedOutbox,
    is_retryable: impl Fn(&E) -> bool,
    mut write_data: impl FnMut() -> Result<(), E>,
) -> Result<(), E> {
    let mut failure_count = 0u64;
    loop {
        match write_data() {
            Err(error) if is_retryable(&error) && !shared.contents.lock().is_closing => {
                failure_count += 1;
                if failure_count.is_power_of_two() {
                    tracing::warn!(failure_count, %error, "cannot write the outbox yet");
                }
                std::thread::sleep(RETRY_DELAY);
            }
            result => return result,
        }
    }
}

fn flush_entries(shared: &SharedOutbox, open_writer: &mut Option<SegmentWriter>) -> io::Result<()> {
    let contents = shared.contents.lock();
    let numbers = contents.flushed_number..contents.flush_target;
    let entries = Vec::from_iter(contents.list_recent(&numbers).expect("unflushed entries are in memory").cloned());
    drop(contents);
    if entries.is_empty() {
        return Ok(());
    }
    let max_bytes = MAX_SEGMENT_BYTES.min(shared.limits.max_disk_bytes / MIN_SEGMENT_COUNT);
    let writer = match open_writer {
        Some(writer) if writer.get_disk_bytes() < max_bytes => writer,
        _ => open_writer.insert(SegmentWriter::create_segment(&shared.path, numbers.start)?),
    };
    writer.append_entries(numbers.start, &entries)?;

    let mut contents = shared.contents.lock();
    contents.segments.insert(writer.first_number, writer.get_disk_bytes());
    contents.flushed_number = numbers.end;
    while contents.recent_bytes > CACHED_BYTES && contents.get_first_recent_number() < numbers.end {
        let entry = contents.recent_entries.pop_front().expect("recent_bytes is not 0");
        contents.recent_bytes -= codec::get_encoded_size(&entry);
    }
    shared.commit_requested.notify_one();
    Ok(())
}

/// Removes the segments whose entries are all released. Above a limit it also removes the oldest ones whose entries all
/// have a receipt: those are lost only if their branch is, while a refused entry is lost for certain.
fn reclaim_segments(shared: &SharedOutbox) -> io::Result<()> {
    let statistics = rustix::fs::statvfs(&shared.path)?;
    let missing_free_bytes = shared.limits.min_free_bytes.saturating_sub(statistics.f_bavail * statistics.f_frsize);
    let contents = shared.contents.lock();
    let segments = Vec::from_iter(contents.segments.iter().map(|(number, size)| (*number, *size)));
    let stages = contents.state.stages.clone();
    drop(contents);

    let disk_bytes: u64 = segments.iter().map(|(_, size)| size).sum();
    let mut excess_bytes = missing_free_bytes.max(disk_bytes.saturating_sub(shared.limits.max_disk_bytes));
    let mut has_backlog = false;
    let mut candidates = Vec::new();
    // The newest segment may still grow.
    for (&(first_number, size), &(end_number, _)) in segments.iter().zip(segments.iter().skip(1)) {
        let numbers = first_number..end_number;
        if stages.overlapping(&numbers).any(|(_, stage)| stage.is_pending()) {
            has_backlog = true;
            continue;
        }
        let count_overlap = |(range, _): (&Range<u64>, _)| range.end.min(end_number) - range.start.max(first_number);
        let entry_count: u64 = stages.overlapping(&numbers).map(count_overlap).sum();
        candidates.push((first_number, size, entry_count));
    }
    candidates.sort_by_key(|(.., entry_count)| *entry_count > 0);
    for (first_number, size, entry_count) in candidates {
        if entry_count > 0 && excess_bytes == 0 {
            break;
        }
        remove_segment(&shared.path, first_number)?;
        excess_bytes = excess_bytes.saturating_sub(size);
        let mut contents = shared.contents.lock();
        contents.segments.remove(&first_number);
        contents.discarded_count += entry_count;
    }
    shared.contents.lock().exceeds_disk_limit = excess_bytes > 0 && has_backlog;
    Ok(())
}

impl OutboxContents {
    /// Returns whether a commit must start a flush, even without a change.
    fn needs_flush(&self) -> bool {
        self.recent_bytes > MAX_IDLE_BYTES
            && self.flushed_number == self.flush_target
            && self.flush_target < self.state.next_number
    }

    fn take_records(&mut self, has_snapshot: bool) -> Vec<Record> {
        let mut records = std::mem::take(&mut self.uncommitted_records);
        for key in std::mem::take(&mut self.uncommitted_metadata_keys) {
            records.push(Record::Metadata { key, value: self.state.metadata.get(&key).cloned() });
        }
        if has_snapshot {
            records.extend(self.state.create_snapshot());
        }
        records
    }
}
