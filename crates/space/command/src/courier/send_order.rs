//! Selects what a session sends, and orders it. A change rebuilds only the items of the satellite that it concerns.

use super::bundles::HeldBundle;
use super::decisions::select_send_priority;
use super::due_times::compute_untimed_deadline;
use super::queue::{Item, Position, QueuedCommand, QueuedItem, Rank, merge_sequences};
use super::session::CourierSession;
use super::{Courier, OVERDUE_MS, SessionKind, is_overdue};
use crate::gate::get_command;
use orbital_protocol::*;
use std::collections::BTreeMap;

/// After this many two-way passes with its target, an overdue command without a time no longer exceeds a pass's limit.
const MAX_URGENT_PASS_COUNT: usize = 2;

impl Courier {
    pub(super) fn update_queue(&mut self, now: MissionTime, peer: NodeId, session: &mut CourierSession) {
        let previous_revision = session.queue_revision.replace(self.changes.get_revision());
        let changes = previous_revision.and_then(|revision| self.changes.list_changes_after(revision));
        let is_reset = changes.is_none();
        let mut satellites = std::mem::take(&mut session.stale_targets);
        satellites.extend(changes.into_iter().flatten());
        if is_reset {
            session.blocked_targets.clear();
            satellites.extend(self.list_relevant_satellites(now, peer, session));
        }
        if satellites.is_empty() {
            return;
        }
        let items =
            Vec::from_iter(satellites.iter().flat_map(|satellite| self.list_items(now, peer, session, *satellite)));
        session.queue.replace_items(|satellite| is_reset || satellites.contains(&satellite), items);
        // A proof only lets the peer delete an outcome, so no command waits for it.
        if session.remaining_pass_bytes == 0 {
            session.queue.remove_later_rounds(Rank::DirectProof);
        }
        if session.is_at_limit {
            session.queue.retain_ranks(|rank| rank < Rank::OwnReport);
        }
        session.remove_items_beyond_budget();
        if session.kind == SessionKind::OneWayPass && satellites.contains(&peer) {
            self.infer_blob_requests(now, peer, session);
        }
    }

    /// Lists all that `peer` should get about `satellite`. Nothing that can start a command is listed while a cancellation is.
    fn list_items(
        &mut self,
        now: MissionTime,
        peer: NodeId,
        session: &mut CourierSession,
        satellite: NodeId,
    ) -> Vec<QueuedItem> {
        let mut bundles = self.list_bundle_items(now, peer, session, satellite);
        bundles.extend(self.list_prerequisite_items(now, peer, session, satellite));
        let mut items = self.list_cancellation_items(peer, session, satellite);
        if items.iter().any(|(.., item)| matches!(item, Item::Cancellation { is_blocking: true, .. })) {
            session.blocked_targets.insert(satellite);
        } else {
            session.blocked_targets.remove(&satellite);
        }
        // They stay blocking, so that nothing for `satellite` leaves without them.
        let is_carried_in_vain = satellite != peer
            && (self.is_retired_peer(peer)
                || (bundles.is_empty() && !self.needs_carried_cancellations(peer, session, satellite)));
        if is_carried_in_vain {
            items.clear();
        }
        items.extend(bundles);
        items.extend(self.list_report_items(now, peer, session, satellite));
        if satellite == peer {
            items.extend(self.list_key_operation_items(peer, session));
        }
        let is_blocked = session.blocked_targets.contains(&satellite);
        let needs_barrier = self.needs_barrier(satellite);
        let queued = items.into_iter().filter_map(|(rank, position, item)| {
            // A satellite adopts its own outcome, which starts the successors of that command.
            let is_payload = matches!(item, Item::Bundle { .. } | Item::Prerequisite { .. })
                || (satellite == peer && matches!(item, Item::Report { .. }));
            let is_guarded = is_payload && needs_barrier;
            (!(is_payload && is_blocked)).then_some(QueuedItem { satellite, is_guarded, rank, position, item })
        });
        queued.collect()
    }

