//! Replaces the pending copy of a command with one that has further signers, so that it outlasts the revocation of one.
//! The command keeps its position in the queue.

use super::state::{Category, QueuePosition, Record, Stage, get_command};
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

    /// Moves the pending `command` to `position`, that of another verified copy, if that is earlier than its own.
    pub(super) fn keep_queue_position(
        &mut self,
        inputs: &GateInputs,
        command: CommandId,
        position: Option<QueuePosition>,
    ) {
        let Some(record) = self.state.records.get(&command).filter(|record| record.category != Category::Control)
        else {
            return;
        };
        // A satellite can fall back to version 5 until then, which cannot read the position.
        let is_storable = inputs.root.registry.get_format() >= FleetFormat::V5;
        if is_storable && position.is_some() && position < record.get_queue_position() {
            self.insert_record(command, Record { queue_position: position, ..record.clone() });
        }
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
