//! A blob on a disk: one record, and on a satellite one backup, for each segment of 1 MiB.
//!
//! A node with a [`BlobDisk`] keeps a segment in memory only until its driver has written and dropped the [`BlobRecord`].
//! Release a96668e5 has one record per blob, with the name and layout of the first segment.

use super::{Blob, CHUNK_BYTES, Chunk, Residence, SEGMENT_CHUNK_COUNT, Segment};
use borsh::BorshSerialize;
use orbital_protocol::{BlobId, Hash, MAX_IMAGE_BYTES, codec};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

/// The version byte and the [`BlobId`].
const ID_RANGE: Range<usize> = 1..37;
/// The chunk count follows.
const HEADER_BYTES: usize = ID_RANGE.end + 4;
/// The chaining value and the length.
const CHUNK_HEADER_BYTES: usize = 36;

/// Reads the blob records that a driver has written.
pub trait BlobDisk: Send + Sync {
    fn list_records(&self) -> Vec<Hash>;

    /// Returns `None` unless the record is readable and has every byte of `range`.
    fn read_range(&self, name: Hash, range: Range<usize>) -> Option<Vec<u8>>;
}

impl BlobDisk for BTreeMap<Hash, Vec<u8>> {
    fn list_records(&self) -> Vec<Hash> {
        self.keys().copied().collect()
    }

    fn read_range(&self, name: Hash, range: Range<usize>) -> Option<Vec<u8>> {
        Some(self.get(&name)?.get(range)?.to_vec())
    }
}

/// One segment. It is stored behind the byte [`Self::VERSION`].
#[derive(Clone, BorshSerialize)]
pub struct BlobRecord {
    id: BlobId,
    /// Last first.
    chunks: Arc<Vec<Arc<Chunk>>>,
}

impl BlobRecord {
    pub const VERSION: u8 = 1;
}

/// What a start has found on a disk.
#[derive(Default)]
pub struct StoredBlobs {
    pub(crate) blobs: Vec<Blob>,
    /// The records that belong to none of `blobs`.
    pub(crate) obsolete_names: Vec<Hash>,
    /// The disk, if it receives the node's writes.
    pub(crate) disk: Option<Arc<dyn BlobDisk>>,
}

impl StoredBlobs {
    /// Verifies the blobs on `disk`, and leaves them there.
    pub fn open_disk(disk: Arc<dyn BlobDisk>) -> Self {
        Self::load_blobs(&*disk, Some(&disk))
    }

    /// Verifies the blobs in a copy of a disk's records, and keeps them in memory.
    pub fn from_records(records: &BTreeMap<Hash, Vec<u8>>) -> Self {
        Self::load_blobs(records, None)
    }

    fn load_blobs(source: &dyn BlobDisk, disk: Option<&Arc<dyn BlobDisk>>) -> Self {
        let mut obsolete_names = BTreeSet::from_iter(source.list_records());
        let read_id = |name: &Hash| codec::decode::<BlobId>(&source.read_range(*name, ID_RANGE)?).ok();
        let ids = BTreeSet::from_iter(obsolete_names.iter().filter_map(read_id));
        let ids = ids.into_iter().filter(|id| id.size <= MAX_IMAGE_BYTES);
        let mut blobs = Vec::from_iter(ids.map(|id| Blob::load_blob(id, source, disk)));
        blobs.retain(|blob| !blob.segments.is_empty());
        for blob in &blobs {
            for name in (0..blob.segments.len()).flat_map(|index| list_names(blob.id, index)) {
                obsolete_names.remove(&name);
            }
        }
        Self { blobs, obsolete_names: obsolete_names.into_iter().collect(), disk: disk.cloned() }
    }
}

/// Returns the names of a segment's record and of its backup.
fn list_names(id: BlobId, segment_index: usize) -> [Hash; 2] {
    let name = match segment_index as u32 {
        0 => id.digest,
        index => codec::hash_value("orbital/1/blob-segment", &(id.digest, index)),
    };
    [name, codec::hash_value("orbital/1/blob-backup", &name)]
}

impl Blob {
    /// Lists the name of every record that the blob `id` can have.
    pub(crate) fn list_record_names(id: BlobId) -> impl Iterator<Item = Hash> {
        let segment_count = (Self::count_chunks(id) as usize).div_ceil(SEGMENT_CHUNK_COUNT);
        (0..segment_count).flat_map(move |index| list_names(id, index))
    }

