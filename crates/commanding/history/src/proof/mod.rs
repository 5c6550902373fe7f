//! The history proof: a file that lists what one satellite ran in a period, and that verifies offline from genesis.
//!
//! The file holds root-final entries and the summary that follows from them. A verifier derives the summary again, so
//! it trusts nothing that the file's author claims. Completeness rests on the satellite's outcome chain, not on any
//! center's index: leaving out an entry leaves a gap that the derived summary names.

mod admission;
mod chain;
mod operations;
mod selection;
mod summary;

pub use operations::UnanchoredOperation;
pub use summary::*;

use crate::LoggedEntry;
use operations::select_unanchored_operations;
use orbital_protocol::{codec::DecodeError, *};
use selection::Selection;
use serde::{Deserialize, Serialize};

pub const HISTORY_FORMAT_VERSION: u32 = 2;
const FORMAT_NAME: &str = "orbital-command-history";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HistoryError {
    #[error("format is {0:?}, expected {FORMAT_NAME:?}")]
    WrongFormat(String),
    #[error("the period from {from} to {to} is empty")]
    EmptyPeriod { from: MissionTime, to: MissionTime },
    #[error("satellite {0} has never been in the fleet")]
    UnknownSatellite(NodeId),
    #[error("entry {} of {} is not proven root-final", .0.index, .0.log)]
    NotRootFinal(EntryLocation),
    #[error("entry {} of {} is repeated, out of order, or not evidence for the summary", .0.index, .0.log)]
    UnexpectedEntry(EntryLocation),
    #[error("root_records[{0}] is absent, repeated, unused or newer than the head")]
    UnexpectedRecord(usize),
    #[error("unanchored_operations has an operation that is not needed, or is out of order or too late")]
    UnexpectedOperation,
    #[error("summary.{0} does not follow from the entries")]
    WrongSummary(&'static str),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Proof(#[from] ProofError),
}

/// The rules by which a summary follows from entries.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Derivation {
    /// It trusts the satellite's clock at the period's ends, and takes any logged copy of an order. It shows only that
    /// the summary in a file of version 1 is unedited.
    Version1,
    /// The current rules, for the entries of such a file. Those lack the heads that would confirm a correct clock, so a
    /// run that is dated outside the period is adjacent unless a head shows a wrong one.
    Version1Gaps,
    Current,
}

/// What a history is derived under.
#[derive(Clone, Copy)]
pub struct HistoryBasis<'a> {
    pub genesis: &'a Genesis,
    /// It must have verified `head`.
    pub verifier: &'a RootVerifier,
    pub head: &'a RootSnapshot,
}

impl HistoryBasis<'_> {
    fn is_anchored(&self, entry: &LoggedEntry) -> bool {
        let state = self.head.state.chain.logs.get(&entry.location.log);
        entry.status == EntryStatus::RootFinal
            && (state.is_some_and(|state| entry.location.index < state.get_size())
                || self.head.state.may_have_witnessed_anchor(entry.location.log))
    }
}

fn list_operations(entries: &[&LoggedEntry]) -> Vec<LoggedOperation> {
    entries.iter().filter_map(|entry| LoggedOperation::from_leaf(&entry.leaf)).collect()
}

/// A summary with the locations of its evidence, for which the caller then fetches proofs.
#[derive(Clone, Debug)]
pub struct HistoryDraft {
    pub summary: HistorySummary,
    pub locations: Vec<EntryLocation>,
    /// For [`HistoryProof::unanchored_operations`].
    pub unanchored_operations: Vec<UnanchoredOperation>,
}

impl HistoryDraft {
    /// Selects the evidence for `query` from control entries of any logs. An entry that the head has not anchored is ignored,
    /// unless a witnessed block can have done so, or it holds an operation that the root has applied.
    pub fn from_entries(
        basis: HistoryBasis<'_>,
        query: HistoryQuery,
        entries: &[LoggedEntry],
    ) -> Result<Self, HistoryError> {
        let (anchored, unanchored): (Vec<_>, Vec<_>) = entries.iter().partition(|entry| basis.is_anchored(entry));
        Self::from_anchored_entries(basis, query, anchored, list_operations(&unanchored), Derivation::Current)
    }

