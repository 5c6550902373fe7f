//! Links to peers that announce a key which the registry does not list.
//!
//! Such a peer is either an impostor or has rotated its key since this node's head. It gets one request for its head,
//! and nothing else. Each link has its own endpoint, so an impostor cannot disturb the link to the real peer.

use crate::radio::LinkIdentity;
use orbital_link::{Endpoint, Event, FrameError, Transmit, modem::Carrier};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Beyond this count the least recently heard link is dropped. Each buffers at most one message.
const MAX_LINK_COUNT: usize = 8;
/// A link carries little more than acknowledgements, so it gets only this fraction of the carrier's rate.
const RATE_DIVISOR: u32 = 4;

struct CatchUpLink {
    peer: NodeId,
    endpoint: Endpoint,
    is_request_due: bool,
}

#[derive(Default)]
pub(crate) struct CatchUpLinks {
    /// The most recently heard is last.
    links: VecDeque<CatchUpLink>,
    carrier_rates: BTreeMap<NodeId, u32>,
    /// The peers that have used their registered key while the present carrier was up.
    authenticated_peers: BTreeSet<NodeId>,
}

impl CatchUpLinks {
    pub fn handle_carriers(&mut self, carriers: &[Carrier]) {
        let mut rates: BTreeMap<_, _> = self.carrier_rates.keys().map(|&peer| (peer, None)).collect();
        rates.extend(carriers.iter().map(|carrier| (carrier.peer, Some(carrier.bytes_per_s))));
        rates.into_iter().for_each(|(peer, bytes_per_s)| self.handle_carrier(peer, bytes_per_s));
    }

    pub fn handle_carrier(&mut self, peer: NodeId, bytes_per_s: Option<u32>) {
        let rate = bytes_per_s.map(|rate| rate.div_ceil(RATE_DIVISOR));
        match rate {
            Some(rate) => self.carrier_rates.insert(peer, rate),
            None => self.carrier_rates.remove(&peer),
        };
        if rate.is_none() {
            self.authenticated_peers.remove(&peer);
        }
        for link in self.links.iter_mut().filter(|link| link.peer == peer) {
            link.endpoint.handle_carrier(peer, rate);
        }
    }

    pub fn remove_links(&mut self, peer: NodeId) {
        self.links.retain(|link| link.peer != peer);
        self.authenticated_peers.remove(&peer);
    }

    /// After losses, `peer` also tries its other keys. An answer to one of those would end its session with this node.
    pub fn record_authentication(&mut self, peer: NodeId) {
        self.remove_links(peer);
        if self.carrier_rates.contains_key(&peer) {
            self.authenticated_peers.insert(peer);
        }
    }

    /// Handles a frame that no registered key decrypts. `sender_key` is the key that it announces.
    pub fn handle_datagram(
        &mut self,
        now: MissionTime,
        identity: &mut LinkIdentity,
        (peer, sender_key): (NodeId, Option<X25519PublicKey>),
        datagram: &[u8],
    ) -> Result<(), FrameError> {
        for index in 0..self.links.len() {
            match self.links[index].endpoint.handle_datagram(now, peer, datagram) {
                Err(FrameError::UnknownPeer | FrameError::InvalidTag) => {}
                result => {
                    self.links.make_contiguous()[index..].rotate_left(1);
                    return result;
                }
            }
        }
        if self.authenticated_peers.contains(&peer) {
            return Err(FrameError::InvalidTag);
        }
        let peer_key = sender_key.ok_or(FrameError::InvalidTag)?;
        let mut endpoint = identity.create_endpoint();
        endpoint.set_peer_secrets(peer, &identity.derive_secrets(&peer_key));
        endpoint.handle_carrier(peer, self.carrier_rates.get(&peer).copied());
        endpoint.handle_datagram(now, peer, datagram)?;
        tracing::debug!(%peer, key = %peer_key, "a peer uses an unregistered key; asking it only for its root head");
        if self.links.len() == MAX_LINK_COUNT {
            self.links.pop_front();
        }
        self.links.push_back(CatchUpLink { peer, endpoint, is_request_due: false });
        Ok(())
    }

    /// Runs the timers that are due, and returns the messages that have arrived.
    pub fn take_messages(&mut self, now: MissionTime) -> Vec<Vec<u8>> {
        let mut messages = Vec::new();
        for link in &mut self.links {
            link.endpoint.handle_timeout(now);
            while let Some(event) = link.endpoint.poll_event() {
                match event {
                    Event::SessionOpened { is_two_way, .. } => link.is_request_due = is_two_way,
                    Event::SessionClosed { .. } => link.is_request_due = false,
                    Event::Message { bytes, .. } => messages.push(bytes),
                }
            }
        }
        messages
    }

    pub fn poll_transmits(&mut self, now: MissionTime, create_request: impl Fn() -> Vec<u8>) -> Vec<Transmit> {
        let mut transmits = Vec::new();
        for CatchUpLink { endpoint, is_request_due, .. } in &mut self.links {
            let mut pull_request = |_| std::mem::take(is_request_due).then(&create_request);
            while let Some(transmit) = endpoint.poll_transmit(now, &mut pull_request) {
                transmits.push(transmit);
            }
        }
        transmits
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        self.links.iter().filter_map(|link| link.endpoint.get_deadline()).min()
    }
}
