//! Acts on a readmission while it is pending, since the root cannot finalize it before.

use super::Replica;
use crate::{CheckpointLock, Item, Parent, Position, RecoveryReport, safety::get_view_end};
use orbital_protocol::*;
use std::sync::Arc;

impl Replica {
    pub fn create_recovery_report(&self) -> RecoveryReport {
        let mut locked_anchors = Vec::new();
        let locks = [self.list_held_locks(), self.list_readmitted_locks()].concat();
        for certificate in locks.iter().filter_map(CheckpointLock::get_certificate) {
            if !locked_anchors.contains(certificate) {
                locked_anchors.push(certificate.clone());
            }
        }
        let nodes = self.tree.list_chains(self.tree.list_nodes().map(|node| node.id.hash));
        let logs = self.get_final_state().chain.logs.keys();
        let has_format_4 = self.get_final_state().registry.get_format() >= FleetFormat::V4;
        RecoveryReport {
            lock_reports: self.lock_reports.values().filter(|_| has_format_4).cloned().collect(),
            witnessed_anchors: logs.filter_map(|&log| self.get_witnessed_block()?.get_anchor(log)).collect(),
            blocks: nodes.into_iter().map(|node| Arc::clone(&node.signed)).collect(),
            locked_anchors,
            witness_votes: self.list_newest_votes(Phase::Witness).copied().collect(),
            prepare_certificate: self.prepare_certificate.as_ref().map(|(_, certificate)| (**certificate).clone()),
            view_certificate: self.view_certificate.as_deref().cloned(),
            rejoins: self.list_pending_rejoins().cloned().collect(),
        }
    }

    /// Lists the members' rejoin requests that are not final yet.
    pub fn list_pending_rejoins(&self) -> impl Iterator<Item = &SignedRejoin> {
        self.pool.list_keyed_items().filter_map(|(_, item)| match item {
            Item::Rejoin(signed) if self.get_committee().get_index(signed.request.satellite).is_some() => {
                Some(&**signed)
            }
            _ => None,
        })
    }

    /// Lists the governance operations that are not final yet, in order of drafting.
    pub fn list_pending_operations(&self) -> impl Iterator<Item = (OperationId, &Arc<SignedGovernance>)> {
        self.pool.list_operations()
    }

    /// Resumes voting once the readmission's view has ended and its base has arrived.
    pub(super) fn advance_readmission(&mut self) {
        if self.vote_state.is_readmitted {
            self.adopt_pending_locks();
        }
        if !self.vote_state.is_suspended() {
            return;
        }
        let certified = self.get_certified(Phase::Prepare);
        let is_due = |readmission: &Readmission| {
            self.is_named_in(readmission)
                && self.view > readmission.view
                && (certified == readmission.base || Position::from(certified) > readmission.base.into())
        };
        let Some(view) = self.find_readmission(is_due).map(|readmission| readmission.view) else { return };
        let own_vote = self.get_votes(Phase::Commit).get_vote(self.config.node);
        let lock = own_vote.map_or(certified, |vote| vote.statement.block.max(certified));
        tracing::warn!(node = %self.config.node, lock_height = lock.height, %view, "readmitted by governance");
        let certified = self.tree.get_parent(&certified.hash).expect("the tree keeps the certified block");
        self.vote_state.readmit_at(certified, lock, view);
        // Stored locks would also refuse a resolution in the readmission's base, which every vote must extend.
        self.adopted_locks = CheckpointLock::list_unknown(certified).collect();
        self.adopt_pending_locks();
        self.needs_sync = true;
        self.revision += 1;
    }

