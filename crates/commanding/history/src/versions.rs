//! The software version of each satellite, from the newest logged point of its outcome chain.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use serde::Serialize;
use std::cmp::Reverse;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct SatelliteVersion {
    pub version: u8,
    /// When the satellite signed the statement that names `version`.
    #[serde(rename = "time_ms")]
    pub time: MissionTime,
}

/// Each gateway's newest leaf about each satellite, unverified. A forged one displaces only that gateway's own.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct SatelliteVersions(BTreeMap<NodeId, BTreeMap<PrincipalId, (ChainPoint, Entry)>>);

impl SatelliteVersions {
    pub(crate) fn add_leaf(&mut self, leaf: &Leaf) {
        let Some((satellite, point)) = ChainPoint::from_leaf(leaf) else { return };
        if !satellite.is_satellite() {
            return;
        }
        let points = self.0.entry(satellite).or_default();
        if points.get(&leaf.client).is_none_or(|(newest, _)| get_sort_key(newest) <= get_sort_key(&point)) {
            points.insert(leaf.client, (point, leaf.entry.clone()));
        }
    }

    /// Returns `None` if no log holds a statement that `satellite` has signed with its current key.
    pub fn find_version(&self, verifier: &RootVerifier, satellite: NodeId) -> Option<SatelliteVersion> {
        let mut candidates = Vec::from_iter(self.0.get(&satellite)?.values());
        candidates.sort_by_key(|(point, _)| Reverse(get_sort_key(point)));
        let is_genuine = |entry: &Entry| matches!(entry.verify_satellite_signature(verifier), Ok(KeyStatus::Current));
        let (point, _) = candidates.into_iter().find(|(_, entry)| is_genuine(entry))?;
        Some(SatelliteVersion { version: point.boot.get_software_version(), time: point.time })
    }
}

/// A restored disk repeats link counts, so the time ranks first.
fn get_sort_key(point: &ChainPoint) -> (u32, MissionTime, u64) {
    (point.incarnation, point.time, point.link_count)
}
