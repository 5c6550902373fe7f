//! What a ledger asks of its driver.

use crate::{AppendedBatch, Message, SharedSubmission, SyncId, VerificationJob, WalRecord};
use orbital_protocol::{MissionTime, Receipt, SubmissionError, ValidatorId};
use std::sync::Arc;

/// An action for the driver. Process effects in order. `ReplyAddress` tells the driver where a reply goes.
pub enum Effect<ReplyAddress> {
    Send {
        recipient: ValidatorId,
        message: Message,
    },
    /// Send the message to every other validator.
    Broadcast(Message),
    /// Buffer the record in the write-ahead log.
    AppendWal(WalRecord),
    /// Make the write-ahead log durable, then call [`crate::Ledger::handle_wal_synced`].
    SyncWal(SyncId),
    /// Make the entry log durable, then call [`crate::Ledger::handle_log_synced`].
    SyncLog,
    /// Run the job on any thread, then call [`crate::Ledger::handle_verified`].
    Verify(VerificationJob),
    /// The log has grown by committed entries.
    Appended(AppendedBatch),
    /// A verified, durable receipt for a prefix of the log, larger than any earlier one.
    Certified(Arc<Receipt>),
    /// A verified receipt that contradicts the log: the center has forked.
    Conflict(Receipt),
    Reply(Reply<ReplyAddress>),
}

/// The answer to one call of [`crate::Ledger::handle_submission`].
#[derive(Debug)]
pub struct Reply<ReplyAddress> {
    pub address: ReplyAddress,
    pub submission: SharedSubmission,
    pub outcome: Outcome,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    /// `receipt` covers the submission.
    Committed {
        receipt: Arc<Receipt>,
        placement: Placement,
    },
    /// `receipt` covers a submission with this client and sequence number. Look it up: it may be another one.
    SequenceUsed {
        receipt: Arc<Receipt>,
    },
    Rejected(Rejection),
}

/// Where a submission's leaves are.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Placement {
    pub first_index: u64,
    pub time: MissionTime,
}

/// Why a validator stopped working on a submission. A copy that reached another validator can still commit, except
/// after [`Self::Closed`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("the validator is overloaded")]
    Overloaded,
    #[error("the validator is starting or catching up")]
    NotReady,
    #[error("the submission skips a sequence number; expected_sequence is {expected_sequence}")]
    SequenceGap { expected_sequence: u64 },
    #[error("the submission continues a stream, but the previous sequence number belongs to another stream")]
    WrongPredecessor,
    #[error("the log has ended with its closing entry")]
    Closed,
    #[error("the submission is for another log")]
    WrongLog,
    #[error("the submission's signature is invalid")]
    InvalidSignature,
    #[error(transparent)]
    Invalid(#[from] SubmissionError),
}
