//! What a replica does around a joint change of the committee, across which it keeps its view, its blocks and its votes.

use super::Replica;
use crate::{Item, Parent};
use orbital_protocol::*;
use std::sync::Arc;

impl Replica {
    /// Returns the signer of votes and lock reports. A candidate has one while the tip's chain admits it by a joint change.
    pub(super) fn get_joint_signer(&self) -> Option<Arc<dyn Signer>> {
        let may_vote = !self.vote_state.is_suspended() && (self.has_exchanged_state || self.vote_state.is_readmitted);
        self.get_voting_signer()
            .or_else(|| self.signer.clone().filter(|_| may_vote && self.is_joining(self.config.node)))
    }

    /// Returns whether `satellite` is no member, and a joint change in the tip's chain admits it.
    pub(super) fn is_joining(&self, satellite: NodeId) -> bool {
        let tip = self.tree.get_tip();
        self.get_committee().get_index(satellite).is_none()
            && tip.is_joint_successor(self.get_committee())
            && tip.state.registry.committee.get_index(satellite).is_some()
    }

    /// Returns the keys that verify the votes and lock reports of `satellite`.
    pub(super) fn get_voter_keys(&self, satellite: NodeId) -> Option<&NodeKeys> {
        let committee = self.get_committee();
        let has_joint_voters = self.get_final_state().registry.allows_joint_changes();
        if has_joint_voters { committee.get_joint_keys(satellite) } else { committee.get_keys(satellite) }
    }

    /// Returns whether an honest peer can relay a signature of `satellite`, which has no `keys` here, since its final head is on the
    /// other side of a joint change.
    pub(super) fn is_signer_of_other_head(&self, keys: Option<&NodeKeys>) -> bool {
        keys.is_none() && self.get_final_state().registry.allows_joint_changes()
    }

    /// Returns the committee of `epoch`, unless the final head precedes it.
    pub(super) fn find_signing_committee(&self, epoch: u32) -> Option<Hashed<Committee>> {
        self.get_snapshot().find_committee(&self.verifier, epoch)
    }

    /// Returns whether a child of `parent` may hold `item` yet. A certificate covers at most two committees, so no item that can
    /// change the committee follows a joint change that is not final.
    pub(super) fn is_item_released(&self, item: &Item, parent: Parent<'_>) -> bool {
        (item.as_operation().is_none() && !matches!(item, Item::Admission(_)))
            || !parent.is_joint_successor(self.get_committee())
    }

    /// Follows a final head that has replaced the `previous` committee, and drops the signatures that no longer count.
    pub(super) fn apply_committee(&mut self, previous: &Committee) {
        let committee = &self.tree.get_snapshot().state.registry.committee;
        let keeps_keys = |satellite| previous.get_joint_keys(satellite) == committee.get_joint_keys(satellite);
        self.votes.iter_mut().for_each(|table| table.retain_voters(keeps_keys));
        self.lock_reports.retain(|signer, _| keeps_keys(*signer));
        for signatures in self.complaints.values_mut() {
            signatures.retain(|signer, _| committee.get_index(*signer).is_some());
        }
        self.pool.set_committee(committee);
        // A peer's signatures of readiness were for the previous committee.
        self.sessions.values_mut().flat_map(|session| &mut session.knowledge).for_each(|peer| peer.readiness.clear());
        self.needs_certificate_check = true;
    }
}
