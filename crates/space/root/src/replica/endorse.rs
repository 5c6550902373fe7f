//! Signs, aggregates and relays endorsements.

use super::{Replica, Verdict, receive::Outcome};
use crate::{
    EndorsementShare, EndorsementStatement, MINUTE_MS, Message, SessionKind,
    endorsement::{get_endorsing_registry, verify_endorsement},
    safety::extends_mark,
    summary::Knowledge,
};
use orbital_protocol::*;

/// The fast path counts as closed once a block has lacked its endorsement for this long.
const ENDORSEMENT_TIMEOUT_MS: u64 = 5 * MINUTE_MS;

impl Replica {
    /// Returns whether the gateways currently endorse the blocks of the view.
    pub fn is_fast_path_open(&self) -> bool {
        let endorsed_height = self.list_tip_endorsements().next().map_or(0, |block| block.height);
        let first_unendorsed = self.tree.get_tip_chain().iter().find(|node| node.id.height > endorsed_height);
        self.has_fast_quorum()
            && self.view.rank == 0
            && first_unendorsed.is_none_or(|node| self.now.get_ms_since(node.arrival) < ENDORSEMENT_TIMEOUT_MS)
    }

    pub(super) fn has_fast_quorum(&self) -> bool {
        matches!(self.get_committee().finality, FinalityMode::Fast(_)) && self.get_lock_rule() == LockRule::Unlock
    }

    /// Lists the endorsed blocks of the tip's chain, from the highest down.
    pub(super) fn list_tip_endorsements(&self) -> impl Iterator<Item = BlockId> {
        self.fast_evidence.endorsements.keys().rev().copied().filter(|block| self.tree.is_on_tip_chain(block))
    }

    /// Lists the endorsed blocks that cover the fast locks which this node knows of.
    pub(super) fn list_relayed_endorsements(&self) -> impl Iterator<Item = BlockId> {
        self.list_tip_endorsements().take(1).chain(self.list_rival_branches().into_iter().map(|branch| branch.endorsed))
    }

    /// Lets a gateway sign its share for the tip.
    pub(super) fn endorse_tip(&mut self) {
        let block = self.tree.get_tip().id;
        let is_due = self.config.node.is_center()
            && self.has_fast_quorum()
            && (block.view, block.view.rank) == (self.view, 0)
            && self.tree.contains_block(&block)
            && extends_mark(&self.tree, self.vote_state.fast.last_endorsed, &block)
            && self.is_start_certified();
        if !is_due {
            return;
        }
        let Some(signer) = get_endorsing_registry(&self.tree, &block).and_then(|registry| self.find_signer(registry))
        else {
            return;
        };
        self.vote_state.fast.last_endorsed = Some(block);
        self.needs_sync = true;
        self.revision += 1;
        let signature = self.context.sign_bls(&*signer, &EndorsementStatement(block));
        self.receive_share(self.config.node, EndorsementShare { block, signature });
    }

    /// A share may precede its block. This gateway's own share then completes the endorsement.
    pub(super) fn receive_share(&mut self, gateway: NodeId, share: EndorsementShare) -> Verdict {
        if !self.config.node.is_center() || !self.tree.get_tip().state.registry.is_center_active(gateway) {
            return Verdict::Ignored;
        }
        let is_new = self.endorsement_shares.insert_share(gateway, share);
        if !is_new {
            return Verdict::Ignored;
        }
        let endorsement = (get_endorsing_registry(&self.tree, &share.block))
            .and_then(|registry| self.endorsement_shares.aggregate_shares(&self.context, registry, share.block));
        if let Some(endorsement) = endorsement
            && let Err(error) = self.receive_endorsement(&endorsement)
        {
            tracing::warn!(node = %self.config.node, height = share.block.height, %error, "a gateway's endorsement share is invalid");
        }
        Verdict::Accepted
    }

    pub(super) fn receive_endorsement(&mut self, endorsement: &Endorsement) -> Outcome {
        let block = endorsement.block;
        if let Err(verdict) = self.require_block(&block) {
            return Ok(verdict);
        }
        if !self.has_fast_quorum() || self.fast_evidence.endorsements.contains_key(&block) {
            return Ok(Verdict::Ignored);
        }
        verify_endorsement(&self.context, &self.tree, endorsement)?;
        self.fast_evidence.endorsements.insert(block, endorsement.signature);
        if self.tree.has_branches() {
            self.select_tip(Vec::new());
        }
        self.revision += 1;
        Ok(Verdict::Accepted)
    }

    /// Returns the highest endorsement of the tip's chain that the peer can use, that of another branch, or on the WAN
    /// this gateway's share.
    pub(super) fn select_endorsement(&self, peer: &mut Knowledge, kind: SessionKind) -> Option<Message> {
        let highest = self.list_tip_endorsements().find(|block| peer.has_block(block));
        let branches = self.list_rival_branches().into_iter().map(|branch| branch.endorsed);
        let is_missing = |block: &BlockId| peer.has_block(block) && !peer.has_endorsement(block);
        let share = self.endorsement_shares.get_latest_share(self.config.node).filter(|share| {
            kind == SessionKind::Wan && peer.sent_share != Some(share.block) && !peer.has_endorsement(&share.block)
        });
        if let Some(share) = share {
            peer.sent_share = Some(share.block);
            return Some(Message::EndorsementShare(*share));
        }
        let block = highest.into_iter().chain(branches).find(is_missing)?;
        Some(Message::Endorsement(Endorsement { block, signature: self.fast_evidence.endorsements[&block] }))
    }

    /// Returns whether the tip descends from a certified block that holds the nonce of this start. No block that the
    /// gateway has endorsed and forgotten can then be a fast lock that conflicts with the tip in the tip's view.
    fn is_start_certified(&self) -> bool {
        let certified = self.get_justified_base();
        self.has_own_nonce(self.get_final_state())
            || (self.has_own_nonce(certified.state) && self.tree.is_on_tip_chain(&certified.id))
    }
}
