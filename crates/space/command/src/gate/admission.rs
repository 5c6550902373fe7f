//! Selects the reserves of the gate that a new command may use.

use super::state::{Category, get_command, get_order};
use super::{Gate, GateInputs};
use crate::HOUR_MS;
use orbital_protocol::*;

/// The courier offers a command that the gate has refused at least every 10 minutes.
const ADMISSION_LEAD_MS: u64 = HOUR_MS;
/// A blocked timed command occupies the reserve of [`AdmissionPriority::BrieflyBlocked`] at most this long.
const MAX_BLOCKED_RESERVE_MS: u64 = 2 * ADMISSION_LEAD_MS;
/// A hold needs a downlink, the operators' check and an uplink.
const CONFIRMATION_LEAD_MS: u64 = 24 * HOUR_MS;

/// Each priority has a reserve of pending records that no lower one can fill.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum AdmissionPriority {
    Normal,
    /// The command or one of its rivals is due soon, or its hold must be reported.
    Imminent,
    /// The command is due soon and blocked, but frees its record without an operator's action or an image.
    BrieflyBlocked,
    /// The command is due soon, and waits for no confirmation, predecessor or image. Or it is a decision that can end a member.
    Ready,
    Recovery,
}

/// The unverified fields of a bundle that select its limits. It has the submitter, whom nobody else can name in a bundle that
/// verifies, so a forged signature excludes no order of another operator.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct CapacityClaim {
    category: Category,
    priority: AdmissionPriority,
    submitter: PrincipalId,
    signers: Vec<PrincipalId>,
}

impl CapacityClaim {
    pub fn new(bundle: &CommandBundle, category: Category, priority: AdmissionPriority) -> Self {
        let signers = get_command(bundle).signatures.iter().map(|(signer, _)| *signer).collect();
        Self { category, priority, submitter: bundle.leaf.client, signers }
    }
}

impl Gate {
    pub(super) fn compute_admission_priority(
        &self,
        inputs: &GateInputs,
        command: CommandId,
        bundle: &CommandBundle,
    ) -> AdmissionPriority {
        let order = get_order(bundle);
        if inputs.root.registry.is_recovery_order(order) {
            AdmissionPriority::Recovery
        } else if self.can_end_member(inputs, command, bundle) {
            AdmissionPriority::Ready
        } else if order.action.is_control() {
            AdmissionPriority::Normal
        } else if self.is_due_within(order, ADMISSION_LEAD_MS) {
            self.compute_due_priority(inputs, command, bundle)
        } else if order.find_first_rival_time().is_some_and(|time| time <= self.compute_horizon(ADMISSION_LEAD_MS))
            || (self.needs_confirmation(command, bundle) && self.is_due_within(order, CONFIRMATION_LEAD_MS))
        {
            AdmissionPriority::Imminent
        } else {
            AdmissionPriority::Normal
        }
    }

    /// Returns whether `bundle` is a decision or a selected alternative that needs nothing more to end a pending member, which
    /// frees a record.
    fn can_end_member(&self, inputs: &GateInputs, command: CommandId, bundle: &CommandBundle) -> bool {
        let order = get_order(bundle);
        let is_ready = || !self.is_blocked(inputs, command, bundle) && self.has_predecessor_record(order);
        (order.is_decision() || self.has_pending_selection(command, order))
            && !self.list_earlier_members(order).is_empty()
            && (order.action.is_control() || is_ready())
    }

    fn has_predecessor_record(&self, order: &CommandOrder) -> bool {
        order.predecessor.is_none_or(|predecessor| self.state.records.contains_key(&predecessor))
    }

    fn compute_horizon(&self, lead_ms: u64) -> MissionTime {
        self.clock.get_bounds().latest.add_ms(lead_ms)
    }

    /// Returns the priority of `command`, which is due within [`ADMISSION_LEAD_MS`].
    fn compute_due_priority(
        &self,
        inputs: &GateInputs,
        command: CommandId,
        bundle: &CommandBundle,
    ) -> AdmissionPriority {
        let order = get_order(bundle);
        if self.is_blocked(inputs, command, bundle) {
            // A timed command frees its record at the end of its tolerance.
            let horizon = self.compute_horizon(MAX_BLOCKED_RESERVE_MS);
            let ends_soon = order.execute_at.is_some() && order.get_start_deadline() <= horizon;
            if ends_soon { AdmissionPriority::BrieflyBlocked } else { AdmissionPriority::Imminent }
        } else if self.has_inconclusive_predecessor(order) {
            // It waits for one ground pass, which may return the predecessor's lost outcome.
            AdmissionPriority::BrieflyBlocked
        } else {
            AdmissionPriority::Ready
        }
    }

    /// Returns whether the times of `order` and of its predecessors allow a start within `lead_ms`.
    fn is_due_within(&self, order: &CommandOrder, lead_ms: u64) -> bool {
        let horizon = self.compute_horizon(lead_ms);
        let is_runnable = |predecessor: CommandId| {
            self.state.records.contains_key(&predecessor) && self.get_runnable_time(predecessor) <= horizon
        };
        order.get_start_time() <= horizon && order.predecessor.is_none_or(is_runnable)
    }

    /// Returns whether `command` waits for a confirmation, its predecessor, its prerequisites or its image.
    fn is_blocked(&self, inputs: &GateInputs, command: CommandId, bundle: &CommandBundle) -> bool {
        let order = get_order(bundle);
        self.needs_confirmation(command, bundle)
            || order.predecessor.is_some_and(|predecessor| self.state.get_pending_bundle(&predecessor).is_some())
            || (inputs.evaluate_prerequisites)(order) == PrerequisiteState::Open
            || matches!(order.action, CommandAction::SoftwareLoad { image } if (inputs.read_image)(image).is_none())
    }
}
