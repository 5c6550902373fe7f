//! Keeps a command and its cancellation together: no node sends a command while it knows an authorized cancellation.
//!
//! The cancellation of an open command is *attached* to it, and is then outside every quota. Of any other cancellation
//! that a node cannot store, it keeps the signed order, which withholds the command until the bundle arrives again.

use super::bundles::{HeldBundle, Priority};
use super::retention::is_past_grace;
use super::{Courier, Tag};
use crate::gate::get_command;
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// Whether a gateway has the cancellations that were logged before its start. A satellite cannot tell, and counts as current.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StoreStatus {
    /// The node sends no briefing, and no command that was logged up to `start_time`, whatever its source.
    CatchingUp {
        start_time: MissionTime,
    },
    /// The validators have not answered in time. A briefing excludes a cancellation only of the commands in the store.
    Unconfirmed,
    Current,
}

/// Authorized cancellations without their proofs, because the store was full or the proof does not verify yet.
pub struct UnstoredCancellations {
    max_count_per_operator: usize,
    /// By the cancelled command and [`HeldBundle::copy_tag`], each with its operator.
    cancellations: BTreeMap<(CommandId, Tag), (PrincipalId, SignedCommand)>,
    counts: BTreeMap<PrincipalId, usize>,
}

impl UnstoredCancellations {
    pub fn new(max_count_per_operator: usize) -> Self {
        Self { max_count_per_operator, cancellations: BTreeMap::new(), counts: BTreeMap::new() }
    }

    /// Lists each cancellation with its command, its copy tag and its operator.
    pub fn list_cancellations(&self) -> impl Iterator<Item = (CommandId, Tag, PrincipalId, &SignedCommand)> {
        self.cancellations
            .iter()
            .map(|((command, copy_tag), (operator, signed))| (*command, *copy_tag, *operator, signed))
    }

    pub fn remove_cancellation(&mut self, command: CommandId, copy_tag: Tag) {
        if let Some((operator, _)) = self.cancellations.remove(&(command, copy_tag)) {
            *self.counts.entry(operator).or_default() -= 1;
        }
    }

    pub fn remove_expired_cancellations(&mut self, now: MissionTime) {
        let expired = self.list_cancellations().filter(|(.., signed)| is_past_grace(now, &signed.order));
        for (command, copy_tag) in Vec::from_iter(expired.map(|(command, copy_tag, ..)| (command, copy_tag))) {
            self.remove_cancellation(command, copy_tag);
        }
    }

    fn insert_cancellation(&mut self, command: CommandId, copy_tag: Tag, operator: PrincipalId, signed: SignedCommand) {
        self.remove_cancellation(command, copy_tag);
        let count = self.counts.entry(operator).or_default();
        if *count >= self.max_count_per_operator {
            return tracing::warn!(%command, operator = operator.0, count, "too many cancellations are not stored");
        }
        *count += 1;
        self.cancellations.insert((command, copy_tag), (operator, signed));
    }

    fn list_cancellations_of(&self, command: CommandId) -> impl Iterator<Item = &SignedCommand> {
        self.cancellations.range((command, Tag(0))..=(command, Tag(u64::MAX))).map(|(_, (_, signed))| signed)
    }
}

impl Courier {
    /// Returns whether this node knows a cancellation with authority over `target`, whose identifier is `command`.
    pub fn has_cancellation(&self, command: CommandId, target: &SignedCommand) -> bool {
        self.has_stored_cancellation(command, target) || self.has_only_unstored_cancellation(command, target)
    }

    /// Returns whether [`Self::has_cancellation`] holds, but for no cancellation that this node can forward or apply.
    pub fn has_only_unstored_cancellation(&self, command: CommandId, target: &SignedCommand) -> bool {
        let has_authority = |cancellation: &SignedCommand| {
            cancellation.authorize(self.config.verifier.get_context(), &self.resolve_registry(cancellation)).is_ok()
                && self.may_cancel_any_copy(cancellation, command, target)
        };
        self.unstored_cancellations.list_cancellations_of(command).any(has_authority)
            && !self.has_stored_cancellation(command, target)
    }

    /// Returns whether a restart from the last result of [`Self::take_state`] could send a cancelled command.
    pub fn has_unsaved_cancellation(&self) -> bool {
        self.has_unsaved_cancellation
    }

    pub fn get_store_status(&self) -> StoreStatus {
        self.store_status
    }

    pub fn set_store_status(&mut self, status: StoreStatus) {
        self.revision += u64::from(self.store_status != status);
        self.store_status = status;
    }

    /// Returns whether `target`, a copy of `command`, could overtake a cancellation. The gate may need the command to judge
    /// the cancellation, so a copy that gives the cancellation its authority follows once the target has signed that it has
    /// the cancellation, or another copy. That a cancellation was sent proves nothing: it may be lost or refused.
    /// `target_inventory` is what the target has listed in this pass, and `None` for a carrier or a one-way pass.
    pub(super) fn is_withheld(
        &self,
        command: CommandId,
        target: &SignedCommand,
        target_inventory: Option<&BTreeSet<Tag>>,
    ) -> bool {
        let satellite = target.order.satellite;
        if !self.has_cancellation(command, target) {
            return self.bundles.list_copies(command).any(|held| self.is_withheld_at_startup(held));
        }
        let may_have_other_copy =
            self.bundles.list_copies(command).nth(1).is_some() && self.is_accepted(satellite, command);
        let is_listed = |tag: Tag| target_inventory.is_some_and(|tags| tags.contains(&tag));
        !self.list_unconditional_cancellations(command).any(|(id, cancellation)| {
            let signed = get_command(&cancellation.bundle);
            // Of the copies that it cannot judge yet, a gate signs for only the first. Its courier keeps the others.
            let is_copy_listed = cancellation.copy_tag != cancellation.tag && is_listed(cancellation.copy_tag);
            // The acceptance may be of an earlier boot. Release 10e8ad4 lists every copy by the tag of the order.
            let is_still_on_board = (is_copy_listed && self.has_outcome(satellite, id))
                || (is_listed(cancellation.tag) && self.has_outcome_for_copy(id, signed))
                || (target_inventory.is_none() && self.is_copy_on_current_disk(id, signed));
            (may_have_other_copy || is_still_on_board || self.find_copy_kind(id, signed).is_some())
                && signed.may_cancel(target, self.config.verifier.get_context(), &self.resolve_registry(signed))
        })
    }

