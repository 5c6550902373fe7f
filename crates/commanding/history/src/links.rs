//! Authenticates a link that was logged after the replacement of its key.
//!
//! The holder of a leaked key can sign any link, but cannot make a statement under a valid key commit to its hash. A later
//! statement never displaces that evidence, so a link stays authentic whatever the satellite signs afterwards.

use crate::statement::has_valid_key;
use crate::{FleetKeys, LoggedEntry};
use orbital_protocol::{codec::Statement, *};
use std::collections::{BTreeMap, BTreeSet};

/// An idle satellite signs the same hash in every pass. Up to this many of those heads are kept without verification.
const MAX_UNVERIFIED_HEAD_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct LinkIndex {
    /// The locations of the logged links and heads, unverified, by the hash of the link that each one follows.
    successors: BTreeSet<(Hash, EntryLocation)>,
    /// The hashes that have got a head since the last [`Self::take_redundant_heads`].
    repeated_hashes: BTreeSet<Hash>,
}

impl LinkIndex {
    pub fn add_entry(&mut self, entry: &LoggedEntry) {
        let Some((_, hash)) = find_predecessor(&entry.leaf.entry) else { return };
        self.successors.insert((hash, entry.location));
        self.repeated_hashes.extend(is_head(entry).then_some(hash));
    }

    pub fn remove_entry(&mut self, entry: &LoggedEntry) {
        if let Some((_, hash)) = find_predecessor(&entry.leaf.entry) {
            self.successors.remove(&(hash, entry.location));
        }
    }

    /// Returns whether the hash chain leads from `link` to a link or a head under a valid key of its satellite. A pending
    /// operation of `replacement_time` replaces the present key.
    pub fn is_chained(
        &self,
        keys: FleetKeys<'_>,
        entries: &BTreeMap<EntryLocation, LoggedEntry>,
        link: &ChainLink,
        replacement_time: Option<MissionTime>,
    ) -> bool {
        let mut pending_hashes = vec![link.compute_hash()];
        let mut known_hashes = BTreeSet::new();
        while let Some(hash) = pending_hashes.pop() {
            for location in self.list_successors(hash) {
                let leaf = &entries[&location].leaf;
                if find_predecessor(&leaf.entry) != Some((link.satellite, hash)) {
                    continue;
                }
                let Ok(is_valid) = has_valid_key(keys, link.satellite, leaf) else { continue };
                if is_valid && replacement_time.is_none_or(|time| leaf.time < time) {
                    return true;
                }
                let successor_hash = leaf.entry.get_link().map(|signed| signed.link.compute_hash());
                pending_hashes.extend(successor_hash.filter(|hash| known_hashes.insert(*hash)));
            }
        }
        false
    }

    pub fn list_successors(&self, hash: Hash) -> impl Iterator<Item = EntryLocation> {
        let first_location = EntryLocation { log: LogId { center: NodeId(0), epoch: 0 }, index: 0 };
        let successors = self.successors.range((hash, first_location)..);
        successors.take_while(move |(previous, _)| *previous == hash).map(|(_, location)| *location)
    }

    /// Lists the heads that confirm no link that another head does not. Of each hash, each gateway keeps its earliest head under
    /// the present key, its earliest under a former key that was valid then, and its newest, whose key may be unknown yet.
    pub fn take_redundant_heads(
        &mut self,
        keys: FleetKeys<'_>,
        entries: &BTreeMap<EntryLocation, LoggedEntry>,
    ) -> Vec<EntryLocation> {
        let mut redundant_locations = Vec::new();
        // A missing operation can make a former key valid.
        if !keys.registries.is_complete() {
            return redundant_locations;
        }
        for hash in std::mem::take(&mut self.repeated_hashes) {
            let successors = self.list_successors(hash).map(|location| &entries[&location]);
            let mut heads = Vec::from_iter(successors.filter(|entry| is_head(entry)));
            let get_group = |head: &LoggedEntry| (head.leaf.client, find_predecessor(&head.leaf.entry));
            heads.sort_by_key(|head| (get_group(head), head.leaf.time));
            let groups = heads.chunk_by(|left, right| get_group(left) == get_group(right));
            for group in groups.filter(|group| group.len() > MAX_UNVERIFIED_HEAD_COUNT) {
                let mut known_statuses = BTreeSet::new();
                for LoggedEntry { location, leaf, .. } in &group[..group.len() - 1] {
                    let (satellite, _) = find_predecessor(&leaf.entry).expect("the entry is a head");
                    let is_evidence = leaf.entry.verify_satellite_signature(keys.verifier).is_ok_and(|status| {
                        !known_statuses.contains(&status)
                            && has_valid_key(keys, satellite, leaf) == Ok(true)
                            && known_statuses.insert(status)
                    });
                    redundant_locations.extend((!is_evidence).then_some(*location));
                }
            }
        }
        redundant_locations
    }
}

fn is_head(entry: &LoggedEntry) -> bool {
    matches!(entry.leaf.entry, Entry::ChainHead(_))
}

/// Returns the satellite of a link or head, and the hash of the link that it follows.
fn find_predecessor(entry: &Entry) -> Option<(NodeId, Hash)> {
    match entry {
        Entry::ChainHead(received) => Some((received.signed.head.satellite, received.signed.head.hash)),
        entry => entry.get_link().map(|signed| (signed.link.satellite, signed.link.previous)),
    }
}
