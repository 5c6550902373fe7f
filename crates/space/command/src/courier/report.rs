//! What satellites sign about their commands, and the proof that a log holds it.

use super::Tag;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::sync::Arc;

/// A statement of a satellite that must reach the logs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Report {
    /// An outcome from a record of format version 1, or of a wiped satellite that has not rejoined.
    Unchained(SignedOutcome),
    Link(SignedLink),
}

/// Names a report among those of its satellite, and sorts in chain order. Unchained outcomes come first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ReportKey {
    /// The incarnation and the sequence number of a link.
    pub position: Option<(u32, u64)>,
    pub time: MissionTime,
    pub tag: Tag,
}

impl Report {
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        match entry {
            Entry::Outcome(signed) => Some(Self::Unchained((**signed).clone())),
            // A proof omits the entry, so the entry must be the one that its recipient derives from the link.
            _ => entry.get_link().cloned().map(Self::Link).filter(|report| report.to_entry() == *entry),
        }
    }

    pub fn to_entry(&self) -> Entry {
        match self {
            Self::Unchained(signed) => Entry::Outcome(Box::new(signed.clone())),
            Self::Link(signed) => signed.clone().into(),
        }
    }

    pub fn get_satellite(&self) -> NodeId {
        match self {
            Self::Unchained(signed) => signed.outcome.satellite,
            Self::Link(signed) => signed.link.satellite,
        }
    }

    pub fn get_link(&self) -> Option<&ChainLink> {
        match self {
            Self::Unchained(_) => None,
            Self::Link(signed) => Some(&signed.link),
        }
    }

    pub fn list_outcomes(&self) -> &[Outcome] {
        match self {
            Self::Unchained(signed) => std::slice::from_ref(&signed.outcome),
            Self::Link(signed) => signed.link.list_outcomes(),
        }
    }

    pub fn is_batch(&self) -> bool {
        self.get_link().is_some_and(|link| matches!(link.event, ChainEvent::Outcomes(_)))
    }

    /// Returns the receipt on which the satellite admitted the commands, if the report holds one.
    pub fn get_receipt(&self) -> Option<&Receipt> {
        self.get_link()?.get_receipt()
    }

    pub fn compute_key(&self) -> ReportKey {
        let (position, time) = match self {
            Self::Unchained(_) => (None, MissionTime::ZERO),
            Self::Link(SignedLink { link, .. }) => (Some((link.incarnation, link.sequence)), link.time),
        };
        ReportKey { position, time, tag: Tag::from_report(self) }
    }
}

/// Where a log holds a report. It omits the report, which the recipient has.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportInclusion {
    pub satellite: NodeId,
    pub key: ReportKey,
    pub leaf_header: LeafHeader,
    pub index: u64,
    pub path: Vec<Hash>,
}

/// Proves that a report is root-final at one center.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReportProof {
    pub record: Arc<RecordProof>,
    pub inclusion: ReportInclusion,
    /// The report is a batch, and this node has the proof from a validator.
    pub is_mergeable: bool,
}

impl ReportProof {
    /// `included` must hold `report`.
    pub fn new(report: &Report, record: Arc<RecordProof>, included: &IncludedLeaf) -> Self {
        let inclusion = ReportInclusion {
            satellite: report.get_satellite(),
            key: report.compute_key(),
            leaf_header: included.leaf.get_header(),
            index: included.index,
            path: included.inclusion.clone(),
        };
        Self { record, inclusion, is_mergeable: report.is_batch() }
    }

    pub fn get_center(&self) -> NodeId {
        self.record.record.checkpoint.log.center
    }

    pub fn get_tag(&self) -> Tag {
        self.inclusion.key.tag.to_proof_tag(self.get_center())
    }

    pub fn verify(&self, verifier: &RootVerifier, report: &Report) -> Result<(), ProofError> {
        let ReportInclusion { leaf_header, index, ref path, .. } = self.inclusion;
        let leaf = Leaf::from_header(leaf_header, report.to_entry());
        IncludedLeaf { leaf, index, inclusion: path.clone() }.verify_root_final(verifier, &self.record)
    }
}

/// Returns at how many centers a report must be root-final, so that no single center can withhold it.
pub fn get_required_center_count(registry: &Registry) -> usize {
    registry.centers.len().min(2)
}
