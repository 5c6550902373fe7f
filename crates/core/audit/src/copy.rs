//! The record stream of one log, in a validator's store or in an archive.

use orbital_protocol::{Entry, LogId, LoggedOperation, MAX_SUBMISSION_BYTES};
use orbital_storage::archive::LogArchive;
use orbital_storage::log::{decode_records, read_record_size};
use orbital_storage::{LogReader, LogRecord, StorageError};
use std::ops::Range;

/// Several times the largest record.
const READ_BYTES: u64 = 16 * MAX_SUBMISSION_BYTES as u64;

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

    /// Lists the unverified governance entries before the first corrupt record.
    pub fn list_operations(&self) -> Result<Vec<LoggedOperation>, StorageError> {
        let mut operations = Vec::new();
        let mut offset = 0;
        while let (records, byte_count @ 1..) = self.read_records(offset)? {
            for record in records {
                for entry in record.signed.submission.entries {
                    if let Entry::Governance(governance) = entry {
                        operations.push(LoggedOperation { logged_at: record.time, governance: *governance });
                    }
                }
            }
            offset += byte_count;
        }
        Ok(operations)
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
