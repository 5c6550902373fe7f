//! Whether a command's predecessor lets it start.

use super::decision::Decision;
use super::state::Stage;
use super::{Gate, GateInputs};
use crate::HOUR_MS;
use orbital_protocol::*;

/// The briefings of gateways within this period count as one pass. A gateway can fetch an outcome from its logs in it.
const PASS_PERIOD_MS: u64 = HOUR_MS;

/// The gate's times at the starts of the last two ground passes of this boot.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct GroundPasses {
    previous_start: Option<MissionTime>,
    last_start: Option<MissionTime>,
}

impl GroundPasses {
    pub fn record_briefing(&mut self, now: MissionTime) {
        if self.last_start.is_none_or(|start| now.0.abs_diff(start.0) >= PASS_PERIOD_MS) {
            self.previous_start = self.last_start.replace(now);
        }
    }
}

impl Gate {
    /// Reports the run of a command that a lost disk had accepted, if the flight software remembers it. Its peers may
    /// have dropped the command itself.
    pub fn report_past_execution(&mut self, inputs: &GateInputs, command: CommandId, center: NodeId) {
        let outcome = self.restore_past_execution(inputs, command, center);
        self.new_outcomes.extend(outcome);
    }

    /// Returns `None` if the pending `order` has no predecessor or that has been executed or forwarded.
    pub(super) fn check_predecessor(&self, order: &CommandOrder) -> Option<Decision> {
        match self.state.get_stage(&order.predecessor?) {
            Some(Stage::Finished { kind, .. }) if kind.is_success() => None,
            Some(Stage::Finished { .. }) if !self.awaits_lost_outcome(order) => {
                Some(Decision::Refuse(OutcomeKind::PredecessorFailed))
            }
            _ => Some(Decision::Wait),
        }
    }

    /// Returns whether the predecessor of `order` has ended here, but may have succeeded in a boot whose records are lost.
    pub(super) fn has_inconclusive_predecessor(&self, order: &CommandOrder) -> bool {
        let stage = order.predecessor.and_then(|predecessor| self.state.get_stage(&predecessor));
        matches!(stage, Some(Stage::Finished { kind, .. }) if kind.may_conceal_outcome())
    }

    /// Returns whether this disk may have lost the run of the predecessor, and only a replaced key has signed for that run.
    pub(super) fn has_unproven_predecessor(&self, inputs: &GateInputs, order: &CommandOrder) -> bool {
        order.predecessor.is_some_and(|predecessor| {
            (self.state.get_stage(&predecessor).is_none() || self.has_inconclusive_predecessor(order))
                && self.may_lack_records_at(MissionTime(1))
                && (inputs.has_unproven_success)(predecessor)
        })
    }

    /// A gateway returns a lost outcome only once it holds the successor, so that waits for one whole ground pass.
    fn awaits_lost_outcome(&self, order: &CommandOrder) -> bool {
        self.has_inconclusive_predecessor(order) && {
            let accepted_at = self.state.records[&order.compute_id()].get_acceptance_time();
            accepted_at.is_none() || self.ground_passes.previous_start <= accepted_at
        }
    }
}
