//! Messages between validators and gateways. Each one verifies on its own, so neither side trusts the other.

use crate::{derive::*, *};
use std::{collections::BTreeMap, sync::Arc};

/// Validators repeat a message on each new connection until the root or an outcome has made it obsolete.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToGateway {
    Anchor(Anchor),
    Evidence(Box<ForkEvidence>),
    Governance(SignedGovernance),
    Command(Box<CommandBundle>),
    /// Entries of gateways that have become root-final. It is sent once: a gateway that misses it logs them again.
    FinalEntries {
        record: Arc<RecordProof>,
        leaves: Vec<IncludedLeaf>,
    },
    PlanChange(Arc<SignedPlanChange>),
    /// The answer to [`FromGateway::Claims`].
    Resolution(Resolution),
    /// For the center's own gateway, if its head has an older registry. Without a WAN it would otherwise judge commands and
    /// operations under that registry until its next pass.
    Head(Box<RootUpdate>),
    /// The validator has caught up with its peers, and each of its open cancellations has
    /// preceded this message on the connection.
    CancellationsRepeated,
    /// They precede a [`Self::Head`] that lists them. It needs format 4.
    HeadChunks(Vec<StateChunk>),
    Endorser(FromEndorser),
    /// An anchor certificate that the validator was shown is a prefix of the root's anchor. It needs format 5.
    MatchingAnchor(Checkpoint),
}

impl ToGateway {
    /// Larger than any anchor, bundle, evidence or governance operation that fits in a ledger entry.
    pub const MAX_BYTES: usize = 1 << 20;
}

/// A leaf with its path to a checkpoint that the context names.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IncludedLeaf {
    pub leaf: Leaf,
    pub index: u64,
    pub inclusion: Vec<Hash>,
}

impl IncludedLeaf {
    pub fn into_bundle(self, finality: CommandFinality) -> CommandBundle {
        CommandBundle { leaf: self.leaf, index: self.index, inclusion: self.inclusion, finality }
    }

    pub fn verify_root_final(&self, verifier: &RootVerifier, proof: &RecordProof) -> Result<(), ProofError> {
        proof.record.checkpoint.verify_inclusion(self.leaf.compute_hash(), self.index, &self.inclusion)?;
        proof.verify(verifier)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FromGateway {
    /// Sent on connection and for each new final head. A validator that lacks its base fetches the head instead.
    Head(Box<RootUpdate>),
    /// Evidence about the validator's center that is not final yet.
    Evidence(Box<ForkEvidence>),
    /// A pending anchor certificate or a command's receipt of the validator's center, to compare with its own log.
    Certificate(CheckpointCertificate),
    /// An operation from any center that revokes a principal and is not final yet.
    Revocation(SignedGovernance),
    /// Sent on connection: where the gateway reaches each validator, by center and number. It is only a hint.
    ValidatorAddresses(Vec<(NodeId, ValidatorId, std::net::SocketAddr)>),
    /// The gateway has refused or dropped a command, and asks for all open ones again.
    RepeatCommands,
    /// Anchors beyond the final head that witness votes have made root-final. They follow the head that knows their logs.
    Witnessed(Vec<RootAnchor>),
    /// A log of any center is disputed. Every validator that holds, mirrors or has endorsed it answers, even if the log is closed.
    Claims(ResolutionRequest),
    /// Requests the terminal outcomes of these commands, each with its target, as [`ToGateway::FinalEntries`]. Earlier
    /// releases cannot decode it, so it goes only to the gateway's own center.
    FindOutcomes(Vec<(NodeId, CommandId)>),
    /// For the validators of an endorsing center.
    Endorser(ToEndorser),
}

impl FromGateway {
    /// A validator ignores further commands in one [`Self::FindOutcomes`].
    pub const MAX_OUTCOME_REQUEST_COUNT: usize = 64;
}

/// A gateway's unproven account of one satellite's outcome chain. Defects count for 7 days.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ChainStatus {
    pub satellite: NodeId,
    /// Links that the satellite has signed, that are not proven root-final, and that this gateway lacks.
    pub missing_link_count: u64,
    /// Sequence numbers that the satellite has used more than once.
    pub branch_count: u64,
    /// Incarnations that have ended, possibly with links that were never sent.
    pub lost_disk_count: u64,
    /// Links that the satellite keeps because it has no proof of their root finality yet.
    pub unproven_link_count: u64,
    /// When the newest link or head arrived.
    pub last_heard_at: MissionTime,
    /// How far the satellite's clock was ahead of the gateway's at the last logged head.
    pub clock_offset_ms: Option<i64>,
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
    /// Whether a final head or a witnessed block holds the entry.
    pub is_final: bool,
    pub prepare_voters: Vec<NodeId>,
    pub commit_voters: Vec<NodeId>,
    /// Those whose votes count for a block in which an anchor with the entry is endorsed.
    pub witness_voters: Vec<NodeId>,
    /// Whether satellites can cast witness votes in the gateway's view, and the entry is or can soon be endorsed.
    pub has_witness_votes: bool,
    /// Satellites that have not voted for a long time, and centers that the WAN does not reach.
    pub silent_nodes: Vec<NodeId>,
    /// A client adds it from a further request, for an entry that no block holds.
    #[borsh(skip)]
    #[serde(skip)]
    pub proposal: ProposalStatus,
}

/// A gateway's unproven account of what an entry that no block holds waits for.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProposalStatus {
    /// Whether the gateway has an anchor with the entry, so that a block needs nothing more of its center.
    pub is_anchored: bool,
    /// Set while a block changes the committee. No further anchor is proposed until that is final.
    pub committee_change: Option<CommitteeChangeVotes>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitteeChangeVotes {
    pub is_prepared: bool,
    /// Those of the commit phase if `is_prepared`, and otherwise of the prepare phase.
    pub voters: Vec<NodeId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum PassResult {
    /// The satellite answered the gateway.
    Heard,
    /// The gateway ran throughout the pass, and the satellite did not answer.
    Missed,
    /// The gateway has no record of an answer, and did not run throughout the pass.
    GatewayDown,
}

/// What became of one planned two-way pass over a gateway's station.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PassObservation {
    pub satellite: NodeId,
    pub start: MissionTime,
    pub end: MissionTime,
    pub result: PassResult,
}

/// A gateway's unproven account of its recent passes.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LinkReport {
    /// The planned passes that have ended or been heard, ordered by their ends.
    pub passes: Vec<PassObservation>,
    /// When each satellite last answered, in a planned pass or not.
    pub last_heard_at: BTreeMap<NodeId, MissionTime>,
    /// The satellites whose votes it has lacked for a long time.
    pub non_voting_satellites: Vec<NodeId>,
    /// The other gateways that it is connected to.
    pub connected_gateways: Vec<NodeId>,
    /// For each target and image whose transfer it has taken part in, the bytes that it had not sent in the last pass.
    pub unsent_image_bytes: Vec<(NodeId, BlobId, u32)>,
    /// The commands that a limit keeps from their gates, or whose predecessor's record may be lost.
    pub stalled_commands: Vec<(CommandId, StallCause)>,
    /// The satellites' rejoin requests that are not final yet.
    pub pending_rejoins: Vec<RejoinRequest>,
    /// Per satellite, since the gateway's start.
    pub uplink_losses: BTreeMap<NodeId, FrameLoss>,
    /// Per satellite, the bytes of the cancellations that it has not signed for. They precede each of its commands.
    pub cancellation_bytes: BTreeMap<NodeId, u32>,
}

