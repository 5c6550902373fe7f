//! Fetches the blocks of known certificates from one peer at a time, and serves such requests.

use std::sync::Arc;
use std::time::Duration;

use super::Replica;
use super::reports::Peer;
use crate::block_store::{LinkError, estimate_byte_count};
use crate::{Block, BlockId, Certificate, Effect, MemberIndex, Message, Payload, ReportKind};

#[derive(Clone, Copy, Debug, Hash)]
struct FetchRequest {
    source: MemberIndex,
    sent_at: Duration,
    /// A useful block has arrived since.
    has_progress: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Fetcher {
    request: Option<FetchRequest>,
    /// A fetch has failed since the last commit.
    has_failed: bool,
    /// [`Effect::CatchUp`] was emitted since the last commit or retry.
    has_requested_catch_up: bool,
    /// Rotates the peer of [`Effect::CatchUp`].
    catch_up_count: usize,
}

impl Fetcher {
    pub fn handle_commit(&mut self) {
        self.has_failed = false;
        self.has_requested_catch_up = false;
    }
}

/// The fetches from and by one peer.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct FetchHistory {
    /// Requests count 1 and failures much more, so that load rotates among the peers that answer.
    cost: u64,
    /// The peer is not asked again before the next retry.
    is_exhausted: bool,
    /// When the blocks sent to the peer so far are paid for at [`SERVICE_NS_PER_BYTE`].
    served_until: Duration,
}

const FAILED_FETCH_COST: u64 = 256;

/// A peer is served at most 125 MB/s, so that small requests cannot saturate this replica. A lagging replica rotates
/// among all its peers.
const SERVICE_NS_PER_BYTE: u64 = 8;
const MAX_SERVICE_BURST: Duration = Duration::from_millis(30);

impl<P: Payload> Replica<P> {
    pub(super) fn handle_fetch(&mut self, sender: MemberIndex, committed_height: u64, include_lock: bool) {
        if self.peers[usize::from(sender)].fetch_history.served_until <= self.now + MAX_SERVICE_BURST {
            if let Some((certificate, blocks)) = self.store.get_committed_segment(committed_height) {
                self.send_blocks(sender, certificate, blocks);
            }
            if include_lock && let Ok(chain) = self.store.get_chain(self.safety.lock.vote.block) {
                self.send_blocks(sender, self.safety.lock.clone(), self.store.clone_blocks(&chain));
            }
        }
        self.send_report(sender, ReportKind::FetchEnd);
    }

    /// Sends the newest block first, so that the recipient can verify each one against what it holds.
    fn send_blocks(&mut self, recipient: MemberIndex, certificate: Certificate, blocks: Vec<Arc<Block<P>>>) {
        let byte_count: u64 = blocks.iter().map(|block| estimate_byte_count(block) as u64).sum();
        let history = &mut self.peers[usize::from(recipient)].fetch_history;
        history.served_until =
            history.served_until.max(self.now) + Duration::from_nanos(byte_count * SERVICE_NS_PER_BYTE);
        self.send_message(recipient, Message::Certificate(certificate));
        for block in blocks.into_iter().rev() {
            self.send_message(recipient, Message::Block(block));
        }
    }

    /// Returns the newest block that the chain of `certificate` lacks, if it is within the buffered heights.
    fn find_missing_block(&self, certificate: &Certificate) -> Option<BlockId> {
        let tip = certificate.vote.block;
        match self.store.is_buffered(tip.height).then(|| self.store.get_chain(tip)) {
            Some(Err(LinkError::Missing(id))) => Some(id),
            _ => None,
        }
    }

    /// Keeps `block` only if a verified certificate leads to it, which bounds the memory.
    pub(super) fn handle_fetched_block(&mut self, block: Arc<Block<P>>) {
        let id = block.compute_id();
        let is_needed = (self.store.get_buffered_commits())
            .chain(self.peers.iter().filter_map(|peer| peer.lock.as_ref()))
            .any(|certificate| self.find_missing_block(certificate) == Some(id));
        if is_needed {
            self.store.insert_block(id, block);
            if let Some(request) = &mut self.fetcher.request {
                request.has_progress = true;
            }
        }
    }

