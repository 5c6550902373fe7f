//! The health of each site of a center. A center stays responsive while any of its sites hears a satellite.

use super::misses::Side;
use super::{FleetHealth, NodeHealth};
use orbital_contact_plan::{GroundPass, Pass, Sites};
use orbital_protocol::{MissionTime, NodeId, PassResult};

impl FleetHealth {
    /// Returns the health of each of [`Sites::list_sites`], by the rules for a center with one site.
    pub fn assess_sites(&self, now: MissionTime, sites: &Sites) -> Vec<NodeHealth> {
        // In this view, each site is a center of its own.
        let get_node = |site_index: u16| NodeId(NodeId::FIRST_CENTER.0 + site_index);
        let site_nodes = (0..sites.list_sites().len() as u16).map(get_node);
        let mut view = Self {
            stations: site_nodes.map(|node| (node, NodeHealth::default())).collect(),
            miss_probability: self.miss_probability,
            ..Self::default()
        };
        for (&pass @ GroundPass { start, end, satellite, center }, &result) in &self.passes {
            let Some(site_index) = sites.find_site_index(&Pass { start, end, satellite, peer: center }) else {
                continue;
            };
            view.passes.insert(GroundPass { center: get_node(site_index), ..pass }, result);
            if result == Some(PassResult::Heard) {
                let site = view.stations.get_mut(&get_node(site_index)).expect("the view has every site");
                site.last_heard_at = site.last_heard_at.max(Some(start.min(now)));
            }
        }
        view.classify_nodes(now, Side::Station);
        view.stations.into_values().collect()
    }
}
