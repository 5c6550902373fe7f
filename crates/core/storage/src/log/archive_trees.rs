//! Hashes the records of an archive, without a local log.

use super::get_record_bytes;
use crate::archive::{ArchiveHead, ArchiveTail, ArchivedBranch, LogArchive, discard_corrupt};
use crate::{LogRecord, StorageError};
use orbital_merkle::CompactRange;
use orbital_protocol::{Checkpoint, Hash, LogId, Receipt, codec};
use std::collections::HashSet;

impl LogArchive {
    /// Hashes at most `max_size` entries: those of the record stream below `end_offset`, and of `branch` from its start on.
    /// The result ends before the first record that is damaged or out of order.
    pub fn compute_frontier(
        &self,
        end_offset: u64,
        branch: Option<&ArchivedBranch>,
        max_size: u64,
    ) -> Result<CompactRange, StorageError> {
        let mut chunks = branch.into_iter().flat_map(|branch| self.read_branch_chunks(branch));
        let first_chunk = chunks.next().transpose()?.unwrap_or_default();
        let common_size = first_chunk.first().map_or(max_size, |record| record.first_index.min(max_size));
        let mut frontier = CompactRange::default();
        self.visit_intact_records(0..end_offset, |records| {
            Ok(records.iter().all(|record| append_record(&mut frontier, record, 0, common_size)))
        })?;
        for chunk in [Ok(first_chunk)].into_iter().chain(chunks) {
            if !chunk?.iter().all(|record| append_record(&mut frontier, record, 0, max_size)) {
                break;
            }
        }
        Ok(frontier)
    }

    /// Returns the tail. Records whose `head` or `tail` object is lost become a tail whose receipt has no signatures, so
    /// that an upload keeps them like any other, and the loss shows until an anchor or a receipt covers them again.
    pub(super) fn recover_tail(
        &self,
        log: LogId,
        head: Option<&ArchiveHead>,
    ) -> Result<Option<ArchiveTail>, StorageError> {
        let stored = discard_corrupt(self.read_tail().map(Some))?;
        let is_corrupt = stored.is_none();
        let tail = stored.flatten();
        let are_records_covered = match &tail {
            Some(tail) => head.is_some() || !self.has_record_byte(tail.end_offset)?,
            None => head.is_some() && !is_corrupt && self.has_tail_object()?,
        };
        if are_records_covered {
            return Ok(tail);
        }
        let covered_offset = tail.as_ref().map(|tail| tail.end_offset).or(head.map(|head| head.end_offset));
        let computed = self.compute_tail(log, head)?;
        if computed.end_offset > covered_offset.unwrap_or(0) {
            self.write_tail(Some(&computed))?;
            return Ok(Some(computed));
        }
        if is_corrupt {
            self.write_tail(None)?;
        }
        Ok(tail)
    }

    /// The result ends with the last record that no losing branch has, since a detached tail leaves its bytes behind.
    fn compute_tail(&self, log: LogId, head: Option<&ArchiveHead>) -> Result<ArchiveTail, StorageError> {
        let branch_hashes = self.hash_branch_records()?;
        let state = head.and_then(|head| head.snapshot.state.chain.logs.get(&log));
        let mut frontier = state.map(|state| state.frontier.clone()).unwrap_or_default();
        let anchored_size = frontier.get_end();
        let mut offset = head.map_or(0, |head| head.last_record_offset);
        let mut end_frontier = frontier.clone();
        let mut end_offset = offset;
        self.visit_intact_records(offset..u64::MAX, |records| {
            for record in records {
                if !append_record(&mut frontier, record, anchored_size.saturating_sub(record.first_index), u64::MAX) {
                    return Ok(false);
                }
                offset += get_record_bytes(record);
                if branch_hashes.is_empty() || !branch_hashes.contains(&hash_record(record)) {
                    end_frontier.clone_from(&frontier);
                    end_offset = offset;
                }
            }
            Ok(true)
        })?;
        let root = end_frontier.compute_root().expect("the frontier starts at index 0");
        let checkpoint = Checkpoint { log, size: end_frontier.get_end(), root };
        Ok(ArchiveTail { receipt: Receipt { checkpoint, signatures: Vec::new() }, end_offset })
    }

    fn hash_branch_records(&self) -> Result<HashSet<Hash>, StorageError> {
        let mut hashes = HashSet::new();
        for chunk in self.read_surviving_branches()?.iter().flat_map(|branch| self.read_branch_chunks(branch)) {
            hashes.extend(discard_corrupt(chunk.map(Some))?.iter().flatten().map(hash_record));
        }
        Ok(hashes)
    }

    fn read_branch_chunks(
        &self,
        branch: &ArchivedBranch,
    ) -> impl Iterator<Item = Result<Vec<LogRecord>, StorageError>> {
        (0..branch.chunk_count).map(|number| self.read_branch_chunk(&branch.receipt.checkpoint, number))
    }
}

/// Appends the entries of `record` after the first `skip_count`, up to `max_size`. Returns whether they continue `frontier`.
fn append_record(frontier: &mut CompactRange, record: &LogRecord, skip_count: u64, max_size: u64) -> bool {
    let size = frontier.get_end();
    if record.first_index + skip_count != size || size >= max_size {
        return false;
    }
    let leaf_hashes = record.signed.submission.hash_leaves(record.time).skip(skip_count as usize);
    let max_count = usize::try_from(max_size - size).unwrap_or(usize::MAX);
    frontier.append_leaves(&Vec::from_iter(leaf_hashes.take(max_count)), |_, _| {});
    true
}

fn hash_record(record: &LogRecord) -> Hash {
    Hash::compute(&codec::encode(record))
}
