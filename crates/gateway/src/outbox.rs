//! Entries that a gateway has yet to get into a ledger.

use crate::LogRequest;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use orbital_relay::{RecordName, Write};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// With this many entries the gateway stops uplinking and receiving outcomes. About 3 MB on disk.
const MAX_ENTRY_COUNT: usize = 16_384;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct QueuedEntry {
    center: NodeId,
    entry: Arc<Entry>,
    due_at: MissionTime,
    #[borsh(skip)]
    is_requested: bool,
    /// The validators that report having logged this entry for another gateway.
    #[borsh(skip)]
    witnesses: BTreeSet<(LogId, ValidatorId)>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Outbox {
    entries: BTreeMap<u64, QueuedEntry>,
    next_id: u64,
    #[borsh(skip)]
    has_additions: bool,
    /// A removal that is lost only causes a duplicate entry, so it is written lazily.
    #[borsh(skip)]
    has_removals: bool,
}

impl Outbox {
    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_ENTRY_COUNT
    }

    pub fn queue_entry(&mut self, center: NodeId, entry: Entry, due_at: MissionTime) {
        let queued =
            QueuedEntry { center, entry: Arc::new(entry), due_at, is_requested: false, witnesses: BTreeSet::new() };
        self.entries.insert(self.next_id, queued);
        self.next_id += 1;
        self.has_additions = true;
    }

    pub fn remove_entry(&mut self, id: u64) {
        self.has_removals |= self.entries.remove(&id).is_some();
    }

    /// Drops `entry` once so many validators of one log have reported it that one of them is honest.
    pub fn record_witness(&mut self, entry: &Entry, log: LogId, validator: ValidatorId, validators: &ValidatorSet) {
        let max_faulty_count = validators.members.len() - validators.get_quorum_size();
        let is_logged = |_: &u64, queued: &mut QueuedEntry| {
            !queued.is_requested
                && *queued.entry == *entry
                && queued.witnesses.insert((log, validator))
                && queued.witnesses.iter().filter(|witness| witness.0 == log).count() > max_faulty_count
        };
        self.has_removals |= self.entries.extract_if(.., is_logged).count() > 0;
    }

    pub fn take_requests(&mut self, now: MissionTime) -> Vec<LogRequest> {
        let due_entries = self.entries.iter_mut().filter(|(_, queued)| !queued.is_requested && queued.due_at <= now);
        let create_request = |(&id, queued): (&u64, &mut QueuedEntry)| {
            queued.is_requested = true;
            LogRequest { id, center: queued.center, entry: (*queued.entry).clone() }
        };
        due_entries.map(create_request).collect()
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        self.entries.values().filter(|queued| !queued.is_requested).map(|queued| queued.due_at).min()
    }

    pub fn take_write(&mut self) -> Option<Write> {
        let is_due =
            self.has_additions || (self.has_removals && self.entries.values().all(|entry| !entry.is_requested));
        is_due.then(|| {
            (self.has_additions, self.has_removals) = (false, false);
            Write::new(RecordName::Outbox, self.clone())
        })
    }
}
