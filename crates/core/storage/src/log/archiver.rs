//! Copies certified records to a [`LogArchive`], and frees local segments whose copy has been verified.
//!
//! Only records leave the disk. The tree, the indexes and the [pinned pages](super::pinned) stay.

mod scrubbing;

use super::format::{StreamKind, decode_records, get_record_bytes};
use super::span::Span;
use super::syncer::DurableLog;
use super::{BranchUpload, LogReader, LogSyncer};
use crate::StorageError;
use crate::archive::{ArchiveHead, ArchiveTail, LogArchive, PART_BYTES, discard_corrupt, is_receipt_lost};
use orbital_protocol::{
    Checkpoint, EpochStatus, LogView, MAX_SUBMISSION_BYTES, Receipt, RootAnchor, RootSnapshot, RootVerifier,
};
pub use scrubbing::PartProbe;
use scrubbing::ScrubPass;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// The result of one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveProgress {
    /// Call again.
    Unfinished,
    /// Nothing is left to do for now.
    Finished,
    /// The log does not hold the anchor: it is catching up, or it is on a losing branch.
    MissingAnchor,
}

/// Root-final entries at the start of the log, with the offsets of the record that holds the last one.
#[derive(Clone, Copy)]
struct FinalPrefix {
    size: u64,
    last_record_offset: u64,
    end_offset: u64,
}

/// Each call does a few megabytes of work. After an error the same call may be repeated.
pub struct Archiver {
    reader: LogReader,
    archive: LogArchive,
    head: Option<ArchiveHead>,
    tail: Option<ArchiveTail>,
    /// The log's own tail, if `tail` is of another branch.
    tail_upload: Option<BranchUpload>,
    /// What [`Self::upload_prefix`] has uploaded.
    prefix: Option<FinalPrefix>,
    /// The archive holds this branch's record bytes below this offset.
    uploaded_offset: u64,
    /// The archive's copy of the spans below this record offset has been rehashed.
    verified_offset: u64,
    has_tail_object: bool,
    /// The released segments that may lack their file of pinned pages.
    unchecked_segments: Range<u64>,
    verifier: RootVerifier,
    scrub_pass: ScrubPass,
    /// This archiver has found the archive to have each of the first released parts.
    probed_part_count: u64,
    is_repairing: bool,
}

impl Archiver {
    /// Continues after the archive's head. Create a new archiver when `reader`'s branch is detached.
    pub fn open(reader: LogReader, archive: LogArchive, verifier: &RootVerifier) -> Result<Self, StorageError> {
        let log = reader.get_log_id();
        archive.claim_epoch(log, verifier)?;
        let is_valid = |head: &ArchiveHead| head.log == log && verifier.verify_snapshot(&head.snapshot).is_ok();
        let head = discard_corrupt(archive.read_head())?.filter(is_valid);
        let tail = archive.recover_tail(log, head.as_ref())?;
        archive.repair_branch_lists()?;
        if matches!(archive.read_witnessed_anchor(), Err(StorageError::Corrupt { .. })) {
            archive.write_witnessed_anchor(None)?;
        }
        let uploaded_offset = match &tail {
            Some(tail) if reader.may_hold_checkpoint(&tail.receipt.checkpoint)? => tail.end_offset,
            _ => head.as_ref().map_or(0, |head| head.last_record_offset),
        };
        let verified_offset = reader.branch.cold_records.get_released_offset();
        let has_tail_object = tail.is_some() || archive.has_tail_object()?;
        let unchecked_segments = 0..verified_offset / reader.branch.format.segment_bytes;
        Ok(Self {
            reader,
            archive,
            head,
            tail,
            tail_upload: None,
            prefix: None,
            uploaded_offset,
            verified_offset,
            has_tail_object,
            unchecked_segments,
            verifier: verifier.clone(),
            scrub_pass: ScrubPass::default(),
            probed_part_count: 0,
            is_repairing: false,
        })
    }

    /// Makes the next uploads compare every part with the log, and write those that differ.
    pub fn restart_upload(&mut self) {
        self.uploaded_offset = 0;
    }

