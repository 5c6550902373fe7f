//! Reads the committed chain from the write-ahead log of an instance that will not run again.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{Block, BlockId, Payload, Record};

/// Returns the consecutive blocks of `records` that a commit certificate covers and that end after `applied_position`,
/// oldest first. The first one starts at or before that position.
pub fn list_committed_blocks<P: Payload>(
    records: &[Record<P>],
    applied_position: u64,
) -> Vec<(BlockId, Arc<Block<P>>)> {
    let mut blocks = BTreeMap::new();
    let mut tips = Vec::new();
    for record in records {
        match record {
            Record::Block(block) if block.position > applied_position => {
                blocks.insert(block.compute_id(), block);
            }
            Record::Commit(certificate) => tips.push(certificate.vote.block),
            _ => {}
        }
    }
    tips.sort_by_key(|tip| tip.height);
    let mut committed: Vec<(BlockId, Arc<Block<P>>)> = Vec::new();
    for tip in tips {
        let last_id = committed.last().map(|(id, _)| *id);
        let mut chain = Vec::new();
        let mut id = tip;
        while last_id.is_none_or(|last_id| id.height > last_id.height)
            && let Some(&block) = blocks.get(&id)
        {
            chain.push((id, block.clone()));
            id = block.parent;
        }
        if last_id.map_or(id.position <= applied_position, |last_id| id == last_id) {
            committed.extend(chain.into_iter().rev());
        }
    }
    committed
}
