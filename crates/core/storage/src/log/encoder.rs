//! The pure function from a log state and records to the next state and the bytes of every stream.
//!
//! Appending, scrubbing, repair and detaching a branch all run this one function. The last three start from a
//! *snapshot* of the state, which is stored at the end of each *span* of about a megabyte of records.

use super::format::{GROUP_LEAF_COUNT, GROUP_LEVEL, LOCATION_ITEM_BYTES, Location, STREAM_COUNT};
use super::format::{LogRecord, Mark, StreamKind, encode_item};
use super::prepared::{PreparedBatch, PreparedRecord};
use crate::RecordError;
use crate::checksum::CHECKSUM_BYTES;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::{CompactRange, Hash};
use orbital_protocol::codec::get_encoded_size;
use orbital_protocol::{
    LogId, MAX_SUBMISSION_BYTES, MAX_SUBMISSION_ENTRY_COUNT, MissionTime, PrincipalId, StreamPosition, SubmissionStream,
};
use std::collections::{BTreeMap, HashMap};

/// A span grows by this much per known client, which keeps snapshots (12 bytes per client) under 5% of the records.
const SPAN_BYTES_PER_CLIENT: u64 = 256;
/// Covers the fields of a record besides its entries.
const MAX_RECORD_OVERHEAD_BYTES: usize = 256;

/// Parameters that the stored bytes depend on. They are fixed when the log is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LogFormat {
    pub log: LogId,
    pub mark_bytes: u64,
    pub span_bytes: u64,
    pub segment_bytes: u64,
}

/// The part of [`LogState`] whose size does not depend on the number of clients.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Position {
    pub frontier: CompactRange,
    pub last_time: MissionTime,
    pub stream_lengths: [u64; STREAM_COUNT],
    /// Offset of the record that holds the first leaf of the incomplete group.
    pub group_start_offset: u64,
    /// Like `group_start_offset`, or the offset of the group's last mark.
    pub page_start_offset: u64,
    pub span_start_offset: u64,
}

impl Position {
    pub fn get_size(&self) -> u64 {
        self.frontier.get_end()
    }

    pub fn compute_root(&self) -> Hash {
        self.frontier.compute_root().expect("the frontier starts at index 0")
    }

    pub fn get_length(&self, kind: StreamKind) -> u64 {
        self.stream_lengths[kind as usize]
    }

    pub fn get_snapshot_count(&self) -> u64 {
        self.get_length(StreamKind::Spans) / LOCATION_ITEM_BYTES
    }
}

/// Everything that is needed to continue a log after a record.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LogState {
    pub position: Position,
    /// Each client's next sequence number, with the stream of its last submission.
    pub next_sequences: BTreeMap<PrincipalId, StreamPosition>,
}

/// What encoding some records adds to a log.
#[derive(Default)]
pub(super) struct Increment {
    pub streams: [Vec<u8>; STREAM_COUNT],
    /// The completed tree nodes by level, leaves included.
    pub nodes: Vec<Vec<Hash>>,
    /// The client, the stream and the first index of each record.
    pub submissions: Vec<(PrincipalId, SubmissionStream, u64)>,
}

impl Increment {
    fn add_nodes(&mut self, level: u32, hashes: &[Hash]) {
        if self.nodes.len() <= level as usize {
            self.nodes.resize(level as usize + 1, Vec::new());
        }
        self.nodes[level as usize].extend_from_slice(hashes);
    }

    fn add_item(&mut self, lengths: &mut [u64; STREAM_COUNT], kind: StreamKind, value: &impl BorshSerialize) {
        let buffer = &mut self.streams[kind as usize];
        let start = buffer.len();
        encode_item(buffer, lengths[kind as usize], value);
        lengths[kind as usize] += (buffer.len() - start) as u64;
    }
}

impl LogState {
    pub fn get_next_sequence(&self, client: PrincipalId) -> u64 {
        self.next_sequences.get(&client).map_or(0, |next| next.sequence)
    }

    pub fn get_last_stream(&self, client: PrincipalId) -> SubmissionStream {
        self.next_sequences.get(&client).map(|next| next.stream).unwrap_or_default()
    }

    /// Encodes the records in order. On an error the state is unchanged.
    pub fn encode_batch(&mut self, format: &LogFormat, batch: &PreparedBatch) -> Result<Increment, RecordError> {
        self.check_batch(format, batch)?;
        let mut increment = Increment::default();
        let record_bytes = batch.0.iter().map(|record| get_encoded_size(&record.bytes) + CHECKSUM_BYTES);
        increment.streams[StreamKind::Records as usize].reserve(record_bytes.sum());
        let leaf_count: usize = batch.0.iter().map(|record| record.entry_count).sum();
        increment.nodes = (0..GROUP_LEVEL).map(|level| Vec::with_capacity((leaf_count >> level) + 1)).collect();
        for record in &batch.0 {
            self.encode_record(record, &mut increment);
            let end_offset = self.position.get_length(StreamKind::Records);
            let Position { frontier, stream_lengths, page_start_offset, .. } = &mut self.position;
            if end_offset - *page_start_offset >= format.mark_bytes && frontier.get_end() % GROUP_LEAF_COUNT != 0 {
                increment.add_item(stream_lengths, StreamKind::Marks, &Mark::new(frontier, end_offset));
                *page_start_offset = end_offset;
            }
            let span_bytes = end_offset - self.position.span_start_offset;
            if span_bytes >= format.span_bytes.max(self.next_sequences.len() as u64 * SPAN_BYTES_PER_CLIENT) {
                self.encode_snapshot(&mut increment);
            }
        }
        Ok(increment)
    }

