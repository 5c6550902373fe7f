//! Follows the telecommands that have a receipt to root finality, and reports those that do not reach it.

use crate::GateEvent;
use crate::queue::{Queue, QueuedCommand};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_client::{Client, EntryLocation, FinalityObserver};
use orbital_protocol::{CommandId, Hash, NodeId};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct LoggedCommand {
    pub id: CommandId,
    pub satellite: NodeId,
    pub packet_digest: Hash,
    pub location: EntryLocation,
    pub leaf_hash: Hash,
}

impl LoggedCommand {
    pub fn new(command: &QueuedCommand, location: EntryLocation, leaf_hash: Hash) -> Self {
        let (id, satellite) = (command.order.compute_id(), command.order.satellite);
        Self { id, satellite, packet_digest: command.compute_packet_digest(), location, leaf_hash }
    }

    pub fn describe_missing_proof(&self, reason: String) -> GateEvent {
        let Self { id, satellite, packet_digest, location, .. } = *self;
        GateEvent::CommandUnproven { id, satellite, packet_digest, location, reason }
    }
}

/// Reports before it removes a command from `queue`, so a crash can repeat an event and cannot omit one.
pub(crate) async fn follow_logged_commands(
    client: &Client,
    queue: &Queue,
    log_event: &dyn Fn(&GateEvent),
) -> Infallible {
    let mut observer = FinalityObserver::new(client, client.get_session().get_timeouts().request);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let mut commands_by_log = BTreeMap::<_, Vec<_>>::new();
        for (key, command) in queue.read_state(|state| state.logged_commands.clone()) {
            commands_by_log.entry(command.location.log).or_default().push((key, command));
        }
        for (log, commands) in commands_by_log {
            let receipt_size = commands.iter().map(|(_, command)| command.location.index + 1).max().unwrap_or_default();
            let Some(mut ruling) = observer.observe_log(log, receipt_size).await else { continue };
            for (key, command) in commands {
                match observer.check_entry(&mut ruling, command.location.index, command.leaf_hash).await {
                    None => continue,
                    Some(true) => {}
                    Some(false) => log_event(&command.describe_missing_proof(format!(
                        "{log} has forked, has ended below it, or does not prove it under the root's anchor"
                    ))),
                }
                queue.update_state(|update| update.remove_logged_command(key));
            }
        }
    }
}
