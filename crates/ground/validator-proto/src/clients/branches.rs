//! Serves every branch that a log has here, whatever the root has made of it.

use super::{Plan, answer_in_job, batches::read_leaves};
use crate::storage::holds_checkpoint;
use crate::{BranchReader, EpochView};
use orbital_protocol::Checkpoint;
use orbital_protocol::ledger::{MAX_BRANCH_COUNT, Refusal, Response};
use std::sync::Arc;

pub(super) fn list_receipts<Reader>(epoch: &EpochView<Reader>) -> Plan {
    let branches = std::iter::once(&epoch.active_branch).chain(&epoch.orphaned_branches);
    let receipts = branches.filter_map(|branch| branch.receipt.as_deref().cloned());
    Ok(Response::Branches(receipts.take(MAX_BRANCH_COUNT).collect()))
}

pub(super) fn read_branch_entries(
    epoch: Arc<EpochView<impl BranchReader>>,
    tree: Checkpoint,
    start_index: u64,
    max_count: u32,
) -> Plan {
    if start_index >= tree.size {
        return Err(Refusal::Invalid(format!("start_index {start_index} is not below size {}", tree.size)).into());
    }
    answer_in_job(move || {
        let mut branches = std::iter::once(&epoch.active_branch).chain(&epoch.orphaned_branches);
        let branch = branches.find(|branch| holds_checkpoint(&branch.reader, &tree)).ok_or(Refusal::NotFound)?;
        read_leaves(&branch.reader, start_index, max_count, tree.size).map(Response::BranchEntries)
    })
}
