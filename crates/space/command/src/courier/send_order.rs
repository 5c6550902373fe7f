//! Selects what a session sends, and orders it.

use super::bundles::{HeldBundle, Priority};
use super::due_times::compute_untimed_deadline;
use super::queue::{Item, Rank};
use super::session::CourierSession;
use super::{Courier, OVERDUE_MS, SessionKind, Tag, is_overdue};
use crate::gate::get_command;
use orbital_protocol::*;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// After this many two-way passes with its target, an overdue command without a time no longer exceeds a pass's limit.
const MAX_URGENT_PASS_COUNT: usize = 2;

impl Courier {
    pub(super) fn build_queue(&mut self, now: MissionTime, peer: NodeId, session: &mut CourierSession) {
        let candidates = self.list_candidates(now, peer, session);
        let mut candidates = self.sort_candidates(now, peer, session, candidates);
        candidates.retain(|(command, held)| self.should_send_bundle(now, peer, session, *command, held));
        self.withhold_possible_triggers(peer, session, &mut candidates);
        let mut items = Vec::new();
        for (command, held) in candidates {
            let rank = match (held.priority, held.get_order().satellite == peer) {
                (Priority::Cancellation, true) => Rank::DirectCancellation,
                (Priority::Cancellation, false) => Rank::CarriedCancellation,
                (priority, true) => Rank::DirectBundle(priority),
                (priority, false) => Rank::CarriedBundle(priority),
            };
            let tag = self.bundles.get_exchange_tag(command, &held);
            items.push((rank, Item::Bundle { command, tag, operator: held.operator, bundle: held.bundle }));
        }
        let is_repetition_due = |received_at| self.is_repetition_due(peer, session, received_at);
        items.extend(self.list_report_items(now, peer, session.kind, &session.known, is_repetition_due));
        let operations = match session.peer_inventory_time {
            Some(_) => self.list_missing_key_operations(&session.inventory),
            None => self.list_key_operations_of_cancellations(peer, |held| self.is_bundle_due(peer, session, held)),
        };
        for (tag, signed) in operations.into_iter().filter(|(tag, _)| !session.known.contains(tag)) {
            items.push((Rank::KeyOperation, Item::KeyOperation { tag, signed: signed.clone() }));
        }
        session.queue.set_items(items);
        // A proof only lets the peer delete an outcome, so no command waits for it.
        if session.remaining_pass_bytes == 0 {
            session.queue.remove_later_rounds(Rank::DirectProof);
        }
        if session.is_at_limit {
            session.queue.retain_ranks(|rank| {
                matches!(
                    rank,
                    Rank::DirectCancellation | Rank::CarriedCancellation | Rank::KeyOperation | Rank::DirectBundle(_)
                )
            });
        }
        session.remove_items_beyond_budget();
        if session.kind == SessionKind::OneWayPass {
            self.infer_blob_requests(now, peer, session);
        }
    }

    /// Lists the bundles that `peer` lacks and that no cancellation withholds.
    fn list_candidates(
        &self,
        now: MissionTime,
        peer: NodeId,
        session: &mut CourierSession,
    ) -> Vec<(CommandId, HeldBundle)> {
        let harmful = if peer.is_satellite() {
            self.list_harmful_cancellations(now, peer, &session.inventory)
        } else {
            BTreeSet::new()
        };
        let inventory = session.peer_inventory_time.map(|_| &session.inventory);
        session.triggers = self.list_withheld_triggers(peer, &session.known, inventory);
        let awaiting_targets = self.list_targets_awaiting_catch_up();
        let may_overtake =
            |order: &CommandOrder| awaiting_targets.contains(&order.satellite) && !order.action.is_control();
        (self.bundles.list_entries())
            .filter(|(_, held)| peer.is_center() || !may_overtake(held.get_order()))
            .filter(|(command, held)| !harmful.contains(&(**command, held.copy_tag)))
            .filter(|(command, held)| !session.known.contains(&self.bundles.get_exchange_tag(**command, held)))
            .filter(|(command, held)| {
                let inventory = inventory.filter(|_| held.get_order().satellite == peer);
                !self.is_withheld(**command, get_command(&held.bundle), inventory)
            })
            .filter(|(command, _)| !session.triggers.commands.contains(command))
            .filter(|(_, held)| self.is_bundle_due(peer, session, held))
            .map(|(command, held)| (*command, held.clone()))
            .collect()
    }

