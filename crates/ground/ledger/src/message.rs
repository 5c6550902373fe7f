//! Messages between the validators of one log.

use crate::{Batch, CompactProposal, SharedSubmission};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_bft::BlockId;
use orbital_protocol::{Ed25519Signature, Hash, Receipt};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Consensus(orbital_bft::Message<Batch>),
    /// Submissions for the leader. Any other recipient relays them and starts to watch for their commit.
    Forward(Vec<SharedSubmission>),
    /// Submissions of the sender's clients, which it sends to every validator. The recipient keeps them for a proposal.
    Disseminate(Vec<SharedSubmission>),
    CompactProposal(Box<CompactProposal>),
    /// Asks the leader for runs of its compact proposal.
    RunRequest {
        block: BlockId,
        run_indexes: Vec<u16>,
    },
    Runs {
        block: BlockId,
        runs: Vec<(u16, Vec<SharedSubmission>)>,
    },
    Share(Share),
    /// Requests the recipient's [`Share`] for `size`, and its receipt if that has at least this size.
    ShareRequest {
        size: u64,
    },
    Receipt(Receipt),
    /// Requests an [`Self::Echo`]. `sent_at_ns` is the sender's monotonic time.
    Probe {
        sent_at_ns: u64,
    },
    /// `processing_time_us` is what a sync and a verification currently take at the sender.
    Echo {
        sent_at_ns: u64,
        processing_time_us: u32,
    },
}

/// The sender's signature on a checkpoint of its committed, durable log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Share {
    pub size: u64,
    pub root: Hash,
    pub signature: Ed25519Signature,
}
