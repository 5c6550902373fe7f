//! What stays on the disk of a released segment, so that starting, anchoring and submitting need no archive.
//!
//! The file `pinned-SEGMENT` covers the [pages](super::page) that start in that segment. It holds each record with a
//! control entry, each client's newest record, and the leaf hashes of their groups, which their proofs need. It is a
//! cache of the archive: each read is checked against the tree, and a missing or damaged file is written again.

use super::LogReader;
use super::branch::Branch;
use super::format::{GROUP_LEAF_COUNT, LogRecord};
use super::page::PageContent;
use crate::disk::Caching;
use crate::{FORMAT_VERSION, ItemFile, StorageError};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::Hash;
use orbital_protocol::{LogView, PrincipalId, Submission, codec};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

const CACHED_SEGMENT_COUNT: usize = 16;
const CONTROL_INDEX_COUNT_PER_READ: usize = 1024;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PinnedPage {
    first_index: u64,
    pub leaf_hashes: Vec<Hash>,
    /// Some of the page's records, in order.
    pub records: Vec<LogRecord>,
}

/// One item of a file, after its version byte.
#[derive(BorshSerialize, BorshDeserialize)]
enum PinnedItem {
    Page(PinnedPage),
    End,
}

struct PinnedSegment {
    file: ItemFile,
    /// The offset in `file` of each page, by its first index.
    page_offsets: BTreeMap<u64, u64>,
    /// The sequence number and the first index of each client's last pinned record.
    last_submissions: BTreeMap<PrincipalId, (u64, u64)>,
}

/// Shared by all branches of a log.
#[derive(Default)]
pub(super) struct PinnedSegments {
    /// Newest first, each after its segment number.
    cache: Mutex<VecDeque<(u64, Arc<PinnedSegment>)>>,
    /// The released segments whose file a read has found missing or damaged.
    pub damaged_numbers: Mutex<BTreeSet<u64>>,
}

impl Branch {
    /// Returns the unverified page that starts at `first_index`, and at `record_offset` in a released segment.
    pub fn read_pinned_page(&self, first_index: u64, record_offset: u64) -> Option<PinnedPage> {
        let segment = self.load_pinned_segment(record_offset / self.format.segment_bytes)?;
        let payload = segment.file.read_item(*segment.page_offsets.get(&first_index)?).ok().flatten();
        match payload.and_then(|payload| codec::decode_versioned(FORMAT_VERSION, &payload).ok()) {
            Some(PinnedItem::Page(page)) => Some(page),
            _ => {
                self.report_pinned_damage(record_offset);
                None
            }
        }
    }

    /// Returns the first index of a submission, if a released segment that overlaps `record_range` has pinned it.
    pub fn find_pinned_submission(&self, record_range: Range<u64>, client: PrincipalId, sequence: u64) -> Option<u64> {
        let segment_bytes = self.format.segment_bytes;
        let end_offset = record_range.end.min(self.get_released_offset());
        (record_range.start / segment_bytes..end_offset.div_ceil(segment_bytes)).find_map(|segment_number| {
            let (last_sequence, first_index) =
                *self.load_pinned_segment(segment_number)?.last_submissions.get(&client)?;
            (last_sequence == sequence).then_some(first_index)
        })
    }

    pub fn report_pinned_damage(&self, record_offset: u64) {
        self.cold_records.pinned.damaged_numbers.lock().insert(record_offset / self.format.segment_bytes);
    }

    /// Reads the file of each segment that starts in `record_range` again, and has the archiver rewrite the damaged ones.
    /// Returns whether that is news to it.
    pub fn report_damaged_pinned_files(&self, record_range: Range<u64>) -> Result<bool, StorageError> {
        let mut has_new_damage = false;
        for segment_number in self.list_damaged_pinned_files(record_range)? {
            has_new_damage |= self.cold_records.pinned.damaged_numbers.lock().insert(segment_number);
        }
        Ok(has_new_damage)
    }

    /// Lists the segments that start in `record_range`, and whose file exists and is damaged.
    pub fn list_damaged_pinned_files(&self, record_range: Range<u64>) -> Result<Vec<u64>, StorageError> {
        let segment_bytes = self.format.segment_bytes;
        let mut segment_numbers = Vec::new();
        for segment_number in record_range.start.div_ceil(segment_bytes)..record_range.end.div_ceil(segment_bytes) {
            let mut is_complete = false;
            let visit_item = |_, payload: &[u8]| {
                is_complete = matches!(codec::decode_versioned(FORMAT_VERSION, payload), Ok(PinnedItem::End));
            };
            let file = ItemFile::open_read_only(&self.directory, &get_file_name(segment_number), visit_item)?;
            segment_numbers.extend((file.is_some() && !is_complete).then_some(segment_number));
        }
        Ok(segment_numbers)
    }

    pub fn has_pinned_file(&self, segment_number: u64) -> Result<bool, StorageError> {
        Ok(self.directory.find_file(&get_file_name(segment_number), Caching::Buffered)?.is_some())
    }

    /// Deletes the file of the segment at `record_offset`, if there is one.
    pub fn remove_pinned_file(&self, record_offset: u64) -> Result<(), StorageError> {
        let segment_number = record_offset / self.format.segment_bytes;
        if self.has_pinned_file(segment_number)? {
            self.directory.remove_file(&get_file_name(segment_number))
        } else {
            Ok(())
        }
    }

