//! Replaces the released parts of an archive by [shards](crate::shards), and rebuilds lost or corrupt shards.
//!
//! Each validator first writes its shard of a part, and deletes its full copy once the whole group holds shards, a quorum with the
//! same header. It waits for no other archive before it writes, so the group needs no coordination.

use super::format::{StreamKind, decode_records};
use super::{ArchiveProgress, LogReader};
use crate::StorageError;
use crate::archive::{LogArchive, PART_BYTES, ShardProgress};
use crate::shards::{PartShards, PeerHeaders, ShardHeader};

/// The progress is stored after this many steps, and after the last one that was due.
const MAX_UNSTORED_STEP_COUNT: u32 = 64;

/// Each call does a few megabytes of work. After an error the same call may be repeated.
pub struct Sharder {
    reader: LogReader,
    archive: LogArchive,
    progress: ShardProgress,
    /// The number of parts that were released before this sharder was opened.
    initial_part_count: u64,
    unstored_step_count: u32,
    /// Whether an earlier process has begun this pass of [`Self::scrub_shard`], which then continues at the first shard.
    is_pass_resumed: bool,
    /// Whether a shard was lost in this pass of [`Self::scrub_shard`], and in the one before it.
    has_pass_losses: [bool; 2],
}

impl Sharder {
    /// Returns `None` unless `archive` is a member of a group. The log must have it [attached](LogReader::attach_archive).
    pub fn open(reader: LogReader, archive: LogArchive) -> Result<Option<Self>, StorageError> {
        let Some(progress) = archive.claim_shard_index()? else { return Ok(None) };
        let is_pass_resumed = progress.scrubbed_count > 0;
        Ok(Some(Self {
            initial_part_count: reader.get_released_offset() / PART_BYTES,
            reader,
            archive,
            progress,
            unstored_step_count: 0,
            is_pass_resumed,
            has_pass_losses: [false; 2],
        }))
    }

    /// The archive has a verified shard of the record bytes below this offset.
    pub fn get_sharded_offset(&self) -> u64 {
        self.progress.sharded_count.min(self.count_released_parts()) * PART_BYTES
    }

    /// Returns whether shards were found to be lost since the last pass of [`Self::scrub_shard`] without a loss.
    pub fn is_repairing(&self) -> bool {
        self.has_pass_losses.contains(&true)
    }

    /// Makes this pass of [`Self::scrub_shard`] count as one with a loss.
    pub fn report_loss(&mut self) {
        self.has_pass_losses[0] = true;
    }

    /// Returns whether each part that was released before the start has its shard, and none is being rebuilt.
    pub fn has_caught_up(&self) -> bool {
        self.progress.sharded_count >= self.initial_part_count && !self.is_repairing()
    }

    /// Deletes the oldest full copy that the group's shards replace, or else writes the shard of the next released part.
    pub fn shard_part(&mut self) -> Result<ArchiveProgress, StorageError> {
        let ShardProgress { sharded_count, compacted_count, .. } = self.progress;
        if compacted_count < sharded_count && self.compact_part(compacted_count)? {
            self.progress.compacted_count += 1;
        } else if sharded_count < self.count_released_parts() {
            let mut shards = self.archive.get_member_shards(sharded_count);
            let peers = shards.read_peer_headers();
            self.write_shard(sharded_count, &mut shards, &peers, None)?;
            self.progress.sharded_count += 1;
        } else {
            if self.unstored_step_count > 0 {
                self.store_progress()?;
            }
            return Ok(ArchiveProgress::Finished);
        }
        self.unstored_step_count += 1;
        if self.unstored_step_count >= MAX_UNSTORED_STEP_COUNT {
            self.store_progress()?;
        }
        Ok(ArchiveProgress::Unfinished)
    }

    /// Downloads and rehashes the next shard, and compares its header with those of the group. A pass ends with `Finished`.
    ///
    /// A bad shard is written again and reported as corrupt. If the group cannot rebuild the part, its spans are reported to
    /// the [`Scrubber`](super::Scrubber), which fetches them from another copy of the log.
    pub fn scrub_shard(&mut self) -> Result<ArchiveProgress, StorageError> {
        let part_number = self.progress.scrubbed_count;
        // A restored log may have released fewer parts than the archive has shards of.
        let stored_count =
            self.reader.require_prefix().map_or(0, |()| self.reader.get_record_stream_length() / PART_BYTES);
        if part_number >= self.progress.sharded_count.min(stored_count) {
            self.progress.scrubbed_count = 0;
            if std::mem::take(&mut self.is_pass_resumed) {
                return Ok(ArchiveProgress::Unfinished);
            }
            self.has_pass_losses = [false, self.has_pass_losses[0]];
            self.store_progress()?;
            return Ok(ArchiveProgress::Finished);
        }
        // The pass advances also on an error, so that one part cannot hide the later ones.
        self.progress.scrubbed_count += 1;
        let result = self.check_shard(part_number);
        self.has_pass_losses[0] |= matches!(result, Err(StorageError::Corrupt { .. }));
        if self.progress.scrubbed_count.is_multiple_of(MAX_UNSTORED_STEP_COUNT.into()) {
            self.store_progress()?;
        }
        result.map(|()| ArchiveProgress::Unfinished)
    }

    /// A log without its prefix cannot verify any part.
    fn count_released_parts(&self) -> u64 {
        self.reader.require_prefix().map_or(0, |()| self.reader.get_released_offset() / PART_BYTES)
    }

