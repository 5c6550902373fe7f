//! Downloads and checks each object that the archiver has written, and writes the lost or corrupt ones again.

use super::{ArchiveProgress, Archiver};
use crate::StorageError;
use crate::archive::PART_BYTES;
use crate::log::LogSyncer;
use crate::log::format::{StreamKind, decode_records};
use crate::log::span::Span;
use std::sync::Arc;

/// The parts that one step probes concurrently.
const PROBE_BATCH_COUNT: u64 = 32;

/// The result of [`Archiver::probe_released_parts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartProbe {
    Complete,
    /// Call again.
    Unfinished,
    /// A repair or the fetch of the prefix is under way.
    Pending,
    Missing,
}

/// The position of [`Archiver::scrub_archive`]. It advances also on an error, so that one object cannot hide the later ones.
#[derive(Default)]
pub(super) struct ScrubPass {
    has_checked_metadata: bool,
    /// The chunks of losing branches that are still to be checked, each after the tree of its branch.
    branch_chunks: Vec<(orbital_protocol::Checkpoint, u32)>,
    record_offset: u64,
    /// The start of the first span that the archive lacked.
    lost_offset: Option<u64>,
}

impl Archiver {
    /// Checks the next objects: at the start of a pass the metadata, then each chunk of a losing branch, then each span.
    ///
    /// What is lost is uploaded again. A released span is reported to the [`Scrubber`](crate::log::Scrubber) instead, which
    /// needs a peer's copy, and a chunk needs a [`BranchUpload`](crate::log::BranchUpload). Each loss is reported as
    /// [`StorageError::Corrupt`], that of records at the end of the pass. Any other pass ends with `Finished`.
    pub fn scrub_archive(&mut self, syncer: &LogSyncer) -> Result<ArchiveProgress, StorageError> {
        let branch = &self.reader.branch.clone();
        let durable = match &*syncer.0.durable.lock() {
            durable if Arc::ptr_eq(&durable.active_branch, branch) => {
                durable.manifest.get_active_branch().state.clone()
            }
            _ => return Ok(ArchiveProgress::MissingAnchor),
        };
        if !self.may_overwrite_archive()? {
            return Ok(ArchiveProgress::MissingAnchor);
        }
        if !self.scrub_pass.has_checked_metadata {
            let lost_names = self.restore_metadata()?;
            for listed in self.archive.read_surviving_branches()? {
                let chunks = (0..listed.chunk_count).map(|number| (listed.receipt.checkpoint, number));
                self.scrub_pass.branch_chunks.extend(chunks);
            }
            self.scrub_pass.has_checked_metadata = true;
            lost_names.first().map_or(Ok(()), |name| Err(self.archive.describe_object_loss(name)))?;
        }
        if let Some((tree, number)) = self.scrub_pass.branch_chunks.pop() {
            return self.archive.read_branch_chunk(&tree, number).map(|_| ArchiveProgress::Unfinished);
        }
        let start_offset = self.scrub_pass.record_offset.max(self.get_first_offset());
        let released_offset = self.reader.get_released_offset();
        let end_offset =
            self.uploaded_offset.max(released_offset).min(durable.position.get_length(StreamKind::Records));
        if start_offset >= end_offset {
            let lost_offset = std::mem::take(&mut self.scrub_pass).lost_offset;
            self.is_repairing = lost_offset.is_some();
            return lost_offset
                .map_or(Ok(ArchiveProgress::Finished), |offset| Err(self.archive.describe_part_loss(offset)));
        }
        let span = branch.find_span(StreamKind::Records, start_offset, &durable)?;
        let range = span.get_range(StreamKind::Records);
        self.scrub_pass.record_offset = range.end;
        let end_offset = end_offset.min(range.end);
        // That is no loss: the upload to a new archive skips what the shards of the group hold.
        self.archive.restore_own_parts(start_offset..end_offset)?;
        if !self.is_span_intact(&span, end_offset)? && self.repair_span(&span, end_offset)? {
            self.scrub_pass.lost_offset.get_or_insert(range.start);
            self.is_repairing = true;
        }
        Ok(ArchiveProgress::Unfinished)
    }

    /// Returns whether records were found to be lost since the last pass of [`Self::scrub_archive`] without a loss.
    pub fn is_repairing(&self) -> bool {
        self.is_repairing
    }

    /// Checks that the archive has a full copy or its shard of each released part: of all once after the start, and then of
    /// the first and the last, which an emptied archive lacks. An absent or truncated part starts a repair of the full copies.
    pub fn probe_released_parts(&mut self) -> Result<PartProbe, StorageError> {
        let released_offset = self.reader.get_released_offset();
        let part_count = released_offset.div_ceil(PART_BYTES);
        if part_count == 0 {
            return Ok(PartProbe::Complete);
        }
        if self.is_repairing || self.reader.require_prefix().is_err() {
            return Ok(PartProbe::Pending);
        }
        let end_count = part_count.min(self.probed_part_count + PROBE_BATCH_COUNT);
        let archive = &self.archive;
        let results = std::thread::scope(|scope| {
            let start_probe = |part_number| scope.spawn(move || archive.has_own_part(part_number, released_offset));
            let probes =
                Vec::from_iter((self.probed_part_count..end_count).chain([0, part_count - 1]).map(start_probe));
            Result::<Vec<_>, _>::from_iter(
                probes.into_iter().map(|probe| probe.join().expect("a probe does not panic")),
            )
        })?;
        if results.contains(&false) {
            self.probed_part_count = 0;
            self.is_repairing = !self.archive.is_group_member();
            return Ok(PartProbe::Missing);
        }
        self.probed_part_count = end_count;
        Ok(if end_count == part_count { PartProbe::Complete } else { PartProbe::Unfinished })
    }

    /// Rehashes the archive's copy of `span` below `end_offset`, with the local bytes after it.
    fn is_span_intact(&self, span: &Span, end_offset: u64) -> Result<bool, StorageError> {
        span.check_size()?;
        let range = span.get_range(StreamKind::Records);
        let mut bytes = self.archive.read_record_bytes(range.start..end_offset)?;
        bytes.extend(self.reader.read_record_bytes(end_offset..range.end)?);
        Ok(span.encode_records(&self.reader.branch.format, &decode_records(&bytes, range.start).0).is_ok())
    }

    /// Returns the names of the objects that were corrupt or absent.
    fn restore_metadata(&self) -> Result<Vec<&'static str>, StorageError> {
        let mut lost_names = self.archive.list_corrupt_metadata()?;
        self.archive.claim_epoch(self.reader.get_log_id(), &self.verifier)?;
        self.archive.reset_metadata(&lost_names)?;
        self.archive.repair_branch_lists()?;
        if let Some(head) = &self.head
            && (lost_names.contains(&"head") || self.archive.read_head()?.is_none())
        {
            self.archive.write_head(head)?;
            lost_names.push("head");
        }
        if lost_names.contains(&"tail") || (self.has_tail_object && !self.archive.has_tail_object()?) {
            self.archive.write_tail(self.tail.as_ref())?;
            lost_names.push("tail");
        }
        Ok(lost_names)
    }
}
