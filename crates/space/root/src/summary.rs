//! What a node tells a peer about its holdings, and what it believes about the peer's.

use crate::{
    Complaint, Item, Message, Position, Proposer, ReportVersion, SignedReport,
    anchor_transfer::{AnchorRanges, LogKnowledge},
    block::{BlockKey, get_block_key},
    chunk_transfer::OutgoingTransfer,
    item::ItemKey,
    message_transfer::OutgoingParts,
    votes::{PHASE_COUNT, get_vote_position},
};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// An honest summary of 1,000 satellites with a full window has about 40 kB, and 16 kB of anchor ranges.
pub(crate) const MAX_SUMMARY_BYTES: usize = 64 * 1024;
/// Bounds the memory that the bitmaps of one summary expand to.
const MAX_SIGNER_ENTRY_COUNT: usize = 32 * 1024;

/// Opens every session. It is unsigned: a peer that lies in it only misses data.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// Whether the sender has no summary of the receiver.
    pub(crate) needs_reply: bool,
    pub(crate) progress: Progress,
    /// The committee changes that the sender has verified. They may lead beyond its final head.
    pub(crate) handover_count: u32,
    pub(crate) blocks: Vec<BlockKey>,
    pub(crate) votes: Vec<VoteHeights>,
    pub(crate) complaints: Vec<(Complaint, Bitmap)>,
    pub(crate) reporters: Option<Bitmap>,
    pub(crate) heartbeats: Vec<(Proposer, MissionTime)>,
    /// The size of each active log in the sender's tip.
    pub(crate) log_sizes: Vec<(LogId, u64)>,
    pub(crate) anchor_ranges: Vec<(LogId, AnchorRanges)>,
    pub(crate) items: Vec<ItemKey>,
    /// The receiver's newest signatures that the sender knows. They reveal a rolled-back disk.
    pub(crate) receiver_votes: Vec<Vote>,
    pub(crate) receiver_report: Option<SignedReport>,
    pub(crate) extension: SummaryExtension,
    /// The signer of each index of the bitmaps. If it is empty, as always before format 5, the index is the [`NodeId`].
    pub(crate) signer_table: Vec<NodeId>,
    /// Format 3 has two empty lists here.
    pub(crate) reserved: [u8; 8],
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum SummaryExtension {
    #[default]
    None,
    /// Tag 1 is reserved.
    Witness(WitnessHoldings) = 2,
    /// The sender holds signatures of [`Readiness`], which exist from format 4 on.
    Readiness { signers: Vec<(ReadinessSubject, Bitmap)>, witness: Option<WitnessHoldings> },
}

/// What a sender holds whose committee has witness votes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct WitnessHoldings {
    /// The highest block with a witness certificate.
    pub witnessed: Position,
    pub report_versions: Vec<(NodeId, ReportVersion)>,
    pub denials: Vec<(LogId, Bitmap)>,
}

/// How far a node has come.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    pub committee_epoch: u32,
    pub view: View,
    pub registry_hash: Hash,
    pub head: Position,
    pub certified: Position,
    pub tip: Position,
    /// Whether the node holds an equivocation proof for `view`.
    pub has_equivocation: bool,
}

/// The votes of one phase and view.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteHeights {
    pub phase: Phase,
    pub view: View,
    pub voters: Bitmap,
    /// The height of each vote above the sender's final head.
    pub offsets: Vec<u16>,
}

pub(crate) fn create_signer_bitmap(signers: impl DoubleEndedIterator<Item = NodeId> + Clone) -> Bitmap {
    let bit_count = signers.clone().next_back().map_or(0, |signer| usize::from(signer.0) + 1);
    Bitmap::from_indexes(bit_count, signers.map(|signer| usize::from(signer.0)))
}

impl Summary {
    fn list_signers<'a>(&'a self, bitmap: &'a Bitmap) -> impl Iterator<Item = NodeId> + 'a {
        bitmap.list_indexes().map_while(|index| match self.signer_table.is_empty() {
            true => u16::try_from(index).ok().map(NodeId),
            false => self.signer_table.get(index).copied(),
        })
    }
}

