//! Passes logged governance operations to the gateways, and revocations from any center to the other validators.

use super::{Finality, PeerMessage};
use crate::PendingOperations;
use orbital_protocol::*;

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

    /// Any operator can log an operation, so an invalid one is no error of the log.
    pub(super) fn add_governance(&mut self, signed: &SignedGovernance) {
        let result = self.governance.insert_operation(signed);
        // A faulty gateway may have been the first to show the operation, so a known one is sent too.
        if result.is_ok() && !signed.operation.compute_id().is_superseded(&self.get_snapshot().state.registry) {
            self.effects.gateway_messages.push(ToGateway::Governance(signed.clone()));
        }
    }
}
