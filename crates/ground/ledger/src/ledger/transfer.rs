//! Runs the transfer that [`crate::catch_up`] describes.

use super::{Ledger, LedgerError};
use crate::{
    Effect, LedgerLog, Message,
    catch_up::{DeferredChunk, Transfer},
};
use orbital_bft::Certificate;
use orbital_protocol::{Checkpoint, ValidatorId, codec};
use orbital_transfer::{ChunkRequest, CopyTally, CopyVerdict, RecordChunk};
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A sync starts at half of this, and the transfer pauses at all of it. Other writers on the disk wait for each sync.
const MAX_UNSYNCED_BYTES: usize = 8 << 20;
/// Any positive delay lets the driver write its sockets first.
const APPEND_DELAY: Duration = Duration::from_micros(1);

impl<Log: LedgerLog, Ticket> Ledger<Log, Ticket> {
    /// Reports that the first `size` entries of the entry log are durable. The driver may call it at any time.
    pub fn handle_log_synced(&mut self, size: u64) {
        self.has_new_input = true;
        self.durable_size = self.durable_size.max(size);
        if let Some(transfer) = &mut self.transfer {
            transfer.finish_sync(size);
        }
    }

    pub(super) fn start_transfer(&mut self, certificate: Certificate, peer: ValidatorId) {
        // A stalled transfer may aim at a size that too few live validators hold. The core then names a lower one.
        let is_stalled = |transfer: &mut Transfer| {
            self.now >= transfer.progress_at + STALL_TIMEOUT
                && transfer.syncing.is_none()
                && transfer.certificate != certificate
        };
        let unsynced_bytes = self.transfer.take_if(is_stalled).map_or(0, |transfer| transfer.unsynced_bytes);
        if self.transfer.is_none() {
            // The leader is the busiest validator.
            let source = if self.get_status().leader == Some(peer) { self.get_next_peer(peer) } else { peer };
            self.transfer = Some(Transfer { unsynced_bytes, ..Transfer::new(self.now, certificate, source) });
            self.has_new_input = true;
        }
    }

    pub(super) fn advance_transfer(&mut self) {
        if self.is_due(self.transfer.as_ref().map(Transfer::get_deadline)) {
            self.append_deferred_chunk();
        }
        let Some(mut transfer) = self.transfer.take() else { return };
        let (first_index, target_size) = (self.get_size(), transfer.get_target_size());
        let (committed, target) = (self.replica.get_status().committed, transfer.certificate.vote.block);
        // Every block adds entries, so such a target is on another branch. A jump to it would append that branch's
        // blocks to this one. The validator keeps running, so that a conflicting receipt can still reach it.
        if target.height > committed.height && target.position <= committed.position {
            return;
        }
        if self.durable_size >= target_size {
            self.replica.handle_caught_up(self.now, transfer.certificate);
            let result = self.sign_durable_checkpoint();
            self.record_failure(result);
            self.has_new_input = true;
            return self.drain_replica();
        }
        let is_retry = transfer.retry_at <= self.now;
        if is_retry {
            transfer.retry_at = self.now + RETRY_INTERVAL;
        }
        if transfer.syncing.is_none()
            && (first_index >= target_size || transfer.unsynced_bytes >= MAX_UNSYNCED_BYTES / 2)
        {
            transfer.syncing = Some((first_index, transfer.unsynced_bytes));
            self.effects.push_back(Effect::SyncLog);
        }
        if first_index < target_size {
            if transfer.target_root.is_none() {
                transfer.target_root = self.shares.find_attested_root(&mut transfer.shares);
            }
            if is_retry && transfer.request.take().is_some() {
                transfer.source = self.get_next_peer(transfer.source);
            }
            if transfer.target_root.is_some() {
                self.request_chunk(&mut transfer, first_index);
            } else if is_retry {
                self.effects.push_back(Effect::Broadcast(Message::ShareRequest { size: target_size }));
            }
        }
        self.transfer = Some(transfer);
    }

    fn request_chunk(&mut self, transfer: &mut Transfer, first_index: u64) {
        if transfer.request.is_none() && transfer.unsynced_bytes < MAX_UNSYNCED_BYTES {
            let request = ChunkRequest { from_index: first_index, tree_size: transfer.get_target_size() };
            (transfer.request, transfer.retry_at) = (Some(request), self.now + RETRY_INTERVAL);
            self.send_message(transfer.source, Message::ChunkRequest(request));
        }
    }

