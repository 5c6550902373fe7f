//! The client's error type.

use crate::UnreadableRange;
use orbital_protocol::ledger::{EntryLocation, Refusal};
use orbital_protocol::{CommandError, CommandId, Ed25519PublicKey, Hash, LogId, NodeId, SubmissionError};
use std::path::PathBuf;
use std::sync::Arc;

#[derive(Debug, Clone, thiserror::Error)]
pub enum ClientError {
    /// Nothing was signed or sent. Retry after a delay.
    #[error("overloaded: {submission_count} submissions of {byte_count} bytes are waiting for a receipt; retry later")]
    Overloaded { submission_count: usize, byte_count: usize },
    #[error(transparent)]
    Campaign(#[from] orbital_protocol::CampaignError),
    #[error(transparent)]
    InvalidSubmission(#[from] SubmissionError),
    #[error(transparent)]
    InvalidCommand(#[from] CommandError),
    #[error(transparent)]
    InvalidHistoryQuery(#[from] orbital_history::HistoryError),
    #[error(transparent)]
    InvalidPlan(#[from] orbital_contact_plan::DraftError),
    /// As the result of an operation, enough validators agree on it that an honest one is among them.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// The submission may still be logged: look it up by its sequence number before repeating its entries.
    #[error("the result of submission {sequence} to {log} is unknown: {cause}")]
    UnknownResult { log: LogId, sequence: u64, cause: Box<ClientError> },
    /// A later submission of a campaign's orders has failed.
    #[error(
        "the first {logged_count} of {total_count} orders are logged, and can take effect; the next ones failed: {cause}"
    )]
    PartlyLogged { logged_count: usize, total_count: usize, cause: Box<ClientError> },
    /// The submission was not sent. Repeat it once the agent or the token is available.
    #[error("cannot sign: {0}")]
    Signing(orbital_protocol::SigningError),
    /// The submission was never signed, so it is not logged.
    #[error("the submission was cancelled before it was sent")]
    Cancelled,
    #[error("the submitter was dropped")]
    SubmitterDropped,
    #[error("{0} has forked; use another center until governance has replaced its validators")]
    Forked(LogId),
    /// The root has closed the center's last epoch, and no fork is known.
    #[error("{}", describe_closed_log(*log, *is_retired))]
    LogClosed { log: LogId, is_retired: bool },
    #[error("the root has finalized {} without that entry at index {}, so that entry is orphaned", .0.log, .0.index)]
    Orphaned(EntryLocation),
    #[error("{log} has no entry at index {index}", log = .0.log, index = .0.index)]
    EntryNotFound(EntryLocation),
    #[error("entries of {log} from index {index} on may have lost a fork; the subscription continues from there", log = .0.log, index = .0.index)]
    SubscriptionRewound(EntryLocation),
    /// The subscription stays at the start of the range, which a restored backup can still supply.
    #[error(transparent)]
    EntriesUnreadable(Box<UnreadableRange>),
    /// Only without `unread_centers` has no center logged the command. Otherwise the error is retryable.
    #[error("{}", describe_missing_command(*center, command, unread_centers))]
    CommandNotFound { center: NodeId, command: CommandId, unread_centers: Vec<NodeId> },
    /// Nothing was signed or sent.
    #[error(transparent)]
    CommandRefused(#[from] orbital_history::CommandRefusal),
    #[error("center {center} gave no verifiable answer within {timeout_ms} ms ({failures})")]
    Timeout { center: NodeId, timeout_ms: u128, failures: String },
    /// The log's own validators may hold more.
    #[error("center {} is unreachable, and its mirrors have no further entries of {} that they can prove", .0.center, .0)]
    MirrorEnded(LogId),
    #[error("{} may hold more of {log}, and no quorum has answered there", format_centers(centers))]
    HoldersUnread { log: LogId, centers: Vec<NodeId> },
    #[error("no validator of center {center} accepts a connection ({failures})")]
    Unreachable { center: NodeId, failures: String },
    #[error("center {0} is not in the registry, or the client has no address for it")]
    UnknownCenter(NodeId),
    #[error("key {0} belongs to no principal in the registry")]
    UnknownKey(Ed25519PublicKey),
    #[error("the server's key {0} is not that of a validator of the center")]
    UnknownServer(Ed25519PublicKey),
    /// The server is faulty: an honest one never sends this answer.
    #[error("invalid answer: {0}")]
    InvalidAnswer(String),
    #[error(
        "two final root blocks have height {height}: {known_hash} and {other_hash}; more than a third of the satellites are faulty"
    )]
    ConflictingHeads { height: u64, known_hash: Hash, other_hash: Hash },
    #[error("{} was written for genesis {saved_hash}, but the genesis file has hash {genesis_hash}", path.display())]
    GenesisChanged { path: PathBuf, saved_hash: Hash, genesis_hash: Hash },
    #[error("cannot use the client state file {}: {reason}", path.display())]
    StateFile { path: PathBuf, reason: String },
    #[error("blob has {size} bytes, expected 1..={max_size}")]
    InvalidBlobSize { size: usize, max_size: usize },
    #[error("no gateway accepted the request ({0})")]
    GatewaysFailed(String),
    #[error(transparent)]
    Connection(Arc<dyn std::error::Error + Send + Sync>),
    #[error(transparent)]
    Config(Arc<dyn std::error::Error + Send + Sync>),
}

impl ClientError {
    /// Returns whether the same call may succeed later, and has had no effect.
    pub fn is_retryable(&self) -> bool {
        if let Self::CommandNotFound { unread_centers, .. } = self {
            return !unread_centers.is_empty();
        }
        matches!(
            self,
            Self::Overloaded { .. }
                | Self::Signing(_)
                | Self::Timeout { .. }
                | Self::MirrorEnded(_)
                | Self::HoldersUnread { .. }
                | Self::Unreachable { .. }
                | Self::Connection(_)
        )
    }

    /// Returns whether a subscription gets past the error by itself, after an outage or once the root closes the epoch.
    pub fn is_subscription_paused(&self) -> bool {
        self.is_retryable() || matches!(self, Self::Forked(_) | Self::Refused(Refusal::Unavailable))
    }

    /// Returns whether the error is a verified fact about an entry, and not a failure of the validator that answered.
    pub(crate) fn is_ruling(&self) -> bool {
        matches!(self, Self::Orphaned(_) | Self::Forked(_))
    }

    pub fn from_closed_connection(reason: &'static str) -> Self {
        Self::Connection(Arc::new(std::io::Error::other(reason)))
    }

    pub(crate) fn from_invalid_answer(reason: impl ToString) -> Self {
        Self::InvalidAnswer(reason.to_string())
    }
}

fn format_centers(centers: &[NodeId]) -> String {
    Vec::from_iter(centers.iter().map(|center| format!("center {center}"))).join(" and ")
}

/// `center` itself can be among `unread_centers`, if only its mirror has answered.
fn describe_missing_command(center: NodeId, command: &CommandId, unread_centers: &[NodeId]) -> String {
    if unread_centers.is_empty() {
        return format!("center {center} has not logged command {command}");
    }
    let centers = format_centers(unread_centers);
    format!(
        "the status of command {command} is unknown: {centers} could not be read and may have it; do not issue it again"
    )
}

fn describe_closed_log(log: LogId, is_retired: bool) -> String {
    match is_retired {
        true => format!("center {} is retired; use another center", log.center),
        false => format!("{log} is closed; use another center until governance has replaced its validators"),
    }
}

// `#[from]` would also make the refusal the source, and an error chain would print it twice.
impl From<Refusal> for ClientError {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<orbital_protocol::SigningError> for ClientError {
    fn from(error: orbital_protocol::SigningError) -> Self {
        Self::Signing(error)
    }
}
