//! Keeps the copies of an order apart.
//!
//! Any operator can sign a cancellation or confirmation, and only its target shows whose signature counts. A revocation
//! can void one copy of a command and leave another valid. Each set of signers therefore has its own tag, so that no
//! copy displaces another in a store or an inventory.

use super::bundles::{HeldBundle, Priority};
use super::{Courier, Tag};
use crate::gate::get_command;
use orbital_protocol::*;
use std::collections::BTreeSet;

impl Courier {
    /// The owner's copy of a cancellation or confirmation has the tag of the order itself.
    pub(super) fn compute_copy_tag(&self, signed: &SignedCommand) -> Tag {
        let order = &signed.order;
        let registry = self.resolve_registry(signed);
        let signers = signed.list_valid_signers(self.config.verifier.get_context(), &registry);
        let signers: BTreeSet<_> = signers.map(|(principal, _)| principal).collect();
        if order.action.is_control() && signers.iter().eq(&order.extensions.owner) {
            Tag::from_order(order)
        } else {
            Tag::from_signers(order, &signers)
        }
    }

    /// Returns the held copy that makes `signed`, whose identifier is `command`, redundant. It verifies no signature.
    pub(super) fn find_equivalent_copy(&self, command: CommandId, signed: &SignedCommand) -> Option<&HeldBundle> {
        self.bundles.list_copies(command).find(|held| get_command(&held.bundle) == signed)
    }

    /// Returns whether this node has verified and stored `bundle`, which holds `command`.
    pub fn holds_bundle(&self, command: CommandId, bundle: &CommandBundle) -> bool {
        self.bundles.list_copies(command).any(|held| *held.bundle == *bundle)
    }

    /// Lists the held copies of `command`.
    pub fn list_command_copies(&self, command: CommandId) -> impl Iterator<Item = &SignedCommand> {
        self.bundles.list_copies(command).map(|held| get_command(&held.bundle))
    }

    /// Lists the tags of the held cancellations of `command` whose signers have no authority over it.
    pub fn list_void_copies(&self, command: CommandId) -> Vec<Tag> {
        let copies = self.bundles.list_control_orders(command).map(|(_, held)| held);
        let cancellations = copies.filter(|held| held.priority == Priority::Cancellation);
        cancellations.filter(|held| self.lacks_authority(held)).map(|held| held.copy_tag).collect()
    }

    /// Returns whether `held` names a command that is here, and has authority over none of its copies.
    pub(super) fn lacks_authority(&self, held: &HeldBundle) -> bool {
        let Some(target) = held.get_order().compute_target_id() else { return false };
        let mut copies = self.list_command_copies(target).peekable();
        let context = self.config.verifier.get_context();
        let signed = get_command(&held.bundle);
        copies.peek().is_some()
            && !copies.any(|copy| signed.has_authority_over(Some(copy), context, &self.resolve_registry(signed)))
    }

    /// Like [`Self::find_kind`], but the acceptance of a cancellation or confirmation counts only for the accepted copy.
    pub(super) fn find_copy_kind(&self, command: CommandId, signed: &SignedCommand) -> Option<OutcomeKind> {
        let store = self.get_store(signed.order.satellite)?;
        let kind = store.find_kind(command)?;
        if kind.is_terminal() {
            return signed.order.is_ended_by(kind).then_some(kind);
        }
        (!signed.order.action.is_control() || self.has_outcome_for_copy(command, signed)).then_some(kind)
    }

    /// Returns whether the target has signed an outcome for the copy `signed` of `command` in any boot.
    pub(super) fn has_outcome_for_copy(&self, command: CommandId, signed: &SignedCommand) -> bool {
        self.list_admitted_copies(signed.order.satellite, command).any(|copy| copy == signed)
    }

    /// Lists the copies of `command` in the links of `satellite`.
    pub(super) fn list_admitted_copies(
        &self,
        satellite: NodeId,
        command: CommandId,
    ) -> impl Iterator<Item = &SignedCommand> {
        let reports = self.get_store(satellite).into_iter().flat_map(move |store| store.list_command_reports(command));
        reports.filter_map(|held| Some(&held.report.as_ref()?.get_link()?.get_copy()?.command))
    }

    /// Returns whether the target has signed for the copy `signed` of `command`, and has kept its disk since. A gate repeats
    /// an acceptance only after a start from an old disk.
    pub(super) fn is_copy_on_current_disk(&self, command: CommandId, signed: &SignedCommand) -> bool {
        let satellite = signed.order.satellite;
        let Some(store) = self.get_store(satellite) else { return false };
        let mut points = store.list_command_reports(command).filter_map(|held| held.point);
        self.is_accepted(satellite, command)
            && self.has_outcome_for_copy(command, signed)
            && points.any(|point| store.has_kept_disk_since(point.boot))
    }
}
