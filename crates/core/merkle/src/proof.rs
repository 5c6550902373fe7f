//! Inclusion, consistency, range and prefix proofs.

use crate::{CompactRange, Hash, MerkleError, NodeSource, check_root, hash_children};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Returns the root of the first `tree_size` leaves.
pub fn compute_root(source: &(impl NodeSource + ?Sized), tree_size: u64) -> Result<Hash, MerkleError> {
    CompactRange::read(source, 0, tree_size)?.compute_root()
}

/// Returns `PATH(index, D[tree_size])` of RFC 6962 section 2.1.1.
pub fn prove_inclusion(
    source: &(impl NodeSource + ?Sized),
    index: u64,
    tree_size: u64,
) -> Result<Vec<Hash>, MerkleError> {
    check_index(index, tree_size)?;
    read_nodes(source, list_siblings(0, index, tree_size))
}

/// Returns the inclusion proof of `index` at `new_size`, given `old_proof` at `old_size`. It reads from `source` only right
/// children that end above `old_size`, and the subtrees of the frontier at `new_size`.
pub fn extend_inclusion_proof(
    source: &(impl NodeSource + ?Sized),
    index: u64,
    old_size: u64,
    old_proof: &[Hash],
    new_size: u64,
) -> Result<Vec<Hash>, MerkleError> {
    check_index(index, old_size.min(new_size))?;
    check_hash_count(old_proof, list_siblings(0, index, old_size).count())?;
    let old_siblings = Vec::from_iter(list_siblings(0, index, old_size));
    let read_sibling = |leaves: Range<u64>| match old_siblings.iter().position(|old| *old == leaves) {
        Some(position) => Ok(old_proof[position]),
        None => Ok(CompactRange::read(source, leaves.start, leaves.end)?.fold_hashes()),
    };
    list_siblings(0, index, new_size).map(read_sibling).collect()
}

/// Returns the root that `proof` yields for `leaf_hash` at `index`.
pub fn compute_inclusion_root(
    leaf_hash: Hash,
    index: u64,
    tree_size: u64,
    proof: &[Hash],
) -> Result<Hash, MerkleError> {
    check_index(index, tree_size)?;
    check_hash_count(proof, list_siblings(0, index, tree_size).count())?;
    Ok(list_siblings(0, index, tree_size).zip(proof).fold(leaf_hash, |hash, (leaves, sibling)| {
        if leaves.start > index { hash_children(&hash, sibling) } else { hash_children(sibling, &hash) }
    }))
}

pub fn verify_inclusion(
    leaf_hash: Hash,
    index: u64,
    tree_size: u64,
    proof: &[Hash],
    root: Hash,
) -> Result<(), MerkleError> {
    check_root(compute_inclusion_root(leaf_hash, index, tree_size, proof)?, root)
}

/// Returns `PROOF(old_size, D[new_size])` of RFC 6962 section 2.1.2, for `0 < old_size <= new_size`.
pub fn prove_consistency(
    source: &(impl NodeSource + ?Sized),
    old_size: u64,
    new_size: u64,
) -> Result<Vec<Hash>, MerkleError> {
    read_nodes(source, list_consistency_nodes(old_size, new_size)?.into_iter())
}

pub fn verify_consistency(
    old_size: u64,
    new_size: u64,
    proof: &[Hash],
    old_root: Hash,
    new_root: Hash,
) -> Result<(), MerkleError> {
    let nodes = list_consistency_nodes(old_size, new_size)?;
    check_hash_count(proof, nodes.len())?;
    // The first node is the old tree's last subtree. The proof omits it if it is the whole old tree.
    let seed_count = usize::from(nodes.first().is_some_and(|leaves| leaves.end == old_size));
    let seed = if seed_count == 1 { proof[0] } else { old_root };
    let mut old_hash = seed;
    let mut new_hash = seed;
    for (leaves, sibling) in nodes.iter().zip(proof).skip(seed_count) {
        if leaves.start >= old_size {
            new_hash = hash_children(&new_hash, sibling);
        } else {
            old_hash = hash_children(sibling, &old_hash);
            new_hash = hash_children(sibling, &new_hash);
        }
    }
    check_root(old_hash, old_root)?;
    check_root(new_hash, new_root)
}

/// Proves that consecutive leaves are in a tree: the ranges before and after them.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeProof {
    pub before: CompactRange,
    pub after: CompactRange,
}

