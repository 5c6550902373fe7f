//! The difference between two encodings. It knows no field, so it serves every type and every later field.

use crate::derive::*;
use std::collections::HashMap;

/// A common run is found if it covers one aligned block of the source, so always from twice this length on.
const BLOCK_BYTES: usize = 16;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
enum Edit {
    Copy {
        offset: u32,
        length: u32,
    },
    #[serde(rename = "insert_hex", with = "hex")]
    Insert(Vec<u8>),
}

/// The pieces of the target, in order. The copies together are no longer than the source, which bounds the result.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Difference(Vec<Edit>);

impl Difference {
    /// `source` is shorter than 4 GiB.
    pub fn compute(source: &[u8], target: &[u8]) -> Self {
        let convert_size = |size: usize| u32::try_from(size).expect("source is shorter than 4 GiB");
        let blocks = source.chunks_exact(BLOCK_BYTES).enumerate().rev();
        let block_offsets: HashMap<_, _> = blocks.map(|(index, block)| (block, index * BLOCK_BYTES)).collect();
        let mut edits = Vec::new();
        let mut copyable_bytes = source.len();
        let mut covered_end = 0;
        let mut position = 0;
        while let Some(block) = target.get(position..position + BLOCK_BYTES) {
            let Some(&offset) = block_offsets.get(block).filter(|_| copyable_bytes >= BLOCK_BYTES) else {
                position += 1;
                continue;
            };
            let before = count_equal_bytes(source[..offset].iter().rev(), target[covered_end..position].iter().rev());
            let after = count_equal_bytes(source[offset..].iter(), target[position..].iter());
            let length = copyable_bytes.min(before + after);
            let start = position - before;
            if start > covered_end {
                edits.push(Edit::Insert(target[covered_end..start].to_vec()));
            }
            edits.push(Edit::Copy { offset: convert_size(offset - before), length: convert_size(length) });
            copyable_bytes -= length;
            covered_end = start + length;
            position = covered_end;
        }
        if covered_end < target.len() {
            edits.push(Edit::Insert(target[covered_end..].to_vec()));
        }
        Self(edits)
    }

    /// Returns the target, or `None` if a copy lies outside `source` or the copies together exceed it.
    pub fn apply(&self, source: &[u8]) -> Option<Vec<u8>> {
        let mut target = Vec::with_capacity(source.len());
        let mut copyable_bytes = source.len();
        for edit in &self.0 {
            target.extend_from_slice(match *edit {
                Edit::Copy { offset, length } => {
                    copyable_bytes = copyable_bytes.checked_sub(length as usize)?;
                    source.get(offset as usize..)?.get(..length as usize)?
                }
                Edit::Insert(ref bytes) => bytes,
            });
        }
        Some(target)
    }
}

fn count_equal_bytes<'a>(left: impl Iterator<Item = &'a u8>, right: impl Iterator<Item = &'a u8>) -> usize {
    left.zip(right).take_while(|(left, right)| left == right).count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;
    use rand::prelude::*;

    #[test]
    fn reproduce_target_of_random_splices() {
        for seed in 0..500 {
            let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            // A small alphabet repeats blocks.
            let max_byte = [1, u8::MAX][seed as usize % 2];
            let source: Vec<u8> =
                (0..random.random_range(0..2_000)).map(|_| random.random_range(0..=max_byte)).collect();
            let mut target = source.clone();
            for _ in 0..random.random_range(0..6) {
                let mut draw_range = |length: usize| {
                    let start = random.random_range(0..=length);
                    start..random.random_range(start..=length)
                };
                let (replaced, copied) = (draw_range(target.len()), draw_range(source.len()));
                target.splice(replaced, source[copied].iter().copied().chain([seed as u8]));
            }
            assert_eq!(Difference::compute(&source, &target).apply(&source), Some(target), "seed {seed}");
        }
    }

    #[test]
    fn encode_small_edits_of_large_source_in_few_bytes() {
        let source: Vec<u8> = rand_chacha::ChaCha8Rng::seed_from_u64(0).random_iter().take(1 << 20).collect();
        let mut target = source.clone();
        target.splice(900_000..900_500, []);
        target.splice(7..8, [0; 40]);
        assert!(codec::get_encoded_size(&Difference::compute(&source, &target)) < 100);
    }

    #[test]
    fn reject_copies_beyond_source() {
        let apply_copies = |copies: &[(u32, u32)]| {
            Difference(copies.iter().map(|&(offset, length)| Edit::Copy { offset, length }).collect()).apply(&[1, 2, 3])
        };
        assert_eq!(apply_copies(&[(2, 1), (0, 2)]), Some(vec![3, 1, 2]));
        assert_eq!(apply_copies(&[(2, 2)]), None);
        assert_eq!(apply_copies(&[(u32::MAX, 1)]), None);
        assert_eq!(apply_copies(&[(0, 2), (0, 2)]), None);
    }
}
