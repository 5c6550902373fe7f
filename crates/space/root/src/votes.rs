//! The newest vote of each satellite, and the certificates that those votes form.

use crate::{Position, tree::BlockTree};
use orbital_protocol::*;
use std::cmp::Reverse;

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
            let mut supporters: Vec<Vote> =
                votes.iter().filter(|vote| find_depth(&vote.statement.block).is_some()).map(|vote| **vote).collect();
            if let Some(block) = supporters.get(quorum_size - 1).map(|vote| vote.statement.block) {
                // The lowest votes that suffice need the fewest hashes of descendants.
                supporters.retain(|vote| vote.statement.block.height >= block.height);
                let quorum = &supporters[supporters.len() - quorum_size..];
                let headers = chain[..=find_depth(&block)?].iter().rev().map(|node| &node.header);
                return QuorumCertificate::aggregate(context, committee, headers, quorum);
            }
            leaves.retain(|block| find_depth(block).is_none());
        }
        None
    }

    fn find_index(&self, voter: NodeId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&voter, |vote| vote.voter)
    }
}
