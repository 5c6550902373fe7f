//! The streams and the tip of one branch, and checked access to their items.

use super::LogOptions;
use super::encoder::{Increment, LogFormat, LogState, Position};
use super::format::{LOCATION_ITEM_BYTES, Location, LogRecord, StreamKind, decode_item, decode_records};
use super::manifest::BranchLayout;
use super::page::PageCache;
use super::stream::{ColdPrefix, Extent, Stream, StreamLayout};
use super::tip::Tip;
use crate::disk::Caching;
use crate::{Directory, StorageError};
use borsh::BorshDeserialize;
use parking_lot::{Mutex, RwLock};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

const MAX_SUSPECT_COUNT: usize = 64;

pub(super) struct Branch {
    pub format: LogFormat,
    pub directory: Directory,
    pub tip: RwLock<Tip>,
    /// Shared by all branches of the log.
    pub cold_records: Arc<ColdPrefix>,
    pub pages: PageCache,
    /// Where reads found corruption. The scrubber visits these first.
    pub suspects: Mutex<BTreeSet<(StreamKind, u64)>>,
    pub suspect_listener: Mutex<Option<Box<dyn Fn() + Send>>>,
    streams: Vec<Stream>,
}

impl Branch {
    /// Reads one page per stream, whatever the length of the log.
    pub fn open(
        directory: &Directory,
        BranchLayout { format, chain, max_released_offset }: BranchLayout,
        options: &LogOptions,
        cold_records: &Arc<ColdPrefix>,
    ) -> Result<Self, StorageError> {
        let (_, record) = chain.last().expect("a chain has at least one branch");
        let open_stream = |kind: StreamKind| {
            let extents = chain.iter().map(|&(branch_number, branch)| Extent {
                branch_number,
                start_offset: branch.start_offsets[kind as usize],
            });
            // Records are most of the bytes and are rarely read twice; the other streams profit from the page cache.
            let (caching, retained_bytes, cold_prefix) = match kind {
                StreamKind::Records => (Caching::Direct, options.recent_record_bytes, cold_records.clone()),
                _ => (Caching::Buffered, 0, Arc::default()),
            };
            let name = kind.get_name();
            let segment_bytes = format.segment_bytes;
            let extents = extents.collect();
            let layout = StreamLayout {
                cold_prefix,
                max_released_offset,
                name,
                caching,
                segment_bytes,
                retained_bytes,
                extents,
            };
            Stream::open(directory, layout, record.state.position.get_length(kind))
        };
        Ok(Self {
            format,
            directory: directory.clone(),
            tip: RwLock::new(Tip::new(&record.state, record.marker.clone(), options.recent_leaf_count)),
            cold_records: cold_records.clone(),
            pages: PageCache::default(),
            suspects: Mutex::default(),
            suspect_listener: Mutex::default(),
            streams: StreamKind::ALL.into_iter().map(open_stream).collect::<Result<_, _>>()?,
        })
    }

    pub fn get_stream(&self, kind: StreamKind) -> &Stream {
        &self.streams[kind as usize]
    }

    /// Record bytes below this offset are in the archive only.
    pub fn get_released_offset(&self) -> u64 {
        self.get_stream(StreamKind::Records).get_released_offset()
    }

    /// The tip advances last, so that a reader never sees a size whose bytes are missing.
    pub fn publish_increment(&self, increment: &Increment, position: &Position, marker: &[u8]) {
        self.streams.iter().zip(&increment.streams).for_each(|(stream, bytes)| stream.append_bytes(bytes));
        let position = position.clone();
        let marker = marker.to_vec();
        self.tip.write().apply_increment(increment, position, marker);
    }

    pub fn get_unwritten_bytes(&self) -> u64 {
        self.streams.iter().map(Stream::get_unwritten_bytes).sum()
    }

    pub fn write_streams(&self) -> Result<(), StorageError> {
        self.streams.iter().try_for_each(Stream::write_tail)
    }

    pub fn sync_streams(&self) -> Result<(), StorageError> {
        let files = Vec::from_iter(self.streams.iter().flat_map(Stream::take_dirty_files));
        self.directory.sync_files(files.iter().map(Arc::as_ref))
    }

    /// Remembers the location for the scrubber and returns the error for the reader.
    pub fn report_corruption(&self, kind: StreamKind, offset: u64) -> StorageError {
        let mut suspects = self.suspects.lock();
        if suspects.len() < MAX_SUSPECT_COUNT {
            suspects.insert((kind, offset));
            self.suspect_listener.lock().iter().for_each(|notify_listener| notify_listener());
        }
        self.get_stream(kind).describe_corruption(offset)
    }

    pub fn read_item<T: BorshDeserialize>(
        &self,
        kind: StreamKind,
        offset: u64,
        length: u64,
    ) -> Result<T, StorageError> {
        let bytes = self.get_stream(kind).read_bytes(offset..offset + length)?;
        decode_item(&bytes, offset).ok_or_else(|| self.report_corruption(kind, offset))
    }

