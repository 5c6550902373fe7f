//! What couriers send each other.

use super::abridged_links::AbridgedLink;
use super::barrier::Barrier;
use super::head_proofs::AnchorName;
use super::merged_proofs::LinkLocation;
use super::prerequisites::PrerequisiteReport;
use super::report::{Report, ReportInclusion};
use super::sequence_tags::SequenceMask;
use crate::Chunk;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{codec::hash_value, *};
use std::collections::BTreeSet;
use std::sync::Arc;

const MINUTE_MS: u64 = 60_000;

/// A 64-bit name of a bundle, a cancellation, a report or a proof. A collision could only delay a delivery.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Tag(pub u64);

/// Its order differs between runs, so no message may depend on that.
pub type TagSet = foldhash::HashSet<Tag>;

impl Tag {
    /// Covers the target, so that an outcome which another satellite signs for `command` cannot yield this tag.
    pub fn from_command(satellite: NodeId, command: CommandId) -> Self {
        Self::from_hash(hash_value("orbital/1/command-tag", &(satellite, command)))
    }

    pub fn from_order(order: &CommandOrder) -> Self {
        Self::from_command(order.satellite, order.compute_id())
    }

    /// Names the copies of `order` whose valid signatures are those of `signers`.
    pub fn from_signers(order: &CommandOrder, signers: &BTreeSet<PrincipalId>) -> Self {
        Self::from_hash(hash_value("orbital/1/copy-tag", &(order.compute_id(), signers)))
    }

    pub fn from_report(report: &Report) -> Self {
        Self::from_hash(match report {
            // Format version 1 had one outcome per command and kind.
            Report::Unchained(SignedOutcome { outcome, .. }) => {
                hash_value("orbital/1/outcome-tag", &(outcome.satellite, outcome.command, outcome.kind))
            }
            Report::Link(_) => hash_value("orbital/1/report-tag", report),
        })
    }

    /// Names a replacement or a selection in a briefing. It differs from the tag of its order, which would read as cancelled.
    pub fn from_decision(decision: CommandId) -> Self {
        Self::from_hash(decision)
    }

    /// The tag with which a node lists an item and asks for its proof: a report's root finality, or a cancellation's receipt.
    pub fn to_request_tag(self) -> Self {
        Self(!self.0)
    }

    /// For a report's tag: the tag of a proof that the report is root-final at `center`.
    pub fn to_proof_tag(self, center: NodeId) -> Self {
        Self(self.0 ^ u64::from(center.0))
    }

    pub(super) fn from_hash(hash: Hash) -> Self {
        Self(u64::from_le_bytes(std::array::from_fn(|index| hash.0[index])))
    }
}

/// A report with the time for which its recipient forwards it. No clock but the recipient's measures that time.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForwardedReport {
    pub report: Report,
    pub lifetime_minutes: u16,
}

impl ForwardedReport {
    pub fn new(report: Report, lifetime_ms: u64) -> Self {
        Self { report, lifetime_minutes: (lifetime_ms / MINUTE_MS).try_into().unwrap_or(u16::MAX) }
    }

    pub fn get_lifetime_ms(&self) -> u64 {
        u64::from(self.lifetime_minutes) * MINUTE_MS
    }
}

