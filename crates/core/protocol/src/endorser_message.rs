//! Messages between a gateway that collects an endorsement and the validators of the endorsing centers.

use crate::{derive::*, *};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToEndorser {
    /// Requests a share on the anchor's checkpoint. Its range starts where the gateway expects the chain to end.
    Request(Anchor),
    /// Evidence about any center that is not final yet.
    Evidence(Box<ForkEvidence>),
    /// An operation with `close-epoch` that is not final yet.
    Closing(SignedGovernance),
}

impl Registry {
    /// Returns whether witness votes can prove a new anchor while `absent_count` of the endorsers do not sign.
    pub fn can_witness_without(&self, absent_count: usize) -> bool {
        let Endorsers { members, threshold, .. } = self.get_endorsers();
        self.committee.has_witness_votes()
            && self.committee.can_witness_anchor(absent_count + usize::from(*threshold) <= members.len())
    }
}

impl GovernanceOperation {
    /// Lists the logs that its `close-epoch` actions name.
    pub fn list_closed_logs(&self) -> impl Iterator<Item = LogId> {
        self.actions.iter().filter_map(|action| match action {
            GovernanceAction::CloseEpoch { log } => Some(*log),
            _ => None,
        })
    }
}

/// An answer to [`ToEndorser::Request`]. A validator that abstains sends none.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FromEndorser {
    Share {
        statement: EndorsementStatement,
        signature: BlsSignature,
    },
    /// The request does not extend the validator's chain, which ends at `certificate`, or else at size 0.
    ChainEnd {
        log: LogId,
        certificate: Option<AnchorCertificate>,
    },
}
