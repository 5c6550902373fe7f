//! What remains of the fast path of release 10e8ad4. That release is a satellite's fallback image and may be a peer, so
//! its messages and records keep their layout. Only [`FastMarks`] still have an effect.

use crate::{block::BlockKey, tree::BlockTree};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::BTreeMap;

pub(crate) type ObsoleteDenials = (BlockId, Vec<(NodeId, BlsSignature)>);
pub(crate) type ObsoleteRelease = (BlockId, Bitmap, BlsSignature);
/// The endorsements, denials and releases in a summary.
pub(crate) type ObsoleteHoldings = (Vec<BlockKey>, Vec<(BlockKey, Bitmap)>, Vec<BlockKey>);
/// The endorsements and releases in a record.
pub(crate) type ObsoleteEvidence = (BTreeMap<BlockId, BlsSignature>, BTreeMap<BlockId, Option<ObsoleteRelease>>);

/// The high-water marks of the signatures that release 10e8ad4 has made on this node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FastMarks {
    pub last_vote: Option<BlockId>,
    /// A fast certificate may exist for this block.
    lock: Option<BlockId>,
    last_endorsed: Option<BlockId>,
}

impl FastMarks {
    /// Returns the block from which every prepare vote must descend. The tree keeps the locked block until it is final
    /// or conflicts with a final block.
    pub fn get_lock(&self, tree: &BlockTree) -> BlockId {
        self.lock.filter(|lock| tree.contains_block(lock)).unwrap_or(tree.get_root().id)
    }

    /// Moves the lock below each block that conflicts with the `certified` block of its own or a higher view, and so can
    /// have no fast certificate.
    pub fn release_lock(&mut self, tree: &BlockTree, certified: BlockId) {
        while let Some(lock) = self.lock.filter(|lock| tree.contains_block(lock))
            && certified.view >= lock.view
            && tree.is_conflict(&certified, &lock)
        {
            self.lock = tree.get_parent_id(&lock);
        }
    }
}
