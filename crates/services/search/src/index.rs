//! The index of one log.

use crate::{
    SearchError,
    block::{BlockId, BlockReader, write_block},
    filter::{Filter, Row},
    start::{IndexStart, replace_file},
};
use orbital_protocol::{Hash, Leaf, MissionTime};
use parking_lot::RwLock;
use serde::Deserialize;
use std::{
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
};

/// Thirteen seconds of a center's load. A query that matches nothing reads one section per block.
pub const DEFAULT_BLOCK_SIZE: u64 = 1 << 18;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Order {
    Ascending,
    #[default]
    Descending,
}

/// One thread appends and truncates; any number query.
pub struct SearchIndex {
    directory: PathBuf,
    archive_directory: Option<PathBuf>,
    block_size: u64,
    log_hash: Hash,
    /// It is locked after `state`.
    start: RwLock<IndexStart>,
    state: RwLock<State>,
}

#[derive(Default)]
struct State {
    block_count: u64,
    tail: Vec<Row>,
    final_size: u64,
    /// That of the tree of all indexed entries.
    root: Option<Hash>,
}

impl SearchIndex {
    /// Opens or creates the index in `directory`. The entries of the last, partial block must be appended again.
    /// `log_hash` identifies the fleet and the log; a block that was written under another one is corrupt.
    pub fn open(directory: &Path, block_size: u64, log_hash: Hash) -> Result<Self, SearchError> {
        fs::create_dir_all(directory).map_err(|cause| SearchError::Io { path: directory.into(), cause })?;
        let start = IndexStart::read_file(directory);
        let directory = directory.into();
        let index = Self {
            directory,
            archive_directory: None,
            block_size,
            log_hash,
            start: start.into(),
            state: RwLock::default(),
        };
        let block_count =
            (start.local_number..).find(|number| !index.get_block_path(*number).exists()).unwrap_or_default();
        index.remove_blocks_outside(start.local_number..block_count)?;
        index.state.write().block_count = block_count;
        index.truncate_entries(u64::MAX)?;
        Ok(index)
    }

    /// Makes [`Self::release_oldest_block`] move blocks to `directory`, whose parent must exist then. Queries read them there.
    pub fn with_archive(self, directory: PathBuf) -> Self {
        Self { archive_directory: Some(directory), ..self }
    }

    /// Returns whether [`Self::release_oldest_block`] has moved a block to an archive.
    pub fn has_archived_block(&self) -> bool {
        let start = self.start.read();
        start.archived_number < start.local_number
    }

    /// A block behind a missing one may be of another branch than the one that will fill the gap.
    fn remove_blocks_outside(&self, numbers: Range<u64>) -> Result<(), SearchError> {
        let convert_error = |cause| SearchError::Io { path: self.directory.clone(), cause };
        for child in fs::read_dir(&self.directory).map_err(convert_error)? {
            let child = child.map_err(convert_error)?;
            let number = child.file_name().to_str().and_then(|name| name.strip_suffix(".block")?.parse::<u64>().ok());
            if number.is_some_and(|number| !numbers.contains(&number)) {
                fs::remove_file(child.path()).map_err(convert_error)?;
            }
        }
        Ok(())
    }

    fn get_first_number(&self) -> u64 {
        let start = self.start.read();
        if self.archive_directory.is_some() { start.archived_number } else { start.local_number }
    }

    /// Returns the index of the first entry that a query can find.
    pub fn get_first_index(&self) -> u64 {
        self.get_first_number() * self.block_size
    }

    /// Returns whether an entry from `start_index` on that a query cannot find may match `filter`.
    pub fn may_omit_match(&self, filter: &Filter, start_index: u64) -> bool {
        let first_number = self.get_first_number();
        let read_first_time = || Some(self.open_block(first_number).ok()?.get_summary().first_time);
        start_index < first_number * self.block_size
            && filter.from_time.is_none_or(|time| read_first_time().is_none_or(|first_time| time <= first_time))
    }

    fn set_start(&self, start: IndexStart) -> Result<(), SearchError> {
        let result = fs::create_dir_all(&self.directory).and_then(|()| start.write_file(&self.directory));
        result.map_err(|cause| SearchError::Io { path: self.directory.clone(), cause })?;
        *self.start.write() = start;
        Ok(())
    }

