//! RFC 6962 Merkle trees, proofs and compact ranges.
//!
//! Proofs are built over a [`NodeSource`], so one implementation serves segment files, in-memory trees and simulated
//! logs. A [`CompactRange`] summarizes consecutive leaves in a logarithmic number of hashes. Unlike RFC 6962
//! consistency proofs, adjacent ranges merge, which lets a relay combine anchors without access to the log.

mod batch;
mod hash;
mod memory;
mod multiproof;
mod proof;
mod range;

pub use batch::BatchHasher;
pub use hash::{Hash, hash_children, hash_leaf};
pub use memory::MemoryTree;
pub use multiproof::{merge_inclusion_proofs, split_multiproof};
pub use proof::{
    PrefixProof, RangeProof, compute_inclusion_root, compute_root, extend_inclusion_proof, prove_consistency,
    prove_inclusion, verify_consistency, verify_inclusion,
};
pub use range::{CompactRange, HashedRange};

/// Supplies the hashes of perfect subtrees.
pub trait NodeSource {
    /// Returns the hash of the leaves `index << level .. (index + 1) << level`.
    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, SourceError>;
}

/// A [`NodeSource`] could not supply data: it is out of range, corrupt or unreadable.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SourceError(pub String);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MerkleError {
    #[error("index {index} is not below tree_size {tree_size}")]
    IndexOutOfRange { index: u64, tree_size: u64 },
    #[error("range {start}..{end} is invalid")]
    InvalidRange { start: u64, end: u64 },
    #[error("proof has hash_count {hash_count}, expected {expected_count}")]
    WrongHashCount { hash_count: usize, expected_count: usize },
    #[error("range starts at {start}, expected {expected_start}")]
    NotAdjacent { start: u64, expected_start: u64 },
    #[error("proof leads to root {root}, expected {expected_root}")]
    RootMismatch { root: Hash, expected_root: Hash },
    #[error(transparent)]
    Source(#[from] SourceError),
}

/// Fails with [`MerkleError::RootMismatch`] unless the roots are equal.
pub fn check_root(root: Hash, expected_root: Hash) -> Result<(), MerkleError> {
    if root == expected_root { Ok(()) } else { Err(MerkleError::RootMismatch { root, expected_root }) }
}
