//! Compares proofs with an independent implementation (`tlog_tiles`) and with the recursive definition.

use orbital_merkle::*;
use proptest::{prelude::*, test_runner::RngSeed};

fn list_leaves(size: u64) -> Vec<Hash> {
    (0..size).map(|index| hash_leaf(&index.to_le_bytes())).collect()
}

/// `MTH` as RFC 6962 section 2.1 defines it.
fn compute_reference_root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Hash::compute(&[]),
        [leaf] => *leaf,
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            hash_children(&compute_reference_root(left), &compute_reference_root(right))
        }
    }
}

fn convert_proof(proof: &[Hash]) -> Vec<tlog_tiles::Hash> {
    proof.iter().map(|hash| tlog_tiles::Hash(hash.0)).collect()
}

/// Returns `low <= middle < size`.
fn generate_sizes() -> impl Strategy<Value = (u64, u64, u64)> {
    (1..700u64).prop_flat_map(|size| {
        (0..size, 0..size).prop_map(move |(left, right)| (left.min(right), left.max(right), size))
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn extend_inclusion_proof_to_a_larger_tree((index, last_old_index, size) in generate_sizes()) {
        let tree: MemoryTree = list_leaves(size).into_iter().collect();
        let old_proof = prove_inclusion(&tree, index, last_old_index + 1).unwrap();
        let proof = extend_inclusion_proof(&tree, index, last_old_index + 1, &old_proof, size);
        prop_assert_eq!(proof, prove_inclusion(&tree, index, size));
    }

    #[test]
    fn pass_independent_verifier((index, last_old_index, size) in generate_sizes()) {
        let leaves = list_leaves(size);
        let tree: MemoryTree = leaves.iter().copied().collect();
        let old_size = last_old_index + 1;
        let root = compute_reference_root(&leaves);
        let old_root = compute_reference_root(&leaves[..old_size as usize]);
        prop_assert_eq!(tree.compute_root(), root);
        prop_assert_eq!(compute_root(&tree, old_size), Ok(old_root));

        let leaf = leaves[index as usize];
        let inclusion = prove_inclusion(&tree, index, size).unwrap();
        prop_assert_eq!(verify_inclusion(leaf, index, size, &inclusion, root), Ok(()));
        prop_assert!(verify_inclusion(leaf, index ^ 1, size, &inclusion, root).is_err());
        tlog_tiles::check_record(&convert_proof(&inclusion), size, tlog_tiles::Hash(root.0), index, tlog_tiles::Hash(leaf.0)).unwrap();

        let consistency = prove_consistency(&tree, old_size, size).unwrap();
        prop_assert_eq!(verify_consistency(old_size, size, &consistency, old_root, root), Ok(()));
        prop_assert!(verify_consistency(old_size, size, &consistency, Hash::default(), root).is_err());
        tlog_tiles::check_tree(&convert_proof(&consistency), size, tlog_tiles::Hash(root.0), old_size, tlog_tiles::Hash(old_root.0)).unwrap();
    }

    #[test]
    fn merge_adjacent_ranges((start, middle, end) in generate_sizes()) {
        let tree: MemoryTree = list_leaves(end).into_iter().collect();
        let mut range = CompactRange::read(&tree, start, middle).unwrap();
        range.append_range(&CompactRange::read(&tree, middle, end).unwrap()).unwrap();
        prop_assert_eq!(&range, &CompactRange::read(&tree, start, end).unwrap());
        prop_assert_eq!(&borsh::from_slice::<CompactRange>(&borsh::to_vec(&range).unwrap()).unwrap(), &range);
        prop_assert!(range.append_range(&CompactRange::create_empty(end + 1)).is_err());
    }

    #[test]
    fn bind_range_and_prefix_proofs_to_tree((start, end, size) in generate_sizes()) {
        let leaves = list_leaves(size);
        let tree: MemoryTree = leaves.iter().copied().collect();
        let root = tree.compute_root();
        let proof = RangeProof::read(&tree, start..end + 1, size).unwrap();
        let mut proven = leaves[start as usize..=end as usize].to_vec();
        prop_assert_eq!(proof.verify(proven.clone(), size, root), Ok(()));
        proven[0].0[0] ^= 1;
        prop_assert!(proof.verify(proven, size, root).is_err());

        let proof = PrefixProof::read(&tree, end, size).unwrap();
        prop_assert_eq!(proof.compute_prefix_root(end, size, root), Ok(compute_reference_root(&leaves[..end as usize])));
        prop_assert!(proof.compute_prefix_root(end, size + 1, root).is_err());
        prop_assert!(proof.compute_prefix_root(end + 1, size, root).is_err());
    }
}

#[test]
fn reject_range_with_wrong_hash_count_or_bounds() {
    assert!(serde_json::from_str::<CompactRange>(r#"{"start":0,"end":3,"hashes":[]}"#).is_err());
    assert!(borsh::from_slice::<CompactRange>(&borsh::to_vec(&(2u64, 1u64)).unwrap()).is_err());
    assert!(borsh::from_slice::<CompactRange>(&borsh::to_vec(&(u64::MAX, u64::MAX)).unwrap()).is_err());
}
