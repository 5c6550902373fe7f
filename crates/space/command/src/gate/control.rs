//! Cancellations and confirmations. They are idempotent and act on arrival, so no restart or clock delays them.

use super::decision::Decision;
use super::state::{Record, Stage, get_command, get_order};
use super::{Gate, GateInputs};
use orbital_protocol::*;

impl Gate {
    /// Applies the pending cancellation or confirmation `command`. Returns its outcome, or `None` if it must wait.
    pub(super) fn apply_control_order(
        &mut self,
        inputs: &GateInputs<'_>,
        command: CommandId,
        bundle: &CommandBundle,
    ) -> Option<OutcomeKind> {
        let (signed, bounds, registry) = (get_command(bundle), self.clock.get_bounds(), &inputs.root.registry);
        let order = &signed.order;
        let has_expired = self.clock.has_peer_time() && bounds.earliest > order.not_after;
        if order.incarnation != inputs.root.get_incarnation(self.config.satellite) {
            // A recovery command runs in any incarnation, so its cancellation applies in any.
            match order.compute_cancelled_id().map(|target| self.state.get_stage(&target)) {
                Some(Some(Stage::Pending { bundle, .. })) if registry.is_recovery_order(get_order(bundle)) => {}
                Some(None) if !has_expired => return None,
                _ => return Some(OutcomeKind::WrongIncarnation),
            }
        }
        let is_due = order.execute_at.is_none_or(|time| time <= bounds.latest);
        let kind = match (self.check_predecessor(order), &order.action) {
            (Some(Decision::Refuse(kind)), _) => Some(kind),
            (None, CommandAction::Cancel { .. }) if is_due => self.apply_cancellation(registry, command, signed),
            (None, CommandAction::Confirm { boot, .. }) if *boot != self.config.boot => Some(OutcomeKind::WrongBoot),
            (None, CommandAction::Confirm { .. }) if is_due => self.apply_confirmation(registry, signed),
            _ => None,
        };
        kind.or(has_expired.then_some(OutcomeKind::Expired))
    }

    fn apply_cancellation(
        &mut self,
        registry: &Registry,
        command: CommandId,
        cancellation: &SignedCommand,
    ) -> Option<OutcomeKind> {
        let (target, context) = (cancellation.order.compute_cancelled_id()?, self.config.verifier.get_context());
        match self.state.get_stage(&target) {
            Some(Stage::Pending { bundle, .. }) => {
                if !cancellation.may_cancel(get_command(bundle), context, registry) {
                    return Some(OutcomeKind::Unauthorized);
                }
                self.refuse_command(target, OutcomeKind::Cancelled);
            }
            None => {
                // Only the command itself can show its class, its signers, and whether an earlier boot could have run
                // it. A waiting cancellation is applied before its command can start.
                let is_decidable = cancellation.may_cancel_unseen(context, registry)
                    && cancellation.order.not_before >= self.get_completeness_time();
                if !is_decidable {
                    return None;
                }
                // The target has the same `not_after` as its cancellation, so it is blocked for its whole window.
                self.insert_record(target, self.state.records[&command].clone());
                self.finish_command(target, OutcomeKind::Cancelled);
            }
            Some(Stage::Started | Stage::Finished { .. }) => {}
        }
        Some(match self.state.records[&target].stage {
            Stage::Started
            | Stage::Finished { kind: OutcomeKind::Executed | OutcomeKind::Forwarded | OutcomeKind::Failed, .. } => {
                OutcomeKind::CancelledTooLate
            }
            Stage::Finished { kind, .. } if kind.is_effect_unknown() => OutcomeKind::EffectUnknown,
            Stage::Finished { .. } => OutcomeKind::Executed,
            Stage::Pending { .. } => unreachable!("command {target} is pending after its cancellation"),
        })
    }

    fn apply_confirmation(&mut self, registry: &Registry, confirmation: &SignedCommand) -> Option<OutcomeKind> {
        let target = confirmation.order.compute_confirmed_id()?;
        let record = self.state.records.get(&target)?;
        let Some(bundle) = record.get_pending_bundle() else { return Some(OutcomeKind::Expired) };
        let has_two_signers = confirmation.has_two_signers(self.config.verifier.get_context(), registry);
        if get_order(bundle).needs_two_signers(registry) && !has_two_signers {
            return Some(OutcomeKind::Unauthorized);
        }
        // If the command still has to wait, it is reported as accepted again.
        self.insert_record(
            target,
            Record { stage: Stage::Pending { bundle: bundle.clone(), accepted_at: None }, ..*record },
        );
        self.confirmed_commands.insert(target);
        Some(OutcomeKind::Executed)
    }
}
