//! Cancellations and confirmations. They are idempotent and act on arrival, so no restart or clock delays them.
//!
//! Any operator can sign a copy of such an order, and all copies have one identifier. An outcome ends them all, so no
//! outcome depends on who has signed: a copy without authority has no effect, and another copy replaces it.

use super::decision::Decision;
use super::state::{Record, Stage, get_command, get_order};
use super::{Gate, GateInputs, Hold};
use crate::HOUR_MS;
use orbital_protocol::*;
use std::sync::Arc;

/// A valid cancellation waits this long for a command whose record an old disk may have lost.
pub(super) const TARGET_TIMEOUT_MS: u64 = HOUR_MS;

/// Whether the signers of one copy of an order suffice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Authority {
    Insufficient,
    /// It depends on a target that is not pending, or on a revocation that is not final.
    Unknown,
    Sufficient,
}

impl Gate {
    pub(super) fn check_authority(&self, inputs: &GateInputs, bundle: &CommandBundle) -> Authority {
        let signed = get_command(bundle);
        let target = match signed.order.compute_target_id() {
            _ if !inputs.is_authorized(inputs.root, bundle) => return Authority::Insufficient,
            None if inputs.is_revocation_witnessed(bundle) => return Authority::Unknown,
            None => return Authority::Sufficient,
            Some(target) => target,
        };
        let registry = inputs.resolve_registry(inputs.root, signed);
        let has_authority_over =
            |copy: Option<&SignedCommand>| signed.has_authority_over(copy, inputs.verifier.get_context(), &registry);
        let Some(pending) = self.state.get_pending_bundle(&target).map(|bundle| get_command(bundle)) else {
            return if has_authority_over(None) { Authority::Sufficient } else { Authority::Unknown };
        };
        // The signers of every copy have signed the command, whichever copy the gate has admitted.
        let has_authority_over_other_copy = || {
            let copies = (inputs.list_command_copies)(target);
            copies.iter().any(|copy| copy.order == pending.order && copy != pending && has_authority_over(Some(copy)))
        };
        match has_authority_over(Some(pending)) || has_authority_over_other_copy() {
            true => Authority::Sufficient,
            false => Authority::Insufficient,
        }
    }

    /// Returns whether `bundle` is the first order that cancels a pending command, or that releases a held one. No limit
    /// applies to such an order; the limits on commands bound their number.
    pub fn is_exempt_from_limits(&self, inputs: &GateInputs, bundle: &CommandBundle) -> bool {
        let Ok(SignedCommand { order, .. }) = bundle.get_command() else { return false };
        let Some(target) = order.compute_target_id() else { return false };
        let is_effective = |bundle: &CommandBundle| {
            let order = get_order(bundle);
            let has_effect = match order.action {
                CommandAction::Confirm { boot, .. } => {
                    boot == self.config.boot && self.holds.get(&target) == Some(&Hold::Reported)
                }
                _ => self.state.get_pending_bundle(&target).is_some(),
            };
            has_effect && order.is_unconditional() && self.check_authority(inputs, bundle) == Authority::Sufficient
        };
        let is_rival = |other: &&Arc<CommandBundle>| {
            get_order(other).action == order.action && get_order(other).compute_target_id() == Some(target)
        };
        is_effective(bundle) && !self.list_pending_bundles().filter(is_rival).any(|other| is_effective(other))
    }

    /// Applies the pending cancellation or confirmation of `target` in `bundle`, and returns its own decision.
    pub(super) fn apply_control_order(
        &mut self,
        inputs: &GateInputs,
        bundle: &CommandBundle,
        target: CommandId,
    ) -> Decision {
        let order = get_order(bundle);
        let bounds = self.clock.get_bounds();
        let is_due = order.execute_at.is_none_or(|time| time <= bounds.latest);
        let has_authority = self.check_authority(inputs, bundle) == Authority::Sufficient;
        let kind = match (self.check_predecessor(order), &order.action) {
            (Some(Decision::Refuse(kind)), _) => Some(kind),
            (None, CommandAction::Cancel { .. }) if is_due => {
                if has_authority {
                    self.cancel_target(inputs.root, order, target);
                }
                self.get_cancellation_outcome(target)
            }
            (None, CommandAction::Confirm { boot, .. }) if *boot != self.config.boot => Some(OutcomeKind::WrongBoot),
            (None, CommandAction::Confirm { .. }) if is_due => self.apply_confirmation(inputs, target, has_authority),
            _ => None,
        };
        let has_expired = self.clock.has_peer_time() && bounds.earliest > order.not_after;
        if kind.is_some() || !has_expired {
            return kind.map_or(Decision::Wait, Decision::Finish);
        }
        // The target's window has ended too. Without a record, a corrected clock would let it run uncancelled.
        if matches!(order.action, CommandAction::Cancel { .. }) && self.state.get_stage(&target).is_none() {
            self.refuse_unseen_target(order, target, OutcomeKind::Expired);
        }
        Decision::Finish(OutcomeKind::Expired)
    }

    fn cancel_target(&mut self, root: &RootState, cancellation: &CommandOrder, target: CommandId) {
        // The target is blocked in any incarnation, because a recovery command would run in any.
        let is_obsolete = root.is_incarnation_obsolete(self.config.satellite, cancellation.incarnation);
        let kind = if is_obsolete { OutcomeKind::WrongIncarnation } else { OutcomeKind::Cancelled };
        // Only the target itself can show that no boot whose records are lost could have run it. It may never arrive.
        let needs_target = !is_obsolete && self.may_lack_records_at(cancellation.not_before.add_ms(1));
        let accepted_at = self.state.records[&cancellation.compute_id()].get_acceptance_time();
        let has_timed_out = accepted_at.is_some_and(|time| self.clock.get_time() >= time.add_ms(TARGET_TIMEOUT_MS));
        match self.state.get_stage(&target) {
            Some(Stage::Pending { .. }) => self.refuse_command(target, kind),
            None if !needs_target || has_timed_out => self.refuse_unseen_target(cancellation, target, kind),
            _ => {}
        }
    }

    /// The target has the same window as its cancellation, so it is blocked for all of it.
    fn refuse_unseen_target(&mut self, cancellation: &CommandOrder, target: CommandId, kind: OutcomeKind) {
        let record = self.state.records[&cancellation.compute_id()].clone();
        self.insert_record(target, Record { runnable_from: cancellation.not_before.add_ms(1), ..record });
        self.refuse_command(target, kind);
    }

    fn get_cancellation_outcome(&self, target: CommandId) -> Option<OutcomeKind> {
        match *self.state.get_stage(&target)? {
            Stage::Pending { .. } => None,
            Stage::Started => Some(OutcomeKind::CancelledTooLate),
            Stage::Finished { kind, .. } => Some(kind.derive_cancellation_outcome()),
        }
    }

    fn apply_confirmation(
        &mut self,
        inputs: &GateInputs,
        target: CommandId,
        has_authority: bool,
    ) -> Option<OutcomeKind> {
        let Stage::Pending { bundle, accepted_at } = self.state.get_stage(&target)? else {
            return Some(OutcomeKind::Expired);
        };
        // A wiped satellite may know only revoked keys. It holds nothing before it has rejoined.
        let awaits_rejoin = inputs.is_suspended && !self.holds.contains_key(&target);
        if !has_authority || awaits_rejoin || (accepted_at.is_none() && inputs.awaits_root_block(bundle)) {
            return None;
        }
        self.holds.insert(target, Hold::Released);
        self.report_outcome(target, OutcomeKind::Accepted);
        Some(OutcomeKind::Executed)
    }
}
