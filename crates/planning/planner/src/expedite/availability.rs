//! Decides which nodes of a running fleet an expedited command may rely on.

use orbital_forecast::{Awaited, FleetHealth};
use orbital_protocol::{NodeId, VoteProgress};
use std::collections::BTreeSet;

/// Returns the nodes of which no pass is counted on or booked: every node that is down, and the silent ones
/// unless the command cannot do without them.
pub(super) fn select_excluded_nodes(
    health: &FleetHealth,
    progress: &VoteProgress,
    target: NodeId,
) -> Result<BTreeSet<NodeId>, Awaited> {
    let is_down = |node: &NodeId| {
        health.get_node(*node).state.is_down() || (*node != target && progress.silent_nodes.contains(node))
    };
    let has_misses =
        |node: &NodeId| health.get_node(*node).outage_probability > 0.0 || health.unreliable_satellites.contains(node);
    let is_suspect = |node: &NodeId| is_down(node) || (*node != target && has_misses(node));
    let quorum_size = health.quorum.size;
    let members = health.satellites.keys().filter(|id| !health.unadmitted_satellites.contains(id));
    let has_quorum_without = |is_excluded: &dyn Fn(&NodeId) -> bool| {
        let voters = members.clone().filter(|id| !is_excluded(id) || progress.commit_voters.contains(id));
        progress.is_final || voters.count() >= quorum_size
    };
    if health.stations.keys().all(is_down) {
        return Err(Awaited::Station);
    }
    if !has_quorum_without(&is_down) {
        let available_count = members.clone().filter(|satellite| !is_suspect(satellite)).count();
        return Err(Awaited::Quorum { available_count, quorum_size });
    }
    if is_down(&target) {
        return Err(Awaited::Target);
    }
    let needs_suspect_satellites = !has_quorum_without(&is_suspect);
    let needs_suspect_stations = health.stations.keys().all(is_suspect);
    let is_needed = |node: &NodeId| if node.is_center() { needs_suspect_stations } else { needs_suspect_satellites };
    let nodes = health.list_nodes().map(|(node, _)| node);
    Ok(nodes.filter(|node| is_down(node) || (is_suspect(node) && !is_needed(node))).collect())
}
