//! The rule by which an empty log starts from a snapshot, without the records before it.
//!
//! A validator offers a snapshot only if its own archive has a verified copy, or its shard, of every earlier record, and it
//! has the indexes to serve them. A quorum of equal offers then includes enough honest validators to rebuild those records,
//! whichever others fail. It also vouches for what no tree covers: the sequence numbers and the offsets.

use crate::{IndexedLog, trust::list_trusted_sets};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::{Hash, MerkleError, prove_inclusion, verify_inclusion};
use orbital_protocol::{Checkpoint, Ed25519PublicKey, Leaf, LogId, Registry, codec};
use std::collections::BTreeMap;

const MAX_PAGE_LEAF_COUNT: usize = 1024;
/// With one more leaf, a page is no larger than a chunk.
const PAGE_BYTES: usize = 512 << 10;

/// What a log needs to continue after the root-final entries of `tree`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogSnapshot {
    pub tree: Checkpoint,
    /// The storage's encoding of its state, which is the same at every honest validator.
    pub state: Vec<u8>,
}

/// A control entry before a snapshot, with its inclusion proof in the tree of that snapshot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvenLeaf {
    pub index: u64,
    pub leaf: Leaf,
    pub inclusion: Vec<Hash>,
}

impl ProvenLeaf {
    /// Answers [`LogRequest::ControlLeaves`](crate::LogRequest::ControlLeaves). It may wait for the disk.
    pub fn read_page(source: &impl IndexedLog, from_index: u64, tree_size: u64) -> Result<Vec<Self>, MerkleError> {
        let mut leaves = Vec::new();
        let mut page_bytes = 0;
        for index in source.read_control_indexes(from_index, MAX_PAGE_LEAF_COUNT)? {
            if index >= tree_size || page_bytes >= PAGE_BYTES {
                break;
            }
            let inclusion = prove_inclusion(source, index, tree_size)?;
            let proven = Self { index, leaf: source.read_leaf(index)?, inclusion };
            page_bytes += codec::get_encoded_size(&proven);
            leaves.push(proven);
        }
        Ok(leaves)
    }

    pub fn is_control_entry_of(&self, tree: &Checkpoint) -> bool {
        self.leaf.entry.is_control()
            && verify_inclusion(self.leaf.compute_hash(), self.index, tree.size, &self.inclusion, tree.root).is_ok()
    }
}

/// The answers to one [`LogRequest::Snapshot`](crate::LogRequest::Snapshot), by sender.
pub struct SnapshotOffers {
    log: LogId,
    offers: BTreeMap<Ed25519PublicKey, LogSnapshot>,
}

impl SnapshotOffers {
    pub fn new(log: LogId) -> Self {
        Self { log, offers: BTreeMap::new() }
    }

    pub fn add_offer(&mut self, sender: Ed25519PublicKey, snapshot: LogSnapshot) {
        if snapshot.tree.log == self.log && snapshot.tree.size > 0 {
            self.offers.insert(sender, snapshot);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.offers.is_empty()
    }

    /// Returns the largest size that a quorum of one center offers or exceeds.
    pub fn find_common_size(&self, registry: &Registry) -> Option<u64> {
        let find_size = |(mut offers, quorum_size): (Vec<&LogSnapshot>, usize)| {
            offers.sort_by_key(|offer| std::cmp::Reverse(offer.tree.size));
            Some(offers.get(quorum_size - 1)?.tree.size)
        };
        self.group_offers(registry).filter_map(find_size).max()
    }

    /// Returns a snapshot that a quorum of one center offers.
    pub fn find_agreed_snapshot(&self, registry: &Registry) -> Option<&LogSnapshot> {
        self.group_offers(registry).find_map(|(offers, quorum_size)| {
            offers.iter().copied().find(|offer| offers.iter().filter(|other| *other == offer).count() >= quorum_size)
        })
    }

    /// Lists the offers of each validator set, with its quorum size.
    fn group_offers(&self, registry: &Registry) -> impl Iterator<Item = (Vec<&LogSnapshot>, usize)> {
        list_trusted_sets(registry, self.log).map(|validators| {
            let offers = validators.members.iter().filter_map(|keys| self.offers.get(&keys.ed25519));
            (offers.collect(), validators.get_quorum_size())
        })
    }
}
