//! An insert-only sorted set that keeps a bounded part in memory, and the rest in sorted runs in temporary files.

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::{Either, Itertools};
use orbital_protocol::{Hash, codec};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{collections::BTreeSet, io, sync::Arc};

const MAX_BUFFERED_ITEM_COUNT: usize = 16_384;
/// A page holds a checksum and an encoded list of items, padded with zeros.
const PAGE_BYTES: usize = 2_304;
const CHECKSUM_BYTES: usize = 32;
/// Leaves 35 bytes for each encoded item.
const PAGE_ITEM_COUNT: usize = 64;
const MAX_FENCE_COUNT: usize = 1_024;

/// A file that only its creator can reach, and that is deleted when dropped.
pub trait SpillFile: Send + Sync {
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()>;
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
}

/// The driver's storage for derived data, which need not survive a restart.
pub trait SpillStorage: Send + Sync {
    fn create_file(&self) -> io::Result<Box<dyn SpillFile>>;
}

/// The default value has no storage, and keeps every item in memory. An encoded item must not exceed 35 bytes.
pub struct SpillSet<T> {
    storage: Option<Arc<dyn SpillStorage>>,
    buffer: BTreeSet<T>,
    /// Oldest and largest first. Merging keeps their number logarithmic.
    runs: Vec<Run<T>>,
}

impl<T> Default for SpillSet<T> {
    fn default() -> Self {
        Self { storage: None, buffer: BTreeSet::new(), runs: Vec::new() }
    }
}

impl<T: Copy + Ord + BorshSerialize + BorshDeserialize> SpillSet<T> {
    pub fn new(storage: Arc<dyn SpillStorage>) -> Self {
        Self { storage: Some(storage), ..Self::default() }
    }

    /// A storage error loses no item: the buffer stays in memory, and a later call writes it.
    pub fn insert_item(&mut self, item: T) {
        let is_new = self.buffer.insert(item);
        if is_new
            && self.buffer.len().is_multiple_of(MAX_BUFFERED_ITEM_COUNT)
            && let Err(error) = self.spill_buffer()
        {
            tracing::warn!(%error, buffered_count = self.buffer.len(), "cannot write an index to a temporary file");
        }
    }

    /// Lists the distinct items from `start` on, in order. Items after an error may be incomplete.
    pub fn read_items_from(&self, start: T) -> impl Iterator<Item = io::Result<T>> {
        let runs = self.runs.iter().map(move |run| Either::Left(run.read_items_from(start)));
        merge_items(runs.chain([Either::Right(self.buffer.range(start..).copied().map(Ok))]))
    }

    /// Returns the least item that is not below `start`.
    pub fn read_first_from(&self, start: T) -> io::Result<Option<T>> {
        self.read_items_from(start).next().transpose()
    }

    /// Returns whether a read of some file has failed. Only a new set repairs that.
    pub fn is_damaged(&self) -> bool {
        self.runs.iter().any(|run| run.is_damaged.load(Ordering::Relaxed))
    }

    fn spill_buffer(&mut self) -> io::Result<()> {
        let Some(storage) = &self.storage else { return Ok(()) };
        self.runs.push(Run::write_items(storage.create_file()?, self.buffer.iter().copied().map(Ok))?);
        self.buffer.clear();
        while let [.., older, newer] = &self.runs[..]
            && older.page_count < 2 * newer.page_count
        {
            let items = merge_items([older, newer].into_iter().map(|run| run.read_pages_from(0)));
            let merged = Run::write_items(storage.create_file()?, items)?;
            self.runs.truncate(self.runs.len() - 2);
            self.runs.push(merged);
        }
        Ok(())
    }
}

/// An error sorts first, so that no item is returned in place of one that could not be read.
fn merge_items<T: Ord>(
    sources: impl Iterator<Item = impl Iterator<Item = io::Result<T>>>,
) -> impl Iterator<Item = io::Result<T>> {
    sources
        .kmerge_by(|left: &io::Result<T>, right: &io::Result<T>| left.as_ref().ok() < right.as_ref().ok())
        .dedup_by(|left, right| matches!((left, right), (Ok(left), Ok(right)) if left == right))
}

struct Run<T> {
    file: Box<dyn SpillFile>,
    page_count: usize,
    /// The first item of each page whose index is a multiple of `fence_stride`.
    fences: Vec<T>,
    fence_stride: usize,
    is_damaged: AtomicBool,
}

impl<T: Copy + Ord + BorshSerialize + BorshDeserialize> Run<T> {
    fn write_items(file: Box<dyn SpillFile>, items: impl Iterator<Item = io::Result<T>>) -> io::Result<Self> {
        let mut run = Self { file, page_count: 0, fences: Vec::new(), fence_stride: 1, is_damaged: false.into() };
        for chunk in &items.chunks(PAGE_ITEM_COUNT) {
            let items = chunk.collect::<io::Result<Vec<T>>>()?;
            let mut body = codec::encode(&items);
            assert!(body.len() <= PAGE_BYTES - CHECKSUM_BYTES, "a body of {} bytes exceeds a page", body.len());
            body.resize(PAGE_BYTES - CHECKSUM_BYTES, 0);
            run.file.append_bytes(&[&Hash::compute(&body).0[..], &body].concat())?;
            if run.fences.len() == MAX_FENCE_COUNT {
                run.fences = run.fences.into_iter().step_by(2).collect();
                run.fence_stride *= 2;
            }
            if run.page_count.is_multiple_of(run.fence_stride) {
                run.fences.push(items[0]);
            }
            run.page_count += 1;
        }
        Ok(run)
    }

    fn read_items_from(&self, start: T) -> impl Iterator<Item = io::Result<T>> {
        let items = match self.find_page_index(start) {
            Ok(page_index) => Either::Left(self.read_pages_from(page_index)),
            Err(error) => Either::Right(std::iter::once(Err(error))),
        };
        items.skip_while(move |item| item.as_ref().is_ok_and(|item| *item < start))
    }

    /// Returns the last page whose first item is not above `item`, or else 0.
    fn find_page_index(&self, item: T) -> io::Result<usize> {
        let mut low = self.fences.partition_point(|fence| *fence <= item).saturating_sub(1) * self.fence_stride;
        let mut high = self.page_count.min(low + self.fence_stride);
        while high - low > 1 {
            let middle = low.midpoint(high);
            if self.read_page(middle)?[0] <= item { low = middle } else { high = middle }
        }
        Ok(low)
    }

    fn read_pages_from(&self, first_index: usize) -> impl Iterator<Item = io::Result<T>> {
        (first_index..self.page_count).map(|page_index| self.read_page(page_index)).flatten_ok()
    }

    fn read_page(&self, page_index: usize) -> io::Result<Vec<T>> {
        self.decode_page(page_index).inspect_err(|_| self.is_damaged.store(true, Ordering::Relaxed))
    }

    fn decode_page(&self, page_index: usize) -> io::Result<Vec<T>> {
        let mut page = [0; PAGE_BYTES];
        self.file.read_exact_at(&mut page, page_index as u64 * PAGE_BYTES as u64)?;
        let (checksum, mut body) = page.split_at(CHECKSUM_BYTES);
        if Hash::compute(body).0 != checksum {
            let message = format!("page {page_index} of a temporary index file has a wrong checksum");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Vec::deserialize(&mut body)
    }
}