    fn from_anchored_entries(
        basis: HistoryBasis<'_>,
        query: HistoryQuery,
        entries: Vec<&LoggedEntry>,
        other_operations: Vec<LoggedOperation>,
        derivation: Derivation,
    ) -> Result<Self, HistoryError> {
        let operations = select_unanchored_operations(basis, &list_operations(&entries), other_operations);
        Selection::derive_draft(basis, query, entries, &operations, derivation)
    }
}

/// The content of a history file. Verification covers every field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryProof {
    pub format: String,
    pub format_version: u32,
    pub genesis_hash: Hash,
    pub summary: HistorySummary,
    /// In strictly ascending order of location.
    pub entries: Vec<HistoryEntry>,
    /// In order of application.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unanchored_operations: Vec<UnanchoredOperation>,
    /// In order of first use.
    pub root_records: Vec<RecordProof>,
    /// The encoded [`RootSnapshot`], whose registry confirms the governance entries.
    #[serde(rename = "head_hex", with = "hex")]
    pub head_bytes: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryEntry {
    /// The element of [`HistoryProof::root_records`] whose anchor holds the entry.
    pub root_record: usize,
    pub index: u64,
    /// The encoded [`Leaf`].
    #[serde(rename = "entry_hex", with = "hex")]
    pub leaf_bytes: Vec<u8>,
    #[serde(rename = "inclusion_hex")]
    pub inclusion: Vec<Hash>,
}

impl HistoryProof {
    /// Starts the proof of a draft's summary. Call [`Self::add_entry`] for each location of the draft, in order.
    pub fn new(basis: HistoryBasis<'_>, summary: HistorySummary) -> Self {
        Self {
            format: FORMAT_NAME.to_owned(),
            format_version: HISTORY_FORMAT_VERSION,
            genesis_hash: basis.verifier.get_context().genesis_hash,
            summary,
            entries: Vec::new(),
            unanchored_operations: Vec::new(),
            root_records: Vec::new(),
            head_bytes: codec::encode(basis.head),
        }
    }

    /// `inclusion` is the path from the leaf to the anchor in `record`.
    pub fn add_entry(&mut self, record: &RecordProof, index: u64, leaf_bytes: Vec<u8>, inclusion: Vec<Hash>) {
        let root_record = self.root_records.iter().position(|known| known == record).unwrap_or(self.root_records.len());
        if root_record == self.root_records.len() {
            self.root_records.push(record.clone());
        }
        self.entries.push(HistoryEntry { root_record, index, leaf_bytes, inclusion });
    }

    /// Returns whether `text` declares a format, as a history file does and the proof of an entry does not.
    pub fn is_history_json(text: &str) -> bool {
        #[derive(Deserialize)]
        struct Declaration {
            #[serde(rename = "format")]
            _format: serde::de::IgnoredAny,
        }
        serde_json::from_str::<Declaration>(text).is_ok()
    }

    pub fn from_json(text: &str) -> Result<Self, HistoryError> {
        let proof: Self = match codec::parse_versioned_json(1, text) {
            Err(DecodeError::UnsupportedVersion { .. }) => codec::parse_versioned_json(HISTORY_FORMAT_VERSION, text)?,
            result => result?,
        };
        codec::check_json_layout(&proof, text)?;
        Ok(proof)
    }

    pub fn to_json(&self) -> String {
        codec::format_json(self)
    }

