//! The messages between a client and a validator.
//!
//! Everything is pipelined, and answers may arrive in any order. A client trusts no answer that it cannot verify: it
//! acts on a [`Refusal`] only by retrying, unless more validators than can be faulty agree on it.

use crate::{
    Checkpoint, CheckpointCertificate, CommandId, Ed25519Signature, EntryProof, ForkEvidence, Hash, LogId, MissionTime,
    NodeId, PrincipalId, Receipt, RecordProof, Registry, RootAnchor, RootUpdate, SignedGovernance, SignedSubmission,
    ValidatorId,
};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::{PrefixProof, RangeProof};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::sync::Arc;

pub use crate::EntryLocation;

/// The most leaves in one [`EntryBatch`].
pub const MAX_BATCH_ENTRY_COUNT: u32 = 16_384;
/// An [`EntryBatch`] ends with the leaf that takes it over this size.
pub const MAX_BATCH_BYTES: usize = 1 << 20;
/// The longest `wait_ms` that a validator honors.
pub const MAX_WAIT_MS: u32 = 5_000;
/// The most locations in one [`Response::Locations`].
pub const MAX_LOCATION_COUNT: u32 = 1_024;
/// The most receipts in one [`Response::Branches`].
pub const MAX_BRANCH_COUNT: usize = 16;

/// The TCP address at which validator `number` of `center` is reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorAddress {
    pub center: NodeId,
    pub number: ValidatorId,
    pub address: SocketAddr,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ClientMessage {
    /// Answered by [`ServerMessage::Committed`] or [`ServerMessage::Refused`]. The connection's key must be that of
    /// `submission.client`. Repeating the same bytes, at any validator and at any time, returns the first result.
    Submit(SignedSubmission),
    /// Answered by a [`ServerMessage::Response`] with the same `id`.
    Request { id: u64, request: Request },
    /// Like [`Self::Request`], for the validator's copy of `log` and of its center's earlier logs. A copy can lack the
    /// newest entries. [`Refusal::NotFound`] means that there is no such copy, and [`Refusal::Unavailable`] that it ends
    /// before the requested entry.
    MirrorRequest { id: u64, log: LogId, request: Request },
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ServerMessage {
    /// The tree that the following [`Self::Committed`] messages on this connection refer to. It is the same frame for
    /// every client of a block.
    Tree(Box<CertifiedTree>),
    Committed(CommittedRun),
    Refused {
        log: LogId,
        sequence: u64,
        refusal: Refusal,
    },
    Response {
        id: u64,
        result: Result<Response, Refusal>,
    },
}

/// A certified tree, and how it relates to the root.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedTree {
    /// The newest receipt; for a log that takes no more entries, its anchor's certificate also serves.
    pub certificate: CheckpointCertificate,
    /// Splits the tree at the validator's largest root-final anchor of the log. `None` if that size is 0 or not
    /// below the tree's. A client with another anchor sends [`Request::GetPrefixProof`] instead.
    pub extension: Option<PrefixProof>,
}

