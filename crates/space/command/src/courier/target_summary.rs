//! What a maintenance and a briefing need to know about the bundles of one target, so that they read only those that matter.

use super::bundles::HeldBundle;
use super::decisions::{Exclusion, list_exclusions};
use orbital_protocol::*;
use std::collections::BTreeSet;

/// It holds until a bundle of the target changes.
pub struct TargetSummary {
    pub min_not_after: MissionTime,
    pub max_received_at: MissionTime,
    /// Only such a command can be a recovery command, under any registry.
    pub has_untimed_command: bool,
    pub predecessors: BTreeSet<CommandId>,
    /// The commands that the group links name.
    pub named_members: BTreeSet<CommandId>,
    pub exclusions: BTreeSet<Exclusion>,
    /// The centers that have logged the bundles.
    pub centers: BTreeSet<NodeId>,
}

impl TargetSummary {
    pub fn from_bundles<'a>(bundles: impl Iterator<Item = &'a HeldBundle>) -> Self {
        let mut summary = Self {
            min_not_after: MissionTime::MAX,
            max_received_at: MissionTime::ZERO,
            has_untimed_command: false,
            predecessors: BTreeSet::new(),
            named_members: BTreeSet::new(),
            exclusions: BTreeSet::new(),
            centers: BTreeSet::new(),
        };
        let mut linked_orders = Vec::new();
        for held in bundles {
            let order = held.get_order();
            summary.min_not_after = summary.min_not_after.min(order.not_after);
            summary.max_received_at = summary.max_received_at.max(held.received_at);
            summary.has_untimed_command |= order.execute_at.is_none();
            summary.predecessors.extend(order.predecessor);
            summary.named_members.extend(order.list_named_members().map(|member| member.id));
            linked_orders.extend(order.extensions.group.as_ref().map(|_| (order.compute_id(), order)));
            summary.centers.insert(held.get_center());
        }
        summary.exclusions = list_exclusions(&linked_orders);
        summary
    }
}
