//! The record stream of one log, in a validator's store or in an archive.

use orbital_protocol::{Entry, LogId, LoggedOperation, MAX_SUBMISSION_BYTES};
use orbital_storage::archive::LogArchive;
use orbital_storage::log::{decode_records, read_record_size};
use orbital_storage::{LogReader, LogRecord, StorageError};
use rayon::prelude::*;
use std::ops::Range;

/// Several times the largest record.
const READ_BYTES: u64 = 16 * MAX_SUBMISSION_BYTES as u64;
/// Each thread reads this much of a window, and decodes it in runs of half that size.
const THREAD_BYTES: u64 = 1 << 20;
/// Decoded and hashed, a window takes about six times its size in memory.
const MAX_WINDOW_BYTES: u64 = 16 << 20;

pub enum LogCopy {
    Store(LogReader),
    Archive { archive: LogArchive, log: LogId, byte_count: u64 },
}

impl LogCopy {
    pub fn get_log_id(&self) -> LogId {
        match self {
            Self::Store(reader) => reader.get_log_id(),
            Self::Archive { log, .. } => *log,
        }
    }

    pub fn get_byte_count(&self) -> u64 {
        match self {
            Self::Store(reader) => reader.get_record_stream_length(),
            Self::Archive { byte_count, .. } => *byte_count,
        }
    }

    /// Describes the damaged objects that a read of the records from `offset` on does not show: those that it does not
    /// need, and those for which the other archives of a group stand in.
    pub fn list_object_errors(&self, offset: u64) -> Result<Vec<StorageError>, StorageError> {
        let (archive, end_offset) = match self {
            Self::Store(reader) => (reader.get_archive(), reader.get_released_offset()),
            Self::Archive { archive, byte_count, .. } => (Some(archive), *byte_count),
        };
        let Some(archive) = archive else { return Ok(Vec::new()) };
        let mut errors = archive.list_metadata_errors()?;
        let part_numbers = archive.list_group_parts(offset.min(end_offset)..end_offset)?;
        let part_errors = part_numbers.into_par_iter().map(|part_number| archive.find_part_error(part_number));
        errors.extend(part_errors.filter_map(Result::transpose).collect::<Result<Vec<_>, _>>()?);
        Ok(errors)
    }

    /// Lists the unverified governance entries from `offset` up to the first corrupt record.
    pub fn list_operations(&self, mut offset: u64) -> Result<Vec<LoggedOperation>, StorageError> {
        let mut operations = Vec::new();
        let list_run = |records: Vec<LogRecord>| Vec::from_iter(records.iter().flat_map(list_record_operations));
        while let (runs, byte_count @ 1..) = self.map_window(offset, list_run)? {
            operations.extend(runs.into_iter().flatten());
            offset += byte_count;
        }
        Ok(operations)
    }

    /// Reads the next megabytes from `offset`, and converts consecutive runs of their records, on all cores. Returns the
    /// size of those records too. Before the end, 0 means that the first is corrupt.
    pub(crate) fn map_window<T: Send>(
        &self,
        offset: u64,
        convert_run: impl Fn(Vec<LogRecord>) -> T + Sync,
    ) -> Result<(Vec<T>, u64), StorageError> {
        let window_bytes = (rayon::current_num_threads() as u64 * THREAD_BYTES).clamp(READ_BYTES, MAX_WINDOW_BYTES);
        let starts =
            Vec::from_iter((offset..self.get_byte_count().min(offset + window_bytes)).step_by(THREAD_BYTES as usize));
        let pieces = starts.into_par_iter().map(|start| self.read_bytes(start..start + THREAD_BYTES));
        let bytes = pieces.collect::<Result<Vec<_>, _>>()?.concat();
        let decode_run = |range: Range<usize>| {
            let (records, byte_count) = decode_records(&bytes[range.clone()], offset + range.start as u64);
            (convert_run(records), byte_count, byte_count == range.len())
        };
        let mut runs = Vec::new();
        let mut total_bytes = 0;
        for (run, byte_count, is_whole) in split_runs(&bytes).into_par_iter().map(decode_run).collect::<Vec<_>>() {
            runs.push(run);
            total_bytes += byte_count as u64;
            if !is_whole {
                break;
            }
        }
        Ok((runs, total_bytes))
    }

    /// The part of `range` beyond the end of the stream is left out.
    pub(crate) fn read_bytes(&self, range: Range<u64>) -> Result<Vec<u8>, StorageError> {
        let range = range.start.min(self.get_byte_count())..range.end.min(self.get_byte_count());
        match self {
            Self::Store(reader) => reader.read_record_bytes(range),
            Self::Archive { archive, .. } => archive.read_record_bytes(range),
        }
    }

    /// Returns the next records from `offset` and their size. Before the end, none means that the first is corrupt.
    pub(crate) fn read_records(&self, offset: u64) -> Result<(Vec<LogRecord>, u64), StorageError> {
        let (records, byte_count) = decode_records(&self.read_bytes(offset..offset + READ_BYTES)?, offset);
        Ok((records, byte_count as u64))
    }

    /// Returns the first index of the record after the corrupt one at `offset`, if that record is intact.
    pub(crate) fn read_next_index(&self, offset: u64) -> Result<Option<u64>, StorageError> {
        let Some(size) = read_record_size(&self.read_bytes(offset..offset + READ_BYTES)?) else { return Ok(None) };
        Ok(self.read_records(offset + size as u64)?.0.first().map(|record| record.first_index))
    }
}

pub(crate) fn list_record_operations(record: &LogRecord) -> impl Iterator<Item = LoggedOperation> {
    record.signed.submission.entries.iter().filter_map(|entry| match entry {
        Entry::Governance(governance) => {
            Some(LoggedOperation { logged_at: record.time, governance: (**governance).clone() })
        }
        _ => None,
    })
}

/// Divides `bytes` at the record boundaries that the unchecked length prefixes state.
fn split_runs(bytes: &[u8]) -> Vec<Range<usize>> {
    let mut runs = Vec::new();
    let mut run = 0..0;
    while run.end < bytes.len() {
        run.end = read_record_size(&bytes[run.end..]).map_or(bytes.len(), |size| bytes.len().min(run.end + size));
        if run.len() as u64 >= THREAD_BYTES / 2 || run.end == bytes.len() {
            runs.push(run.clone());
            run.start = run.end;
        }
    }
    runs
}
