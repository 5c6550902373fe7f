//! The records between two snapshots: the unit that is verified by rehashing.

use super::branch::Branch;
use super::encoder::{Increment, LogFormat, LogState};
use super::format::{CONTROL_ITEM_BYTES, LOCATION_ITEM_BYTES, MARK_ITEM_BYTES};
use super::format::{LogRecord, StreamKind, list_tree_item_sizes};
use crate::checksum::strip_checksum;
use crate::{RecordError, StorageError};
use orbital_merkle::CompactRange;
use std::ops::Range;

/// Corrupt snapshots merge adjacent spans. A merged span is held in memory up to this size.
const MAX_SPAN_BYTES: u64 = 64 << 20;

#[derive(Debug)]
pub(super) struct Span {
    start: LogState,
    end: LogState,
    /// The span count at the end, or `None` if the span ends at the durable end of the log instead of a snapshot.
    pub end_span_count: Option<u64>,
}

impl Span {
    pub fn get_indexes(&self) -> Range<u64> {
        self.start.position.get_size()..self.end.position.get_size()
    }

    pub fn get_frontiers(&self) -> [&CompactRange; 2] {
        [&self.start.position.frontier, &self.end.position.frontier]
    }

    pub fn get_range(&self, kind: StreamKind) -> Range<u64> {
        self.start.position.get_length(kind)..self.end.position.get_length(kind)
    }

    pub fn check_size(&self) -> Result<(), StorageError> {
        let range = self.get_range(StreamKind::Records);
        let Range { start, end } = self.get_indexes();
        match range.end.checked_sub(range.start) {
            Some(..=MAX_SPAN_BYTES) => Ok(()),
            _ => Err(StorageError::Unrepairable { start, end }),
        }
    }

    /// Returns the span's bytes in every stream, provided that `records` lead from its start to its end.
    pub fn encode_records(&self, format: &LogFormat, records: &[LogRecord]) -> Result<Increment, RecordError> {
        let mut state = self.start.clone();
        let increment = state.encode_records(format, records)?;
        match state.position == self.end.position {
            true => Ok(increment),
            false => Err(RecordError::RootMismatch { size: self.end.position.get_size() }),
        }
    }
}

impl Branch {
    /// Returns the smallest span between intact snapshots that follows `span_count` spans.
    pub fn load_span(&self, span_count: u64, durable: &LogState) -> Result<Span, StorageError> {
        let durable_count = durable.position.get_snapshot_count();
        let first_count = self.get_first_state().map_or(0, |first| first.position.get_snapshot_count());
        let span_count = span_count.max(first_count).min(durable_count);
        let start = self.find_intact_snapshot((0..=span_count).rev())?.unwrap_or_default().1;
        Ok(match self.find_intact_snapshot(span_count + 1..=durable_count)? {
            Some((end_span_count, end)) => Span { start, end, end_span_count: Some(end_span_count) },
            None => Span { start, end: durable.clone(), end_span_count: None },
        })
    }

    /// Returns the size of the span's items in all streams but the records, or `None` if one of them fails its checksum.
    pub fn verify_derived_items(&self, span: &Span) -> Result<Option<u64>, StorageError> {
        let mut byte_count = 0;
        for kind in StreamKind::ALL {
            let range = span.get_range(kind);
            let repeat_size = |item_bytes: u64| vec![item_bytes; ((range.end - range.start) / item_bytes) as usize];
            let item_sizes = match kind {
                StreamKind::Records => continue,
                StreamKind::Tree => list_tree_item_sizes(span.get_indexes()),
                StreamKind::Marks => repeat_size(MARK_ITEM_BYTES),
                StreamKind::Control => repeat_size(CONTROL_ITEM_BYTES),
                // A span that has merged with the next one has two snapshots, and fails.
                StreamKind::Snapshots => Vec::from_iter((!range.is_empty()).then_some(range.end - range.start)),
                StreamKind::Spans => repeat_size(LOCATION_ITEM_BYTES),
            };
            let bytes = self.get_stream(kind).read_stored_bytes(range.clone())?;
            let mut start = 0;
            for item_bytes in item_sizes {
                let item = bytes.get(start as usize..(start + item_bytes) as usize);
                if item.and_then(|item| strip_checksum(item, range.start + start)).is_none() {
                    return Ok(None);
                }
                start += item_bytes;
            }
            byte_count += start;
        }
        Ok(Some(byte_count))
    }

    /// Returns the span that holds `offset` of a stream.
    pub fn find_span(&self, kind: StreamKind, offset: u64, durable: &LogState) -> Result<Span, StorageError> {
        let start = self.search_snapshots(|state| state.position.get_length(kind) <= offset)?;
        self.load_span(start.position.get_snapshot_count(), durable)
    }
}
