//! Serves every branch that a log has here, whatever the root has made of it.

use super::{Plan, ReadPlanner, answer_in_job, batches::read_leaves, tree::describe_storage_failure};
use crate::{BranchReader, EpochView};
use orbital_merkle::RangeProof;
use orbital_protocol::ledger::{MAX_BATCH_BYTES, MAX_LOCATION_COUNT, OrderPage, Refusal, Response, SubmissionRange};
use orbital_protocol::{Checkpoint, Entry};
use std::sync::Arc;

impl<Reader: BranchReader> ReadPlanner<'_, Reader> {
    /// A client counts each answer as that of a holder, so a copy of a closed log answers only once it is fetched. One that
    /// may be the last holder of a branch always does.
    pub(super) fn list_receipts(&mut self, epoch: &EpochView<Reader>) -> Plan {
        let receipts = Vec::from_iter(epoch.list_branch_receipts().map(|receipt| (**receipt).clone()));
        let has_own_branch = !epoch.orphaned_branches.is_empty() || (epoch.own_id.is_some() && !receipts.is_empty());
        let is_active = epoch.get_root_log().status.is_active();
        // A new validator may not have the head that closes the log yet.
        if is_active && !has_own_branch && epoch.own_id.is_none() && epoch.log.center == self.view.config.center {
            return Err(Refusal::NotReady.into());
        }
        if !is_active && !has_own_branch {
            self.require_settled_log(epoch)?;
            if receipts.is_empty() {
                self.require_complete_log(epoch)?;
            }
        }
        Ok(Response::Branches(receipts))
    }
}

pub(super) fn read_branch_entries(
    epoch: Arc<EpochView<impl BranchReader>>,
    tree: Checkpoint,
    start_index: u64,
    max_count: u32,
) -> Plan {
    answer_from_branch(epoch, tree, start_index, move |reader| {
        read_leaves(reader, start_index, max_count, tree.size).map(Response::BranchEntries)
    })
}

pub(super) fn read_branch_submissions(
    epoch: Arc<EpochView<impl BranchReader>>,
    tree: Checkpoint,
    start_index: u64,
) -> Plan {
    answer_from_branch(epoch, tree, start_index, move |reader| {
        let mut records = reader.read_chunk_records(start_index, MAX_BATCH_BYTES).map_err(describe_storage_failure)?;
        records.retain(|record| record.first_index < tree.size);
        let (first, last) = records.first().zip(records.last()).ok_or(Refusal::NotFound)?;
        let indexes = first.first_index..last.get_indexes().end.min(tree.size);
        let proof = RangeProof::read(reader, indexes, tree.size).map_err(describe_storage_failure)?;
        let submissions = records.into_iter().map(|record| (record.time, record.signed)).collect();
        Ok(Response::BranchSubmissions(SubmissionRange { submissions, proof }))
    })
}

pub(super) fn list_branch_orders(epoch: Arc<EpochView<impl BranchReader>>, tree: Checkpoint, start_index: u64) -> Plan {
    answer_from_branch(epoch, tree, start_index, move |reader| {
        let max_count = MAX_LOCATION_COUNT as usize;
        let leaves = reader.read_control_leaves(start_index, max_count).map_err(describe_storage_failure)?;
        let end_index = leaves.get(max_count - 1).map_or(tree.size, |(index, _)| tree.size.min(index + 1));
        let orders =
            leaves.iter().filter(|(index, leaf)| *index < end_index && matches!(leaf.entry, Entry::Command(_)));
        let orders = orders.map(|(index, leaf)| (*index, leaf.compute_hash())).collect();
        Ok(Response::BranchOrders(OrderPage { orders, end_index }))
    })
}

fn answer_from_branch<Reader: BranchReader>(
    epoch: Arc<EpochView<Reader>>,
    tree: Checkpoint,
    start_index: u64,
    read_branch: impl FnOnce(&Reader) -> Result<Response, Refusal> + Send + 'static,
) -> Plan {
    if start_index >= tree.size {
        return Err(Refusal::Invalid(format!("start_index {start_index} is not below size {}", tree.size)).into());
    }
    answer_in_job(move || read_branch(&epoch.find_branch(&tree).ok_or(Refusal::NotFound)?.reader))
}