    /// Uploads the next part of the records that `snapshot`, which must be verified, anchors, and last the head.
    pub fn upload_records(&mut self, snapshot: &RootSnapshot) -> Result<ArchiveProgress, StorageError> {
        let log = self.reader.get_log_id();
        let Some(state) = snapshot.state.chain.logs.get(&log) else { return Ok(ArchiveProgress::MissingAnchor) };
        let is_head_current = self.head.as_ref().is_some_and(|head| {
            !snapshot.is_newer_than(&head.snapshot)
                || (head.snapshot.state.chain.logs.get(&log) == Some(state)
                    && head.snapshot.state.registry == snapshot.state.registry)
        });
        let anchor = state.get_checkpoint(log);
        let has_forked = matches!(state.status, EpochStatus::Forked { .. });
        self.drop_tail_before_snapshot(has_forked)?;
        if (1..=self.reader.branch.get_first_index()).contains(&anchor.size)
            || !self.reader.holds_checkpoint(&anchor)?
        {
            return Ok(if is_head_current { ArchiveProgress::Finished } else { ArchiveProgress::MissingAnchor });
        }
        let (last_record_offset, end_offset) = self.locate_last_record(&anchor)?;
        if self.uploaded_offset < end_offset {
            self.detach_conflicting_tail(end_offset, has_forked)?;
            self.uploaded_offset = self.upload_part(self.uploaded_offset..end_offset)?;
            return Ok(ArchiveProgress::Unfinished);
        }
        if !is_head_current {
            let head = ArchiveHead { log, snapshot: snapshot.clone(), last_record_offset, end_offset };
            self.archive.write_head(&head)?;
            self.head = Some(head);
        }
        Ok(ArchiveProgress::Finished)
    }

    /// Uploads the next part of the first `prefix.size` entries, which must be proven to be a prefix of a root anchor.
    /// No head covers them, but they can be released while the log still lacks that anchor.
    pub fn upload_prefix(&mut self, prefix: &Checkpoint) -> Result<ArchiveProgress, StorageError> {
        if !self.reader.holds_checkpoint(prefix)? {
            return Ok(ArchiveProgress::MissingAnchor);
        }
        let (last_record_offset, end_offset) = self.locate_last_record(prefix)?;
        self.uploaded_offset = self.uploaded_offset.max(self.reader.get_released_offset());
        if self.uploaded_offset < end_offset {
            self.detach_conflicting_tail(end_offset, false)?;
            self.uploaded_offset = self.upload_part(self.uploaded_offset..end_offset)?;
            return Ok(ArchiveProgress::Unfinished);
        }
        self.prefix = Some(FinalPrefix { size: prefix.size, last_record_offset, end_offset });
        Ok(ArchiveProgress::Finished)
    }

    /// Keeps the tail as a losing branch if the next part of the root-final bytes below `end_offset` would replace its
    /// records. It may be their only copy.
    fn detach_conflicting_tail(&mut self, end_offset: u64, has_forked: bool) -> Result<(), StorageError> {
        let Some(tail) = &self.tail else { return Ok(()) };
        let start_offset = self.head.as_ref().map_or(0, |head| head.last_record_offset);
        if !self.has_other_bytes(self.uploaded_offset.max(start_offset)..end_offset.min(tail.end_offset))?
            || self.reader.holds_checkpoint(&tail.receipt.checkpoint)?
        {
            return Ok(());
        }
        // To a log that merely lags behind the tail, other bytes are damage.
        let may_lag = !has_forked && self.reader.get_size() < tail.receipt.checkpoint.size;
        if !may_lag || self.archive.are_records_intact(start_offset..tail.end_offset)? {
            self.archive.detach_tail(start_offset, tail)?;
            self.tail = None;
        }
        Ok(())
    }

    /// Returns whether the log lacks its prefix, and the archive has no tail there that may be a losing branch.
    pub fn may_fill_prefix(&self) -> bool {
        let first_index = self.reader.branch.get_first_index();
        first_index > 0 && self.tail.as_ref().is_none_or(|tail| tail.receipt.checkpoint.size >= first_index)
    }

    /// The log cannot compare a tail that ends before its snapshot. After a fork, that may be the only copy of a losing branch.
    fn drop_tail_before_snapshot(&mut self, has_forked: bool) -> Result<(), StorageError> {
        let first_index = self.reader.branch.get_first_index();
        let Some(tail) = self.tail.as_ref().filter(|tail| tail.receipt.checkpoint.size < first_index) else {
            return Ok(());
        };
        let (start_offset, end_offset) =
            self.head.as_ref().map_or((0, 0), |head| (head.last_record_offset, head.end_offset));
        if has_forked && tail.end_offset > end_offset {
            self.archive.detach_tail(start_offset, tail)?;
        }
        self.tail = None;
        Ok(())
    }

