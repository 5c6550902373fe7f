//! Copies from the peers in the own center what they have fetched from another one.
//!
//! Each chunk comes with the certificate of its tree, so peers need not agree on a target. They are asked
//! independently, so none can delay another.

use super::{
    LogWrite, Replicator,
    fetch::{Fetch, FetchGoal, RequestLimit},
    sources::Source,
};
use crate::*;
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// While the log is behind, the owner of the stripe and one other peer are asked this often.
const PEER_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// That other peer is the last supplier, until it has had nothing new for this time.
const SUPPLIER_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct PeerExchange {
    poll_at: Duration,
    poll_count: usize,
    /// The peer that last extended the log, and when.
    supplier: Option<(SourceId, Duration)>,
    /// The peers to ask without waiting for `poll_at`.
    due_peers: BTreeSet<SourceId>,
    verified_certificate: Option<Arc<CheckpointCertificate>>,
    /// The size of the log, and the unconfirmed copies of the chunk that continues it.
    tally: Option<(u64, CopyTally)>,
}

impl Replicator {
    /// Asks peers for the records of a fetch that needs the WAN. Returns what the fetch may request, if anything.
    pub(super) fn advance_exchange(&mut self, now: Duration) -> Option<RequestLimit> {
        let fetch = self.fetch.as_ref()?;
        let owner_limit = RequestLimit { chunk_count: self.window.get_chunk_count(), known_until: now };
        if !self.is_shared_with_peers(fetch) {
            return Some(owner_limit);
        }
        let size = fetch.frontier.get_end();
        let target_size = fetch.get_last_target().tree.size;
        let is_searching = fetch.is_searching();
        self.stripes.record_missing_tree(now - fetch.get_first_target().known_at, fetch.is_first_target_distant());
        self.poll_peers(now, size);
        let own_rank = self.compute_rank(self.config.own_number);
        let is_predecessor = |peer: &&Source| !peer.has_failed() && self.compute_rank(peer.id.number) < own_rank;
        let predecessor_count =
            self.list_peers().filter(is_predecessor).count().max(self.is_held_by_honest_peer(size + 1).into());
        let takeover_at = self.stripes.await_size(now, size, target_size, predecessor_count);
        // Beside the owner's requests, the link may be full.
        let is_supplier = predecessor_count == 0 || self.stripes.is_ahead_of_peers();
        let chunk_count = if is_supplier { owner_limit.chunk_count } else { 1 };
        if is_searching || now >= takeover_at {
            return Some(RequestLimit { chunk_count, known_until: now });
        }
        self.schedule_step(takeover_at);
        Some(RequestLimit { chunk_count, known_until: self.find_overdue_time(now, predecessor_count)? })
    }

    /// Returns whether the records of `fetch` must cross the WAN, and a peer may fetch them instead.
    fn is_shared_with_peers(&self, fetch: &Fetch) -> bool {
        let target = fetch.get_first_target();
        let is_remote_holder =
            |source: &Source| source.id.center != self.config.own_center && source.get_size() >= target.tree.size;
        target.certificate.is_some()
            && self.sources.list.iter().any(is_remote_holder)
            && !self.is_held_by_honest_peer(fetch.get_last_target().tree.size)
            && self.may_follow_peers(fetch.frontier.get_end())
            && self.list_peers().next().is_some()
    }

    /// Returns the time up to which the known receipts are overdue, if this validator is to fetch those.
    fn find_overdue_time(&mut self, now: Duration, predecessor_count: usize) -> Option<Duration> {
        let fetch = self.fetch.as_ref()?;
        let may_be_first_honest = predecessor_count <= self.rotation.get_fault_count(self.config.own_center);
        // On a congested link a second copy would only take capacity from the owner.
        let is_congested = self.sources.count_late_origins(now) > self.rotation.get_fault_count(self.config.log.center);
        if fetch.goal != FetchGoal::Receipts || !may_be_first_honest || is_congested {
            return None;
        }
        let timeout = self.stripes.get_receipt_timeout(predecessor_count)?;
        let overdue_time = now.checked_sub(timeout)?;
        if let Some(known_at) = fetch.find_next_target_time(overdue_time) {
            self.schedule_step(known_at + timeout);
        }
        Some(overdue_time)
    }

