//! Hashes many short inputs together.
//!
//! Hashing one input at a time makes the processor wait for the bytes that it has just copied into the block buffer.
//! Padding a batch first and compressing it afterwards also lets consecutive inputs overlap in the pipeline. See
//! `journal/tree-hashing.md`.

use crate::{Hash, hash_leaf};
use sha2::block_api::compress256;

const BATCH_INPUT_COUNT: usize = 32;
const BLOCK_BYTES: usize = 64;
/// FIPS 180-4 section 5.1.1: a one bit, zeros, and the message's bit length in eight bytes.
const MIN_PADDING_BYTES: usize = 9;
/// FIPS 180-4 section 5.3.3.
const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

/// Yields the same hashes as [`hash_leaf`] and [`crate::hash_children`], in the order of the inputs.
#[derive(Default)]
pub struct BatchHasher {
    /// Padded inputs of two blocks each: every inner node, and leaves of 55 to 118 bytes.
    pending: Vec<[u8; 2 * BLOCK_BYTES]>,
    hashes: Vec<Hash>,
}

impl BatchHasher {
    pub fn with_capacity(input_count: usize) -> Self {
        let pending = Vec::with_capacity(input_count.min(BATCH_INPUT_COUNT));
        Self { pending, hashes: Vec::with_capacity(input_count) }
    }

    pub fn add_leaf(&mut self, leaf_bytes: &[u8]) {
        if (1 + leaf_bytes.len() + MIN_PADDING_BYTES).div_ceil(BLOCK_BYTES) == 2 {
            self.add_input(0, leaf_bytes, &[]);
        } else {
            self.compress_pending();
            self.hashes.push(hash_leaf(leaf_bytes));
        }
    }

    pub fn add_children(&mut self, left: &Hash, right: &Hash) {
        self.add_input(1, &left.0, &right.0);
    }

    /// Returns the hashes of the inputs added since the last call.
    pub fn take_hashes(&mut self) -> Vec<Hash> {
        self.compress_pending();
        std::mem::take(&mut self.hashes)
    }

    /// Like [`Self::take_hashes`], and keeps the allocation.
    pub(crate) fn drain_hashes(&mut self) -> std::vec::Drain<'_, Hash> {
        self.compress_pending();
        self.hashes.drain(..)
    }

    #[inline(always)]
    fn add_input(&mut self, prefix: u8, first: &[u8], second: &[u8]) {
        if self.pending.len() == BATCH_INPUT_COUNT {
            self.compress_pending();
        }
        let length = 1 + first.len() + second.len();
        self.pending.push([0; 2 * BLOCK_BYTES]);
        let blocks = self.pending.last_mut().expect("an element was just pushed");
        blocks[0] = prefix;
        blocks[1..][..first.len()].copy_from_slice(first);
        blocks[1 + first.len()..length].copy_from_slice(second);
        blocks[length] = 0x80;
        blocks[2 * BLOCK_BYTES - 8..].copy_from_slice(&(length as u64 * 8).to_be_bytes());
    }

    fn compress_pending(&mut self) {
        self.hashes.extend(self.pending.iter().map(|blocks| {
            let mut state = INITIAL_STATE;
            compress256(&mut state, blocks.as_chunks().0);
            Hash(state.map(u32::to_be_bytes).as_flattened().try_into().expect("8 words have 32 bytes"))
        }));
        self.pending.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CompactRange, hash_children};

    #[test]
    fn match_single_hashes_at_every_length() {
        let mut hasher = BatchHasher::default();
        let mut expected = Vec::new();
        for length in 0..=200u8 {
            let bytes = Vec::from_iter(0..length);
            let left = hash_leaf(&bytes);
            let right = Hash([length; 32]);
            hasher.add_leaf(&bytes);
            hasher.add_children(&left, &right);
            expected.extend([left, hash_children(&left, &right)]);
        }
        assert_eq!(hasher.take_hashes(), expected);
    }

    #[test]
    fn append_leaves_like_single_appends() {
        let leaves = Vec::from_iter((0..150u8).map(|index| hash_leaf(&[index])));
        for (start, split_index) in (0..10).flat_map(|start| (0..=150).map(move |index| (start, index))) {
            let mut batched = CompactRange::create_empty(start);
            let mut single = CompactRange::create_empty(start);
            let mut nodes = Vec::new();
            let mut expected_nodes = Vec::new();
            for part in [&leaves[..split_index], &leaves[split_index..]] {
                batched.append_leaves(part, |level, hashes| nodes.extend(hashes.iter().map(|hash| (level, *hash))));
            }
            for leaf in &leaves {
                expected_nodes.push((0, *leaf));
                single.append_subtree(0, *leaf, |level, _, hash| expected_nodes.push((level, *hash)));
            }
            nodes.sort_by_key(|node| node.0);
            expected_nodes.sort_by_key(|node| node.0);
            assert_eq!((batched, nodes), (single, expected_nodes));
        }
    }
}
