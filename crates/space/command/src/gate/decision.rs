//! The rules for when a command starts, waits, is held or is refused. Nothing here changes the gate.

use super::disk::DiskStatus;
use super::state::{Stage, get_command, get_creation_time, get_issue_time, get_order};
use super::{Gate, GateInputs, Hold};
use crate::courier::Tag;
use orbital_protocol::*;

/// What to do with a pending command now.
pub(super) enum Decision {
    /// Wait, and report the command as accepted.
    Wait,
    /// Wait, and report nothing: peers may yet return an earlier outcome of the command, a new incarnation, or
    /// the root block that it depends on.
    Defer,
    /// Wait for a confirmation, and report that.
    Hold,
    Refuse(OutcomeKind),
    Start {
        image: Option<Vec<u8>>,
        max_delay_ms: u64,
    },
}

impl Gate {
    pub(super) fn decide_command(
        &self,
        inputs: &GateInputs<'_>,
        command: CommandId,
        bundle: &CommandBundle,
    ) -> Decision {
        let order = get_order(bundle);
        let bounds = self.clock.get_bounds();
        let is_recovery = inputs.root.registry.is_recovery_order(order);
        let obstacle = if is_recovery {
            self.check_recovery_window(order)
        } else {
            self.check_boot_and_window(inputs, command, bundle)
        };
        match obstacle.or_else(|| self.check_predecessor(order)) {
            None | Some(Decision::Wait) if self.awaits_root_block(inputs, command, bundle) => return Decision::Defer,
            Some(decision) => return decision,
            None => {}
        }
        let image = match order.action {
            CommandAction::SoftwareLoad { image } => {
                match (inputs.read_image)(image).filter(|bytes| BlobId::from_bytes(bytes) == Some(image)) {
                    None => return Decision::Wait,
                    bytes => bytes,
                }
            }
            _ => None,
        };
        // The block's governance may never become final, so it causes no refusal.
        if !self.is_authorized_by_witnessed_state(inputs, bundle) {
            return Decision::Wait;
        }
        let max_delay_ms = if is_recovery { u64::MAX } else { order.get_start_deadline().get_ms_since(bounds.latest) };
        Decision::Start { image, max_delay_ms }
    }

    /// Returns `None` if `order` has no predecessor or that has been executed or forwarded.
    pub(super) fn check_predecessor(&self, order: &CommandOrder) -> Option<Decision> {
        match self.state.get_stage(&order.predecessor?) {
            Some(Stage::Finished { kind, .. }) if kind.is_success() => None,
            Some(Stage::Finished { .. }) => Some(Decision::Refuse(OutcomeKind::PredecessorFailed)),
            _ => Some(Decision::Wait),
        }
    }

    /// Keys, classes and the fleet may have changed since `bundle` verified. The end of its epoch voids nothing: the
    /// outcome chain logs the command again, and its operator's signature does not depend on any validator.
    pub(super) fn is_still_authorized(&self, root: &RootState, bundle: &CommandBundle) -> bool {
        let class = get_command(bundle).authorize(self.config.verifier.get_context(), &root.registry);
        class.is_ok_and(|class| {
            class == CommandClass::Routine || matches!(bundle.finality, CommandFinality::RootFinal(_))
        })
    }

    fn is_authorized_by_witnessed_state(&self, inputs: &GateInputs<'_>, bundle: &CommandBundle) -> bool {
        inputs
            .witnessed_state
            .is_none_or(|state| state.registry == inputs.root.registry || self.is_still_authorized(state, bundle))
    }

    /// Returns whether a command with a proof against a witnessed header must not be accepted yet. Only a block that
    /// covers the command shows every revocation that the root has ordered before it. The acceptance is stored, so the
    /// command needs no such block again after a restart.
    pub(super) fn awaits_root_block(
        &self,
        inputs: &GateInputs<'_>,
        command: CommandId,
        bundle: &CommandBundle,
    ) -> bool {
        let is_witnessed = matches!(&bundle.finality, CommandFinality::RootFinal(proof) if proof.is_witnessed());
        if !is_witnessed || self.state.records[&command].get_acceptance_time().is_some() {
            return false;
        }
        let covers_command = |state: &RootState| bundle.index < state.get_log_size(bundle.get_checkpoint().log);
        let is_covered = covers_command(inputs.root) || inputs.witnessed_state.is_some_and(covers_command);
        !is_covered || !self.is_authorized_by_witnessed_state(inputs, bundle)
    }

