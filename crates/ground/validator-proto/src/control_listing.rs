//! Lists the control entries that other centers copy.

use crate::{BranchReader, EpochView};
use orbital_protocol::{Entry, NodeId};
use orbital_transfer::{ControlPage, MAX_CONTROL_PAGE_COUNT};
use std::{collections::BTreeMap, sync::Mutex};

/// Bounds the work for one page.
const MAX_SCANNED_COUNT: usize = 32 * MAX_CONTROL_PAGE_COUNT;
const MAX_CACHED_COUNT: usize = 1 << 16;

/// Whether each of the newest control entries of a branch is copied. Every validator of every center asks for them.
#[derive(Default)]
pub(crate) struct ListingCache(Mutex<BTreeMap<u64, bool>>);

/// Returns whether control copies hold `entry` of a log of `center`. Every gateway logs every report of a satellite at its
/// own center, so only the outcomes of the center's own commands need a further copy.
fn is_in_control_copies(entry: &Entry, center: NodeId) -> bool {
    match entry.list_outcomes() {
        [] => entry.is_control() && !matches!(entry, Entry::ChainLink(_)),
        outcomes => outcomes.iter().any(|outcome| outcome.center == center),
    }
}

impl<Reader: BranchReader> EpochView<Reader> {
    pub(crate) fn read_control_page(&self, from_index: u64, anchor_size: u64) -> Option<ControlPage> {
        let matching_size = self.get_matching_size();
        let branch = &self.active_branch;
        // Without the requester's anchor, the entries above `matching_size` may be on a branch that has lost.
        let end_index =
            if matching_size < anchor_size { matching_size } else { matching_size.max(branch.get_certified_size()) };
        let mut indexes = Vec::new();
        let control_indexes = branch.reader.read_control_indexes(from_index, MAX_SCANNED_COUNT).ok()?;
        for (scanned_count, index) in (1..).zip(control_indexes).take_while(|(_, index)| *index < end_index) {
            if self.is_entry_copied(index)? {
                indexes.push(index);
            }
            if indexes.len() == MAX_CONTROL_PAGE_COUNT || scanned_count == MAX_SCANNED_COUNT {
                return Some(ControlPage { indexes, end_index: index + 1 });
            }
        }
        Some(ControlPage { indexes, end_index })
    }

    fn is_entry_copied(&self, index: u64) -> Option<bool> {
        let lock_cache = || self.listing_cache.0.lock().expect("no holder of the lock panics");
        if let Some(is_copied) = lock_cache().get(&index) {
            return Some(*is_copied);
        }
        let is_copied = is_in_control_copies(&self.active_branch.reader.read_leaf(index).ok()?.entry, self.log.center);
        let mut cache = lock_cache();
        cache.insert(index, is_copied);
        if cache.len() > MAX_CACHED_COUNT {
            cache.pop_first();
        }
        Some(is_copied)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use borsh::BorshDeserialize;

    fn create_zeroed<T: BorshDeserialize>() -> T {
        T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
    }

    #[test]
    fn copy_an_outcome_only_from_the_center_of_its_command_and_no_chain_link() {
        let entries =
            [Entry::Outcome(create_zeroed()), Entry::ChainLink(create_zeroed()), Entry::Delivery(create_zeroed())];
        let list_verdicts = |center| entries.each_ref().map(|entry| is_in_control_copies(entry, NodeId(center)));
        assert_eq!([0, 1001].map(list_verdicts), [[true, false, true], [false, false, true]]);
    }
}
