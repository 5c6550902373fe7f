//! A running ledger with its peers: connections, heartbeats and the read lease.

use super::{
    disk_check::{DiskCheck, MissingCertificate, PeerQuorum, SurveyResult},
    lease::Lease,
};
use crate::{
    Clocks, Effects, EpochLog, Heartbeat, InputRejection, LogEffect, NodeFailure, PeerMessage, root::RootOutput,
    view::ConsensusStatus,
};
use orbital_finality::Prover;
use orbital_ledger::{Ledger, Mode};
use orbital_protocol::{
    EpochStatus, LogId, RootSnapshot, UpdateBase, ValidatorId, WitnessedAnchors, compute_quorum_size,
    split_ground_update,
};
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// A connection without heartbeats for this many intervals is closed, because its peer's host may be gone.
const MAX_SILENT_INTERVAL_COUNT: u32 = 50;
/// Without more frequent heartbeats, a validator that may not sign asks its peers for theirs at this interval.
const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETIRED_PROCESS_COUNT: usize = 8;
/// An older process with a peer's key is accepted again once the newer one has been disconnected for this long.
const NEWER_PROCESS_TIMEOUT: Duration = Duration::from_secs(3);

struct PeerLink {
    received_at: Duration,
    newest_heartbeat: Option<Heartbeat>,
    /// The rest of a head in chunks. Each heartbeat of the peer releases one message, so that votes never wait long.
    head_messages: VecDeque<PeerMessage>,
}

#[derive(Default)]
struct PeerState {
    link: Option<PeerLink>,
    /// The processes that have dialed with the peer's key, the current one last.
    process_ids: VecDeque<u64>,
    disconnected_at: Duration,
    has_reported_newer_process: bool,
}

pub(crate) struct Consensus<Log, ReplyAddress> {
    pub ledger: Ledger<Log, ReplyAddress>,
    peers: Vec<PeerState>,
    pub needs_wal_snapshot: bool,
    log: LogId,
    clocks: Clocks,
    snapshot: Arc<RootSnapshot>,
    witnessed_anchors: Arc<WitnessedAnchors>,
    lease: Lease,
    disk_check: DiskCheck,
    has_reported_old_disk: bool,
    peer_quorum: PeerQuorum,
    missing_certificate: MissingCertificate,
    heartbeat_interval: Option<Duration>,
    heartbeat_sent_at: Duration,
    logged_status: Option<(u64, Mode)>,
}

impl<Log: EpochLog, ReplyAddress> Consensus<Log, ReplyAddress> {
    pub fn new(
        log: LogId,
        ledger: Ledger<Log, ReplyAddress>,
        clocks: Clocks,
        root: &RootOutput,
        heartbeat_interval: Option<Duration>,
    ) -> Self {
        let members = &root.client_registry.get_validators(log).expect("the ledger has a validator set").members;
        let mut consensus = Self {
            ledger,
            peers: members.iter().map(|_| PeerState::default()).collect(),
            needs_wal_snapshot: false,
            log,
            clocks,
            snapshot: root.snapshot.clone(),
            witnessed_anchors: root.witnessed_anchors.clone(),
            lease: Lease::new(members.len()),
            disk_check: DiskCheck::Pending,
            has_reported_old_disk: false,
            peer_quorum: PeerQuorum::new(clocks.monotonic_time),
            missing_certificate: MissingCertificate::default(),
            heartbeat_interval,
            heartbeat_sent_at: clocks.monotonic_time,
            logged_status: None,
        };
        consensus.set_time(clocks);
        consensus.follow_root(root);
        consensus
    }

    pub fn set_time(&mut self, clocks: Clocks) {
        self.clocks = clocks;
        self.ledger.set_time(clocks.monotonic_time, clocks.mission_time);
    }

    pub fn follow_root(&mut self, root: &RootOutput) {
        self.snapshot = root.snapshot.clone();
        self.witnessed_anchors = root.witnessed_anchors.clone();
        self.ledger.set_registry(root.client_registry.clone());
        if self.snapshot.state.chain.logs[&self.log].status == EpochStatus::Closing {
            self.ledger.begin_closing();
        }
    }

    /// While this is false, no message may pass between the ledger and its peers.
    pub fn may_sign(&self) -> bool {
        self.disk_check.may_sign()
    }

