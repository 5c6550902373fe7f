//! Cancellations and confirmations. They are idempotent and act on arrival, so no restart or clock delays them.
//!
//! Any operator can sign a copy of such an order, and all copies have one identifier. An outcome ends them all, so no
//! outcome depends on who has signed: a copy without authority has no effect, and another copy replaces it.

use super::decision::Decision;
use super::state::{Record, Stage, get_command, get_order};
use super::{Gate, GateInputs, Hold};
use crate::HOUR_MS;
use orbital_protocol::*;

/// A valid cancellation waits this long for a command whose record an old disk may have lost.
pub(super) const TARGET_TIMEOUT_MS: u64 = HOUR_MS;

/// Whether the signers of one copy of an order suffice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Authority {
    Insufficient,
    /// It depends on a target that is not pending, or on a revocation that is not final. Or it covers only some targets.
    Unknown,
    Sufficient,
}

impl Gate {
    pub(super) fn check_authority(&self, inputs: &GateInputs, bundle: &CommandBundle) -> Authority {
        let signed = get_command(bundle);
        if !inputs.is_authorized(inputs.root, bundle) {
            return Authority::Insufficient;
        }
        // A group link may misstate the members that it ends.
        let may_end = |member| signed.has_limits_to_end(member, inputs.verifier.get_context(), &inputs.root.registry);
        if !self.list_earlier_members(&signed.order).iter().all(may_end) {
            return Authority::Insufficient;
        }
        if !signed.order.action.is_control() || matches!(signed.order.action, CommandAction::Select { .. }) {
            return if inputs.is_revocation_witnessed(bundle) { Authority::Unknown } else { Authority::Sufficient };
        }
        let registry = inputs.resolve_registry(inputs.root, signed);
        let Some(target) = signed.order.compute_target_id() else {
            return match self.list_entry_targets(inputs, signed) {
                commands if commands.is_empty() => Authority::Insufficient,
                commands if commands == signed.order.list_cancelled_ids() => Authority::Sufficient,
                _ => Authority::Unknown,
            };
        };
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
        let has_authority = has_authority_over(Some(pending)) || has_authority_over_other_copy();
        if has_authority { Authority::Sufficient } else { Authority::Insufficient }
    }

    /// Returns whether `bundle` is the first order that cancels a pending command or releases a held one, and adds no record
    /// but its own. No limit applies to such an order; the limits on commands bound their number.
    pub(super) fn is_exempt_from_limits(&self, inputs: &GateInputs, bundle: &CommandBundle) -> bool {
        let order = get_order(bundle);
        if !order.action.is_control() || order.list_cancellation_targets().iter().any(|target| self.is_unseen(target)) {
            return false;
        }
        let list_affected = |bundle: &CommandBundle| {
            let order = get_order(bundle);
            let has_effect = |target: &CommandId| match order.action {
                CommandAction::Confirm { boot, .. } => {
                    boot == self.config.boot && self.holds.get(target) == Some(&Hold::Reported)
                }
                _ => self.state.get_pending_bundle(target).is_some(),
            };
            let may_have_effect = order.is_unconditional() && order.list_target_ids().iter().any(has_effect);
            let targets = may_have_effect.then(|| self.list_authorized_targets(inputs, bundle));
            Vec::from_iter(targets.into_iter().flatten().filter(has_effect))
        };
        let mut targets = list_affected(bundle);
        for rival in self.list_pending_bundles() {
            if !targets.is_empty() && get_order(rival).action.is_cancellation() == order.action.is_cancellation() {
                let rival_targets = list_affected(rival);
                targets.retain(|target| !rival_targets.contains(target));
            }
        }
        !targets.is_empty()
    }

    /// Cancels the pending commands over which the cancellation entry in `bundle` has authority, without a record of the entry.
    pub(super) fn cancel_pending_targets(&mut self, inputs: &GateInputs, id: CommandId, bundle: &CommandBundle) {
        let order = get_order(bundle);
        let CommandAction::CancelCommands { targets } = &order.action else { return };
        let has_pending_target = order.list_cancelled_ids().iter().any(|command| self.is_cancellable(command));
        if !has_pending_target || inputs.verify_bundle(id, bundle).is_err() {
            return;
        }
        let authorized = self.list_authorized_targets(inputs, bundle);
        for target in targets {
            let command = target.compute_id(order.satellite);
            if authorized.contains(&command) && self.is_cancellable(&command) {
                self.refuse_command(command, self.select_cancellation_kind(inputs.root, target));
            }
        }
    }

    /// Applies the pending cancellation or confirmation `id`, and returns its own decision.
    pub(super) fn apply_control_order(
        &mut self,
        inputs: &GateInputs,
        id: CommandId,
        bundle: &CommandBundle,
    ) -> Decision {
        let order = get_order(bundle);
        let bounds = self.clock.get_bounds();
        let is_due = order.execute_at.is_none_or(|time| time <= bounds.latest);
        let authorized = self.list_authorized_targets(inputs, bundle);
        let kind = match (self.check_predecessor(order), &order.action, order.compute_confirmed_id()) {
            (Some(Decision::Refuse(kind)), ..) => Some(kind),
            (_, CommandAction::Select { choice }, _) => self.apply_selection(inputs, id, bundle, *choice),
            (None, CommandAction::Confirm { boot, .. }, _) if *boot != self.config.boot => Some(OutcomeKind::WrongBoot),
            (None, _, Some(target)) if is_due => self.apply_confirmation(inputs, target, !authorized.is_empty()),
            (None, _, None) if is_due => self.apply_cancellation(inputs.root, id, order, &authorized),
            _ => None,
        };
        let has_expired = self.clock.has_peer_time() && bounds.earliest > order.not_after;
        if kind.is_some() || !has_expired {
            return kind.map_or(Decision::Wait, Decision::Finish);
        }
        // The targets' windows have ended too. Without a record, a corrected clock would let one run uncancelled.
        for target in order.list_cancellation_targets() {
            self.refuse_unseen_target(id, &target, OutcomeKind::Expired);
        }
        Decision::Finish(OutcomeKind::Expired)
    }

