//! A node's durable state, as named records that are replaced whole.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{Hash, NodeId, codec};
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

const RECORD_FORMAT_VERSION: u8 = 1;

/// The critical records of one poll are written in this order, and so are the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RecordName {
    /// Two earlier states of a satellite's gate. [`Self::Votes`] may name one, and then holds only the changes since.
    EvenGateBase,
    OddGateBase,
    /// The root replica's state, and on a satellite also the gate's, so that neither can outlive the other.
    Votes,
    /// The older entries of a large [`Self::Outbox`].
    OutboxBase,
    /// A gateway's entries that no ledger has confirmed yet.
    Outbox,
    /// A gateway's votes in the sequencer.
    Sequencer,
    /// The keys that operators and approvers have had.
    PrincipalKeys,
    /// The cancellations that their targets have not signed for.
    Cancellations,
    /// In format 4, the outcomes of one satellite that a gateway holds.
    Reports(NodeId),
    /// Outcomes in transit, and on a satellite also bundles.
    Courier,
    /// The changes to the contact plan.
    PlanChanges,
    /// The certificates of anchors of which a satellite may be the only holder.
    Anchors,
    /// The results of a gateway's recent passes.
    Passes,
    /// A segment of a software image or contact plan, or a satellite's backup of one.
    Blob(Hash),
}

impl RecordName {
    /// A critical record must be durable before any other effect of its poll. Peers can replace the others.
    pub fn is_critical(self) -> bool {
        matches!(
            self,
            Self::EvenGateBase
                | Self::OddGateBase
                | Self::Votes
                | Self::OutboxBase
                | Self::Outbox
                | Self::Sequencer
                | Self::PrincipalKeys
                | Self::Cancellations
        )
    }
}

/// An intact record that this release cannot decode, so a later one has written it. It must not be overwritten.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UnreadableRecord {
    pub name: RecordName,
    pub version: u8,
}

/// The intact records of a disk. A record that is missing or fails its checksum is absent.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Records(pub BTreeMap<RecordName, Vec<u8>>);

impl Records {
    /// Removes and decodes a record. One that does not decode stays, for [`Self::into_unreadable_records`].
    pub fn take_record<T: BorshDeserialize>(&mut self, name: RecordName) -> Option<T> {
        self.take_versioned_record(name, RECORD_FORMAT_VERSION)
    }

    pub fn get_version(&self, name: RecordName) -> Option<u8> {
        self.0.get(&name)?.first().copied()
    }

    /// Like [`Self::take_record`], for a record whose format has changed since the first version.
    pub fn take_versioned_record<T: BorshDeserialize>(&mut self, name: RecordName, version: u8) -> Option<T> {
        let value = codec::decode_versioned(version, self.0.get(&name)?).ok()?;
        self.0.remove(&name);
        Some(value)
    }

    /// Removes each [`RecordName::Reports`], and returns those that decode. Peers can replace the others.
    pub fn take_report_records<T: BorshDeserialize>(&mut self) -> Vec<T> {
        let records = self.0.extract_if(.., |name, _| matches!(name, RecordName::Reports(_)));
        records.filter_map(|(_, bytes)| codec::decode_versioned(RECORD_FORMAT_VERSION, &bytes).ok()).collect()
    }

    pub(crate) fn take_blob_records(&mut self) -> BTreeMap<Hash, Vec<u8>> {
        let records = self.0.extract_if(.., |name, _| matches!(name, RecordName::Blob(_)));
        records
            .filter_map(|(name, bytes)| if let RecordName::Blob(name) = name { Some((name, bytes)) } else { None })
            .collect()
    }

    /// Lists the records that a node has not taken.
    pub fn into_unreadable_records(self) -> Vec<UnreadableRecord> {
        self.0.keys().filter_map(|&name| Some(UnreadableRecord { name, version: self.get_version(name)? })).collect()
    }
}

/// A snapshot of some state, encoded on demand so that a simulator pays for encoding only at a restart.
#[derive(Clone)]
pub struct RecordValue(Arc<dyn Fn() -> Vec<u8> + Send + Sync>);

impl RecordValue {
    pub fn new(value: impl BorshSerialize + Send + Sync + 'static) -> Self {
        Self(Arc::new(move || codec::encode_versioned(RECORD_FORMAT_VERSION, &value)))
    }

    /// Wraps bytes as they are on a disk.
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self(Arc::new(move || bytes.clone()))
    }

    pub fn encode_value(&self) -> Vec<u8> {
        (self.0)()
    }
}

impl fmt::Debug for RecordValue {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RecordValue").finish_non_exhaustive()
    }
}

/// Replaces a record, or deletes it if `value` is absent.
#[derive(Debug, Clone)]
pub struct Write {
    pub name: RecordName,
    pub value: Option<RecordValue>,
}

impl Write {
    pub fn new(name: RecordName, value: impl BorshSerialize + Send + Sync + 'static) -> Self {
        Self { name, value: Some(RecordValue::new(value)) }
    }

    /// Like [`Self::new`], for a record whose format has changed since the first version.
    pub fn with_version(name: RecordName, version: u8, value: impl BorshSerialize + Send + Sync + 'static) -> Self {
        Self { name, value: Some(RecordValue(Arc::new(move || codec::encode_versioned(version, &value)))) }
    }
}

/// Applies `writes` to a disk in memory.
pub fn apply_writes(disk: &mut BTreeMap<RecordName, RecordValue>, writes: impl IntoIterator<Item = Write>) {
    for Write { name, value } in writes {
        match value {
            Some(value) => disk.insert(name, value),
            None => disk.remove(&name),
        };
    }
}

impl From<&BTreeMap<RecordName, RecordValue>> for Records {
    fn from(disk: &BTreeMap<RecordName, RecordValue>) -> Self {
        Self(disk.iter().map(|(name, value)| (*name, value.encode_value())).collect())
    }
}