    pub fn check_disk(&mut self, survey: SurveyResult, effects: &mut Effects<Log, ReplyAddress>) {
        let previous = self.disk_check;
        let size = self.ledger.get_status().size;
        if previous == DiskCheck::Final && survey.certified_size <= size {
            return;
        }
        let get_report = |peer: &PeerState| {
            let heartbeat = peer.link.as_ref()?.newest_heartbeat?;
            Some((Duration::from_micros(heartbeat.echoed_us?), heartbeat.log_size))
        };
        let reports: Vec<_> = self.peers.iter().map(get_report).collect();
        let is_certificate_lost =
            self.missing_certificate.check_loss(self.clocks.lease_time, survey.certified_size, size, &reports);
        let survey = SurveyResult { is_certificate_lost, ..survey };
        let peer_sizes: Vec<_> = reports.iter().map(|report| report.map(|(_, size)| size)).collect();
        let has_peer_quorum = self.peer_quorum.check_presence(self.clocks.monotonic_time, &peer_sizes);
        if survey.lacks_earlier_epoch && has_peer_quorum && !previous.may_sign() {
            return;
        }
        self.disk_check = previous.compute_next_state(survey, size, &peer_sizes);
        self.report_disk_check(previous, survey, has_peer_quorum);
        if self.may_sign() && !previous.may_sign() {
            if survey.lacks_earlier_epoch {
                tracing::warn!(log = %self.log, "voting before the earlier epochs are fetched, because the peers lack a quorum");
            }
            for peer in self.list_peers() {
                // As after a new connection, the ledger repeats what was dropped.
                if self.peers[peer.get_index()].link.is_some() {
                    self.ledger.set_peer_connected(peer, true);
                    self.send_heartbeat(peer, true, effects);
                }
            }
        }
    }

    /// An intact disk that lags fails the check too, until its peers have connected.
    fn report_disk_check(&mut self, previous: DiskCheck, survey: SurveyResult, has_peer_quorum: bool) {
        if self.disk_check != DiskCheck::Failed {
            self.has_reported_old_disk = false;
            return;
        }
        let size = self.ledger.get_status().size;
        let certified_size = survey.certified_size;
        if previous != DiskCheck::Failed {
            tracing::info!(log = %self.log, size, certified_size, "signing nothing until peers confirm certified_size");
        }
        if (survey.is_certificate_lost || !has_peer_quorum) && !self.has_reported_old_disk {
            self.has_reported_old_disk = true;
            tracing::error!(
                log = %self.log,
                size,
                certified_size,
                "the disk lacks certified entries; signing nothing until peers that hold them connect, or governance replaces the validators"
            );
        }
    }

    pub fn connect_peer(
        &mut self,
        peer: ValidatorId,
        process_id: Option<u64>,
        effects: &mut Effects<Log, ReplyAddress>,
    ) -> Result<(), InputRejection> {
        let PeerState { link, process_ids, disconnected_at, .. } = &mut self.peers[peer.get_index()];
        if let Some(process_id) = process_id.filter(|process_id| process_ids.back() != Some(process_id)) {
            let has_newer_process =
                link.is_some() || self.clocks.monotonic_time < *disconnected_at + NEWER_PROCESS_TIMEOUT;
            if has_newer_process && process_ids.contains(&process_id) {
                return Err(InputRejection::SupersededProcess);
            }
            process_ids.retain(|known_id| *known_id != process_id);
            process_ids.push_back(process_id);
            process_ids.drain(..process_ids.len().saturating_sub(MAX_RETIRED_PROCESS_COUNT));
        }
        *link = Some(PeerLink {
            received_at: self.clocks.monotonic_time,
            newest_heartbeat: None,
            head_messages: VecDeque::new(),
        });
        self.ledger.set_peer_connected(peer, true);
        self.send_heartbeat(peer, false, effects);
        Ok(())
    }

    pub fn disconnect_peer(&mut self, peer: ValidatorId) {
        self.peers[peer.get_index()].link = None;
        self.peers[peer.get_index()].disconnected_at = self.clocks.monotonic_time;
        self.ledger.set_peer_connected(peer, false);
    }

    pub fn record_message(&mut self, peer: ValidatorId) -> Result<(), InputRejection> {
        let link = self.peers[peer.get_index()].link.as_mut().ok_or(InputRejection::NotConnected)?;
        link.received_at = self.clocks.monotonic_time;
        Ok(())
    }

    /// Stops the validator once more peers than can be faulty have seen a newer process with its key.
    pub fn handle_superseded(&mut self, peer: ValidatorId, effects: &mut Effects<Log, ReplyAddress>) {
        if !std::mem::replace(&mut self.peers[peer.get_index()].has_reported_newer_process, true) {
            tracing::warn!(log = %self.log, %peer, "a peer is connected to a newer process with this validator's key");
        }
        let report_count = self.peers.iter().filter(|peer| peer.has_reported_newer_process).count();
        if report_count > self.peers.len() - compute_quorum_size(self.peers.len()) {
            effects.failure = Some(NodeFailure::Superseded);
        }
        self.close_link(peer, effects);
    }