/// The recent data frames that one node has sent to another in two-way passes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FrameLoss {
    pub sent_count: u16,
    /// Those of them that repeated a lost frame.
    pub repeated_count: u16,
}

impl FrameLoss {
    /// Both counts are halved at this `sent_count`, which is about two full passes.
    const MAX_SENT_COUNT: u16 = 2048;

    pub fn record_frame(&mut self, is_repeated: bool) {
        if self.sent_count >= Self::MAX_SENT_COUNT {
            *self = Self { sent_count: self.sent_count / 2, repeated_count: self.repeated_count / 2 };
        }
        self.sent_count += 1;
        self.repeated_count += u16::from(is_repeated);
    }
}

/// Empty suffixes are omitted. Release a96668e5 decodes only the first, and release 59c83e23 neither.
impl BorshSerialize for LinkReport {
    fn serialize<W: borsh::io::Write>(&self, writer: &mut W) -> borsh::io::Result<()> {
        let Self { passes, last_heard_at, non_voting_satellites, connected_gateways, unsent_image_bytes, .. } = self;
        let fields = (passes, last_heard_at, non_voting_satellites, connected_gateways, unsent_image_bytes);
        BorshSerialize::serialize(&fields, writer)?;
        let has_second_suffix = !self.uplink_losses.is_empty() || !self.cancellation_bytes.is_empty();
        if has_second_suffix || !self.stalled_commands.is_empty() || !self.pending_rejoins.is_empty() {
            BorshSerialize::serialize(&(&self.stalled_commands, &self.pending_rejoins), writer)?;
        }
        if has_second_suffix {
            BorshSerialize::serialize(&(&self.uplink_losses, &self.cancellation_bytes), writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for LinkReport {
    fn deserialize_reader<R: borsh::io::Read>(reader: &mut R) -> borsh::io::Result<Self> {
        let (passes, last_heard_at, non_voting_satellites, connected_gateways, unsent_image_bytes) =
            BorshDeserialize::deserialize_reader(reader)?;
        let mut suffix = Vec::new();
        reader.read_to_end(&mut suffix)?;
        let suffix = &mut suffix.as_slice();
        let (stalled_commands, pending_rejoins) =
            if suffix.is_empty() { Default::default() } else { BorshDeserialize::deserialize(suffix)? };
        let (uplink_losses, cancellation_bytes) =
            if suffix.is_empty() { Default::default() } else { borsh::from_slice(suffix)? };
        Ok(Self {
            passes,
            last_heard_at,
            non_voting_satellites,
            connected_gateways,
            unsent_image_bytes,
            stalled_commands,
            pending_rejoins,
            uplink_losses,
            cancellation_bytes,
        })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum StallCause {
    /// The target has listed the command in two passes, and has signed nothing about it.
    NotAdmitted,
    /// The operator's share of the gateway's store is full.
    GatewayFull,
    /// After each of two uplinks, the target has neither listed the command nor signed anything about it.
    NotStored,
    /// The target has no space for the image of this load, whose transfer cannot wait until another load has run.
    ImageNotStored,
    /// The target has started from an old disk since the predecessor ended, and that outcome has a replaced key.
    PredecessorUnverifiable,
    /// One of [`LinkReport::pending_rejoins`] voids the command. A client derives this cause.
    RejoinPending,
    /// The command would start a cancelled one on board, and the target has not signed for that cancellation.
    CancellationPending,
}

impl StallCause {
    /// Returns whether the stall precedes the command's admission, and ends once capacity is free.
    pub fn is_capacity_limit(self) -> bool {
        matches!(self, Self::NotAdmitted | Self::GatewayFull | Self::NotStored)
    }
}

impl LinkReport {
    /// How long a gateway keeps the result of a pass.
    pub const PERIOD_MS: u64 = 3 * 86_400_000;
    /// One antenna serves at most 480 passes of 8 minutes in that period.
    pub const MAX_PASS_COUNT: usize = 1024;
    pub const MAX_STALLED_COUNT: usize = 4096;
}
