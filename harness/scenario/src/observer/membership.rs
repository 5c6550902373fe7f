//! When satellites enter the registry and the quorum, and when they leave.

use super::Observer;
use crate::{FaultKind, Promise, SatelliteReport};
use orbital_protocol::{FleetFormat, MissionTime, NodeId, Registry};
use std::collections::BTreeMap;

/// What honest nodes have held about a satellite, each with the time of the first such root state.
#[derive(Clone, Copy, Default)]
pub(super) struct MembershipRecord {
    registration_time: Option<MissionTime>,
    admission_time: Option<MissionTime>,
    retirement_time: Option<MissionTime>,
}

#[derive(Clone, Default)]
pub(super) struct MembershipRecords {
    satellites: BTreeMap<NodeId, MembershipRecord>,
    /// An older committee lacks a launched satellite without retiring it.
    last_epoch: Option<u32>,
}

impl Observer {
    /// Takes the registry of a final or witnessed state that an honest node holds, from genesis on.
    pub(super) fn observe_membership(&mut self, now: MissionTime, registry: &Registry) {
        let committee = &registry.committee;
        if self.membership.last_epoch >= Some(committee.epoch) {
            return;
        }
        self.membership.last_epoch = Some(committee.epoch);
        for satellite in self.scenario.fleet.get_satellites() {
            let record = self.membership.satellites.entry(satellite).or_default();
            if registry.has_satellite(satellite) {
                record.registration_time.get_or_insert(now);
            } else if record.registration_time.is_some() {
                record.retirement_time.get_or_insert(now);
            }
            if committee.get_index(satellite).is_none() || record.admission_time.is_some() {
                continue;
            }
            record.admission_time = Some(now);
            if committee.epoch > 0
                && registry.get_format() >= FleetFormat::V4
                && !self.could_have_answered(satellite, now)
            {
                let description = format!("satellite {satellite} counts toward the quorum, and has never transmitted");
                self.record_violation(now, Promise::P5, description);
            }
        }
    }

    /// Returns when the first honest node learned of the retirement of `satellite`.
    pub fn get_retirement_time(&self, satellite: NodeId) -> Option<MissionTime> {
        self.membership.satellites.get(&satellite)?.retirement_time
    }

    /// Lists the satellites that the scenario launches or retires.
    pub(super) fn list_satellite_reports(&self) -> Vec<SatelliteReport> {
        let is_changed = |satellite: &NodeId| {
            self.scenario.faults.iter().any(|fault| {
                matches!(&fault.kind, FaultKind::SatelliteLaunch { nodes } | FaultKind::SatelliteRetirement { nodes }
                    if nodes.contains(satellite))
            })
        };
        let create_report = |(&satellite, record): (&NodeId, &MembershipRecord)| SatelliteReport {
            satellite,
            registered_s: record.registration_time.map(MissionTime::to_fractional_seconds),
            voting_s: record.admission_time.map(MissionTime::to_fractional_seconds),
            retired_s: record.retirement_time.map(MissionTime::to_fractional_seconds),
        };
        self.membership.satellites.iter().filter(|(satellite, _)| is_changed(satellite)).map(create_report).collect()
    }

    /// Tests whether `satellite` has had power during a contact in which it transmits, before `time`.
    fn could_have_answered(&self, satellite: NodeId, time: MissionTime) -> bool {
        let planned = self.scenario.planner.iter().flat_map(|setup| setup.actual.get_contacts());
        let mut contacts = self.scenario.actual.get_contacts().iter().chain(planned);
        contacts.any(|contact| {
            contact.sender == satellite
                && contact.start < time
                && self.list_conditions(contact.start, contact.end).iter().any(|state| state.is_node_online(satellite))
        })
    }
}