/// A peer's summary, plus what has been sent to it or received from it since.
#[derive(Clone, Default)]
pub(crate) struct Knowledge {
    pub progress: Progress,
    pub handover_count: u32,
    /// The chunks that the peer needs for the head that `progress` already records.
    pub transfer: Option<OutgoingTransfer>,
    /// The unsent parts of the last message, which this already records.
    pub parts: Option<OutgoingParts>,
    pub blocks: BTreeSet<BlockKey>,
    /// By [`NodeId`] and [`Phase`]. Every poll compares all votes, so this is no map.
    votes: Vec<[Position; PHASE_COUNT]>,
    /// The replica's count of received votes at which the peer lacked none that it could use.
    pub drained_vote_count: Option<u64>,
    pub complaints: BTreeSet<(Complaint, NodeId)>,
    pub reporters: BTreeSet<NodeId>,
    pub heartbeats: BTreeMap<Proposer, MissionTime>,
    pub logs: BTreeMap<LogId, LogKnowledge>,
    pub items: BTreeSet<ItemKey>,
    pub witnessed: Position,
    pub report_versions: BTreeMap<NodeId, ReportVersion>,
    pub denials: BTreeSet<(LogId, NodeId)>,
    pub readiness: BTreeSet<(ReadinessSubject, NodeId)>,
}

impl From<&Summary> for Knowledge {
    fn from(summary: &Summary) -> Self {
        let head_height = summary.progress.head.height;
        let list_signers = |bitmap| summary.list_signers(bitmap);
        let votes = summary.votes.iter().flat_map(|group| {
            list_signers(&group.voters).zip(&group.offsets).map(move |(voter, &offset)| {
                (group.phase, voter, Position { view: group.view, height: head_height.saturating_add(offset.into()) })
            })
        });
        let complaints = (summary.complaints.iter())
            .flat_map(|(complaint, signers)| list_signers(signers).map(|signer| (*complaint, signer)));
        let mut knowledge = Self {
            progress: summary.progress,
            handover_count: summary.handover_count,
            blocks: summary.blocks.iter().copied().collect(),
            complaints: complaints.take(MAX_SIGNER_ENTRY_COUNT).collect(),
            reporters: summary.reporters.iter().flat_map(list_signers).take(MAX_SIGNER_ENTRY_COUNT).collect(),
            heartbeats: summary.heartbeats.iter().copied().collect(),
            items: summary.items.iter().copied().collect(),
            ..Self::default()
        };
        if let SummaryExtension::Readiness { signers, .. } = &summary.extension {
            let signers = signers.iter().flat_map(|(subject, signers)| list_signers(signers).map(|id| (*subject, id)));
            knowledge.readiness = signers.take(MAX_SIGNER_ENTRY_COUNT).collect();
        }
        if let SummaryExtension::Witness(witness) | SummaryExtension::Readiness { witness: Some(witness), .. } =
            &summary.extension
        {
            let WitnessHoldings { witnessed, report_versions, denials } = witness;
            let denials = denials.iter().flat_map(|(log, signers)| list_signers(signers).map(|signer| (*log, signer)));
            knowledge.witnessed = *witnessed;
            knowledge.report_versions = report_versions.iter().copied().collect();
            knowledge.denials = denials.take(MAX_SIGNER_ENTRY_COUNT).collect();
        }
        votes.for_each(|(phase, voter, position)| knowledge.record_vote(phase, voter, position));
        for (log, size) in &summary.log_sizes {
            knowledge.logs.entry(*log).or_default().record_tip_size(*size);
        }
        for (log, ranges) in &summary.anchor_ranges {
            knowledge.logs.entry(*log).or_default().record_ranges(ranges);
        }
        knowledge
    }
}

impl Knowledge {
    pub fn has_block(&self, id: &BlockId) -> bool {
        self.blocks.contains(&get_block_key(&id.hash))
    }

    /// Records the ancestors of a block that the peer has, from the highest down.
    pub fn record_chain(&mut self, ancestors: impl Iterator<Item = BlockKey>) {
        for key in ancestors {
            if !self.blocks.insert(key) {
                break;
            }
        }
    }

    /// Forgets the blocks other than `kept_blocks`.
    pub fn retain_blocks(&mut self, kept_blocks: impl Iterator<Item = BlockKey>) {
        self.blocks = kept_blocks.filter(|key| self.blocks.contains(key)).collect();
    }

