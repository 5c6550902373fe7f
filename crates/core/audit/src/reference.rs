//! Narrows a finding to one entry by comparison with an intact copy.

use crate::LogCopy;
use orbital_protocol::codec::get_encoded_size;
use orbital_storage::log::get_record_bytes;
use orbital_storage::{LogRecord, StorageError};

/// The client's signature and the record's checksum.
const TRAILER_BYTES: u64 = 64 + 4;
const LENGTH_PREFIX_BYTES: usize = 4;

/// Returns the index of the first entry at which `copy` differs from `reference`, within the length of `reference`.
///
/// Record streams are canonical, so it compares bytes, and `copy` need not be decodable. A difference outside the
/// entries of a record counts for the record's first entry.
pub fn find_first_altered_entry(copy: &LogCopy, reference: &LogCopy) -> Result<Option<u64>, StorageError> {
    let mut offset = 0;
    loop {
        let (records, byte_count) = reference.read_records(offset)?;
        if records.is_empty() {
            return Ok(None);
        }
        let range = offset..offset + byte_count;
        let actual = copy.read_bytes(range.clone())?;
        let expected = reference.read_bytes(range)?;
        let mut actual = &actual[..];
        let mut expected = &expected[..];
        for record in &records {
            let length = get_record_bytes(record) as usize;
            let actual = actual.split_off(..length.min(actual.len())).unwrap_or_default();
            let expected = expected.split_off(..length).unwrap_or_default();
            if actual != expected {
                // The length prefix differs whenever an entry's size does.
                let byte_index = (LENGTH_PREFIX_BYTES..length).find(|&index| actual.get(index) != expected.get(index));
                return Ok(Some(record.first_index + find_entry_position(record, byte_index.unwrap_or(0) as u64)));
            }
        }
        offset += byte_count;
    }
}

fn find_entry_position(record: &LogRecord, byte_index: u64) -> u64 {
    let mut entry_end = get_record_bytes(record) - TRAILER_BYTES;
    for (position, entry) in record.signed.submission.entries.iter().enumerate().rev() {
        let entry_start = entry_end - get_encoded_size(entry) as u64;
        if (entry_start..entry_end).contains(&byte_index) {
            return position as u64;
        }
        entry_end = entry_start;
    }
    0
}
