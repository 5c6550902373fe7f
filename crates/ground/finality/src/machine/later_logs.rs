//! Ends the commands of a closed log by their outcomes, which other logs hold.

use super::{BranchStatus, Finality, FinalityError};
use crate::commands::is_command_other_than_cancellation;
use orbital_merkle::MerkleError;
use orbital_protocol::*;
use std::collections::BTreeMap;

/// A new validator can hold a closed log before the later one, and would take its executed commands for open.
#[derive(Default)]
pub(super) struct LaterLogProgress {
    /// Whether the local copy of each log has reached the root's anchor at any time.
    has_reached_anchor: BTreeMap<LogId, bool>,
    has_withheld_commands: bool,
}

impl Finality {
    /// Reports the size of the local copy of `later_log`. Call it before [`Self::follow_later_log`].
    pub fn set_later_log_size(&mut self, later_log: LogId, size: u64) {
        let anchor_size = self.get_snapshot().state.get_log_size(later_log);
        *self.later_log_progress.has_reached_anchor.entry(later_log).or_default() |= size >= anchor_size;
    }

    /// Returns whether only cancellations are sent. A closed later log may be lost for good, so only an active one counts.
    pub fn awaits_later_log(&self) -> bool {
        let is_awaited = |(log, has_reached_anchor): (&LogId, &bool)| {
            !has_reached_anchor && self.get_snapshot().state.get_active_validators(*log).is_some()
        };
        self.later_log_progress.has_reached_anchor.iter().any(is_awaited) && self.commands.has_deliverable_command()
    }

    /// Sends the commands that are still open once [`Self::awaits_later_log`] has ended. Call it after [`Self::follow_later_log`].
    pub fn release_withheld_commands(&mut self, view: &dyn LogView, now: MissionTime) -> Result<(), FinalityError> {
        let is_waiting = self.awaits_later_log();
        if self.later_log_progress.has_withheld_commands && !is_waiting {
            self.commands.reset_releases();
            self.release_commands(view, now)?;
        }
        self.later_log_progress.has_withheld_commands = is_waiting;
        Ok(())
    }

    pub(super) fn remove_withheld_commands(&self, messages: &mut Vec<ToGateway>) {
        if self.awaits_later_log() {
            messages.retain(|message| !is_command_other_than_cancellation(message));
        }
    }

    /// Reads the new control leaves of `later_log`, for as long as this log is closed and has commands to deliver.
    /// `read_leaves` returns some of them from an index on, and none at the end. Call it before [`Self::poll_effects`]
    /// and [`Self::list_gateway_messages`].
    pub fn follow_later_log(
        &mut self,
        now: MissionTime,
        later_log: LogId,
        mut read_leaves: impl FnMut(u64) -> Result<Vec<(u64, Leaf)>, MerkleError>,
    ) -> Result<(), MerkleError> {
        // Each command that a fetch adds would restart the reading.
        if self.prover.log_state.status.is_active() || self.branch_status != BranchStatus::Matching {
            return Ok(());
        }
        let registry = &self.prover.knowledge.snapshot.state.registry;
        while self.commands.has_deliverable_command() {
            let leaves = read_leaves(self.commands.get_later_index(later_log))?;
            if leaves.is_empty() {
                break;
            }
            self.commands.add_later_leaves(&self.verifier, registry, now, later_log, &leaves);
            self.effects.gateway_messages.retain(|message| match message {
                ToGateway::Command(bundle) => self.commands.is_open(bundle.index),
                _ => true,
            });
        }
        Ok(())
    }
}
