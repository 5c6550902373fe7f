//! Valid answers to a transfer that deliver as little as possible.

use orbital_merkle::CompactRange;
use orbital_transfer::{ChunkRequest, RecordChunk};

/// Returns one valid chunk for each record of `chunk`, the last record first.
pub(crate) fn split_chunk(chunk: RecordChunk) -> anyhow::Result<Vec<RecordChunk>> {
    let RecordChunk { request, mut records, mut successor, mut suffix } = chunk;
    let mut chunks = Vec::new();
    for record in records.split_off(records.len().min(1)).into_iter().rev() {
        let leaf_hashes = record.signed.submission.hash_leaves(record.time).skip(1);
        let leaf_hashes: Vec<_> = leaf_hashes.chain(successor.as_ref().map(|leaf| leaf.compute_hash())).collect();
        let mut longer_suffix = CompactRange::create_empty(record.first_index + 1);
        longer_suffix.append_leaves(&leaf_hashes, |_, _| {});
        longer_suffix.append_range(&suffix)?;
        let first_leaf = record.create_leaf(record.first_index);
        let request = ChunkRequest { from_index: record.first_index, ..request };
        chunks.push(RecordChunk { request, records: vec![record], successor, suffix });
        successor = first_leaf;
        suffix = longer_suffix;
    }
    chunks.push(RecordChunk { request, records, successor, suffix });
    Ok(chunks)
}

#[cfg(test)]
mod tests {
    use orbital_fixtures::{MemoryLog, TestFleet};
    use orbital_ledger::{LedgerLog, SharedSubmission};
    use orbital_protocol::{Checkpoint, Entry, MissionTime, PrincipalId, SignedSubmission};

    use super::*;

    #[test]
    fn split_chunk_into_valid_single_records() {
        let mut log = MemoryLog::default();
        for (sequence, entry_count) in (0..).zip([3, 1, 5, 2]) {
            let mut signed = SignedSubmission::create_closing(TestFleet::LOG);
            signed.submission.client = PrincipalId(4);
            signed.submission.sequence = sequence;
            signed.submission.entries = vec![Entry::OperatorAction { bytes: vec![1] }; entry_count];
            log.append_batch(MissionTime::ZERO, &[SharedSubmission::new(signed)]).unwrap();
        }
        for (tree_size, expected_count) in [(11, 4), (10, 3)] {
            let target = Checkpoint::read(&log, TestFleet::LOG, tree_size).unwrap();
            let chunks = split_chunk(ChunkRequest { from_index: 0, tree_size }.read_chunk(&log).unwrap()).unwrap();
            assert_eq!(chunks.len(), expected_count);
            let mut frontier = CompactRange::create_empty(0);
            for chunk in chunks.iter().rev() {
                frontier = chunk.extend_frontier(&frontier, &target).unwrap();
            }
        }
    }
}
