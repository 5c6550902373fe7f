//! Checks of an archive's own objects. Unlike a read, none of them accepts what other archives of the group supply.

use super::group::{GROUP_NAME, get_shard_name};
use super::{LogArchive, PART_BYTES, get_part_name, split_by_part};
use crate::StorageError;
use crate::checksum::strip_checksum;
use std::io;
use std::ops::Range;

/// The objects with a checksum and a fixed name that the archiver writes.
const METADATA_NAMES: [&str; 8] =
    ["owner", "head", "tail", "witnessed", "successor", "governance", "revocations", "branches"];

impl LogArchive {
    /// Lists the objects with a fixed name that fail their checksum, except `group`.
    pub(crate) fn list_corrupt_metadata(&self) -> Result<Vec<&'static str>, StorageError> {
        let mut names = Vec::new();
        for name in METADATA_NAMES {
            names.extend(self.find_corruption(name)?.map(|_| name));
        }
        Ok(names)
    }

    /// Replaces those of the corrupt objects `names` that the uploads fill again, or that have no content, by empty ones.
    pub(crate) fn reset_metadata(&self, names: &[&str]) -> Result<(), StorageError> {
        names.iter().try_for_each(|name| match *name {
            "witnessed" => self.write_witnessed_anchor(None),
            "successor" => self.write_value(name, &()),
            "governance" => self.add_operations(&[]),
            "revocations" => self.add_revocations(&[]),
            _ => Ok(()),
        })
    }

    pub(crate) fn find_group_corruption(&self) -> Result<Option<StorageError>, StorageError> {
        self.find_corruption(GROUP_NAME)
    }

    /// Describes each object with a fixed name that fails its checksum.
    pub fn list_metadata_errors(&self) -> Result<Vec<StorageError>, StorageError> {
        let errors = self.list_corrupt_metadata()?.into_iter().map(|name| self.describe_object_loss(name));
        Ok(errors.chain(self.find_group_corruption()?).collect())
    }

    /// Lists the parts that hold `range` of the record stream, if this archive is in a group. Otherwise a read checks them.
    pub fn list_group_parts(&self, range: Range<u64>) -> Result<Vec<u64>, StorageError> {
        let is_member = self.get_group()?.is_some_and(|group| group.get_own_index().is_some());
        Ok(split_by_part(range).filter(|_| is_member).map(|(part_number, _)| part_number).collect())
    }

    /// Describes the own shard or full copy of a part of [`Self::list_group_parts`], if it differs from what a read returns,
    /// or if both are absent.
    pub fn find_part_error(&self, part_number: u64) -> Result<Option<StorageError>, StorageError> {
        let Some(group) = self.get_group()? else { return Ok(None) };
        let shard_name = get_shard_name(part_number);
        // A full copy is deleted only after its shard is written.
        let has_full_copy = self.probe_object(&get_part_name(part_number))?;
        if !self.probe_object(&shard_name)? {
            let source = io::Error::new(io::ErrorKind::NotFound, "it was deleted or is not rebuilt yet");
            return Ok((!has_full_copy).then(|| self.describe_failure(part_number, source)));
        }
        let mut shards = group.get_shards(self.get_object_name(&shard_name), part_number);
        let Some(header) = shards.verify_own_shard().map_err(|error| self.describe_failure(part_number, error))? else {
            return Ok(Some(self.describe_shard_loss(part_number)));
        };
        if !has_full_copy && shards.read_peer_headers().find_trusted_header() == Some(&header) {
            return Ok(None);
        }
        let part = self.read_part(part_number, 0..PART_BYTES)?;
        if !shards.has_header(&part, &header) {
            return Ok(Some(self.describe_shard_loss(part_number)));
        }
        let is_copy_damaged = self.read_full_part(part_number)?.is_some_and(|copy| copy != part);
        Ok(is_copy_damaged.then(|| self.describe_part_loss(part_number * PART_BYTES)))
    }

    /// Returns whether this archive has a shard of the part, or a full copy of it up to `end_offset` of the record stream. An
    /// interrupted move leaves truncated objects, so it reads the last byte.
    pub(crate) fn has_own_part(&self, part_number: u64, end_offset: u64) -> Result<bool, StorageError> {
        let has_length = |name: String, length: u64| {
            Ok(self.read_object(&name, Some(length - 1..length))?.is_some_and(|bytes| !bytes.is_empty()))
        };
        if has_length(get_part_name(part_number), PART_BYTES.min(end_offset - part_number * PART_BYTES))? {
            return Ok(true);
        }
        self.get_group()?.map_or(Ok(false), |group| has_length(get_shard_name(part_number), group.get_shard_bytes()))
    }

    /// Writes a full copy of each part of `range` that only the other archives of the group hold.
    pub(crate) fn restore_own_parts(&self, range: Range<u64>) -> Result<(), StorageError> {
        for part_number in self.list_group_parts(range.clone())? {
            if !self.has_own_part(part_number, range.end)?
                && let part = self.read_part(part_number, 0..PART_BYTES)?
                && !part.is_empty()
            {
                self.write_object(&get_part_name(part_number), part)?;
            }
        }
        Ok(())
    }

    /// `offset` is of the record stream.
    pub(crate) fn describe_part_loss(&self, offset: u64) -> StorageError {
        StorageError::Corrupt { path: self.get_path(&get_part_name(offset / PART_BYTES)), offset: offset % PART_BYTES }
    }

    pub(crate) fn describe_object_loss(&self, name: &str) -> StorageError {
        StorageError::Corrupt { path: self.get_path(name), offset: 0 }
    }

    fn find_corruption(&self, name: &str) -> Result<Option<StorageError>, StorageError> {
        let is_corrupt = self.read_object(name, None)?.is_some_and(|bytes| strip_checksum(&bytes, 0).is_none());
        Ok(is_corrupt.then(|| self.describe_object_loss(name)))
    }

    fn probe_object(&self, name: &str) -> Result<bool, StorageError> {
        Ok(self.read_object(name, Some(0..1))?.is_some())
    }
}