    pub fn has_vote(&self, vote: &Vote) -> bool {
        self.votes
            .get(usize::from(vote.voter.0))
            .is_some_and(|known| known[vote.statement.phase as usize] >= get_vote_position(vote))
    }

    /// Records that the peer has the final head that `own` describes.
    pub fn record_head(&mut self, own: &Progress) {
        if own.committee_epoch > self.progress.committee_epoch {
            *self = Self {
                progress: Progress { committee_epoch: own.committee_epoch, ..Progress::default() },
                ..Self::default()
            };
        }
        if own.committee_epoch == self.progress.committee_epoch && own.head >= self.progress.head {
            self.progress.registry_hash = own.registry_hash;
            self.progress.head = own.head;
            self.record_certified(own.head);
        }
    }

    pub fn record_certified(&mut self, block: Position) {
        self.progress.certified = self.progress.certified.max(block);
        self.record_view(block.view);
    }

    pub fn record_view(&mut self, view: View) {
        if view > self.progress.view {
            self.progress.view = view;
            self.progress.has_equivocation = false;
            self.reporters.clear();
        }
    }

    /// Records that the peer has the content of `message`. The callers record final heads and prepare certificates.
    pub fn record_message(&mut self, message: &Message) {
        match message {
            Message::Certificate(certificate) if certificate.phase == Phase::Witness => {
                self.witnessed = self.witnessed.max(Position { view: certificate.view, height: certificate.height });
            }
            Message::Summary(_)
            | Message::Jump(_)
            | Message::PackedBlock(_)
            | Message::PackedCertificate(_)
            | Message::Chunk(_)
            | Message::ChunkRequest(_)
            | Message::PartList(_)
            | Message::Part(_)
            | Message::PartRequest(_)
            | Message::Certificate(_) => {}
            Message::LockReport(signed) => self.report_versions.extend([(signed.signer, signed.report.version)]),
            Message::PlainDenial(signed) => self.denials.extend([(signed.denial.log, signed.signer)]),
            Message::Denial(signed) => self.denials.extend([(signed.log, signed.signer)]),
            Message::Readiness(batch) => {
                self.readiness.extend(batch.signatures.iter().map(|signature| (batch.readiness.subject, signature.0)));
            }
            Message::Handover(handover) => self.handover_count = self.handover_count.max(handover.get_next_epoch()),
            Message::View(certificate) => self.record_view(certificate.complaint.target),
            Message::Block(signed) => {
                self.drained_vote_count = None;
                self.blocks.insert(get_block_key(&signed.block.compute_id().hash));
                self.items.extend(signed.block.items.iter().filter_map(Item::compute_key));
                for checkpoint in
                    signed.block.items.iter().flat_map(Item::list_applied_anchors).map(Anchor::get_checkpoint)
                {
                    self.logs.entry(checkpoint.log).or_default().record_tip_size(checkpoint.size);
                }
            }
            Message::Votes(votes) => {
                votes
                    .iter()
                    .for_each(|vote| self.record_vote(vote.statement.phase, vote.voter, get_vote_position(vote)));
            }
            Message::Complaints(batch) => {
                self.complaints.extend(batch.signatures.iter().map(|signature| (batch.complaint, signature.0)));
            }
            Message::Reports(reports) => self.reporters.extend(reports.iter().map(|report| report.signer)),
            Message::Equivocation(_) => self.progress.has_equivocation = true,
            Message::Heartbeat(signed) => {
                let known = self.heartbeats.entry(signed.heartbeat.source).or_default();
                *known = signed.heartbeat.time.max(*known);
            }
            Message::Item(item) => self.record_item(item),
        }
    }

    fn record_vote(&mut self, phase: Phase, voter: NodeId, position: Position) {
        if voter.is_satellite() {
            let index = usize::from(voter.0);
            self.votes.resize(self.votes.len().max(index + 1), Default::default());
            let known = &mut self.votes[index][phase as usize];
            *known = position.max(*known);
        }
    }

    fn record_item(&mut self, item: &Item) {
        if let Item::Anchor(anchor) = item {
            self.logs.entry(anchor.get_checkpoint().log).or_default().record_anchor(anchor);
        }
        self.items.extend(item.compute_key());
    }
}
