//! The bytes of each stream. Every item ends with a checksum that is seeded with the item's stream offset.

use crate::checksum::{CHECKSUM_BYTES, append_checksum, strip_checksum};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::{CompactRange, Hash};
pub use orbital_transfer::LogRecord;
use std::ops::Range;

/// Tree nodes are stored from this level up. Lower nodes are recomputed from the records of one *group*.
pub(super) const GROUP_LEVEL: u32 = 8;
pub(super) const GROUP_LEAF_COUNT: u64 = 1 << GROUP_LEVEL;

const LENGTH_PREFIX_BYTES: usize = 4;
pub(super) const NODE_ITEM_BYTES: u64 = 32 + CHECKSUM_BYTES as u64;
pub(super) const LOCATION_ITEM_BYTES: u64 = 12 + CHECKSUM_BYTES as u64;
pub(super) const MARK_ITEM_BYTES: u64 = 16 + 32 * GROUP_LEVEL as u64 + CHECKSUM_BYTES as u64;
pub(super) const CONTROL_ITEM_BYTES: u64 = 8 + CHECKSUM_BYTES as u64;

/// The streams of a log. All others are functions of `Records`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum StreamKind {
    /// Length-prefixed [`LogRecord`]s.
    Records,
    /// Per complete group: the [`Location`] of its records, then the nodes that its last leaf completes.
    Tree,
    /// [`Mark`]s, which divide groups of large records.
    Marks,
    /// The index of each control entry.
    Control,
    /// The appender's state at each span boundary.
    Snapshots,
    /// The [`Location`] of each snapshot.
    Spans,
}

pub(super) const STREAM_COUNT: usize = StreamKind::ALL.len();

impl StreamKind {
    pub const ALL: [Self; 6] = [Self::Records, Self::Tree, Self::Marks, Self::Control, Self::Snapshots, Self::Spans];

    pub fn get_name(self) -> &'static str {
        ["records", "tree", "marks", "control", "snapshots", "spans"][self as usize]
    }
}

/// A byte range of a stream.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Location {
    pub offset: u64,
    pub length: u32,
}

impl Location {
    pub fn from_range(range: Range<u64>) -> Self {
        let length = u32::try_from(range.end - range.start).expect("a group or a snapshot is smaller than 4 GiB");
        Self { offset: range.start, length }
    }

    pub fn get_range(self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.length)
    }
}

/// A record boundary inside a group, from which the rest of the group can be hashed.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Mark {
    pub index: u64,
    pub record_offset: u64,
    /// The subtrees that cover the group's leaves before `index`, padded with zeros.
    hashes: [Hash; GROUP_LEVEL as usize],
}

impl Mark {
    pub fn new(frontier: &CompactRange, record_offset: u64) -> Self {
        let mut hashes = frontier.list_subtrees().filter(|(level, ..)| *level < GROUP_LEVEL).map(|(.., hash)| hash);
        Self {
            index: frontier.get_end(),
            record_offset,
            hashes: std::array::from_fn(|_| hashes.next().unwrap_or_default()),
        }
    }

    /// `index` must be a valid log index.
    pub fn get_range(&self) -> CompactRange {
        let leaf_count = self.index % GROUP_LEAF_COUNT;
        let hashes = self.hashes[..leaf_count.count_ones() as usize].to_vec();
        CompactRange::from_hashes(self.index - leaf_count, self.index, hashes)
            .expect("one subtree per bit of leaf_count")
    }
}

/// Appends `value` and its checksum to `buffer`. `offset` is the stream offset of the item.
pub(super) fn encode_item(buffer: &mut Vec<u8>, offset: u64, value: &impl BorshSerialize) {
    let start = buffer.len();
    value.serialize(buffer).expect("writing to a Vec cannot fail");
    append_checksum(buffer, start, offset);
}

pub(super) fn decode_item<T: BorshDeserialize>(bytes: &[u8], offset: u64) -> Option<T> {
    T::try_from_slice(strip_checksum(bytes, offset)?).ok()
}

/// Returns the size of the record at the start of `bytes`, from its length prefix alone.
pub fn read_record_size(bytes: &[u8]) -> Option<usize> {
    Some(LENGTH_PREFIX_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize + CHECKSUM_BYTES)
}

/// Decodes consecutive records that start at stream offset `offset`, up to the first incomplete or corrupt one.
/// Returns them and the number of bytes that they occupy.
pub fn decode_records(bytes: &[u8], offset: u64) -> (Vec<LogRecord>, usize) {
    let mut records = Vec::new();
    let mut decoded_bytes = 0;
    let decode_record = |start: usize| {
        let item = bytes[start..].get(..read_record_size(&bytes[start..])?)?;
        let (_, record): (u32, LogRecord) = decode_item(item, offset + start as u64)?;
        Some((record, item.len()))
    };
    while let Some((record, item_bytes)) = decode_record(decoded_bytes) {
        records.push(record);
        decoded_bytes += item_bytes;
    }
    (records, decoded_bytes)
}

/// Size of `record` in the record stream.
pub fn get_record_bytes(record: &LogRecord) -> u64 {
    (LENGTH_PREFIX_BYTES + orbital_protocol::codec::get_encoded_size(record) + CHECKSUM_BYTES) as u64
}

/// Offset in the tree stream of the [`Location`] of a group. The first `n` groups complete `2n - popcount(n)` nodes.
pub(super) fn get_group_offset(group_index: u64) -> u64 {
    group_index * LOCATION_ITEM_BYTES + (2 * group_index - u64::from(group_index.count_ones())) * NODE_ITEM_BYTES
}

/// Offset in the tree stream of a node at `level >= GROUP_LEVEL`.
pub(super) fn get_node_offset(level: u32, index: u64) -> u64 {
    let height = level - GROUP_LEVEL;
    get_group_offset(((index + 1) << height) - 1) + LOCATION_ITEM_BYTES + u64::from(height) * NODE_ITEM_BYTES
}

/// Lists the size of each item that the leaves at `indexes` add to the tree stream.
pub(super) fn list_tree_item_sizes(indexes: Range<u64>) -> Vec<u64> {
    let list_group_items = |group_index: u64| {
        let nodes = std::iter::repeat_n(NODE_ITEM_BYTES, group_index.trailing_ones() as usize + 1);
        [LOCATION_ITEM_BYTES].into_iter().chain(nodes)
    };
    (indexes.start >> GROUP_LEVEL..indexes.end >> GROUP_LEVEL).flat_map(list_group_items).collect()
}
