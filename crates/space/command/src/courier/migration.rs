//! Cancellation orders, and peers that know no barrier: all that only a fleet in format 3 needs.
//!
//! Such a fleet cancels with one order per command, and orders that were logged before the switch to format 4 still count.
//! Unless its owner or two people have signed an order, only its command shows whether it has authority. The target then
//! needs the cancelled command as evidence, and a briefing must let it tell the void orders from the others.

use super::cancellation_store::{Authority, HeldCancellation};
use super::session::CourierSession;
use super::{Courier, Tag};
use orbital_protocol::*;
use std::collections::BTreeSet;

impl Courier {
    /// Lists the tags of the stored orders for `command` whose signers have no authority over it.
    pub fn list_void_copies(&self, command: CommandId) -> Vec<Tag> {
        let orders = self.cancellations.list_for_command(command);
        orders.filter(|held| held.authority == Authority::Void).map(|held| held.tag).collect()
    }

    /// Returns a value that changes when [`Self::list_announced_cancellations`] may have become shorter.
    pub(super) fn get_announcement_version(&self, target: NodeId) -> Option<(usize, bool)> {
        let mut orders = self
            .cancellations
            .list_for_target(target)
            .filter(|held| held.authority != Authority::Sufficient)
            .peekable();
        let has_answered = self.sessions.get(&target).is_some_and(|session| session.answering_peer.is_some());
        orders.peek().is_some().then(|| (orders.filter(|held| held.authority == Authority::Void).count(), has_answered))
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

    /// Returns whether data for the target of `held` waits for it. An order that may be void must give its signer no veto, so it is
    /// exempt once the target has answered without listing its command. Without barriers, any order for an unknown command is,
    /// since no validator of format 3 limits their number.
    pub(super) fn is_blocking(&self, session: &CourierSession, held: &HeldCancellation) -> bool {
        let exists = |command: &CommandId| {
            self.bundles.find_bundle(*command).is_some() || self.may_be_on_board(session, held.target, *command)
        };
        let is_exempt = held.authority == Authority::Unknown && session.answering_peer == Some(held.target);
        (self.has_barriers() && !is_exempt) || held.commands.iter().any(exists)
    }

    /// Without barriers, a frame with a cancellation may be lost. Lists each cancelled command that may be on board `target`, and
    /// its predecessors, until the target has signed for the cancellation or the peer has listed it.
    pub(super) fn list_withheld_commands(&self, session: &CourierSession, target: NodeId) -> BTreeSet<CommandId> {
        let cancellations = self.cancellations.list_active(target).take_while(|_| !self.has_barriers());
        let unconfirmed = cancellations
            .filter(|held| !session.inventory.contains(&held.tag) && !self.outcomes.has_outcome(target, held.id));
        let mut withheld = BTreeSet::new();
        for &command in unconfirmed.flat_map(|held| &held.commands) {
            let mut next = self.may_be_on_board(session, target, command).then_some(command);
            while let Some(id) = next.filter(|id| withheld.insert(*id)) {
                let mut copies = self.list_command_copies(id).chain(self.outcomes.list_admitted_copies(target, id));
                next = copies.next().and_then(|signed| signed.order.predecessor);
            }
        }
        withheld
    }

    /// Returns whether `image` is that of one of [`Self::list_withheld_commands`].
    pub(super) fn is_image_withheld(&self, session: &CourierSession, image: BlobId) -> bool {
        let mut commands =
            self.bundles.list_load_targets(image).flat_map(|target| self.list_withheld_commands(session, target));
        commands.any(|command| self.bundles.find_bundle(command).is_some_and(|held| held.get_image() == Some(image)))
    }

    /// Call it whenever a copy of `command` has arrived or left.
    pub(super) fn judge_cancellation_orders(&mut self, command: CommandId) {
        let orders = self.cancellations.list_for_command(command).filter(|held| !held.is_entry()).filter_map(|held| {
            let authority = self.judge_order(held.get_command());
            (authority != held.authority).then(|| HeldCancellation { authority, ..held.clone() })
        });
        Vec::from_iter(orders).into_iter().for_each(|held| self.cancellations.insert_cancellation(held));
    }

    /// Lists what a briefing must name because no barrier covers it: each cancelled command, with the tag of its order if that may
    /// be void. Once `target` has listed its commands, such an order counts only for those.
    pub(super) fn list_announced_cancellations(&self, target: NodeId) -> Vec<(CommandId, Option<Tag>)> {
        let no_session = CourierSession::default();
        let session = self.sessions.get(&target).unwrap_or(&no_session);
        let cancellations = self.cancellations.list_active(target).filter(|held| {
            if self.is_blocking(session, held) {
                return !self.has_barriers();
            }
            held.authority == Authority::Sufficient || session.answering_peer.is_none()
        });
        let announced = cancellations.flat_map(|held| {
            let tag = (held.authority == Authority::Unknown).then_some(held.tag);
            held.commands.iter().map(move |command| (*command, tag))
        });
        announced.collect()
    }

    pub(super) fn may_be_on_board(&self, session: &CourierSession, target: NodeId, command: CommandId) -> bool {
        let is_listed = session.inventory.contains(&Tag::from_command(target, command));
        (is_listed || self.outcomes.has_outcome(target, command)) && !self.outcomes.has_ended(target, command)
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
