//! An array in a temporary file, behind a direct-mapped cache of pages.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Unit tests use small sizes, so that their inputs exceed the cache.
pub(crate) const PAGE_LENGTH: u64 = if cfg!(test) { 4 } else { 256 };
const CACHED_PAGE_COUNT: u64 = if cfg!(test) { 3 } else { 256 };

pub(crate) trait Record: Copy + FromBytes + IntoBytes + Immutable {}

impl<T: Copy + FromBytes + IntoBytes + Immutable> Record for T {}

/// A temporary file of records, which is created by the first write.
#[derive(Default)]
pub(crate) struct RecordFile(Option<File>);

impl RecordFile {
    pub fn write_records<T: Record>(&mut self, index: u64, records: &[T]) -> io::Result<()> {
        let file = match &self.0 {
            Some(file) => file,
            None => self.0.insert(tempfile::tempfile()?),
        };
        file.write_all_at(records.as_bytes(), index * size_of::<T>() as u64)
    }

    pub fn read_records<T: Record>(&self, index: u64, records: &mut [T]) -> io::Result<()> {
        let file = self.0.as_ref().expect("only written records are read");
        file.read_exact_at(records.as_mut_bytes(), index * size_of::<T>() as u64)
    }
}

struct Page<T> {
    number: u64,
    is_dirty: bool,
    records: Vec<T>,
}

pub(crate) struct DiskArray<T> {
    file: RecordFile,
    length: u64,
    /// Page `n` can only be at `n % CACHED_PAGE_COUNT`.
    pages: Vec<Page<T>>,
}

impl<T> Default for DiskArray<T> {
    fn default() -> Self {
        Self { file: RecordFile::default(), length: 0, pages: Vec::new() }
    }
}

impl<T: Record> DiskArray<T> {
    pub fn get_length(&self) -> u64 {
        self.length
    }

    pub fn read_record(&mut self, index: u64) -> io::Result<T> {
        assert!(index < self.length, "index {index} is not below length {}", self.length);
        Ok(self.load_page(index)?.records[(index % PAGE_LENGTH) as usize])
    }

    pub fn read_optional(&mut self, index: u64) -> io::Result<Option<T>> {
        (index < self.length).then(|| self.read_record(index)).transpose()
    }

    pub fn get_mut(&mut self, index: u64) -> io::Result<&mut T> {
        assert!(index < self.length, "index {index} is not below length {}", self.length);
        let page = self.load_page(index)?;
        page.is_dirty = true;
        Ok(&mut page.records[(index % PAGE_LENGTH) as usize])
    }

    pub fn push_record(&mut self, record: T) -> io::Result<()> {
        self.load_page(self.length)?;
        self.length += 1;
        *self.get_mut(self.length - 1)? = record;
        Ok(())
    }

    /// Returns the end of the run of records from `start` for which `is_member` holds.
    pub fn find_run_end(&mut self, start: u64, is_member: impl Fn(&T) -> bool) -> io::Result<u64> {
        let mut end = start;
        while end < self.length && is_member(&self.read_record(end)?) {
            end += 1;
        }
        Ok(end)
    }

    /// Like `slice::partition_point`, within `range`.
    pub fn find_partition_point(&mut self, mut range: Range<u64>, is_before: impl Fn(&T) -> bool) -> io::Result<u64> {
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            range = if is_before(&self.read_record(middle)?) { middle + 1..range.end } else { range.start..middle };
        }
        Ok(range.start)
    }

    fn load_page(&mut self, index: u64) -> io::Result<&mut Page<T>> {
        let number = index / PAGE_LENGTH;
        let slot = (number % CACHED_PAGE_COUNT) as usize;
        if slot == self.pages.len() {
            self.pages.push(Page { number, is_dirty: false, records: vec![T::new_zeroed(); PAGE_LENGTH as usize] });
        }
        let page = &mut self.pages[slot];
        if page.number != number {
            if std::mem::take(&mut page.is_dirty) {
                self.file.write_records(page.number * PAGE_LENGTH, &page.records)?;
            }
            if number * PAGE_LENGTH < self.length {
                self.file.read_records(number * PAGE_LENGTH, &mut page.records)?;
            }
            page.number = number;
        }
        Ok(page)
    }
}