    fn load_pinned_segment(&self, segment_number: u64) -> Option<Arc<PinnedSegment>> {
        let cache = &self.cold_records.pinned.cache;
        if let Some((_, segment)) = cache.lock().iter().find(|(number, _)| *number == segment_number) {
            return Some(segment.clone());
        }
        let mut page_offsets = BTreeMap::new();
        let mut last_submissions = BTreeMap::new();
        let mut is_complete = false;
        let visit_item = |offset, payload: &[u8]| match codec::decode_versioned(FORMAT_VERSION, payload) {
            Ok(PinnedItem::Page(page)) => {
                page_offsets.insert(page.first_index, offset);
                for record in page.records {
                    let Submission { client, sequence, .. } = record.signed.submission;
                    last_submissions.insert(client, (sequence, record.first_index));
                }
            }
            Ok(PinnedItem::End) => is_complete = true,
            Err(_) => {}
        };
        let file = ItemFile::open_read_only(&self.directory, &get_file_name(segment_number), visit_item);
        let (Ok(Some(file)), true) = (file, is_complete) else {
            self.report_pinned_damage(segment_number * self.format.segment_bytes);
            return None;
        };
        let segment = Arc::new(PinnedSegment { file, page_offsets, last_submissions });
        let mut cache = cache.lock();
        cache.truncate(CACHED_SEGMENT_COUNT - 1);
        cache.push_front((segment_number, segment.clone()));
        Some(segment)
    }
}

impl LogReader {
    /// Writes the file of a segment, durably. It reads the archive if the segment has been released.
    pub(super) fn pin_segment(&self, segment_number: u64) -> Result<(), StorageError> {
        let branch = &self.branch;
        let segment_bytes = branch.format.segment_bytes;
        let start_index = branch.find_first_page_from(segment_number * segment_bytes)?;
        let end_index = branch.find_first_page_from((segment_number + 1) * segment_bytes)?;
        let record_indexes = self.list_pinned_indexes(start_index..end_index)?;
        // A group that continues in another segment may have a pinned or a local record there.
        let shared_groups = [start_index, end_index].into_iter().filter(|index| index % GROUP_LEAF_COUNT != 0);
        let groups = BTreeSet::from_iter(
            shared_groups.chain(record_indexes.iter().copied()).map(|index| index / GROUP_LEAF_COUNT),
        );
        ItemFile::replace_items(&branch.directory, &get_file_name(segment_number), |file| {
            let mut append_item = |item| file.append_item(&codec::encode_versioned(FORMAT_VERSION, &item)).map(drop);
            for group in groups {
                let mut index = start_index.max(group * GROUP_LEAF_COUNT);
                while index < end_index.min((group + 1) * GROUP_LEAF_COUNT) {
                    let page = self.create_pinned_page(index, &record_indexes)?;
                    index += page.leaf_hashes.len() as u64;
                    append_item(PinnedItem::Page(page))?;
                }
            }
            append_item(PinnedItem::End)
        })?;
        branch.directory.sync_names()?;
        let pinned = &branch.cold_records.pinned;
        pinned.cache.lock().retain(|(number, _)| *number != segment_number);
        pinned.damaged_numbers.lock().remove(&segment_number);
        Ok(())
    }

    fn create_pinned_page(&self, first_index: u64, record_indexes: &BTreeSet<u64>) -> Result<PinnedPage, StorageError> {
        let leaf_hashes = self.branch.load_page(first_index, PageContent::Nodes)?.get_leaf_hashes().to_vec();
        let mut records: Vec<LogRecord> = Vec::new();
        for &index in record_indexes.range(first_index..first_index + leaf_hashes.len() as u64) {
            if records.last().is_none_or(|record| record.get_indexes().end <= index) {
                records.push(self.read_record(index)?);
            }
        }
        Ok(PinnedPage { first_index, leaf_hashes, records })
    }

    /// Lists the control entries in `indexes`, and the first entry of each client's newest submission there.
    fn list_pinned_indexes(&self, indexes: Range<u64>) -> Result<BTreeSet<u64>, StorageError> {
        let mut pinned_indexes = BTreeSet::new();
        let mut from_index = indexes.start;
        while from_index < indexes.end {
            let control_indexes = self.read_control_indexes(from_index, CONTROL_INDEX_COUNT_PER_READ)?;
            from_index = control_indexes.last().map_or(self.get_size(), |index| index + 1);
            pinned_indexes.extend(control_indexes);
        }
        let branch = &self.branch;
        let before = branch.search_snapshots(|state| state.position.get_size() <= indexes.start)?;
        let after =
            branch.read_state_after(&branch.search_snapshots(|state| state.position.get_size() < indexes.end)?)?;
        for (&client, next) in &after.next_sequences {
            if next.sequence > before.get_next_sequence(client) && next.sequence == self.get_next_sequence(client) {
                pinned_indexes
                    .extend(self.find_submission(client, next.sequence - 1)?.map(|record| record.first_index));
            }
        }
        pinned_indexes.retain(|index| indexes.contains(index));
        Ok(pinned_indexes)
    }
}

fn get_file_name(segment_number: u64) -> String {
    format!("pinned-{segment_number:06}")
}
