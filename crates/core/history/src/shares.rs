//! Limits the memory that the orders and governance operations of one submitting principal take in a catalog.

use crate::LoggedEntry;
use orbital_protocol::*;
use std::collections::{BTreeSet, HashMap};

/// An estimate of the maps and the report of one entry, without the two copies of its content.
const ENTRY_OVERHEAD_BYTES: usize = 2_048;

/// The default value has no limit.
#[derive(Default)]
pub(crate) struct PrincipalShares {
    max_share_bytes: Option<usize>,
    order_shares: HashMap<PrincipalId, Share>,
    governance_shares: HashMap<PrincipalId, Share>,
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

    pub(crate) fn add_entry(&mut self, entry: &LoggedEntry) {
        if let Some(share) = self.select_share(&entry.leaf) {
            share.entries.insert((entry.leaf.time, entry.location));
            share.byte_count += estimate_bytes(&entry.leaf);
        }
    }

    pub(crate) fn remove_entry(&mut self, entry: &LoggedEntry) {
        if let Some(share) = self.select_share(&entry.leaf) {
            share.entries.remove(&(entry.leaf.time, entry.location));
            share.byte_count -= estimate_bytes(&entry.leaf);
        }
    }

    /// Returns the oldest entry in the share of `leaf`, if that share is full.
    pub(crate) fn find_excess_entry(&mut self, leaf: &Leaf) -> Option<EntryLocation> {
        let max_share_bytes = self.max_share_bytes?;
        let share = self.select_share(leaf).filter(|share| share.byte_count >= max_share_bytes)?;
        share.entries.first().map(|(_, location)| *location)
    }

    /// Deliveries and outcomes have no share: one operator's commands could fill a gateway's, and evict others' outcomes.
    fn select_share(&mut self, leaf: &Leaf) -> Option<&mut Share> {
        self.max_share_bytes?;
        let shares = match leaf.entry {
            Entry::Command(_) => &mut self.order_shares,
            Entry::Governance(_) => &mut self.governance_shares,
            _ => return None,
        };
        Some(shares.entry(leaf.client).or_default())
    }
}

fn estimate_bytes(leaf: &Leaf) -> usize {
    ENTRY_OVERHEAD_BYTES + 2 * codec::encode(leaf).len()
}