    pub(super) fn handle_chunk_request(&mut self, sender: ValidatorId, request: ChunkRequest) {
        if request.from_index < request.tree_size && request.tree_size <= self.get_size() {
            self.effects.push_back(Effect::ServeChunk { recipient: sender, request });
        }
    }

    /// Accepts the chunk from any peer, so that a reply that outlasts [`RETRY_INTERVAL`] still counts.
    pub(super) fn handle_chunk(&mut self, sender: ValidatorId, chunk: Box<RecordChunk>) {
        self.append_deferred_chunk();
        let Some(transfer) = self.transfer.as_mut().filter(|transfer| transfer.request == Some(chunk.request)) else {
            return;
        };
        let next_request = ChunkRequest { from_index: chunk.get_end_index(), ..chunk.request };
        // The target is the end of a block, so no record extends beyond it.
        if chunk.records.is_empty() || next_request.from_index > next_request.tree_size {
            return;
        }
        let is_requested =
            next_request.from_index < next_request.tree_size && transfer.unsynced_bytes < MAX_UNSYNCED_BYTES;
        let (next_request, append_at) = (is_requested.then_some(next_request), self.now + APPEND_DELAY);
        transfer.deferred_chunk = Some(DeferredChunk { sender, chunk, next_request, append_at });
        if let Some(request) = next_request {
            self.send_message(sender, Message::ChunkRequest(request));
        }
    }

    fn append_deferred_chunk(&mut self) {
        if let Some(deferred) = self.transfer.as_mut().and_then(|transfer| transfer.deferred_chunk.take()) {
            let result = self.append_chunk(deferred);
            self.record_failure(result);
        }
    }

    fn append_chunk(&mut self, deferred: DeferredChunk) -> Result<(), LedgerError> {
        let DeferredChunk { sender, chunk, next_request, .. } = deferred;
        let (size, next_peer) = (self.get_size(), self.get_next_peer(sender));
        let Some(transfer) = self.transfer.as_mut().filter(|_| chunk.request.from_index == size) else {
            return Ok(());
        };
        let root = transfer.target_root.expect("a chunk is requested only for an attested root");
        let target = Checkpoint { log: self.log_id, size: transfer.get_target_size(), root };
        let validators = self.registry.get_validators(self.log_id).expect("the registry keeps every validator set");
        let key = validators.get_keys(sender).expect("handle_message has checked the sender").ed25519;
        let is_first_copy = !transfer.tally.has_copy_from(&key);
        match transfer.tally.add_copy(&self.context, &self.registry, self.log_id, key, &chunk.records, false) {
            Ok(CopyVerdict::Confirmed | CopyVerdict::Signed) => {}
            Ok(CopyVerdict::Unconfirmed) if is_first_copy => {
                (transfer.request, transfer.source) = (None, next_peer);
                return Ok(());
            }
            Ok(CopyVerdict::Unconfirmed) | Err(_) => return Ok(()),
        }
        let appended = self.log.append_records(&chunk.records, &|frontier| chunk.is_prefix_of(frontier, &target))?;
        // The next peer is asked at the retry time. After a fork no peer's chunk may fit, for hours.
        let Some(appended) = appended else { return Ok(()) };
        (transfer.request, transfer.progress_at, transfer.retry_at) =
            (next_request, self.now, self.now + RETRY_INTERVAL);
        transfer.tally = CopyTally::default();
        transfer.unsynced_bytes += codec::get_encoded_size(&chunk.records);
        for client in self.mempool.list_clients().chain(self.admission.list_clients()).collect::<Vec<_>>() {
            let next_sequence = self.log.get_next_sequence(client);
            self.mempool.remove_committed(self.now, client, next_sequence, true);
            self.admission.mark_sequences_used(client, next_sequence, appended.size);
        }
        self.announce_append(appended);
        Ok(())
    }

    fn get_next_peer(&self, peer: ValidatorId) -> ValidatorId {
        let next = ValidatorId::from_index(usize::from(peer.0) % self.validator_count);
        if next == self.own_id { self.get_next_peer(next) } else { next }
    }
}
