//! Withholds the *triggers* of a cancelled command: its predecessors, and their and its own confirmations and images. If the
//! command is on board, a trigger that overtakes the cancellation starts it.

use super::bundles::{HeldBundle, Priority};
use super::session::CourierSession;
use super::{Courier, Tag};
use crate::gate::get_command;
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// A command follows at most this many cancellations that only may concern it, so that a flood delays it by part of a pass.
const MAX_PRECEDING_CANCELLATION_COUNT: usize = 128;

/// What one session must not send yet.
#[derive(Default)]
pub(super) struct WithheldTriggers {
    /// Predecessors and confirmations.
    pub commands: BTreeSet<CommandId>,
    pub images: BTreeSet<BlobId>,
    /// The cancelled commands that a trigger would start first.
    triggered_commands: BTreeSet<CommandId>,
    /// [`Courier::withhold_possible_triggers`] has withheld something, which any sent cancellation may release.
    pub has_possible_trigger: bool,
}

/// The target and the operator of cancellations, and whether the target has listed their commands in this pass.
type CancellationGroup = (NodeId, PrincipalId, bool);

impl WithheldTriggers {
    /// Returns whether a trigger waits for `order`, which must then precede the other cancellations of its operator.
    pub fn awaits_cancellation(&self, order: &CommandOrder) -> bool {
        !self.triggered_commands.is_empty()
            && order.compute_cancelled_id().is_some_and(|command| self.triggered_commands.contains(&command))
    }
}

impl Courier {
    /// `known` is what `peer` has listed or been sent in this session, and `inventory` what it has listed, if it has answered.
    pub(super) fn list_withheld_triggers(
        &self,
        peer: NodeId,
        known: &BTreeSet<Tag>,
        inventory: Option<&BTreeSet<Tag>>,
    ) -> WithheldTriggers {
        let mut cancelled = self.list_withheld_commands(peer, inventory);
        // A command that is not known to be on board delays no trigger until the next downlink, which may come too late for it.
        cancelled.retain(|command, signed| {
            let target = signed.order.satellite;
            let mut controls = self.bundles.list_control_orders(*command);
            self.is_accepted(target, *command)
                || (target == peer && known.contains(&Tag::from_command(target, *command)))
                || !controls.any(|(_, held)| {
                    held.priority == Priority::Cancellation && held.is_attached && known.contains(&held.copy_tag)
                })
        });
        self.collect_triggers(peer, &cancelled)
    }

    /// Lists the held commands that wait for their target's signature for a cancellation of a command on board.
    pub(super) fn list_stalled_triggers(&self) -> BTreeSet<CommandId> {
        let node = self.config.node;
        let mut cancelled = self.list_withheld_commands(node, None);
        cancelled
            .retain(|id, signed| self.is_accepted(signed.order.satellite, *id) && self.has_cancellation(*id, signed));
        let mut commands = self.collect_triggers(node, &cancelled).commands;
        commands.retain(|id| self.bundles.find_bundle(*id).is_some_and(|held| !self.is_on_board(*id, held)));
        commands
    }

    /// A node that lacks a cancelled command cannot tell its triggers. Removes each of `candidates` that may be one, and
    /// withholds such images, while that cancellation is among `candidates` too.
    pub(super) fn withhold_possible_triggers(
        &self,
        peer: NodeId,
        session: &mut CourierSession,
        candidates: &mut Vec<(CommandId, HeldBundle)>,
    ) {
        let cancellations = self.group_cancellations_of_unknown_commands(peer, session, candidates);
        let is_below_limit = session.queue.count_sent_cancellations() < MAX_PRECEDING_CANCELLATION_COUNT;
        let may_be_trigger = |held: &HeldBundle| {
            let SignedCommand { order, signatures } = get_command(&held.bundle);
            let must_precede = |(&(target, operator, is_listed), &logged_at): (&CancellationGroup, &MissionTime)| {
                let is_signer = signatures.iter().any(|(signer, _)| *signer == operator);
                let was_issued = order.extensions.issued_at <= Some(logged_at);
                let precedes_unlisted = (is_signer || target == peer) && is_below_limit && was_issued;
                target == order.satellite && if is_listed { is_signer || is_below_limit } else { precedes_unlisted }
            };
            held.priority != Priority::Cancellation && cancellations.iter().any(must_precede)
        };
        let loads = self.bundles.list_bundles().filter(|held| held.get_image().is_some() && may_be_trigger(held));
        let images = Vec::from_iter(loads.filter_map(HeldBundle::get_image));
        let removed_count = candidates.extract_if(.., |(_, held)| may_be_trigger(held)).count();
        session.triggers.has_possible_trigger = removed_count > 0 || !images.is_empty();
        session.triggers.images.extend(images);
    }