    /// A later draft can name locks that the one which readmitted this satellite lacked, or confirm that none is missing.
    fn adopt_pending_locks(&mut self) {
        // The next committee holds no locks, and a rejoin can become final only there.
        let committee_epoch = self.get_epoch();
        self.adopted_locks.retain(|lock| lock.get_block().committee_epoch == committee_epoch);
        let mut locks = self.list_readmitted_locks();
        locks.retain(|lock| !self.adopted_locks.contains(lock));
        let naming_operations = (self.list_readmitting_operations())
            .filter(|operation| operation.list_readmissions().any(|readmission| self.is_named_in(readmission)));
        let naming_operations = Vec::from_iter(naming_operations);
        let is_replaced = |lock: &CheckpointLock| {
            lock.get_certificate().is_none()
                && naming_operations.iter().any(|operation| operation.confirms_locks(lock.get_log()))
        };
        let kept_locks = self.adopted_locks.iter().filter(|lock| !is_replaced(lock)).cloned();
        self.adopted_locks = kept_locks.chain(locks).collect();
    }

    /// Precedes the end of the rejoin. The adopted locks may be the cause of a dispute at the final head, which no quorum
    /// could resolve if each readmitted satellite had only an unknown lock.
    pub(super) fn set_substitute_locks(&mut self) {
        let head = self.tree.get_root();
        for (log, _) in head.state.list_active_disputes() {
            let locks = self.adopted_locks.iter().chain(self.vote_state.witness.locks.values());
            let locks = Vec::from_iter(locks.filter(|lock| lock.get_log() == log && !lock.is_obsolete(head)).cloned());
            // A lock of the current view would not bind.
            if locks.iter().all(|lock| lock.get_certificate().is_some() && lock.get_block().view < self.view) {
                self.vote_state.witness.tails.substitute_locks.insert(log, locks);
            }
        }
    }

    /// Returns the locks that replace the `stored` one, if that is unknown.
    pub(super) fn find_substitute_locks(&self, stored: &CheckpointLock) -> Option<&[CheckpointLock]> {
        let CheckpointLock::Unknown { log, .. } = stored else { return None };
        self.vote_state.witness.tails.substitute_locks.get(log).map(Vec::as_slice)
    }

    /// Lists the locks that pending readmissions assign, as if witness votes at the end of their views had set them.
    pub(super) fn list_readmitted_locks(&self) -> Vec<CheckpointLock> {
        let mut locks = Vec::new();
        for (_, signed) in self.pool.list_operations() {
            let mut readmissions = signed.operation.list_readmissions();
            let Some(readmission) =
                readmissions.find(|readmission| readmission.base.committee_epoch == self.get_epoch())
            else {
                continue;
            };
            let block = get_view_end(self.get_epoch(), readmission.view);
            let anchors = signed.operation.list_adopted_anchors().cloned();
            locks.extend(anchors.map(|certificate| CheckpointLock::Anchor { block, certificate }));
        }
        locks
    }

    /// Returns the lowest block of the tip's chain that an adopted lock forbids. The readmission's base counts as final.
    pub(super) fn find_block_refused_by_adopted_lock(&self) -> Option<BlockId> {
        // No claims can follow a committee change. The override outlasts a prepare certificate of its base.
        let overriding_base = self.find_due_override().filter(|base| self.tree.is_on_tip_chain(base));
        let overriding_base = overriding_base.and_then(|base| self.tree.get_parent(&base.hash));
        if !self.vote_state.is_readmitted || overriding_base.is_some_and(|base| base.changes_committee()) {
            return None;
        }
        // A later draft can name a block of the current view, which the locks must still judge.
        let base = self.get_view_base();
        let is_base_kept = base.view < self.view && self.tree.is_on_tip_chain(&base);
        let check = if is_base_kept { self.create_base_check() } else { self.create_tip_check() };
        let binding_locks = self.adopted_locks.iter().filter(|lock| check.may_be_binding(lock));
        binding_locks.filter_map(|lock| check.find_refused_block(lock)).min()
    }

