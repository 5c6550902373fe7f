//! Blobs that are verified chunk by chunk against a plain SHA-256 digest.
//!
//! SHA-256 is a chain of compression steps. Each chunk carries the chaining value before it, and chunks travel last
//! first: the last one must compress to the digest, and every other one to the chaining value of the chunk after it.
//! Forging a chunk needs a preimage of the compression function, so a peer cannot poison a partial blob.

mod records;

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{BlobId, MAX_IMAGE_BYTES};
pub use records::{BlobDisk, BlobRecord, StoredBlobs};
use sha2::block_api::compress256;
use sha2::{Digest, Sha256};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::{fmt, io};

/// The size of every chunk but the last. A multiple of the SHA-256 block size.
pub const CHUNK_BYTES: usize = 4096;
const BLOCK_BYTES: usize = 64;
const SEGMENT_CHUNK_COUNT: usize = 256;

type ChainingValue = [u32; 8];

/// FIPS 180-4 section 5.3.3.
const INITIAL_VALUE: ChainingValue =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// The state of SHA-256 after all earlier chunks.
    pub chaining_value: ChainingValue,
    pub bytes: Vec<u8>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ChunkError {
    #[error("blob is already complete")]
    Complete,
    #[error("chunk has {size} bytes, expected {expected_size}")]
    WrongSize { size: usize, expected_size: usize },
    #[error("chunk {index} does not match the digest")]
    WrongHash { index: u32 },
}

/// The verified suffix of a software image or contact plan. Cloning copies no chunk.
///
/// A chunk's *position* counts from the end, so it is the order of arrival.
#[derive(Clone)]
pub struct Blob {
    id: BlobId,
    /// By position. They verify what is read from a disk.
    chaining_values: Vec<ChainingValue>,
    segments: Vec<Segment>,
    /// The least position at which a read has failed, or `usize::MAX`.
    damaged_position: Arc<AtomicUsize>,
}

/// Up to [`SEGMENT_CHUNK_COUNT`] chunks by position.
#[derive(Clone)]
struct Segment {
    residence: Residence,
    /// Whether its record, and the backup, have been taken for writing.
    is_stored: [bool; 2],
}

#[derive(Clone)]
enum Residence {
    Memory(Arc<Vec<Arc<Chunk>>>),
    /// The chunks exist while a write of them is queued.
    Disk(Arc<dyn BlobDisk>, Weak<Vec<Arc<Chunk>>>),
}

impl Blob {
    pub fn create_empty(id: BlobId) -> Self {
        let damaged_position = Arc::new(AtomicUsize::new(usize::MAX));
        Self { id, chaining_values: Vec::new(), segments: Vec::new(), damaged_position }
    }