    /// Checks that the summary is true, and returns it. A true summary may still name gaps: see
    /// [`HistorySummary::is_complete`]. That of a file of version 1 is returned with the gaps under the current rules.
    /// `verifier` must have been created from `genesis`.
    pub fn verify(&self, genesis: &Genesis, verifier: &RootVerifier) -> Result<HistorySummary, HistoryError> {
        if self.format != FORMAT_NAME {
            return Err(HistoryError::WrongFormat(self.format.clone()));
        }
        let derivation = if self.format_version == 1 {
            Derivation::Version1
        } else {
            codec::check_version(self.format_version, HISTORY_FORMAT_VERSION)?;
            Derivation::Current
        };
        let expected_hash = verifier.get_context().genesis_hash;
        if self.genesis_hash != expected_hash {
            return Err(ProofError::WrongGenesis { genesis_hash: self.genesis_hash, expected_hash }.into());
        }
        let head: RootSnapshot = codec::decode(&self.head_bytes)?;
        verifier.verify_snapshot(&head)?;
        self.verify_records(verifier, &head)?;
        let entries = self.verify_entries()?;
        let basis = HistoryBasis { genesis, verifier, head: &head };
        let operations = self.unanchored_operations.iter().map(UnanchoredOperation::decode_operation);
        let operations: Vec<_> = operations.collect::<Result<_, _>>()?;
        let derive_draft = |derivation| {
            let anchored = entries.iter().filter(|entry| basis.is_anchored(entry)).collect();
            HistoryDraft::from_anchored_entries(
                basis,
                self.summary.get_query(),
                anchored,
                operations.clone(),
                derivation,
            )
        };
        let draft = derive_draft(derivation)?;
        if draft.unanchored_operations != self.unanchored_operations {
            return Err(HistoryError::UnexpectedOperation);
        }
        for (position, entry) in entries.iter().enumerate() {
            if draft.locations.get(position) != Some(&entry.location) {
                return Err(HistoryError::UnexpectedEntry(entry.location));
            }
        }
        if let Some(field) = self.summary.find_difference(&draft.summary) {
            return Err(HistoryError::WrongSummary(field));
        }
        match derivation {
            Derivation::Current | Derivation::Version1Gaps => Ok(draft.summary),
            Derivation::Version1 => {
                let current = derive_draft(Derivation::Version1Gaps)?.summary;
                if current.is_complete && current.commands != self.summary.commands {
                    return Err(HistoryError::WrongSummary("commands"));
                }
                Ok(HistorySummary { content_hash: self.summary.content_hash, ..current })
            }
        }
    }

    fn verify_records(&self, verifier: &RootVerifier, head: &RootSnapshot) -> Result<(), HistoryError> {
        let mut used_count = 0;
        for &HistoryEntry { root_record: position, .. } in &self.entries {
            if position < used_count {
                continue;
            }
            let record = self.root_records.get(position).filter(|record| {
                position == used_count
                    && !self.root_records[..position].contains(record)
                    && is_verifiable_under(record, head)
            });
            record.ok_or(HistoryError::UnexpectedRecord(position))?.verify_anchor(verifier)?;
            used_count += 1;
        }
        if used_count == self.root_records.len() { Ok(()) } else { Err(HistoryError::UnexpectedRecord(used_count)) }
    }

    fn verify_entries(&self) -> Result<Vec<LoggedEntry>, HistoryError> {
        let verify_entry = |entry: &HistoryEntry| {
            let anchor = &self.root_records[entry.root_record].record.checkpoint;
            let location = EntryLocation { log: anchor.log, index: entry.index };
            let leaf_hash = orbital_merkle::hash_leaf(&entry.leaf_bytes);
            if anchor.verify_inclusion(leaf_hash, entry.index, &entry.inclusion).is_err() {
                return Err(HistoryError::NotRootFinal(location));
            }
            Ok(LoggedEntry { location, status: EntryStatus::RootFinal, leaf: codec::decode(&entry.leaf_bytes)? })
        };
        self.entries.iter().map(verify_entry).collect()
    }
}

/// A witnessed header may be higher than `head`, but its committee must be one that `head` proves.
fn is_verifiable_under(record: &RecordProof, head: &RootSnapshot) -> bool {
    match record.is_witnessed() {
        true => record.head.header.committee_epoch <= head.state.registry.committee.epoch,
        false => record.head.header.get_position() <= head.head.header.get_position(),
    }
}
