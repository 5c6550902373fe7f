//! Which of the centers that were not read can have logged something about a command.

use crate::CommandReport;
use orbital_protocol::*;

impl CommandReport {
    /// Sets [`Self::unread_centers`] to those of `centers` whose logs were not closed before the order was created.
    pub fn set_unread_centers(&mut self, centers: &[NodeId]) {
        self.unread_centers = self.select_unread_centers(centers);
    }

    /// Returns whether every operation that has ended the closed `log` was logged before the order was created.
    pub fn is_newer_than_log(&self, registries: &RegistryHistory, log: LogId) -> bool {
        let is_replaced = |version: &&RegistryVersion| version.registry.get_current_log(log.center) > Some(log);
        let closes_log = |version: &&RegistryVersion| {
            let operation = version.operation.as_ref().map(|logged| &logged.governance.operation);
            operation.is_some_and(|operation| operation.actions.contains(&GovernanceAction::CloseEpoch { log }))
        };
        let versions = registries.get_versions();
        let last_steps = versions.iter().find(is_replaced).into_iter().chain(versions.iter().find(closes_log));
        let creation_time = self.command.order.extensions.issued_at.unwrap_or(self.issued_at).min(self.issued_at);
        last_steps
            .map(|version| version.earliest_time)
            .max()
            .is_some_and(|time| MissionTime::ZERO < time && time < creation_time)
    }

    pub(crate) fn select_unread_centers(&self, centers: &[NodeId]) -> Vec<NodeId> {
        centers.iter().copied().filter(|center| !self.closed_centers.contains(center)).collect()
    }
}

/// Lists the centers whose logs are known to have been closed before `time`. No root block has a time, but without a WAN
/// a retirement that opens no epoch is drafted only once the root has closed them.
pub(crate) fn list_closed_centers(registries: &RegistryHistory, time: MissionTime) -> Vec<NodeId> {
    let was_closed = |id: &NodeId| {
        registries.get_versions().windows(2).take_while(|pair| pair[1].earliest_time < time).any(|pair| {
            let centers = pair[0].registry.centers.get(id).zip(pair[1].registry.centers.get(id));
            !pair[0].registry.parameters.has_wan
                && centers.is_some_and(|(before, after)| {
                    !before.is_retired() && after.is_retired() && before.epochs.len() == after.epochs.len()
                })
        })
    };
    let head_registry = registries.get_head_registry();
    head_registry.centers.keys().copied().filter(|id| head_registry.is_center_retired(*id) && was_closed(id)).collect()
}
