//! The hazard table that governance operations will put in effect once they are root-final.

use crate::queue::Queue;
use orbital_client::Client;
use orbital_protocol::{CommandAction, CommandClass, HazardTable, NodeId};
use std::time::Duration;

/// Bounds how long a silent gateway, and then a silent log, delays the commands that are queued together.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// Holds the last answer, with the number of the commands that had arrived before its request and are still queued.
#[derive(Default)]
pub(crate) struct PendingHazardTable(Option<(HazardTable, usize)>);

impl PendingHazardTable {
    /// Classifies the oldest command by a table that was fetched after its arrival. Returns `None` if neither the gateway
    /// nor the log of `center` shows its pending operations.
    pub async fn classify_action(
        &mut self,
        client: &Client,
        queue: &Queue,
        center: NodeId,
        action: &CommandAction,
    ) -> Option<CommandClass> {
        if self.0.is_none() {
            let command_count = queue.read_state(|state| state.commands.len());
            let state = client.fetch_pending_state_at(center, READ_TIMEOUT).await?;
            self.0 = Some((state.registry.hazard_table.clone(), command_count));
        }
        self.0.as_ref().map(|(table, _)| table.classify_action(action))
    }

    /// Returns the last answer, and how many of the oldest commands it may classify.
    pub fn get_table(&self) -> Option<(&HazardTable, usize)> {
        self.0.as_ref().map(|(table, command_count)| (table, *command_count))
    }

    /// Must be called once for each command that leaves the queue.
    pub fn record_removal(&mut self) {
        self.0 = self.0.take().filter(|(_, count)| *count > 1).map(|(table, count)| (table, count - 1));
    }
}