    /// Returns whether the local records exceed `retained_bytes` by a segment.
    pub fn has_excess_segment(&self, retained_bytes: u64) -> bool {
        let local_bytes = self.reader.get_record_stream_length().saturating_sub(self.reader.get_released_offset());
        local_bytes > retained_bytes.saturating_add(self.reader.branch.format.segment_bytes)
    }

    /// Returns the longest root-final prefix that has been uploaded.
    fn find_final_prefix(&self) -> Option<FinalPrefix> {
        let anchored = self.head.as_ref().map(|head| FinalPrefix {
            size: head.get_anchor().map_or(0, |anchor| anchor.size),
            last_record_offset: head.last_record_offset,
            end_offset: head.end_offset,
        });
        anchored.into_iter().chain(self.prefix).max_by_key(|prefix| prefix.size)
    }

    /// Uploads the next part of the records that `receipt`, which must be verified, certifies, and last the tail.
    pub fn upload_tail(&mut self, receipt: &Receipt) -> Result<ArchiveProgress, StorageError> {
        let Some(anchor) = self.head.as_ref().and_then(ArchiveHead::get_anchor) else {
            return Ok(ArchiveProgress::MissingAnchor);
        };
        let archived = self.tail.as_ref().map(|tail| tail.receipt.checkpoint).filter(|tail| tail.size > anchor.size);
        let archived = archived.unwrap_or(anchor);
        if receipt.checkpoint.size < archived.size && !self.contradicts_longer_tail(&receipt.checkpoint, &anchor)? {
            return Ok(ArchiveProgress::Finished);
        }
        if !self.reader.holds_checkpoint(&receipt.checkpoint)? {
            return Err(self.describe_wrong_branch());
        }
        if !self.reader.may_hold_checkpoint(&archived)? {
            return self.upload_tail_as_branch(receipt, &anchor);
        }
        let (_, end_offset) = self.locate_last_record(&receipt.checkpoint)?;
        if self.uploaded_offset < end_offset {
            self.uploaded_offset = self.upload_part(self.uploaded_offset..end_offset)?;
            return Ok(ArchiveProgress::Unfinished);
        }
        if receipt.checkpoint != archived || self.tail.as_ref().is_some_and(|tail| is_receipt_lost(&tail.receipt)) {
            let tail = ArchiveTail { receipt: receipt.clone(), end_offset };
            self.archive.write_tail(Some(&tail))?;
            self.tail = Some(tail);
            self.has_tail_object = true;
        }
        Ok(ArchiveProgress::Finished)
    }

    /// Tells a `tree` of another branch from one that merely lags behind the tail. Only a pass over the whole archive
    /// could tell that for a `tree` within `anchor`.
    fn contradicts_longer_tail(&self, tree: &Checkpoint, anchor: &Checkpoint) -> Result<bool, StorageError> {
        let (Some(head), Some(tail)) = (&self.head, &self.tail) else { return Ok(false) };
        if tree.size <= anchor.size || self.reader.holds_checkpoint(&tail.receipt.checkpoint)? {
            return Ok(false);
        }
        let mut range = head.last_record_offset..self.locate_last_record(tree)?.1;
        while !range.is_empty() {
            if self.has_other_bytes(range.clone())? {
                return self.archive.are_records_intact(head.last_record_offset..tail.end_offset);
            }
            range.start = limit_to_first_part(range.clone()).end;
        }
        Ok(false)
    }

    /// Stores the tail of a closed epoch beside the archive's. While the epoch is active, either can still be anchored.
    fn upload_tail_as_branch(
        &mut self,
        receipt: &Receipt,
        anchor: &Checkpoint,
    ) -> Result<ArchiveProgress, StorageError> {
        let is_active = |head: &ArchiveHead| head.snapshot.state.get_active_validators(head.log).is_some();
        if self.head.as_ref().is_none_or(is_active) || !self.reader.holds_checkpoint(anchor)? {
            return Err(self.describe_wrong_branch());
        }
        let upload = match self.tail_upload.take() {
            Some(upload) if upload.get_receipt() == receipt => upload,
            _ => {
                let reader = &self.reader;
                BranchUpload::start_upload(self.archive.clone(), reader, anchor.size, reader.clone(), receipt.clone())?
            }
        };
        self.tail_upload.insert(upload).upload_chunk()
    }

