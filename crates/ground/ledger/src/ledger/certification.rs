//! Signs checkpoints and turns the validators' shares into receipts.

use super::{Ledger, LedgerError};
use crate::{Effect, LedgerLog, Message, Share, SyncId, ValidatorMask};
use orbital_merkle::compute_root;
use orbital_protocol::{Hash, MissionTime, Receipt, ValidatorId, codec};
use std::{sync::Arc, time::Duration};

/// While no client waits, one receipt per interval is verified instead of one per block.
const IDLE_CERTIFICATION_INTERVAL: Duration = Duration::from_millis(10);
/// How long a share that no client waits for may wait for the next vote.
const MAX_SHARE_DELAY: Duration = Duration::from_millis(5);

impl<Log: LedgerLog, ReplyAddress> Ledger<Log, ReplyAddress> {
    pub(super) fn publish_share(&mut self, size: u64, root: Hash, waiting_validators: ValidatorMask) {
        let share = self.sign_checkpoint(size, root);
        self.handle_share(self.own_id, share);
        let own_id = self.own_id;
        for peer in (0..self.validator_count).map(ValidatorId::from_index).filter(|peer| *peer != own_id) {
            if waiting_validators.contains_validator(peer) {
                self.send_message(peer, Message::Share(share));
            } else {
                self.deferred_shares.push((peer, share));
                self.send_shares_at.get_or_insert(self.now + MAX_SHARE_DELAY);
            }
        }
    }

    fn sign_checkpoint(&self, size: u64, root: Hash) -> Share {
        assert!(size <= self.durable_size, "size {size} exceeds durable_size {}", self.durable_size);
        self.shares.sign_checkpoint(size, root)
    }

    /// A share that leaves together with a vote costs neither side a system call or a wake-up.
    pub(super) fn send_deferred_shares(&mut self) {
        self.send_shares_at = None;
        let shares = self.deferred_shares.drain(..);
        self.effects
            .extend(shares.map(|(recipient, share)| Effect::Send { recipient, message: Message::Share(share) }));
    }

    /// Signs the state that a restart or a transfer has reached without a commit.
    pub(super) fn sign_durable_checkpoint(&mut self) -> Result<(), LedgerError> {
        if self.durable_size > self.get_certified_size() {
            let root = compute_root(self.log.get_view(), self.durable_size)?;
            self.publish_share(self.durable_size, root, ValidatorMask::ALL);
            self.request_shares_at = Some(self.now);
        }
        Ok(())
    }

    pub(super) fn handle_share(&mut self, sender: ValidatorId, share: Share) {
        if let Some(transfer) = &mut self.transfer {
            transfer.record_share(sender, share);
        }
        if share.size > self.get_certified_size() {
            self.shares.insert_share(sender, share);
            self.has_new_shares = true;
            self.certify_at.get_or_insert(self.now + IDLE_CERTIFICATION_INTERVAL);
        }
    }

    pub(super) fn handle_share_request(&mut self, sender: ValidatorId, size: u64) {
        // A checkpoint that cannot be read is left unsigned.
        if (1..=self.durable_size).contains(&size)
            && let Some(root) = self.read_local_root(size)
        {
            self.send_message(sender, Message::Share(self.sign_checkpoint(size, root)));
        }
        if let Some(receipt) = self.receipt.as_deref().filter(|receipt| receipt.checkpoint.size >= size) {
            self.send_message(sender, Message::Receipt(receipt.clone()));
        }
    }

    pub(super) fn handle_receipt(&mut self, receipt: Receipt) {
        let size = receipt.checkpoint.size;
        if size > self.get_certified_size()
            && size <= self.get_size()
            && self.shares.verify_receipt(&receipt)
            && let Some(root) = self.read_local_root(size)
        {
            match root == receipt.checkpoint.root {
                true => self.adopt_receipt(receipt),
                false => self.effects.push_back(Effect::Conflict(receipt)),
            }
        }
    }

    /// Consensus never waits for an archive. A peer that is so far behind catches up to a newer checkpoint.
    pub(super) fn read_local_root(&self, size: u64) -> Option<Hash> {
        if self.log.is_archived(size) { None } else { compute_root(self.log.get_view(), size).ok() }
    }

    pub(super) fn certify_log(&mut self) {
        if self.is_due(self.send_shares_at) {
            self.send_deferred_shares();
        }
        if self.is_due(self.certify_at) || (self.has_new_shares && self.admission.needs_receipt()) {
            self.has_new_shares = false;
            self.certify_at = self.certify_at.filter(|deadline| *deadline > self.now);
            if let Some(receipt) = self.shares.assemble_receipt() {
                self.adopt_receipt(receipt);
            }
        }
        if let Some(receipt) = &self.receipt {
            self.admission.reply_certified(receipt);
        }
        let Some(share) = self.shares.get_newest_own_share() else {
            self.request_shares_at = None;
            self.certify_at = None;
            return;
        };
        let retry_at = self.now + self.replica.get_status().timeout;
        if self.is_due(self.request_shares_at) {
            self.effects.push_back(Effect::Broadcast(Message::ShareRequest { size: share.size }));
            self.request_shares_at = None;
        }
        self.request_shares_at.get_or_insert(retry_at);
    }

    fn adopt_receipt(&mut self, receipt: Receipt) {
        assert!(
            receipt.checkpoint.size > self.get_certified_size(),
            "{:?} does not advance the receipt",
            receipt.checkpoint
        );
        self.shares.remove_shares_up_to(receipt.checkpoint.size);
        while self.uncertified_times.pop_front_if(|(size, _)| *size <= receipt.checkpoint.size).is_some() {}
        self.request_shares_at = None;
        let sync_id = self.replica.persist_application_record(codec::encode(&receipt));
        self.unsynced_receipts.push_back((sync_id, Arc::new(receipt)));
        self.drain_replica();
    }

    /// Call it after the log has grown by entries that are no older than `min_time`.
    pub(super) fn record_uncertified_append(&mut self, min_time: MissionTime) {
        let replayed_size = self.replayed_receipt.as_ref().map_or(0, |receipt| receipt.checkpoint.size);
        if self.get_size() > self.get_certified_size().max(replayed_size) {
            self.uncertified_times.push_back((self.get_size(), min_time));
        }
    }

    pub(super) fn publish_synced_receipts(&mut self, synced_id: SyncId) {
        while let Some((_, receipt)) = self.unsynced_receipts.pop_front_if(|(sync_id, _)| *sync_id <= synced_id) {
            self.receipt = Some(receipt.clone());
            self.effects.push_back(Effect::Certified(receipt));
        }
    }

    pub(super) fn get_newest_receipt(&self) -> Option<&Receipt> {
        self.unsynced_receipts.back().map(|(_, receipt)| &**receipt).or(self.receipt.as_deref())
    }

    fn get_certified_size(&self) -> u64 {
        self.get_newest_receipt().map_or(0, |receipt| receipt.checkpoint.size)
    }
}
