//! Chunks of plan changes, so that the next pass with a peer resumes a change that the last one cut off.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::MAX_PLAN_DIFFERENCE_BYTES;

pub(crate) const CHUNK_SIZE: usize = 1024;
/// Bounds an encoded change, whose other fields are far smaller than a chunk.
const MAX_CHANGE_SIZE: usize = MAX_PLAN_DIFFERENCE_BYTES + CHUNK_SIZE;

/// The start of a change's hash. A planner can make only its own changes collide.
pub(crate) type ChangeTag = [u8; 8];

/// A byte offset in an encoded change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkPosition {
    pub tag: ChangeTag,
    pub offset: u32,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct PlanChunk {
    position: ChunkPosition,
    is_last: bool,
    bytes: Vec<u8>,
}

impl PlanChunk {
    /// Returns the chunk of `encoded` at `position`, or the first one if `position` is not within the change `tag`.
    pub(crate) fn new(tag: ChangeTag, encoded: &[u8], position: Option<ChunkPosition>) -> Self {
        let position = position
            .filter(|position| position.tag == tag && (position.offset as usize) < encoded.len())
            .unwrap_or(ChunkPosition { tag, offset: 0 });
        let suffix = &encoded[position.offset as usize..];
        Self { position, is_last: suffix.len() <= CHUNK_SIZE, bytes: suffix[..suffix.len().min(CHUNK_SIZE)].to_vec() }
    }

    pub(crate) fn get_next_position(&self) -> Option<ChunkPosition> {
        (!self.is_last).then(|| ChunkPosition { offset: self.position.offset + CHUNK_SIZE as u32, ..self.position })
    }
}

/// The received prefix of one change. Chunks are unsigned, so each peer has its own buffer and cannot corrupt another's.
#[derive(Default)]
pub(crate) struct ChunkBuffer {
    tag: ChangeTag,
    bytes: Vec<u8>,
}

impl ChunkBuffer {
    pub fn get_next_position(&self) -> Option<ChunkPosition> {
        (!self.bytes.is_empty()).then_some(ChunkPosition { tag: self.tag, offset: self.bytes.len() as u32 })
    }

    /// Returns the encoded change if `chunk` completes it.
    pub fn insert_chunk(&mut self, chunk: PlanChunk) -> Option<Vec<u8>> {
        if chunk.position.offset == 0 {
            *self = Self { tag: chunk.position.tag, bytes: Vec::new() };
        } else if self.get_next_position() != Some(chunk.position) {
            tracing::debug!(position = ?chunk.position, "dropped a plan chunk that does not extend the received prefix");
            return None;
        }
        if self.bytes.len() + chunk.bytes.len() > MAX_CHANGE_SIZE {
            tracing::debug!(MAX_CHANGE_SIZE, "dropped a chunk of an oversized plan change");
            return None;
        }
        self.bytes.extend(chunk.bytes);
        chunk.is_last.then(|| std::mem::take(&mut self.bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn transfer_chunks(buffer: &mut ChunkBuffer, encoded: &[u8], chunk_count: usize) -> Option<Vec<u8>> {
        (0..chunk_count).find_map(|_| buffer.insert_chunk(PlanChunk::new([1; 8], encoded, buffer.get_next_position())))
    }

    #[test]
    fn assemble_plan_changes_after_oversized_one() {
        let buffer = &mut ChunkBuffer::default();
        assert_eq!(transfer_chunks(buffer, &vec![0; MAX_CHANGE_SIZE + 1], 100), None);
        for size in [1, CHUNK_SIZE, CHUNK_SIZE + 1, MAX_CHANGE_SIZE] {
            let expected: Vec<_> = (0..251).cycle().take(size).collect();
            assert_eq!(transfer_chunks(buffer, &expected, size.div_ceil(CHUNK_SIZE)), Some(expected));
        }
    }
}
