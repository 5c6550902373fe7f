//! The hazard table that governance operations will put in effect once they are root-final.

use crate::queue::Queue;
use orbital_client::Client;
use orbital_protocol::{CommandAction, CommandClass, HazardTable};
use std::time::Duration;

/// Bounds how long a silent gateway delays the commands that are queued together.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(2);

/// Holds the last answer, with the number of further commands that had arrived before its request.
#[derive(Default)]
pub(crate) struct PendingHazardTable(Option<(HazardTable, usize)>);

impl PendingHazardTable {
    /// Must be called once for each command, while it is the oldest. Uses a table that was fetched after its arrival.
    pub async fn classify_action(&mut self, client: &Client, queue: &Queue, action: &CommandAction) -> CommandClass {
        let (table, command_count) = match self.0.take() {
            Some(answer) => answer,
            None => {
                let command_count = queue.read_state(|state| state.commands.len());
                (client.fetch_pending_state(None, GATEWAY_TIMEOUT).await.registry.hazard_table.clone(), command_count)
            }
        };
        let class = table.classify_action(action);
        if command_count > 1 {
            self.0 = Some((table, command_count - 1));
        }
        class
    }
}
