//! RFC 6962 section 2.1 and the leaf layout of `docs/protocol/formats.md`, written without `orbital-merkle`.

use orbital_protocol::{Entry, Hash, MissionTime, PrincipalId, codec};
use sha2::{Digest, Sha256};
use std::ops::Range;

/// Returns the SHA-256 digest of the concatenation of `parts`.
pub fn hash_parts<Part: AsRef<[u8]>>(parts: impl IntoIterator<Item = Part>) -> Hash {
    Hash(parts.into_iter().fold(Sha256::new(), |hasher, part| hasher.chain_update(part)).finalize().into())
}

pub fn hash_leaf_bytes(leaf_bytes: &[u8]) -> Hash {
    hash_parts([&[0], leaf_bytes])
}

pub fn hash_entry(
    time: MissionTime,
    client: PrincipalId,
    sequence: u64,
    (stream_tag, stream_id): (u32, Option<u64>),
    position: u16,
    entry: &Entry,
) -> Hash {
    let (sequence, position, id_bytes) = match stream_id {
        Some(id) => (sequence, position | 0x8000, id.to_le_bytes().to_vec()),
        None => (sequence | u64::from(stream_tag) << 40, position, Vec::new()),
    };
    let time = time.0.to_le_bytes();
    let client = client.0.to_le_bytes();
    let sequence = sequence.to_le_bytes();
    hash_parts([&[0][..], &time, &client, &sequence, &position.to_le_bytes(), &id_bytes, &codec::encode(entry)])
}

/// Identifies the content of a submission, whatever its log and sequence number.
pub fn hash_content(entries: &[Entry]) -> Hash {
    hash_parts([codec::encode(entries)])
}

fn hash_node(left: Hash, right: Hash) -> Hash {
    hash_parts([&[1][..], &left.0, &right.0])
}

/// Returns the root that the audit `path` gives for the leaf at `index` of `size`, or `None` if its length is wrong.
pub fn compute_path_root(leaf_hash: Hash, index: u64, size: u64, path: &[Hash]) -> Option<Hash> {
    if size <= 1 {
        return (index < size && path.is_empty()).then_some(leaf_hash);
    }
    let split = 1 << (size - 1).ilog2();
    let (&sibling, rest) = path.split_last()?;
    Some(if index < split {
        hash_node(compute_path_root(leaf_hash, index, split, rest)?, sibling)
    } else {
        hash_node(sibling, compute_path_root(leaf_hash, index - split, size - split, rest)?)
    })
}

/// Holds every complete subtree, in 64 bytes per leaf.
#[derive(Clone, Default)]
pub struct Tree {
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub fn append_leaf(&mut self, mut hash: Hash) {
        for level in 0.. {
            if level == self.levels.len() {
                self.levels.push(Vec::new());
            }
            self.levels[level].push(hash);
            match self.levels[level].as_slice() {
                nodes @ [.., left, right] if nodes.len() % 2 == 0 => hash = hash_node(*left, *right),
                _ => break,
            }
        }
    }

    pub fn get_leaf_hashes(&self) -> &[Hash] {
        self.levels.first().map_or(&[], Vec::as_slice)
    }

    pub fn get_size(&self) -> u64 {
        self.get_leaf_hashes().len() as u64
    }

    /// Returns the root of the first `size` leaves, or `None` if the tree is smaller.
    pub fn compute_root(&self, size: u64) -> Option<Hash> {
        if size > self.get_size() {
            return None;
        }
        let levels = (0..self.levels.len()).filter(|level| size >> level & 1 == 1);
        let subtrees = levels.map(|level| self.levels[level][(size >> level) as usize - 1]);
        Some(subtrees.reduce(|right, left| hash_node(left, right)).unwrap_or_else(|| hash_parts([b""])))
    }

    /// Returns the first size from `first_size` on at which copies of `filler` extend the tree to `size` and `root`.
    pub fn find_padded_prefix(&self, first_size: u64, filler: Hash, size: u64, root: Hash) -> Option<u64> {
        let padding = Padding::new(filler);
        let mut prefix_sizes = first_size..=self.get_size().min(size);
        prefix_sizes.find(|prefix_size| size > 0 && self.hash_padded_range(*prefix_size, &padding, 0..size) == root)
    }

    /// Returns the root of `size` leaves, of which those from `prefix_size` on are copies of `filler`.
    pub fn compute_padded_root(&self, prefix_size: u64, filler: Hash, size: u64) -> Hash {
        self.hash_padded_range(prefix_size, &Padding::new(filler), 0..size)
    }

    fn hash_padded_range(&self, prefix_size: u64, padding: &Padding, Range { start, end }: Range<u64>) -> Hash {
        let level = (end - start).ilog2() as usize;
        match (end - start).is_power_of_two() {
            true if end <= prefix_size => self.levels[level][(start >> level) as usize],
            true if start >= prefix_size => padding.subtree_hashes[level],
            _ => {
                let split = start + (1 << (end - start - 1).ilog2());
                let hash_range = |range| self.hash_padded_range(prefix_size, padding, range);
                hash_node(hash_range(start..split), hash_range(split..end))
            }
        }
    }
}

struct Padding {
    /// Of copies of one leaf, by level.
    subtree_hashes: Vec<Hash>,
}

impl Padding {
    fn new(filler: Hash) -> Self {
        let hashes = std::iter::successors(Some(filler), |hash| Some(hash_node(*hash, *hash)));
        Self { subtree_hashes: hashes.take(u64::BITS as usize).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The leaves and the root of the Certificate Transparency reference test.
    const LEAVES: [&str; 8] =
        ["", "00", "10", "2021", "3031", "40414243", "5051525354555657", "606162636465666768696a6b6c6d6e6f"];
    const ROOT: &str = "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328";

    #[test]
    fn match_reference_root_and_reject_wrong_paths() {
        let leaves = LEAVES.map(|leaf| hash_leaf_bytes(&hex::decode(leaf).unwrap()));
        let mut tree = Tree::default();
        leaves.iter().for_each(|leaf| tree.append_leaf(*leaf));
        assert_eq!(tree.compute_root(8).unwrap().to_string(), ROOT);
        assert_eq!(tree.compute_root(9), None);

        let path = [leaves[5], leaves[6], tree.compute_root(4).unwrap()];
        assert_eq!(compute_path_root(leaves[4], 4, 7, &path), tree.compute_root(7));
        assert_ne!(compute_path_root(leaves[4], 5, 7, &path), tree.compute_root(7));
        assert_eq!(compute_path_root(leaves[4], 4, 7, &path[1..]), None);
    }

    #[test]
    fn find_prefix_that_copies_of_a_leaf_extend() {
        let filler = Hash([0xee; 32]);
        let create_tree = |prefix_size: u64, size: u64| {
            let mut tree = Tree::default();
            let hash_leaf = |index: u64| if index < prefix_size { hash_leaf_bytes(&[index as u8]) } else { filler };
            (0..size).for_each(|index| tree.append_leaf(hash_leaf(index)));
            tree
        };
        let stored = create_tree(20, 20);
        for (prefix_size, size) in [(0, 1), (5, 5), (5, 6), (8, 64), (13, 77), (20, 33)] {
            let root = create_tree(prefix_size, size).compute_root(size).unwrap();
            assert_eq!(stored.find_padded_prefix(0, filler, size, root), Some(prefix_size));
            assert_eq!(stored.find_padded_prefix(prefix_size + 1, filler, size, root), None);
        }
    }
}
