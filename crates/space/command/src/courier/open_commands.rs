//! The root-final commands that validators have sent on their current connections to this gateway.
//!
//! A validator sends every open command on connection and each later one as it is logged. A connection that has
//! delivered a command therefore also delivers its cancellations. Nothing here is persisted.

use super::{Courier, Tag};
use orbital_protocol::*;
use std::collections::BTreeMap;

/// Per connection. A command above this limit is omitted from briefings.
const MAX_COMMAND_COUNT: usize = 16_384;

/// Per connection, the `not_after` of each command by target and tag.
pub type OpenCommands = BTreeMap<(LogId, ValidatorId), BTreeMap<(NodeId, Tag), MissionTime>>;

impl Courier {
    /// `bundle` may be unverified: it counts only for `log`, and only once a quorum has sent it.
    pub fn record_open_command(
        &mut self,
        now: MissionTime,
        log: LogId,
        validator: ValidatorId,
        bundle: &CommandBundle,
    ) {
        let (CommandFinality::RootFinal(_), Ok(command)) = (&bundle.finality, bundle.get_command()) else { return };
        let order = &command.order;
        if self.find_kind(order.satellite, order.compute_id()).is_some_and(|kind| kind.is_terminal()) {
            return;
        }
        let commands = self.open_commands.entry((log, validator)).or_default();
        if commands.len() == MAX_COMMAND_COUNT {
            commands.retain(|_, not_after| now <= *not_after);
        }
        if commands.len() < MAX_COMMAND_COUNT {
            commands.insert((order.satellite, Tag::from_order(order)), order.not_after);
        }
    }

    pub fn close_validator_session(&mut self, log: LogId, validator: ValidatorId) {
        self.open_commands.remove(&(log, validator));
    }

    pub(super) fn remove_open_command(&mut self, target: NodeId, command: CommandId) {
        let key = (target, Tag::from_command(target, command));
        for commands in self.open_commands.values_mut() {
            commands.remove(&key);
        }
    }

    /// Lists, with its center, each command of `target` that a connected quorum of that center's validators has sent.
    /// Another center also needs a WAN session, because only that has a heartbeat that detects a partition.
    pub(super) fn list_synchronized_commands(&self, target: NodeId) -> impl Iterator<Item = (NodeId, Tag)> {
        let mut sender_counts = BTreeMap::<_, usize>::new();
        for ((log, _), commands) in &self.open_commands {
            if log.center == self.config.node || self.sessions.contains_key(&log.center) {
                for ((_, tag), _) in commands.range((target, Tag(0))..=(target, Tag(u64::MAX))) {
                    *sender_counts.entry((*log, *tag)).or_default() += 1;
                }
            }
        }
        sender_counts.into_iter().filter_map(|((log, tag), sender_count)| {
            (sender_count >= self.root.registry.get_validators(log)?.get_quorum_size()).then_some((log.center, tag))
        })
    }
}
