//! The newest vote of each satellite, and the certificates that those votes form.

use crate::{
    Position,
    tree::{BlockTree, Node},
};
use orbital_protocol::*;
use std::{cmp::Reverse, sync::Arc};

/// The length of an array that a [`Phase`] indexes.
pub(crate) const PHASE_COUNT: usize = Phase::Witness as usize + 1;

/// One phase's verified votes. A vote counts for its block's ancestors in the same view, so the newest suffices.
#[derive(Clone, Default)]
pub(crate) struct VoteTable(
    /// In ascending order of voter.
    Vec<Vote>,
);

pub(crate) fn get_vote_position(vote: &Vote) -> Position {
    vote.statement.block.into()
}

impl VoteTable {
    pub fn get_vote(&self, voter: NodeId) -> Option<&Vote> {
        Some(&self.0[self.find_index(voter).ok()?])
    }

    pub fn is_new(&self, vote: &Vote) -> bool {
        self.get_vote(vote.voter).is_none_or(|known| get_vote_position(vote) > get_vote_position(known))
    }

    pub fn insert_vote(&mut self, vote: Vote) {
        if self.is_new(&vote) {
            match self.find_index(vote.voter) {
                Ok(index) => self.0[index] = vote,
                Err(index) => self.0.insert(index, vote),
            }
        }
    }

    pub fn retain_voters(&mut self, is_kept: impl Fn(NodeId) -> bool) {
        self.0.retain(|vote| is_kept(vote.voter));
    }

    pub fn list_votes(&self) -> impl Iterator<Item = &Vote> {
        self.0.iter()
    }

    /// Lists the votes that can still raise a certificate at `certified`.
    pub fn list_votes_above(&self, certified: Position) -> impl Iterator<Item = &Vote> {
        self.list_votes().filter(move |vote| get_vote_position(vote) > certified)
    }

    /// Returns the certificate for the highest block above `certified` that has a quorum, if there is one.
    pub fn build_certificate(
        &self,
        context: &CryptoContext,
        tree: &BlockTree,
        phase: Phase,
        certified: Position,
    ) -> Option<QuorumCertificate> {
        let committee = &tree.get_root().state.registry.committee;
        let quorum_size = committee.get_certificate_size(phase)?;
        if self.list_votes_above(certified).count() < quorum_size {
            return None;
        }
        assert!(self.0.is_sorted_by(|left, right| left.voter < right.voter), "a voter must count once in {phase:?}");
        let mut votes: Vec<_> =
            self.list_votes_above(certified).filter(|vote| tree.contains_block(&vote.statement.block)).collect();
        votes.sort_by_key(|vote| Reverse(get_vote_position(vote)));
        // A certificate's votes lie on one chain. There are several only after a view change or an equivocation.
        let mut leaves: Vec<_> = votes.iter().map(|vote| vote.statement.block).collect();
        while let Some(&leaf) = leaves.first() {
            let chain: Vec<_> = tree.list_ancestry(&leaf.hash).take_while(|node| node.id.view == leaf.view).collect();
            let find_depth = |block: &BlockId| {
                let depth = usize::try_from(leaf.height.checked_sub(block.height)?).ok()?;
                (chain.get(depth)?.id == *block).then_some(depth)
            };
            let supporters: Vec<Vote> =
                votes.iter().filter(|vote| find_depth(&vote.statement.block).is_some()).map(|vote| **vote).collect();
            if let Some((block, quorum)) = select_quorum(committee, &chain, &supporters)
                && Position::from(block) > certified
            {
                let headers = chain[..=find_depth(&block)?].iter().rev().map(|node| &node.header);
                return QuorumCertificate::aggregate(context, committee, headers, &quorum);
            }
            leaves.retain(|block| find_depth(block).is_none());
        }
        None
    }

    fn find_index(&self, voter: NodeId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&voter, |vote| vote.voter)
    }
}

/// Returns the highest block of `chain` that `votes` certify, and the votes for its certificate. `committee` is that of the final
/// head. Both lists start with the highest block, and each vote is for a block of `chain`.
fn select_quorum(committee: &Committee, chain: &[&Arc<Node>], votes: &[Vote]) -> Option<(BlockId, Vec<Vote>)> {
    let find_quorum_height = |committee: &Committee| {
        let mut member_votes = votes.iter().filter(|vote| committee.get_index(vote.voter).is_some());
        Some(member_votes.nth(committee.get_quorum_size() - 1)?.statement.block.height)
    };
    let is_joint = |node: &Node| node.as_parent().is_joint_successor(committee);
    let height = find_quorum_height(committee)?;
    let next_committee = &chain.first()?.state.registry.committee;
    let joint_height = find_quorum_height(next_committee).map(|next_height| next_height.min(height));
    let node =
        chain.iter().find(|node| Some(node.id.height) <= if is_joint(node) { joint_height } else { Some(height) })?;
    let is_counted = |vote: &&Vote| {
        vote.statement.block.height >= node.id.height
            && (committee.get_index(vote.voter).is_some()
                || (is_joint(node) && next_committee.get_index(vote.voter).is_some()))
    };
    let mut quorum = Vec::from_iter(votes.iter().filter(is_counted).copied());
    if !is_joint(node) {
        // The lowest votes that suffice need the fewest hashes of descendants.
        quorum.drain(..quorum.len() - committee.get_quorum_size());
    }
    Some((node.id, quorum))
}
