//! Receipts and reads: P1, P3, P4, and the ground's half of P5.

use super::Observer;
use super::commands::OrderReceipt;
use crate::{Distribution, Promise, Subject};
use orbital_protocol::{Entry, EntryProof, EntryStatus, Hash, Leaf, LogId, MissionTime, NodeId};
use std::fmt;

/// Identifies an entry also on a forked log, where one index can hold several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryKey {
    pub log: LogId,
    pub index: u64,
    pub leaf_hash: Hash,
}

impl EntryKey {
    fn get_first(log: LogId, index: u64) -> Self {
        Self { log, index, leaf_hash: Hash([0; 32]) }
    }

    fn get_last(log: LogId, index: u64) -> Self {
        Self { log, index, leaf_hash: Hash([0xff; 32]) }
    }
}

impl fmt::Display for EntryKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "entry {} of {} (leaf hash {:?})", self.index, self.log, self.leaf_hash)
    }
}

#[derive(Clone)]
pub(super) struct TrackedEntry {
    subject: Subject,
    pub status: EntryStatus,
    pub root_final_time: Option<MissionTime>,
}

impl Observer {
    /// Records that a client holds a verified receipt for `leaf` at `index`, and follows that entry from now on.
    pub fn observe_receipt(
        &mut self,
        now: MissionTime,
        subject: Subject,
        log: LogId,
        index: u64,
        leaf: &Leaf,
    ) -> EntryKey {
        let key = EntryKey { log, index, leaf_hash: leaf.compute_hash() };
        if self.entries.contains_key(&key) {
            return key;
        }
        let client_order = (leaf.sequence, leaf.position);
        let same_index = self.entries.range(EntryKey::get_first(log, index)..=EntryKey::get_last(log, index));
        // Until the first violation a client's entries are in order, so only the two adjacent ones can contradict this one.
        let orders = self.client_orders.entry((log, leaf.client)).or_default();
        let previous = orders.range(..key).next_back().filter(|(_, order)| **order >= client_order);
        let next = orders.range(key..).next().filter(|(_, order)| **order <= client_order);
        let contradicting =
            same_index.map(|(other, _)| other).chain(previous.or(next).map(|(other, _)| other)).next().copied();
        orders.insert(key, client_order);
        if let Some(other) = contradicting.filter(|_| !self.has_log_forked(log, now)) {
            self.record_violation(now, Promise::P1, format!("{key} replaces, repeats or overtakes {other}"));
        }
        let entry = TrackedEntry { subject, status: EntryStatus::GroundFinal, root_final_time: None };
        self.entries.insert(key, entry);
        self.unsettled_entries.insert(key);
        if let Entry::Command(command) = &leaf.entry {
            let receipt = OrderReceipt { time: now, ledger_time: leaf.time, log, command: (**command).clone() };
            let receipts = &mut self.register_command(command).receipts;
            receipts.reserve_exact(1);
            receipts.push(receipt);
            if let Subject::Command(command_index) = subject {
                self.commands[command_index].id = Some(command.order.compute_id());
                self.commands[command_index].entries.push(key);
            }
        }
        key
    }

    /// Lists the followed entries of `center` that are neither root-final nor orphaned: those to read again.
    pub fn list_unsettled_entries(&self, center: NodeId) -> Vec<EntryKey> {
        let first = EntryKey::get_first(LogId { center, epoch: 0 }, 0);
        self.unsettled_entries.range(first..).take_while(|key| key.log.center == center).copied().collect()
    }

    /// Lists every followed entry, for a last read of each at the end of the run.
    pub fn list_entries(&self) -> Vec<EntryKey> {
        self.entries.keys().copied().collect()
    }

    /// Checks the proof that a client was shown for a followed entry, and returns its status if it is valid.
    pub fn observe_read(&mut self, now: MissionTime, key: EntryKey, proof: &EntryProof) -> Option<EntryStatus> {
        let verified = match proof.verify(&self.verifier) {
            Ok(verified) if (verified.log, verified.index) == (key.log, key.index) => verified,
            result => {
                let reason = result.map_or_else(|error| error.to_string(), |_| "it is for another index".to_owned());
                self.record_violation(now, Promise::P4, format!("the proof of {key} is invalid: {reason}"));
                return None;
            }
        };
        self.check_record_proof(now, &proof.root_record);
        if verified.leaf.compute_hash() != key.leaf_hash {
            self.observe_missing_entry(now, key);
            return None;
        }
        self.check_status(now, key, verified.status);
        let entry = self.entries.get_mut(&key)?;
        if self.unsettled_entries.contains(&key) {
            entry.status = verified.status;
            entry.root_final_time = (verified.status == EntryStatus::RootFinal).then_some(now);
        }
        if matches!(verified.status, EntryStatus::RootFinal | EntryStatus::Orphaned) {
            self.unsettled_entries.remove(&key);
        }
        Some(verified.status)
    }

    fn check_status(&mut self, now: MissionTime, key: EntryKey, status: EntryStatus) {
        use EntryStatus::{Contested, GroundFinal, Orphaned, RootFinal};
        if matches!(status, Contested | Orphaned) && !self.has_log_forked(key.log, now) {
            self.record_violation(now, Promise::P1, format!("{key} reads as {status}, but its center did not fork"));
        }
        let contradicts_read = |(other, entry): &(&EntryKey, &TrackedEntry)| match (entry.status, status) {
            (RootFinal, GroundFinal | RootFinal) => **other != key,
            (RootFinal, Orphaned) | (Orphaned, GroundFinal | RootFinal) => **other == key,
            _ => false,
        };
        let same_index = EntryKey::get_first(key.log, key.index)..=EntryKey::get_last(key.log, key.index);
        if let Some((other, entry)) = self.entries.range(same_index).find(contradicts_read) {
            let description = format!("{key} reads as {status} after {other} read as {}", entry.status);
            self.record_violation(now, Promise::P3, description);
        }
    }

    /// Returns whether a read has proven the entry root-final.
    pub fn has_root_final_proof(&self, key: EntryKey) -> bool {
        self.entries.get(&key).is_some_and(|entry| entry.root_final_time.is_some())
    }

    /// Records that an honest validator that must hold a followed entry has no answer for it, or another leaf.
    pub fn observe_missing_entry(&mut self, now: MissionTime, key: EntryKey) {
        let promise = if self.has_log_forked(key.log, now) { Promise::P3 } else { Promise::P1 };
        self.record_violation(now, promise, format!("{key} had a receipt and is no longer readable"));
    }

    /// Records that a center with a quorum of honest validators did not acknowledge a valid submission.
    pub fn observe_stalled_center(&mut self, now: MissionTime, center: NodeId) {
        self.record_violation(now, Promise::P5, format!("center {center} has a quorum and accepts no entries"));
    }

    /// Returns the waits of the samples and the number that never became root-final.
    pub(super) fn compute_sample_waits(&self) -> (Distribution, usize) {
        let final_times: std::collections::BTreeMap<_, _> =
            self.entries.iter().map(|(key, entry)| ((entry.subject, key.log.center), entry.root_final_time)).collect();
        let mut never_final_count = 0;
        let submissions = self.scenario.list_submissions().into_iter();
        let waits_s =
            submissions.filter(|submission| matches!(submission.subject, Subject::Sample { .. })).map(|sample| {
                let final_time = final_times.get(&(sample.subject, sample.center)).copied().flatten();
                never_final_count += usize::from(final_time.is_none());
                final_time.unwrap_or(self.scenario.duration).get_ms_since(sample.time) as f64 / 1e3
            });
        (waits_s.collect(), never_final_count)
    }
}
