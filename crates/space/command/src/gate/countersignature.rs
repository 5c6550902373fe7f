//! Replaces the pending copy of a command with one that has further signers, so that it outlasts the revocation of one.

use super::state::{Stage, get_command};
use super::{Gate, GateInputs, Hold};
use orbital_protocol::*;
use std::collections::BTreeSet;

impl Gate {
    /// Returns whether the verified `bundle` has every valid signer of the pending copy of `command`, and another.
    pub(super) fn is_countersigned(&self, inputs: &GateInputs, command: CommandId, bundle: &CommandBundle) -> bool {
        let registry = &inputs.root.registry;
        let order = &get_command(bundle).order;
        let Some(pending) = self.state.get_pending_bundle(&command) else { return false };
        if order.action.is_control() || !order.needs_two_signers(registry) || inputs.awaits_root_block(bundle) {
            return false;
        }
        let [known_signers, signers] = [pending, bundle].map(|copy| {
            let signers = get_command(copy).list_valid_signers(inputs.verifier.get_context(), registry);
            BTreeSet::from_iter(signers.map(|(id, _)| id))
        });
        signers.len() > known_signers.len() && signers.is_superset(&known_signers)
    }

    /// Repeats the last outcome of `command`. Its link has the new copy, which shows governance that a revocation is safe.
    pub(super) fn report_countersignature(&mut self, command: CommandId) {
        let kind = match self.state.get_stage(&command) {
            Some(Stage::Pending { accepted_at: Some(_), .. }) => OutcomeKind::Accepted,
            _ if self.holds.get(&command) == Some(&Hold::Reported) => OutcomeKind::Held,
            _ => return,
        };
        self.new_outcomes.push(self.create_outcome(command, kind, self.clock.get_time()));
    }
}
