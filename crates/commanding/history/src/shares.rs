//! Limits the memory that the entries of one submitting principal take in a catalog.

use crate::LoggedEntry;
use orbital_protocol::*;
use std::collections::{BTreeSet, HashMap};

/// An estimate of the maps and the report of one order, without the two copies of its content.
const ORDER_OVERHEAD_BYTES: usize = 2_048;
/// A delivery or outcome has no report of its own.
const EVENT_OVERHEAD_BYTES: usize = 256;
/// An honest gateway's events about one command take less than this multiple of the order, so they leave with it.
const EVENT_SHARE_FACTOR: usize = 2;

/// Entries evict only older entries with the same key.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum ShareKey {
    Orders(PrincipalId),
    Governance(PrincipalId),
    /// The deliveries and outcomes that `gateway` logs about the commands of `author`. With a share for the gateway
    /// alone, one operator's commands would evict the outcomes of another's.
    Events {
        gateway: PrincipalId,
        author: Option<PrincipalId>,
    },
}

/// The default value has no limit.
#[derive(Default)]
pub(crate) struct PrincipalShares {
    max_share_bytes: Option<usize>,
    shares: HashMap<ShareKey, Share>,
    keys_by_location: HashMap<EntryLocation, ShareKey>,
}

#[derive(Default)]
struct Share {
    byte_count: usize,
    entries: BTreeSet<(MissionTime, EntryLocation)>,
}

impl PrincipalShares {
    pub(crate) fn new(max_share_bytes: usize) -> Self {
        Self { max_share_bytes: Some(max_share_bytes), ..Self::default() }
    }

    pub(crate) fn get_limit(&self) -> Option<usize> {
        self.max_share_bytes
    }

    /// Adds `entry`, or moves it to another share. `author` first logged the command that it names, if that is known.
    pub(crate) fn assign_entry(&mut self, entry: &LoggedEntry, author: Option<PrincipalId>) {
        if self.max_share_bytes.is_none() {
            return;
        }
        self.remove_entry(entry);
        let key = select_key(&entry.leaf, author);
        self.keys_by_location.insert(entry.location, key);
        let share = self.shares.entry(key).or_default();
        share.entries.insert((entry.leaf.time, entry.location));
        share.byte_count += estimate_bytes(&entry.leaf, key);
    }

    pub(crate) fn remove_entry(&mut self, entry: &LoggedEntry) {
        let Some(key) = self.keys_by_location.remove(&entry.location) else { return };
        let share = self.shares.get_mut(&key).expect("an assigned entry has a share");
        share.entries.remove(&(entry.leaf.time, entry.location));
        share.byte_count -= estimate_bytes(&entry.leaf, key);
    }

    /// Returns the oldest entry in the share of `leaf`, if that share is full.
    pub(crate) fn find_excess_entry(&self, leaf: &Leaf, author: Option<PrincipalId>) -> Option<EntryLocation> {
        let key = select_key(leaf, author);
        let factor = if matches!(key, ShareKey::Events { .. }) { EVENT_SHARE_FACTOR } else { 1 };
        let max_share_bytes = self.max_share_bytes?.saturating_mul(factor);
        let share = self.shares.get(&key).filter(|share| share.byte_count >= max_share_bytes)?;
        share.entries.first().map(|(_, location)| *location)
    }
}

fn select_key(leaf: &Leaf, author: Option<PrincipalId>) -> ShareKey {
    match leaf.entry {
        Entry::Command(_) => ShareKey::Orders(leaf.client),
        Entry::Governance(_) => ShareKey::Governance(leaf.client),
        _ => ShareKey::Events { gateway: leaf.client, author },
    }
}

fn estimate_bytes(leaf: &Leaf, key: ShareKey) -> usize {
    let is_event = matches!(key, ShareKey::Events { .. });
    2 * codec::get_encoded_size(leaf) + if is_event { EVENT_OVERHEAD_BYTES } else { ORDER_OVERHEAD_BYTES }
}
