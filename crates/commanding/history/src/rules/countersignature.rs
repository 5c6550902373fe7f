//! A further approver's signature on an approved command, which keeps it valid if one of its signers leaves.

use super::{CommandRefusal, Permission, SignatureEffect, SignerContext, check_not_cancelled, check_not_finished};
use crate::{CommandReport, CommandSigner, CommandStage};
use orbital_protocol::*;

impl SignerContext {
    /// The principal adds its signature to those of `report.command`, and logs that copy.
    pub fn check_countersignature<'a>(&self, report: &'a CommandReport) -> Result<Permission<'a>, CommandRefusal> {
        let (command, stage, order) = (report.id, report.stage, &report.command.order);
        let refuse = |cause| Err(CommandRefusal::NotCountersignable { command, cause });
        check_not_finished(report)?;
        check_not_cancelled(report)?;
        if matches!(stage, CommandStage::Orphaned | CommandStage::Contested) {
            return Err(CommandRefusal::Orphaned { command, stage });
        }
        if self.now > order.get_start_deadline() {
            return Err(CommandRefusal::Expired(command));
        }
        if order.action.is_control() || !order.needs_two_signers(&self.state.registry) {
            return refuse("it is routine, a cancellation or a confirmation");
        }
        if !report.is_authorized || !report.release.has_valid_copy {
            return refuse("it has no valid approval; approve it instead");
        }
        // A gate would date the order by its new entry, and after the loss of its records could run it again.
        if order.extensions.issued_at.is_none() {
            return refuse("its order has no issued_at");
        }
        let is_pending = report.list_pending_countersigners().iter().any(|signer| signer.principal == self.principal);
        if is_pending || self.is_signer(&report.signers) {
            return Err(CommandRefusal::AlreadySigned(command));
        }
        if super::list_current_signers(&self.state.registry, &report.signers).count() >= MAX_COMMAND_SIGNATURE_COUNT {
            return refuse("it has the most signatures that a command can have");
        }
        self.require_role(Role::Approver)?;
        self.check_limits(order)?;
        Ok(Permission { effect: SignatureEffect::Countersign, report, request: None })
    }
}

impl CommandReport {
    /// Lists who has added a signature to `command` in a copy that its target has not reported as on board.
    pub fn list_pending_countersigners(&self) -> Vec<&CommandSigner> {
        let current_signers = || self.signers.iter().filter(|signer| signer.key_removed_at.is_none());
        let copies = self.authority.other_copies.iter().filter(|_| !self.is_terminal);
        let extending_copies = copies.filter(|(_, signers)| current_signers().all(|signer| signers.contains(signer)));
        let mut added = Vec::from_iter(extending_copies.flat_map(|(_, signers)| signers));
        added.retain(|signer| !self.signers.contains(signer));
        added.sort_by_key(|signer| signer.principal);
        added.dedup();
        added
    }
}
