//! The entries that a gateway keeps until it has verified that they are root-final.
//!
//! A receipt only ends the submission. An entry is submitted again after a restart, after any epoch closes, and when the
//! root has advanced for a day without it.
//!
//! The outbox also holds copies of other gateways' uplinks, until those gateways have logged them.

use crate::LogRequest;
use crate::log_attempts::{LogAttempts, rank_centers};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_command::courier::{Share, ShareUsage};
use orbital_protocol::*;
use orbital_relay::{NodeSetup, RecordName, Records, Write};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

const FORMAT_VERSION: u8 = 2;
/// A record of this version holds only the entries that are newer than [`RecordName::OutboxBase`].
const PARTIAL_FORMAT_VERSION: u8 = 3;
/// The record is written for each new entry, so beyond this size its entries move to the base.
const MAX_PARTIAL_BYTES: usize = 64 * 1024;
/// Identifies a request whose receipt changes nothing.
const UNTRACKED_ID: u64 = u64::MAX;
/// Uplinks and reports have separate capacities, so that no satellite can stop an uplink.
const MAX_DELIVERY_BYTES: usize = 4 << 20;
const MAX_REPORT_BYTES: usize = 16 << 20;
/// Per peer. Copies use neither capacity, so that no other gateway can stop an uplink or a report.
const MAX_COPY_COUNT: usize = 1024;
/// See [`Outbox::queue_deferred_entry`]. A large fleet anchors every 20 minutes at most.
const MAX_DEFERRAL_MS: u64 = 300_000;
/// An entry moves to the next center once the root has advanced for this long without it. Each attempt doubles it.
const FINALITY_TIMEOUT_MS: u64 = 24 * 3_600_000;
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 3;
/// A longer interval between two heads is an outage of the root or a step of the clock, and counts as this much.
const MAX_HEAD_INTERVAL_MS: u64 = 6 * 3_600_000;

