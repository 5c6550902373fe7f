//! The root-final governance entries that a session has verified, and the history that they lead to.

use crate::Session;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_history::LoggedEntry;
use orbital_protocol::{EntryLocation, EntryStatus, Hash, RegistryHistory, RegistrySummary, codec};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Any operator can log invalid operations. Entries beyond this size are fetched at each use.
const MAX_ENTRY_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(crate) struct KnownOperations {
    entries: BTreeMap<EntryLocation, LoggedEntry>,
    byte_count: usize,
    /// The number of entries and the hash of the history's registry, as they were last loaded or saved.
    saved_version: Option<(usize, Hash)>,
}

impl KnownOperations {
    pub fn get_entry(&self, location: &EntryLocation) -> Option<&LoggedEntry> {
        self.entries.get(location)
    }

    pub fn add_entry(&mut self, entry: &LoggedEntry) {
        if entry.status == EntryStatus::RootFinal
            && self.byte_count < MAX_ENTRY_BYTES
            && !self.entries.contains_key(&entry.location)
        {
            self.byte_count += codec::get_encoded_size(entry);
            self.entries.insert(entry.location, entry.clone());
        }
    }
}

/// Unlike [`crate::SavedState`], it is not verified again, and so needs a checksum.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SavedOperations {
    history: RegistrySummary,
    entries: Vec<LoggedEntry>,
}

impl Session {
    /// Returns what the next process should start with, if that has changed since the last call and is worth saving.
    pub fn take_changed_operations(&self) -> Option<SavedOperations> {
        let trust = &self.0.trust;
        let history = trust.registry_history.lock().clone();
        let mut known = trust.known_operations.lock();
        let version = Some((known.entries.len(), history.get_head_registry().get_hash()));
        if known.saved_version == version {
            return None;
        }
        let history = history.create_summary(self.get_context().genesis_hash)?;
        known.saved_version = version;
        Some(SavedOperations { history, entries: known.entries.values().cloned().collect() })
    }

    /// Call it before the first read. It ignores the operations of another fleet.
    pub fn restore_operations(&self, SavedOperations { history, entries }: SavedOperations) {
        let trust = &self.0.trust;
        let Some(history) = RegistryHistory::from_summary(self.get_context(), &trust.genesis, history) else { return };
        let mut known = trust.known_operations.lock();
        entries.iter().for_each(|entry| known.add_entry(entry));
        known.saved_version = Some((known.entries.len(), history.get_head_registry().get_hash()));
        drop(known);
        *trust.registry_history.lock() = Arc::new(history);
    }
}
