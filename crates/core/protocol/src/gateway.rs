//! The messages between a client and a gateway.
//!
//! The gateway answers each [`GatewayRequest`] with one [`GatewayResponse`], in order.

use crate::{
    BlobId, ChainStatus, Hash, LinkReport, LogId, MissionTime, NodeId, PlanStatus, RootSnapshot, RootUpdate,
    SignedGovernance, SignedPlanChange, View, VoteProgress,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::sync::Arc;

/// The largest upload.
pub const MAX_UPLOAD_BYTES: usize = crate::MAX_IMAGE_BYTES as usize;

/// The TCP address at which the gateway of `center` is reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayAddress {
    pub center: NodeId,
    pub address: SocketAddr,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GatewayRequest {
    /// Answered by [`GatewayResponse::Status`].
    GetStatus,
    /// Answered by [`GatewayResponse::Head`]. `known_position` is `BlockHeader::get_position` of the client's head.
    GetHead { known_position: (u32, u64), known_registry_hash: Hash },
    /// Stores a blob durably under its SHA-256 digest. Needs the operator, approver or relay role. Idempotent. Answered by
    /// [`GatewayResponse::BlobStored`].
    UploadBlob(Vec<u8>),
    /// Answered by [`GatewayResponse::Plan`].
    GetPlan,
    /// Answered by [`GatewayResponse::PlanChanges`].
    GetPlanChanges,
    /// Answered by [`GatewayResponse::VoteProgress`].
    GetVoteProgress { log: LogId, index: u64 },
    /// Answered by [`GatewayResponse::PendingOperations`].
    GetPendingOperations,
    /// Answered by [`GatewayResponse::RecoveryReport`].
    GetRecoveryReport,
    /// Answered by [`GatewayResponse::Dictionary`], if the registry names the blob as a dictionary.
    GetDictionary(BlobId),
    /// Answered by [`GatewayResponse::LinkReport`] without its suffixes, which clients of 59c83e23 cannot decode.
    GetLinkReport,
    /// Like [`Self::UploadBlob`]. From a client with the relay role, the blob counts against the share of `uploader`.
    RelayBlob { uploader: crate::PrincipalId, bytes: Vec<u8> },
    /// Answered by [`GatewayResponse::LinkReport`] without `uplink_losses`, which clients of a96668e5 cannot decode.
    GetLinkReportWithStalls,
    /// Precedes the issue of `orders`, and needs format 4. Unless they are drafts, the gateway keeps the uploaded image of
    /// each until that order or its window has ended. Answered by [`GatewayResponse::ExcessOrder`].
    AnnounceOrders { orders: Vec<OrderSummary>, is_draft: bool },
    /// Answered by [`GatewayResponse::LinkReport`].
    GetFullLinkReport,
    /// Answered by [`GatewayResponse::StoredBlobs`].
    FindBlobs(Vec<BlobId>),
    /// Answered by [`GatewayResponse::ProposalStatus`].
    GetProposalStatus { log: LogId, index: u64 },
    /// Answered by [`GatewayResponse::Commands`], with those that an entry without a receipt names.
    FindUnloggedCommands(Vec<crate::CommandId>),
    /// Says that the client is about to approve `commands`, and replaces its announcement with the same `nonce`. Needs format 5,
    /// and the role of an upload. Answered by [`GatewayResponse::Commands`], with the `rivals` in other recent announcements.
    AnnounceApproval { nonce: [u8; 16], commands: Vec<crate::CommandId>, rivals: Vec<crate::CommandId> },
    /// Answered by [`GatewayResponse::Loads`], with the held and announced loads of these satellites.
    ListLoads(Vec<NodeId>),
}

/// What a gateway needs to reserve space for an order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderSummary {
    pub id: crate::CommandId,
    pub satellite: NodeId,
    pub owner: Option<crate::PrincipalId>,
    pub class: crate::CommandClass,
    pub start_time: MissionTime,
    pub start_deadline: MissionTime,
    pub not_after: MissionTime,
    /// The size of the order's encoding.
    pub size: u32,
    pub image: Option<BlobId>,
    /// The order is timed and part of a sequence, so the gate has more space for it.
    pub is_in_sequence: bool,
}

