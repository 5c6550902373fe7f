//! Collects the attestations of the other gateways over the WAN, for a satellite that is in a ground pass.

use crate::Message;
use orbital_command::courier::SignedAttestation;
use orbital_protocol::{MissionTime, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// A one-way pass has a briefing every minute, and attestations only this often.
const MIN_REQUEST_INTERVAL_MS: u64 = 300_000;

/// What is due toward one peer.
#[derive(Default)]
struct PeerQueues {
    /// The satellites for which to request an attestation from this gateway.
    outbound_requests: BTreeSet<NodeId>,
    /// The satellites for which this gateway has requested one.
    inbound_requests: BTreeSet<NodeId>,
    /// The attestations to forward to this satellite, by signer.
    attestations: BTreeMap<NodeId, SignedAttestation>,
    /// The gateways that have not answered a request for this satellite.
    awaited_gateways: BTreeSet<NodeId>,
    last_request_time: Option<MissionTime>,
}

#[derive(Default)]
pub(crate) struct AttestationExchange {
    sessions: BTreeMap<NodeId, PeerQueues>,
}

impl AttestationExchange {
    pub fn open_session(&mut self, peer: NodeId) {
        self.sessions.insert(peer, PeerQueues::default());
    }

    pub fn close_session(&mut self, peer: NodeId) {
        self.sessions.remove(&peer);
    }

    /// Queues a request to every connected gateway.
    pub fn request_attestations(&mut self, now: MissionTime, satellite: NodeId) {
        let last_request_time = self.sessions.get(&satellite).and_then(|queues| queues.last_request_time);
        if last_request_time.is_some_and(|time| now.0.abs_diff(time.0) < MIN_REQUEST_INTERVAL_MS) {
            return;
        }
        let mut gateways = BTreeSet::new();
        for (gateway, queues) in self.sessions.iter_mut().filter(|(peer, _)| peer.is_center()) {
            queues.outbound_requests.insert(satellite);
            gateways.insert(*gateway);
        }
        if let Some(queues) = self.sessions.get_mut(&satellite) {
            (queues.awaited_gateways, queues.last_request_time) = (gateways, Some(now));
        }
    }

    pub fn handle_request(&mut self, peer: NodeId, satellite: NodeId) {
        if let Some(queues) = self.sessions.get_mut(&peer).filter(|_| peer.is_center() && satellite.is_satellite()) {
            queues.inbound_requests.insert(satellite);
        }
    }

    /// Forwards one answer of bounded size per request, so that a gateway cannot fill another one's passes.
    pub fn handle_answer(&mut self, peer: NodeId, signed: SignedAttestation) {
        let Some(queues) = self.sessions.get_mut(&signed.attestation.satellite) else { return };
        let was_requested = queues.awaited_gateways.remove(&peer);
        if was_requested && signed.attestation.commands.is_within_limit() {
            queues.attestations.insert(peer, signed);
        }
    }

    /// `sign_attestation` returns this gateway's attestation for a satellite.
    pub fn poll_message(
        &mut self,
        peer: NodeId,
        sign_attestation: impl FnOnce(NodeId) -> Option<SignedAttestation>,
    ) -> Option<Message> {
        let queues = self.sessions.get_mut(&peer)?;
        if let Some(satellite) = queues.outbound_requests.pop_first() {
            return Some(Message::AttestationRequest { satellite });
        }
        if let Some(satellite) = queues.inbound_requests.pop_first() {
            return sign_attestation(satellite).map(Message::Attestation);
        }
        let (_, signed) = queues.attestations.pop_first()?;
        Some(Message::Attestation(signed))
    }
}