    /// Returns `None` unless `bytes` has 1 to [`MAX_IMAGE_BYTES`] bytes.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let id = BlobId::from_bytes(bytes).filter(|id| (1..=MAX_IMAGE_BYTES).contains(&id.size))?;
        let mut state = INITIAL_VALUE;
        let create_chunk = |bytes: &[u8]| {
            let chunk = Chunk { chaining_value: state, bytes: bytes.to_vec() };
            compress256(&mut state, bytes.as_chunks().0);
            Arc::new(chunk)
        };
        let chunks = Vec::from_iter(bytes.chunks(CHUNK_BYTES).map(create_chunk));
        let mut blob = Self::create_empty(id);
        chunks.into_iter().rev().for_each(|chunk| blob.push_chunk(chunk));
        Some(blob)
    }

    pub fn get_id(&self) -> BlobId {
        self.id
    }

    pub fn count_chunks(id: BlobId) -> u32 {
        id.size.div_ceil(CHUNK_BYTES as u32)
    }

    /// The chunks with an index below this value are missing.
    pub fn get_missing_count(&self) -> u32 {
        Self::count_chunks(self.id) - self.chaining_values.len() as u32
    }

    pub fn is_complete(&self) -> bool {
        self.get_missing_count() == 0
    }

    /// Returns `None` if the chunk is missing, or damaged on the disk.
    pub fn get_chunk(&self, index: u32) -> Option<Arc<Chunk>> {
        self.read_chunk(Self::count_chunks(self.id).checked_sub(index)?.checked_sub(1)? as usize)
    }

    /// Verifies and stores the last missing chunk. If the disk has lost a chunk of its segment, the blob shrinks instead.
    pub fn prepend_chunk(&mut self, chunk: Arc<Chunk>) -> Result<(), ChunkError> {
        if self.is_complete() {
            return Err(ChunkError::Complete);
        }
        let position = self.chaining_values.len();
        self.verify_chunk(position, &chunk)?;
        let segment_index = position / SEGMENT_CHUNK_COUNT;
        if segment_index < self.segments.len() {
            let Some(chunks) = self.read_segment(segment_index) else {
                self.remove_damaged_segments();
                return Ok(());
            };
            self.segments[segment_index].residence = Residence::Memory(chunks);
        }
        self.push_chunk(chunk);
        Ok(())
    }

    /// Writes the bytes of a complete blob in order. It fails if one is missing, or if they no longer match the digest.
    pub fn write_bytes(&self, output: &mut dyn io::Write) -> io::Result<()> {
        let mut hasher = Sha256::new();
        for index in 0..Self::count_chunks(self.id) {
            let chunk = self.get_chunk(index);
            let chunk = chunk.ok_or_else(|| io::Error::other(format!("chunk {index} is missing or damaged")))?;
            hasher.update(&chunk.bytes);
            output.write_all(&chunk.bytes)?;
        }
        if hasher.finalize()[..] != self.id.digest.0 {
            return Err(io::Error::other(format!("the bytes do not match the digest {}", self.id.digest)));
        }
        Ok(())
    }

    /// Returns the bytes if they are complete and still match the digest.
    pub fn assemble_bytes(&self) -> Option<Vec<u8>> {
        let mut bytes = self.is_complete().then(|| Vec::with_capacity(self.id.size as usize))?;
        self.write_bytes(&mut bytes).ok().map(|()| bytes)
    }

    /// Forgets each segment from the first one with a failed read, so that it is requested again.
    pub(crate) fn remove_damaged_segments(&mut self) {
        let segment_count = self.damaged_position.swap(usize::MAX, Ordering::Relaxed) / SEGMENT_CHUNK_COUNT;
        if segment_count < self.segments.len() {
            tracing::warn!(digest = %self.id.digest, segment_count, "a stored blob is damaged; peers will resend its start");
            self.segments.truncate(segment_count);
            self.chaining_values.truncate(segment_count * SEGMENT_CHUNK_COUNT);
        }
    }

    fn read_segment(&self, segment_index: usize) -> Option<Arc<Vec<Arc<Chunk>>>> {
        if let Residence::Memory(chunks) = &self.segments[segment_index].residence {
            return Some(Arc::clone(chunks));
        }
        let positions = (segment_index * SEGMENT_CHUNK_COUNT..self.chaining_values.len()).take(SEGMENT_CHUNK_COUNT);
        positions.map(|position| self.read_chunk(position)).collect::<Option<_>>().map(Arc::new)
    }

    fn read_chunk(&self, position: usize) -> Option<Arc<Chunk>> {
        self.chaining_values.get(position)?;
        let offset = position % SEGMENT_CHUNK_COUNT;
        let chunk = match &self.segments[position / SEGMENT_CHUNK_COUNT].residence {
            Residence::Memory(chunks) => Some(Arc::clone(&chunks[offset])),
            Residence::Disk(disk, queued) => match queued.upgrade() {
                Some(chunks) => Some(Arc::clone(&chunks[offset])),
                None => self.read_stored_chunk(&**disk, position),
            },
        };
        if chunk.is_none() {
            self.damaged_position.fetch_min(position, Ordering::Relaxed);
        }
        chunk
    }

    /// Stores the verified `chunk` at the next position. A last segment that is not full must be in memory.
    fn push_chunk(&mut self, chunk: Arc<Chunk>) {
        if self.is_at_segment_boundary() {
            self.segments.push(Segment { residence: Residence::Memory(Arc::default()), is_stored: [false; 2] });
        }
        let Some(Segment { residence: Residence::Memory(chunks), is_stored }) = self.segments.last_mut() else {
            unreachable!("the last segment of blob {} is on the disk", self.id.digest);
        };
        self.chaining_values.push(chunk.chaining_value);
        Arc::make_mut(chunks).push(chunk);
        *is_stored = [false; 2];
    }

    pub(crate) fn is_at_segment_boundary(&self) -> bool {
        self.chaining_values.len().is_multiple_of(SEGMENT_CHUNK_COUNT)
    }

    fn is_segment_full(&self, segment_index: usize) -> bool {
        self.is_complete() || (segment_index + 1) * SEGMENT_CHUNK_COUNT <= self.chaining_values.len()
    }

    fn get_chunk_size(&self, position: usize) -> usize {
        if position == 0 { (self.id.size as usize - 1) % CHUNK_BYTES + 1 } else { CHUNK_BYTES }
    }

    /// Needs the chaining value of the previous position.
    fn verify_chunk(&self, position: usize, chunk: &Chunk) -> Result<(), ChunkError> {
        let index = Self::count_chunks(self.id) - 1 - position as u32;
        let expected_size = self.get_chunk_size(position);
        if chunk.bytes.len() != expected_size {
            return Err(ChunkError::WrongSize { size: chunk.bytes.len(), expected_size });
        }
        let mut state = chunk.chaining_value;
        let (blocks, remainder) = chunk.bytes.as_chunks();
        compress256(&mut state, blocks);
        let is_linked = match position.checked_sub(1) {
            Some(previous_position) => state == self.chaining_values[previous_position],
            None => finish_digest(state, remainder, self.id.size) == self.id.digest.0,
        };
        if !is_linked || (index == 0 && chunk.chaining_value != INITIAL_VALUE) {
            return Err(ChunkError::WrongHash { index });
        }
        Ok(())
    }
}

