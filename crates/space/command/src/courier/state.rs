//! What a courier keeps across restarts, besides its cancellations, its blobs and its own chain. Peers can replace all of it.

use super::blobs::Upload;
use super::bundles::HeldBundle;
use super::outcome_store::StoreId;
use super::report_store::{HeldReport, ReportStore};
use super::{FORWARDING_PERIOD_MS, Report, Share, Tag};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{gateway::OrderSummary, *};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, sync::Arc};

/// The record of format version 2.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CourierState {
    /// A gateway writes none: after a start, a stored command could be ahead of its cancellation.
    pub(super) bundles: Vec<HeldBundle>,
    pub(super) reports: BTreeMap<StoreId, ReportStore>,
    pub(super) uploads: BTreeMap<BlobId, Upload>,
    pub(super) suffix: StateSuffix,
}

/// The reports of one satellite, for a record of their own.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct SatelliteReports(pub(super) BTreeMap<StoreId, ReportStore>);

impl CourierState {
    /// Adds results of [`super::Courier::take_report_changes`].
    pub fn add_reports(&mut self, records: Vec<SatelliteReports>) {
        self.reports.extend(records.into_iter().flat_map(|record| record.0));
    }
}

/// The empty lists at its end are omitted.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct StateSuffix {
    /// Written by a gateway of release a96668e5 or earlier. A courier ignores them and writes none.
    obsolete_records: Vec<(NodeId, CommandId, CommandId, PrincipalId, bool, MissionTime)>,
    pub announced_loads: Vec<OrderSummary>,
    /// On a satellite: the verified outcomes of other satellites that its commands need.
    pub prerequisite_outcomes: Vec<(Prerequisite, OutcomeKind)>,
}

impl StateSuffix {
    pub fn new(announced_loads: Vec<OrderSummary>, prerequisite_outcomes: Vec<(Prerequisite, OutcomeKind)>) -> Self {
        Self { obsolete_records: Vec::new(), announced_loads, prerequisite_outcomes }
    }
}

impl BorshSerialize for StateSuffix {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if *self != Self::default() {
            self.obsolete_records.serialize(writer)?;
        }
        if !self.announced_loads.is_empty() || !self.prerequisite_outcomes.is_empty() {
            self.announced_loads.serialize(writer)?;
        }
        codec::serialize_suffix(&self.prerequisite_outcomes, writer)
    }
}

impl BorshDeserialize for StateSuffix {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        if reader.read_to_end(&mut bytes)? == 0 {
            return Ok(Self::default());
        }
        let mut rest = &bytes[..];
        let obsolete_records = BorshDeserialize::deserialize(&mut rest)?;
        let announced_loads = if rest.is_empty() { Vec::new() } else { BorshDeserialize::deserialize(&mut rest)? };
        Some(Self { obsolete_records, announced_loads, prerequisite_outcomes: codec::deserialize_suffix(&mut rest)? })
            .filter(|suffix| codec::get_encoded_size(suffix) == bytes.len())
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "a suffix of 0 items must be omitted"))
    }
}

/// The record of format version 1.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CourierStateV1 {
    bundles: Vec<HeldBundle>,
    outcomes: Vec<HeldOutcomeV1>,
    uploads: BTreeMap<BlobId, MissionTime>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct HeldOutcomeV1 {
    signed: SignedOutcome,
    tag: Tag,
    received_at: MissionTime,
    listed_by: BTreeSet<NodeId>,
}

impl CourierStateV1 {
    /// Version 1 never learned whether an outcome became root-final, so each one circulates again from `now`.
    pub fn migrate_state(self, now: MissionTime) -> CourierState {
        let mut reports: BTreeMap<_, ReportStore> = BTreeMap::new();
        for HeldOutcomeV1 { signed, .. } in self.outcomes {
            let store = reports.entry(StoreId::for_last_key(signed.outcome.satellite)).or_default();
            store.insert_report(HeldReport::new(now, Arc::new(Report::Unchained(signed)), FORWARDING_PERIOD_MS));
        }
        let uploads = self.uploads.into_iter().map(|(id, time)| (id, Upload { time, share: Share::Superseded }));
        CourierState { bundles: self.bundles, reports, uploads: uploads.collect(), suffix: StateSuffix::default() }
    }
}
