//! The Reed-Solomon code of one part of the record stream, without I/O.
//!
//! A shard is [`ROW_COUNT`] blocks. The first shards are the part itself, so a read of intact data decodes nothing. The blocks
//! of one row form a code word, so a lost range is rebuilt from the same range of other shards.

use crate::FORMAT_VERSION;
use crate::archive::PART_BYTES;
use crate::checksum::{CHECKSUM_BYTES, append_checksum, strip_checksum};
use orbital_protocol::{Hash, codec};
use std::ops::Range;

pub(super) const ROW_COUNT: usize = 16;
/// The version and the length of the list of hashes.
const HEADER_PREFIX_BYTES: usize = 5;
/// The library is fastest on multiples of this.
const BLOCK_ALIGNMENT: usize = 64;

/// The parameters for a group of `shard_count` archives, of which fewer than a third may be faulty.
#[derive(Clone, Copy, Debug)]
pub(super) struct ShardCode {
    pub shard_count: usize,
}

/// The hash of each block, by shard and then by row. It precedes the blocks of each shard, and is the same in all of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ShardHeader(Vec<Hash>);

impl ShardHeader {
    pub(super) fn has_block(&self, shard_index: usize, row: usize, block: &[u8]) -> bool {
        self.0[shard_index * ROW_COUNT + row] == Hash::compute(block)
    }
}

impl ShardCode {
    pub fn get_fault_count(self) -> usize {
        (self.shard_count - 1) / 3
    }

    /// The number of archives that must hold shards with one header before any of them deletes its full copy.
    pub fn get_quorum_size(self) -> usize {
        self.shard_count - self.get_fault_count()
    }

    /// The number of shards that rebuild a part: as many as remain of a quorum without its faulty members.
    pub fn get_data_count(self) -> usize {
        self.get_quorum_size() - self.get_fault_count()
    }

    pub fn get_block_bytes(self) -> usize {
        (PART_BYTES as usize).div_ceil(self.get_data_count() * ROW_COUNT).next_multiple_of(BLOCK_ALIGNMENT)
    }

    pub fn get_header_bytes(self) -> usize {
        HEADER_PREFIX_BYTES + self.shard_count * ROW_COUNT * size_of::<Hash>() + CHECKSUM_BYTES
    }

    /// Returns the bytes of `rows` within a shard's object.
    pub fn locate_rows(self, rows: &Range<usize>) -> Range<u64> {
        let get_offset = |row| (self.get_header_bytes() + row * self.get_block_bytes()) as u64;
        get_offset(rows.start)..get_offset(rows.end)
    }

    /// Returns the object of shard `shard_index`.
    pub fn encode_shard(self, part_number: u64, part: &[u8], shard_index: usize) -> Vec<u8> {
        assert_eq!(part.len() as u64, PART_BYTES, "only a whole part has shards");
        let block_bytes = self.get_block_bytes();
        let data_count = self.get_data_count();
        let mut bytes = part.to_vec();
        bytes.resize(self.shard_count * ROW_COUNT * block_bytes, 0);
        let mut encoder =
            reed_solomon_simd::ReedSolomonEncoder::new(data_count, self.shard_count - data_count, block_bytes)
                .expect("a group has data and parity shards");
        for row in 0..ROW_COUNT {
            let mut blocks = bytes.chunks_mut(block_bytes).skip(row).step_by(ROW_COUNT);
            for block in blocks.by_ref().take(data_count) {
                encoder.add_original_shard(block).expect("each block has block_bytes");
            }
            let parity = encoder.encode().expect("the row has data_count blocks");
            blocks.zip(parity.recovery_iter()).for_each(|(block, parity)| block.copy_from_slice(parity));
        }
        let hashes = Vec::from_iter(bytes.chunks(block_bytes).map(Hash::compute));
        let mut object = codec::encode_versioned(FORMAT_VERSION, &hashes);
        append_checksum(&mut object, 0, part_number);
        object.extend_from_slice(&bytes[shard_index * ROW_COUNT * block_bytes..][..ROW_COUNT * block_bytes]);
        object
    }

    /// Returns the header at the start of `object`, unless it is damaged, of another part or of another code.
    pub fn decode_header(self, part_number: u64, object: &[u8]) -> Option<ShardHeader> {
        let body = strip_checksum(object.get(..self.get_header_bytes())?, part_number)?;
        codec::decode_versioned(FORMAT_VERSION, body).ok().map(ShardHeader)
    }

    /// Returns the header of `object`, if each of its blocks matches that header.
    pub fn verify_shard(self, part_number: u64, object: &[u8], shard_index: usize) -> Option<ShardHeader> {
        let header = self.decode_header(part_number, object)?;
        let mut blocks = object[self.get_header_bytes()..].chunks(self.get_block_bytes()).enumerate();
        let is_intact = object.len() as u64 == self.locate_rows(&(0..ROW_COUNT)).end
            && blocks.all(|(row, block)| header.has_block(shard_index, row, block));
        is_intact.then_some(header)
    }

    /// Computes the block of data shard `shard_index` from `get_data_count` other blocks of its row, each after its shard's index.
    pub fn decode_block(self, shard_index: usize, blocks: &[(usize, Vec<u8>)]) -> Vec<u8> {
        let data_count = self.get_data_count();
        let data = blocks.iter().filter(|(index, _)| *index < data_count).map(|(index, block)| (*index, block));
        let parity = blocks.iter().filter_map(|(index, block)| Some((index.checked_sub(data_count)?, block)));
        let mut restored = reed_solomon_simd::decode(data_count, self.shard_count - data_count, data, parity)
            .expect("the row has data_count blocks of block_bytes");
        restored.remove(&shard_index).expect("blocks lacks shard_index")
    }
}
