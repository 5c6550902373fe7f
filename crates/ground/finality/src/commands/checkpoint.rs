//! The state of the tracker that a start does not derive from the log again.

use super::{CommandTracker, OpenCommand, ShareId};
use crate::outcome_keys::OutcomeKeys;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_index::Index;
use orbital_protocol::PrincipalKeyHistory;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct TrackerCheckpoint {
    open: Vec<(u64, OpenCommand)>,
    first_deferred_indexes: Vec<(ShareId, Option<u64>)>,
    outcome_keys: OutcomeKeys,
    key_history: PrincipalKeyHistory,
}

impl CommandTracker {
    pub(crate) fn count_open_commands(&self) -> usize {
        self.open.len()
    }

    pub(crate) fn create_checkpoint(&self) -> TrackerCheckpoint {
        TrackerCheckpoint {
            open: self.open.iter().map(|(index, command)| (*index, command.clone())).collect(),
            first_deferred_indexes: self.shares.iter().map(|(id, share)| (*id, share.first_deferred_index)).collect(),
            outcome_keys: self.outcome_keys.clone(),
            key_history: self.key_history.clone(),
        }
    }

    /// No command of the result counts as released.
    pub(crate) fn from_checkpoint(index: &Index, checkpoint: TrackerCheckpoint) -> Self {
        let mut tracker = Self { outcome_keys: checkpoint.outcome_keys, ..Self::new(index, checkpoint.key_history) };
        for (id, first_deferred_index) in checkpoint.first_deferred_indexes {
            tracker.shares.entry(id).or_default().first_deferred_index = first_deferred_index;
        }
        for (index, command) in checkpoint.open {
            tracker.insert_command(index, command);
        }
        tracker
    }
}