    fn needs_lock_blocks(&self, member: MemberIndex, peer: &Peer) -> bool {
        peer.lock.as_ref().is_some_and(|lock| {
            (lock.vote.view == self.get_view() || self.may_adopt_lock(member))
                && lock.get_rank() >= self.safety.lock.get_rank()
                && self.find_missing_block(lock).is_some()
        })
    }

    pub(super) fn request_missing_blocks(&mut self) {
        let is_committing = self.syncs.is_jumping()
            || self.store.get_buffered_commits().any(|commit| self.store.get_chain(commit.vote.block).is_ok());
        if is_committing {
            return;
        }
        let committed_height = self.store.get_committed_height();
        if self.fetcher.request.is_none() {
            let source = self
                .iterate_peers()
                .filter(|(_, peer)| !peer.is_disconnected && !peer.fetch_history.is_exhausted)
                .filter(|(_, peer)| peer.pruned_height <= committed_height)
                .map(|(member, peer)| (member, peer, self.needs_lock_blocks(member, peer)))
                .filter(|(_, peer, include_lock)| *include_lock || peer.get_committed_height() > committed_height)
                .min_by_key(|(_, peer, _)| peer.fetch_history.cost);
            if let Some((member, peer, include_lock)) = source {
                // The lock's blocks are useless until the committed ones have arrived.
                let include_lock = include_lock && peer.get_committed_height() <= committed_height;
                self.get_peer(member).fetch_history.cost += 1;
                self.fetcher.request = Some(FetchRequest { source: member, sent_at: self.now, has_progress: false });
                self.send_message(member, Message::Fetch { committed_height, include_lock });
            }
        }
        if self.is_behind() && (self.fetcher.request.is_none() || self.fetcher.has_failed) {
            self.request_catch_up(committed_height);
        }
    }

    /// Requests the state of one peer at that peer's own commit. The highest known commit would not do: only a member
    /// that has since stopped may hold it, while the others need this replica's vote to commit it again.
    fn request_catch_up(&mut self, committed_height: u64) {
        let sources: Vec<_> = self
            .iterate_peers()
            .filter(|(_, peer)| !peer.is_disconnected && peer.pruned_height > committed_height)
            .filter(|(_, peer)| peer.get_committed_height() > committed_height)
            .filter_map(|(member, peer)| Some((member, peer.committed.as_ref()?)))
            .collect();
        if self.fetcher.has_requested_catch_up || sources.is_empty() {
            return;
        }
        let (peer, certificate) = sources[self.fetcher.catch_up_count % sources.len()];
        if certificate.verify_quorum(&self.config, &*self.keys.0) {
            self.effects.push_back(Effect::CatchUp { certificate: certificate.clone(), peer });
        }
        self.fetcher.catch_up_count += 1;
        self.fetcher.has_requested_catch_up = true;
    }

    /// Ends the fetch from `member`. Without a useful block it counts as failed.
    pub(super) fn finish_fetch(&mut self, member: MemberIndex) {
        if let Some(FetchRequest { has_progress: false, .. }) =
            self.fetcher.request.take_if(|request| request.source == member)
        {
            self.fetcher.has_failed = true;
            let history = &mut self.get_peer(member).fetch_history;
            history.cost += FAILED_FETCH_COST;
            history.is_exhausted = true;
        }
    }

    pub(super) fn cancel_fetch(&mut self, member: MemberIndex) {
        self.fetcher.request.take_if(|request| request.source == member);
    }

    pub(super) fn abandon_slow_fetch(&mut self, cutoff: Duration) {
        if let Some(request) = self.fetcher.request.take_if(|request| request.sent_at <= cutoff) {
            self.get_peer(request.source).fetch_history.cost += FAILED_FETCH_COST;
        }
        self.reset_exhausted_sources();
    }

    /// Ends an unanswered fetch, and allows every peer to be asked again.
    pub(super) fn retry_fetch(&mut self) {
        if let Some(request) = self.fetcher.request {
            self.finish_fetch(request.source);
        }
        self.fetcher.has_requested_catch_up = false;
        self.reset_exhausted_sources();
    }

    fn reset_exhausted_sources(&mut self) {
        for peer in &mut self.peers {
            peer.fetch_history.is_exhausted = false;
        }
    }
}
