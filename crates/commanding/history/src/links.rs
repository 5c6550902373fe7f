//! Authenticates a link that was logged after the replacement of its key.
//!
//! The holder of a leaked key can sign any link, but cannot make a statement under a valid key commit to its hash.

use crate::statement::has_valid_key;
use crate::{FleetKeys, LoggedEntry, SatelliteVersions};
use orbital_protocol::{codec::Statement, *};
use std::collections::{BTreeMap, BTreeSet};

/// The locations of the logged links, unverified, by the hash of the link that each one follows.
#[derive(Default)]
pub(crate) struct LinkIndex(BTreeSet<(Hash, EntryLocation)>);

impl LinkIndex {
    pub fn add_entry(&mut self, entry: &LoggedEntry) {
        self.0.extend(entry.leaf.entry.get_link().map(|signed| (signed.link.previous, entry.location)));
    }

    pub fn remove_entry(&mut self, entry: &LoggedEntry) {
        if let Some(signed) = entry.leaf.entry.get_link() {
            self.0.remove(&(signed.link.previous, entry.location));
        }
    }

    /// Returns whether the hash chain leads from `link` to a link or a newest head under a valid key of its satellite.
    pub fn is_chained(
        &self,
        keys: FleetKeys<'_>,
        entries: &BTreeMap<EntryLocation, LoggedEntry>,
        versions: &SatelliteVersions,
        link: &ChainLink,
    ) -> bool {
        let satellite = link.satellite;
        let signed_tips = versions.list_signed_tips(keys.verifier, satellite);
        let mut pending_hashes = vec![link.compute_hash()];
        let mut known_hashes = BTreeSet::new();
        while let Some(hash) = pending_hashes.pop() {
            if signed_tips.contains(&hash) {
                return true;
            }
            for location in self.list_successors(hash) {
                let leaf = &entries[&location].leaf;
                let successor = &leaf.entry.get_link().expect("the index holds only links").link;
                if successor.satellite != satellite {
                    continue;
                }
                match has_valid_key(keys, satellite, leaf) {
                    Ok(true) => return true,
                    Ok(false) => {
                        let successor_hash = successor.compute_hash();
                        let is_new = known_hashes.insert(successor_hash);
                        pending_hashes.extend(is_new.then_some(successor_hash));
                    }
                    Err(_) => {}
                }
            }
        }
        false
    }

    pub fn list_successors(&self, hash: Hash) -> impl Iterator<Item = EntryLocation> {
        let first_location = EntryLocation { log: LogId { center: NodeId(0), epoch: 0 }, index: 0 };
        let successors = self.0.range((hash, first_location)..).take_while(move |(previous, _)| *previous == hash);
        successors.map(|(_, location)| *location)
    }
}
