//! The index of one log.

use crate::{
    SearchError,
    block::{BlockReader, write_block},
    filter::{Filter, Row},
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
    block_size: u64,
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
    pub fn open(directory: &Path, block_size: u64) -> Result<Self, SearchError> {
        fs::create_dir_all(directory).map_err(|cause| SearchError::Io { path: directory.into(), cause })?;
        let index = Self { directory: directory.into(), block_size, state: RwLock::default() };
        let block_count = (0..).find(|number| !index.get_block_path(*number).exists()).unwrap_or_default();
        index.remove_blocks_after(block_count)?;
        index.state.write().block_count = block_count;
        index.truncate_entries(u64::MAX)?;
        Ok(index)
    }

    /// A block behind a missing one may be of another branch than the one that will fill the gap.
    fn remove_blocks_after(&self, last_number: u64) -> Result<(), SearchError> {
        let convert_error = |cause| SearchError::Io { path: self.directory.clone(), cause };
        for child in fs::read_dir(&self.directory).map_err(convert_error)? {
            let child = child.map_err(convert_error)?;
            let number = child.file_name().to_str().and_then(|name| name.strip_suffix(".block")?.parse::<u64>().ok());
            if number > Some(last_number) {
                fs::remove_file(child.path()).map_err(convert_error)?;
            }
        }
        Ok(())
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
        write_block(&self.get_block_path(block_count), &rows, final_size, root)?;
        *self.state.write() = State { block_count: block_count + 1, tail: Vec::new(), final_size, root };
        Ok(())
    }

    /// Removes at least the entries from `size` on. [`Self::get_size`] tells where to continue.
    pub fn truncate_entries(&self, size: u64) -> Result<(), SearchError> {
        let mut state = self.state.write();
        let known_final_size = state.final_size;
        *state = State { block_count: state.block_count, ..State::default() };
        while let Some(number) = state.block_count.checked_sub(1) {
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
        let first_number = (indexes.start / self.block_size).min(block_count).max(self.find_block_at(
            filter.from_time,
            0,
            block_count,
        )?);
        let last_number =
            (indexes.end / self.block_size).min(self.find_block_at(filter.to_time, block_count, block_count)?);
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

    /// Returns the first block that has an entry at or after `time`; `block_count` stands for the tail.
    fn find_block_at(
        &self,
        time: Option<MissionTime>,
        default_number: u64,
        block_count: u64,
    ) -> Result<u64, SearchError> {
        let Some(time) = time else { return Ok(default_number) };
        let mut numbers = 0..block_count;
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
        self.directory.join(format!("{number:010}.block"))
    }

    fn open_block(&self, number: u64) -> Result<BlockReader, SearchError> {
        BlockReader::open(self.get_block_path(number), number * self.block_size)
    }
}

fn take_next<I: DoubleEndedIterator>(iterator: &mut I, order: Order) -> Option<I::Item> {
    match order {
        Order::Ascending => iterator.next(),
        Order::Descending => iterator.next_back(),
    }
}