    /// Returns the latest ledger time of each group. A gateway rarely lacks a command on board, so it counts only listed ones.
    fn group_cancellations_of_unknown_commands(
        &self,
        peer: NodeId,
        session: &CourierSession,
        candidates: &[(CommandId, HeldBundle)],
    ) -> BTreeMap<CancellationGroup, MissionTime> {
        let mut groups = BTreeMap::<_, MissionTime>::new();
        for (_, held) in candidates {
            let target = held.get_order().satellite;
            let Some(command) = held.get_order().compute_cancelled_id() else { continue };
            let has_answered = target == peer && session.peer_inventory_time.is_some();
            let is_listed = has_answered && session.inventory.contains(&Tag::from_command(target, command));
            let may_be_on_board =
                is_listed || (!has_answered && self.config.node.is_satellite() && peer.is_satellite());
            let has_ended = self.find_kind(target, command).is_some_and(OutcomeKind::is_terminal);
            if may_be_on_board && !has_ended && self.find_open_command(target, command).is_none() {
                let time = groups.entry((target, held.operator, is_listed)).or_default();
                *time = held.bundle.leaf.time.max(*time);
            }
        }
        groups
    }

    fn collect_triggers(&self, peer: NodeId, cancelled: &BTreeMap<CommandId, &SignedCommand>) -> WithheldTriggers {
        // A lone operator must not be able to delay another's command by naming it as a predecessor.
        let find_lone_operator = |signed: &SignedCommand| match signed.order.needs_two_signers(&self.root.registry) {
            true => None,
            false => signed.find_operator(self.config.verifier.get_context(), &self.root.registry).ok(),
        };
        let lone_operators =
            BTreeMap::from_iter(cancelled.iter().map(|(id, signed)| (*id, find_lone_operator(signed))));
        let mut triggers = WithheldTriggers::default();
        let mut visited = BTreeSet::new();
        for (&command, &signed) in cancelled {
            let order = &signed.order;
            let has_own_trigger = self.add_confirmations_and_image(peer, command, &mut triggers);
            let lone_operator = lone_operators[&command];
            let has_covering_walk =
                |id: &CommandId| lone_operators.get(id).is_some_and(|other| other.is_none() || *other == lone_operator);
            let mut next = order.predecessor;
            while let Some(id) = next.filter(|id| !has_covering_walk(id) && visited.insert((*id, lone_operator)))
                && let Some(predecessor) = self.find_open_command(order.satellite, id)
            {
                let is_signer = |operator| predecessor.signatures.iter().any(|(signer, _)| *signer == operator);
                if lone_operator.is_none_or(is_signer) {
                    triggers.commands.insert(id);
                    self.add_confirmations_and_image(peer, id, &mut triggers);
                }
                next = predecessor.order.predecessor;
            }
            let has_predecessor = (order.predecessor)
                .is_some_and(|id| !has_covering_walk(&id) && self.find_open_command(order.satellite, id).is_some());
            if has_predecessor || has_own_trigger {
                triggers.triggered_commands.insert(command);
            }
        }
        triggers
    }

    /// Returns whether `command` has a confirmation, or an image for `peer`.
    fn add_confirmations_and_image(&self, peer: NodeId, command: CommandId, triggers: &mut WithheldTriggers) -> bool {
        let controls = self.bundles.list_control_orders(command);
        let confirmations = controls.filter(|(_, held)| held.priority != Priority::Cancellation);
        let confirmations = Vec::from_iter(confirmations.map(|(id, _)| id));
        let held = self.bundles.find_bundle(command).filter(|held| held.get_order().satellite == peer);
        let image = held.and_then(|held| held.get_image());
        triggers.commands.extend(&confirmations);
        triggers.images.extend(image);
        image.is_some() || !confirmations.is_empty()
    }

    /// Lists the open commands that [`Self::is_withheld`] keeps from `peer`, whether or not this node still holds them.
    fn list_withheld_commands(
        &self,
        peer: NodeId,
        inventory: Option<&BTreeSet<Tag>>,
    ) -> BTreeMap<CommandId, &SignedCommand> {
        let mut commands = BTreeMap::new();
        for (satellite, command) in self.list_possibly_cancelled_commands() {
            let inventory = inventory.filter(|_| satellite == peer);
            if let Some(signed) = self.find_open_command(satellite, command)
                && (self.list_command_copies(command).chain([signed]))
                    .all(|copy| self.is_withheld(command, copy, inventory))
            {
                commands.insert(command, signed);
            }
        }
        commands
    }

    /// A carrier drops an accepted command, and then has only the copy in the target's link.
    fn find_open_command(&self, satellite: NodeId, command: CommandId) -> Option<&SignedCommand> {
        let held = self.bundles.find_bundle(command).map(|held| get_command(&held.bundle));
        let signed = held.or_else(|| {
            self.list_admitted_copies(satellite, command).next().filter(|_| self.is_accepted(satellite, command))
        });
        signed.filter(|signed| signed.order.satellite == satellite)
    }
}