/// Consecutive submissions of the connection's client whose leaves are adjacent and have one time.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommittedRun {
    pub first_sequence: u64,
    /// At least 1. Each of these submissions was sent on this connection.
    pub submission_count: u32,
    pub time: MissionTime,
    /// Locates the leaves in the connection's last [`ServerMessage::Tree`].
    pub proof: RangeProof,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Answered by [`Response::Status`], also while the validator is not ready.
    GetStatus,
    /// Answered by [`Response::Head`]. `known_position` is `BlockHeader::get_position` of the client's head.
    GetHead { known_position: (u32, u64), known_registry_hash: Hash },
    /// Answered by [`Response::Location`]: the first leaf of a committed submission of `client`, or of its newest one
    /// if `sequence` is `None`. A client derives its next sequence number from that leaf.
    FindSubmission { log: LogId, client: PrincipalId, sequence: Option<u64> },
    /// Answered by [`Response::Entry`]. With `leaf_hash`, it selects that leaf, even from an orphaned branch; without,
    /// the winning branch is preferred.
    GetEntry { log: LogId, index: u64, leaf_hash: Option<Hash> },
    /// Answered by [`Response::PrefixProof`], for `prefix_size < tree_size`.
    GetPrefixProof { log: LogId, prefix_size: u64, tree_size: u64 },
    /// Answered by [`Response::Entries`] with at least one certified leaf from `start_index`. If there is none, the
    /// validator waits up to `wait_ms` for one and then answers [`Refusal::NotFound`]. Repeating this request is a
    /// subscription that resumes by index and keeps no state in the validator.
    ReadEntries { log: LogId, start_index: u64, max_count: u32, wait_ms: u32 },
    /// Answered by [`Response::Locations`]: the committed copies, cancellations, confirmations, deliveries and outcomes of
    /// `command` in all of the center's logs, without repetitions.
    FindCommand { command: CommandId },
    /// Answered by [`Response::Locations`]: committed entries with `Entry::is_control`, from `start_index`.
    ListControlEntries { log: LogId, start_index: u64, max_count: u32 },
    /// Asks the validator to compare a certificate with its own log. Answered by [`Response::Done`].
    ReportCertificate(Box<CheckpointCertificate>),
    /// Asks the validator to pass evidence about any center toward the root. Answered by [`Response::Done`].
    ReportEvidence(Box<ForkEvidence>),
    /// Answered by [`Response::NoteSignature`], on the `CheckpointNote` of the first `size` entries, once they are certified.
    SignNote { log: LogId, size: u64 },
    /// Answered by [`Response::Locations`]: the distinct governance entries of `log` in the validator's own order, after
    /// the first `skip_count`.
    FindGovernance { log: LogId, skip_count: u32 },
    /// Like [`Self::ReadEntries`], from the tree of the newest receipt of a closed epoch.
    ReadNonFinalEntries { log: LogId, start_index: u64, max_count: u32 },
    /// Answered by [`Response::SubmissionSignature`]: that of the submission that holds the entry.
    GetSubmissionSignature(EntryLocation),
    /// Answered by [`Response::Revocations`]: the operations that revoke a principal and are not root-final yet.
    GetRevocations,
    /// Answered by [`Response::Branches`]: the newest receipt of each branch of `log` that the validator holds.
    ListBranches { log: LogId },
    /// Answered by [`Response::BranchEntries`], from any branch that holds `tree`.
    ReadBranchEntries { tree: Checkpoint, start_index: u64, max_count: u32 },
    /// Answered by [`Response::WitnessedAnchors`]: those of the listed logs that exceed the listed sizes.
    GetWitnessedAnchors { known_sizes: Vec<(LogId, u64)> },
    /// Answered by [`Response::BranchSubmissions`], from any branch that holds `tree`.
    ReadBranchSubmissions { tree: Checkpoint, start_index: u64 },
    /// Answered by [`Response::BranchOrders`], from any branch that holds `tree`.
    ListBranchOrders { tree: Checkpoint, start_index: u64 },
    /// Answered by [`Response::Watermark`]: no block of `log` with an earlier time has the validator's vote and is
    /// uncommitted there, or can still get its vote.
    GetWatermark { log: LogId },
    /// Answered by [`Response::Diagnostics`], also while the validator is not ready. It needs format 4.
    GetDiagnostics,
    /// Answered by [`Response::IndexedOrders`]. It needs format 4.
    ListIndexedOrders { log: LogId, selection: OrderSelection },
    /// Answered by [`Response::Locations`]: in all of the center's logs, the copies of the hazardous orders that overlap the
    /// query and after which their log has no terminal outcome. It needs format 4.
    FindOverlappingOrders(OverlapQuery),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Status(ValidatorStatus),
    /// `None`: the validator's head is not newer than the client's.
    Head(Option<Box<RootUpdate>>),
    /// `None`: the validator has committed no such submission.
    Location(Option<EntryLocation>),
    Entry(Box<EntryProof>),
    PrefixProof(PrefixProof),
    Entries(Box<EntryBatch>),
    Locations(Vec<EntryLocation>),
    Done,
    NoteSignature(Ed25519Signature),
    SubmissionSignature(Ed25519Signature),
    Revocations(Vec<SignedGovernance>),
    Branches(Vec<Receipt>),
    BranchEntries(LeafRange),
    WitnessedAnchors(Vec<RootAnchor>),
    BranchSubmissions(SubmissionRange),
    BranchOrders(OrderPage),
    Watermark(MissionTime),
    Diagnostics(ValidatorDiagnostics),
    IndexedOrders(IndexedOrders),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OrderSelection {
    /// The oldest orders whose windows end at `min_window_end` or later, and after which the log has no terminal outcome.
    Open { min_window_end: MissionTime },
    /// The first copy of the last order of each of the newest `max_count` campaigns.
    CampaignEnds { max_count: u32 },
    /// The oldest entries with an outcome whose time is at least `min_time`, and over [`CLOCK_MARGIN_MS`] after that of the entry.
    PostdatedOutcomes { min_time: MissionTime },
    /// The oldest plan changes from `start_index` on that expire at `min_expiry` or later.
    PlanChanges { min_expiry: MissionTime, start_index: u64 },
}

