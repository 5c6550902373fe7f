//! Verifies the consecutive packed blocks of a pass together.
//!
//! A block waits in its session's batch, where no rule and no peer sees it, until the batch is verified. The signatures of items
//! are skipped up to a block with a prepare certificate: honest satellites have verified them before they voted, and the block's
//! hash covers them. No hash covers a proposer's signature, so that is always verified.

use super::{Replica, Verdict, receive::Outcome};
use crate::{Message, PackedBlock, SECOND_MS, tree::Node};
use orbital_protocol::*;
use std::sync::Arc;

/// A batch ends after this time, so that a slow link still gets votes for the blocks that it has carried.
const BATCH_TIMEOUT_MS: u64 = 30 * SECOND_MS;
/// A batch ends at this many blocks and items in all.
const MAX_BATCH_SIGNATURE_COUNT: usize = 1024;
const MAX_BATCH_BLOCK_COUNT: usize = 64;

impl Replica {
    /// Returns whether `message` from `peer` may leave that peer's batch open.
    pub(super) fn is_batch_continued(&self, peer: NodeId, message: &Message) -> bool {
        let Some(last) = self.get_batch(peer).last() else { return true };
        match message {
            Message::PackedBlock(packed) => packed.parent == last.get_key(),
            Message::PackedCertificate(packed) => !packed.needs_blocks(),
            Message::Certificate(certificate) => self.count_certified_blocks(peer, certificate) > 0,
            _ => false,
        }
    }

    /// Returns how many blocks in the batch of `peer` the unverified `certificate` claims to be prepared.
    pub(super) fn count_certified_blocks(&self, peer: NodeId, certificate: &QuorumCertificate) -> usize {
        let block = certificate.compute_block_id();
        let index = self.get_batch(peer).iter().position(|node| node.id == block);
        index.filter(|_| certificate.phase == Phase::Prepare).map_or(0, |index| index + 1)
    }

    /// Adds `packed` to the batch of `peer`, which ends at the tip that the peer's summary names.
    pub(super) fn receive_packed_block(&mut self, peer: NodeId, packed: &PackedBlock) -> Outcome {
        let last = self.get_batch(peer).last().map(|node| node.as_parent());
        let Some(parent) = last.or_else(|| self.tree.find_parent_by_key(packed.parent)) else {
            return Ok(if packed.height <= self.get_final_height() { Verdict::Ignored } else { Verdict::Deferred });
        };
        let node = packed.to_node(&self.context, parent, self.now)?;
        if last.is_none() && self.tree.contains_block(&node.id) {
            return Ok(Verdict::Ignored);
        }
        let session = self.sessions.entry(peer).or_default();
        let is_peer_tip = session.knowledge.as_ref().is_none_or(|known| known.progress.tip <= node.id.into());
        session.batch.push(Arc::new(node));
        session.batch_deadline.get_or_insert(self.now.add_ms(BATCH_TIMEOUT_MS));
        let signature_count: usize = session.batch.iter().map(|node| node.signed.block.items.len() + 1).sum();
        if is_peer_tip || session.batch.len() >= MAX_BATCH_BLOCK_COUNT || signature_count >= MAX_BATCH_SIGNATURE_COUNT {
            self.apply_batch(peer, 0);
        }
        Ok(Verdict::Ignored)
    }

    pub(super) fn apply_expired_batches(&mut self) {
        let expired =
            self.sessions.iter().filter(|(_, session)| session.batch_deadline.is_some_and(|time| time <= self.now));
        for peer in Vec::from_iter(expired.map(|(peer, _)| *peer)) {
            self.apply_batch(peer, 0);
        }
    }

    /// Ends the batch of `peer`, whose first `certified_count` blocks have a verified prepare certificate.
    pub(super) fn apply_batch(&mut self, peer: NodeId, certified_count: usize) {
        let Some(session) = self.sessions.get_mut(&peer) else { return };
        session.batch_deadline = None;
        let nodes = std::mem::take(&mut session.batch);
        let is_valid = self.verify_batch(&nodes, certified_count);
        for node in nodes {
            let message = Message::Block(Arc::clone(&node.signed));
            // The checks of a single block find the invalid signature, and accept the blocks before it.
            let verdict = if is_valid {
                self.process_input(peer, &message, |replica| replica.receive_verified_block(node))
            } else {
                self.process_message(peer, &message)
            };
            match verdict {
                Verdict::Invalid(_) => break,
                Verdict::Deferred => self.defer_message(peer, message),
                Verdict::Accepted | Verdict::Ignored => {}
            }
        }
        self.retry_deferred(peer);
    }

    fn get_batch(&self, peer: NodeId) -> &[Arc<Node>] {
        self.sessions.get(&peer).map_or(&[], |session| &session.batch)
    }

    fn verify_batch(&self, nodes: &[Arc<Node>], certified_count: usize) -> bool {
        let Some(base) = nodes.first().and_then(|node| self.tree.get_parent(&node.header.parent_hash)) else {
            return false;
        };
        let parents = [base].into_iter().chain(nodes.iter().map(|node| node.as_parent()));
        let mut aggregates = Vec::new();
        for (index, (node, parent)) in nodes.iter().zip(parents).enumerate() {
            aggregates.push(node.signed.select_signers(&self.context, parent).ok());
            if index >= certified_count {
                aggregates.extend(self.list_item_aggregates(&node.signed.block, parent));
            }
        }
        self.verify_aggregates(aggregates)
    }

    fn receive_verified_block(&mut self, node: Arc<Node>) -> Outcome {
        let parent = match self.admit_block(&node.signed.block) {
            Ok(parent) => parent,
            Err(verdict) => return Ok(verdict),
        };
        self.check_block_rules(&node.signed.block, parent)?;
        let Node { id, header, state, signed, .. } = Arc::unwrap_or_clone(node);
        self.insert_block(signed, header, state);
        self.evict_blocks(id.hash);
        Ok(Verdict::Accepted)
    }
}
