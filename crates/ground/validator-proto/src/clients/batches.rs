//! Reads consecutive entries with one proof.

use super::{
    Plan, ReadPlanner, answer_in_job,
    tree::{describe_storage_failure, get_tree},
};
use crate::{BranchReader, EpochView};
use orbital_merkle::RangeProof;
use orbital_protocol::ledger::{
    CertifiedTree, EntryBatch, LeafRange, MAX_BATCH_BYTES, MAX_BATCH_ENTRY_COUNT, Refusal, Response,
};
use orbital_protocol::{AnchorCertificate, CheckpointCertificate, RecordProof, codec};
use std::{sync::Arc, time::Duration};

impl<Reader: BranchReader> ReadPlanner<'_, Reader> {
    pub(super) fn read_entries(
        &mut self,
        epoch: Arc<EpochView<Reader>>,
        start_index: u64,
        max_count: u32,
        wait: Duration,
    ) -> Plan {
        self.wait_for_receipt(&epoch, start_index.saturating_add(1), wait)?;
        self.require_current_head(&epoch)?;
        answer_in_job(move || read_final_entries(&epoch, start_index, max_count))
    }

    /// Reads from the tree of the newest receipt of a closed epoch, whatever the root has made of it.
    pub(super) fn read_non_final_entries(
        &mut self,
        epoch: &EpochView<Reader>,
        start_index: u64,
        max_count: u32,
    ) -> Plan {
        self.require_settled_log(epoch)?;
        let branch = epoch.active_branch.clone();
        let is_own_log = epoch.log.center == self.view.config.center;
        let absence = if is_own_log && !epoch.has_whole_tail { Refusal::NotReady } else { Refusal::NotFound };
        let receipt = branch.receipt.filter(|receipt| start_index < receipt.checkpoint.size).ok_or(absence)?;
        let certificate = CheckpointCertificate::Receipt(Arc::unwrap_or_clone(receipt));
        let tree = CertifiedTree { certificate, extension: None };
        answer_in_job(move || read_batch(&branch.reader, start_index, max_count, tree, None))
    }
}

fn read_final_entries(
    epoch: &EpochView<impl BranchReader>,
    start_index: u64,
    max_count: u32,
) -> Result<Response, Refusal> {
    let reader = &epoch.active_branch.reader;
    let anchor_size = epoch.prover.get_root_final_size();
    if start_index < anchor_size && reader.get_size() < anchor_size {
        let (anchor, root_record) = find_matching_anchor(epoch, start_index).ok_or(Refusal::Unavailable)?;
        let tree = CertifiedTree { certificate: CheckpointCertificate::Anchor(anchor.clone()), extension: None };
        return read_batch(reader, start_index, max_count, tree, Some(root_record.clone()));
    }
    // A validator that has signed an entry's checkpoint must not deny the entry.
    let is_pending = start_index < reader.get_size() && epoch.prover.is_acknowledging();
    let tree = get_tree(epoch)?.filter(|tree| start_index < tree.get_checkpoint().size);
    let tree = tree.ok_or(if is_pending { Refusal::Pending } else { Refusal::NotFound })?;
    read_batch(reader, start_index, max_count, tree.certified.clone(), None)
}

/// Returns a root-final anchor that the log holds and that covers `index`, with its proof.
fn find_matching_anchor(
    epoch: &EpochView<impl BranchReader>,
    index: u64,
) -> Option<(&AnchorCertificate, &Arc<RecordProof>)> {
    let final_anchor = epoch.matching_prover.as_ref().and_then(|prover| {
        let state = &prover.get_knowledge().snapshot.state.chain.logs[&epoch.log];
        Some((state.certificate.as_ref()?, prover.get_record()))
    });
    let witnessed_anchor = epoch.prover.get_knowledge().matching_witnessed_anchor.as_ref();
    let mut anchors = final_anchor
        .into_iter()
        .chain(witnessed_anchor.and_then(|anchor| Some((anchor.state.certificate.as_ref()?, &anchor.proof))));
    // A log that was restored from a backup can be shorter than a stored anchor.
    let sizes = index + 1..=epoch.active_branch.reader.get_size();
    anchors.find(|(_, proof)| sizes.contains(&proof.record.checkpoint.size))
}

fn read_batch(
    reader: &impl BranchReader,
    start_index: u64,
    max_count: u32,
    tree: CertifiedTree,
    root_record: Option<Arc<RecordProof>>,
) -> Result<Response, Refusal> {
    let LeafRange { leaves, proof } =
        read_leaves(reader, start_index, max_count, tree.certificate.get_checkpoint().size)?;
    Ok(Response::Entries(Box::new(EntryBatch { leaves, proof, tree, root_record })))
}

pub(super) fn read_leaves(
    reader: &impl BranchReader,
    start_index: u64,
    max_count: u32,
    tree_size: u64,
) -> Result<LeafRange, Refusal> {
    let max_count = max_count.clamp(1, MAX_BATCH_ENTRY_COUNT);
    let end_index = tree_size.min(start_index + u64::from(max_count));
    // Records are about as large as their leaves, and 64 bytes cover a telemetry entry.
    let record_bytes = MAX_BATCH_BYTES.min(64 * max_count as usize);
    let records = reader.read_chunk_records(start_index, record_bytes).map_err(describe_storage_failure)?;
    let all_leaves = records.iter().flat_map(|record| {
        let indexes = record.get_indexes();
        (indexes.start.max(start_index)..indexes.end.min(end_index)).filter_map(|index| record.create_leaf(index))
    });
    let mut leaves = Vec::new();
    let mut byte_count = 0;
    for leaf in all_leaves.map(|leaf| codec::encode(&leaf)) {
        if byte_count > MAX_BATCH_BYTES {
            break;
        }
        byte_count += leaf.len();
        leaves.push(leaf);
    }
    let proof = RangeProof::read(reader, start_index..start_index + leaves.len() as u64, tree_size);
    Ok(LeafRange { leaves, proof: proof.map_err(describe_storage_failure)? })
}
