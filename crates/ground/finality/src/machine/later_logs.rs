//! Ends the commands of a closed log by their outcomes, which other logs hold.

use super::{BranchStatus, Finality};
use orbital_merkle::MerkleError;
use orbital_protocol::*;

impl Finality {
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
