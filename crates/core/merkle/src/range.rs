//! Compact ranges: the minimal list of perfect subtrees that covers consecutive leaves.

use crate::{BatchHasher, Hash, MerkleError, NodeSource, hash_children};
use borsh::{BorshDeserialize, BorshSerialize, io};
use serde::{Deserialize, Serialize};

/// The hashes of the maximal perfect subtrees that cover the leaves `start..end`, from left to right.
///
/// A range that starts at 0 is a *frontier*: it yields the tree's root and accepts further leaves.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "UncheckedRange")]
pub struct CompactRange {
    start: u64,
    end: u64,
    hashes: Vec<Hash>,
}

impl CompactRange {
    pub fn create_empty(start: u64) -> Self {
        Self { start, end: start, hashes: Vec::new() }
    }

    pub fn from_hashes(start: u64, end: u64, hashes: Vec<Hash>) -> Result<Self, MerkleError> {
        check_bounds(start, end)?;
        let expected_count = list_subtrees(start, end).count();
        if hashes.len() != expected_count {
            return Err(MerkleError::WrongHashCount { hash_count: hashes.len(), expected_count });
        }
        Ok(Self { start, end, hashes })
    }

    /// Reads the range `start..end` from `source`.
    pub fn read(source: &(impl NodeSource + ?Sized), start: u64, end: u64) -> Result<Self, MerkleError> {
        check_bounds(start, end)?;
        let hashes = list_subtrees(start, end).map(|(level, index)| source.get_subtree_hash(level, index));
        Ok(Self { start, end, hashes: hashes.collect::<Result<_, _>>()? })
    }

    pub fn get_start(&self) -> u64 {
        self.start
    }

    pub fn get_end(&self) -> u64 {
        self.end
    }

    pub fn get_hashes(&self) -> &[Hash] {
        &self.hashes
    }

    /// Lists each subtree as `(level, index, hash)`.
    pub fn list_subtrees(&self) -> impl Iterator<Item = (u32, u64, Hash)> + '_ {
        list_subtrees(self.start, self.end).zip(&self.hashes).map(|((level, index), hash)| (level, index, *hash))
    }

    pub fn append_leaf(&mut self, leaf_hash: Hash) {
        self.append_subtree(0, leaf_hash, |_, _, _| {});
    }

    /// Appends leaves level by level, which is faster than one at a time. Calls `visit_nodes(level, hashes)` with the
    /// leaves and with all nodes that they complete, from left to right within each level.
    pub fn append_leaves(&mut self, leaf_hashes: &[Hash], visit_nodes: impl FnMut(u32, &[Hash])) {
        self.append_hashed_range(&HashedRange::new(self.end, leaf_hashes), visit_nodes);
    }

    /// Like [`Self::append_leaves`], with most of the hashing done.
    ///
    /// # Panics
    /// If `range` does not start at this range's end.
    pub fn append_hashed_range(&mut self, range: &HashedRange, mut visit_nodes: impl FnMut(u32, &[Hash])) {
        assert_eq!(range.start, self.end, "the ranges are not adjacent");
        let mut nodes = &range.nodes[..];
        let mut leaf_hashes = nodes.split_off(..range.leaf_count).expect("the leaves come first");
        visit_nodes(0, leaf_hashes);
        for (height, _) in list_subtrees(self.end, self.end + range.leaf_count as u64) {
            let mut row = leaf_hashes.split_off(..1 << height).expect("the subtrees cover the leaves");
            for level in 1..=height {
                row = nodes.split_off(..row.len() / 2).expect("every row was hashed");
                visit_nodes(level, row);
            }
            self.append_subtree(height, row[0], |level, _, hash| visit_nodes(level, std::slice::from_ref(hash)));
        }
    }

    /// Appends a perfect subtree and calls `visit_parent(level, index, hash)` for each larger one that it completes.
    ///
    /// # Panics
    /// If the range's end is not a multiple of `1 << level`.
    pub fn append_subtree(&mut self, mut level: u32, mut hash: Hash, mut visit_parent: impl FnMut(u32, u64, &Hash)) {
        assert!(self.end.trailing_zeros() >= level, "end {} is not aligned to level {level}", self.end);
        let mut index = self.end >> level;
        self.end += 1 << level;
        while index & 1 == 1 && (index - 1) << level >= self.start {
            let left = self.hashes.pop().expect("a left sibling inside the range is its last subtree");
            hash = hash_children(&left, &hash);
            level += 1;
            index >>= 1;
            visit_parent(level, index, &hash);
        }
        self.hashes.push(hash);
    }

    /// Appends `next`, which must start at this range's end.
    pub fn append_range(&mut self, next: &Self) -> Result<(), MerkleError> {
        if next.start != self.end {
            return Err(MerkleError::NotAdjacent { start: next.start, expected_start: self.end });
        }
        for (level, _, hash) in next.list_subtrees() {
            self.append_subtree(level, hash, |_, _, _| {});
        }
        Ok(())
    }

    /// Returns the root of the tree of `end` leaves. The range must be a frontier.
    pub fn compute_root(&self) -> Result<Hash, MerkleError> {
        if self.start != 0 {
            return Err(MerkleError::NotAdjacent { start: self.start, expected_start: 0 });
        }
        Ok(self.fold_hashes())
    }

    /// Returns `MTH(D[start:end])`, provided that the subtrees shrink from left to right.
    pub(crate) fn fold_hashes(&self) -> Hash {
        let root = self.hashes.iter().rev().copied().reduce(|right, left| hash_children(&left, &right));
        root.unwrap_or_else(|| Hash::compute(&[]))
    }
}