    /// Reports a corrupt object after replacing it.
    fn store_progress(&mut self) -> Result<(), StorageError> {
        let corruption = self.archive.find_group_corruption()?;
        self.archive.write_shard_progress(self.progress)?;
        self.unstored_step_count = 0;
        corruption.map_or(Ok(()), Err)
    }

    /// Returns false while the part waits for the shards of other archives.
    fn compact_part(&self, part_number: u64) -> Result<bool, StorageError> {
        let mut shards = self.archive.get_member_shards(part_number);
        let Some(mut header) = shards.read_own_header() else {
            // The scrub writes a lost shard again, and then deletes the full copy.
            return shards
                .take_error()
                .map_or(Ok(true), |error| Err(self.archive.describe_failure(part_number, error)));
        };
        let peers = shards.read_peer_headers();
        let describe_failure = |error| self.archive.describe_failure(part_number, error);
        // The shard may have waited for the other archives for days, and through a move.
        if peers.replaces_full_copy(&header) && shards.verify_own_shard().map_err(describe_failure)?.is_none() {
            header = self.write_shard(part_number, &mut shards, &peers, None)?;
        }
        if peers.replaces_full_copy(&header) {
            self.archive.delete_full_part(part_number)?;
        }
        // No tree covers signatures, so an honest copy can differ from the others. It then stays.
        Ok(peers.replaces_full_copy(&header) || peers.excludes_quorum(&header))
    }

    fn check_shard(&self, part_number: u64) -> Result<(), StorageError> {
        let mut shards = self.archive.get_member_shards(part_number);
        let stored = shards.verify_own_shard().map_err(|error| self.archive.describe_failure(part_number, error))?;
        let peers = shards.read_peer_headers();
        let header = match &stored {
            Some(header) if peers.find_trusted_header().is_none_or(|trusted| trusted == header) => header.clone(),
            _ => self.write_shard(part_number, &mut shards, &peers, stored.clone())?,
        };
        if peers.replaces_full_copy(&header) {
            self.archive.delete_full_part(part_number)?;
        } else {
            self.check_full_part(part_number, &mut shards, &header)?;
        }
        if stored == Some(header) { Ok(()) } else { Err(self.archive.describe_shard_loss(part_number)) }
    }

    /// Checks the full copy that stays while the shards of `header` do not replace it, if there is one.
    fn check_full_part(
        &self,
        part_number: u64,
        shards: &mut PartShards,
        header: &ShardHeader,
    ) -> Result<(), StorageError> {
        let Some(mut part) = self.archive.read_full_part(part_number)? else { return Ok(()) };
        let damaged_offsets = self.list_damaged_spans(part_number, &mut part)?;
        if damaged_offsets.is_empty() {
            return Ok(());
        }
        match shards.read_range(header, 0..PART_BYTES) {
            Some(rebuilt) => self.archive.overwrite_record_bytes(part_number * PART_BYTES, &rebuilt)?,
            None => damaged_offsets.into_iter().for_each(|offset| {
                self.reader.branch.report_corruption(StreamKind::Records, offset);
            }),
        }
        Err(self.archive.describe_part_loss(part_number * PART_BYTES))
    }

    /// Encodes the first copy of the part that matches the tree: the full one, or what the group's shards rebuild.
    fn write_shard(
        &self,
        part_number: u64,
        shards: &mut PartShards,
        peers: &PeerHeaders,
        stored: Option<ShardHeader>,
    ) -> Result<ShardHeader, StorageError> {
        let describe_failure = |error| self.archive.describe_failure(part_number, error);
        let mut part = self.archive.read_full_part(part_number)?.unwrap_or_default();
        let mut damaged_offsets = self.list_damaged_spans(part_number, &mut part)?;
        if !damaged_offsets.is_empty()
            && let Some(header) = peers.find_trusted_header()
            && let Some(rebuilt) = shards.read_range(header, 0..PART_BYTES)
        {
            part = rebuilt;
            damaged_offsets = self.list_damaged_spans(part_number, &mut part)?;
        }
        if damaged_offsets.is_empty() {
            return shards.write_own_shard(&part, stored).map_err(describe_failure);
        }
        for offset in damaged_offsets {
            self.reader.branch.report_corruption(StreamKind::Records, offset);
        }
        Err(self.archive.describe_shard_loss(part_number))
    }

    /// Fills `part` with zeros up to its size, and returns the start of each span that it does not make match the tree.
    fn list_damaged_spans(&self, part_number: u64, part: &mut Vec<u8>) -> Result<Vec<u64>, StorageError> {
        part.resize(PART_BYTES as usize, 0);
        let branch = &self.reader.branch;
        let state = branch.tip.read().copy_state();
        let part_start = part_number * PART_BYTES;
        let part_end = part_start + PART_BYTES;
        let mut damaged_offsets = Vec::new();
        let mut offset = part_start;
        while offset < part_end {
            let span = branch.find_span(StreamKind::Records, offset, &state)?;
            span.check_size()?;
            let range = span.get_range(StreamKind::Records);
            let end = range.end.min(part_end);
            let mut bytes = self.reader.read_record_bytes(range.start..offset)?;
            bytes.extend_from_slice(&part[(offset - part_start) as usize..(end - part_start) as usize]);
            bytes.extend(self.reader.read_record_bytes(end..range.end)?);
            if span.encode_records(&branch.format, &decode_records(&bytes, range.start).0).is_err() {
                damaged_offsets.push(range.start);
            }
            offset = end;
        }
        Ok(damaged_offsets)
    }
}