    /// Lists the cancellations for `target` that `peer` lacks. A target keeps its own.
    fn list_cancellation_items(
        &self,
        peer: NodeId,
        session: &CourierSession,
        target: NodeId,
    ) -> Vec<(Rank, Position, Item)> {
        let rank = if target == peer { Rank::DirectCancellation } else { Rank::CarriedCancellation };
        let mut missing = Vec::from_iter(self.cancellations.list_active(target).filter(|held| {
            let is_known = session.known.contains(&held.tag) || session.known.contains(&held.get_inventory_tag());
            target != self.config.node && !is_known && self.is_forwardable(held)
        }));
        missing.sort_by_key(|held| (held.bundle.leaf.time, held.bundle.index));
        let items = missing.into_iter().map(|held| {
            let is_on_board = held.commands.iter().any(|command| self.may_be_on_board(session, target, *command));
            let item = Item::Cancellation {
                id: held.id,
                tag: held.get_inventory_tag(),
                operator: held.operator,
                is_blocking: self.is_blocking(session, held),
                size: held.size,
                bundle: held.bundle.clone(),
            };
            let has_bundle = held.commands.iter().any(|command| self.bundles.find_bundle(*command).is_some());
            (rank, Position::Cancellation(!is_on_board, !has_bundle, held.received_at), item)
        });
        items.collect()
    }

    fn list_key_operation_items(&self, peer: NodeId, session: &CourierSession) -> Vec<(Rank, Position, Item)> {
        let operations = match session.peer_inventory_time {
            Some(_) => self.list_missing_key_operations(&session.inventory),
            None => self.list_key_operations_of_cancellations(peer),
        };
        let missing = operations.into_iter().filter(|(tag, _)| !session.known.contains(tag));
        let items = missing.map(|(tag, signed)| Item::KeyOperation { tag, signed: signed.clone() });
        items.map(|item| (Rank::KeyOperation, Position::KeyOperation, item)).collect()
    }

    /// Each operator's commands go by its own deadlines. Those of all operators decide only how these sequences merge.
    fn list_bundle_items(
        &mut self,
        now: MissionTime,
        peer: NodeId,
        session: &mut CourierSession,
        target: NodeId,
    ) -> Vec<(Rank, Position, Item)> {
        if target == self.config.node && !self.bundles.has_any_load(target) {
            return Vec::new();
        }
        let withheld = self.list_withheld_commands(session, target);
        let is_uplink = self.config.node.is_center() && peer.is_satellite();
        let missing =
            self.bundles.list_target_entries(target).filter(|(_, held)| !session.known.contains(&held.exchange_tag));
        let missing = missing.filter(|(command, held)| {
            let signed = get_command(&held.bundle);
            self.is_repetition_due(peer, session, held.received_at)
                && !withheld.contains(&signed.order.compute_confirmed_id().unwrap_or(**command))
                && !(is_uplink && self.awaits_other_member(now, session, &signed.order))
                && (!self.is_cancelled(**command, signed) || self.is_evidence_due(session, **command, signed))
        });
        let mut candidates = Vec::from_iter(missing.map(|(command, held)| (*command, held.clone())));
        if candidates.is_empty() {
            return Vec::new();
        }
        let is_useful_carrier = self.is_useful_carrier(now, peer, session, target);
        candidates
            .retain(|(command, held)| self.should_send_bundle(now, peer, session, *command, held, is_useful_carrier));
        self.remove_excluded_members(target, session.kind, &mut candidates);
        candidates.sort_by_key(|(_, held)| (held.bundle.leaf.time, held.bundle.index));
        let deadlines = self.compute_send_deadlines(now, target, &candidates);
        let mut ranked = Vec::from_iter(candidates.into_iter().zip(deadlines).map(|((command, held), deadlines)| {
            // The commands of a dead satellite stay overdue for days, and must not take the budget from newer ones.
            let is_flooded = target != peer && is_overdue(now, &held);
            let [operator_position, position] = deadlines
                .map(|deadline| Position::Bundle(is_flooded, deadline, held.bundle.leaf.time, held.bundle.index));
            (operator_position, position, command, held)
        }));
        ranked.sort_by_key(|(operator_position, ..)| *operator_position);
        // A command inherits the least position of those that follow it, so the queue's stable sort keeps each sequence.
        let mut min_positions = BTreeMap::new();
        for (_, position, _, held) in ranked.iter_mut().rev() {
            let min_position = min_positions.entry(held.operator).or_insert(*position);
            *min_position = (*position).min(*min_position);
            *position = *min_position;
        }
        let items = ranked.into_iter().map(|(_, position, command, held)| {
            let priority = select_send_priority(now, &held);
            let rank = if target == peer { Rank::DirectBundle(priority) } else { Rank::CarriedBundle(priority) };
            let tag = held.exchange_tag;
            (
                rank,
                position,
                Item::Bundle {
                    operator: held.operator,
                    commands: vec![QueuedCommand { id: command, tag, bundle: held.bundle }],
                },
            )
        });
        merge_sequences(items)
    }

