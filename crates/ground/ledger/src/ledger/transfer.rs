//! Lets the log catch up when the peers no longer hold the blocks that this validator lacks.
//!
//! The target is the log size of a commit certificate. Its root is trusted once more validators than can be faulty
//! have signed it: a receipt would need a full quorum besides this validator. The driver fetches the records with an
//! [`orbital_transfer::Replicator`].

use super::Ledger;
use crate::{AppendedBatch, Effect, LedgerLog, Message, Share, committed_tree::read_frontier};
use orbital_bft::Certificate;
use orbital_protocol::{Checkpoint, Hash, ValidatorId, codec};
use orbital_transfer::{LogRecord, LogSnapshot};
use std::{collections::BTreeMap, time::Duration};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A sync starts at half of this, and the transfer pauses at all of it. Other writers on the disk wait for each sync.
const MAX_UNSYNCED_BYTES: usize = 8 << 20;

pub(super) struct Transfer {
    certificate: Certificate,
    /// `None` until enough validators have signed it.
    target_root: Option<Hash>,
    /// Each peer's unverified share for the target size.
    shares: BTreeMap<ValidatorId, Share>,
    request_shares_at: Option<Duration>,
    /// When the transfer started or last appended records.
    progress_at: Duration,
    /// The appended bytes that are not durable yet.
    unsynced_bytes: usize,
    /// The log size and `unsynced_bytes` at the time of the unfinished sync request.
    syncing: Option<(u64, usize)>,
}

impl Transfer {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.request_shares_at
    }

    pub fn record_share(&mut self, sender: ValidatorId, share: Share) {
        if share.size == self.get_target_size() {
            self.shares.insert(sender, share);
        }
    }

    fn get_target_size(&self) -> u64 {
        self.certificate.vote.block.position
    }
}

impl<Log: LedgerLog, ReplyAddress> Ledger<Log, ReplyAddress> {
    /// Returns the tree toward which [`Self::handle_records`] needs records now. Call it after draining the effects.
    pub fn get_catch_up_target(&self) -> Option<Checkpoint> {
        let transfer = self.transfer.as_ref().filter(|transfer| transfer.unsynced_bytes < MAX_UNSYNCED_BYTES)?;
        let target = Checkpoint { log: self.log_id, size: transfer.get_target_size(), root: transfer.target_root? };
        (self.get_size() < target.size).then_some(target)
    }

    /// Takes records that are verified to extend a prefix of the log toward a [`Self::get_catch_up_target`].
    pub fn handle_records(&mut self, records: &[LogRecord]) {
        let end_index = records.last().map_or(0, |record| record.get_indexes().end);
        let Some(transfer) = self.transfer.as_mut().filter(|transfer| end_index <= transfer.get_target_size()) else {
            return;
        };
        let min_time = self.log.get_last_time();
        let appended = match self.log.append_records(records) {
            Ok(Some(appended)) => appended,
            // A block was committed during the fetch.
            Ok(None) => return,
            Err(error) => return self.record_failure(Err(error.into())),
        };
        transfer.progress_at = self.now;
        transfer.unsynced_bytes += codec::get_encoded_size(&records);
        self.record_uncertified_append(min_time);
        self.finish_fetched_append(appended);
    }

    /// Takes a verified snapshot. Returns whether the log now continues after it.
    pub fn handle_snapshot(&mut self, snapshot: &LogSnapshot) -> bool {
        let Some(transfer) = self.transfer.as_mut().filter(|transfer| snapshot.tree.size < transfer.get_target_size())
        else {
            return false;
        };
        let Some(appended) = self.log.install_snapshot(snapshot) else { return false };
        transfer.progress_at = self.now;
        self.finish_fetched_append(appended);
        true
    }