    fn describe_wrong_branch(&self) -> StorageError {
        StorageError::WrongBranch { path: self.archive.get_path("") }
    }

    /// Stores a verified witnessed anchor, if the tail holds it and the archive has no larger one. Once later entries are lost,
    /// nothing else proves its entries.
    pub fn upload_witnessed_anchor(&self, anchor: &RootAnchor) -> Result<(), StorageError> {
        let Some(tail) = self.tail.as_ref().map(|tail| &tail.receipt.checkpoint) else { return Ok(()) };
        if self.tail_upload.is_some() && self.find_final_prefix().is_none_or(|prefix| prefix.size < anchor.get_size()) {
            return Err(self.describe_wrong_branch());
        }
        if anchor.get_size() <= tail.size
            && self.reader.holds_checkpoint(tail)?
            && self.reader.holds_checkpoint(anchor.get_checkpoint())?
            && discard_corrupt(self.archive.read_witnessed_anchor())?
                .is_none_or(|stored| stored.get_size() < anchor.get_size())
        {
            self.archive.write_witnessed_anchor(Some(anchor))?;
        }
        Ok(())
    }

    /// Works toward deleting the oldest local segment, provided that `retained_bytes` of newer records remain.
    ///
    /// The segment is first downloaded and rehashed against the local tree, span by span. A span that fails is uploaded
    /// again and reported as corrupt. The log must have this archive [attached](LogReader::attach_archive).
    pub fn release_segment(
        &mut self,
        syncer: &LogSyncer,
        retained_bytes: u64,
    ) -> Result<ArchiveProgress, StorageError> {
        let shared = &syncer.0;
        let branch = &self.reader.branch.clone();
        let Some(prefix) = self.find_final_prefix() else { return Ok(ArchiveProgress::Finished) };
        let is_active = |durable: &DurableLog| Arc::ptr_eq(&durable.active_branch, branch);
        let manifest = match &*shared.durable.lock() {
            durable if is_active(durable) => durable.manifest.clone(),
            _ => return Ok(ArchiveProgress::MissingAnchor),
        };
        let durable = &manifest.get_active_branch().state;
        // A branch that was detached needs its own bytes, which are in the same files as the common prefix.
        let fork_offsets =
            manifest.branches.iter().skip(1).map(|fork| fork.start_offsets[StreamKind::Records as usize]);
        // A release on a full disk deletes the file before the manifest says so.
        let has_file = branch.get_stream(StreamKind::Records).has_file(manifest.released_offset)?;
        let retained_bytes = if has_file { retained_bytes } else { 0 };
        let limit = fork_offsets
            .fold(durable.position.get_length(StreamKind::Records).saturating_sub(retained_bytes), u64::min);
        let segment_end = manifest.released_offset + branch.format.segment_bytes;
        if segment_end > limit.min(prefix.last_record_offset) {
            return Ok(ArchiveProgress::Finished);
        }
        // The page at the end of the anchor stays whole, because each start reads it.
        let anchored_size = prefix.size.min(durable.position.get_size());
        if branch.locate_page(anchored_size.saturating_sub(1))?.record_range.start < segment_end {
            return Ok(ArchiveProgress::Finished);
        }
        self.verified_offset = self.verified_offset.max(branch.get_first_offset(StreamKind::Records));
        if self.verified_offset >= segment_end {
            let is_disk_full = |result| match result {
                Err(StorageError::DiskFull { .. }) => Ok(true),
                result => result.map(|()| false),
            };
            // The verified copy replaces a local one that is damaged or deleted, and then supplies the pinned pages.
            let lacks_pinned_pages =
                match self.reader.pin_segment(manifest.released_offset / branch.format.segment_bytes) {
                    Err(StorageError::Corrupt { .. }) => true,
                    result => is_disk_full(result)?,
                };
            if lacks_pinned_pages {
                branch.report_pinned_damage(manifest.released_offset);
            }
            let durable = &mut *shared.durable.lock();
            if !is_active(durable) {
                return Ok(ArchiveProgress::MissingAnchor);
            }
            let manifest = super::Manifest { released_offset: segment_end, ..durable.manifest.clone() };
            let mut write_manifest = || shared.guard_write(|| durable.write_manifest(manifest.clone()));
            // On a full disk the deletion comes first. After a crash in between, the segment is released again.
            let is_manifest_old = is_disk_full(write_manifest())?;
            branch.cold_records.released_offset.store(segment_end, Ordering::Release);
            branch.get_stream(StreamKind::Records).remove_released_segment()?;
            if is_manifest_old {
                write_manifest()?;
            }
            return Ok(ArchiveProgress::Unfinished);
        }

        let span = branch.find_span(StreamKind::Records, self.verified_offset, durable)?;
        let range = span.get_range(StreamKind::Records);
        if range.end > prefix.end_offset {
            return Ok(ArchiveProgress::Finished);
        }
        span.check_size()?;
        let records = decode_records(&self.archive.read_record_bytes(range.clone())?, range.start).0;
        if span.encode_records(&branch.format, &records).is_ok() {
            self.verified_offset = range.end;
            return Ok(ArchiveProgress::Unfinished);
        }
        if !self.may_overwrite_archive()? {
            return Ok(ArchiveProgress::MissingAnchor);
        }
        self.is_repairing = true;
        self.repair_span(&span, range.end)?;
        Err(self.archive.describe_part_loss(range.start))
    }