    /// Returns the records that the disk lacks. Only a segment with all of its chunks gets a backup.
    pub(crate) fn take_records(
        &mut self,
        has_backups: bool,
        disk: Option<&Arc<dyn BlobDisk>>,
    ) -> Vec<(Hash, BlobRecord)> {
        let mut records = Vec::new();
        for index in 0..self.segments.len() {
            let is_needed = [true, has_backups && self.is_segment_full(index)];
            let Segment { residence, is_stored } = &self.segments[index];
            if matches!(residence, Residence::Disk(..)) && (is_stored[1] || !is_needed[1]) {
                continue;
            }
            let Some(chunks) = self.read_segment(index) else { continue };
            let record = BlobRecord { id: self.id, chunks };
            for (copy_index, name) in list_names(self.id, index).into_iter().enumerate() {
                if is_needed[copy_index] && !std::mem::replace(&mut self.segments[index].is_stored[copy_index], true) {
                    records.push((name, record.clone()));
                }
            }
            if let Some(disk) = disk {
                self.segments[index].residence = Residence::Disk(Arc::clone(disk), Arc::downgrade(&record.chunks));
            }
        }
        records
    }

    /// Like [`Self::take_records`], but the first record has every chunk, since release a96668e5 reads no other. The new
    /// segments stay in memory.
    pub(crate) fn take_whole_records(&mut self, has_backups: bool) -> Vec<(Hash, BlobRecord)> {
        let mut records = self.take_records(has_backups, None);
        let segments = (0..self.segments.len()).map(|index| self.read_segment(index));
        if let Some(segments) = segments.collect::<Option<Vec<_>>>().filter(|segments| segments.len() > 1) {
            let chunks = segments.iter().flat_map(|chunks| chunks.iter().cloned()).collect();
            let [name, _] = list_names(self.id, 0);
            records.retain(|(other, _)| *other != name);
            records.push((name, BlobRecord { id: self.id, chunks: Arc::new(chunks) }));
        }
        records
    }

    /// Returns the chunk at `position` from the first record in which it is intact.
    pub(super) fn read_stored_chunk(&self, disk: &dyn BlobDisk, position: usize) -> Option<Arc<Chunk>> {
        let first_position = position - position % SEGMENT_CHUNK_COUNT;
        let segment_copies = list_names(self.id, position / SEGMENT_CHUNK_COUNT).map(|name| (name, first_position));
        let whole_copies = list_names(self.id, 0).map(|name| (name, 0));
        segment_copies.into_iter().chain(whole_copies).find_map(|(name, first_position)| {
            // Only the chunk at position 0 can be short.
            let missing_bytes =
                if first_position == 0 && position > 0 { CHUNK_BYTES - self.get_chunk_size(0) } else { 0 };
            let start = HEADER_BYTES + (position - first_position) * (CHUNK_HEADER_BYTES + CHUNK_BYTES) - missing_bytes;
            let bytes = disk.read_range(name, start..start + CHUNK_HEADER_BYTES + self.get_chunk_size(position))?;
            codec::decode(&bytes).ok().filter(|chunk| self.verify_chunk(position, chunk).is_ok()).map(Arc::new)
        })
    }

    /// Returns the longest suffix of the blob `id` for which some record has each chunk intact.
    fn load_blob(id: BlobId, source: &dyn BlobDisk, disk: Option<&Arc<dyn BlobDisk>>) -> Self {
        let mut blob = Self::create_empty(id);
        while !blob.is_complete()
            && let Some(chunk) = blob.read_stored_chunk(source, blob.chaining_values.len())
        {
            blob.push_chunk(chunk);
            if blob.is_segment_full(blob.segments.len() - 1) {
                blob.compare_last_segment(source, disk);
            }
        }
        if blob.segments.len().checked_sub(1).is_some_and(|index| !blob.is_segment_full(index)) {
            blob.compare_last_segment(source, disk);
        }
        blob
    }

    /// Notes which records of the last segment are intact. It stays in memory unless the first one is.
    fn compare_last_segment(&mut self, source: &dyn BlobDisk, disk: Option<&Arc<dyn BlobDisk>>) {
        let names = list_names(self.id, self.segments.len() - 1);
        let Some(Segment { residence, is_stored }) = self.segments.last_mut() else { return };
        let Residence::Memory(chunks) = &*residence else { return };
        let expected =
            codec::encode_versioned(BlobRecord::VERSION, &BlobRecord { id: self.id, chunks: chunks.clone() });
        *is_stored = names.map(|name| source.read_range(name, 0..expected.len()).as_ref() == Some(&expected));
        if let Some(disk) = disk.filter(|_| is_stored[0]) {
            *residence = Residence::Disk(Arc::clone(disk), Default::default());
        }
    }
}