    fn finish_fetched_append(&mut self, appended: AppendedBatch) {
        for client in self.mempool.list_clients().chain(self.admission.list_clients()).collect::<Vec<_>>() {
            let next_sequence = self.log.get_next_sequence(client);
            self.mempool.remove_committed(self.now, client, next_sequence);
            self.admission.mark_sequences_used(client, next_sequence, appended.size);
            self.reject_displaced(client, next_sequence, self.log.get_last_stream(client));
        }
        self.announce_append(appended);
    }

    /// Reports that the first `size` entries of the entry log are durable. The driver may call it at any time.
    pub fn handle_log_synced(&mut self, size: u64) {
        self.has_new_input = true;
        self.durable_size = self.durable_size.max(size);
        let Some(transfer) = &mut self.transfer else { return };
        if let Some((_, byte_count)) = transfer.syncing.take_if(|(requested_size, _)| *requested_size <= size) {
            transfer.unsynced_bytes -= byte_count;
        }
    }

    pub(super) fn start_transfer(&mut self, certificate: Certificate) {
        // A stalled transfer may aim at a size that too few live validators hold. The core then names a lower one.
        let is_stalled = |transfer: &mut Transfer| {
            self.now >= transfer.progress_at + STALL_TIMEOUT
                && transfer.syncing.is_none()
                && transfer.certificate != certificate
        };
        let unsynced_bytes = self.transfer.take_if(is_stalled).map_or(0, |transfer| transfer.unsynced_bytes);
        if self.transfer.is_none() {
            let shares = BTreeMap::new();
            let request_shares_at = Some(self.now);
            let progress_at = self.now;
            self.transfer = Some(Transfer {
                certificate,
                target_root: None,
                shares,
                request_shares_at,
                progress_at,
                unsynced_bytes,
                syncing: None,
            });
            self.has_new_input = true;
        }
    }

    pub(super) fn advance_transfer(&mut self) {
        let Some(mut transfer) = self.transfer.take() else { return };
        let first_index = self.get_size();
        let target_size = transfer.get_target_size();
        let committed = self.replica.get_status().committed;
        let target = transfer.certificate.vote.block;
        // Every block adds entries, so such a target is on another branch. A jump to it would append that branch's
        // blocks to this one. The validator keeps running, so that a conflicting receipt can still reach it.
        if target.height > committed.height && target.position <= committed.position {
            return;
        }
        if transfer.target_root.is_none() {
            transfer.target_root = self.shares.find_attested_root(&mut transfer.shares);
        }
        let is_committed = target.height <= committed.height;
        if self.durable_size >= target_size && (is_committed || transfer.target_root.is_some()) {
            if !is_committed {
                // A log that is ahead of its write-ahead log may have reached `target_size` on another branch.
                let Some(frontier) = read_frontier(&self.log, target_size) else { return };
                if frontier.compute_root().ok() != transfer.target_root {
                    return;
                }
                self.committed_tree.insert_frontier(frontier);
                let record = self.committed_tree.encode_frontier(&self.log, target_size);
                self.replica.persist_application_record(record.expect("the frontier was inserted"));
            }
            self.replica.handle_caught_up(self.now, transfer.certificate);
            let result = self.sign_durable_checkpoint();
            self.record_failure(result);
            self.has_new_input = true;
            return self.drain_replica();
        }
        if transfer.syncing.is_none()
            && self.durable_size < target_size
            && (first_index >= target_size || transfer.unsynced_bytes >= MAX_UNSYNCED_BYTES / 2)
        {
            transfer.syncing = Some((first_index, transfer.unsynced_bytes));
            self.effects.push_back(Effect::SyncLog);
        }
        if transfer.target_root.is_some() {
            transfer.request_shares_at = None;
        } else if self.is_due(transfer.request_shares_at) {
            transfer.request_shares_at = Some(self.now + RETRY_INTERVAL);
            self.effects.push_back(Effect::Broadcast(Message::ShareRequest { size: target_size }));
        }
        self.transfer = Some(transfer);
    }
}