/// Every message but an inventory, its scope, a list of requests, a manifest or a rebased one verifies on its own.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CourierMessage {
    /// Opens a session: what the sender does not need, and its requests for proofs. `is_starting` asks for
    /// [`Self::ReturnedOutcomes`].
    Inventory {
        tags: Vec<Tag>,
        is_starting: bool,
    },
    /// Replaces the list of blobs that the sender needs, each with the number of chunks that it lacks. On the WAN, a
    /// number of 0 offers an upload. From a satellite, it reports an urgent image for which that has no space.
    BlobRequests(Vec<(BlobId, u32)>),
    /// The recipient's own outcomes that its inventory lacked.
    ReturnedOutcomes(Vec<ForwardedReport>),
    Reports(Vec<ForwardedReport>),
    /// Commands that share one finality proof.
    Bundles {
        finality: CommandFinality,
        leaves: Vec<IncludedLeaf>,
    },
    Chunk {
        blob: BlobId,
        index: u32,
        chunk: Arc<Chunk>,
    },
    /// A satellite sends this to a gateway once in each two-way pass.
    ChainHead(SignedChainHead),
    /// Proves that reports which the recipient holds are root-final in one log.
    Proofs {
        record: Arc<RecordProof>,
        inclusions: Vec<ReportInclusion>,
    },
    /// See [`PrincipalKeyHistory::add_operation`].
    KeyOperations(Vec<SignedGovernance>),
    /// The tags of all cancellations that the sender stores for `target`. It follows those that the recipient lacked. This
    /// and the later messages need format 4.
    Manifest {
        target: NodeId,
        tags: Vec<Tag>,
    },
    /// The recipient discards `payload` unless it has the cancellations of all `barriers`.
    Guarded {
        barriers: Vec<Barrier>,
        payload: Payload,
    },
    /// Like [`Self::Bundles`], for commands of one sequence.
    Sequence {
        finality: CommandFinality,
        commands: PackedCommands,
    },
    /// Precedes a satellite's inventory: the other satellites whose data it may hold. That inventory then lists every report that
    /// the satellite would offer, so a gateway can answer it without reading the whole fleet's data.
    Scope(Vec<NodeId>),
    /// Like [`Self::Proofs`], for links of the recipient. `hashes` are their [merged](orbital_merkle::merge_inclusion_proofs) paths.
    MergedProofs {
        record: Arc<RecordProof>,
        links: Vec<LinkLocation>,
        hashes: Vec<Hash>,
    },
    /// Like [`Self::Inventory`], with the tags of sequences in `masks`.
    SequenceInventory {
        tags: Vec<Tag>,
        masks: Vec<SequenceMask>,
        is_starting: bool,
    },
    AbridgedLink(Box<AbridgedLink>),
    /// Like [`Self::Bundles`], with paths to an anchor in a head of the recipient.
    RebasedBundles {
        anchor: AnchorName,
        leaves: Vec<IncludedLeaf>,
    },
    /// Like [`Self::MergedProofs`], with paths to an anchor in the recipient's final head.
    RebasedProofs {
        anchor: AnchorName,
        links: Vec<LinkLocation>,
        hashes: Vec<Hash>,
    },
    /// The sender lacked the anchor of a rebased message, and needs all such messages of this session with their own heads.
    AnchorUnknown,
    /// Outcomes of other satellites that decide commands of `target`.
    Prerequisites {
        target: NodeId,
        reports: Vec<PrerequisiteReport>,
    },
}

/// The messages that can start a command.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Payload {
    ReturnedOutcomes(Vec<ForwardedReport>),
    Reports(Vec<ForwardedReport>),
    Bundles { finality: CommandFinality, leaves: Vec<IncludedLeaf> },
    Chunk { blob: BlobId, index: u32, chunk: Arc<Chunk> },
    Sequence { finality: CommandFinality, commands: PackedCommands },
    RebasedBundles { anchor: AnchorName, leaves: Vec<IncludedLeaf> },
    Prerequisites { target: NodeId, reports: Vec<PrerequisiteReport> },
}

impl From<Payload> for CourierMessage {
    fn from(payload: Payload) -> Self {
        match payload {
            Payload::ReturnedOutcomes(outcomes) => Self::ReturnedOutcomes(outcomes),
            Payload::Reports(reports) => Self::Reports(reports),
            Payload::Bundles { finality, leaves } => Self::Bundles { finality, leaves },
            Payload::Chunk { blob, index, chunk } => Self::Chunk { blob, index, chunk },
            Payload::RebasedBundles { anchor, leaves } => Self::RebasedBundles { anchor, leaves },
            Payload::Prerequisites { target, reports } => Self::Prerequisites { target, reports },
            Payload::Sequence { finality, commands } => Self::Sequence { finality, commands },
        }
    }
}

impl CourierMessage {
    /// All of `bundles` must be proven by the finality proof of the first. Returns `None` if there are none.
    pub fn from_bundles<'a>(bundles: impl IntoIterator<Item = &'a CommandBundle>) -> Option<Self> {
        Payload::from_bundles(bundles).map(Self::from)
    }

    pub fn has_chunk(&self) -> bool {
        matches!(self, Self::Chunk { .. } | Self::Guarded { payload: Payload::Chunk { .. }, .. })
    }
}

impl Payload {
    pub(super) fn from_bundles<'a>(bundles: impl IntoIterator<Item = &'a CommandBundle>) -> Option<Self> {
        let mut bundles = bundles.into_iter().peekable();
        let finality = bundles.peek()?.finality.clone();
        let leaves = Vec::from_iter(bundles.map(CommandBundle::to_included_leaf));
        Some(match PackedCommands::pack_leaves(finality.get_checkpoint().size, &leaves) {
            Some(commands) => Self::Sequence { finality, commands },
            None => Self::Bundles { finality, leaves },
        })
    }
}