    /// Returns the numbers of the fixed-size items after those that satisfy `predicate`, which must form a prefix.
    pub fn search_items<T: BorshDeserialize>(
        &self,
        kind: StreamKind,
        item_bytes: u64,
        predicate: impl Fn(&T) -> bool,
    ) -> Result<Range<u64>, StorageError> {
        let item_count = self.tip.read().position.get_length(kind) / item_bytes;
        let mut candidates = (self.get_first_offset(kind) / item_bytes).min(item_count)..item_count;
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            match predicate(&self.read_item(kind, middle * item_bytes, item_bytes)?) {
                true => candidates.start = middle + 1,
                false => candidates.end = middle,
            }
        }
        Ok(candidates.start..item_count)
    }

    /// Reads the [`Location`] at `offset` of the stream `kind`, which points into the stream `target`.
    pub fn read_location(&self, kind: StreamKind, offset: u64, target: StreamKind) -> Result<Range<u64>, StorageError> {
        let location: Location = self.read_item(kind, offset, LOCATION_ITEM_BYTES)?;
        match self.tip.read().position.get_length(target).checked_sub(location.offset) {
            Some(available_bytes) if available_bytes >= location.length.into() => Ok(location.get_range()),
            _ => Err(self.report_corruption(kind, offset)),
        }
    }

    /// Reads the records in `required`, and those that are complete and intact in the next `optional_bytes`.
    pub fn read_record_range(&self, required: Range<u64>, optional_bytes: u64) -> Result<Vec<LogRecord>, StorageError> {
        let stream_length = self.tip.read().position.get_length(StreamKind::Records);
        let end_offset = required.end.saturating_add(optional_bytes).min(stream_length);
        let bytes = self.get_stream(StreamKind::Records).read_bytes(required.start..end_offset)?;
        let (records, decoded_bytes) = decode_records(&bytes, required.start);
        match required.start + decoded_bytes as u64 {
            offset if offset < required.end => Err(self.report_corruption(StreamKind::Records, offset)),
            _ => Ok(records),
        }
    }

    /// Returns the state after `span_count` spans, or `None` if that snapshot is corrupt.
    pub fn read_snapshot(&self, span_count: u64) -> Result<Option<LogState>, StorageError> {
        let Some(snapshot_index) = span_count.checked_sub(1) else { return Ok(Some(LogState::default())) };
        match self.get_first_state() {
            Some(first) if span_count < first.position.get_snapshot_count() => {
                return Err(self.describe_absent_prefix());
            }
            Some(first) if span_count == first.position.get_snapshot_count() => return Ok(Some((*first).clone())),
            _ => {}
        }
        let state = self
            .read_location(StreamKind::Spans, snapshot_index * LOCATION_ITEM_BYTES, StreamKind::Snapshots)
            .and_then(|range| self.read_item(StreamKind::Snapshots, range.start, range.end - range.start));
        match state {
            Err(StorageError::Corrupt { .. }) => Ok(None),
            state => state.map(Some),
        }
    }

    /// Returns the first intact snapshot among `span_counts`, with its span count.
    pub fn find_intact_snapshot(
        &self,
        span_counts: impl Iterator<Item = u64>,
    ) -> Result<Option<(u64, LogState)>, StorageError> {
        let mut snapshots = span_counts.map(|count| Ok(self.read_snapshot(count)?.map(|state| (count, state))));
        snapshots.find_map(Result::transpose).transpose()
    }

    /// Returns the first intact snapshot after `snapshot`, or the state at the end of the branch.
    pub fn read_state_after(&self, snapshot: &LogState) -> Result<LogState, StorageError> {
        let snapshot_count = self.tip.read().position.get_snapshot_count();
        let next = self.find_intact_snapshot(snapshot.position.get_snapshot_count() + 1..=snapshot_count)?;
        Ok(next.map_or_else(|| self.tip.read().copy_state(), |(_, state)| state))
    }

    /// Returns the last intact snapshot that satisfies `predicate`, which must hold for a prefix of the snapshots.
    /// The state of the empty log counts as satisfying it.
    pub fn search_snapshots(&self, predicate: impl Fn(&LogState) -> bool) -> Result<LogState, StorageError> {
        let mut found = match self.get_first_state() {
            Some(first) if !predicate(&first) => return Err(self.describe_absent_prefix()),
            first => first.map(Arc::unwrap_or_clone).unwrap_or_default(),
        };
        let mut candidates = found.position.get_snapshot_count() + 1..self.tip.read().position.get_snapshot_count() + 1;
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            match self.find_intact_snapshot(middle..candidates.end)? {
                Some((span_count, state)) if predicate(&state) => (candidates.start, found) = (span_count + 1, state),
                _ => candidates.end = middle,
            }
        }
        Ok(found)
    }
}
