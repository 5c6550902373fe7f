//! An append-only byte stream over segment files, with its newest bytes in memory.
//!
//! Appending only copies to memory. Another thread writes and syncs, and readers hold a lock only to copy bytes.

use super::encoder::LogState;
use super::pinned::PinnedSegments;
use super::prefix_leaves::PrefixLeaves;
use crate::archive::LogArchive;
use crate::directory::File;
use crate::disk::{Caching, PAGE_BYTES, PageBuffer};
use crate::{Directory, StorageError};
use parking_lot::{Mutex, RwLock};
use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

const CHUNK_BYTES: usize = 64 << 10;
/// Largest single write. A write-ahead log on the same disk queues behind it.
const MAX_WRITE_BYTES: u64 = 1 << 20;
const MAX_OPEN_FILE_COUNT: usize = 32;

/// From `start_offset` on, the stream is stored in the files of `branch_number`.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    pub branch_number: u32,
    pub start_offset: u64,
}

/// The prefix of a stream that is no longer in local files.
#[derive(Default)]
pub(super) struct ColdPrefix {
    pub archive: OnceLock<LogArchive>,
    /// A multiple of the segment size.
    pub released_offset: AtomicU64,
    /// Whether another process may release segments, which only its manifest then shows.
    pub has_other_writer: bool,
    pub pinned: PinnedSegments,
    /// The snapshot before which every stream is [absent](super::prefix).
    pub first_state: RwLock<Option<Arc<LogState>>>,
    /// The control entries before `first_state`, if all of them are stored.
    pub prefix_leaves: RwLock<Option<Arc<PrefixLeaves>>>,
    /// See [`LogReader::set_safe_offset`](super::LogReader::set_safe_offset).
    pub safe_offset: AtomicU64,
}

impl ColdPrefix {
    pub fn get_released_offset(&self) -> u64 {
        self.released_offset.load(Ordering::Acquire)
    }
}

pub(super) struct StreamLayout {
    pub cold_prefix: Arc<ColdPrefix>,
    /// The bytes from this offset on stay in local files, whatever `cold_prefix` states.
    pub max_released_offset: u64,
    pub name: &'static str,
    pub caching: Caching,
    pub segment_bytes: u64,
    /// Written bytes that stay in memory for readers.
    pub retained_bytes: u64,
    /// Oldest first; a later extent overrides an earlier one. The last receives the appends.
    pub extents: Vec<Extent>,
}

pub(super) struct Stream {
    directory: Directory,
    layout: StreamLayout,
    tail: RwLock<Tail>,
    open_files: Mutex<HashMap<String, Arc<File>>>,
    /// Serializes writes to the files. Holds the files that have unsynced writes.
    dirty_files: Mutex<HashMap<String, Arc<File>>>,
}

/// The bytes from the page-aligned `start_offset` to `end_offset`. All chunks but the last are full.
struct Tail {
    start_offset: u64,
    written_offset: u64,
    end_offset: u64,
    chunks: VecDeque<Vec<u8>>,
}

impl Tail {
    /// The caller appends the bytes of the last page.
    fn new(length: u64) -> Self {
        let start_offset = align_down(length);
        Self { start_offset, written_offset: length, end_offset: start_offset, chunks: VecDeque::new() }
    }

    fn append_bytes(&mut self, mut bytes: &[u8]) {
        self.end_offset += bytes.len() as u64;
        while !bytes.is_empty() {
            if self.chunks.back().is_none_or(|chunk| chunk.len() == CHUNK_BYTES) {
                self.chunks.push_back(Vec::with_capacity(CHUNK_BYTES));
            }
            let chunk = self.chunks.back_mut().expect("a chunk was just added");
            let (head, rest) = bytes.split_at(bytes.len().min(CHUNK_BYTES - chunk.len()));
            chunk.extend_from_slice(head);
            bytes = rest;
        }
    }

