//! Blobs that are verified chunk by chunk against a plain SHA-256 digest.
//!
//! SHA-256 is a chain of compression steps. Each chunk carries the chaining value before it, and chunks travel last
//! first: the last one must compress to the digest, and every other one to the chaining value of the chunk after it.
//! Forging a chunk needs a preimage of the compression function, so a peer cannot poison a partial blob.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{BlobId, MAX_BLOB_BYTES};
use sha2::block_api::compress256;
use std::sync::Arc;

/// The size of every chunk but the last. A multiple of the SHA-256 block size.
pub const CHUNK_BYTES: usize = 4096;
const BLOCK_BYTES: usize = 64;

type ChainingValue = [u32; 8];

/// FIPS 180-4 section 5.3.3.
const INITIAL_VALUE: ChainingValue =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// The state of SHA-256 after all earlier chunks.
    pub chaining_value: ChainingValue,
    pub bytes: Vec<u8>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ChunkError {
    #[error("blob is already complete")]
    Complete,
    #[error("chunk has {size} bytes, expected {expected_size}")]
    WrongSize { size: usize, expected_size: usize },
    #[error("chunk {index} does not match the digest")]
    WrongHash { index: u32 },
}

/// The verified suffix of a software image or contact plan. Cloning copies no data.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Blob {
    id: BlobId,
    /// Last first.
    chunks: Vec<Arc<Chunk>>,
}

impl Blob {
    pub fn create_empty(id: BlobId) -> Self {
        Self { id, chunks: Vec::new() }
    }

    /// Returns `None` unless `bytes` has 1 to [`MAX_BLOB_BYTES`] bytes.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let id = BlobId::from_bytes(bytes).filter(|id| (1..=MAX_BLOB_BYTES).contains(&id.size))?;
        let mut state = INITIAL_VALUE;
        let create_chunk = |bytes: &[u8]| {
            let chunk = Chunk { chaining_value: state, bytes: bytes.to_vec() };
            compress256(&mut state, bytes.as_chunks().0);
            Arc::new(chunk)
        };
        let mut chunks: Vec<_> = bytes.chunks(CHUNK_BYTES).map(create_chunk).collect();
        chunks.reverse();
        Some(Self { id, chunks })
    }

    /// Returns the longest suffix of the blob `id` for which some of the decoded `copies` has each chunk intact.
    pub fn from_copies(id: BlobId, copies: &[Self]) -> Self {
        let mut verified = Self::create_empty(id);
        for index in (0..Self::count_chunks(id)).rev() {
            let mut chunks = copies.iter().filter_map(|copy| copy.get_chunk(index));
            if !chunks.any(|chunk| verified.prepend_chunk(chunk.clone()).is_ok()) {
                break;
            }
        }
        verified
    }

    pub fn get_id(&self) -> BlobId {
        self.id
    }

    pub fn count_chunks(id: BlobId) -> u32 {
        id.size.div_ceil(CHUNK_BYTES as u32)
    }

    /// The chunks with an index below this value are missing.
    pub fn get_missing_count(&self) -> u32 {
        Self::count_chunks(self.id) - self.chunks.len() as u32
    }

    pub fn is_complete(&self) -> bool {
        self.get_missing_count() == 0
    }

    pub fn get_chunk(&self, index: u32) -> Option<&Arc<Chunk>> {
        self.chunks.get(Self::count_chunks(self.id).checked_sub(index)?.checked_sub(1)? as usize)
    }

    /// Verifies and stores the last missing chunk.
    pub fn prepend_chunk(&mut self, chunk: Arc<Chunk>) -> Result<(), ChunkError> {
        let index = self.get_missing_count().checked_sub(1).ok_or(ChunkError::Complete)?;
        let expected_size = CHUNK_BYTES.min(self.id.size as usize - index as usize * CHUNK_BYTES);
        if chunk.bytes.len() != expected_size {
            return Err(ChunkError::WrongSize { size: chunk.bytes.len(), expected_size });
        }
        let mut state = chunk.chaining_value;
        let (blocks, remainder) = chunk.bytes.as_chunks();
        compress256(&mut state, blocks);
        let is_linked = match self.chunks.last() {
            Some(next) => state == next.chaining_value,
            None => finish_digest(state, remainder, self.id.size) == self.id.digest.0,
        };
        if !is_linked || (index == 0 && chunk.chaining_value != INITIAL_VALUE) {
            return Err(ChunkError::WrongHash { index });
        }
        self.chunks.push(chunk);
        Ok(())
    }

    /// Returns the bytes if they are complete and still match the digest.
    pub fn assemble_bytes(&self) -> Option<Vec<u8>> {
        let parts: Vec<&[u8]> = self.chunks.iter().rev().map(|chunk| &chunk.bytes[..]).collect();
        Some(parts.concat()).filter(|bytes| BlobId::from_bytes(bytes) == Some(self.id))
    }
}

/// Applies the padding of FIPS 180-4 section 5.1.1 to the bytes after the last whole block.
fn finish_digest(mut state: ChainingValue, remainder: &[u8], total_size: u32) -> [u8; 32] {
    let bit_length = (u64::from(total_size) * 8).to_be_bytes();
    let mut padded = [remainder, &[0x80]].concat();
    padded.resize((padded.len() + bit_length.len()).next_multiple_of(BLOCK_BYTES) - bit_length.len(), 0);
    padded.extend(bit_length);
    compress256(&mut state, padded.as_chunks().0);
    std::array::from_fn(|index| state[index / 4].to_be_bytes()[index % 4])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_bytes(size: usize) -> Vec<u8> {
        (0..size).map(|index| (index * 31 % 251) as u8).collect()
    }

    #[test]
    fn transfer_blob_at_every_padding_boundary() {
        for size in [1, 55, 56, 63, 64, 65, 4095, 4096, 4097, 4096 + 56, 3 * 4096] {
            let bytes = create_bytes(size);
            let source = Blob::from_bytes(&bytes).unwrap();
            let mut copy = Blob::create_empty(source.get_id());
            while let Some(index) = copy.get_missing_count().checked_sub(1) {
                assert_eq!(copy.assemble_bytes(), None);
                copy.prepend_chunk(source.get_chunk(index).unwrap().clone()).unwrap();
            }
            assert_eq!(copy.assemble_bytes(), Some(bytes), "size {size}");
        }
    }

    #[test]
    fn reject_altered_chunk_and_accept_genuine_one() {
        let source = Blob::from_bytes(&create_bytes(10_000)).unwrap();
        let mut copy = Blob::create_empty(source.get_id());
        for index in (0..3).rev() {
            let genuine = source.get_chunk(index).unwrap();
            let [mut altered_bytes, mut altered_state] = [(**genuine).clone(), (**genuine).clone()];
            altered_bytes.bytes[7] ^= 1;
            altered_state.chaining_value[3] ^= 1;
            for altered in [altered_bytes, altered_state] {
                assert_eq!(copy.prepend_chunk(Arc::new(altered)), Err(ChunkError::WrongHash { index }));
            }
            copy.prepend_chunk(genuine.clone()).unwrap();
        }
        assert_eq!(copy, source);
    }

    #[test]
    fn truncate_stored_blob_at_flipped_bit() {
        let mut stored = Blob::from_bytes(&create_bytes(20_000)).unwrap();
        Arc::make_mut(&mut stored.chunks[2]).bytes[0] ^= 0x10;
        assert_eq!(stored.assemble_bytes(), None);
        assert_eq!(Blob::from_copies(stored.id, &[stored]).get_missing_count(), 3);
    }
}
