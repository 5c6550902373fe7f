//! Decides which nodes of a running fleet an expedited command may rely on.

use orbital_forecast::{Awaited, FleetHealth};
use orbital_protocol::{NodeId, VoteProgress};
use std::collections::BTreeSet;

pub(super) struct Availability {
    /// No pass of these nodes is counted on or booked.
    pub excluded_nodes: BTreeSet<NodeId>,
    /// The probability that none of the other nodes is in an outage.
    pub probability: f64,
}

/// Excludes every node that is down, and the silent ones unless the command cannot do without them.
pub(super) fn assess_availability(
    health: &FleetHealth,
    progress: &VoteProgress,
    target: NodeId,
) -> Result<Availability, Awaited> {
    let is_down = |node: &NodeId| {
        health.get_node(*node).state.is_down() || (*node != target && progress.silent_nodes.contains(node))
    };
    let has_misses =
        |node: &NodeId| health.get_node(*node).outage_probability > 0.0 || health.unreliable_satellites.contains(node);
    let is_suspect = |node: &NodeId| is_down(node) || (*node != target && has_misses(node));
    let quorum_size = health.quorum.size;
    let has_quorum_without = |is_excluded: &dyn Fn(&NodeId) -> bool| {
        let voters = health.satellites.keys().filter(|id| !is_excluded(id) || progress.commit_voters.contains(id));
        progress.is_final || voters.count() >= quorum_size
    };
    if health.stations.keys().all(is_down) {
        return Err(Awaited::Station);
    }
    if !has_quorum_without(&is_down) {
        let available_count = health.satellites.keys().filter(|satellite| !is_suspect(satellite)).count();
        return Err(Awaited::Quorum { available_count, quorum_size });
    }
    if is_down(&target) {
        return Err(Awaited::Target);
    }
    let needs_suspect_satellites = !has_quorum_without(&is_suspect);
    let needs_suspect_stations = health.stations.keys().all(is_suspect);
    let mut availability = Availability { excluded_nodes: BTreeSet::new(), probability: 1.0 };
    for (node, node_health) in health.list_nodes() {
        let is_needed = if node.is_center() { needs_suspect_stations } else { needs_suspect_satellites };
        if is_down(&node) || (is_suspect(&node) && !is_needed) {
            availability.excluded_nodes.insert(node);
        } else {
            availability.probability *= 1.0 - node_health.outage_probability;
        }
    }
    Ok(availability)
}
