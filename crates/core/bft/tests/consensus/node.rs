//! The disk and the application of one simulated process. It follows the driver contract and checks the core's side.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use orbital_bft::*;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::support::*;

#[derive(Clone, Default)]
pub struct Disk {
    pub records: Vec<Record<Entries>>,
    pub synced_record_count: usize,
    pub log: Vec<u64>,
    pub synced_log_size: usize,
}

impl Disk {
    /// Keeps a random prefix of the unsynced writes.
    pub fn lose_power(&mut self, rng: &mut ChaCha8Rng) {
        let keeps_prefix = rng.random_bool(0.5);
        let mut draw_size = |synced, size| if keeps_prefix { rng.random_range(synced..=size) } else { synced };
        self.records.truncate(draw_size(self.synced_record_count, self.records.len()));
        self.log.truncate(draw_size(self.synced_log_size, self.log.len()));
    }

    fn has_durable_block(&self, block: &Arc<Block<Entries>>) -> bool {
        let mut records = self.records[..self.synced_record_count].iter().rev();
        records.any(|record| matches!(record, Record::Block(stored) if stored == block))
    }
}

/// A snapshot in the write-ahead log that will replace the records before it.
struct Compaction {
    start_index: usize,
    end_index: usize,
    position: u64,
}

/// The memory of a running process.
pub struct Process {
    pub replica: Replica<Entries>,
    pub nonce: u64,
    /// Uncommitted entries and their arrival times.
    pub pending_entries: BTreeMap<u64, Duration>,
    logged_entries: HashSet<u64>,
    /// The number of records that each requested sync covers.
    sync_sizes: BTreeMap<SyncId, usize>,
    compaction: Option<Compaction>,
    pub is_transferring: bool,
}

impl Process {
    pub fn start(now: Duration, config: Config, nonce: u64, disk: &mut Disk) -> Self {
        disk.synced_log_size = disk.log.len();
        let keys = Arc::new(TestKeys(config.own_index));
        Self {
            replica: Replica::new(now, config, keys, nonce, disk.records.clone(), disk.log.len() as u64).unwrap(),
            nonce,
            pending_entries: BTreeMap::new(),
            logged_entries: disk.log.iter().copied().collect(),
            sync_sizes: BTreeMap::new(),
            compaction: None,
            is_transferring: false,
        }
    }

    pub fn submit_entry(&mut self, now: Duration, entry: u64) {
        if !self.logged_entries.contains(&entry) {
            self.pending_entries.entry(entry).or_insert(now);
        }
    }

    /// Proposes the pending entries that are not in flight, except `censored_entry`. Returns whether it did.
    pub fn propose_entries(&mut self, now: Duration, censored_entry: Option<u64>) -> bool {
        let Some(slot) = self.replica.get_proposal_slot() else { return false };
        let is_in_flight = |entry: &u64| slot.ancestors.iter().any(|block| block.payload.0.contains(entry));
        let is_proposed = |entry: &u64| Some(*entry) != censored_entry && !is_in_flight(entry);
        let entries: Vec<_> = self.pending_entries.keys().copied().filter(is_proposed).collect();
        let position = slot.parent.position + entries.len() as u64;
        !entries.is_empty() && self.replica.propose(now, Entries(entries), position).is_ok()
    }

    pub fn validate_block(disk: &Disk, block: &Block<Entries>, ancestors: &[Arc<Block<Entries>>]) -> bool {
        let committed_size = ancestors.first().map_or(block.parent, |oldest| oldest.parent).position as usize;
        assert!(committed_size <= disk.log.len(), "the ancestors do not reach the committed blocks");
        let is_duplicate = |entry| {
            disk.log[..committed_size].contains(entry) || ancestors.iter().any(|block| block.payload.0.contains(entry))
        };
        block.position == block.parent.position + block.payload.0.len() as u64
            && !block.payload.0.iter().any(is_duplicate)
    }

    pub fn apply_block(&mut self, disk: &mut Disk, block: &Arc<Block<Entries>>) {
        assert!(disk.has_durable_block(block), "the block at position {} is not durable", block.position);
        self.append_entries(disk, block.parent.position as usize, &block.payload.0);
    }

    /// Appends the part of `entries`, which starts at `first_index`, that the log lacks.
    pub fn append_entries(&mut self, disk: &mut Disk, first_index: usize, entries: &[u64]) {
        assert!(first_index <= disk.log.len(), "gap between log size {} and index {first_index}", disk.log.len());
        for entry in entries.iter().skip(disk.log.len() - first_index) {
            assert!(self.logged_entries.insert(*entry), "entry {entry} is committed twice");
            self.pending_entries.remove(entry);
            disk.log.push(*entry);
        }
    }

    pub fn start_sync(&mut self, disk: &Disk, sync_id: SyncId) {
        self.sync_sizes.insert(sync_id, disk.records.len());
    }

    pub fn finish_sync(&mut self, now: Duration, disk: &mut Disk, sync_id: SyncId) {
        let Some(record_count) = self.sync_sizes.get(&sync_id) else { return };
        disk.synced_record_count = disk.synced_record_count.max(*record_count);
        self.sync_sizes.retain(|id, _| *id > sync_id);
        self.replica.handle_synced(now, sync_id);
    }

    /// Syncs the log, deletes the records before a durable snapshot, and starts the next snapshot.
    pub fn compact_records(&mut self, disk: &mut Disk) {
        match self.compaction.take() {
            None => {
                let start_index = disk.records.len();
                disk.records.extend(self.replica.create_snapshot());
                let position = self.replica.get_status().committed.position;
                self.compaction = Some(Compaction { start_index, end_index: disk.records.len(), position });
            }
            Some(compaction) if compaction.end_index <= disk.synced_record_count => {
                disk.synced_log_size = disk.synced_log_size.max(compaction.position as usize);
                disk.records.drain(..compaction.start_index);
                disk.synced_record_count -= compaction.start_index;
                self.sync_sizes.values_mut().for_each(|size| *size = size.saturating_sub(compaction.start_index));
            }
            unsynced => self.compaction = unsynced,
        }
    }
}
