//! Stores what the machine has derived from the log, so that a start reads only the later control entries.
//!
//! A restored machine is one that has run without a stop, and has then skipped to the newest head.

use super::governance::OperationIndexes;
use super::plan_changes::{AuthoritySequences, DeferredPlanChanges};
use super::{Finality, FinalityError};
use crate::commands::{CommandTracker, TrackerCheckpoint};
use crate::{CommandIndex, INDEX_VERSION, gateway_entries::GatewayEntryTracker};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_index::Index;
use orbital_merkle::MerkleError;
use orbital_protocol::*;
use std::sync::Arc;

/// A rebuild writes its tables after this many control entries, which bounds its memory.
const REBUILD_BATCH_COUNT: usize = 16_384;

#[derive(BorshSerialize, BorshDeserialize)]
struct MachineCheckpoint {
    /// The tree of the indexed entries.
    tree: Checkpoint,
    /// These two identify the registry under which the entries were judged.
    governance_sequence: u64,
    registry_hash: Hash,
    closing_size: Option<u64>,
    commands: TrackerCheckpoint,
    gateway_entries: GatewayEntryTracker,
    operation_indexes: OperationIndexes,
    plan_changes: Vec<Arc<SignedPlanChange>>,
    deferred_plan_changes: DeferredPlanChanges,
    plan_authority: AuthoritySequences,
}

impl Finality {
    /// Takes `index` for the tables, and returns the size of the log from which the control entries must be reported. That is
    /// 0, and `index` is cleared, unless its checkpoint is of a prefix of the first `log_size` entries of `view`. Call it
    /// before the first commit.
    pub fn restore_checkpoint(&mut self, view: &dyn LogView, now: MissionTime, log_size: u64, index: Index) -> u64 {
        assert_eq!(self.size, 0, "the machine has already indexed entries");
        let registry = &self.get_snapshot().state.registry;
        let checkpoint = index.read_checkpoint(INDEX_VERSION).filter(|checkpoint: &MachineCheckpoint| {
            checkpoint.tree.size <= log_size
                && checkpoint.governance_sequence <= registry.governance_sequence
                && Checkpoint::read(view, self.log, checkpoint.tree.size) == Ok(checkpoint.tree)
        });
        self.command_index = CommandIndex::new(&index);
        self.index = index;
        let Some(checkpoint) = checkpoint else {
            self.index.clear_tables();
            self.commands = CommandTracker::new(&self.index, self.commands.key_history.clone());
            return 0;
        };
        let size = checkpoint.tree.size;
        if let Err(error) = self.apply_checkpoint(view, now, checkpoint) {
            tracing::warn!(log = %self.log, %error, "cannot read an entry that the index names");
            self.index.mark_damaged();
        }
        size
    }

    fn apply_checkpoint(
        &mut self,
        view: &dyn LogView,
        now: MissionTime,
        checkpoint: MachineCheckpoint,
    ) -> Result<(), FinalityError> {
        let registry = self.get_snapshot().state.registry.clone();
        self.closing_size = checkpoint.closing_size;
        self.commands = CommandTracker::from_checkpoint(&self.index, checkpoint.commands);
        self.commands.key_history.add_registry(&registry);
        self.gateway_entries = checkpoint.gateway_entries;
        self.gateway_entries.remove_entries_below(self.prover.log_state.get_size());
        self.plan_authority = checkpoint.plan_authority;
        // Index 0 defers no change that the registry has voided, unless the log has no anchor.
        let plan_changes = checkpoint.plan_changes.into_iter().map(|signed| (0, signed));
        for (index, signed) in plan_changes.chain(checkpoint.deferred_plan_changes) {
            self.add_plan_change(now, index, &signed);
        }
        self.operation_indexes = checkpoint.operation_indexes;
        self.operation_indexes.mark_unchecked();
        self.reverify_operations(view)?;
        if checkpoint.registry_hash != registry.get_hash() {
            self.commands.reauthorize_commands(view, self.verifier.get_context(), &registry)?;
        }
        Ok(())
    }

    /// The size of a checkpoint is linear in the result.
    pub fn count_open_commands(&self) -> usize {
        self.commands.count_open_commands()
    }

    /// Adds a checkpoint of the reported entries to the index, of which none may have been skipped. Call
    /// [`Index::persist_checkpoint`] once the log is durable up to their end.
    pub fn create_checkpoint(&self, view: &dyn LogView) -> Result<(), FinalityError> {
        let registry = &self.get_snapshot().state.registry;
        let checkpoint = MachineCheckpoint {
            tree: Checkpoint::read(view, self.log, self.size)?,
            governance_sequence: registry.governance_sequence,
            registry_hash: registry.get_hash(),
            closing_size: self.closing_size,
            commands: self.commands.create_checkpoint(),
            gateway_entries: self.gateway_entries.clone(),
            operation_indexes: self.operation_indexes.clone(),
            plan_changes: self.plan_changes.copy_changes(),
            deferred_plan_changes: self.deferred_plan_changes.clone(),
            plan_authority: self.plan_authority.clone(),
        };
        self.index.create_checkpoint(INDEX_VERSION, &checkpoint);
        Ok(())
    }

    /// Indexes the reported entries again, and sends the open commands again, as a start does. `read_leaves` returns
    /// some of the control leaves from an index on, and none at the end. After its error the index stays damaged.
    pub fn rebuild_indexes(
        &mut self,
        view: &dyn LogView,
        now: MissionTime,
        mut read_leaves: impl FnMut(u64) -> Result<Vec<(u64, Leaf)>, MerkleError>,
    ) -> Result<(), FinalityError> {
        self.index.clear_tables();
        let mut commands = CommandTracker::new(&self.index, self.commands.key_history.clone());
        let registry = &self.prover.knowledge.snapshot.state.registry;
        let mut from_index = 0;
        let mut unwritten_count = 0;
        while from_index < self.size {
            let leaves = read_leaves(from_index).inspect_err(|_| self.index.mark_damaged())?;
            from_index = leaves.last().map_or(self.size, |(index, _)| index + 1);
            for (index, leaf) in leaves.iter().filter(|(index, _)| *index < self.size) {
                self.command_index.add_leaf(&self.verifier, registry, *index, leaf);
                commands.add_entry(&self.verifier, registry, now, *index, leaf);
            }
            unwritten_count += leaves.len();
            if unwritten_count >= REBUILD_BATCH_COUNT {
                unwritten_count = 0;
                // A start cannot decode this checkpoint, and so discards the partial tables.
                self.index.create_checkpoint(INDEX_VERSION, &());
                self.index.persist_checkpoint();
            }
        }
        self.commands = commands;
        self.release_commands(view, now)
    }
}