    /// Each operator's commands go by its own deadlines. Those of all operators decide only how these sequences merge.
    fn sort_candidates(
        &self,
        now: MissionTime,
        peer: NodeId,
        session: &CourierSession,
        mut candidates: Vec<(CommandId, HeldBundle)>,
    ) -> Vec<(CommandId, HeldBundle)> {
        candidates.sort_by_key(|(_, held)| (held.bundle.leaf.time, held.bundle.index));
        let deadlines = self.compute_send_deadlines(now, &candidates);
        let mut ranked = Vec::from_iter(candidates.into_iter().enumerate().map(|(index, candidate)| {
            let (_, held) = &candidate;
            let is_awaited = session.triggers.awaits_cancellation(held.get_order());
            let urgency = (is_awaited, self.is_command_at_peer(peer, session, held), held.is_attached);
            // The commands of a dead satellite stay overdue for days, and must not take the budget from newer ones.
            let is_flooded = held.get_order().satellite != peer && is_overdue(now, held);
            let [operator_key, merge_key] =
                deadlines[index].map(|deadline| (Reverse(urgency), is_flooded, deadline, index));
            (operator_key, merge_key, candidate)
        }));
        ranked.sort_by_key(|(operator_key, ..)| *operator_key);
        // A command inherits the least `merge_key` of those that follow it, so the stable sort keeps each sequence.
        let mut min_keys = BTreeMap::new();
        for (_, merge_key, (_, held)) in ranked.iter_mut().rev() {
            let is_direct = held.get_order().satellite == peer;
            let min_key = min_keys.entry((held.operator, is_direct)).or_insert(*merge_key);
            *min_key = (*merge_key).min(*min_key);
            *merge_key = *min_key;
        }
        ranked.sort_by_key(|(_, merge_key, _)| *merge_key);
        ranked.into_iter().map(|(.., candidate)| candidate).collect()
    }

    /// Returns the time by which to send each of `candidates`, which are in ledger order. A full store drops what is needed
    /// last, so sending that first could fill every pass. Commands without a later planned pass get equal times.
    /// The first time of each pair inherits from the commands of the same operator and target, and the second from all of the target.
    fn compute_send_deadlines(
        &self,
        now: MissionTime,
        candidates: &[(CommandId, HeldBundle)],
    ) -> Vec<[MissionTime; 2]> {
        let mut cached_times = BTreeMap::new();
        let due_times = Vec::from_iter(candidates.iter().map(|(command, held)| {
            let order = held.get_order();
            let is_immediate = order.action.is_control() || self.root.registry.is_recovery_order(order);
            if is_immediate { now } else { self.estimate_due_time(*command, held, &mut cached_times) }
        }));
        let mut min_deadlines = BTreeMap::new();
        let mut pass_times = BTreeMap::new();
        let mut deadlines = Vec::new();
        for ((_, held), due_time) in candidates.iter().zip(due_times).rev() {
            let target = held.get_order().satellite;
            let starts_on_arrival = due_time <= now;
            let deadline = if starts_on_arrival { compute_untimed_deadline(now, held.get_order()) } else { due_time };
            let pass_time = pass_times.entry(target).or_insert_with(|| self.router.find_next_ground_pass(now, target));
            deadlines.push([Some(held.operator), None].map(|operator| {
                let min_deadline = min_deadlines.entry((target, operator)).or_insert(deadline);
                *min_deadline = deadline.min(*min_deadline);
                // A command that starts on arrival precedes every later one of its group.
                pass_time.unwrap_or(now).max(if starts_on_arrival { *min_deadline } else { deadline })
            }));
        }
        deadlines.reverse();
        deadlines
    }