    /// Splits the part of `range` that is in memory into (chunk index, range within the chunk).
    fn split_range(&self, range: &Range<u64>) -> impl Iterator<Item = (usize, Range<usize>)> + use<> {
        let start = range.start.saturating_sub(self.start_offset) as usize;
        let end = range.end.min(self.end_offset).saturating_sub(self.start_offset) as usize;
        let indexes = if start < end { start / CHUNK_BYTES..end.div_ceil(CHUNK_BYTES) } else { 0..0 };
        indexes.map(move |index| {
            let chunk_start = index * CHUNK_BYTES;
            (index, start.saturating_sub(chunk_start)..(end - chunk_start).min(CHUNK_BYTES))
        })
    }

    fn list_slices(&self, range: &Range<u64>) -> Vec<&[u8]> {
        self.split_range(range).map(|(index, part)| &self.chunks[index][part]).collect()
    }

    fn copy_bytes(&self, range: &Range<u64>) -> Vec<u8> {
        self.list_slices(range).concat()
    }

    fn copy_pages(&self, range: &Range<u64>) -> PageBuffer {
        assert!(
            self.start_offset <= range.start && range.end <= self.end_offset,
            "the write of offsets {range:?} would replace stored bytes with zeros"
        );
        PageBuffer::from_slices(&self.list_slices(range))
    }
}

impl Stream {
    /// Opens the first `length` bytes of a stream. Whatever the files hold after them is overwritten by appends.
    pub fn open(directory: &Directory, layout: StreamLayout, length: u64) -> Result<Self, StorageError> {
        let (open_files, dirty_files) = Default::default();
        let stream = Self {
            directory: directory.clone(),
            layout,
            tail: RwLock::new(Tail::new(length)),
            open_files,
            dirty_files,
        };
        let last_page = stream.read_stored_bytes(align_down(length)..length)?;
        stream.tail.write().append_bytes(&last_page);
        Ok(stream)
    }

    /// Continues an empty stream at `offset`. The bytes before it read as zeros.
    pub fn skip_to_offset(&self, offset: u64) {
        let mut tail = Tail::new(offset);
        tail.append_bytes(&vec![0; (offset - tail.start_offset) as usize]);
        *self.tail.write() = tail;
    }

