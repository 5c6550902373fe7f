//! Reads the committed blocks from a write-ahead log.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{Block, Payload, Record};

/// Returns the blocks of `records` that a commit certificate covers, by height. A catch-up leaves a gap between two.
pub fn list_committed_blocks<P: Payload>(records: &[Record<P>]) -> Vec<Arc<Block<P>>> {
    let mut blocks = BTreeMap::new();
    let mut tips = Vec::new();
    for record in records {
        match record {
            Record::Block(block) => drop(blocks.insert(block.compute_id(), block)),
            Record::Commit(certificate) => tips.push(certificate.vote.block),
            _ => {}
        }
    }
    let mut committed = BTreeMap::new();
    for mut id in tips {
        while let Some(block) = blocks.remove(&id) {
            committed.entry(id.height).or_insert_with(|| block.clone());
            id = block.parent;
        }
    }
    committed.into_values().collect()
}
