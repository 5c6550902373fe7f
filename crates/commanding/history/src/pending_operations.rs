//! Hazard tables and satellite keys that are logged and not in the reader's head. A stage that ignored them would change
//! once they are final.

use crate::{FleetKeys, authorization::LoggedCopy};
use orbital_protocol::*;

/// Lists the satellites to which `logged` gives a key.
pub(crate) fn list_keyed_satellites(logged: &LoggedOperation) -> impl Iterator<Item = (NodeId, &NodeKeys)> {
    logged.governance.operation.actions.iter().filter_map(|action| match action {
        GovernanceAction::SetSatellite { id, keys } => Some((*id, keys)),
        _ => None,
    })
}

impl FleetKeys<'_> {
    /// Returns when the first of `operations` was logged that is pending and replaces the key of `satellite`. One that
    /// waits for the proof of the new key does not count: it may never apply, and does not say that the present key has leaked.
    pub(crate) fn find_pending_key_replacement<'a>(
        &self,
        operations: impl Iterator<Item = &'a LoggedOperation>,
        satellite: NodeId,
    ) -> Option<MissionTime> {
        let current_key = self.registries.get_head_registry().get_satellite_keys(satellite)?.ed25519;
        let replaces_key = |logged: &&LoggedOperation| {
            list_keyed_satellites(logged).any(|(id, keys)| id == satellite && keys.ed25519 != current_key)
                && logged.governance.operation.list_required_key_proofs().all(|id| id != satellite)
                && self.is_pending(&logged.governance)
        };
        operations.filter(replaces_key).map(|logged| logged.logged_at).min()
    }

    fn is_pending(&self, governance: &SignedGovernance) -> bool {
        let head_registry = self.registries.get_head_registry();
        !governance.operation.compute_id().is_superseded(head_registry)
            && governance.verify(self.verifier.get_context(), &head_registry.governance_keys).is_ok()
    }

    /// Returns whether one of `operations`, logged by `end_time`, is pending and makes one of `copies` routine and authorized.
    pub(crate) fn has_pending_release<'a>(
        &self,
        operations: impl Iterator<Item = &'a LoggedOperation>,
        copies: &[LoggedCopy<'_>],
        end_time: MissionTime,
    ) -> bool {
        let context = self.verifier.get_context();
        let head_registry = self.registries.get_head_registry();
        let releases_copy = |action: &GovernanceAction| {
            let GovernanceAction::SetHazardTable { table } = action else { return false };
            let mut registry = Registry::clone(head_registry);
            registry.hazard_table = table.clone();
            copies.iter().any(|copy| copy.command.authorize(context, &registry) == Ok(CommandClass::Routine))
        };
        operations.filter(|logged| logged.logged_at <= end_time).any(|LoggedOperation { governance, .. }| {
            let operation = &governance.operation;
            operation.actions.iter().any(|action| matches!(action, GovernanceAction::SetHazardTable { .. }))
                && self.is_pending(governance)
                && operation.actions.iter().any(releases_copy)
        })
    }
}
