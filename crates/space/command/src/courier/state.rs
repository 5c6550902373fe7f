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
    #[borsh(serialize_with = "serialize_loads", deserialize_with = "deserialize_loads")]
    pub(super) announced_loads: Vec<OrderSummary>,
}

/// The loads follow a list of these, which a gateway of release a96668e5 or earlier has written.
type ObsoleteRecord = (NodeId, CommandId, CommandId, PrincipalId, bool, MissionTime);

fn serialize_loads(loads: &[OrderSummary], writer: &mut impl io::Write) -> io::Result<()> {
    if loads.is_empty() { Ok(()) } else { (Vec::<ObsoleteRecord>::new(), loads).serialize(writer) }
}

fn deserialize_loads(reader: &mut impl io::Read) -> io::Result<Vec<OrderSummary>> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    let mut rest = &bytes[..];
    (!rest.is_empty()).then(|| Vec::<ObsoleteRecord>::deserialize(&mut rest)).transpose()?;
    codec::deserialize_suffix(&mut rest)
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
        CourierState { bundles: self.bundles, reports, uploads: uploads.collect(), announced_loads: Vec::new() }
    }
}