    fn is_bundle_due(&self, peer: NodeId, session: &CourierSession, held: &HeldBundle) -> bool {
        self.is_repetition_due(peer, session, held.received_at)
            || self.is_command_at_peer(peer, session, held)
            || session.triggers.awaits_cancellation(held.get_order())
    }

    /// Returns whether `held` is an attached cancellation whose command `peer` may have already.
    fn is_command_at_peer(&self, peer: NodeId, session: &CourierSession, held: &HeldBundle) -> bool {
        let target = held.get_order().satellite;
        held.is_attached
            && held.get_order().compute_cancelled_id().is_some_and(|command| {
                session.known.contains(&Tag::from_command(target, command))
                    || (target == peer && self.is_accepted(target, command))
            })
    }

    /// An inventory shows what the peer lacks. Without one, repetitions become rarer.
    pub(super) fn is_repetition_due(&self, peer: NodeId, session: &CourierSession, received_at: MissionTime) -> bool {
        session.kind != SessionKind::OneWayPass
            || self.pass_histories.get(&peer).is_none_or(|history| history.is_repetition_due(received_at))
    }

    /// Returns whether `held` ends within [`OVERDUE_MS`], and is timed or has had few passes with its target. A backlog
    /// that the target ignores can end all at once.
    fn is_delivery_urgent(&self, now: MissionTime, held: &HeldBundle) -> bool {
        let order = held.get_order();
        let history = self.pass_histories.get(&order.satellite);
        let pass_count = history.map_or(0, |history| history.count_answered_passes_since(held.received_at));
        order.get_start_deadline() <= now.add_ms(OVERDUE_MS)
            && (order.execute_at.is_some() || pass_count <= MAX_URGENT_PASS_COUNT)
    }

    fn should_send_bundle(
        &mut self,
        now: MissionTime,
        peer: NodeId,
        session: &mut CourierSession,
        command: CommandId,
        held: &HeldBundle,
    ) -> bool {
        let node = self.config.node;
        let target = held.get_order().satellite;
        let is_unloggable = peer.is_satellite()
            && self.exhausted_shares.contains(&held.get_share())
            && !self.is_command_at_peer(peer, session, held);
        let is_own_cancellation = target == peer && held.get_order().compute_cancelled_id().is_some();
        if is_unloggable || self.lacks_authority(held) || (self.is_retired_peer(peer) && !is_own_cancellation) {
            return false;
        }
        if target == peer || session.kind == SessionKind::Wan {
            // A target that takes no command would get its whole backlog from every carrier. Gateways send it up to the limit.
            let is_budgeted = node.is_satellite() && session.kind == SessionKind::TwoWayPass && !is_own_cancellation;
            let can_wait = !is_own_cancellation && !self.is_delivery_urgent(now, held);
            let lacks_room = (is_budgeted && session.remaining_pass_bytes == 0) || (session.is_at_limit && can_wait);
            return !(lacks_room && is_overdue(now, held));
        }
        // An accepted software load still travels, because it entitles carriers to the image.
        let signed = get_command(&held.bundle);
        // A carrier that lacks the acceptance of a cancellation would withhold its command.
        let is_accepted = self.find_copy_kind(command, signed).is_some()
            || (held.priority == Priority::Cancellation && self.is_copy_on_current_disk(command, signed));
        if target == node || is_accepted {
            return held.get_image().is_some() && is_overdue(now, held);
        }
        if is_overdue(now, held) || held.priority == Priority::Cancellation {
            return true;
        }
        let registry = &self.root.registry;
        if peer.is_center() {
            return session.kind == SessionKind::TwoWayPass || !registry.parameters.has_wan;
        }
        if !registry.parameters.has_wan {
            return true;
        }
        let is_connected =
            |center: &NodeId| node.is_satellite() || *center == node || self.sessions.contains_key(center);
        let antennas = registry.centers.keys().copied().filter(is_connected).collect();
        let routes = session.routes.get_or_insert_with(|| self.router.compute_routes(now, registry, peer));
        self.router.is_shortcut(now, routes, target, &antennas)
    }
}