/// A reader of a period starts this long before it, since the clocks of two nodes differ.
pub const CLOCK_MARGIN_MS: u64 = 10 * 60_000;

/// The period in which a command of `satellite` can start. It includes both ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OverlapQuery {
    pub satellite: crate::NodeId,
    pub start: MissionTime,
    pub end: MissionTime,
}

impl OverlapQuery {
    /// An answer has this many copies of one log.
    pub const MAX_COPY_COUNT: usize = 512;

    pub fn from_order(order: &crate::CommandOrder) -> Self {
        Self { satellite: order.satellite, start: order.get_start_time(), end: order.get_start_deadline() }
    }

    pub fn overlaps_order(self, order: &crate::CommandOrder) -> bool {
        let other = Self::from_order(order);
        other.satellite == self.satellite && other.start <= self.end && self.start <= other.end
    }
}

/// States that no other root-final entry from `start_index` up to `end_index` is selected. Nothing in it is proven.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IndexedOrders {
    pub start_index: u64,
    pub end_index: u64,
    /// At most [`MAX_LOCATION_COUNT`].
    pub indexes: Vec<u64>,
}

/// The command entries of a tree from the requested index up to `end_index`. Nothing in it is proven.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderPage {
    /// Each with its index and its leaf hash.
    pub orders: Vec<(u64, Hash)>,
    pub end_index: u64,
}

/// Consecutive submissions of a tree that the client knows, from the one that holds the requested entry.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SubmissionRange {
    /// Each with the time in its leaves. No proof covers the signatures.
    pub submissions: Vec<(MissionTime, SignedSubmission)>,
    /// Locates those of their leaves that lie in the tree.
    pub proof: RangeProof,
}

/// Consecutive encoded `Leaf` values, and their proof in a tree that the client knows.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeafRange {
    pub leaves: Vec<Vec<u8>>,
    pub proof: RangeProof,
}

/// Consecutive leaves of one log.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryBatch {
    /// Encoded `Leaf` values.
    pub leaves: Vec<Vec<u8>>,
    pub proof: RangeProof,
    pub tree: CertifiedTree,
    /// Proves that `tree` was the log's root-final anchor. Sent by a validator that lacks the newest anchor.
    pub root_record: Option<Arc<RecordProof>>,
}

/// A validator's own account of its state. Nothing in it is proven.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ValidatorStatus {
    pub log: LogId,
    pub validator: ValidatorId,
    /// Whether it has caught up, and votes and answers.
    pub is_ready: bool,
    pub view: u64,
    pub leader: ValidatorId,
    /// The size of its committed log.
    pub size: u64,
    /// The size of the log's largest anchor in its root head or in a witnessed block.
    pub root_final_size: u64,
    pub root_height: u64,
    /// Since the process started: how often the scrubber found corrupt data, or could not check or repair it.
    pub scrub_error_count: u64,
    /// The size of the newest anchor that the center has certified, final or not.
    pub anchored_size: u64,
    /// Whether it has evidence that the log has forked.
    pub is_forked: bool,
    /// The free space of the file system that holds its data directory.
    pub available_disk_bytes: Option<u64>,
    pub mirrors: Vec<MirrorStatus>,
}

impl ValidatorStatus {
    /// Returns whether it may lack acknowledged entries of an epoch of its center before `log`, or of a log that it mirrors.
    pub fn has_incomplete_epoch(&self) -> bool {
        let is_stored = |log: LogId| {
            log.center == self.log.center || self.mirrors.iter().any(|copy| copy.log == log && copy.is_full_copy())
        };
        self.mirrors.iter().any(|copy| !copy.is_full_copy() && is_stored(copy.log))
    }
}