    /// Lists the commands that the signers of `bundle` may cancel or confirm.
    fn list_authorized_targets(&self, inputs: &GateInputs, bundle: &CommandBundle) -> Vec<CommandId> {
        let signed = get_command(bundle);
        match (self.check_authority(inputs, bundle), &signed.order.action) {
            (Authority::Sufficient, _) => signed.order.list_target_ids(),
            (Authority::Unknown, CommandAction::CancelCommands { .. }) => self.list_entry_targets(inputs, signed),
            _ => Vec::new(),
        }
    }

    /// Lists the commands that the cancellation entry `signed` may cancel. Only a pending one shows its class.
    fn list_entry_targets(&self, inputs: &GateInputs, signed: &SignedCommand) -> Vec<CommandId> {
        let (context, registry) = (inputs.verifier.get_context(), inputs.resolve_registry(inputs.root, signed));
        let mut targets = signed.list_authorized_targets(context, &registry);
        targets.retain(|target| {
            let pending = self.state.get_pending_bundle(target);
            pending.is_none_or(|bundle| signed.has_limits_to_end(get_order(bundle), context, &registry))
        });
        targets
    }

    /// Cancels the `authorized` targets of the pending cancellation `id`. Returns its outcome once all of its targets have
    /// started or ended: `executed` only if none of them has run.
    fn apply_cancellation(
        &mut self,
        root: &RootState,
        id: CommandId,
        order: &CommandOrder,
        authorized: &[CommandId],
    ) -> Option<OutcomeKind> {
        let record = &self.state.records[&id];
        let has_timed_out =
            record.get_acceptance_time().is_some_and(|time| self.clock.get_time() >= time.add_ms(TARGET_TIMEOUT_MS));
        let mut kinds = Vec::new();
        for target in order.list_cancellation_targets() {
            let command = target.compute_id(order.satellite);
            let kind = self.select_cancellation_kind(root, &target);
            // Only the target itself can show that no boot whose records are lost could have run it. It may never arrive.
            let needs_target = kind == OutcomeKind::Cancelled && self.may_lack_records_at(target.not_before.add_ms(1));
            if authorized.contains(&command) {
                if self.is_cancellable(&command) {
                    self.refuse_command(command, kind);
                } else if !needs_target || has_timed_out {
                    self.refuse_unseen_target(id, &target, kind);
                }
            }
            kinds.push(match self.state.get_stage(&command) {
                None => (target.not_after <= self.state.pruned_until).then_some(OutcomeKind::EffectUnknown),
                Some(Stage::Pending { .. } | Stage::Group(_)) => None,
                Some(Stage::Started) => Some(OutcomeKind::CancelledTooLate),
                Some(Stage::Finished { kind, .. }) => Some(kind.derive_cancellation_outcome()),
            });
        }
        let kinds = kinds.into_iter().collect::<Option<Vec<_>>>()?;
        kinds.into_iter().max_by_key(|kind| (*kind == OutcomeKind::CancelledTooLate, kind.is_effect_unknown()))
    }

    /// The target is blocked in any incarnation, because a recovery command would run in any.
    fn select_cancellation_kind(&self, root: &RootState, target: &CancellationTarget) -> OutcomeKind {
        let is_obsolete = root.is_incarnation_obsolete(self.config.satellite, target.incarnation);
        if is_obsolete { OutcomeKind::WrongIncarnation } else { OutcomeKind::Cancelled }
    }

    fn is_cancellable(&self, command: &CommandId) -> bool {
        self.state.get_pending_bundle(command).is_some_and(|pending| !get_order(pending).action.is_control())
    }

    /// A target whose record may have been pruned may have run, and the gate rejects it anyway.
    fn is_unseen(&self, target: &CancellationTarget) -> bool {
        self.state.get_stage(&target.compute_id(self.config.satellite)).is_none()
            && target.not_after > self.state.pruned_until
    }

    /// Blocks `target` of the cancellation `id` for its whole window, if it is unseen. The record of `id` has reserved the space.
    fn refuse_unseen_target(&mut self, id: CommandId, target: &CancellationTarget, kind: OutcomeKind) {
        if self.is_unseen(target) {
            let command = target.compute_id(self.config.satellite);
            let (runnable_from, not_after) = (target.not_before.add_ms(1), target.not_after);
            self.insert_record(command, Record { runnable_from, not_after, ..self.state.records[&id].clone() });
            self.refuse_command(command, kind);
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
        let is_unproven = self.has_unproven_predecessor(inputs, get_order(bundle));
        self.holds.insert(target, if is_unproven { Hold::ReleasedFromPredecessor } else { Hold::Released });
        self.report_outcome(target, OutcomeKind::Accepted);
        Some(OutcomeKind::Executed)
    }
}
