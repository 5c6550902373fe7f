//! Copies losing branches to an archive, and back into a restored log.

use super::{ArchiveProgress, EntryLog, LogReader, decode_records, get_record_bytes};
use crate::archive::{ArchiveTail, ArchivedBranch, LogArchive, PART_BYTES, discard_corrupt};
use crate::{LogRecord, RecordError, StorageError};
use orbital_protocol::{Checkpoint, Receipt};
use std::ops::Range;

/// Compares the archive's copy of one branch with the branch, one chunk per step, and writes what differs.
pub struct BranchUpload {
    reader: LogReader,
    archive: LogArchive,
    archived: ArchivedBranch,
    next_index: u64,
}

impl BranchUpload {
    /// `reader` holds `receipt`. The upload starts where it leaves the first `anchored_size` entries of `active`.
    pub fn start_upload(
        archive: LogArchive,
        active: &LogReader,
        anchored_size: u64,
        reader: LogReader,
        receipt: Receipt,
    ) -> Result<Self, StorageError> {
        let log = reader.get_log_id();
        let mut common_size = 0;
        let mut max_common_size = anchored_size.min(receipt.checkpoint.size);
        while common_size < max_common_size {
            let size = common_size.midpoint(max_common_size) + 1;
            match active.holds_checkpoint(&Checkpoint::read(&reader, log, size)?)? {
                true => common_size = size,
                false => max_common_size = size - 1,
            }
        }
        // The two versions of the last common submission may differ in their length.
        let next_index = common_size.saturating_sub(1);
        Ok(Self { reader, archive, archived: ArchivedBranch { receipt, chunk_count: 0 }, next_index })
    }

    pub(super) fn get_receipt(&self) -> &Receipt {
        &self.archived.receipt
    }

    /// The branch is listed after its last chunk. After an error the call may be repeated.
    pub fn upload_chunk(&mut self) -> Result<ArchiveProgress, StorageError> {
        let tree = &self.archived.receipt.checkpoint;
        let mut records = self.reader.read_records(self.next_index, PART_BYTES as usize)?;
        records.retain(|record| self.next_index < tree.size && record.first_index < tree.size);
        if let Some(last) = records.last() {
            let number = self.archived.chunk_count;
            if discard_corrupt(self.archive.read_branch_chunk(tree, number).map(Some))?.as_ref() != Some(&records) {
                self.archive.write_branch_chunk(tree, number, &records)?;
            }
            self.next_index = last.get_indexes().end;
            self.archived.chunk_count += 1;
            return Ok(ArchiveProgress::Unfinished);
        }
        let mut branches = self.archive.read_surviving_branches()?;
        if !branches.contains(&self.archived) {
            branches.retain(|branch| {
                !self.reader.holds_checkpoint(&branch.receipt.checkpoint).unwrap_or(false)
                    || branch.receipt.checkpoint.size > tree.size
            });
            branches.push(self.archived.clone());
            self.archive.write_branches(&branches)?;
        }
        Ok(ArchiveProgress::Finished)
    }
}

impl LogArchive {
    /// Returns whether every record in `range` of the record stream passes its checksum.
    pub fn are_records_intact(&self, range: Range<u64>) -> Result<bool, StorageError> {
        Ok(self.visit_intact_records(range.clone(), |_| Ok(true))? == range.end)
    }

    /// Returns the offset in `range` at which the log first has `size` entries, unless a record before it is damaged.
    pub fn find_intact_end(&self, range: Range<u64>, size: u64) -> Result<Option<u64>, StorageError> {
        let mut end_offset = range.start;
        let mut is_reached = false;
        self.visit_intact_records(range, |records| {
            end_offset += records.iter().filter(|record| record.first_index < size).map(get_record_bytes).sum::<u64>();
            is_reached = records.iter().any(|record| record.get_indexes().end >= size);
            Ok(!is_reached)
        })?;
        Ok(is_reached.then_some(end_offset))
    }

    /// Turns `tail`, whose records start at `start_offset`, into a losing branch, so that its bytes may be overwritten.
    pub(super) fn detach_tail(&self, start_offset: u64, tail: &ArchiveTail) -> Result<(), StorageError> {
        let tree = &tail.receipt.checkpoint;
        let mut branches = self.read_surviving_branches()?;
        if branches.iter().all(|branch| branch.receipt.checkpoint != *tree) {
            let mut chunk_count = 0;
            self.visit_intact_records(start_offset..tail.end_offset, |records| {
                self.write_branch_chunk(tree, chunk_count, records)?;
                chunk_count += 1;
                Ok(true)
            })?;
            branches.push(ArchivedBranch { receipt: tail.receipt.clone(), chunk_count });
            self.write_branches(&branches)?;
        }
        self.write_witnessed_anchor(None)?;
        self.write_tail(None)
    }

    /// Visits the records in `range` in chunks, up to the first damaged one, while `visit_records` returns true.
    /// Returns the offset after the accepted chunks.
    pub(super) fn visit_intact_records(
        &self,
        mut range: Range<u64>,
        mut visit_records: impl FnMut(&[LogRecord]) -> Result<bool, StorageError>,
    ) -> Result<u64, StorageError> {
        loop {
            let bytes = self.read_record_bytes(range.start..range.end.min(range.start + PART_BYTES))?;
            let (records, byte_count) = decode_records(&bytes, range.start);
            if records.is_empty() || !visit_records(&records)? {
                return Ok(range.start);
            }
            range.start += byte_count as u64;
        }
    }
}

impl EntryLog {
    /// Adds an archived branch as an orphaned one, if its records lead to the root of its receipt.
    pub fn restore_branch(&mut self, archive: &LogArchive, archived: &ArchivedBranch) -> Result<(), StorageError> {
        let tree = &archived.receipt.checkpoint;
        let mismatch = RecordError::RootMismatch { size: tree.size };
        let first_record = archive.read_branch_chunk(tree, 0)?.into_iter().next();
        let Some(common_size) = first_record.map(|record| record.first_index).filter(|size| *size <= self.get_size())
        else {
            return Err(mismatch.into());
        };
        let mut copy = self.start_branch_copy(common_size)?;
        while copy.get_frontier().get_end() < common_size {
            let mut records = self.get_reader().read_records(copy.get_frontier().get_end(), PART_BYTES as usize)?;
            records.retain(|record| record.first_index < common_size);
            self.extend_branch_copy(&mut copy, &records)?;
        }
        for number in 0..archived.chunk_count {
            self.extend_branch_copy(&mut copy, &archive.read_branch_chunk(tree, number)?)?;
        }
        if archived.chunk_count == 0 || copy.get_frontier().compute_root() != Ok(tree.root) {
            return Err(mismatch.into());
        }
        self.finish_branch_copy(copy)
    }
}