impl OrderSummary {
    pub fn from_command(command: &crate::SignedCommand, registry: &crate::Registry) -> Self {
        Self { is_in_sequence: command.is_in_timed_sequence(registry), ..Self::new(&command.order, registry) }
    }

    pub fn new(order: &crate::CommandOrder, registry: &crate::Registry) -> Self {
        Self {
            id: order.compute_id(),
            satellite: order.satellite,
            owner: order.extensions.owner,
            class: registry.hazard_table.classify_action(&order.action),
            start_time: order.get_start_time(),
            start_deadline: order.get_start_deadline(),
            not_after: order.not_after,
            size: crate::codec::get_encoded_size(order) as u32,
            image: if let crate::CommandAction::SoftwareLoad { image } = order.action { Some(image) } else { None },
            is_in_sequence: false,
        }
    }
}

/// An open software load.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QueuedLoad {
    pub order: OrderSummary,
    /// Whether the gateway can send its image. Otherwise the load is only announced.
    pub is_released: bool,
}

/// A validator tracks this many commands of one submitting principal. Its later ones are deferred until tracked ones end.
pub const MAX_OPEN_COMMANDS_PER_AUTHOR: usize = 32_768;

/// An order that may not be on board in time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[error("command {command} cannot be on board in time: {limit}")]
pub struct ExcessOrder {
    pub command: crate::CommandId,
    pub limit: ExceededLimit,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum ExceededLimit {
    /// It has the planned uplinks between which the order is due.
    #[error(
        "satellite {satellite} cannot store all commands of its operator that are due between the uplinks at {gap_start} and \
         {gap_end}, beside its later ones; spread them out, extend their tolerance, cancel later ones, or book a pass"
    )]
    Satellite { satellite: NodeId, gap_start: MissionTime, gap_end: MissionTime },
    #[error(
        "center {0} delivers at most {MAX_OPEN_COMMANDS_PER_AUTHOR} open commands of one operator; issue it at another center, or \
         when earlier ones have ended"
    )]
    Center(NodeId),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum GatewayResponse {
    Status(GatewayStatus),
    /// `None`: the gateway's head is not newer than the client's.
    Head(Option<Box<RootUpdate>>),
    BlobStored(BlobId),
    Refused(String),
    /// The encoding of the contact plan that the gateway's head names. Check it against the registry.
    Plan(Vec<u8>),
    /// The changes to that plan that are in force. Verify them against the registry.
    PlanChanges(Vec<Arc<SignedPlanChange>>),
    VoteProgress(VoteProgress),
    /// The governance operations that are not final yet.
    PendingOperations(Vec<SignedGovernance>),
    /// An encoded `orbital_root::RecoveryReport`, and the final head at that moment.
    RecoveryReport {
        head: Box<RootSnapshot>,
        report: Vec<u8>,
    },
    /// Check it against the requested digest.
    Dictionary(Vec<u8>),
    /// Tag 10 is reserved: it was a report without the results of passes.
    LinkReport(LinkReport) = 11,
    /// `None`: all of the announced orders fit on board.
    ExcessOrder(Option<ExcessOrder>),
    /// Those of the requested blobs that the gateway holds in full.
    StoredBlobs(Vec<BlobId>),
    ProposalStatus(crate::ProposalStatus),
    Commands(Vec<crate::CommandId>),
    /// Those of one satellite are in the order of their transfer.
    Loads(Vec<QueuedLoad>),
}

