//! Messages between replicas. The transport adds the format version and authenticates the sender.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Block, Certificate, Signature, ViewCertificate, Vote};

/// A message between two replicas.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Message<P: Clone> {
    /// The leader's block, with its prepare vote.
    Proposal {
        view: u64,
        block: Arc<Block<P>>,
        signature: Signature,
    },
    Vote {
        vote: Vote,
        signature: Signature,
    },
    Report(Box<Report>),
    /// Requests the committed blocks above `committed_height` and, with `include_lock`, the blocks of the lock.
    Fetch {
        committed_height: u64,
        include_lock: bool,
    },
    /// Part of the reply to [`Message::Fetch`]. The certified block and its ancestors follow, newest first.
    Certificate(Certificate),
    /// Part of the reply to [`Message::Fetch`].
    Block(Arc<Block<P>>),
}

/// Why a [`Report`] was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum ReportKind {
    /// The sender's state changed, or the recipient requested it.
    Update,
    /// The sender requests the recipient's report and the retransmission of its votes.
    Request,
    /// The end of the reply to [`Message::Fetch`].
    FetchEnd,
}

/// The durable state of a replica. One message serves recovery, view change, retransmission and the leader probe.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub kind: ReportKind,
    /// The random number that the sender chose at its start.
    pub nonce: u64,
    /// The newest nonce that the sender has seen from the recipient. It proves that the report is fresh.
    pub recipient_nonce: Option<u64>,
    pub view: ViewCertificate,
    /// The sender's signed request for the next view, for as long as it complains.
    pub complaint: Option<Signature>,
    pub lock: Certificate,
    pub committed: Certificate,
    /// The sender can supply every committed block above this height.
    pub pruned_height: u64,
    /// The sender holds every block of this view's leader up to this height.
    pub proposal_height: u64,
}
