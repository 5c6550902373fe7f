//! What couriers send each other.

use crate::Chunk;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{codec::hash_value, *};
use std::sync::Arc;

/// A 64-bit name of a bundle or an outcome. A collision could only delay a delivery.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Tag(pub u64);

impl Tag {
    /// Covers the target, so that an outcome which another satellite signs for `command` cannot yield this tag.
    pub fn from_command(satellite: NodeId, command: CommandId) -> Self {
        Self::from_hash(hash_value("orbital/1/command-tag", &(satellite, command)))
    }

    pub fn from_order(order: &CommandOrder) -> Self {
        Self::from_command(order.satellite, order.compute_id())
    }

    pub fn from_outcome(outcome: &Outcome) -> Self {
        Self::from_hash(hash_value("orbital/1/outcome-tag", outcome))
    }

    fn from_hash(hash: Hash) -> Self {
        Self(u64::from_le_bytes(std::array::from_fn(|index| hash.0[index])))
    }
}

/// A [`CommandBundle`] without its finality proof.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IncludedLeaf {
    pub leaf: Leaf,
    pub index: u64,
    pub inclusion: Vec<Hash>,
}

/// Every message but the first two verifies on its own.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Opens a session: what the sender does not need. `is_starting` asks for [`Self::ReturnedOutcomes`].
    Inventory {
        tags: Vec<Tag>,
        is_starting: bool,
    },
    /// Replaces the list of blobs that the sender needs, each with the number of chunks that it lacks.
    BlobRequests(Vec<(BlobId, u32)>),
    /// The recipient's own outcomes that its inventory lacked.
    ReturnedOutcomes(Vec<SignedOutcome>),
    Outcomes(Vec<SignedOutcome>),
    /// Commands that share one finality proof.
    Bundles {
        finality: CommandFinality,
        leaves: Vec<IncludedLeaf>,
    },
    Chunk {
        blob: BlobId,
        index: u32,
        chunk: Arc<Chunk>,
    },
}

impl Message {
    /// All of `bundles` must have the same finality proof. Returns `None` if there are none.
    pub fn from_bundles<'a>(bundles: impl IntoIterator<Item = &'a CommandBundle>) -> Option<Self> {
        let mut bundles = bundles.into_iter().peekable();
        let finality = bundles.peek()?.finality.clone();
        let strip_finality = |bundle: &CommandBundle| IncludedLeaf {
            leaf: bundle.leaf.clone(),
            index: bundle.index,
            inclusion: bundle.inclusion.clone(),
        };
        Some(Self::Bundles { finality, leaves: bundles.map(strip_finality).collect() })
    }
}

impl IncludedLeaf {
    pub fn into_bundle(self, finality: CommandFinality) -> CommandBundle {
        CommandBundle { leaf: self.leaf, index: self.index, inclusion: self.inclusion, finality }
    }
}