#[derive(Clone, Default)]
enum Progress {
    #[default]
    Due,
    /// `has_epoch_closed`: the receipt that ends this submission may be of a closed epoch.
    Submitted { has_epoch_closed: bool, attempts: LogAttempts },
    /// `root_progress_ms` is that of the outbox when the receipt of `center` arrived.
    GroundFinal { center: NodeId, root_progress_ms: u64 },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct QueuedEntry {
    center: NodeId,
    entry: Arc<Entry>,
    share: Share,
    /// The centers at which the entry is proven root-final.
    #[borsh(skip)]
    final_centers: BTreeSet<NodeId>,
    #[borsh(skip)]
    progress: Progress,
    #[borsh(skip)]
    timeout_count: u32,
    /// That of the encoding.
    #[borsh(skip)]
    size: usize,
}

impl QueuedEntry {
    fn is_copy(&self) -> bool {
        matches!(self.share, Share::Uploader(_))
    }
}

/// The record of format version 2: the entries in order of arrival.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct OutboxRecord(Vec<QueuedEntry>);

/// The record of format version 1: the center, entry and due time by identifier, and the next identifier.
type OutboxRecordV1 = (BTreeMap<u64, (NodeId, Arc<Entry>, MissionTime)>, u64);

/// The bytes of this gateway's own entries, and the number of each peer's copies.
struct Usage {
    deliveries: ShareUsage,
    reports: ShareUsage,
    copy_counts: BTreeMap<Share, usize>,
}

impl Default for Usage {
    fn default() -> Self {
        let [deliveries, reports] =
            [MAX_DELIVERY_BYTES, MAX_REPORT_BYTES].map(|capacity| ShareUsage::new(capacity, []));
        Self { deliveries, reports, copy_counts: BTreeMap::new() }
    }
}

impl Usage {
    /// Adds `queued` if `is_present`, and removes it otherwise.
    fn update_entry(&mut self, queued: &QueuedEntry, is_present: bool) {
        let usage = match queued.share {
            Share::Uploader(_) => {
                let count = self.copy_counts.entry(queued.share).or_default();
                return *count = if is_present { *count + 1 } else { *count - 1 };
            }
            Share::Operator(..) => &mut self.deliveries,
            Share::Satellite(_) | Share::Superseded => &mut self.reports,
        };
        let apply_size = if is_present { ShareUsage::add_size } else { ShareUsage::subtract_size };
        apply_size(usage, queued.share, queued.size);
    }
}

#[derive(Default)]
pub struct Outbox {
    entries: BTreeMap<u64, QueuedEntry>,
    ids_by_hash: BTreeMap<Hash, u64>,
    /// The entries that are not [`Progress::GroundFinal`].
    unlogged_ids: BTreeSet<u64>,
    usage: Usage,
    next_id: u64,
    /// The entries below this identifier are in the base record.
    base_end_id: u64,
    /// The time for which the root has advanced since the start.
    root_progress_ms: u64,
    last_head_time: Option<MissionTime>,
    /// `None` after a change of `entries`.
    exhausted_shares: Option<BTreeSet<Share>>,
    has_due_entries: bool,
    /// The time of the last search for due attempts, and that of the next one.
    attempt_interval: Option<Range<MissionTime>>,
    has_additions: bool,
    /// A removal that is lost only causes a duplicate entry, so it is written lazily.
    has_removals: bool,
}

impl Outbox {
    /// Returns the outbox, and whether it is known to hold every report that is not root-final.
    pub fn from_records(records: &mut Records) -> (Self, bool) {
        let mut outbox = Self::default();
        let base: Option<OutboxRecord> = records.take_record(RecordName::OutboxBase);
        let Some(version @ (FORMAT_VERSION | PARTIAL_FORMAT_VERSION)) = records.get_version(RecordName::Outbox) else {
            let (entries, _): OutboxRecordV1 = records.take_record(RecordName::Outbox).unwrap_or_default();
            entries.into_values().for_each(|(center, entry, _)| outbox.queue_entry(center, entry, Share::Superseded));
            return (outbox, false);
        };
        let base = if version == FORMAT_VERSION { Some(OutboxRecord(Vec::new())) } else { base };
        let parts = [base, records.take_versioned_record(RecordName::Outbox, version)];
        let is_complete = parts.iter().all(Option::is_some);
        for queued in parts.into_iter().flatten().flat_map(|record| record.0) {
            outbox.queue_entry(queued.center, queued.entry, queued.share);
        }
        outbox.has_additions = false;
        (outbox, is_complete)
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    /// Counts the entries that have no receipt.
    pub fn count_unlogged_entries(&self) -> usize {
        self.unlogged_ids.len()
    }

    /// Lists the commands that those entries name.
    pub fn list_unlogged_commands(&self) -> BTreeSet<CommandId> {
        self.unlogged_ids.iter().flat_map(|id| self.entries[id].entry.list_command_ids()).collect()
    }

    pub fn get_exhausted_shares(&mut self) -> &BTreeSet<Share> {
        self.exhausted_shares.get_or_insert_with(|| {
            [&self.usage.deliveries, &self.usage.reports]
                .into_iter()
                .flat_map(ShareUsage::list_exhausted_shares)
                .collect()
        })
    }

    /// Queues `entry` for the ledger of `center`, unless it is queued already.
    pub fn queue_entry(&mut self, center: NodeId, entry: Arc<Entry>, share: Share) {
        let hash = hash_entry(&entry);
        if self.ids_by_hash.contains_key(&hash) {
            return;
        }
        let (final_centers, progress, timeout_count) = Default::default();
        let size = codec::get_encoded_size(&(center, &entry, share));
        let queued = QueuedEntry { center, entry, share, final_centers, progress, timeout_count, size };
        self.usage.update_entry(&queued, true);
        self.entries.insert(self.next_id, queued);
        self.unlogged_ids.insert(self.next_id);
        self.ids_by_hash.insert(hash, self.next_id);
        self.next_id += 1;
        self.has_additions = true;
        self.has_due_entries = true;
        self.exhausted_shares = None;
    }

    /// Like [`Self::queue_entry`], but `entry` waits for up to [`MAX_DEFERRAL_MS`] to share the submission of another.
    pub fn queue_deferred_entry(&mut self, now: MissionTime, center: NodeId, entry: Arc<Entry>, share: Share) {
        let had_due_entries = self.has_due_entries;
        self.queue_entry(center, entry, share);
        self.has_due_entries = had_due_entries;
        let interval = self.attempt_interval.get_or_insert(now..MissionTime::MAX);
        interval.end = interval.end.min(now.add_ms(MAX_DEFERRAL_MS));
    }

    /// Queues the copy of an entry that the gateway `peer` is about to log at `center`.
    pub fn queue_copy(&mut self, peer: NodeId, center: NodeId, delivery: Delivery) {
        let share = get_copy_share(peer);
        if self.usage.copy_counts.get(&share) >= Some(&MAX_COPY_COUNT) {
            return tracing::debug!(%peer, "dropped the copy of an uplink above the limit of {MAX_COPY_COUNT}");
        }
        self.queue_entry(center, Arc::new(Entry::Delivery(Box::new(delivery))), share);
    }

    /// Only the sender of a copy can withdraw it.
    pub fn remove_copy(&mut self, peer: NodeId, delivery: Delivery) {
        if let Some(&id) = self.ids_by_hash.get(&hash_entry(&Entry::Delivery(Box::new(delivery))))
            && self.entries[&id].share == get_copy_share(peer)
        {
            self.remove_entry(id);
        }
    }

    pub fn get_own_delivery(&self, id: u64) -> Option<&Delivery> {
        match &*self.entries.get(&id).filter(|queued| !queued.is_copy())?.entry {
            Entry::Delivery(delivery) => Some(delivery),
            _ => None,
        }
    }

    pub fn record_failure(&mut self, id: u64, center: NodeId) {
        if let Some(QueuedEntry { progress: Progress::Submitted { attempts, .. }, .. }) = self.entries.get_mut(&id) {
            attempts.record_failure(center);
            self.has_due_entries = true;
        }
    }

    pub fn record_receipt(&mut self, id: u64, center: NodeId) {
        let Some(queued) = self.entries.get_mut(&id) else { return };
        match queued.progress {
            // The next head supersedes this one.
            _ if matches!(*queued.entry, Entry::ChainHead(_)) => self.remove_entry(id),
            Progress::Submitted { has_epoch_closed: true, .. } => {
                queued.progress = Progress::Due;
                self.has_due_entries = true;
            }
            _ => {
                queued.progress = Progress::GroundFinal { center, root_progress_ms: self.root_progress_ms };
                self.unlogged_ids.remove(&id);
            }
        }
    }

    pub fn needs_proof(&self, entry: &Entry, center: NodeId) -> bool {
        let queued = self.ids_by_hash.get(&hash_entry(entry)).and_then(|id| self.entries.get(id));
        queued.is_some_and(|queued| !queued.final_centers.contains(&center))
    }

    /// Records a verified proof that `entry` is root-final at `center`. The entry leaves if that is the center that it was
    /// queued for or `own_center`, or if it is root-final at two others, since one other center could withhold it. If its
    /// only receipt is of that one center, it is due again.
    pub fn record_finality(&mut self, entry: &Entry, center: NodeId, own_center: NodeId) {
        let Some(&id) = self.ids_by_hash.get(&hash_entry(entry)) else { return };
        let queued = self.entries.get_mut(&id).expect("ids_by_hash names only queued entries");
        queued.final_centers.insert(center);
        if center == queued.center || center == own_center || queued.final_centers.len() >= 2 {
            self.remove_entry(id);
        } else if matches!(queued.progress, Progress::GroundFinal { center: receipt_center, .. } if receipt_center == center)
        {
            queued.progress = Progress::Due;
            self.unlogged_ids.insert(id);
            self.has_due_entries = true;
        }
    }

    /// Call it for each new root head. `has_epoch_closed`: the head orphans the unanchored entries of some log.
    pub fn handle_head(&mut self, now: MissionTime, has_epoch_closed: bool) {
        let interval_ms = self.last_head_time.replace(now).map_or(0, |last_time| now.get_ms_since(last_time));
        self.root_progress_ms += interval_ms.min(MAX_HEAD_INTERVAL_MS);
        // The head may also have opened a log.
        self.has_due_entries = true;
        for (id, queued) in &mut self.entries {
            match &mut queued.progress {
                Progress::Due => {}
                Progress::Submitted { has_epoch_closed: is_affected, .. } => *is_affected |= has_epoch_closed,
                Progress::GroundFinal { root_progress_ms, .. } => {
                    let timeout_ms = FINALITY_TIMEOUT_MS << queued.timeout_count.min(MAX_TIMEOUT_DOUBLING_COUNT);
                    let has_timed_out = self.root_progress_ms - *root_progress_ms >= timeout_ms;
                    queued.timeout_count += u32::from(has_timed_out);
                    if has_timed_out || has_epoch_closed {
                        queued.progress = Progress::Due;
                        self.unlogged_ids.insert(*id);
                    }
                }
            }
        }
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        Some(self.attempt_interval.as_ref()?.end)
    }

    /// Returns the submissions that are due. After each finality timeout, an entry prefers the next center of the registry.
    pub fn take_requests(&mut self, now: MissionTime, setup: &NodeSetup, root: &RootState) -> Vec<LogRequest> {
        let mut requests = Vec::new();
        let has_timed_out = self.attempt_interval.as_ref().is_some_and(|interval| !interval.contains(&now));
        if !self.has_due_entries && !has_timed_out {
            return requests;
        }
        let mut deadlines = Vec::new();
        for &id in &self.unlogged_ids {
            let queued = self.entries.get_mut(&id).expect("unlogged_ids names only queued entries");
            if matches!(queued.progress, Progress::Due) {
                let attempts = if queued.is_copy() { LogAttempts::create_delayed(now) } else { LogAttempts::default() };
                queued.progress = Progress::Submitted { has_epoch_closed: false, attempts };
                if let Some(center) = find_backed_up_center(&root.registry, queued) {
                    requests.push(LogRequest { id: UNTRACKED_ID, center, entry: (*queued.entry).clone() });
                }
            }
            let Progress::Submitted { attempts, .. } = &mut queued.progress else { continue };
            let position = root.registry.centers.range(..queued.center).count() + queued.timeout_count as usize;
            let preferred_center =
                *root.registry.centers.keys().cycle().nth(position).expect("a registry has a center");
            let mut centers = rank_centers(root, setup, preferred_center);
            centers.retain(|center| !queued.final_centers.contains(center));
            if let Some(center) = attempts.poll_center(now, &centers, setup.clock_speed) {
                requests.push(LogRequest { id, center, entry: (*queued.entry).clone() });
            }
            deadlines.extend(attempts.get_deadline(&centers, setup.clock_speed));
        }
        self.has_due_entries = false;
        self.attempt_interval = deadlines.into_iter().min().map(|deadline| now..deadline);
        requests
    }

    /// Returns the writes that are due, in their order. Release a96668e5 reads no base, so format 3 has none.
    pub fn take_writes(&mut self, format: FleetFormat) -> Vec<Write> {
        let is_due = self.has_additions || (self.has_removals && self.entries.is_empty());
        if !is_due {
            return Vec::new();
        }
        self.has_additions = false;
        self.has_removals = false;
        let copy_entries =
            |first_id: u64| OutboxRecord(self.entries.range(first_id..).map(|(_, queued)| queued.clone()).collect());
        let needs_base = self.entries.first_key_value().is_some_and(|(id, _)| *id < self.base_end_id);
        let partial_bytes: usize = self.entries.range(self.base_end_id..).map(|(_, queued)| queued.size).sum();
        if format < FleetFormat::V4 || partial_bytes <= MAX_PARTIAL_BYTES {
            let version = if needs_base { PARTIAL_FORMAT_VERSION } else { FORMAT_VERSION };
            return vec![Write::with_version(RecordName::Outbox, version, copy_entries(self.base_end_id))];
        }
        self.base_end_id = self.next_id;
        vec![
            Write::new(RecordName::OutboxBase, copy_entries(0)),
            Write::with_version(RecordName::Outbox, PARTIAL_FORMAT_VERSION, OutboxRecord(Vec::new())),
        ]
    }

    fn remove_entry(&mut self, id: u64) {
        if let Some(queued) = self.entries.remove(&id) {
            self.ids_by_hash.remove(&hash_entry(&queued.entry));
            self.unlogged_ids.remove(&id);
            self.usage.update_entry(&queued, false);
            self.has_removals = true;
            self.exhausted_shares = None;
        }
    }
}

/// With a WAN, the gateway that follows a command's center in the registry also submits the outcome there, so that the
/// center's clients see it even if its own gateway is down or compromised.
fn find_backed_up_center(registry: &Registry, queued: &QueuedEntry) -> Option<NodeId> {
    let mut centers = registry.list_active_centers();
    let center = centers.clone().rfind(|other| *other < queued.center).or(centers.next_back())?;
    let has_outcome = queued.entry.list_outcomes().iter().any(|outcome| outcome.center == center);
    (registry.parameters.has_wan && has_outcome && center != queued.center).then_some(center)
}

fn get_copy_share(peer: NodeId) -> Share {
    Share::Uploader(PrincipalId::from_gateway(peer))
}

fn hash_entry(entry: &Entry) -> Hash {
    codec::hash_value("orbital/1/outbox-entry", entry)
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_command::courier::Priority;

    const CENTERS: [NodeId; 3] = [NodeId(1001), NodeId(1002), NodeId(1003)];

    fn create_entry(number: u32, size: usize) -> Arc<Entry> {
        Arc::new(Entry::OperatorAction { bytes: number.to_le_bytes().repeat(size / 4) })
    }

    #[test]
    fn migrate_record_of_version_1_to_known_bytes() {
        let entry = [2, 4, 0, 0, 0, 9, 0, 0, 0];
        let version_1 = [&[1, 1, 0, 0, 0][..], &[5; 8], &[0xe9, 3], &entry, &[6; 8], &[7; 8]].concat();
        let version_2 = [&[2, 1, 0, 0, 0][..], &[0xe9, 3], &entry, &[2]].concat();
        let open_outbox = |bytes: Vec<u8>| Outbox::from_records(&mut Records([(RecordName::Outbox, bytes)].into()));
        let (mut outbox, is_complete) = open_outbox(version_1);
        assert_eq!(
            (outbox.take_writes(FleetFormat::V4).remove(0).value.unwrap().encode_value(), is_complete),
            (version_2.clone(), false)
        );
        let (outbox, is_complete) = open_outbox(version_2);
        assert!(is_complete && outbox.needs_proof(&create_entry(9, 4), CENTERS[0]));
    }

    #[test]
    fn write_little_per_entry_and_restore_all_entries_after_an_interruption_at_any_write() {
        let mut outbox = Outbox::default();
        let mut disk = BTreeMap::new();
        let mut written_bytes = 0;
        for number in 0..200 {
            outbox.queue_entry(CENTERS[0], create_entry(number, 4096), Share::Superseded);
            let writes = outbox.take_writes(FleetFormat::V4);
            let write_count = writes.len();
            for (index, write) in writes.into_iter().enumerate() {
                written_bytes += write.value.as_ref().unwrap().encode_value().len();
                orbital_relay::apply_writes(&mut disk, [write]);
                let (restored, is_complete) = Outbox::from_records(&mut Records::from(&disk));
                let min_count = number as usize + usize::from(index + 1 == write_count);
                assert!(is_complete && restored.get_entry_count() >= min_count, "entry {number}, write {index}");
            }
        }
        assert!(written_bytes < 200 * MAX_PARTIAL_BYTES, "{written_bytes}");
        disk.remove(&RecordName::OutboxBase);
        assert!(!Outbox::from_records(&mut Records::from(&disk)).1);
    }

    #[test]
    fn list_command_of_uplink_until_its_receipt() {
        let mut outbox = Outbox::default();
        let event = DeliveryEvent::Uplinked { satellite: NodeId(3) };
        let delivery = Delivery { command: Hash([1; 32]), event, time: MissionTime(1) };
        outbox.queue_entry(CENTERS[0], Arc::new(Entry::Delivery(Box::new(delivery))), Share::Superseded);
        assert_eq!(outbox.list_unlogged_commands(), [Hash([1; 32])].into());
        outbox.record_receipt(0, CENTERS[0]);
        assert!(outbox.list_unlogged_commands().is_empty());
    }

    #[test]
    fn keep_entry_that_is_root_final_at_only_one_other_center() {
        let mut outbox = Outbox::default();
        let entry = create_entry(0, 4);
        outbox.queue_entry(CENTERS[0], entry.clone(), Share::Superseded);
        outbox.record_receipt(0, CENTERS[0]);
        for (center, expected_count) in [(CENTERS[1], 1), (CENTERS[1], 1), (CENTERS[2], 0)] {
            outbox.record_finality(&entry, center, CENTERS[0]);
            assert_eq!(outbox.get_entry_count(), expected_count);
        }
    }

    #[test]
    fn submit_entry_again_that_is_logged_at_only_one_other_center() {
        for (receipt_center, is_due) in [(CENTERS[0], false), (CENTERS[1], true)] {
            let mut outbox = Outbox::default();
            let entry = create_entry(0, 4);
            outbox.queue_entry(CENTERS[0], entry.clone(), Share::Superseded);
            outbox.record_receipt(0, receipt_center);
            outbox.record_finality(&entry, CENTERS[1], CENTERS[0]);
            assert_eq!(matches!(outbox.entries[&0].progress, Progress::Due), is_due);
        }
    }

    #[test]
    fn submit_deferred_entries_with_the_next_due_one_or_at_the_first_deadline() {
        let keys = orbital_fixtures::TestFleet::create_stand_in(&FleetSpec::new(4, 3));
        let signer = keys.create_signer(KeyOwner::Gateway(CENTERS[0]));
        let genesis = Arc::new(keys.genesis.clone());
        let setup = NodeSetup::new(CENTERS[0], genesis, keys.context.scheme.clone(), signer, Arc::default(), [0; 32]);
        let root = keys.genesis.create_snapshot().state;
        for (has_due_entry, time_ms, expected_count) in [(false, MAX_DEFERRAL_MS, 2), (true, 2000, 3)] {
            let mut outbox = Outbox::default();
            for (number, now) in [(0, MissionTime(0)), (1, MissionTime(1000))] {
                outbox.queue_deferred_entry(now, CENTERS[0], create_entry(number, 4), Share::Superseded);
                assert_eq!(outbox.take_requests(now, &setup, &root), []);
                assert_eq!(outbox.take_writes(FleetFormat::V4).len(), 1, "a deferred entry is durable at once");
            }
            assert_eq!(outbox.get_deadline(), Some(MissionTime(MAX_DEFERRAL_MS)));
            if has_due_entry {
                outbox.queue_entry(CENTERS[0], create_entry(2, 4), Share::Superseded);
            }
            assert_eq!(outbox.take_requests(MissionTime(time_ms), &setup, &root).len(), expected_count);
        }
    }

    #[test]
    fn bound_copies_per_peer_and_let_only_their_sender_withdraw_them() {
        let command = codec::decode(&[0; 32]).unwrap();
        let create_delivery = |time| Delivery { command, event: DeliveryEvent::Expired, time: MissionTime(time) };
        let mut outbox = Outbox::default();
        (0..2000).for_each(|time| outbox.queue_copy(CENTERS[1], CENTERS[0], create_delivery(time)));
        outbox.queue_copy(CENTERS[2], CENTERS[0], create_delivery(2000));
        for (peer, expected_count) in [(CENTERS[1], MAX_COPY_COUNT + 1), (CENTERS[2], MAX_COPY_COUNT)] {
            outbox.remove_copy(peer, create_delivery(2000));
            assert_eq!(outbox.get_entry_count(), expected_count);
        }
    }

    #[test]
    fn exhaust_only_the_share_of_the_satellite_that_floods() {
        let mut outbox = Outbox::default();
        let flooding = Share::Satellite(NodeId(1));
        outbox.queue_entry(CENTERS[0], create_entry(0, 100_000), Share::Satellite(NodeId(2)));
        outbox.queue_entry(CENTERS[0], create_entry(1, 100_000), Share::Operator(PrincipalId(1), Priority::Routine));
        let mut entry_count = 0;
        while outbox.get_exhausted_shares().is_empty() {
            outbox.queue_entry(CENTERS[0], create_entry(entry_count, 8192), flooding);
            entry_count += 1;
            assert!(entry_count as usize * 8192 <= MAX_REPORT_BYTES / 2);
        }
        assert_eq!(*outbox.get_exhausted_shares(), [flooding].into());
        outbox.record_finality(&create_entry(0, 8192), CENTERS[0], CENTERS[0]);
        assert!(outbox.get_exhausted_shares().is_empty());
    }
}