    /// Returns the time by which to send each of `candidates`, which are in ledger order. A full store drops what is needed
    /// last, so sending that first could fill every pass. Commands without a later planned pass get equal times.
    /// The first time of each pair inherits from the commands of the same operator, and the second from all.
    fn compute_send_deadlines(
        &self,
        now: MissionTime,
        target: NodeId,
        candidates: &[(CommandId, HeldBundle)],
    ) -> Vec<[MissionTime; 2]> {
        let mut cached_times = BTreeMap::new();
        let due_times = Vec::from_iter(candidates.iter().map(|(command, held)| {
            let order = held.get_order();
            let is_immediate = order.action.is_control() || self.root.registry.is_recovery_order(order);
            if is_immediate { now } else { self.estimate_due_time(*command, held, &mut cached_times) }
        }));
        let mut min_deadlines = BTreeMap::new();
        let pass_time = self.router.find_next_ground_pass(now, target);
        let mut deadlines = Vec::new();
        for ((_, held), due_time) in candidates.iter().zip(due_times).rev() {
            let starts_on_arrival = due_time <= now;
            let deadline = if starts_on_arrival { compute_untimed_deadline(now, held.get_order()) } else { due_time };
            let deadline =
                held.get_order().find_first_rival_time().map_or(deadline, |time| deadline.min(time.max(now)));
            deadlines.push([Some(held.operator), None].map(|operator| {
                let min_deadline = min_deadlines.entry(operator).or_insert(deadline);
                *min_deadline = deadline.min(*min_deadline);
                // A command that starts on arrival precedes every later one of its group.
                pass_time.unwrap_or(now).max(if starts_on_arrival { *min_deadline } else { deadline })
            }));
        }
        deadlines.reverse();
        deadlines
    }

    /// An inventory shows what the peer lacks. Without one, repetitions become rarer.
    pub(super) fn is_repetition_due(&self, peer: NodeId, session: &CourierSession, received_at: MissionTime) -> bool {
        session.kind != SessionKind::OneWayPass
            || self.peers.get(&peer).is_none_or(|peer| peer.passes.is_repetition_due(received_at))
    }

    /// Returns whether `held` ends within [`OVERDUE_MS`], and is timed or has had few passes with its target. A backlog
    /// that the target ignores can end all at once.
    fn is_delivery_urgent(&self, now: MissionTime, held: &HeldBundle) -> bool {
        let order = held.get_order();
        let peer = self.peers.get(&order.satellite);
        let pass_count = peer.map_or(0, |peer| peer.passes.count_answered_passes_since(held.received_at));
        order.get_start_deadline() <= now.add_ms(OVERDUE_MS)
            && (order.execute_at.is_some() || pass_count <= MAX_URGENT_PASS_COUNT)
    }

    fn should_send_bundle(
        &self,
        now: MissionTime,
        peer: NodeId,
        session: &CourierSession,
        command: CommandId,
        held: &HeldBundle,
        is_useful_carrier: bool,
    ) -> bool {
        let node = self.config.node;
        let signed = get_command(&held.bundle);
        let target = signed.order.satellite;
        let is_unloggable = peer.is_satellite() && self.exhausted_shares.contains(&held.get_share());
        if is_unloggable || self.lacks_authority(signed) || self.is_retired_peer(peer) {
            return false;
        }
        if target == peer || session.kind == SessionKind::Wan {
            // A target that takes no command would get its whole backlog from every carrier. Gateways send it up to the limit.
            let is_budgeted = node.is_satellite() && session.kind == SessionKind::TwoWayPass;
            let lacks_room = (is_budgeted && session.remaining_pass_bytes == 0)
                || (session.is_at_limit && !self.is_delivery_urgent(now, held));
            return !(lacks_room && is_overdue(now, held));
        }
        // An accepted software load still travels, because it entitles carriers to the image.
        if target == node || self.outcomes.find_copy_kind(command, signed).is_some() {
            return held.get_image().is_some() && is_overdue(now, held);
        }
        is_overdue(now, held) || is_useful_carrier
    }
}
