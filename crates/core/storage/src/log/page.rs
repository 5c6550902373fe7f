//! The unit of a random read. Tree nodes below [`GROUP_LEVEL`] are recomputed from it.
//!
//! A *page* is a group of 256 leaves, or, if the group's records are large, the part of it between two [`Mark`]s.
//! A page is therefore never larger than `mark_bytes` plus one record, whatever clients submit.

use super::branch::Branch;
use super::format::{GROUP_LEAF_COUNT, GROUP_LEVEL, MARK_ITEM_BYTES, NODE_ITEM_BYTES};
use super::format::{LogRecord, Mark, StreamKind, get_group_offset, get_node_offset};
use crate::StorageError;
use orbital_merkle::{CompactRange, Hash};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

const CACHED_PAGE_COUNT: usize = 32;

/// Newest first. One proof needs up to eight nodes of one page.
pub(super) type PageCache = Mutex<VecDeque<Arc<Page>>>;

pub(super) struct Page {
    leaves: Range<u64>,
    /// All of them, unless the page is [pinned](super::pinned).
    records: Vec<LogRecord>,
    /// By level: the nodes whose last leaf is in `leaves`.
    nodes: [Vec<Hash>; GROUP_LEVEL as usize + 1],
}

/// What a reader needs of the page that holds an index.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PageContent {
    Nodes,
    /// The nodes, and the record of that index.
    Record,
}

pub(super) struct PageLocation {
    pub record_range: Range<u64>,
    /// Covers the leaves of the group before the page.
    preceding: CompactRange,
    end_index: u64,
    /// Covers the leaves of the group up to `end_index`, if the page ends at a mark.
    expected: Option<CompactRange>,
}

impl PageLocation {
    fn get_leaves(&self) -> Range<u64> {
        self.preceding.get_end()..self.end_index
    }
}

impl Page {
    pub fn find_record(&self, index: u64) -> Option<&LogRecord> {
        let record = self.records.get(self.records.partition_point(|record| record.get_indexes().end <= index));
        record.filter(|record| record.first_index <= index)
    }

    /// The page must have been loaded with [`PageContent::Record`] for `index`.
    pub fn get_record(&self, index: u64) -> &LogRecord {
        self.find_record(index).expect("the page holds the record of index")
    }

    pub fn get_leaf_hashes(&self) -> &[Hash] {
        &self.nodes[0]
    }

    fn has_content(&self, index: u64, content: PageContent) -> bool {
        self.leaves.contains(&index) && (content == PageContent::Nodes || self.find_record(index).is_some())
    }

    /// The page must hold the node's last leaf.
    pub fn get_node(&self, level: u32, index: u64) -> Hash {
        self.nodes[level as usize][(index - (self.leaves.start >> level)) as usize]
    }
}

impl Branch {
    /// Reads a node at `level >= GROUP_LEVEL`.
    pub fn read_stored_node(&self, level: u32, index: u64) -> Result<Hash, StorageError> {
        self.read_item(StreamKind::Tree, get_node_offset(level, index), NODE_ITEM_BYTES)
    }

    /// Finds the page that holds the leaf at `index`.
    pub fn locate_page(&self, index: u64) -> Result<PageLocation, StorageError> {
        let group_start = index - index % GROUP_LEAF_COUNT;
        let (size, newest_group_range) = {
            let position = &self.tip.read().position;
            (position.get_size(), position.group_start_offset..position.get_length(StreamKind::Records))
        };
        if index >= size {
            return Err(StorageError::IndexOutOfRange { index, size });
        }
        let first = self.get_first_state().filter(|first| group_start < first.position.get_size());
        if first.as_ref().is_some_and(|first| index < first.position.get_size()) {
            return Err(self.describe_absent_prefix());
        }
        let end_index = size.min(group_start + GROUP_LEAF_COUNT);
        let record_range = match end_index % GROUP_LEAF_COUNT {
            0 => self.read_location(StreamKind::Tree, get_group_offset(index >> GROUP_LEVEL), StreamKind::Records)?,
            _ => newest_group_range,
        };
        let mut location = PageLocation {
            record_range,
            preceding: CompactRange::create_empty(group_start),
            end_index,
            expected: None,
        };
        let has_marks = location.record_range.end - location.record_range.start > self.format.mark_bytes;
        // The snapshot divides its group as a mark does.
        if let Some(first) = first {
            location.record_range.start = first.position.get_length(StreamKind::Records);
            location.preceding = Mark::new(&first.position.frontier, location.record_range.start).get_range();
        }
        if has_marks {
            self.narrow_to_marks(&mut location, index)?;
        }
        Ok(location)
    }