    /// Only a log that holds the archived anchor may overwrite the archive.
    fn may_overwrite_archive(&self) -> Result<bool, StorageError> {
        let anchor = self.head.as_ref().and_then(ArchiveHead::get_anchor);
        anchor.map_or(Ok(true), |anchor| self.reader.may_hold_checkpoint(&anchor))
    }

    /// Returns whether the archive's copy of `span` below `end_offset` needed a repair, which is then done or requested.
    fn repair_span(&self, span: &Span, end_offset: u64) -> Result<bool, StorageError> {
        span.check_size()?;
        let branch = &self.reader.branch;
        let range = span.get_range(StreamKind::Records);
        let bytes = self.reader.read_record_bytes(range.clone())?;
        if span.encode_records(&branch.format, &decode_records(&bytes, range.start).0).is_err() {
            branch.report_corruption(StreamKind::Records, range.start);
            return Ok(true);
        }
        let expected = &bytes[..(end_offset - range.start) as usize];
        let is_damaged = self.archive.read_record_bytes(range.start..end_offset)? != expected;
        if is_damaged {
            self.archive.overwrite_record_bytes(range.start, expected)?;
        }
        Ok(is_damaged)
    }

    /// Writes the pinned pages of one released segment from the archive, if their file is missing or damaged.
    pub fn restore_pinned_pages(&mut self) -> Result<ArchiveProgress, StorageError> {
        let branch = &self.reader.branch;
        let damaged_numbers = &branch.cold_records.pinned.damaged_numbers;
        while !self.unchecked_segments.is_empty() && branch.get_first_index() == 0 {
            if !branch.has_pinned_file(self.unchecked_segments.start)? {
                damaged_numbers.lock().insert(self.unchecked_segments.start);
            }
            self.unchecked_segments.start += 1;
        }
        let Some(segment_number) = damaged_numbers.lock().last().copied() else { return Ok(ArchiveProgress::Finished) };
        self.reader.pin_segment(segment_number)?;
        Ok(ArchiveProgress::Unfinished)
    }

    /// Returns the start and end offsets of the record that holds the last entry of `anchor`.
    fn locate_last_record(&self, anchor: &Checkpoint) -> Result<(u64, u64), StorageError> {
        let Some(index) = anchor.size.checked_sub(1) else { return Ok((0, 0)) };
        let page_range = self.reader.branch.locate_page(index)?.record_range;
        let records = self.reader.branch.read_record_range(page_range.clone(), 0)?;
        let sizes = records.iter().take_while(|record| record.first_index <= index).map(get_record_bytes);
        Ok(sizes.fold((0, page_range.start), |(_, start), size| (start, start + size)))
    }

    /// Returns whether the archive differs from the log in the first part of `range`.
    fn has_other_bytes(&self, range: Range<u64>) -> Result<bool, StorageError> {
        let part = limit_to_first_part(range);
        Ok(!part.is_empty() && self.archive.read_record_bytes(part.clone())? != self.reader.read_record_bytes(part)?)
    }

