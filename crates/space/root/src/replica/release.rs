//! Finds the fast locks that a new view must respect, and releases conflicting ones.
//!
//! A fast vote needs a certificate of its own view, so the highest certificate releases every fast lock that conflicts
//! with it. The remaining locks above it are endorsed blocks of its view, or their ancestors. They conflict only if every
//! gateway has equivocated.

use super::{
    Replica, Verdict,
    receive::{Outcome, check_batch_size},
    send::collect_batch,
};
use crate::{Denial, Denials, Message, ReleaseCertificate, endorsement::is_fast_votable, summary::Knowledge};
use orbital_protocol::*;
use std::{
    cell::LazyCell,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// A node relays this many conflicting branches at a time. Each release makes room for another.
const MAX_BRANCH_COUNT: usize = 4;
/// This many of them are the highest, whatever the votes. Byzantine satellites can show each node other votes, and a
/// release needs one pair of rivals on which all nodes agree.
const COMMON_BRANCH_COUNT: usize = 2;

/// A chain on which satellites may hold fast locks.
#[derive(Clone, Copy)]
pub(super) struct EndorsedBranch {
    pub endorsed: BlockId,
    /// The highest block up to `endorsed` that is not released.
    pub lock: BlockId,
}

impl Replica {
    /// Returns the highest possible fast lock, or else the certified block.
    pub(super) fn get_highest_lock(&self) -> BlockId {
        self.list_endorsed_branches().first().map_or(self.get_certified(Phase::Prepare), |branch| branch.lock)
    }

    /// Returns whether releases have left one endorsed branch, and the view's proposer had already chosen another.
    pub(super) fn is_view_on_losing_branch(&self) -> bool {
        self.fast_evidence.releases.keys().any(|block| self.tree.is_on_tip_chain(block))
            && matches!(self.list_rival_branches()[..], [branch] if !self.tree.is_on_tip_chain(&branch.lock))
    }

    /// Like [`Self::list_endorsed_branches`], but empty in the usual case that the highest endorsement of the tip's chain
    /// covers every fast lock.
    pub(super) fn list_rival_branches(&self) -> Vec<EndorsedBranch> {
        let has_rival = self.tree.has_branches()
            && self.fast_evidence.endorsements.keys().any(|block| !self.tree.is_on_tip_chain(block));
        let certified = self.get_justified_base();
        let highest = self.list_tip_endorsements().next().and_then(|block| self.tree.get_node(&block.hash));
        // Other nodes do not extend an endorsed block that allows no fast vote, so they also need a lower endorsement.
        let may_be_unvotable = highest.is_some_and(|node| {
            node.id.view != certified.id.view || node.state.registry.get_hash() != certified.state.registry.get_hash()
        });
        if has_rival || may_be_unvotable { self.list_endorsed_branches() } else { Vec::new() }
    }

    /// Releases what the evidence allows, and denies the contested blocks that this satellite is not locked on.
    pub(super) fn advance_releases(&mut self) {
        let contested = self.list_contested_blocks();
        self.apply_emergency_releases(&contested);
        let (certified, mut vote_state) = (self.get_certified(Phase::Prepare), std::mem::take(&mut self.vote_state));
        vote_state.release_fast_lock(&self.tree, certified, |block| self.find_lowest_release(block).is_some());
        self.vote_state = vote_state;
        for block in contested {
            self.sign_denial(block);
        }
    }

    pub(super) fn receive_denials(&mut self, denials @ Denials { block, signatures }: &Denials) -> Outcome {
        check_batch_size(signatures.len())?;
        self.check_own_denial(denials)?;
        let known = self.denials.get(block);
        let new_signatures: Vec<_> =
            signatures.iter().filter(|(signer, _)| known.is_none_or(|known| !known.contains_key(signer))).collect();
        // Without the last condition, Byzantine satellites could make every node carry a denial of every block.
        if new_signatures.is_empty() || !self.list_contested_blocks().contains(block) {
            return Ok(Verdict::Ignored);
        }
        self.verify_signatures(new_signatures.iter().map(|(signer, signature)| (*signer, Denial(*block), *signature)))?;
        self.insert_denials(*block, new_signatures.into_iter().copied());
        Ok(Verdict::Accepted)
    }

    pub(super) fn receive_release(&mut self, certificate: &Arc<ReleaseCertificate>) -> Outcome {
        let block = certificate.block;
        if !self.tree.contains_block(&block) || self.fast_evidence.releases.contains_key(&block) {
            return Ok(Verdict::Ignored);
        }
        certificate.verify(&self.context, self.get_committee())?;
        self.check_released_signatures(certificate);
        self.insert_release(block, Some(Arc::clone(certificate)));
        Ok(Verdict::Accepted)
    }

    /// Returns a release or a batch of denials. A released branch is not relayed, so the peer of a one-way pass may hold
    /// its blocks although none was sent.
    pub(super) fn select_release(&self, peer: &Knowledge) -> Option<Message> {
        let is_needed = |block: &BlockId| !peer.has_release(block);
        if let Some(certificate) = self.fast_evidence.releases.values().flatten().find(|known| is_needed(&known.block))
        {
            return Some(Message::Release(Arc::clone(certificate)));
        }
        self.list_relayed_denials().filter(|(block, _)| is_needed(block)).find_map(|(&block, signatures)| {
            let missing = signatures.iter().filter(|(signer, _)| !peer.has_denial(&block, **signer));
            let signatures = collect_batch(missing.map(|(signer, signature)| (*signer, *signature)))?;
            Some(Message::Denials(Denials { block, signatures }))
        })
    }

    /// Lists the denials that a peer can use: those of contested blocks, and those behind an emergency release.
    pub(super) fn list_relayed_denials(&self) -> impl Iterator<Item = (&BlockId, &BTreeMap<NodeId, BlsSignature>)> {
        let contested = LazyCell::new(|| self.list_contested_blocks());
        (self.denials.iter()).filter(move |(block, _)| {
            self.fast_evidence.releases.get(block) == Some(&None) || contested.contains(block)
        })
    }

    /// Forgets the endorsements, denials and releases of the blocks that have left the tree.
    pub(super) fn prune_fast_evidence(&mut self) {
        self.fast_evidence.endorsements.retain(|block, _| self.tree.contains_block(block));
        self.fast_evidence.releases.retain(|block, _| self.tree.contains_block(block));
        self.denials.retain(|block, _| self.tree.contains_block(block));
    }

    /// Lists the branches above the certified block, of which any two conflict, best first. A branch with a fast vote
    /// precedes the others, so that the gateways cannot displace it by endorsing further blocks.
    fn list_endorsed_branches(&self) -> Vec<EndorsedBranch> {
        let certified = self.get_certified(Phase::Prepare);
        let mut branches: Vec<EndorsedBranch> = Vec::new();
        for &endorsed in self.fast_evidence.endorsements.keys().rev().filter(|block| block.view == certified.view) {
            let released = self.find_lowest_release(&endorsed);
            let lock = released.and_then(|block| self.tree.get_parent_id(block)).unwrap_or(endorsed);
            if lock.height > certified.height
                && !branches.iter().any(|branch| self.tree.is_ancestor(&lock, &branch.lock))
                && is_fast_votable(&self.tree, &certified, &endorsed)
            {
                branches.retain(|branch| !self.tree.is_ancestor(&branch.lock, &lock));
                branches.push(EndorsedBranch { endorsed, lock });
            }
        }
        let locks: Vec<_> = branches.iter().map(|branch| branch.lock).collect();
        let get_priority = |branch: &EndorsedBranch| Reverse((self.has_exclusive_vote(branch, &locks), branch.lock));
        if branches.len() > MAX_BRANCH_COUNT {
            branches.sort_by_key(|branch| Reverse(branch.lock));
            branches[COMMON_BRANCH_COUNT..].sort_by_cached_key(get_priority);
            branches.truncate(MAX_BRANCH_COUNT);
        }
        branches.sort_by_cached_key(get_priority);
        branches
    }

    /// Returns whether a satellite's newest fast vote is for a block of `branch` that no other of `locks` descends from.
    fn has_exclusive_vote(&self, branch: &EndorsedBranch, locks: &[BlockId]) -> bool {
        self.get_votes(Phase::Fast).list_votes().map(|vote| &vote.statement.block).any(|block| {
            self.tree.is_ancestor(block, &branch.endorsed)
                && locks.iter().all(|lock| *lock == branch.lock || !self.tree.is_ancestor(block, lock))
        })
    }

    /// Lists the first block of each branch after each fork. A fast lock descends from at most one of two such siblings,
    /// so every satellite denies the other.
    pub(super) fn list_contested_blocks(&self) -> BTreeSet<BlockId> {
        let branches = self.list_rival_branches();
        let find_first_block = |branch: &EndorsedBranch, rival: &EndorsedBranch| {
            let ancestry = self.tree.list_ancestry(&branch.lock.hash).map(|node| node.id);
            ancestry.take_while(|block| !self.tree.is_ancestor(block, &rival.lock)).last()
        };
        branches.iter().flat_map(|branch| branches.iter().filter_map(|rival| find_first_block(branch, rival))).collect()
    }

    /// A fast vote counts for its ancestors in its view, so the release of one of those covers `block` too.
    fn find_lowest_release(&self, block: &BlockId) -> Option<&BlockId> {
        let mut releases = self.fast_evidence.releases.keys();
        releases.find(|released| released.view == block.view && self.tree.is_ancestor(released, block))
    }

    fn sign_denial(&mut self, block: BlockId) {
        let node = self.config.node;
        let is_allowed = self.is_voting()
            && block.view < self.view
            && !self.tree.is_ancestor(&block, &self.vote_state.get_fast_lock(&self.tree));
        let is_signed = self.denials.get(&block).is_some_and(|known| known.contains_key(&node));
        if let Some(signer) = self.signer.clone().filter(|_| is_allowed && !is_signed) {
            self.needs_sync = true;
            self.insert_denials(block, [(node, self.context.sign_bls(&*signer, &Denial(block)))]);
        }
    }

    fn insert_denials(&mut self, block: BlockId, signatures: impl IntoIterator<Item = (NodeId, BlsSignature)>) {
        let known = self.denials.entry(block).or_default();
        known.extend(signatures);
        self.revision += 1;
        let committee = &self.tree.get_snapshot().state.registry.committee;
        if committee.get_release_size().is_some_and(|release_size| known.len() >= release_size)
            && let Some(certificate) = ReleaseCertificate::aggregate(&self.context, committee, block, known)
        {
            self.insert_release(block, Some(Arc::new(certificate)));
        }
    }

    fn insert_release(&mut self, block: BlockId, certificate: Option<Arc<ReleaseCertificate>>) {
        let (node, is_emergency) = (self.config.node, certificate.is_none());
        tracing::warn!(%node, height = block.height, view = %block.view, is_emergency, "released the fast locks on a block");
        self.fast_evidence.releases.insert(block, certificate);
        self.select_tip(Vec::new());
        self.needs_sync = true;
        self.revision += 1;
    }

    /// The pool has verified each operation's signatures against the final head's registry.
    fn apply_emergency_releases(&mut self, contested: &BTreeSet<BlockId>) {
        if contested.is_empty() || !self.get_committee().allows_emergency_release() {
            return;
        }
        let fault_count = self.get_committee().get_fault_count();
        let is_due = |block: &BlockId| {
            contested.contains(block) && self.denials.get(block).is_some_and(|known| known.len() > fault_count)
        };
        let operations = self.pool.list_operations();
        let block = operations.flat_map(|(_, signed)| signed.operation.list_emergency_releases()).find(is_due);
        if let Some(block) = block {
            self.insert_release(block, None);
        }
    }
}
