//! Checks every stored byte of a log without writing.

use super::LogReader;
use super::branch::Branch;
use super::encoder::LogState;
use super::format::{StreamKind, decode_records};
use crate::{Directory, StorageError};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

const MAX_THREAD_COUNT: usize = 16;

/// What [`inspect_log`] found.
#[derive(Default)]
pub struct LogInspection {
    /// The entries of the first span, of any branch, whose streams are not what its records encode to.
    pub corrupt_indexes: Option<Range<u64>>,
    /// The branches that lost a fork, oldest first.
    pub orphaned_branches: Vec<LogReader>,
}

/// Encodes each span of each branch again, as the scrubber does, on several threads. `reader` is of the same log, and supplies
/// its archive. The active branch is checked from the span that holds `record_offset`.
pub fn inspect_log(
    directory: &Directory,
    reader: &LogReader,
    record_offset: u64,
) -> Result<LogInspection, StorageError> {
    let readers = reader.open_all_branches(directory)?;
    let orphaned_branches = readers[..readers.len().saturating_sub(1)].to_vec();
    for (index, LogReader { branch }) in readers.iter().enumerate() {
        let start_offset = if index < orphaned_branches.len() { 0 } else { record_offset };
        if let Some(indexes) = find_corrupt_span(branch, start_offset)? {
            return Ok(LogInspection { corrupt_indexes: Some(indexes), orphaned_branches });
        }
    }
    Ok(LogInspection { corrupt_indexes: None, orphaned_branches })
}

/// The threads take the spans in order and finish each one, so the first corrupt span is among their results.
fn find_corrupt_span(branch: &Branch, start_offset: u64) -> Result<Option<Range<u64>>, StorageError> {
    let state = branch.tip.read().copy_state();
    let start = branch.search_snapshots(|state| state.position.get_length(StreamKind::Records) <= start_offset)?;
    let end_count = state.position.get_snapshot_count() + 1;
    let next_count = AtomicU64::new(start.position.get_snapshot_count());
    let check_spans = || loop {
        let span_count = next_count.fetch_add(1, Ordering::Relaxed);
        if span_count >= end_count {
            return None;
        }
        if let Some(result) = check_span(branch, span_count, &state).transpose() {
            next_count.fetch_max(end_count, Ordering::Relaxed);
            return Some((span_count, result));
        }
    };
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_THREAD_COUNT));
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(check_spans)));
        let results = threads.into_iter().filter_map(|thread| thread.join().expect("a check does not panic"));
        results.min_by_key(|(span_count, _)| *span_count).map(|(_, result)| result).transpose()
    })
}

/// Returns the entries of the span after `span_count` others, if it is corrupt.
fn check_span(branch: &Branch, span_count: u64, state: &LogState) -> Result<Option<Range<u64>>, StorageError> {
    let span = branch.load_span(span_count, state)?;
    span.check_size()?;
    let range = span.get_range(StreamKind::Records);
    if !branch.list_damaged_pinned_files(range.start..range.end.min(branch.get_released_offset()))?.is_empty() {
        return Ok(Some(span.get_indexes()));
    }
    let read_stream = |kind| branch.get_stream(kind).read_stored_bytes(span.get_range(kind));
    let records = decode_records(&read_stream(StreamKind::Records)?, span.get_range(StreamKind::Records).start).0;
    let Ok(increment) = span.encode_records(&branch.format, &records) else { return Ok(Some(span.get_indexes())) };
    for (kind, expected) in StreamKind::ALL.into_iter().zip(&increment.streams) {
        if kind != StreamKind::Records && read_stream(kind)? != *expected {
            return Ok(Some(span.get_indexes()));
        }
    }
    Ok(None)
}