    pub fn append_bytes(&self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.tail.write().append_bytes(bytes);
        }
    }

    pub fn get_released_offset(&self) -> u64 {
        self.layout.cold_prefix.get_released_offset().min(self.layout.max_released_offset)
    }

    pub fn get_unwritten_bytes(&self) -> u64 {
        let tail = self.tail.read();
        tail.end_offset - tail.written_offset
    }

    /// Reads from memory where possible. `range` must have been appended.
    pub fn read_bytes(&self, range: Range<u64>) -> Result<Vec<u8>, StorageError> {
        let (memory_offset, newer_bytes) = {
            let tail = self.tail.read();
            (tail.start_offset, tail.copy_bytes(&range))
        };
        if range.start >= memory_offset {
            return Ok(newer_bytes);
        }
        let mut bytes = self.read_stored_bytes(range.start..range.end.min(memory_offset))?;
        bytes.extend_from_slice(&newer_bytes);
        Ok(bytes)
    }

    /// Reads from the files. Missing files and missing ends read as zeros, which no checksum accepts.
    pub fn read_stored_bytes(&self, range: Range<u64>) -> Result<Vec<u8>, StorageError> {
        let mut bytes = Vec::new();
        for (name, part) in self.split_by_file(range.clone()) {
            // A segment is released before it is deleted, so in this order one of the two lookups succeeds.
            let file = self.find_file(&name)?;
            if file.is_none() {
                self.refresh_released_offset(part.start)?;
            }
            let piece = match (file, self.find_archive(part.start)?) {
                (_, Some(archive)) => archive.read_record_bytes(part.clone())?,
                (Some(file), _) => {
                    file.read_at(part.start % self.layout.segment_bytes, (part.end - part.start) as usize)?
                }
                (None, None) => Vec::new(),
            };
            if bytes.is_empty() {
                bytes = piece
            } else {
                bytes.extend_from_slice(&piece)
            }
            bytes.resize((part.end - range.start) as usize, 0);
        }
        Ok(bytes)
    }

    /// Whether the files, and memory where it overlaps, hold `expected` at `offset`.
    pub fn holds_bytes(&self, offset: u64, expected: &[u8]) -> Result<bool, StorageError> {
        let range = offset..offset + expected.len() as u64;
        Ok(self.matches_memory(offset, expected) && self.read_stored_bytes(range)? == expected)
    }

    /// Whether memory holds `expected` at `offset`, where it overlaps.
    pub fn matches_memory(&self, offset: u64, expected: &[u8]) -> bool {
        expected.ends_with(&self.tail.read().copy_bytes(&(offset..offset + expected.len() as u64)))
    }

    /// Writes everything appended before this call to the files, without a sync.
    pub fn write_tail(&self) -> Result<(), StorageError> {
        let mut dirty_files = self.dirty_files.lock();
        let own_offset = self.layout.extents.last().map_or(0, |extent| extent.start_offset);
        let (mut written_offset, end_offset) = {
            let tail = self.tail.read();
            (tail.written_offset, tail.end_offset)
        };
        while written_offset < end_offset {
            let start = align_down(written_offset);
            let segment_end = (start + 1).next_multiple_of(self.layout.segment_bytes);
            let end = end_offset.min(start + MAX_WRITE_BYTES).min(segment_end);
            let pages = self.tail.read().copy_pages(&(start..end));
            let file = self.open_dirty_file(&mut dirty_files, self.get_file_name(start.max(own_offset)))?;
            file.write_at(start % self.layout.segment_bytes, &pages)?;
            written_offset = end;

            let mut tail = self.tail.write();
            tail.written_offset = written_offset;
            while tail.start_offset + CHUNK_BYTES as u64 + self.layout.retained_bytes <= written_offset {
                tail.chunks.pop_front();
                tail.start_offset += CHUNK_BYTES as u64;
            }
        }
        Ok(())
    }

    /// Replaces those of `bytes` that are in the archive only.
    pub fn overwrite_released_bytes(&self, offset: u64, bytes: &[u8]) -> Result<(), StorageError> {
        let Some(archive) = self.find_archive(offset)? else { return Ok(()) };
        let released_bytes = self.get_released_offset() - offset;
        archive.overwrite_record_bytes(offset, &bytes[..bytes.len().min(released_bytes as usize)])
    }

    /// Replaces written bytes in the local files and in memory, without a sync.
    pub fn overwrite_bytes(&self, offset: u64, bytes: &[u8]) -> Result<(), StorageError> {
        let mut dirty_files = self.dirty_files.lock();
        let range = offset..offset + bytes.len() as u64;
        for (name, part) in self.split_by_file(range.clone()) {
            let replacement = &bytes[(part.start - offset) as usize..(part.end - offset) as usize];
            if part.start < self.get_released_offset() {
                continue;
            }
            // A cached handle may refer to a file that has been deleted.
            self.open_files.lock().remove(&name);
            let file = self.open_dirty_file(&mut dirty_files, name)?;
            let start = align_down(part.start);
            let length = (part.end - start).next_multiple_of(PAGE_BYTES as u64) as usize;
            let mut pages = file.read_at(start % self.layout.segment_bytes, length)?;
            pages.resize(length, 0);
            pages[(part.start - start) as usize..][..replacement.len()].copy_from_slice(replacement);
            file.write_at(start % self.layout.segment_bytes, &pages)?;
        }
        let mut tail = self.tail.write();
        for (index, part) in tail.split_range(&range) {
            let source = (tail.start_offset + (index * CHUNK_BYTES + part.start) as u64 - offset) as usize;
            tail.chunks[index][part.clone()].copy_from_slice(&bytes[source..][..part.len()]);
        }
        Ok(())
    }

    /// Returns the files that were written since the last call. The caller syncs them and the directory.
    pub fn take_dirty_files(&self) -> impl Iterator<Item = Arc<File>> + use<> {
        std::mem::take(&mut *self.dirty_files.lock()).into_values()
    }

    pub fn has_file(&self, offset: u64) -> Result<bool, StorageError> {
        Ok(self.find_file(&self.get_file_name(offset))?.is_some())
    }

    /// Deletes the file of the newest released segment, if it still exists.
    pub fn remove_released_segment(&self) -> Result<(), StorageError> {
        let Some(offset) = self.layout.cold_prefix.get_released_offset().checked_sub(1) else { return Ok(()) };
        let name = self.get_file_name(offset);
        if self.find_file(&name)?.is_some() {
            self.directory.remove_file(&name)?;
        }
        self.open_files.lock().remove(&name);
        Ok(())
    }

    /// The error for a failed integrity check at stream offset `offset`.
    pub fn describe_corruption(&self, offset: u64) -> StorageError {
        let path: PathBuf = self.directory.get_path().join(self.get_file_name(offset));
        StorageError::Corrupt { path, offset: offset % self.layout.segment_bytes }
    }

    fn get_file_name(&self, offset: u64) -> String {
        let extent = self.layout.extents.iter().rfind(|extent| extent.start_offset <= offset);
        let branch_number = extent.map_or(0, |extent| extent.branch_number);
        format!("{}-{branch_number}-{:06}", self.layout.name, offset / self.layout.segment_bytes)
    }

    fn split_by_file(&self, mut range: Range<u64>) -> Vec<(String, Range<u64>)> {
        let mut parts = Vec::new();
        while !range.is_empty() {
            let extent_starts = self.layout.extents.iter().map(|extent| extent.start_offset);
            let segment_end = (range.start + 1).next_multiple_of(self.layout.segment_bytes);
            let end = extent_starts.filter(|start| *start > range.start).fold(range.end.min(segment_end), u64::min);
            parts.push((self.get_file_name(range.start), range.start..end));
            range.start = end;
        }
        parts
    }

    /// Learns whether another process has released the segment at `offset`.
    fn refresh_released_offset(&self, offset: u64) -> Result<(), StorageError> {
        let cold_prefix = &self.layout.cold_prefix;
        if cold_prefix.has_other_writer
            && offset >= cold_prefix.get_released_offset()
            && let Some(manifest) = super::read_manifest(&self.directory)?
        {
            cold_prefix.released_offset.fetch_max(manifest.released_offset, Ordering::Release);
        }
        Ok(())
    }

    /// Returns the archive if the segment at `offset` has been released.
    fn find_archive(&self, offset: u64) -> Result<Option<&LogArchive>, StorageError> {
        if offset >= self.get_released_offset() {
            return Ok(None);
        }
        let create_error =
            || StorageError::ArchiveMissing { path: self.directory.get_path().join(self.get_file_name(offset)) };
        self.layout.cold_prefix.archive.get().map(Some).ok_or_else(create_error)
    }

    fn find_file(&self, name: &str) -> Result<Option<Arc<File>>, StorageError> {
        if let Some(file) = self.open_files.lock().get(name) {
            return Ok(Some(file.clone()));
        }
        let Some(file) = self.directory.find_file(name, self.layout.caching)?.map(Arc::new) else { return Ok(None) };
        let mut open_files = self.open_files.lock();
        if open_files.len() >= MAX_OPEN_FILE_COUNT {
            open_files.clear();
        }
        open_files.insert(name.to_owned(), file.clone());
        Ok(Some(file))
    }

    fn open_dirty_file(&self, files: &mut HashMap<String, Arc<File>>, name: String) -> Result<Arc<File>, StorageError> {
        if let Some(file) = files.get(&name) {
            return Ok(file.clone());
        }
        let file = Arc::new(self.directory.create_file(&name, self.layout.caching)?);
        files.insert(name, file.clone());
        Ok(file)
    }
}

pub(super) fn align_down(offset: u64) -> u64 {
    offset - offset % PAGE_BYTES as u64
}
