//! Keeps the copies of an order apart.
//!
//! Any operator can sign a cancellation or confirmation, and only its target shows whose signature counts. A revocation
//! can void one copy of a command and leave another valid. Each set of signers therefore has its own tag, so that no
//! copy displaces another in a store or an inventory.

use super::bundles::HeldBundle;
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

    /// Returns whether the confirmation or cancellation `signed` names a command that is here, and has authority over none of its copies.
    pub(super) fn lacks_authority(&self, signed: &SignedCommand) -> bool {
        let Some(target) = signed.order.compute_target_id() else { return false };
        let mut copies = self.list_command_copies(target).peekable();
        let context = self.config.verifier.get_context();
        copies.peek().is_some()
            && !copies.any(|copy| signed.has_authority_over(Some(copy), context, &self.resolve_registry(signed)))
    }
}
