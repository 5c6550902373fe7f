//! Chooses the parent and the claims of a view's first block, so that no known lock refuses it.
//!
//! Every node makes that parent its tip, since the parent's registry names the proposer.

use super::Replica;
use crate::{CheckpointLock, Item, Parent, lock::LockCheck};
use orbital_protocol::*;
use std::{collections::BTreeMap, sync::Arc};

impl Replica {
    /// Locks and readmissions can arrive after the view change.
    pub(super) fn update_view_base(&mut self) {
        if std::mem::take(&mut self.needs_base_check) && self.is_view_empty() {
            let previous_tip = self.tree.get_tip().id;
            self.select_tip(Vec::new());
            self.revision += u64::from(self.tree.get_tip().id != previous_tip);
        }
    }

    /// Returns the highest block of the view, or else the parent for its first block.
    pub(super) fn choose_tip(&self) -> BlockId {
        let certified = self.get_certified(Phase::Prepare);
        if !self.get_justified_base().is_before_view_change(self.view) {
            return self.tree.find_tip(&certified, self.view);
        }
        let base = self.get_view_base();
        let voted_blocks = self.get_votes(Phase::Witness).list_votes().map(|vote| vote.statement.block);
        let highest_voted = (voted_blocks.chain([self.get_certified(Phase::Witness)]))
            .filter(|block| self.tree.contains_block(block) && self.tree.is_ancestor(&base, block))
            .fold(base, BlockId::max);
        let tip = self.tree.find_tip(&highest_voted, self.view);
        if tip.view == self.view {
            return tip;
        }
        let mut locks = self.list_known_locks();
        locks.retain(|(lock, check)| check.may_be_binding(lock));
        let is_allowed = |parent: &Parent<'_>| locks.iter().all(|(lock, check)| check.allows_parent(lock, *parent));
        let mut candidates = [tip, highest_voted].into_iter().filter_map(|block| self.tree.get_parent(&block.hash));
        candidates.find(is_allowed).map_or(base, |parent| parent.id)
    }

    /// Returns the block from which a new view must descend: the certified block, or the base of a readmission that
    /// descends from it.
    pub(super) fn get_view_base(&self) -> BlockId {
        let lock = self.get_certified(Phase::Prepare);
        let is_usable = |base: &BlockId| self.tree.contains_block(base) && self.tree.is_ancestor(&lock, base);
        self.find_readmitted_base().filter(is_usable).unwrap_or(lock)
    }

    pub(super) fn get_view_parent(&self) -> Parent<'_> {
        self.tree.get_parent(&self.get_view_base().hash).expect("the tree keeps the base of the view")
    }

    /// Judges the descendants of [`Self::get_view_base`].
    pub(super) fn create_base_check(&self) -> LockCheck<'_> {
        LockCheck { tree: &self.tree, view: self.view, certified: self.get_view_parent() }
    }

    /// Lists the claims of the view's first block, which extends the tip.
    pub(super) fn list_claims(&self) -> Vec<Item> {
        let tip = self.tree.get_tip();
        let mut locks_by_log: BTreeMap<LogId, Vec<_>> = BTreeMap::new();
        for (lock, check) in self.list_known_locks().into_iter().filter(|(lock, _)| lock.is_larger_than(tip.state)) {
            locks_by_log.entry(lock.get_log()).or_default().push((lock, check));
        }
        let mut items = Vec::new();
        for (log, locks) in locks_by_log {
            let Some(state) = tip.state.chain.logs.get(&log) else { continue };
            if !state.is_disputed() && !locks.iter().any(|(lock, check)| check.may_be_binding(lock)) {
                continue;
            }
            // Once the dispute is certified, every larger lock binds.
            let mut certificates: Vec<AnchorCertificate> = Vec::new();
            let locked_certificates = locks.iter().filter_map(|(lock, _)| lock.get_certificate());
            for candidate in locked_certificates.chain(state.dispute.get_claims()) {
                if certificates.iter().all(|known| known.statement.checkpoint != candidate.statement.checkpoint) {
                    certificates.push(candidate.clone());
                }
            }
            certificates.truncate(self.get_committee().members.len());
            let claims = Claims::new(log, certificates);
            if claims.certificates != state.dispute.get_claims() {
                items.push(Item::Claims(Arc::new(claims)));
            }
        }
        items
    }

    /// Lists the locks, each with the check that its holder applies. Only an adopted or overridden lock takes a
    /// readmission's base for certified.
    fn list_known_locks(&self) -> Vec<(CheckpointLock, LockCheck<'_>)> {
        let base_check = self.create_base_check();
        let certified =
            self.tree.get_parent(&self.get_certified(Phase::Prepare).hash).expect("the tree keeps the lock");
        let overriding_base = self.find_overriding_base();
        let held_locks = self.list_held_locks().into_iter().map(|lock| {
            let check = LockCheck { certified, ..base_check }.apply_override(&lock, overriding_base);
            (lock, check)
        });
        held_locks.chain(self.list_readmitted_locks().into_iter().map(|lock| (lock, base_check))).collect()
    }

    /// Lists each satellite's newest known lock on each log, and then those of the witness certificate's signers.
    pub(super) fn list_held_locks(&self) -> Vec<CheckpointLock> {
        let list_block_locks = |block: BlockId| {
            let node = self.tree.get_node(&block.hash);
            node.into_iter().flat_map(|node| CheckpointLock::list_witnessed(node.as_parent()))
        };
        let reported = (self.lock_reports.values())
            .flat_map(|signed| signed.report.locks.iter().map(|lock| (signed.signer, lock.clone())));
        let voted = (self.get_votes(Phase::Witness).list_votes())
            .flat_map(|vote| list_block_locks(vote.statement.block).map(|lock| (vote.voter, lock)));
        let mut newest_locks: BTreeMap<(NodeId, LogId), CheckpointLock> = BTreeMap::new();
        for (satellite, lock) in reported.chain(voted) {
            let key = (satellite, lock.get_log());
            if newest_locks.get(&key).is_none_or(|known| known.get_block() < lock.get_block()) {
                newest_locks.insert(key, lock);
            }
        }
        let witnessed = list_block_locks(self.get_certified(Phase::Witness));
        newest_locks.into_values().chain(witnessed).collect()
    }
}
