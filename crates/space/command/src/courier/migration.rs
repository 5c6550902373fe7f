//! Cancellation orders, and peers that know no barrier: all that only a fleet in format 3 needs.
//!
//! Such a fleet cancels with one order per command, and orders that were logged before the switch to format 4 still count.
//! Unless its owner or two people have signed an order, only its command shows whether it has authority. The target then
//! needs the cancelled command as evidence, and a briefing must let it tell the void orders from the others.

use super::cancellation_store::{Authority, HeldCancellation};
use super::session::CourierSession;
use super::{Courier, Tag};
use orbital_protocol::*;

impl Courier {
    /// Lists the tags of the stored orders for `command` whose signers have no authority over it.
    pub fn list_void_copies(&self, command: CommandId) -> Vec<Tag> {
        let orders = self.cancellations.list_for_command(command);
        orders.filter(|held| held.authority == Authority::Void).map(|held| held.tag).collect()
    }

    pub(super) fn count_void_orders(&self, target: NodeId) -> usize {
        self.cancellations.list_for_target(target).filter(|held| held.authority == Authority::Void).count()
    }

    /// Returns whether every peer decodes format 4.
    pub(super) fn has_barriers(&self) -> bool {
        self.root.registry.get_format() >= FleetFormat::V4
    }

    /// Returns whether peers can use `held`. Release a96668e5 counts an order without a valid proof as a forgery. An entry
    /// leaves in any case, since the fleet may have switched before this node knows.
    pub(super) fn is_forwardable(&self, held: &HeldCancellation) -> bool {
        self.has_barriers() || held.is_proven
    }

    /// Returns whether data for the target of `held` waits until that is sent. Without barriers, the orders for unknown
    /// commands only take their turns, since no validator limits their number.
    pub(super) fn is_blocking(&self, held: &HeldCancellation) -> bool {
        let is_open = |command: &CommandId| {
            self.bundles.find_bundle(*command).is_some() || self.outcomes.is_accepted(held.target, *command)
        };
        self.has_barriers() || held.commands.iter().any(is_open)
    }

    /// Without barriers, returns whether `peer` has answered this pass, and has yet to sign for the cancellation of a command
    /// that it holds. The frame with that cancellation may be lost.
    pub(super) fn awaits_signature(&self, peer: NodeId, session: &CourierSession) -> bool {
        let is_on_board = |command: &CommandId| {
            session.inventory.contains(&Tag::from_command(peer, *command)) && !self.outcomes.has_ended(peer, *command)
        };
        !self.has_barriers()
            && self.cancellations.list_active(peer).any(|held| {
                held.is_proven
                    && !held.is_entry()
                    && held.commands.iter().any(is_on_board)
                    && !session.inventory.contains(&held.tag)
                    && held.authority == Authority::Sufficient
                    && !self.outcomes.has_outcome(peer, held.id)
            })
    }

    /// Call it whenever a copy of `command` has arrived or left.
    pub(super) fn judge_cancellation_orders(&mut self, command: CommandId) {
        let orders = self.cancellations.list_for_command(command).filter(|held| !held.is_entry()).filter_map(|held| {
            let authority = self.judge_order(held.get_command());
            (authority != held.authority).then(|| HeldCancellation { authority, ..held.clone() })
        });
        Vec::from_iter(orders).into_iter().for_each(|held| self.cancellations.insert_cancellation(held));
    }

    /// Lists what a briefing without a barrier must name: each cancelled command, with the tag of its order if that may be void.
    pub(super) fn list_announced_cancellations(&self, target: NodeId) -> Vec<(CommandId, Option<Tag>)> {
        let cancellations = self.cancellations.list_active(target).filter(|_| !self.has_barriers());
        let announced = cancellations.flat_map(|held| {
            let tag = (held.authority == Authority::Unknown).then_some(held.tag);
            held.commands.iter().map(move |command| (*command, tag))
        });
        announced.collect()
    }

    pub(super) fn judge_order(&self, order: &SignedCommand) -> Authority {
        let has_command = order.order.compute_cancelled_id().is_some_and(|id| self.bundles.find_bundle(id).is_some());
        if self.lacks_authority(order) {
            Authority::Void
        } else if has_command
            || order.may_cancel_unseen(self.config.verifier.get_context(), &self.resolve_registry(order))
        {
            Authority::Sufficient
        } else {
            Authority::Unknown
        }
    }
}
