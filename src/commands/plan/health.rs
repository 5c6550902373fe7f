//! The health of satellites and stations as text.

use orbital_client::{FleetHealth, NodeHealth, QuorumHealth, QuorumState};
use orbital_contact_plan::{NodeNames, PlanContext, Site};
use orbital_protocol::NodeId;

pub(super) fn format_quorum(health: &FleetHealth) -> String {
    let QuorumHealth { state, size, voting_count, unknown_count } = health.quorum;
    let unknown = if unknown_count > 0 { format!(", {unknown_count} are unknown") } else { String::new() };
    let effect = match state {
        QuorumState::Reachable => "",
        QuorumState::AtRisk => " WARNING: hazardous commands wait unless a silent satellite answers again.",
        QuorumState::Lost => " WARNING: no hazardous command can become root-final.",
        QuorumState::Unknown => " It is unknown whether hazardous commands can become root-final.",
    };
    let satellite_count = health.satellites.len() - health.unadmitted_satellites.len();
    format!(
        "Quorum {state}: {voting_count} of {satellite_count} satellites vote{unknown}, and {size} are needed.{effect}"
    )
}

/// Returns a line for each station, and for each satellite that is not responsive, voting and reliable.
pub(super) fn format_nodes(health: &FleetHealth, context: &PlanContext) -> Vec<String> {
    let nodes = health
        .list_nodes()
        .map(|(node, _)| node)
        .filter(|node| node.is_center() || !health.is_voting(*node) || health.unreliable_satellites.contains(node));
    nodes.map(|node| format_node(health, context, node)).collect()
}

pub(super) fn format_node(health: &FleetHealth, context: &PlanContext, node: NodeId) -> String {
    let NodeHealth { state, last_heard_at, observed_pass_count, failed_pass_count, .. } = health.get_node(node);
    let mut facts = vec![format!("{} is {state}", format_node_name(&context.names, node))];
    if health.non_voting_satellites.contains(&node) {
        facts.push("it does not vote".to_owned());
    }
    if health.unadmitted_satellites.contains(&node) {
        facts.push("it is outside the quorum until it has proven its key".to_owned());
    }
    if health.unreliable_satellites.contains(&node) {
        facts.push("it is unreliable".to_owned());
    }
    if observed_pass_count > 0 {
        facts.push(format!("{failed_pass_count} of its {observed_pass_count} recent passes failed"));
    }
    facts.extend(last_heard_at.and_then(|time| context.format_utc(time)).map(|time| format!("last contact at {time}")));
    facts.join("; ")
}

pub(super) fn format_site(Site { center, name, .. }: &Site, health: &NodeHealth) -> String {
    let NodeHealth { state, observed_pass_count, failed_pass_count, .. } = health;
    format!(
        "site {} of station {center} is {state}; {failed_pass_count} of its {observed_pass_count} recent passes failed",
        name.escape_debug()
    )
}

pub(super) fn format_node_name(names: &NodeNames, node: NodeId) -> String {
    let kind = if node.is_center() { "station" } else { "satellite" };
    let name = names.get_name(node).map(|name| format!(" ({})", name.escape_debug())).unwrap_or_default();
    format!("{kind} {node}{name}")
}