    /// Returns the offset below which the [`Sharder`](super::Sharder) or the [`PrefixFiller`](super::PrefixFiller) writes
    /// what the archive lacks.
    fn get_first_offset(&self) -> u64 {
        let released_offset = self.reader.get_released_offset() / PART_BYTES * PART_BYTES;
        let sharded_offset = if self.archive.is_group_member() { released_offset } else { 0 };
        sharded_offset.max(self.reader.branch.get_first_offset(StreamKind::Records))
    }

    /// Uploads the first part of `range`, if the checksums of its records hold. Returns the offset to continue at:
    /// the one after it, or an earlier one if the archive has lost the preceding bytes.
    fn upload_part(&mut self, range: Range<u64>) -> Result<u64, StorageError> {
        let first_offset = self.get_first_offset();
        if range.start < first_offset {
            return Ok(first_offset);
        }
        let branch = &self.reader.branch;
        let part = limit_to_first_part(range);
        // Checksums cover whole records, so the read starts at a known record boundary and ends after the part.
        let snapshot = branch.search_snapshots(|state| state.position.get_length(StreamKind::Records) <= part.start)?;
        let start = snapshot.position.get_length(StreamKind::Records);
        let end = self.reader.get_record_stream_length().min(part.end + 2 * MAX_SUBMISSION_BYTES as u64);
        let bytes = self.reader.read_record_bytes(start..end)?;
        let intact_end = start + decode_records(&bytes, start).1 as u64;
        if intact_end < part.end {
            return Err(branch.report_corruption(StreamKind::Records, intact_end));
        }
        // Records beyond the head then show that a missing `tail` was deleted.
        if !self.has_tail_object {
            self.archive.write_tail(None)?;
            self.has_tail_object = true;
        }
        let part_bytes = &bytes[(part.start - start) as usize..(part.end - start) as usize];
        if self.archive.extend_record_bytes(first_offset, part.start, part_bytes)? {
            return Ok(part.end);
        }
        self.is_repairing = true;
        Ok((part.start - 1) / PART_BYTES * PART_BYTES)
    }
}

fn limit_to_first_part(range: Range<u64>) -> Range<u64> {
    range.start..range.end.min((range.start + 1).next_multiple_of(PART_BYTES))
}

impl LogReader {
    /// Tells the log, with all its readers and branches, where its released segments are. Later calls have no effect.
    pub fn attach_archive(&self, archive: LogArchive) {
        let _already_attached = self.branch.cold_records.archive.set(archive);
    }

    pub fn get_archive(&self) -> Option<&LogArchive> {
        self.branch.cold_records.archive.get()
    }

    /// Record bytes below this offset are in the archive only.
    pub fn get_released_offset(&self) -> u64 {
        self.branch.get_released_offset()
    }

    /// Returns whether the control entries of a released segment are in the archive only, as release 59c83e23 leaves them.
    pub fn lacks_pinned_pages(&self) -> bool {
        let offsets = [self.branch.get_first_offset(StreamKind::Records), self.get_released_offset()];
        let [first_number, end_number] = offsets.map(|offset| offset / self.branch.format.segment_bytes);
        let mut released_segments = first_number..end_number;
        released_segments.any(|number| !self.branch.has_pinned_file(number).unwrap_or(false))
    }

    pub fn get_record_stream_length(&self) -> u64 {
        self.branch.tip.read().position.get_length(StreamKind::Records)
    }

    /// Reads from the record stream *without* checking it. Pass the bytes to [`decode_records`].
    pub fn read_record_bytes(&self, range: Range<u64>) -> Result<Vec<u8>, StorageError> {
        self.branch.get_stream(StreamKind::Records).read_bytes(range)
    }

    /// Like [`Self::holds_checkpoint`], and true for a tree within the absent prefix.
    fn may_hold_checkpoint(&self, checkpoint: &Checkpoint) -> Result<bool, StorageError> {
        Ok(checkpoint.size < self.branch.get_first_index() || self.holds_checkpoint(checkpoint)?)
    }

    /// Whether the first `checkpoint.size` entries have `checkpoint.root`.
    pub fn holds_checkpoint(&self, checkpoint: &Checkpoint) -> Result<bool, StorageError> {
        if checkpoint.size > self.get_size() {
            return Ok(false);
        }
        Ok(Checkpoint::read(self, self.get_log_id(), checkpoint.size)? == *checkpoint)
    }
}