    pub(super) fn handle_peer_chunk(
        &mut self,
        now: Duration,
        view: &dyn LogView,
        id: SourceId,
        reply: Option<SourceReply>,
    ) -> Result<(), TransferError> {
        let SourceReply { key, response } = reply.ok_or(SourceFault::Unavailable)?;
        let CertifiedChunk { certificate, mut chunk } = match response {
            LogResponse::CertifiedRecords(certified) => *certified,
            LogResponse::Unavailable => return Ok(()),
            _ => return Err(SourceFault::UnexpectedResponse.into()),
        };
        let size = view.get_size();
        // An anchor can end inside a submission, so its last chunk needs the confirmations of a fetch.
        let ends_at_anchor = chunk.successor.is_none() && matches!(*certificate, CheckpointCertificate::Anchor(_));
        if chunk.get_end_index() <= size || ends_at_anchor || !self.may_follow_peers(size) {
            return Ok(());
        }
        self.verify_peer_certificate(&certificate)?;
        let tree = certificate.get_checkpoint();
        chunk.discard_records_before(size);
        let frontier = chunk.extend_sparse_frontier(&CompactRange::read(view, 0, size)?, tree, |range, end| {
            view.append_skipped_leaves(range, end)
        })?;
        if frontier.get_end() > tree.size {
            return Err(SourceFault::TreeMismatch { tree_size: tree.size }.into());
        }
        if !self.is_peer_copy_trusted(size, key, &chunk.records)? {
            return Ok(());
        }
        self.sources.find_source(id).expect("the source had a request").record_progress();
        let chunk_bytes = codec::get_encoded_size(&chunk.records);
        self.stripes.record_peer_chunk(now, frontier.get_end(), chunk_bytes);
        self.window.record_arrival(now, chunk_bytes);
        self.exchange.supplier = Some((id, now));
        if let Some(fetch) = self.fetch.as_mut().filter(|fetch| fetch.is_appending()) {
            fetch.estimate_stride(frontier.get_end() - size, chunk_bytes);
            fetch.advance_frontier(frontier);
        }
        match &*certificate {
            CheckpointCertificate::Receipt(receipt) if chunk.successor.is_none() => {
                self.fetched_receipts.push(Arc::new(receipt.clone()));
            }
            _ => self.exchange.due_peers.extend([id]),
        }
        self.effects.extension = Some(TreeExtension::new(certificate, &chunk));
        self.finish_step(now, Some(LogWrite::Append(chunk.records)));
        Ok(())
    }

    pub(super) fn list_peers(&self) -> impl Iterator<Item = &Source> {
        self.sources.list.iter().filter(|source| source.id.center == self.config.own_center)
    }

    fn compute_rank(&self, number: ValidatorId) -> usize {
        self.stripes.compute_rank(number.get_index(), self.list_peers().count() + 1)
    }

    fn is_held_by_honest_peer(&self, size: u64) -> bool {
        let holder_count = self.list_peers().filter(|peer| peer.get_size() >= size).count();
        holder_count > self.rotation.get_fault_count(self.config.own_center)
    }

    /// Returns whether a log of `size` entries may grow toward any tree that its center has certified. After a fork,
    /// such a tree could be on the branch that has lost.
    fn may_follow_peers(&self, size: u64) -> bool {
        let has_forked = self.config.has_orphaned_branch || self.has_forked();
        let may_grow = match self.find_missing_anchor() {
            None => self.may_have_tail(),
            Some(anchor) => !has_forked && size < anchor.size,
        };
        !self.config.is_member && may_grow
    }

    fn poll_peers(&mut self, now: Duration, from_index: u64) {
        let mut peers: Vec<_> = self.list_peers().filter(|peer| !peer.has_failed()).map(|peer| peer.id).collect();
        peers.sort_by_key(|peer| self.compute_rank(peer.number));
        let exchange = &mut self.exchange;
        if exchange.poll_at <= now {
            exchange.poll_at = now + PEER_POLL_INTERVAL;
            match exchange.supplier.filter(|(_, time)| now < *time + SUPPLIER_TIMEOUT) {
                Some((supplier, _)) => exchange.due_peers.extend([supplier]),
                None => exchange.due_peers.extend(peers.get(exchange.poll_count % peers.len().max(1))),
            }
            exchange.due_peers.extend(peers.first());
            exchange.poll_count += 1;
        }
        for peer in std::mem::take(&mut exchange.due_peers) {
            if peers.contains(&peer) && self.sources.is_idle(peer) {
                self.send_request(now, peer, LogRequest::CertifiedRecords { from_index });
            }
        }
        self.schedule_step(self.exchange.poll_at);
    }

    fn verify_peer_certificate(&mut self, certificate: &Arc<CheckpointCertificate>) -> Result<(), SourceFault> {
        if self.exchange.verified_certificate.as_ref() == Some(certificate) {
            return Ok(());
        }
        if certificate.get_checkpoint().log != self.config.log {
            return Err(SourceFault::UnexpectedResponse);
        }
        let validators = self.head.state.registry.get_validators(self.config.log).expect("the head names the log");
        certificate.verify(self.config.verifier.get_context(), validators)?;
        self.exchange.verified_certificate = Some(certificate.clone());
        Ok(())
    }

    /// Judges the signatures of `records`, which continue a log of `size` entries. The first unconfirmed copy causes a
    /// request to every peer.
    fn is_peer_copy_trusted(
        &mut self,
        size: u64,
        key: Ed25519PublicKey,
        records: &[LogRecord],
    ) -> Result<bool, SourceFault> {
        self.exchange.tally.take_if(|(tally_size, _)| *tally_size != size);
        let is_first_copy = self.exchange.tally.is_none();
        let (_, tally) = self.exchange.tally.get_or_insert((size, CopyTally::default()));
        let context = self.config.verifier.get_context();
        let verdict = tally.add_copy(context, &self.head.state.registry, self.config.log, key, records, false)?;
        let is_trusted = verdict != CopyVerdict::Unconfirmed;
        if !is_trusted && is_first_copy {
            self.exchange.due_peers = self.list_peers().map(|peer| peer.id).collect();
        }
        Ok(is_trusted)
    }
}
