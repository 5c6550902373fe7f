//! Checks every stored byte of a log without writing.

use super::LogReader;
use super::format::{StreamKind, decode_records};
use crate::{Directory, StorageError};
use std::ops::Range;

/// What [`inspect_log`] found.
#[derive(Default)]
pub struct LogInspection {
    /// The entries of the first span, of any branch, whose streams are not what its records encode to.
    pub corrupt_indexes: Option<Range<u64>>,
    /// The branches that lost a fork, oldest first.
    pub orphaned_branches: Vec<LogReader>,
}

/// Encodes each span of each branch again, as the scrubber does. `reader` is of the same log, and supplies its archive.
pub fn inspect_log(directory: &Directory, reader: &LogReader) -> Result<LogInspection, StorageError> {
    let readers = reader.open_all_branches(directory)?;
    let orphaned_branches = readers[..readers.len().saturating_sub(1)].to_vec();
    for LogReader { branch } in &readers {
        let state = branch.tip.read().copy_state();
        let mut next_span_count = Some(0);
        while let Some(span_count) = next_span_count {
            let span = branch.load_span(span_count, &state)?;
            span.check_size()?;
            let read_stream = |kind| branch.get_stream(kind).read_stored_bytes(span.get_range(kind));
            let records =
                decode_records(&read_stream(StreamKind::Records)?, span.get_range(StreamKind::Records).start).0;
            let increment = span.encode_records(&branch.format, &records);
            let mut is_intact = increment.is_ok();
            for (kind, expected) in
                StreamKind::ALL.into_iter().zip(increment.iter().flat_map(|increment| &increment.streams))
            {
                is_intact &= kind == StreamKind::Records || read_stream(kind)? == *expected;
            }
            if !is_intact {
                return Ok(LogInspection { corrupt_indexes: Some(span.get_indexes()), orphaned_branches });
            }
            next_span_count = span.end_span_count;
        }
    }
    Ok(LogInspection { corrupt_indexes: None, orphaned_branches })
}
