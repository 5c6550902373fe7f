//! Passes logged governance operations to the gateways, and revocations from any center to the other validators.

use super::{Finality, FinalityError, PeerMessage};
use crate::PendingOperations;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;

/// The indexes of the logged operations that the root may still take, under whichever governance keys. Without a WAN, an
/// operation can arrive hours before the head with its keys.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct OperationIndexes {
    checked_indexes: Vec<u64>,
    /// Those that were last checked under earlier keys.
    unchecked_indexes: Vec<u64>,
}

impl OperationIndexes {
    /// Call it for new governance keys, and after a start.
    pub fn mark_unchecked(&mut self) {
        self.unchecked_indexes.append(&mut self.checked_indexes);
    }
}

impl Finality {
    pub fn get_pending_operations(&self) -> &PendingOperations {
        &self.governance
    }

    /// Takes a revocation from a gateway or a peer. It goes to every peer at once: validators that disagreed about a
    /// client for long would refuse each other's blocks.
    pub fn handle_revocation(&mut self, signed: &SignedGovernance) -> Result<(), GovernanceError> {
        if !signed.operation.has_revocation() {
            return Ok(());
        }
        let is_new = self.governance.insert_operation(signed)?;
        if is_new {
            self.effects.peer_messages.push((None, PeerMessage::Revocation(signed.clone())));
        }
        Ok(())
    }

    /// Adds the new `registry` to the key history, with the pending operations that it has taken.
    pub(super) fn update_key_history(&mut self, registry: &Registry) {
        let key_history = &mut self.commands.key_history;
        key_history.add_registry(registry);
        for signed in self.governance.list_operations() {
            let _ = key_history.add_operation(self.verifier.get_context(), registry, signed);
        }
    }

    /// After an error, the next call continues.
    pub(super) fn reverify_operations(&mut self, view: &dyn LogView) -> Result<(), FinalityError> {
        while let Some(&index) = self.operation_indexes.unchecked_indexes.last() {
            let leaf = view.read_leaf(index).map_err(orbital_merkle::MerkleError::from)?;
            self.operation_indexes.unchecked_indexes.pop();
            if let Entry::Governance(signed) = leaf.entry {
                self.add_governance(index, &signed);
            }
        }
        Ok(())
    }

    /// Any operator can log an operation, so an invalid one is no error of the log.
    pub(super) fn add_governance(&mut self, index: u64, signed: &SignedGovernance) {
        let registry = &self.prover.knowledge.snapshot.state.registry;
        let status = self.commands.key_history.add_operation(self.verifier.get_context(), registry, signed);
        let result = self.governance.insert_operation(signed);
        let is_superseded = signed.operation.compute_id().is_superseded(registry);
        if !is_superseded {
            self.operation_indexes.checked_indexes.push(index);
        }
        // A faulty gateway may have been the first to show the operation, so a known one is sent too.
        let is_pending = result.is_ok() && !is_superseded;
        if is_pending || status == Ok(KeyOperationStatus::KeysChanged) {
            self.effects.gateway_messages.push(ToGateway::Governance(signed.clone()));
        }
    }
}
