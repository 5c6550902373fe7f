//! Follows the entries of gateways until they are root-final, and proves that to them.
//!
//! Gateways and satellites then delete their copies, so the proof is against a final head, whose anchors every later
//! validator fetches.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::{MerkleError, prove_inclusion};
use orbital_protocol::*;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// Per author. An honest gateway's outbox holds fewer entries, and a gateway logs again what is never proven.
const MAX_PENDING_COUNT: usize = 131_072;
/// Per author and call, so that one author's entries cannot fill the connections to the gateways.
const MAX_PROOF_BYTES: usize = 256 * 1024;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct GatewayEntryTracker {
    /// The indexes of each author's unproven entries, in ascending order.
    pending: BTreeMap<PrincipalId, VecDeque<u64>>,
}

impl GatewayEntryTracker {
    /// A chain head needs no proof, because the next one supersedes it.
    pub(crate) fn add_leaf(&mut self, index: u64, leaf: &Leaf) {
        if matches!(leaf.entry, Entry::Delivery(_) | Entry::Outcome(_)) || leaf.entry.get_link().is_some() {
            let indexes = self.pending.entry(leaf.client).or_default();
            if indexes.len() < MAX_PENDING_COUNT {
                indexes.push_back(index);
            }
        }
    }

    /// Other validators have proven the entries that were anchored while this one was stopped.
    pub(crate) fn remove_entries_below(&mut self, anchor_size: u64) {
        self.pending.values_mut().for_each(|indexes| indexes.retain(|index| *index >= anchor_size));
    }

    /// Proves entries below the anchor of `record`, which `view` must hold. After an error, all of them stay pending.
    pub(crate) fn prove_final_entries(
        &mut self,
        view: &dyn LogView,
        record: &Arc<RecordProof>,
    ) -> Result<Vec<ToGateway>, MerkleError> {
        let size = record.record.checkpoint.size;
        let batches = self.pending.values().map(|indexes| read_batch(view, indexes, size));
        let (batches, mut messages): (Vec<_>, _) = (batches.collect::<Result<_, _>>()?, Vec::new());
        for (indexes, leaves) in self.pending.values_mut().zip(batches).filter(|(_, leaves)| !leaves.is_empty()) {
            indexes.drain(..leaves.len());
            messages.push(ToGateway::FinalEntries { record: Arc::clone(record), leaves });
        }
        Ok(messages)
    }
}

fn read_batch(view: &dyn LogView, indexes: &VecDeque<u64>, size: u64) -> Result<Vec<IncludedLeaf>, MerkleError> {
    let mut leaves = Vec::new();
    let mut byte_count = 0;
    for &index in indexes.iter().take_while(|index| **index < size) {
        if byte_count >= MAX_PROOF_BYTES {
            break;
        }
        let leaf = IncludedLeaf { leaf: view.read_leaf(index)?, index, inclusion: prove_inclusion(view, index, size)? };
        byte_count += codec::get_encoded_size(&leaf);
        leaves.push(leaf);
    }
    Ok(leaves)
}
