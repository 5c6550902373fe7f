//! A copy of a log's root-final records in an object store. It serves as archive, backup and export.
//!
//! `epoch-E/records-N` holds bytes `N * PART_BYTES..` of the record stream, unchanged. `epoch-E/head` is written after
//! the parts that it covers, and holds the root head whose anchor they reach.

use crate::checksum::{append_checksum, strip_checksum};
use crate::{FORMAT_VERSION, StorageError};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{Checkpoint, LogId, RootSnapshot, codec};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

pub(crate) const PART_BYTES: u64 = 4 << 20;

/// Blocking access to named objects.
pub trait ObjectStore: Send + Sync {
    /// For messages.
    fn get_location(&self) -> &str;
    /// Returns `range` of the object or all of it, fewer bytes if it ends earlier, and `None` if it does not exist.
    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>>;
    /// Replaces the object atomically and durably.
    fn write_object(&self, name: &str, bytes: Vec<u8>) -> io::Result<()>;
}

/// What an archive holds of one log. The snapshot is not verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveHead {
    pub log: LogId,
    pub snapshot: RootSnapshot,
    /// The offsets of the record that holds the anchor's last entry. A fork can still replace that record, because
    /// the anchor may end inside it. The bytes before it never change.
    pub last_record_offset: u64,
    pub end_offset: u64,
}

impl ArchiveHead {
    pub fn get_anchor(&self) -> Option<Checkpoint> {
        Some(self.snapshot.state.chain.logs.get(&self.log)?.get_checkpoint(self.log))
    }
}

/// The objects of one epoch.
#[derive(Clone)]
pub struct LogArchive {
    objects: Arc<dyn ObjectStore>,
    epoch: u32,
}

impl LogArchive {
    pub fn new(objects: Arc<dyn ObjectStore>, epoch: u32) -> Self {
        Self { objects, epoch }
    }

    pub fn read_head(&self) -> Result<Option<ArchiveHead>, StorageError> {
        let Some(bytes) = self.read_object("head", None)? else { return Ok(None) };
        let (path, body) = (self.get_path("head"), strip_checksum(&bytes, 0));
        if let Some(&version) = body.and_then(<[u8]>::first).filter(|version| **version != FORMAT_VERSION) {
            return Err(StorageError::UnsupportedVersion { path, version });
        }
        let head = body.and_then(|body| codec::decode_versioned::<ArchiveHead>(FORMAT_VERSION, body).ok());
        head.filter(|head| head.log.epoch == self.epoch).map(Some).ok_or(StorageError::Corrupt { path, offset: 0 })
    }

    /// Reads from the record stream without checking it. Missing bytes read as zeros, which no checksum accepts.
    pub fn read_record_bytes(&self, range: Range<u64>) -> Result<Vec<u8>, StorageError> {
        let mut bytes = Vec::new();
        for (part_number, part) in split_by_part(range) {
            let expected_length = bytes.len() + (part.end - part.start) as usize;
            bytes.extend(self.read_object(&get_part_name(part_number), Some(part))?.unwrap_or_default());
            bytes.resize(expected_length, 0);
        }
        Ok(bytes)
    }

    pub(crate) fn write_head(&self, head: &ArchiveHead) -> Result<(), StorageError> {
        let mut bytes = codec::encode_versioned(FORMAT_VERSION, head);
        append_checksum(&mut bytes, 0, 0);
        self.write_object("head", bytes)
    }

    pub(crate) fn write_part(&self, part_number: u64, bytes: Vec<u8>) -> Result<(), StorageError> {
        self.write_object(&get_part_name(part_number), bytes)
    }

    pub(crate) fn overwrite_record_bytes(&self, offset: u64, mut bytes: &[u8]) -> Result<(), StorageError> {
        for (part_number, part) in split_by_part(offset..offset + bytes.len() as u64) {
            let mut content = self.read_object(&get_part_name(part_number), None)?.unwrap_or_default();
            content.resize(content.len().max(part.end as usize), 0);
            let replacement = bytes.split_off(..(part.end - part.start) as usize).expect("the parts cover bytes");
            content[part.start as usize..part.end as usize].copy_from_slice(replacement);
            self.write_part(part_number, content)?;
        }
        Ok(())
    }

    pub(crate) fn get_path(&self, name: &str) -> PathBuf {
        format!("{}/epoch-{}/{name}", self.objects.get_location(), self.epoch).into()
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Vec<u8>>, StorageError> {
        let result = self.objects.read_object(&format!("epoch-{}/{name}", self.epoch), range);
        result.map_err(|source| StorageError::Archive { path: self.get_path(name), source })
    }

    fn write_object(&self, name: &str, bytes: Vec<u8>) -> Result<(), StorageError> {
        let result = self.objects.write_object(&format!("epoch-{}/{name}", self.epoch), bytes);
        result.map_err(|source| StorageError::Archive { path: self.get_path(name), source })
    }
}

pub(crate) fn get_part_name(part_number: u64) -> String {
    format!("records-{part_number:08}")
}

/// Returns each part that `range` overlaps, with the range within that part.
fn split_by_part(range: Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> {
    let part_numbers = range.start / PART_BYTES..range.end.div_ceil(PART_BYTES);
    let split_range = move |number| {
        let part_start = number * PART_BYTES;
        (number, range.start.saturating_sub(part_start)..(range.end - part_start).min(PART_BYTES))
    };
    part_numbers.map(split_range).filter(|(_, part)| !part.is_empty())
}
