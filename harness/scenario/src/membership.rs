//! The launches and retirements of a scenario.

use crate::{Fault, FaultKind, FleetSize, Scenario};
use orbital_protocol::{Fleet, GovernanceAction, KeyOwner, MAX_SATELLITE_COUNT, MissionTime, NodeId, Registry};

impl Scenario {
    /// Tests whether `satellite` is one that the scenario launches, and `registry` does not list it.
    pub fn awaits_launch(&self, satellite: NodeId, registry: &Registry) -> bool {
        satellite.0 > self.get_initial_fleet().satellite_count && !registry.has_satellite(satellite)
    }

    /// Returns the size of the fleet in genesis, which lacks the launched satellites.
    pub fn get_initial_fleet(&self) -> FleetSize {
        let launched_count = list_launches(&self.faults).count() as u16;
        FleetSize { satellite_count: self.fleet.satellite_count - launched_count, ..self.fleet }
    }

    /// Lists the governance operation of each launch and retirement with its time, in file order. `keys` are the fleet's.
    pub fn list_satellite_operations(&self, keys: &Fleet) -> Vec<(MissionTime, Vec<GovernanceAction>)> {
        let create_launch = |&id: &NodeId| GovernanceAction::SetSatellite {
            id,
            keys: keys.create_signer(KeyOwner::Satellite(id)).get_node_keys(),
        };
        let create_retirement = |&id: &NodeId| GovernanceAction::RetireSatellite { id };
        let operations = self.faults.iter().filter_map(|fault| match &fault.kind {
            FaultKind::SatelliteLaunch { nodes } => {
                Some((fault.get_start(), nodes.iter().map(create_launch).collect()))
            }
            FaultKind::SatelliteRetirement { nodes } => {
                Some((fault.get_start(), nodes.iter().map(create_retirement).collect()))
            }
            _ => None,
        });
        operations.collect()
    }

    /// Returns the center at which those operations are logged: the first that never forks, if there is one.
    pub fn select_governance_center(&self) -> NodeId {
        self.fleet.get_centers().find(|center| !self.does_center_fork(*center)).unwrap_or(NodeId::FIRST_CENTER)
    }
}

fn list_launches(faults: &[Fault]) -> impl Iterator<Item = (NodeId, MissionTime)> {
    let launches = faults.iter().filter(|fault| matches!(fault.kind, FaultKind::SatelliteLaunch { .. }));
    launches.flat_map(|fault| fault.kind.get_nodes().iter().map(|satellite| (*satellite, fault.get_start())))
}

/// Genesis numbers its satellites from 1, so the launched ones must have the highest numbers.
pub(crate) fn validate_membership(faults: &[Fault], fleet: FleetSize) -> Result<(), String> {
    let mut launched = Vec::from_iter(list_launches(faults).map(|(satellite, _)| satellite.0));
    launched.sort_unstable();
    let initial_count = usize::from(fleet.satellite_count).saturating_sub(launched.len()).max(1);
    if initial_count > MAX_SATELLITE_COUNT {
        return Err(format!("{initial_count} satellites are not launched; genesis has at most {MAX_SATELLITE_COUNT}"));
    }
    if !launched.iter().copied().map(NodeId).eq(fleet.get_satellites().skip(initial_count)) {
        return Err(format!(
            "the `satellite-launch` tables name {launched:?}; expected each of the highest numbers up to satellite_count \
             {} once, and not satellite 1",
            fleet.satellite_count
        ));
    }
    let mut retired = Vec::new();
    for fault in faults.iter().filter(|fault| matches!(fault.kind, FaultKind::SatelliteRetirement { .. })) {
        for &satellite in fault.kind.get_nodes() {
            let is_early = list_launches(faults).any(|(other, time)| other == satellite && time >= fault.get_start());
            if is_early || retired.contains(&satellite) {
                return Err(format!("satellite {satellite} is retired twice, or not after its launch"));
            }
            retired.push(satellite);
        }
    }
    Ok(())
}
