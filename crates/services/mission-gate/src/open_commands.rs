//! The logged commands of the ordered ports that may still start.

use crate::queue::QueuedCommand;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// What the gate still owes a logged command of an ordered port.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum OpenRole {
    /// Its packet is issued again if it is blocked.
    #[default]
    Packet,
    /// It has no signature of the gate yet, since the command that it repeats may have a cancellation.
    UncheckedRepetition,
    /// Operators have chosen it in place of a packet. Later packets follow it, and it is never repeated.
    GroupMember,
    /// A repetition that the check has stopped. It is never repeated.
    StoppedRepetition,
}

/// By port, and then by metadata key, which is the order of logging.
#[derive(Default)]
pub(crate) struct OpenCommands(BTreeMap<String, BTreeMap<u64, QueuedCommand>>);

impl OpenCommands {
    /// Does nothing for a command of an unordered port.
    pub fn insert_command(&mut self, key: u64, command: QueuedCommand) {
        if let Some(port) = command.get_port() {
            self.0.entry(port.to_owned()).or_default().insert(key, command);
        }
    }

    pub fn remove_command(&mut self, key: u64) {
        self.0.retain(|_, commands| {
            commands.remove(&key);
            !commands.is_empty()
        });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_last_key(&self) -> Option<u64> {
        self.0.values().filter_map(|commands| commands.keys().next_back().copied()).max()
    }

    pub fn count_commands(&self, port: &str) -> usize {
        self.0.get(port).map_or(0, BTreeMap::len)
    }

    pub fn list_ports(&self) -> impl Iterator<Item = &String> {
        self.0.keys()
    }

    /// Oldest first.
    pub fn list_commands(&self, port: &str) -> impl DoubleEndedIterator<Item = (u64, &QueuedCommand)> + use<'_> {
        self.0.get(port).into_iter().flatten().map(|(key, command)| (*key, command))
    }

    pub fn list_all_commands(&self) -> impl Iterator<Item = &QueuedCommand> {
        self.0.values().flat_map(BTreeMap::values)
    }
}