    /// Returns the first index whose page starts at or after `record_offset`, or the size.
    pub fn find_first_page_from(&self, record_offset: u64) -> Result<u64, StorageError> {
        let mut candidates = self.get_first_index()..self.tip.read().position.get_size();
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            match self.locate_page(middle)?.record_range.start < record_offset {
                true => candidates.start = middle + 1,
                false => candidates.end = middle,
            }
        }
        Ok(candidates.start)
    }

    /// Returns the page that holds the leaf at `index`, checked against the stored hashes at its end.
    /// The newest page has none yet, and is covered by its checksums only.
    pub fn load_page(&self, index: u64, content: PageContent) -> Result<Arc<Page>, StorageError> {
        if let Some(page) = self.pages.lock().iter().find(|page| page.has_content(index, content)) {
            return Ok(page.clone());
        }
        let location = self.locate_page(index)?;
        let page = Arc::new(match self.load_pinned_page(&location)? {
            Some(page) if page.has_content(index, content) => page,
            _ => self.read_page(&location)?,
        });
        let mut cache = self.pages.lock();
        cache.truncate(CACHED_PAGE_COUNT - 1);
        cache.push_front(page.clone());
        Ok(page)
    }

    /// Returns `None` unless the page starts in a released segment, and its pinned copy matches the tree.
    pub fn load_pinned_page(&self, location: &PageLocation) -> Result<Option<Page>, StorageError> {
        let record_offset = location.record_range.start;
        let has_end_hashes = location.expected.is_some() || location.end_index.is_multiple_of(GROUP_LEAF_COUNT);
        if record_offset >= self.get_released_offset() || !has_end_hashes {
            return Ok(None);
        }
        let leaves = location.get_leaves();
        let Some(pinned) = self.read_pinned_page(leaves.start, record_offset) else { return Ok(None) };
        let matches_hashes = |record: &LogRecord| {
            let mut hashes = (record.first_index..).zip(record.signed.submission.hash_leaves(record.time));
            hashes.all(|(index, hash)| {
                !leaves.contains(&index) || pinned.leaf_hashes.get((index - leaves.start) as usize) == Some(&hash)
            })
        };
        let page = match pinned.records.iter().all(matches_hashes) {
            true => self.verify_page(location, &pinned.leaf_hashes, pinned.records)?,
            false => None,
        };
        if page.is_none() {
            self.report_pinned_damage(record_offset);
        }
        Ok(page)
    }

    fn read_page(&self, location: &PageLocation) -> Result<Page, StorageError> {
        let create_error = || self.report_corruption(StreamKind::Records, location.record_range.start);
        let leaves = location.get_leaves();
        let records = self.read_record_range(location.record_range.clone(), 0)?;
        let skipped_count = records.first().and_then(|record| leaves.start.checked_sub(record.first_index));
        let skipped_count = skipped_count.ok_or_else(create_error)?;
        if !records.is_sorted_by(|previous, next| previous.get_indexes().end == next.first_index) {
            return Err(create_error());
        }
        let leaf_hashes = records.iter().flat_map(|record| record.signed.submission.hash_leaves(record.time));
        let leaf_hashes = Vec::from_iter(leaf_hashes.skip(skipped_count as usize).take(leaves.count()));
        self.verify_page(location, &leaf_hashes, records)?.ok_or_else(create_error)
    }

    /// Returns `None` unless `leaf_hashes` lead to the stored hashes at the page's end.
    fn verify_page(
        &self,
        location: &PageLocation,
        leaf_hashes: &[Hash],
        records: Vec<LogRecord>,
    ) -> Result<Option<Page>, StorageError> {
        let mut page = Page { leaves: location.get_leaves(), records, nodes: Default::default() };
        if leaf_hashes.len() != page.leaves.clone().count() {
            return Ok(None);
        }
        let mut range = location.preceding.clone();
        range.append_leaves(leaf_hashes, |level, hashes| page.nodes[level as usize].extend(hashes));
        let is_intact = location.expected.as_ref().is_none_or(|expected| *expected == range)
            && (!location.end_index.is_multiple_of(GROUP_LEAF_COUNT)
                || range.get_hashes() == [self.read_stored_node(GROUP_LEVEL, page.leaves.start >> GROUP_LEVEL)?]);
        Ok(is_intact.then_some(page))
    }

    fn narrow_to_marks(&self, location: &mut PageLocation, index: u64) -> Result<(), StorageError> {
        let first_number = self.get_first_offset(StreamKind::Marks) / MARK_ITEM_BYTES;
        let later_marks = self.search_items(StreamKind::Marks, MARK_ITEM_BYTES, |mark: &Mark| mark.index <= index)?;
        let group_start = location.preceding.get_start();
        let group_end = location.end_index;
        for offset in (later_marks.start.saturating_sub(1).max(first_number)..later_marks.end)
            .take(2)
            .map(|number| number * MARK_ITEM_BYTES)
        {
            let mark: Mark = self.read_item(StreamKind::Marks, offset, MARK_ITEM_BYTES)?;
            if mark.index <= group_start || mark.index >= group_end || location.expected.is_some() {
                continue;
            }
            if !location.record_range.contains(&mark.record_offset) {
                return Err(self.report_corruption(StreamKind::Marks, offset));
            }
            if mark.index <= index {
                location.record_range.start = mark.record_offset;
                location.preceding = mark.get_range();
            } else {
                location.record_range.end = mark.record_offset;
                location.end_index = mark.index;
                location.expected = Some(mark.get_range());
            }
        }
        Ok(())
    }
}
