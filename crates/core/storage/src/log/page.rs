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
    records: Vec<LogRecord>,
    /// By level: the nodes whose last leaf is in `leaves`.
    nodes: [Vec<Hash>; GROUP_LEVEL as usize + 1],
}

pub(super) struct PageLocation {
    pub record_range: Range<u64>,
    /// Covers the leaves of the group before the page.
    preceding: CompactRange,
    end_index: u64,
    /// Covers the leaves of the group up to `end_index`, if the page ends at a mark.
    expected: Option<CompactRange>,
}

impl Page {
    /// The page must hold the leaf at `index`.
    pub fn get_record(&self, index: u64) -> &LogRecord {
        &self.records[self.records.partition_point(|record| record.get_indexes().end <= index)]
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
        if location.record_range.end - location.record_range.start > self.format.mark_bytes {
            self.narrow_to_marks(&mut location, index)?;
        }
        Ok(location)
    }

    /// Returns the page that holds the leaf at `index`, checked against the stored hashes at its end.
    /// The newest page has none yet, and is covered by its checksums only.
    pub fn load_page(&self, index: u64) -> Result<Arc<Page>, StorageError> {
        if let Some(page) = self.pages.lock().iter().find(|page| page.leaves.contains(&index)) {
            return Ok(page.clone());
        }
        let PageLocation { record_range, preceding: mut range, end_index, expected } = self.locate_page(index)?;
        let records = self.read_record_range(record_range.clone(), 0)?;
        let mut page = Page { leaves: range.get_end()..end_index, records, nodes: Default::default() };
        let skipped_count = page.records.first().and_then(|record| page.leaves.start.checked_sub(record.first_index));
        let leaf_hashes = page.records.iter().flat_map(|record| record.signed.submission.hash_leaves(record.time));
        let leaf_hashes = leaf_hashes.skip(skipped_count.unwrap_or(0) as usize).take(page.leaves.clone().count());
        range.append_leaves(&Vec::from_iter(leaf_hashes), |level, hashes| page.nodes[level as usize].extend(hashes));

        let is_intact = skipped_count.is_some()
            && page.records.is_sorted_by(|previous, next| previous.get_indexes().end == next.first_index)
            && range.get_end() == end_index
            && expected.is_none_or(|expected| expected == range)
            && (end_index % GROUP_LEAF_COUNT != 0
                || range.get_hashes() == [self.read_stored_node(GROUP_LEVEL, index >> GROUP_LEVEL)?]);
        if !is_intact {
            return Err(self.report_corruption(StreamKind::Records, record_range.start));
        }
        let page = Arc::new(page);
        let mut cache = self.pages.lock();
        cache.truncate(CACHED_PAGE_COUNT - 1);
        cache.push_front(page.clone());
        Ok(page)
    }

    fn narrow_to_marks(&self, location: &mut PageLocation, index: u64) -> Result<(), StorageError> {
        let later_marks = self.search_items(StreamKind::Marks, MARK_ITEM_BYTES, |mark: &Mark| mark.index <= index)?;
        let group_start = location.preceding.get_start();
        let group_end = location.end_index;
        for offset in
            (later_marks.start.saturating_sub(1)..later_marks.end).take(2).map(|number| number * MARK_ITEM_BYTES)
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