    /// Lists each command for which [`Self::is_withheld`] may hold, with its target.
    pub(super) fn list_possibly_cancelled_commands(&self) -> BTreeSet<(NodeId, CommandId)> {
        let stored = self.bundles.list_control_targets().into_iter().flat_map(|command| {
            self.list_unconditional_cancellations(command).map(move |(_, held)| (held.get_order().satellite, command))
        });
        let unstored = self.unstored_cancellations.list_cancellations();
        let restored = self.bundles.list_entries().filter(|(_, held)| self.is_withheld_at_startup(held));
        stored
            .chain(unstored.map(|(command, .., signed)| (signed.order.satellite, command)))
            .chain(restored.map(|(command, held)| (held.get_order().satellite, *command)))
            .collect()
    }

    /// Attaches to `command`, if it is open, one cancellation and one confirmation of each operator.
    pub(super) fn attach_control_orders(&mut self, command: CommandId) {
        let mut slots = BTreeSet::new();
        let mut controls = Vec::from_iter(self.bundles.list_control_orders(command));
        controls.sort_by_key(|(_, held)| !held.is_attached);
        controls.retain(|(_, held)| {
            let order = held.get_order();
            let is_open = self.bundles.find_bundle(command).is_some() || self.is_accepted(order.satellite, command);
            is_open
                && order.is_unconditional()
                && !self.lacks_authority(held)
                && slots.insert((held.operator, held.priority))
        });
        let keys = BTreeSet::from_iter(controls.into_iter().map(|(id, held)| (id, held.copy_tag)));
        self.bundles.set_attached_orders(command, &keys);
    }

    /// Remembers `signed` if it is an unconditional cancellation. Its signatures must authorize it.
    pub(super) fn record_unstored_cancellation(&mut self, signed: &SignedCommand) {
        if let Some(command) = signed.order.compute_cancelled_id()
            && signed.order.is_unconditional()
            && let Ok(operator) =
                signed.find_operator(self.config.verifier.get_context(), &self.resolve_registry(signed))
        {
            let copy_tag = self.compute_copy_tag(signed);
            self.unstored_cancellations.insert_cancellation(command, copy_tag, operator, signed.clone());
            self.record_cancellation(command);
        }
    }

    /// Call it whenever `command` or a cancellation of it has arrived.
    pub(super) fn record_cancellation(&mut self, command: CommandId) {
        let Some(target) = self.bundles.find_bundle(command).map(|held| get_command(&held.bundle)) else { return };
        if self.has_cancellation(command, target) {
            self.lacks_cancellation |= self.has_only_unstored_cancellation(command, target);
            self.has_unsaved_cancellation = true;
            self.record_change();
        }
    }

    /// Returns whether `satellite` has signed for `command` in any boot, and has not ended it.
    pub(super) fn is_accepted(&self, satellite: NodeId, command: CommandId) -> bool {
        self.has_outcome(satellite, command)
            && !self.find_kind(satellite, command).is_some_and(OutcomeKind::is_terminal)
    }

    /// Lists the targets that lack a command which [`StoreStatus::CatchingUp`] withholds. A later command would overtake it.
    pub(super) fn list_targets_awaiting_catch_up(&self) -> BTreeSet<NodeId> {
        (self.bundles.list_entries())
            .filter(|(command, held)| self.is_withheld_at_startup(held) && !self.is_on_board(**command, held))
            .map(|(_, held)| held.get_order().satellite)
            .collect()
    }

    fn is_withheld_at_startup(&self, held: &HeldBundle) -> bool {
        matches!(self.store_status, StoreStatus::CatchingUp { start_time } if held.bundle.leaf.time <= start_time)
            && !held.get_order().action.is_control()
    }

    fn has_stored_cancellation(&self, command: CommandId, target: &SignedCommand) -> bool {
        let mut stored = self.list_unconditional_cancellations(command);
        stored.any(|(_, held)| self.may_cancel_any_copy(get_command(&held.bundle), command, target))
    }

    fn list_unconditional_cancellations(&self, command: CommandId) -> impl Iterator<Item = (CommandId, &HeldBundle)> {
        let controls = self.bundles.list_control_orders(command);
        controls.filter(|(_, held)| held.priority == Priority::Cancellation && held.get_order().is_unconditional())
    }

    fn may_cancel_any_copy(&self, cancellation: &SignedCommand, command: CommandId, target: &SignedCommand) -> bool {
        let other_copies = self.list_command_copies(command).filter(|copy| *copy != target);
        let context = self.config.verifier.get_context();
        let registry = self.resolve_registry(cancellation);
        [target].into_iter().chain(other_copies).any(|copy| cancellation.may_cancel(copy, context, &registry))
    }
}
