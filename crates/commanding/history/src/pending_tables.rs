//! Hazard tables that are logged and not in the reader's head. A gateway with a newer head may already apply them.

use crate::{FleetKeys, authorization::LoggedCopy};
use orbital_protocol::*;

impl FleetKeys<'_> {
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
                && !operation.compute_id().is_superseded(head_registry)
                && operation.actions.iter().any(releases_copy)
                && governance.verify(context, &head_registry.governance_keys).is_ok()
        })
    }
}