    /// Moves the oldest local block to the archive, or deletes it if there is none. Returns false, and does nothing, unless that
    /// block ends by `end_index`, is root-final and is not the newest, which has the root.
    pub fn release_oldest_block(&self, end_index: u64) -> Result<bool, SearchError> {
        let IndexStart { archived_number, local_number: number } = *self.start.read();
        let local_number = number + 1;
        let block_count = self.state.read().block_count;
        if local_number >= block_count || local_number * self.block_size > end_index.min(self.get_final_size()) {
            return Ok(false);
        }
        let path = self.get_block_path(number);
        if let Some(directory) = &self.archive_directory {
            self.open_block(number)?;
            let copy_block = || {
                create_archive_directory(directory)?;
                replace_file(&directory.join(get_block_name(number)), &fs::read(&path)?)
            };
            copy_block().map_err(|cause| SearchError::Io { path: directory.clone(), cause })?;
        }
        let archived_number = if self.archive_directory.is_some() { archived_number } else { local_number };
        self.set_start(IndexStart { archived_number, local_number })?;
        // The next start removes a block that remains.
        let _absent = fs::remove_file(path);
        Ok(true)
    }

    /// Without an archive, makes an index that ends before the block of `index` continue at the start of that block. The earlier
    /// entries must be root-final.
    pub fn skip_to_block(&self, index: u64) -> Result<(), SearchError> {
        let number = index / self.block_size;
        let mut state = self.state.write();
        if self.archive_directory.is_none() && state.block_count < number {
            self.set_start(IndexStart { archived_number: number, local_number: number })?;
            *state = State { block_count: number, final_size: number * self.block_size, ..State::default() };
            self.remove_blocks_outside(0..0)?;
        }
        Ok(())
    }

    /// Returns the entries of the archived block that holds `index`, if there is one.
    pub fn find_archived_block(&self, index: u64) -> Option<Range<u64>> {
        let number = index / self.block_size;
        let is_archived = (self.get_first_number()..self.start.read().local_number).contains(&number);
        is_archived.then(|| number * self.block_size..(number + 1) * self.block_size)
    }

    /// Writes a damaged block of the archive again. `leaves` are those of [`Self::find_archived_block`].
    pub fn replace_archived_block(&self, first_index: u64, leaves: &[Leaf]) -> Result<(), SearchError> {
        assert_eq!(leaves.len() as u64, self.block_size, "the leaves from {first_index} are not one block");
        let directory = self.archive_directory.as_ref().expect("only an index with an archive has an archived block");
        create_archive_directory(directory).map_err(|cause| SearchError::Io { path: directory.clone(), cause })?;
        let rows = Vec::from_iter(leaves.iter().map(Row::from_leaf));
        let number = first_index / self.block_size;
        write_block(&self.get_block_path(number), self.get_block_id(number), &rows, first_index + self.block_size, None)
    }

    /// Returns the root of the tree of all indexed entries, if [`Self::append_tree_leaves`] has named it.
    pub fn get_root(&self) -> Option<Hash> {
        self.state.read().root
    }

    /// Returns how many further entries complete the last block.
    pub fn count_block_remainder(&self) -> u64 {
        self.block_size - self.get_size() % self.block_size
    }

    /// Returns the index of the next entry to append.
    pub fn get_size(&self) -> u64 {
        let state = self.state.read();
        state.block_count * self.block_size + state.tail.len() as u64
    }

    /// Returns how many of the indexed entries are known to be root-final, and thus survive any fork.
    pub fn get_final_size(&self) -> u64 {
        let final_size = self.state.read().final_size;
        final_size.min(self.get_size())
    }

    /// Appends `leaves`, which belong to a branch whose first `final_size` entries are root-final.
    pub fn append_leaves(&self, mut leaves: &[Leaf], final_size: u64) -> Result<(), SearchError> {
        while !leaves.is_empty() {
            let (first, rest) = leaves.split_at(leaves.len().min(self.count_block_remainder() as usize));
            self.append_tree_leaves(first, final_size, None)?;
            leaves = rest;
        }
        Ok(())
    }

    /// Like [`Self::append_leaves`], for at most [`Self::count_block_remainder`] leaves, with the `root` of the tree that
    /// ends with them. After an error none of them is appended.
    pub fn append_tree_leaves(&self, leaves: &[Leaf], final_size: u64, root: Option<Hash>) -> Result<(), SearchError> {
        let remainder = self.count_block_remainder() as usize;
        assert!(leaves.len() <= remainder, "{} leaves exceed the block's remainder {remainder}", leaves.len());
        let rows: Vec<_> = leaves.iter().map(Row::from_leaf).collect();
        if rows.len() < remainder {
            let mut state = self.state.write();
            state.tail.extend(rows);
            state.final_size = final_size;
            state.root = root;
            return Ok(());
        }
        let state = self.state.read();
        let block_count = state.block_count;
        let rows = [&state.tail[..], &rows].concat();
        drop(state);
        write_block(&self.get_block_path(block_count), self.get_block_id(block_count), &rows, final_size, root)?;
        *self.state.write() = State { block_count: block_count + 1, tail: Vec::new(), final_size, root };
        Ok(())
    }

