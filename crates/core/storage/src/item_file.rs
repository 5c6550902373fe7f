//! An append-only file of checksummed items, for data that can be fetched again.
//!
//! An item is `length: u32`, that many bytes, and a checksum that is seeded with the item's offset. No append is synced:
//! opening the file keeps the items before the first damaged one, so a crash leaves a prefix of them.

use crate::checksum::{CHECKSUM_BYTES, append_checksum, strip_checksum};
use crate::directory::File;
use crate::disk::Caching;
use crate::{Directory, StorageError};

const LENGTH_BYTES: usize = 4;
/// Bounds the read that a damaged length can cause.
const MAX_ITEM_BYTES: usize = 32 << 20;

pub struct ItemFile {
    directory: Directory,
    name: String,
    file: File,
    end_offset: u64,
}

impl ItemFile {
    /// Opens or creates the file, and passes each intact item to `visit_item` with its offset.
    pub fn open(directory: &Directory, name: &str, visit_item: impl FnMut(u64, &[u8])) -> Result<Self, StorageError> {
        Self::open_from(directory, name, 0, visit_item)
    }

    /// Like [`Self::open`], for the items from `offset` on. An item must end there, and the earlier ones are not checked.
    pub fn open_from(
        directory: &Directory,
        name: &str,
        offset: u64,
        visit_item: impl FnMut(u64, &[u8]),
    ) -> Result<Self, StorageError> {
        let mut items = Self { end_offset: offset, ..Self::open_at_start(directory, name)? };
        items.visit_items(visit_item)?;
        if !items.file.read_at(items.end_offset, 1)?.is_empty() {
            // Otherwise a later crash could bring back the items after the damaged one.
            items.file.set_length(items.end_offset)?;
            items.file.sync_data()?;
        }
        Ok(items)
    }

    /// Passes each intact item to `visit_item`, and writes nothing.
    pub fn read_items(
        directory: &Directory,
        name: &str,
        visit_item: impl FnMut(u64, &[u8]),
    ) -> Result<(), StorageError> {
        Self::open_read_only(directory, name, visit_item).map(drop)
    }

    /// Returns the item at `offset` of the file `name`, if both exist and it is intact. It writes nothing.
    pub fn read_one_item(directory: &Directory, name: &str, offset: u64) -> Result<Option<Vec<u8>>, StorageError> {
        let Some(file) = directory.to_read_only().find_file(name, Caching::Buffered)? else { return Ok(None) };
        Self { directory: directory.clone(), name: name.into(), file, end_offset: 0 }.read_item(offset)
    }

    /// Makes the items durable, and returns the offset of the next one.
    pub fn sync_items(&self) -> Result<u64, StorageError> {
        self.file.sync_data()?;
        Ok(self.end_offset)
    }

    /// Like [`Self::read_items`]. Returns the file, if it exists, for [`Self::read_item`].
    pub(crate) fn open_read_only(
        directory: &Directory,
        name: &str,
        visit_item: impl FnMut(u64, &[u8]),
    ) -> Result<Option<Self>, StorageError> {
        let Some(file) = directory.to_read_only().find_file(name, Caching::Buffered)? else { return Ok(None) };
        let mut items = Self { directory: directory.clone(), name: name.into(), file, end_offset: 0 };
        items.visit_items(visit_item)?;
        Ok(Some(items))
    }

    /// Atomically replaces the file `name` by one with the items that `append_items` appends.
    pub(crate) fn replace_items(
        directory: &Directory,
        name: &str,
        append_items: impl FnOnce(&mut Self) -> Result<(), StorageError>,
    ) -> Result<Self, StorageError> {
        let mut items = Self::open_at_start(directory, &format!("{name}.new"))?;
        items.file.set_length(0)?;
        append_items(&mut items)?;
        items.file.sync_data()?;
        directory.rename_file(&items.name, name)?;
        Ok(Self { name: name.into(), ..items })
    }

    fn visit_items(&mut self, mut visit_item: impl FnMut(u64, &[u8])) -> Result<(), StorageError> {
        while let Some(payload) = self.read_item(self.end_offset)? {
            visit_item(self.end_offset, &payload);
            self.end_offset += (LENGTH_BYTES + payload.len() + CHECKSUM_BYTES) as u64;
        }
        Ok(())
    }

    /// Returns the item's offset.
    pub fn append_item(&mut self, payload: &[u8]) -> Result<u64, StorageError> {
        if payload.len() > MAX_ITEM_BYTES {
            return Err(StorageError::RecordTooLarge { record_bytes: payload.len(), max_bytes: MAX_ITEM_BYTES });
        }
        let offset = self.end_offset;
        let mut item = [&(payload.len() as u32).to_le_bytes(), payload].concat();
        append_checksum(&mut item, 0, offset);
        self.file.write_at(offset, &item)?;
        self.end_offset += item.len() as u64;
        Ok(offset)
    }

    /// Atomically replaces the file by one with the items at `offsets`, in that order. `record_offset` gets each
    /// item's key and new offset, which is valid only if the call succeeds.
    pub fn retain_items<K>(
        &mut self,
        offsets: impl Iterator<Item = (K, u64)>,
        mut record_offset: impl FnMut(K, u64),
    ) -> Result<(), StorageError> {
        *self = Self::replace_items(&self.directory, &self.name, |items| {
            for (key, offset) in offsets {
                let corruption = || StorageError::Corrupt { path: self.directory.get_path().join(&self.name), offset };
                record_offset(key, items.append_item(&self.read_item(offset)?.ok_or_else(corruption)?)?);
            }
            Ok(())
        })?;
        Ok(())
    }

    fn open_at_start(directory: &Directory, name: &str) -> Result<Self, StorageError> {
        let file = directory.create_file(name, Caching::Buffered)?;
        Ok(Self { directory: directory.clone(), name: name.into(), file, end_offset: 0 })
    }

    /// Returns `None` if no intact item starts at `offset`.
    pub fn read_item(&self, offset: u64) -> Result<Option<Vec<u8>>, StorageError> {
        let length = self.file.read_at(offset, LENGTH_BYTES)?.try_into().map(u32::from_le_bytes);
        let Some(length) = length.ok().map(|length| length as usize).filter(|length| *length <= MAX_ITEM_BYTES) else {
            return Ok(None);
        };
        let item = self.file.read_at(offset, LENGTH_BYTES + length + CHECKSUM_BYTES)?;
        let body = strip_checksum(&item, offset).filter(|body| body.len() == LENGTH_BYTES + length);
        Ok(body.map(|body| body[LENGTH_BYTES..].to_vec()))
    }
}
