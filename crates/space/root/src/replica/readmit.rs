//! Acts on a readmission while it is pending, since the root cannot finalize it before.

use super::Replica;
use crate::{Denials, Item, Position, RecoveryReport};
use orbital_protocol::*;
use std::sync::Arc;

impl Replica {
    pub fn create_recovery_report(&self) -> RecoveryReport {
        let rejoins = self.pool.list_keyed_items().filter_map(|(_, item)| match item {
            Item::Rejoin(signed) if signed.request.satellite.is_satellite() => Some(SignedRejoin::clone(signed)),
            _ => None,
        });
        let endorsements: Vec<_> = (self.list_relayed_endorsements())
            .map(|block| Endorsement { block, signature: self.fast_evidence.endorsements[&block] })
            .collect();
        let nodes = self.tree.list_chains(self.tree.list_nodes().map(|node| node.id.hash));
        RecoveryReport {
            blocks: nodes.into_iter().map(|node| Arc::clone(&node.signed)).collect(),
            endorsements,
            prepare_certificate: self.prepare_certificate.as_ref().map(|(_, certificate)| (**certificate).clone()),
            view_certificate: self.view_certificate.as_deref().cloned(),
            rejoins: rejoins.collect(),
            denials: (self.list_contested_blocks().into_iter())
                .filter_map(|block| {
                    Some(Denials { block, signatures: Vec::from_iter(self.denials.get(&block)?.clone()) })
                })
                .collect(),
        }
    }

    /// Lists the governance operations that are not final yet, in order of drafting.
    pub fn list_pending_operations(&self) -> impl Iterator<Item = (OperationId, &Arc<SignedGovernance>)> {
        self.pool.list_operations()
    }

    /// Resumes voting once the readmission's view has ended and its base and endorsed block have arrived.
    pub(super) fn advance_readmission(&mut self) {
        self.adopt_readmitted_endorsements();
        self.move_tip_to_readmitted_base();
        if !self.vote_state.is_suspended() {
            return;
        }
        let certified = self.get_certified(Phase::Prepare);
        let is_due = |readmission: &Readmission| {
            self.is_named_in(readmission)
                && self.view > readmission.view
                && (certified == readmission.base || Position::from(certified) > readmission.base.into())
                && readmission.endorsement.as_deref().is_none_or(|Endorsement { block, .. }| {
                    Position::from(certified) >= (*block).into() || self.fast_evidence.endorsements.contains_key(block)
                })
        };
        let Some(view) = self.find_readmission(is_due).map(|readmission| readmission.view) else { return };
        let own_vote = self.get_votes(Phase::Commit).get_vote(self.config.node);
        let lock = own_vote.map_or(certified, |vote| vote.statement.block.max(certified));
        tracing::warn!(node = %self.config.node, lock_height = lock.height, %view, "readmitted by governance");
        self.vote_state.readmit_at(lock, view);
        // The satellite may have fast-voted for any endorsed block.
        self.vote_state.fast.lock = Some(self.get_highest_lock()).filter(|base| *base != certified);
        self.needs_sync = true;
        self.revision += 1;
    }

    /// Returns the block that a new view extends: the highest lock, or the base of a readmission that descends from it.
    pub(super) fn get_view_base(&self) -> BlockId {
        let lock = self.get_highest_lock();
        let is_usable = |base: &BlockId| self.tree.contains_block(base) && self.tree.is_ancestor(&lock, base);
        self.find_readmitted_base().filter(is_usable).unwrap_or(lock)
    }

    /// Returns the base of the newest readmission, until a certificate covers or overrules it. It is no stored lock, so
    /// governance can replace a base that its reporter withholds.
    pub(super) fn find_readmitted_base(&self) -> Option<BlockId> {
        let &Readmission { base, view, .. } = self.list_readmissions().last()?;
        let certified = self.get_certified(Phase::Prepare);
        (certified.view <= base.view && base.view <= view && certified.height < base.height).then_some(base)
    }

    /// Returns whether the tip keeps the base of a readmission. A lock that conflicts with the base takes precedence.
    pub(super) fn respects_readmitted_base(&self) -> bool {
        self.find_readmitted_base().is_none_or(|base| {
            self.tree.is_on_tip_chain(&base)
                || (self.tree.contains_block(&base) && self.tree.is_conflict(&base, &self.get_highest_lock()))
        })
    }

    /// A readmission can arrive after the view change that it has caused.
    fn move_tip_to_readmitted_base(&mut self) {
        if self.is_view_empty() && !self.respects_readmitted_base() {
            let previous_tip = self.tree.get_tip().id;
            self.select_tip(Vec::new());
            self.revision += u64::from(self.tree.get_tip().id != previous_tip);
        }
    }

    /// Returns whether readmitted satellites wait for the end of the current view.
    pub(super) fn is_view_ended_by_readmission(&self) -> bool {
        self.find_readmission(|readmission| readmission.view == self.view).is_some()
    }

    /// A complaint binds nothing, so a satellite may sign one as soon as a readmission names it.
    pub(super) fn get_complaint_signer(&self) -> Option<Arc<dyn Signer>> {
        let is_named = || self.find_readmission(|readmission| self.is_named_in(readmission)).is_some();
        self.get_voting_signer().or_else(|| self.signer.clone().filter(|_| is_named()))
    }

    /// Returns the incarnation of `satellite` in the certified block. It is ahead of the final one if the root stopped
    /// after it had certified the satellite's rejoin request.
    pub(super) fn get_certified_incarnation(&self, satellite: NodeId) -> u32 {
        let base = self.tree.get_parent(&self.get_certified(Phase::Prepare).hash);
        base.expect("the tree keeps the certified block").state.get_incarnation(satellite)
    }

    /// A faulty gateway may have shown an endorsement only to governance.
    fn adopt_readmitted_endorsements(&mut self) {
        let endorsements = self.list_readmissions().filter_map(|readmission| readmission.endorsement.as_deref());
        for endorsement in endorsements.copied().collect::<Vec<_>>() {
            if let Err(error) = self.receive_endorsement(&endorsement) {
                tracing::debug!(node = %self.config.node, %error, "rejected the endorsement of a readmission");
            }
        }
    }

    fn is_named_in(&self, readmission: &Readmission) -> bool {
        self.vote_state.is_rejoining && readmission.has_request(self.config.node, &self.rejoin_nonce)
    }

    fn find_readmission(&self, is_selected: impl Fn(&Readmission) -> bool) -> Option<&Readmission> {
        self.list_readmissions().find(|readmission| is_selected(readmission))
    }

    fn list_readmissions(&self) -> impl Iterator<Item = &Readmission> {
        let readmissions = self.pool.list_operations().flat_map(|(_, signed)| signed.operation.list_readmissions());
        readmissions.filter(|readmission| readmission.base.committee_epoch == self.get_epoch())
    }
}