    /// Returns the base of the newest readmission, until a certificate covers or overrules it. It is no stored lock, so
    /// governance can replace a base that its reporter withholds or that intact satellites refuse. Their refusals must not
    /// move it: `f` of them can be false, and the others do not show that it is not final.
    pub(super) fn find_readmitted_base(&self) -> Option<BlockId> {
        let &Readmission { base, view, .. } = self.list_readmissions().last()?;
        let certified = self.get_certified(Phase::Prepare);
        let lock = self.get_certified(Phase::Prepare);
        // A block can be final although a rival has a certificate of an earlier view.
        let is_overruled =
            lock.view >= base.view && self.tree.contains_block(&base) && self.tree.is_conflict(&base, &lock);
        (base.view <= view && Position::from(certified) < base.into() && !is_overruled).then_some(base)
    }

    /// Returns the base of the view if the newest readmission names it and overrides the locks that refuse it.
    pub(super) fn find_overriding_base(&self) -> Option<Parent<'_>> {
        let base = self.get_view_parent();
        (self.find_due_override() == Some(base.id) && self.find_readmitted_base() == Some(base.id)).then_some(base)
    }

    /// Returns the base of the newest readmission, if that overrides locks and its view has ended.
    fn find_due_override(&self) -> Option<BlockId> {
        let newest = self.list_readmitting_operations().last().filter(|operation| operation.overrides_locks())?;
        // The locks that it adopts bind only after its view.
        let is_due = newest.list_readmissions().all(|readmission| readmission.view < self.view);
        newest.list_readmissions().last().filter(|_| is_due).map(|readmission| readmission.base)
    }

    pub(super) fn find_overriding_base_of_tip(&self) -> Option<Parent<'_>> {
        self.find_overriding_base().filter(|base| self.tree.is_on_tip_chain(&base.id))
    }

    /// Returns whether the tip keeps the base of a readmission, or else the certified block, which replaces it.
    pub(super) fn respects_readmitted_base(&self) -> bool {
        self.tree.is_on_tip_chain(&self.find_readmitted_base().unwrap_or(self.get_certified(Phase::Prepare)))
    }

    /// Returns whether readmitted satellites wait for the end of the current view.
    pub(super) fn is_view_ended_by_readmission(&self) -> bool {
        self.find_readmission(|readmission| readmission.view == self.view).is_some()
    }

    /// A complaint binds nothing, so a satellite may sign one as soon as a readmission names it.
    pub(super) fn get_complaint_signer(&self) -> Option<Arc<dyn Signer>> {
        let is_named = || self.find_readmission(|readmission| self.is_named_in(readmission)).is_some();
        self.get_voting_signer().or_else(|| if is_named() { self.signer.clone() } else { None })
    }

    /// Returns the incarnation of `satellite` in the certified block. It is ahead of the final one if the root stopped
    /// after it had certified the satellite's rejoin request.
    pub(super) fn get_certified_incarnation(&self, satellite: NodeId) -> u32 {
        let base = self.tree.get_parent(&self.get_certified(Phase::Prepare).hash);
        base.expect("the tree keeps the certified block").state.get_incarnation(satellite)
    }

    fn is_named_in(&self, readmission: &Readmission) -> bool {
        self.vote_state.is_rejoining
            && self.has_voting_key()
            && readmission.has_request(self.config.node, &self.rejoin_nonce)
    }

    fn find_readmission(&self, is_selected: impl Fn(&Readmission) -> bool) -> Option<&Readmission> {
        self.list_readmissions().find(|readmission| is_selected(readmission))
    }

    fn list_readmitting_operations(&self) -> impl Iterator<Item = &GovernanceOperation> {
        self.pool.list_operations().map(|(_, signed)| &signed.operation).filter(|operation| {
            operation.list_readmissions().any(|readmission| readmission.base.committee_epoch == self.get_epoch())
        })
    }

    fn list_readmissions(&self) -> impl Iterator<Item = &Readmission> {
        let readmissions = self.pool.list_operations().flat_map(|(_, signed)| signed.operation.list_readmissions());
        readmissions.filter(|readmission| readmission.base.committee_epoch == self.get_epoch())
    }
}
