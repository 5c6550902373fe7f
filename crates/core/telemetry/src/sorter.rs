//! An external merge sort.

use crate::disk_array::{DiskArray, PAGE_LENGTH, Record, RecordFile};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::ops::Range;

/// The merge holds one page per run, so a billion records take 4,000 pages.
const RUN_LENGTH: usize = if cfg!(test) { 7 } else { 1 << 18 };

pub(crate) struct Sorter<T> {
    buffer: Vec<T>,
    file: RecordFile,
    runs: Vec<Run<T>>,
}

struct Run<T> {
    unread_indexes: Range<u64>,
    /// In descending order.
    buffer: Vec<T>,
}

impl<T: Record> Run<T> {
    fn take_record(&mut self, file: &RecordFile) -> io::Result<Option<T>> {
        let Range { start, end } = self.unread_indexes;
        if self.buffer.is_empty() && start < end {
            self.buffer.resize((end - start).min(PAGE_LENGTH) as usize, T::new_zeroed());
            file.read_records(start, &mut self.buffer)?;
            self.buffer.reverse();
            self.unread_indexes.start += self.buffer.len() as u64;
        }
        Ok(self.buffer.pop())
    }
}

impl<T> Default for Sorter<T> {
    fn default() -> Self {
        Self { buffer: Vec::new(), file: RecordFile::default(), runs: Vec::new() }
    }
}

impl<T: Record + Ord> Sorter<T> {
    pub fn push_record(&mut self, record: T) -> io::Result<()> {
        self.buffer.push(record);
        if self.buffer.len() == RUN_LENGTH {
            let start = (self.runs.len() * RUN_LENGTH) as u64;
            self.buffer.sort_unstable();
            self.file.write_records(start, &self.buffer)?;
            self.runs.push(Run { unread_indexes: start..start + RUN_LENGTH as u64, buffer: Vec::new() });
            self.buffer.clear();
        }
        Ok(())
    }

    pub fn into_sorted(self) -> io::Result<DiskArray<T>> {
        let Self { mut buffer, file, mut runs } = self;
        buffer.sort_unstable_by(|left, right| right.cmp(left));
        runs.push(Run { unread_indexes: 0..0, buffer });
        let mut heads = BinaryHeap::new();
        for (number, run) in runs.iter_mut().enumerate() {
            heads.extend(run.take_record(&file)?.map(|record| Reverse((record, number))));
        }
        let mut sorted = DiskArray::default();
        while let Some(Reverse((record, number))) = heads.pop() {
            sorted.push_record(record)?;
            heads.extend(runs[number].take_record(&file)?.map(|record| Reverse((record, number))));
        }
        Ok(sorted)
    }
}
