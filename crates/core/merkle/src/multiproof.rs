//! The inclusion proofs of several leaves of one tree, without the hashes that repeat or follow from the leaves.

use crate::{Hash, MerkleError, hash_children};
use std::ops::Range;

/// Returns the hashes from which [`split_multiproof`] restores `proofs`, which are pairs of an index and its inclusion proof.
/// The indexes must ascend strictly.
pub fn merge_inclusion_proofs(tree_size: u64, proofs: &[(u64, &[Hash])]) -> Result<Vec<Hash>, MerkleError> {
    check_indexes(tree_size, proofs)?;
    let mut hashes = Vec::new();
    collect_siblings(0..tree_size, 0, proofs, &mut hashes)?;
    Ok(hashes)
}

/// Returns the inclusion proof of each of `leaves`, which are pairs of an index and a leaf hash. It verifies no root.
pub fn split_multiproof(
    tree_size: u64,
    leaves: &[(u64, Hash)],
    hashes: &[Hash],
) -> Result<Vec<Vec<Hash>>, MerkleError> {
    check_indexes(tree_size, leaves)?;
    let max_hash_count = (u64::BITS - (tree_size - 1).leading_zeros()) as usize;
    let mut proofs = Vec::from_iter(leaves.iter().map(|_| Vec::with_capacity(max_hash_count)));
    let mut used_count = 0;
    let mut take_hash = || {
        used_count += 1;
        hashes.get(used_count - 1).copied().unwrap_or_default()
    };
    restore_subtree(0..tree_size, leaves, &mut proofs, &mut take_hash);
    if used_count != hashes.len() {
        return Err(MerkleError::WrongHashCount { hash_count: hashes.len(), expected_count: used_count });
    }
    Ok(proofs)
}

fn check_indexes<T>(tree_size: u64, items: &[(u64, T)]) -> Result<(), MerkleError> {
    let mut start = 0;
    for &(index, _) in items {
        if !(start..tree_size).contains(&index) {
            return Err(MerkleError::IndexOutOfRange { index, tree_size });
        }
        start = index + 1;
    }
    if items.is_empty() { Err(MerkleError::InvalidRange { start: 0, end: 0 }) } else { Ok(()) }
}

/// Returns the first index of the right child of the node over `range`, as in RFC 6962 section 2.1, or `None` for a leaf.
fn find_split(range: &Range<u64>) -> Option<u64> {
    Some(range.start + (1 << (range.end - range.start - 1).checked_ilog2()?))
}

/// `proofs` are those in `range`, a node that is `depth` levels below the root.
fn collect_siblings(
    range: Range<u64>,
    depth: usize,
    proofs: &[(u64, &[Hash])],
    hashes: &mut Vec<Hash>,
) -> Result<(), MerkleError> {
    let Some(split) = find_split(&range) else { return Ok(()) };
    let (left, right) = proofs.split_at(proofs.partition_point(|(index, _)| *index < split));
    for (child_range, child_proofs) in [(range.start..split, left), (split..range.end, right)] {
        if child_proofs.is_empty() {
            let (_, proof) = proofs[0];
            let error = MerkleError::WrongHashCount { hash_count: proof.len(), expected_count: depth + 1 };
            hashes.push(*proof.iter().nth_back(depth).ok_or(error)?);
        } else {
            collect_siblings(child_range, depth + 1, child_proofs, hashes)?;
        }
    }
    Ok(())
}

/// Returns the hash of the node over `range`, and appends the siblings below it to the `proofs` of its `leaves`.
fn restore_subtree(
    range: Range<u64>,
    leaves: &[(u64, Hash)],
    proofs: &mut [Vec<Hash>],
    take_hash: &mut impl FnMut() -> Hash,
) -> Hash {
    let Some(&(_, first_hash)) = leaves.first() else { return take_hash() };
    let Some(split) = find_split(&range) else { return first_hash };
    let left_count = leaves.partition_point(|(index, _)| *index < split);
    let (left_proofs, right_proofs) = proofs.split_at_mut(left_count);
    let left_hash = restore_subtree(range.start..split, &leaves[..left_count], left_proofs, take_hash);
    let right_hash = restore_subtree(split..range.end, &leaves[left_count..], right_proofs, take_hash);
    left_proofs.iter_mut().for_each(|proof| proof.push(right_hash));
    right_proofs.iter_mut().for_each(|proof| proof.push(left_hash));
    hash_children(&left_hash, &right_hash)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryTree, hash_leaf, prove_inclusion};

    #[test]
    fn restore_the_proofs_of_every_subset_of_small_trees() {
        let leaf_hashes = Vec::from_iter((0..11).map(|number| hash_leaf(&[number])));
        let tree = MemoryTree::from_iter(leaf_hashes.iter().copied());
        for (tree_size, mask) in (1..=11).flat_map(|size| (1..1 << size).map(move |mask: u32| (size, mask))) {
            let indexes = (0..tree_size).filter(|index| mask >> index & 1 == 1);
            let proofs = Vec::from_iter(indexes.clone().map(|index| prove_inclusion(&tree, index, tree_size).unwrap()));
            let pairs = Vec::from_iter(indexes.clone().zip(proofs.iter().map(Vec::as_slice)));
            let mut hashes = merge_inclusion_proofs(tree_size, &pairs).unwrap();
            assert_eq!(hashes.is_empty(), u64::from(mask.count_ones()) == tree_size);
            let leaves = Vec::from_iter(indexes.map(|index| (index, leaf_hashes[index as usize])));
            assert_eq!(split_multiproof(tree_size, &leaves, &hashes), Ok(proofs));
            hashes.push(Hash::default());
            assert!(split_multiproof(tree_size, &leaves, &hashes).is_err());
        }
    }

    #[test]
    fn reject_indexes_that_repeat_or_exceed_the_tree() {
        for indexes in [&[][..], &[1, 1], &[2, 1], &[4]] {
            let leaves = Vec::from_iter(indexes.iter().map(|index| (*index, Hash::default())));
            assert!(split_multiproof(4, &leaves, &[Hash::default(); 2]).is_err(), "{indexes:?}");
        }
    }
}
