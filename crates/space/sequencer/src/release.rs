//! The exchange of BLS shares that turns a committed proposal into a signed one.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{BlsClaim, BlsSignature, NodeId};
use orbital_root::Proposal;

use crate::instance::Membership;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CommittedProposal {
    /// The height in the core's chain.
    pub height: u64,
    pub proposal: Arc<Proposal>,
}

/// A gateway's signature of the newest proposal that it knows to be committed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Share {
    pub committed: CommittedProposal,
    signature: BlsSignature,
    /// The sender lacks a quorum of shares, and requests the recipient's.
    pub is_request: bool,
}

#[derive(Default)]
pub(crate) struct ShareCollector {
    own_share: Option<Share>,
    /// Each peer's newest verified share.
    peer_shares: BTreeMap<NodeId, Share>,
}

impl ShareCollector {
    pub fn get_own_share(&self) -> Option<&Share> {
        self.own_share.as_ref()
    }

    pub fn is_collecting(&self) -> bool {
        self.own_share.as_ref().is_some_and(|share| share.is_request)
    }

    fn get_height(&self) -> u64 {
        self.own_share.as_ref().map_or(0, |share| share.committed.height)
    }

    /// Signs `committed` if it is newer than the last signed proposal, and returns whether it was.
    pub fn sign_proposal(&mut self, membership: &Membership, committed: CommittedProposal) -> bool {
        let is_newer = committed.height > self.get_height();
        if is_newer {
            let signature = membership.signer.sign_bls(&committed.proposal.compute_message(&membership.context));
            self.own_share = Some(Share { committed, signature, is_request: true });
        }
        is_newer
    }

    /// Keeps `share` if it is still of use and valid.
    pub fn insert_share(&mut self, membership: &Membership, peer: NodeId, share: Share) {
        let min_height = self.get_height() + u64::from(!self.is_collecting());
        let is_known = self.peer_shares.get(&peer).is_some_and(|known| known.committed == share.committed);
        if share.committed.height < min_height || is_known {
            return;
        }
        let Some(keys) = membership.get_keys(peer) else { return };
        let message = share.committed.proposal.compute_message(&membership.context);
        if membership.context.scheme.verify_bls(&[BlsClaim { key: keys.bls, message, signature: share.signature }]) {
            self.peer_shares.insert(peer, share);
        }
    }

    fn list_signatures(&self, committed: &CommittedProposal) -> impl Iterator<Item = (NodeId, BlsSignature)> {
        let matching_shares = self.peer_shares.iter().filter(move |(_, share)| share.committed == *committed);
        matching_shares.map(|(peer, share)| (*peer, share.signature))
    }

    /// Returns a newer proposal that more than `fault_count` peers have signed, so that an honest one has committed it.
    /// A gateway that missed the block itself can thus still complete the quorum.
    ///
    /// No signature covers a share's height, so it must equal `committed_height`, for which the core has a certificate.
    pub fn find_attested_proposal(&self, committed_height: u64, fault_count: usize) -> Option<CommittedProposal> {
        let proposals = self.peer_shares.values().map(|share| &share.committed);
        proposals
            .filter(|committed| committed.height > self.get_height() && committed.height == committed_height)
            .find(|committed| self.list_signatures(committed).count() > fault_count)
            .cloned()
    }

    /// Returns the signed proposal and its signatures, once, when a quorum has signed it.
    pub fn take_quorum(
        &mut self,
        own_node: NodeId,
        quorum_size: usize,
    ) -> Option<(Proposal, Vec<(NodeId, BlsSignature)>)> {
        let own_share = self.own_share.as_ref().filter(|share| share.is_request)?;
        let signatures: Vec<_> =
            self.list_signatures(&own_share.committed).chain([(own_node, own_share.signature)]).collect();
        if signatures.len() < quorum_size {
            return None;
        }
        let own_share = self.own_share.as_mut()?;
        own_share.is_request = false;
        Some((Proposal::clone(&own_share.committed.proposal), signatures))
    }
}