    /// Returns the time after which no start or cancellation can be missing from the records, once that is known.
    pub(super) fn get_completeness_time(&self) -> Option<MissionTime> {
        let boot_time = self.clock.get_boot_bounds().latest;
        match self.disk_status {
            // The stored time may come from a clock that was ahead.
            DiskStatus::Current { complete_after } if self.clock.has_peer_time() => Some(complete_after.min(boot_time)),
            DiskStatus::Current { complete_after } => Some(complete_after),
            DiskStatus::Old => self.clock.has_valid_bounds().then_some(boot_time),
        }
    }

    /// Returns whether an earlier boot could have run `command` without leaving a record on this disk.
    pub(super) fn may_have_run(&self, command: CommandId) -> bool {
        self.get_completeness_time().is_none_or(|time| self.get_runnable_time(command) <= time)
    }

    /// Returns the time before which no boot can have started `command`, by its own times and its predecessor's.
    pub(super) fn get_runnable_time(&self, command: CommandId) -> MissionTime {
        let record = &self.state.records[&command];
        let predecessor = record.get_pending_bundle().and_then(|bundle| get_order(bundle).predecessor);
        let predecessor = predecessor.and_then(|predecessor| self.state.records.get(&predecessor));
        record.runnable_from.max(predecessor.unwrap_or(record).runnable_from)
    }

    /// Returns whether a boot whose records are lost could have run or cancelled `command`.
    fn needs_confirmation(&self, command: CommandId, bundle: &CommandBundle) -> bool {
        let time = self.get_completeness_time().unwrap_or(self.clock.get_boot_bounds().latest);
        match self.holds.get(&command) {
            Some(Hold::Released) => false,
            Some(Hold::Since(_)) => true,
            None => get_creation_time(bundle) < time || self.state.records[&command].runnable_from <= time,
        }
    }

    /// A command starts only if both time bounds are inside its window, and is refused only if both are past it.
    fn check_boot_and_window(
        &self,
        inputs: &GateInputs<'_>,
        command: CommandId,
        bundle: &CommandBundle,
    ) -> Option<Decision> {
        let order = get_order(bundle);
        let bounds = self.clock.get_bounds();
        let is_overdue = self.get_runnable_time(command) < self.clock.get_resume_time();
        let needs_confirmation = self.needs_confirmation(command, bundle);
        let awaits_outcomes =
            (is_overdue || needs_confirmation) && !inputs.has_returned_outcomes && !self.has_had_one_way_pass;
        let refusal = if order.incarnation != inputs.root.get_incarnation(self.config.satellite) {
            Some(OutcomeKind::WrongIncarnation)
        } else if self.clock.has_valid_bounds() && bounds.earliest > order.get_start_deadline() {
            Some(if order.execute_at.is_some() { OutcomeKind::Missed } else { OutcomeKind::Expired })
        } else {
            None
        };
        if let Some(kind) = refusal {
            return Some(if awaits_outcomes { Decision::Defer } else { Decision::Refuse(kind) });
        }
        let is_accepted = self.state.records[&command].get_acceptance_time().is_some();
        if (inputs.is_suspended && !is_accepted) || (is_overdue && awaits_outcomes) {
            return Some(Decision::Defer);
        }
        if needs_confirmation {
            return Some(Decision::Hold);
        }
        let is_due = self.clock.has_valid_bounds()
            && bounds.earliest >= order.get_start_time().max(get_issue_time(bundle))
            && bounds.latest <= order.get_start_deadline();
        // While the gate could start nothing, operators may have cancelled an overdue command or revoked its signers.
        let tag = Tag::from_command(self.config.satellite, command);
        let needs_catch_up = is_overdue && !self.catch_up.is_complete_for(tag, &(inputs.list_void_copies)(command));
        (!is_due || needs_catch_up).then_some(Decision::Wait)
    }

    /// The satellite's clock alone never stops a recovery command, which may be the one that sets that clock.
    fn check_recovery_window(&self, order: &CommandOrder) -> Option<Decision> {
        let bounds = self.clock.has_peer_time().then(|| self.clock.get_bounds())?;
        if bounds.earliest > order.not_after {
            return Some(Decision::Refuse(OutcomeKind::Expired));
        }
        (bounds.latest < order.not_before).then_some(Decision::Wait)
    }
}