impl RangeProof {
    pub fn read(source: &(impl NodeSource + ?Sized), leaves: Range<u64>, tree_size: u64) -> Result<Self, MerkleError> {
        let before = CompactRange::read(source, 0, leaves.start)?;
        Ok(Self { before, after: CompactRange::read(source, leaves.end, tree_size)? })
    }

    pub fn get_first_index(&self) -> u64 {
        self.before.get_end()
    }

    pub fn verify(
        &self,
        leaf_hashes: impl IntoIterator<Item = Hash>,
        tree_size: u64,
        root: Hash,
    ) -> Result<(), MerkleError> {
        let mut frontier = self.before.clone();
        frontier.append_leaves(&Vec::from_iter(leaf_hashes), |_, _| {});
        frontier.append_range(&self.after)?;
        check_frontier(&frontier, tree_size, root)
    }
}

/// Reveals the root that a tree had at a smaller size.
///
/// An RFC 6962 consistency proof can only show that two trees agree. This one also shows that they do not, which is
/// what fork evidence needs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PrefixProof {
    pub prefix: CompactRange,
    pub suffix: CompactRange,
}

impl PrefixProof {
    pub fn read(source: &(impl NodeSource + ?Sized), prefix_size: u64, tree_size: u64) -> Result<Self, MerkleError> {
        let prefix = CompactRange::read(source, 0, prefix_size)?;
        Ok(Self { prefix, suffix: CompactRange::read(source, prefix_size, tree_size)? })
    }

    /// Returns the root of the first `prefix_size` leaves of the tree with `tree_size` and `root`.
    pub fn compute_prefix_root(&self, prefix_size: u64, tree_size: u64, root: Hash) -> Result<Hash, MerkleError> {
        if self.prefix.get_end() != prefix_size {
            return Err(MerkleError::NotAdjacent { start: prefix_size, expected_start: self.prefix.get_end() });
        }
        let mut frontier = self.prefix.clone();
        frontier.append_range(&self.suffix)?;
        check_frontier(&frontier, tree_size, root)?;
        self.prefix.compute_root()
    }
}

fn check_frontier(frontier: &CompactRange, tree_size: u64, root: Hash) -> Result<(), MerkleError> {
    if frontier.get_end() != tree_size {
        return Err(MerkleError::NotAdjacent { start: tree_size, expected_start: frontier.get_end() });
    }
    check_root(frontier.compute_root()?, root)
}

fn check_index(index: u64, tree_size: u64) -> Result<(), MerkleError> {
    if index < tree_size { Ok(()) } else { Err(MerkleError::IndexOutOfRange { index, tree_size }) }
}

fn check_hash_count(proof: &[Hash], expected_count: usize) -> Result<(), MerkleError> {
    let hash_count = proof.len();
    if hash_count == expected_count { Ok(()) } else { Err(MerkleError::WrongHashCount { hash_count, expected_count }) }
}

/// Lists the leaves under each sibling on the path from the node (`first_level`, `index`) to the root.
fn list_siblings(first_level: u32, index: u64, tree_size: u64) -> impl Iterator<Item = Range<u64>> {
    (first_level..u64::BITS).filter_map(move |level| {
        let start = ((index >> (level - first_level)) ^ 1) << level;
        (start < tree_size).then(|| start..start.saturating_add(1 << level).min(tree_size))
    })
}

fn list_consistency_nodes(old_size: u64, new_size: u64) -> Result<Vec<Range<u64>>, MerkleError> {
    if old_size == 0 || old_size > new_size {
        return Err(MerkleError::InvalidRange { start: old_size, end: new_size });
    }
    if old_size == new_size {
        return Ok(Vec::new());
    }
    let level = old_size.trailing_zeros();
    let seed = (!old_size.is_power_of_two()).then(|| old_size - (1 << level)..old_size);
    Ok(seed.into_iter().chain(list_siblings(level, (old_size - 1) >> level, new_size)).collect())
}

fn read_nodes(
    source: &(impl NodeSource + ?Sized),
    nodes: impl Iterator<Item = Range<u64>>,
) -> Result<Vec<Hash>, MerkleError> {
    nodes.map(|leaves| Ok(CompactRange::read(source, leaves.start, leaves.end)?.fold_hashes())).collect()
}
