//! Root block headers and identifiers.

use crate::{codec::hash_value, derive::*, *};
use std::fmt;

/// Ordered by term, then rank. Rank 0 is the sequencer; rank `r` is a single proposer.
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct View {
    pub term: u32,
    pub rank: u16,
}

impl fmt::Display for View {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "({}, {})", self.term, self.rank)
    }
}

/// Ordered by committee epoch, view and height, as locks are.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct BlockId {
    pub committee_epoch: u32,
    pub view: View,
    pub height: u64,
    pub hash: Hash,
}

impl BlockId {
    /// Hashes a block in two steps, so that 32 bytes per block suffice to prove ancestry within a view.
    pub fn compute(committee_epoch: u32, view: View, height: u64, parent_hash: Hash, content_hash: Hash) -> Self {
        let hash = hash_value("orbital/1/block", &(committee_epoch, view, height, parent_hash, content_hash));
        Self { committee_epoch, view, height, hash }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlockHeader {
    /// The committee that votes on this block.
    pub committee_epoch: u32,
    pub view: View,
    pub height: u64,
    pub parent_hash: Hash,
    pub body_hash: Hash,
    /// The state after this block.
    pub state: StateDigest,
}

impl BlockHeader {
    pub fn compute_content_hash(&self) -> Hash {
        hash_value("orbital/1/block-content", &(self.body_hash, self.state))
    }

    pub fn compute_id(&self) -> BlockId {
        BlockId::compute(self.committee_epoch, self.view, self.height, self.parent_hash, self.compute_content_hash())
    }

    /// Orders final heads. The epoch comes first, since a committee's last empty blocks never join the chain.
    pub fn get_position(&self) -> (u32, u64) {
        (self.committee_epoch, self.height)
    }
}

/// A final header with its commit or fast certificate.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertifiedHeader {
    pub header: BlockHeader,
    /// Absent only for genesis.
    pub certificate: Option<QuorumCertificate>,
}
