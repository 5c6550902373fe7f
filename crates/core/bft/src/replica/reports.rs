//! The exchange of reports, and what a replica knows about each peer.

use std::time::Duration;

use super::Replica;
use super::fetch::FetchHistory;
use crate::{Certificate, Effect, MemberIndex, Message, Payload, Phase, Report, ReportKind, Signature};

/// Lets an action run at most once per interval.
#[derive(Clone, Copy, Debug, Default, Hash)]
struct RateLimit {
    next_at: Duration,
}

impl RateLimit {
    fn try_acquire(&mut self, now: Duration, interval: Duration) -> bool {
        let is_allowed = now >= self.next_at;
        if is_allowed {
            self.next_at = now + interval;
        }
        is_allowed
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Peer {
    pub is_disconnected: bool,
    nonce: Option<u64>,
    /// The peer has sent a report since this replica's start.
    pub has_echoed_nonce: bool,
    /// The peer's verified complaint in the current view.
    pub complaint: Option<Signature>,
    /// The rank of the lock in the peer's first report of the current view.
    pub reported_rank: Option<(u64, u64)>,
    /// The peer's highest verified lock, if it was not below this replica's lock on arrival.
    pub lock: Option<Certificate>,
    /// The peer's committed block. The certificate is not verified, but no higher than a verified one.
    pub committed: Option<Certificate>,
    pub pruned_height: u64,
    pub fetch_history: FetchHistory,
    report_requests: RateLimit,
    retransmissions: RateLimit,
}

impl Peer {
    pub fn get_committed_height(&self) -> u64 {
        self.committed.as_ref().map_or(0, |certificate| certificate.vote.block.height)
    }
}

impl<P: Payload> Replica<P> {
    /// The shortest time between two costly replies to one peer. It is less than the retry interval.
    pub(super) fn get_reply_interval(&self) -> Duration {
        self.config.base_timeout / 4
    }

    pub(super) fn send_report(&mut self, recipient: MemberIndex, kind: ReportKind) {
        if !self.syncs.is_replay_durable() || !self.is_peer(recipient) {
            return;
        }
        let committed_height = self.store.get_committed_height();
        let proposal_heights = self.view_state.proposals.keys().zip(committed_height + 1..);
        let proposal_count = proposal_heights.take_while(|(height, expected)| *height == expected).count();
        let report = Report {
            kind,
            nonce: self.nonce,
            recipient_nonce: self.peers[usize::from(recipient)].nonce,
            view: self.syncs.durable.view.clone(),
            complaint: self.view_state.complaint,
            lock: self.get_durable_lock().clone(),
            committed: self.store.get_committed().clone(),
            pruned_height: self.store.get_pruned_height(),
            proposal_height: committed_height + proposal_count as u64,
        };
        self.effects.push_back(Effect::Send { recipient, message: Message::Report(Box::new(report)) });
    }

    pub(super) fn broadcast_report(&mut self, kind: ReportKind) {
        for recipient in 0..self.config.member_count {
            self.send_report(recipient, kind);
        }
    }

    pub(super) fn request_report(&mut self, member: MemberIndex) {
        let now = self.now;
        let interval = self.get_reply_interval();
        if self.get_peer(member).report_requests.try_acquire(now, interval) {
            self.send_report(member, ReportKind::Request);
        }
    }

    pub(super) fn handle_connection(&mut self, member: MemberIndex, is_connected: bool) {
        self.get_peer(member).is_disconnected = !is_connected;
        if is_connected {
            self.send_report(member, ReportKind::Request);
            return;
        }
        self.get_peer(member).complaint = None;
        self.cancel_fetch(member);
        if self.get_leader() == Some(member) {
            self.probe_leader();
        }
    }

    pub(super) fn handle_report(&mut self, sender: MemberIndex, report: Report) {
        let Report { kind, nonce, recipient_nonce, view, complaint, lock, committed, pruned_height, proposal_height } =
            report;
        let sender_view = view.view;
        let lock_rank = lock.get_rank();
        let committed_height = committed.vote.block.height;
        if sender_view > self.get_view() {
            if !view.verify_quorum(&self.config, &*self.keys.0) {
                return;
            }
            self.enter_view(view);
        }
        if committed.vote.phase != Phase::Commit
            || !self.handle_commit_certificate(&committed)
            || !self.handle_certificate(sender, lock)
        {
            return;
        }
        let has_echoed_nonce = recipient_nonce == Some(self.nonce);
        let peer = self.get_peer(sender);
        peer.nonce = Some(nonce);
        peer.has_echoed_nonce |= has_echoed_nonce;
        peer.committed = Some(committed);
        peer.pruned_height = pruned_height;

        let is_current = sender_view == self.get_view();
        if is_current {
            self.get_peer(sender).reported_rank.get_or_insert(lock_rank);
            self.handle_complaint(sender, complaint);
            if self.get_leader() == Some(sender) {
                self.pacemaker.cancel_probe();
            }
        }
        match kind {
            ReportKind::Update => {}
            ReportKind::FetchEnd => self.finish_fetch(sender),
            ReportKind::Request => {
                self.send_report(sender, ReportKind::Update);
                let now = self.now;
                let interval = self.get_reply_interval();
                if self.get_peer(sender).retransmissions.try_acquire(now, interval) {
                    self.retransmit_votes(sender, committed_height, if is_current { proposal_height } else { 0 });
                }
            }
        }
    }

    fn handle_complaint(&mut self, sender: MemberIndex, complaint: Option<Signature>) {
        if complaint == self.get_peer(sender).complaint {
            return;
        }
        let statement = self.create_complaint_statement();
        let complaint =
            complaint.filter(|signature| self.keys.0.verify_signatures(&statement, &[(sender, *signature)]));
        self.get_peer(sender).complaint = complaint;
        if complaint.is_some() {
            self.probe_leader();
        }
    }

    /// Keeps a commit certificate if it is news. Returns false if it is news and invalid.
    fn handle_commit_certificate(&mut self, certificate: &Certificate) -> bool {
        let height = certificate.vote.block.height;
        if self.store.needs_commit(height) {
            if !certificate.verify_quorum(&self.config, &*self.keys.0) {
                return false;
            }
            self.recovery.observe_height(height);
            self.store.insert_commit(certificate.clone());
        }
        true
    }

    /// Keeps a certificate of either phase whose blocks `sender` holds. Returns false if it is news and invalid.
    pub(super) fn handle_certificate(&mut self, sender: MemberIndex, mut certificate: Certificate) -> bool {
        let vote = certificate.vote;
        if vote.phase == Phase::Commit && !self.handle_commit_certificate(&certificate) {
            return false;
        }
        let rank = certificate.get_rank();
        let own_lock = &self.safety.lock;
        let known_rank = self.peers[usize::from(sender)].lock.as_ref().map(Certificate::get_rank);
        if rank < own_lock.get_rank() || Some(rank) <= known_rank {
            return true;
        }
        if rank == own_lock.get_rank() {
            certificate = own_lock.clone();
        } else if !certificate.verify_quorum(&self.config, &*self.keys.0) {
            return false;
        }
        self.recovery.observe_height(vote.block.height);
        if vote.view == self.get_view() && self.store.is_buffered(vote.block.height) {
            self.view_state.certificates.entry(vote.block.height).or_insert_with(|| certificate.clone());
        }
        self.get_peer(sender).lock = Some(certificate);
        true
    }
}
