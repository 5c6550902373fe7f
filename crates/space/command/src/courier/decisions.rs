//! A replacement or a selection ends a command, so a node delivers it ahead of whatever starts that command.
//!
//! Unlike a cancellation, a decision may leave its rival in force. The rival is therefore only delayed: its bundle until the
//! decision has been sent, and its release by a briefing until the decision is on board.

use super::bundles::{HeldBundle, Priority};
use super::session::CourierSession;
use super::{Courier, OVERDUE_MS, SessionKind, Tag};
use crate::gate::get_command;
use orbital_protocol::*;
use std::collections::BTreeSet;

/// A member, and a decision that ends it once the target applies that, or the member that such a selection names.
pub type Exclusion = (CommandId, CommandId);

/// `orders` have a group link. Besides them, the members are those that a decision names.
pub(super) fn list_exclusions(orders: &[(CommandId, &CommandOrder)]) -> BTreeSet<Exclusion> {
    let mut exclusions = BTreeSet::new();
    for &(id, decision) in orders.iter().filter(|(_, order)| order.is_decision()) {
        let earlier = orders.iter().filter(|(other, order)| {
            order.get_group_revision() < decision.get_group_revision()
                && !order.action.is_control()
                && Some(order.get_group_id().unwrap_or(*other)) == decision.get_group_id()
        });
        let members = decision.list_named_members().map(|member| member.id).chain(earlier.map(|(other, _)| *other));
        let choice = if let CommandAction::Select { choice } = decision.action { choice } else { None };
        // A selection applies only once its member is on board too.
        let held_choice = choice.filter(|choice| orders.iter().any(|(other, _)| other == choice));
        for member in members.filter(|member| Some(*member) != choice) {
            exclusions.extend([id].into_iter().chain(held_choice).map(|required| (member, required)));
        }
    }
    exclusions
}

/// Returns the priority with which to send `held`. A selection precedes all commands, and so does a member whose rival is due
/// soon. A replacement that starts on arrival must not overtake the commands that were queued before it.
pub(super) fn select_send_priority(now: MissionTime, held: &HeldBundle) -> Priority {
    let order = held.get_order();
    let is_urgent = order.find_first_rival_time().is_some_and(|time| time <= now.add_ms(OVERDUE_MS));
    let precedes_commands = match order.get_group_role() {
        GroupRole::Original => false,
        GroupRole::Replacement => is_urgent && (order.get_start_time() > now || order.predecessor.is_some()),
        GroupRole::Alternative => is_urgent,
        GroupRole::Selection => true,
    };
    if precedes_commands { Priority::Cancellation } else { held.priority }
}

impl Courier {
    /// Lists the exclusions by the held decisions for `target`, unless those are cancelled or the target has signed for them.
    pub(super) fn list_undelivered_exclusions(&self, target: NodeId) -> impl Iterator<Item = Exclusion> {
        let exclusions = self.bundles.get_summary(target).into_iter().flat_map(|summary| &summary.exclusions);
        exclusions.copied().filter(move |&(_, decision)| {
            !self.outcomes.has_outcome(target, decision)
                && self
                    .bundles
                    .find_bundle(decision)
                    .is_some_and(|held| !self.is_cancelled(decision, get_command(&held.bundle)))
        })
    }

    /// Lists what a briefing for `target` must not release: each such member, with the tag of its decision.
    pub(super) fn list_announced_decisions(&self, target: NodeId) -> impl Iterator<Item = (CommandId, Option<Tag>)> {
        self.list_undelivered_exclusions(target).map(|(member, decision)| (member, Some(Tag::from_decision(decision))))
    }

    /// Returns whether `order` confirms a member of a group, and another member may have run unknown to the confirmed boot. A gate on
    /// an old disk cannot wait for a member that it lacks, so a gateway delivers that member first, whatever the signers have checked.
    pub(super) fn awaits_other_member(&self, now: MissionTime, session: &CourierSession, order: &CommandOrder) -> bool {
        let (CommandAction::Confirm { boot, .. }, Some(command)) = (&order.action, order.compute_confirmed_id()) else {
            return false;
        };
        let target = order.satellite;
        let confirmed = self.bundles.find_bundle(command).map(HeldBundle::get_order);
        let group_id = confirmed.and_then(CommandOrder::get_group_id).unwrap_or(command);
        let is_known = |member: CommandId| {
            let mut reports =
                self.outcomes.get_store(target).into_iter().flat_map(|store| store.list_command_reports(member));
            reports.any(|held| held.point.is_some_and(|point| point.boot == *boot))
                || self.outcomes.has_ended(target, member)
                || session.inventory.contains(&Tag::from_command(target, member))
        };
        self.bundles.list_target_entries(target).any(|(member, held)| {
            let other = held.get_order();
            *member != command
                && other.get_group_id() == Some(group_id)
                && !other.action.is_control()
                && other.get_start_time() <= now
                && !is_known(*member)
        })
    }

    /// Removes from `candidates` each member that another of them ends. It is listed again once that one has been sent.
    /// A one-way pass can lose any message, so it carries no member until the target has signed for the decision.
    pub(super) fn remove_excluded_members(
        &self,
        target: NodeId,
        session_kind: SessionKind,
        candidates: &mut Vec<(CommandId, HeldBundle)>,
    ) {
        let decisions = candidates.iter().filter(|(_, held)| held.get_order().is_decision());
        let decisions = BTreeSet::from_iter(decisions.map(|(id, _)| *id));
        let exclusions = self
            .list_undelivered_exclusions(target)
            .filter(|(_, decision)| session_kind == SessionKind::OneWayPass || decisions.contains(decision));
        let excluded = BTreeSet::from_iter(exclusions.map(|(member, _)| member));
        candidates.retain(|(id, _)| !excluded.contains(id));
    }
}