    /// Removes at least the entries from `size` on. [`Self::get_size`] tells where to continue.
    pub fn truncate_entries(&self, size: u64) -> Result<(), SearchError> {
        let mut state = self.state.write();
        let known_final_size = state.final_size;
        *state = State { block_count: state.block_count, ..State::default() };
        let local_number = self.start.read().local_number;
        while let Some(number) = state.block_count.checked_sub(1) {
            if number < local_number {
                // No released block has a root that a later entry could be checked against.
                state.block_count = 0;
                return self.set_start(IndexStart::default());
            }
            if state.block_count <= size / self.block_size {
                match self.open_block(number) {
                    Ok(block) => {
                        state.final_size = block.get_summary().final_size.max(known_final_size);
                        state.root = block.read_root();
                        break;
                    }
                    Err(SearchError::CorruptBlock { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
            let path = self.get_block_path(number);
            match fs::remove_file(&path) {
                Err(cause) if cause.kind() != io::ErrorKind::NotFound => return Err(SearchError::Io { path, cause }),
                _ => state.block_count = number,
            }
        }
        Ok(())
    }

    /// Returns up to `limit` indexes within `indexes` whose entries match, the first in `order`.
    pub fn find_entries(
        &self,
        filter: &Filter,
        indexes: Range<u64>,
        order: Order,
        limit: usize,
    ) -> Result<Vec<u64>, SearchError> {
        let (block_count, tail_offsets) = {
            let state = self.state.read();
            let rows = state.tail.iter().zip(0..);
            (
                state.block_count,
                rows.filter(|(row, _)| filter.matches_row(row)).map(|(_, offset)| offset).collect::<Vec<u32>>(),
            )
        };
        let block_numbers = self.get_first_number().min(block_count)..block_count;
        let find_block = |time: Option<_>| time.map(|time| self.find_block_at(time, block_numbers.clone())).transpose();
        let first_number = (indexes.start / self.block_size)
            .min(block_count)
            .max(find_block(filter.from_time)?.unwrap_or(block_numbers.start));
        let last_number = (indexes.end / self.block_size).min(find_block(filter.to_time)?.unwrap_or(block_count));
        let mut numbers = first_number..=last_number;
        let mut found = Vec::new();
        while found.len() < limit
            && let Some(number) = take_next(&mut numbers, order)
        {
            let offsets =
                if number == block_count { &tail_offsets } else { &self.open_block(number)?.find_offsets(filter)? };
            let block_indexes = offsets.iter().map(|offset| number * self.block_size + u64::from(*offset));
            let mut block_indexes = block_indexes.filter(|index| indexes.contains(index));
            found.extend(std::iter::from_fn(|| take_next(&mut block_indexes, order)).take(limit - found.len()));
        }
        Ok(found)
    }

    /// Returns the first of `numbers` whose block has an entry at or after `time`; their end stands for the tail. A recent
    /// time needs no archived block.
    fn find_block_at(&self, time: MissionTime, mut numbers: Range<u64>) -> Result<u64, SearchError> {
        let local_number = self.start.read().local_number;
        let is_local = numbers.start < local_number
            && local_number < numbers.end
            && self.open_block(local_number)?.get_summary().first_time < time;
        if is_local {
            numbers.start = local_number;
        }
        while !numbers.is_empty() {
            let middle = numbers.start.midpoint(numbers.end);
            if self.open_block(middle)?.get_summary().last_time < time {
                numbers.start = middle + 1;
            } else {
                numbers.end = middle;
            }
        }
        Ok(numbers.start)
    }

    fn get_block_path(&self, number: u64) -> PathBuf {
        let archive_directory = self.archive_directory.as_ref().filter(|_| number < self.start.read().local_number);
        archive_directory.unwrap_or(&self.directory).join(get_block_name(number))
    }

    fn get_block_id(&self, number: u64) -> BlockId {
        BlockId { log_hash: self.log_hash, first_index: number * self.block_size }
    }

    fn open_block(&self, number: u64) -> Result<BlockReader, SearchError> {
        BlockReader::open(self.get_block_path(number), self.get_block_id(number))
    }
}

fn get_block_name(number: u64) -> String {
    format!("{number:010}.block")
}

/// It creates no parent, which may be a volume that is not mounted.
fn create_archive_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir(directory).or_else(|error| if directory.is_dir() { Ok(()) } else { Err(error) })
}

fn take_next<I: DoubleEndedIterator>(iterator: &mut I, order: Order) -> Option<I::Item> {
    match order {
        Order::Ascending => iterator.next(),
        Order::Descending => iterator.next_back(),
    }
}