/// Ranges end below 2^63, so that appending to a range from an untrusted source cannot overflow.
fn check_bounds(start: u64, end: u64) -> Result<(), MerkleError> {
    if start <= end && end < 1 << 63 { Ok(()) } else { Err(MerkleError::InvalidRange { start, end }) }
}

fn list_subtrees(mut start: u64, end: u64) -> impl Iterator<Item = (u32, u64)> {
    std::iter::from_fn(move || {
        let level = (end - start).checked_ilog2()?.min(start.trailing_zeros());
        let index = start >> level;
        start += 1 << level;
        Some((level, index))
    })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UncheckedRange {
    start: u64,
    end: u64,
    hashes: Vec<Hash>,
}

impl TryFrom<UncheckedRange> for CompactRange {
    type Error = MerkleError;

    fn try_from(range: UncheckedRange) -> Result<Self, MerkleError> {
        Self::from_hashes(range.start, range.end, range.hashes)
    }
}

/// The encoding omits the hash count, which follows from the bounds.
impl BorshSerialize for CompactRange {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.start, self.end), writer)?;
        self.hashes.iter().try_for_each(|hash| writer.write_all(&hash.0))
    }
}

impl BorshDeserialize for CompactRange {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (start, end) = <(u64, u64)>::deserialize_reader(reader)?;
        check_bounds(start, end).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        let hashes = list_subtrees(start, end).map(|_| Hash::deserialize_reader(reader)).collect::<io::Result<_>>()?;
        Ok(Self { start, end, hashes })
    }
}

/// Consecutive leaves and the perfect subtrees within them. They do not depend on earlier leaves, so any thread can hash them.
pub struct HashedRange {
    start: u64,
    leaf_count: usize,
    /// The leaves, and then the rows of each subtree from the bottom up.
    nodes: Vec<Hash>,
}

impl HashedRange {
    pub fn new(start: u64, leaf_hashes: &[Hash]) -> Self {
        let mut nodes = Vec::with_capacity(2 * leaf_hashes.len());
        let mut hasher = BatchHasher::default();
        let mut offset = 0;
        nodes.extend_from_slice(leaf_hashes);
        for (height, _) in list_subtrees(start, start + leaf_hashes.len() as u64) {
            let mut row = offset..offset + (1 << height);
            offset = row.end;
            while row.len() > 1 {
                nodes[row.clone()].as_chunks().0.iter().for_each(|[left, right]| hasher.add_children(left, right));
                row = nodes.len()..nodes.len() + row.len() / 2;
                nodes.extend(hasher.drain_hashes());
            }
        }
        Self { start, leaf_count: leaf_hashes.len(), nodes }
    }

    pub fn get_leaf_count(&self) -> usize {
        self.leaf_count
    }
}