/// Verified chunks are equal if their blobs and indexes are.
impl PartialEq for Blob {
    fn eq(&self, other: &Self) -> bool {
        (self.id, self.get_missing_count()) == (other.id, other.get_missing_count())
    }
}

impl Eq for Blob {}

impl fmt::Debug for Blob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Blob").field("id", &self.id).field("missing_count", &self.get_missing_count()).finish()
    }
}

/// Applies the padding of FIPS 180-4 section 5.1.1 to the bytes after the last whole block.
fn finish_digest(mut state: ChainingValue, remainder: &[u8], total_size: u32) -> [u8; 32] {
    let bit_length = (u64::from(total_size) * 8).to_be_bytes();
    let mut padded = [remainder, &[0x80]].concat();
    padded.resize((padded.len() + bit_length.len()).next_multiple_of(BLOCK_BYTES) - bit_length.len(), 0);
    padded.extend(bit_length);
    compress256(&mut state, padded.as_chunks().0);
    std::array::from_fn(|index| state[index / 4].to_be_bytes()[index % 4])
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::{Hash, codec};
    use std::collections::BTreeMap;
    use std::sync::Mutex;

    fn create_bytes(size: usize) -> Vec<u8> {
        (0..size).map(|index| (index * 31 % 251) as u8).collect()
    }

    #[test]
    fn transfer_blob_at_every_padding_boundary() {
        for size in [1, 55, 56, 63, 64, 65, 4095, 4096, 4097, 4096 + 56, 3 * 4096] {
            let bytes = create_bytes(size);
            let source = Blob::from_bytes(&bytes).unwrap();
            let mut copy = Blob::create_empty(source.get_id());
            while let Some(index) = copy.get_missing_count().checked_sub(1) {
                assert_eq!(copy.assemble_bytes(), None);
                copy.prepend_chunk(source.get_chunk(index).unwrap()).unwrap();
            }
            assert_eq!(copy.assemble_bytes(), Some(bytes), "size {size}");
        }
    }

    #[test]
    fn reject_altered_chunk_and_accept_genuine_one() {
        let source = Blob::from_bytes(&create_bytes(10_000)).unwrap();
        let mut copy = Blob::create_empty(source.get_id());
        for index in (0..3).rev() {
            let genuine = source.get_chunk(index).unwrap();
            let [mut altered_bytes, mut altered_state] = [(*genuine).clone(), (*genuine).clone()];
            altered_bytes.bytes[7] ^= 1;
            altered_state.chaining_value[3] ^= 1;
            for altered in [altered_bytes, altered_state] {
                assert_eq!(copy.prepend_chunk(Arc::new(altered)), Err(ChunkError::WrongHash { index }));
            }
            copy.prepend_chunk(genuine).unwrap();
        }
        assert_eq!(copy, source);
    }

    /// A disk that takes the writes of a blob.
    #[derive(Default)]
    struct TestDisk(Mutex<BTreeMap<Hash, Vec<u8>>>);

    impl BlobDisk for TestDisk {
        fn list_records(&self) -> Vec<Hash> {
            self.0.lock().unwrap().list_records()
        }

        fn read_range(&self, name: Hash, range: std::ops::Range<usize>) -> Option<Vec<u8>> {
            self.0.lock().unwrap().read_range(name, range)
        }
    }

    /// Returns the number of written records.
    fn write_records(blob: &mut Blob, disk: &Arc<TestDisk>) -> usize {
        let records = blob.take_records(true, Some(&(disk.clone() as Arc<dyn BlobDisk>)));
        let encoded =
            records.iter().map(|(name, record)| (*name, codec::encode_versioned(BlobRecord::VERSION, record)));
        disk.0.lock().unwrap().extend(encoded);
        records.len()
    }

    const SEGMENT_BYTES: usize = SEGMENT_CHUNK_COUNT * CHUNK_BYTES;

    #[test]
    fn resume_transfer_from_the_disk_and_keep_no_written_chunk_in_memory() {
        let bytes = create_bytes(2 * SEGMENT_BYTES + 5000);
        let source = Blob::from_bytes(&bytes).unwrap();
        let disk = Arc::<TestDisk>::default();
        let mut copy = Blob::create_empty(source.id);
        while let Some(index) = copy.get_missing_count().checked_sub(1) {
            let chunk = Arc::new(Chunk::clone(&source.get_chunk(index).unwrap()));
            let weak_chunk = Arc::downgrade(&chunk);
            copy.prepend_chunk(chunk).unwrap();
            if index % 100 == 0 {
                assert!(write_records(&mut copy, &disk) <= 4, "only the changed segments are written");
                assert!(weak_chunk.upgrade().is_none());
            }
            if index % 200 == 0 {
                copy = StoredBlobs::open_disk(disk.clone()).blobs.remove(0);
                assert_eq!(copy.get_missing_count(), index);
            }
        }
        assert!(copy.assemble_bytes() == Some(bytes));
    }

    #[test]
    fn read_the_backup_and_then_request_a_damaged_segment_again() {
        let bytes = create_bytes(2 * SEGMENT_BYTES);
        let mut blob = Blob::from_bytes(&bytes).unwrap();
        let disk = Arc::<TestDisk>::default();
        write_records(&mut blob, &disk);
        for (name, is_readable) in Blob::list_record_names(blob.id).skip(2).zip([true, false]) {
            disk.0.lock().unwrap().get_mut(&name).unwrap()[100_000] ^= 1;
            assert!(blob.assemble_bytes() == is_readable.then(|| bytes.clone()));
            blob.remove_damaged_segments();
            assert_eq!(blob.is_complete(), is_readable);
        }
        assert_eq!(blob.get_missing_count() as usize, SEGMENT_CHUNK_COUNT);
    }

    #[test]
    fn split_the_single_record_of_an_earlier_release() {
        let bytes = create_bytes(SEGMENT_BYTES + 10_000);
        let source = Blob::from_bytes(&bytes).unwrap();
        let chunks =
            Vec::from_iter((0..Blob::count_chunks(source.id)).rev().map(|index| source.get_chunk(index).unwrap()));
        let record = codec::encode_versioned(1, &(source.id, chunks));
        let disk = Arc::new(TestDisk(Mutex::new([(source.id.digest, record)].into())));
        for expected_count in [4, 0] {
            let mut blob = StoredBlobs::open_disk(disk.clone()).blobs.remove(0);
            assert_eq!(write_records(&mut blob, &disk), expected_count);
            assert!(blob.assemble_bytes() == Some(bytes.clone()));
        }
    }
}