    pub fn handle_heartbeat(
        &mut self,
        peer: ValidatorId,
        heartbeat: Heartbeat,
        effects: &mut Effects<Log, ReplyAddress>,
    ) {
        self.peers[peer.get_index()].has_reported_newer_process = false;
        let link = self.peers[peer.get_index()].link.as_mut().expect("record_message found the connection");
        let previous = link.newest_heartbeat.replace(heartbeat);
        self.lease.record_heartbeat(self.clocks.lease_time, peer, heartbeat);
        if previous.is_none() || heartbeat.requests_echo {
            self.send_heartbeat(peer, false, effects);
        }
        // A head that is merely in flight from a gateway does not stay behind for two heartbeats.
        let is_unchanged = previous.is_some_and(|previous| previous.head_position == heartbeat.head_position);
        let link = self.peers[peer.get_index()].link.as_mut().expect("record_message found the connection");
        if !is_unchanged {
            link.head_messages.clear();
        } else if link.head_messages.is_empty() && heartbeat.head_position < self.snapshot.head.header.get_position() {
            let base = UpdateBase { position: heartbeat.head_position, registry_hash: heartbeat.registry_hash };
            let (batches, update) = split_ground_update(&self.snapshot, base);
            link.head_messages
                .extend(batches.into_iter().map(PeerMessage::HeadChunks).chain([PeerMessage::Head(update)]));
        }
        if let Some(message) = link.head_messages.pop_front() {
            effects.log_effects.push((self.log, LogEffect::Send(Some(peer), message)));
        } else if let Some(anchor) = self.witnessed_anchors.get_anchor(self.log)
            && previous.is_some_and(|previous| previous.root_final_size == heartbeat.root_final_size)
            && heartbeat.root_final_size < anchor.get_size()
        {
            let message = PeerMessage::WitnessedAnchor(Box::new(anchor.clone()));
            effects.log_effects.push((self.log, LogEffect::Send(Some(peer), message)));
        }
    }

    /// Has the peers confirm the lease time `time`, for a read that waits for it.
    pub fn request_confirmation(&mut self, time: Duration) {
        self.lease.request_confirmation(time);
    }

    /// Call it after [`Self::update_status`], which can end a round.
    pub fn send_due_heartbeats(&mut self, effects: &mut Effects<Log, ReplyAddress>) {
        let now = self.clocks.monotonic_time;
        let is_disk_check_due = self.get_disk_check_time().is_some_and(|time| time <= now);
        if is_disk_check_due {
            self.heartbeat_sent_at = now;
        }
        if self.lease.poll_round(self.clocks.lease_time) || is_disk_check_due {
            self.list_peers().for_each(|peer| self.send_heartbeat(peer, true, effects));
        }
        let Some(interval) = self.heartbeat_interval.filter(|interval| self.heartbeat_sent_at + *interval <= now)
        else {
            return;
        };
        self.heartbeat_sent_at = now;
        for peer in self.list_peers() {
            let link = self.peers[peer.get_index()].link.as_ref();
            if link.is_some_and(|link| now > link.received_at + interval * MAX_SILENT_INTERVAL_COUNT) {
                self.close_link(peer, effects);
            }
            self.send_heartbeat(peer, false, effects);
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let heartbeat_at = self.heartbeat_interval.map(|interval| self.heartbeat_sent_at + interval);
        self.ledger.get_deadline().into_iter().chain(heartbeat_at).chain(self.get_disk_check_time()).min()
    }

    /// Reads use `prover`, whose root head and witnessed anchor can lag behind the node's.
    pub fn update_status(&mut self, prover: &Prover) -> ConsensusStatus {
        let status = self.ledger.get_status();
        if self.logged_status != Some((status.view, status.mode)) {
            self.logged_status = Some((status.view, status.mode));
            let leader = status.leader.map(|leader| leader.0);
            tracing::info!(log = %self.log, mode = ?status.mode, view = status.view, leader, size = status.size, "consensus");
        }
        let head_position = prover.get_knowledge().snapshot.head.header.get_position();
        let confirmed_at = self.lease.update_confirmed_time(status.size, head_position, prover.get_root_final_size());
        let confirmed_at = if status.is_ready() && self.may_sign() { confirmed_at } else { None };
        ConsensusStatus {
            view: status.view,
            leader: status.leader,
            confirmed_at,
            may_sign: self.may_sign(),
            block_times: self.ledger.get_block_times(),
        }
    }

    fn get_disk_check_time(&self) -> Option<Duration> {
        (!self.may_sign()).then(|| self.heartbeat_sent_at + DISK_CHECK_INTERVAL)
    }

    fn list_peers(&self) -> impl Iterator<Item = ValidatorId> + use<Log, ReplyAddress> {
        (0..self.peers.len()).map(ValidatorId::from_index)
    }

    fn close_link(&mut self, peer: ValidatorId, effects: &mut Effects<Log, ReplyAddress>) {
        self.disconnect_peer(peer);
        effects.log_effects.push((self.log, LogEffect::Disconnect(peer)));
    }

    fn send_heartbeat(&self, peer: ValidatorId, requests_echo: bool, effects: &mut Effects<Log, ReplyAddress>) {
        let Some(link) = &self.peers[peer.get_index()].link else { return };
        let echoed_heartbeat = if self.may_sign() { link.newest_heartbeat } else { None };
        let heartbeat = Heartbeat {
            sent_at_us: self.clocks.lease_time.as_micros() as u64,
            echoed_us: echoed_heartbeat.map(|heartbeat| heartbeat.sent_at_us),
            requests_echo,
            log_size: self.ledger.get_status().size,
            head_position: self.snapshot.head.header.get_position(),
            registry_hash: self.snapshot.state.registry.get_hash(),
            root_final_size: self.witnessed_anchors.get_root_final_size(&self.snapshot, self.log),
        };
        effects.log_effects.push((self.log, LogEffect::Send(Some(peer), PeerMessage::Heartbeat(heartbeat))));
    }
}