/// What a validator reports for monitoring only. Nothing in it is proven.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ValidatorDiagnostics {
    /// The wall time since the process started.
    pub uptime_ms: u64,
    /// `None` if no archive is configured.
    pub archive: Option<ArchiveStatus>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ArchiveStatus {
    /// Whether an upload or a check has failed in the last minute, or has been running for longer.
    pub is_failing: bool,
    /// Whether the location is a directory that is not mounted, or that `orbital store init` has not initialized.
    pub lacks_marker: bool,
}

/// A validator's copy of another center's log.
///
/// For the validator's own log it describes the mirror instead: the size that it has confirmed, and for how long it has
/// lacked an anchor that is due. For an earlier epoch of its own center that may be incomplete, it has no `lag_ms`, and `size` is
/// the number of root-final entries that the validator holds. A full copy that may be incomplete has such a status as its
/// second one. So has the validator's own log while another log is not open, or its head does not list its key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct MirrorStatus {
    pub log: LogId,
    /// The copy is complete below this index.
    pub size: u64,
    /// An upper bound on the age of the oldest ground-final entry that the copy lacks, in wall time. `None` for a copy
    /// of the control entries only.
    #[serde(serialize_with = "serialize_known_lag")]
    pub lag_ms: Option<u64>,
}

fn serialize_known_lag<S: serde::Serializer>(lag_ms: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
    Serialize::serialize(&lag_ms.filter(|lag_ms| *lag_ms != MirrorStatus::UNKNOWN_LAG_MS), serializer)
}

impl MirrorStatus {
    /// The `lag_ms` of a copy that has not caught up since its validator started.
    pub const UNKNOWN_LAG_MS: u64 = u64::MAX;

    pub fn is_full_copy(&self) -> bool {
        self.lag_ms.is_some()
    }
}

/// Lists the centers that must hold every log of `center` in full, whether or not `center` is retired.
///
/// Three active centers hold each log, so that an anchor has a second copy while one is down, and a complete log
/// survives the loss of two. An active `center` is one of them.
pub fn list_assigned_mirrors(registry: &Registry, center: NodeId) -> Vec<NodeId> {
    const COPY_COUNT: usize = 3;
    let mirror_count = COPY_COUNT - usize::from(!registry.is_center_retired(center));
    let mut centers = list_mirror_centers(registry, center);
    centers.truncate(if registry.parameters.has_wan { mirror_count } else { 0 });
    centers
}

/// Lists the active centers other than `center`, cyclically from the next number, so [`list_assigned_mirrors`] come first.
/// Each later one holds the control entries, or a full copy from an earlier assignment.
pub fn list_mirror_centers(registry: &Registry, center: NodeId) -> Vec<NodeId> {
    let centers = || registry.list_active_centers();
    centers().filter(|other| *other > center).chain(centers().filter(|other| *other < center)).collect()
}

/// Why a validator did not do what a client asked.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    /// Retry after a delay, starting from the refused sequence number.
    #[error("the validator is overloaded; retry later")]
    Overloaded,
    /// Retry at another validator.
    #[error("the validator is starting, catching up or cut off from its peers")]
    NotReady,
    #[error("the submission skips a sequence number; expected_sequence is {expected_sequence}")]
    SequenceGap { expected_sequence: u64 },
    #[error("the log has a different submission under this sequence number")]
    SequenceConflict,
    /// The submission violates a limit, a role or a signature check, or the request's arguments are invalid.
    #[error("{0}")]
    Invalid(String),
    #[error("the log takes no more entries; current_log is {current_log}")]
    EpochClosed { current_log: LogId },
    #[error("the center has forked and takes no entries until governance replaces its validators")]
    Forked,
    /// The index or size is beyond what the validator has committed, or the log is unknown.
    #[error("the log has no such entry")]
    NotFound,
    #[error("the entry is committed but not certified yet")]
    Pending,
    #[error("the root has anchored the entry, but the validator does not have its data")]
    Unavailable,
    /// Retry at another validator.
    #[error("the validator cannot use its storage: {0}")]
    StorageFailure(String),
    #[error(
        "this principal has too many cancellations at this center that their satellites have not answered, so it cannot log \
         one for satellite {satellite}; cancel as another operator or at another center, or retry after the next passes"
    )]
    CancellationLimit { satellite: NodeId },
}
