//! Blocks and their identifiers.

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest as _, Sha256};

/// A SHA-256 digest.
pub type Digest = [u8; 32];

/// The application's content of a block, opaque to the core.
pub trait Payload: Clone {
    /// Returns a collision-resistant digest of the whole payload. The core calls it once per received block.
    fn compute_digest(&self) -> Digest;

    /// Returns the approximate size in memory, which bounds the retained blocks.
    fn get_byte_count(&self) -> usize;
}

impl Payload for Vec<u8> {
    fn compute_digest(&self) -> Digest {
        Sha256::digest(self).into()
    }

    fn get_byte_count(&self) -> usize {
        self.len()
    }
}

/// Identifies a block and its ancestors. Identifiers sort by height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BlockId {
    /// The number of blocks up to and including this one; 0 for genesis.
    pub height: u64,
    /// The application's position after this block, for example its log size; 0 for genesis.
    pub position: u64,
    pub hash: Digest,
}

/// A block names no view, so that a new leader can propose a locked block again.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Block<P> {
    pub parent: BlockId,
    /// The application's position after this block. The application checks it in [`crate::Effect::Validate`].
    pub position: u64,
    pub payload: P,
}

impl<P: Payload> Block<P> {
    /// Hashes the block.
    pub fn compute_id(&self) -> BlockId {
        let hash = Sha256::new()
            .chain_update(b"orbital/bft/block/1")
            .chain_update(self.parent.height.to_le_bytes())
            .chain_update(self.parent.position.to_le_bytes())
            .chain_update(self.parent.hash)
            .chain_update(self.position.to_le_bytes())
            .chain_update(self.payload.compute_digest())
            .finalize();
        BlockId { height: self.parent.height.saturating_add(1), position: self.position, hash: hash.into() }
    }
}