/// A gateway's own account of its state. Nothing in it is proven.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct GatewayStatus {
    pub center: NodeId,
    pub time: MissionTime,
    pub root_view: View,
    /// The height of its final head.
    pub root_height: u64,
    /// The satellites toward which its transmitter is up.
    pub satellites_in_contact: Vec<NodeId>,
    /// Commands that it holds and for which it has no terminal outcome.
    pub pending_command_count: u32,
    /// Uplinks, expiries and outcomes that no ledger has confirmed yet.
    pub unlogged_entry_count: u32,
    /// Uplinks, expiries and outcomes that it keeps because they are not proven root-final yet.
    pub unproven_entry_count: u32,
    pub outcome_chains: Vec<ChainStatus>,
    /// Images of its pending commands, or the plan, that it lacks.
    pub missing_blobs: Vec<BlobId>,
    /// The other gateways that it is connected to.
    pub connected_gateways: Vec<NodeId>,
    /// The blocks above its final head, lowest first.
    pub blocks_in_flight: Vec<BlockVotes>,
    /// The greatest height that each satellite has voted for, as far as the gateway has heard since its start.
    pub satellite_last_vote_heights: Vec<(NodeId, u64)>,
    /// How far each satellite's clock was ahead of the gateway's in their last two-way pass since the gateway's start.
    pub satellite_clock_offsets_ms: Vec<(NodeId, i64)>,
    /// Absent in a fleet without a sequencer.
    pub sequencer_leader: Option<NodeId>,
    pub plan: PlanStatus,
    /// It must stay the last field.
    #[serde(flatten)]
    pub warnings: GatewayWarnings,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct GatewayWarnings {
    /// The satellites that it cannot command, because their last transmissions had another version.
    pub version_mismatches: Vec<VersionMismatch>,
    /// The endorsing centers whose shares for its center's newest anchor are overdue.
    pub absent_endorsers: Vec<NodeId>,
    /// The single proposer whose blocks hold its center's anchors without their endorsements.
    pub omitting_proposer: Option<NodeId>,
}

/// Empty lists at the end are omitted, so that a client of a96668e5 decodes the status of a fleet without endorsers.
impl BorshSerialize for GatewayWarnings {
    fn serialize<W: borsh::io::Write>(&self, writer: &mut W) -> borsh::io::Result<()> {
        if *self != Self::default() {
            BorshSerialize::serialize(&self.version_mismatches, writer)?;
        }
        let has_suffix = !self.absent_endorsers.is_empty() || self.omitting_proposer.is_some();
        let suffix = has_suffix.then_some((&self.absent_endorsers, self.omitting_proposer));
        suffix.map_or(Ok(()), |suffix| BorshSerialize::serialize(&suffix, writer))
    }
}

impl BorshDeserialize for GatewayWarnings {
    fn deserialize_reader<R: borsh::io::Read>(reader: &mut R) -> borsh::io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        if bytes.is_empty() {
            return Ok(Self::default());
        }
        let mut rest = bytes.as_slice();
        let version_mismatches = BorshDeserialize::deserialize_reader(&mut rest)?;
        let (absent_endorsers, omitting_proposer) =
            if rest.is_empty() { Default::default() } else { borsh::from_slice(rest)? };
        let warnings = Self { version_mismatches, absent_endorsers, omitting_proposer };
        if crate::codec::encode(&warnings) != bytes {
            return Err(borsh::io::Error::new(borsh::io::ErrorKind::InvalidData, "empty warnings must be omitted"));
        }
        Ok(warnings)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, thiserror::Error)]
#[error("node {peer} has link format version {version} in layer {layer:?}, expected version {expected_version}")]
pub struct VersionMismatch {
    pub peer: NodeId,
    pub layer: LinkLayer,
    pub version: u8,
    pub expected_version: u8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum LinkLayer {
    Frame,
    Message,
}

/// The satellites whose newest vote in the gateway's view is for this height or a greater one. Once the gateway holds
/// a certificate for the block, the count is at least the quorum.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct BlockVotes {
    pub height: u64,
    pub prepare_count: u32,
    pub commit_count: u32,
    pub witness_count: u32,
}
