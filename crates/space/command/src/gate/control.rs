//! Cancellations and confirmations. They are idempotent and act on arrival, so no restart or clock delays them.
//!
//! Any operator can sign a copy of such an order, and all copies have one identifier. An outcome ends them all, so no
//! outcome depends on who has signed: a copy without authority has no effect, and another copy replaces it.

use super::decision::Decision;
use super::state::{Stage, get_command, get_order};
use super::{Gate, GateInputs, Hold};
use crate::HOUR_MS;
use orbital_protocol::*;

/// A valid cancellation waits this long for a command whose record an old disk may have lost.
pub(super) const TARGET_TIMEOUT_MS: u64 = HOUR_MS;

/// Whether the signers of one copy of an order suffice. For a cancellation or confirmation, that depends on its target.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Authority {
    Insufficient,
    /// It depends on the target, which is not pending.
    Unknown,
    Sufficient,
}

impl Gate {
    pub(super) fn check_authority(&self, root: &RootState, bundle: &CommandBundle) -> Authority {
        if !self.is_still_authorized(root, bundle) {
            return Authority::Insufficient;
        }
        let signed = get_command(bundle);
        let Some(target) = signed.order.compute_target_id() else { return Authority::Sufficient };
        let target = self.state.get_pending_bundle(&target).map(|bundle| get_command(bundle));
        match (signed.has_authority_over(target, self.config.verifier.get_context(), &root.registry), target) {
            (true, _) => Authority::Sufficient,
            (false, None) => Authority::Unknown,
            (false, Some(_)) => Authority::Insufficient,
        }
    }

    /// Applies the pending cancellation or confirmation `command`. Returns its outcome, or `None` if it must wait.
    pub(super) fn apply_control_order(
        &mut self,
        inputs: &GateInputs<'_>,
        command: CommandId,
        bundle: &CommandBundle,
    ) -> Option<OutcomeKind> {
        let order = get_order(bundle);
        let bounds = self.clock.get_bounds();
        let is_due = order.execute_at.is_none_or(|time| time <= bounds.latest);
        let kind = match (self.check_predecessor(order), &order.action) {
            (Some(Decision::Refuse(kind)), _) => Some(kind),
            (None, CommandAction::Cancel { .. }) if is_due => self.apply_cancellation(inputs.root, command, bundle),
            (None, CommandAction::Confirm { boot, .. }) if *boot != self.config.boot => Some(OutcomeKind::WrongBoot),
            (None, CommandAction::Confirm { .. }) if is_due => self.apply_confirmation(inputs, bundle),
            _ => None,
        };
        let has_expired = self.clock.has_peer_time() && bounds.earliest > order.not_after;
        if kind.is_some() || !has_expired {
            return kind;
        }
        // The target's window has ended too. Without a record, a corrected clock would let it run uncancelled.
        if let Some(target) = order.compute_cancelled_id().filter(|target| !self.has_record(target)) {
            let kind = self.select_unseen_target_outcome(command, order, OutcomeKind::Expired);
            self.block_unseen_target(command, target, kind.unwrap_or(OutcomeKind::EffectUnknown));
        }
        Some(OutcomeKind::Expired)
    }

    /// The target has the same `not_after` as its cancellation, so it is blocked for its whole window.
    fn block_unseen_target(&mut self, cancellation: CommandId, target: CommandId, kind: OutcomeKind) {
        self.insert_record(target, self.state.records[&cancellation].clone());
        self.finish_command(target, kind);
    }

    fn apply_cancellation(
        &mut self,
        root: &RootState,
        command: CommandId,
        bundle: &CommandBundle,
    ) -> Option<OutcomeKind> {
        let order = get_order(bundle);
        let target = order.compute_cancelled_id()?;
        if !matches!(self.state.get_stage(&target), Some(Stage::Started | Stage::Finished { .. })) {
            if self.check_authority(root, bundle) != Authority::Sufficient {
                return None;
            }
            // The target is blocked in any incarnation, because a recovery command would run in any.
            let is_obsolete = order.incarnation < root.get_incarnation(self.config.satellite);
            let kind = if is_obsolete { OutcomeKind::WrongIncarnation } else { OutcomeKind::Cancelled };
            if self.has_record(&target) {
                self.refuse_command(target, kind);
            } else {
                let kind = self.select_unseen_target_outcome(command, order, kind)?;
                self.block_unseen_target(command, target, kind);
            }
        }
        Some(match self.state.records[&target].stage {
            Stage::Started
            | Stage::Finished { kind: OutcomeKind::Executed | OutcomeKind::Forwarded | OutcomeKind::Failed, .. } => {
                OutcomeKind::CancelledTooLate
            }
            Stage::Finished { kind, .. } if kind.is_effect_unknown() => kind,
            Stage::Finished { .. } => OutcomeKind::Executed,
            Stage::Pending { .. } => unreachable!("command {target} is pending after its cancellation"),
        })
    }

    /// Only the target itself can show that no boot whose records are lost could have run it. It may never arrive.
    fn select_unseen_target_outcome(
        &self,
        cancellation: CommandId,
        order: &CommandOrder,
        refusal: OutcomeKind,
    ) -> Option<OutcomeKind> {
        if refusal.is_effect_unknown() || self.get_completeness_time().is_some_and(|time| time <= order.not_before) {
            return Some(refusal);
        }
        let deadline = self.state.records[&cancellation].get_acceptance_time()?.add_ms(TARGET_TIMEOUT_MS);
        (self.clock.get_time() >= deadline).then_some(OutcomeKind::EffectUnknown)
    }

    fn apply_confirmation(&mut self, inputs: &GateInputs<'_>, confirmation: &CommandBundle) -> Option<OutcomeKind> {
        let target = get_order(confirmation).compute_confirmed_id()?;
        let Some(target_bundle) = self.state.records.get(&target)?.get_pending_bundle() else {
            return Some(OutcomeKind::Expired);
        };
        if self.check_authority(inputs.root, confirmation) != Authority::Sufficient
            || self.awaits_root_block(inputs, target, target_bundle)
            || (inputs.is_suspended && !self.holds.contains_key(&target))
        {
            return None;
        }
        self.holds.insert(target, Hold::Released);
        self.report_acceptance(target);
        Some(OutcomeKind::Executed)
    }
}
