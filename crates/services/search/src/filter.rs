//! What a query selects, and what the index keeps of each entry.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{CommandAction, Entry, Hash, Leaf, MissionTime, NodeId, PrincipalId};
use serde::Deserialize;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum EntryKind {
    Telemetry,
    CommandRecord,
    OperatorAction,
    Command,
    Delivery,
    Outcome,
    Governance,
    Closing,
    ChainLink,
    ChainHead,
    PlanChange,
    Attachment,
}

/// An entry matches if it satisfies every field that is set.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Filter {
    pub kind: Option<EntryKind>,
    pub satellite: Option<NodeId>,
    pub client: Option<PrincipalId>,
    /// Inclusive.
    #[serde(rename = "from_ms")]
    pub from_time: Option<MissionTime>,
    /// Exclusive.
    #[serde(rename = "to_ms")]
    pub to_time: Option<MissionTime>,
    /// The SHA-256 digest of a telemetry or command packet.
    pub packet_digest: Option<Hash>,
}

impl Filter {
    /// The index compares 40 bits of a digest, so check each leaf that it finds with this.
    pub fn matches_leaf(&self, leaf: &Leaf) -> bool {
        self.matches_row(&Row::from_leaf(leaf))
            && self.packet_digest.is_none_or(|digest| compute_packet_digest(&leaf.entry) == Some(digest))
    }

    pub(crate) fn matches_row(&self, row: &Row) -> bool {
        self.matches_key(&row.key)
            && self.overlaps_times(row.time, row.time)
            && self.get_fingerprint().is_none_or(|fingerprint| row.fingerprint == Some(fingerprint))
    }

    pub(crate) fn matches_key(&self, key: &Key) -> bool {
        self.kind.is_none_or(|kind| kind == key.kind)
            && self.satellite.is_none_or(|satellite| Some(satellite) == key.satellite)
            && self.client.is_none_or(|client| client == key.client)
    }

    pub(crate) fn overlaps_times(&self, first_time: MissionTime, last_time: MissionTime) -> bool {
        self.from_time.is_none_or(|time| last_time >= time) && self.to_time.is_none_or(|time| first_time < time)
    }

    pub(crate) fn get_fingerprint(&self) -> Option<Fingerprint> {
        self.packet_digest.map(Fingerprint::from_digest)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Key {
    pub kind: EntryKind,
    pub satellite: Option<NodeId>,
    pub client: PrincipalId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Fingerprint {
    pub bucket: u8,
    pub tag: u32,
}

impl Fingerprint {
    fn from_digest(Hash([bucket, tag @ ..]): Hash) -> Self {
        Self { bucket, tag: u32::from_le_bytes([tag[0], tag[1], tag[2], tag[3]]) }
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Row {
    pub key: Key,
    pub time: MissionTime,
    pub fingerprint: Option<Fingerprint>,
}

impl Row {
    pub fn from_leaf(leaf: &Leaf) -> Self {
        let (kind, satellite) = match &leaf.entry {
            Entry::Telemetry { satellite, .. } => (EntryKind::Telemetry, Some(*satellite)),
            Entry::CommandRecord { satellite, .. } => (EntryKind::CommandRecord, Some(*satellite)),
            Entry::OperatorAction { .. } => (EntryKind::OperatorAction, None),
            Entry::Command(command) => (EntryKind::Command, Some(command.order.satellite)),
            Entry::Delivery(_) => (EntryKind::Delivery, None),
            Entry::Outcome(signed) => (EntryKind::Outcome, Some(signed.outcome.satellite)),
            Entry::Governance(_) => (EntryKind::Governance, None),
            Entry::PlanChange(_) => (EntryKind::PlanChange, None),
            Entry::Attachment { .. } => (EntryKind::Attachment, None),
            Entry::Closing => (EntryKind::Closing, None),
            Entry::ChainedOutcome(signed) => (EntryKind::Outcome, Some(signed.link.satellite)),
            Entry::ChainLink(signed) => (EntryKind::ChainLink, Some(signed.link.satellite)),
            Entry::ChainHead(received) => (EntryKind::ChainHead, Some(received.signed.head.satellite)),
        };
        let fingerprint = compute_packet_digest(&leaf.entry).map(Fingerprint::from_digest);
        Self { key: Key { kind, satellite, client: leaf.client }, time: leaf.time, fingerprint }
    }
}

/// Returns the digest that [`Filter::packet_digest`] selects.
pub fn compute_packet_digest(entry: &Entry) -> Option<Hash> {
    match entry {
        Entry::Telemetry { digest, .. } => Some(*digest),
        Entry::CommandRecord { bytes, .. } => Some(Hash::compute(bytes)),
        Entry::Command(command) => match &command.order.action {
            CommandAction::Packet { bytes } => Some(Hash::compute(bytes)),
            CommandAction::SoftwareLoad { image } => Some(image.digest),
            CommandAction::GenerateKey {} => None,
            CommandAction::Cancel { .. }
            | CommandAction::CancelCommands { .. }
            | CommandAction::Confirm { .. }
            | CommandAction::Select { .. } => None,
        },
        _ => None,
    }
}
