//! Messages between validators and gateways. Each one verifies on its own, so neither side trusts the other.

use crate::{derive::*, *};

/// Validators repeat a message on each new connection until the root or an outcome has made it obsolete.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToGateway {
    Anchor(Anchor),
    Evidence(Box<ForkEvidence>),
    Governance(SignedGovernance),
    Command(Box<CommandBundle>),
    /// The validator has committed this entry. It is sent once, and only spares other gateways a duplicate entry.
    OutcomeLogged(Box<SignedOutcome>),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FromGateway {
    /// Sent on connection, with the registry, and for each new final head.
    Head(Box<RootUpdate>),
    /// Evidence about the validator's center that is not final yet.
    Evidence(Box<ForkEvidence>),
    /// A pending anchor certificate of the validator's center, to compare with its own log.
    Certificate(CheckpointCertificate),
    /// An operation from any center that revokes a principal and is not final yet.
    Revocation(SignedGovernance),
    /// Sent on connection: where the gateway reaches each validator, by center and number. It is only a hint.
    ValidatorAddresses(Vec<(NodeId, ValidatorId, std::net::SocketAddr)>),
}

/// A gateway's unproven account of the root's votes on one entry.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct VoteProgress {
    /// The proposer of the gateway's view. `None`: the sequencer.
    pub proposer: Option<NodeId>,
    /// The lowest block above the final head whose anchor holds the entry.
    pub height: Option<u64>,
    /// Whether that block has a prepare certificate.
    pub is_prepared: bool,
    pub is_final: bool,
    pub prepare_voters: Vec<NodeId>,
    pub commit_voters: Vec<NodeId>,
    /// Satellites that have not voted for a long time, and centers that the WAN does not reach.
    pub silent_nodes: Vec<NodeId>,
}