    pub fn encode_records(&mut self, format: &LogFormat, records: &[LogRecord]) -> Result<Increment, RecordError> {
        self.encode_batch(format, &self.prepare_records(records)?)
    }

    pub fn prepare_records(&self, records: &[LogRecord]) -> Result<PreparedBatch, RecordError> {
        self.check_indexes(records.iter().map(|record| (record.first_index, record.signed.submission.entries.len())))?;
        let prepare_record = |record: &LogRecord| PreparedRecord::new(record.first_index, record.time, &record.signed);
        Ok(PreparedBatch(records.iter().map(prepare_record).collect()))
    }

    /// `records` yields the first index and the entry count of each.
    fn check_indexes(&self, records: impl Iterator<Item = (u64, usize)>) -> Result<(), RecordError> {
        let mut expected_index = self.position.get_size();
        for (first_index, entry_count) in records {
            if first_index != expected_index {
                return Err(RecordError::WrongIndex { first_index, expected_index });
            }
            expected_index += entry_count as u64;
        }
        Ok(())
    }

    fn check_batch(&self, format: &LogFormat, batch: &PreparedBatch) -> Result<(), RecordError> {
        self.check_indexes(batch.0.iter().map(|record| (record.first_index, record.entry_count)))?;
        let mut next_sequences = HashMap::new();
        let mut previous_time = self.position.last_time;
        for &PreparedRecord { time, log, client, sequence, entry_count, submission_bytes: encoded_bytes, .. } in
            &batch.0
        {
            let expected_sequence = next_sequences.entry(client).or_insert_with(|| self.get_next_sequence(client));
            if log != format.log {
                return Err(RecordError::WrongLog { log, expected_log: format.log });
            }
            if sequence != *expected_sequence {
                return Err(RecordError::WrongSequence { client, sequence, expected_sequence: *expected_sequence });
            }
            if time < previous_time {
                return Err(RecordError::TimeDecreased { time, previous_time });
            }
            if !(1..=MAX_SUBMISSION_ENTRY_COUNT).contains(&entry_count)
                || encoded_bytes > MAX_SUBMISSION_BYTES + MAX_RECORD_OVERHEAD_BYTES
            {
                return Err(RecordError::InvalidSize { entry_count, encoded_bytes });
            }
            *expected_sequence += 1;
            previous_time = time;
        }
        Ok(())
    }

    fn encode_record(&mut self, record: &PreparedRecord, increment: &mut Increment) {
        let Position { frontier, last_time, stream_lengths: lengths, group_start_offset, page_start_offset, .. } =
            &mut self.position;
        let record_offset = lengths[StreamKind::Records as usize];
        increment.add_item(lengths, StreamKind::Records, &record.bytes);
        increment.submissions.push((record.client, record.stream, frontier.get_end()));
        self.next_sequences
            .insert(record.client, StreamPosition { sequence: record.sequence + 1, stream: record.stream });
        *last_time = record.time;

        for (index, _) in &record.control_leaves {
            increment.add_item(lengths, StreamKind::Control, index);
        }
        for range in &record.ranges {
            let free_count = GROUP_LEAF_COUNT - frontier.get_end() % GROUP_LEAF_COUNT;
            if free_count == GROUP_LEAF_COUNT {
                *group_start_offset = record_offset;
                *page_start_offset = record_offset;
            }
            if range.get_leaf_count() as u64 == free_count {
                let location = Location::from_range(*group_start_offset..lengths[StreamKind::Records as usize]);
                increment.add_item(lengths, StreamKind::Tree, &location);
            }
            frontier.append_hashed_range(range, |level, hashes| {
                increment.add_nodes(level, hashes);
                if level >= GROUP_LEVEL {
                    hashes.iter().for_each(|hash| increment.add_item(lengths, StreamKind::Tree, hash));
                }
            });
        }
    }

    /// The snapshot holds the state *after* it, so that a replay from the snapshot needs no adjustment.
    fn encode_snapshot(&mut self, increment: &mut Increment) {
        let offset = self.position.get_length(StreamKind::Snapshots);
        let end_offset = offset + (get_encoded_size(self) + CHECKSUM_BYTES) as u64;
        let position = &mut self.position;
        increment.add_item(&mut position.stream_lengths, StreamKind::Spans, &Location::from_range(offset..end_offset));
        position.stream_lengths[StreamKind::Snapshots as usize] = end_offset;
        position.span_start_offset = position.get_length(StreamKind::Records);
        encode_item(&mut increment.streams[StreamKind::Snapshots as usize], offset, self);
    }
}
