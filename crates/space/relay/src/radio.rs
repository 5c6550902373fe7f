//! A link endpoint whose keys follow the registry.

use crate::{NodeSetup, RunningClock, catch_up_links::CatchUpLinks, versions::VersionMonitor};
use orbital_link::modem::Carrier;
use orbital_link::{EncryptedFrame, Endpoint, Event, FRAME_FORMAT_VERSION, FrameError, LinkSecret, Transmit};
use orbital_protocol::gateway::{LinkLayer, VersionMismatch};
use orbital_protocol::{codec::Statement, *};
use std::collections::BTreeMap;

/// Derives a peer's link keys on first contact, from each key of this node and the peer's registered key.
///
/// A peer's replaced key opens a session only while it votes, until the new one is admitted. A node whose registry is too old to know a peer's key learns the newer
/// head from that peer, over a separate link.
pub struct Radio {
    endpoint: Endpoint,
    identity: LinkIdentity,
    registry: Hashed<Registry>,
    /// The last key of every satellite of an earlier committee. A retired one still needs heads and cancellations.
    past_satellite_keys: BTreeMap<NodeId, X25519PublicKey>,
    /// The keys from which each peer's current link keys were derived.
    peer_keys: BTreeMap<NodeId, Vec<X25519PublicKey>>,
    /// Absent unless a [`crate::Relay`] polls them.
    catch_up_links: Option<CatchUpLinks>,
    pub(crate) clock: RunningClock,
    pub(crate) versions: VersionMonitor,
}

/// What all endpoints of one node have in common.
pub(crate) struct LinkIdentity {
    setup: NodeSetup,
    genesis_hash: Hash,
    endpoint_count: u64,
}

impl LinkIdentity {
    /// Each endpoint of each start gets its own seed, and so its own nonces.
    pub fn create_endpoint(&mut self) -> Endpoint {
        self.endpoint_count += 1;
        let seed = codec::hash_value("orbital/1/link-instance", &(self.setup.entropy, self.endpoint_count)).0;
        let seed = u128::from_le_bytes(std::array::from_fn(|index| seed[index]));
        Endpoint::new(self.setup.node, self.genesis_hash.0, seed).with_clock_speed(self.setup.clock_speed)
    }

    pub fn derive_secrets(&self, peer_key: &X25519PublicKey) -> Vec<LinkSecret> {
        let signers = self.setup.signers.iter();
        signers
            .map(|signer| LinkSecret {
                own_key: signer.get_node_keys().x25519,
                shared_secret: signer.derive_shared_secret(peer_key),
            })
            .collect()
    }
}

impl Radio {
    pub fn new(setup: &NodeSetup, registry: Hashed<Registry>) -> Self {
        let mut identity =
            LinkIdentity { setup: setup.clone(), genesis_hash: setup.genesis.compute_hash(), endpoint_count: 0 };
        Self {
            endpoint: identity.create_endpoint(),
            identity,
            registry,
            past_satellite_keys: BTreeMap::new(),
            peer_keys: BTreeMap::new(),
            catch_up_links: None,
            clock: RunningClock::default(),
            versions: VersionMonitor::default(),
        }
    }

    pub(crate) fn from_head(setup: &NodeSetup, head: &RootSnapshot) -> Self {
        let mut radio = Self::new(setup, setup.genesis.registry.clone());
        radio.catch_up_links = Some(CatchUpLinks::default());
        radio.set_head(head);
        radio
    }

    pub(crate) fn set_head(&mut self, head: &RootSnapshot) {
        if head.state.registry.committee != self.registry.committee {
            for committee in head.list_committees_from(self.registry.committee.clone()) {
                let satellites = committee.members.iter().chain(&committee.candidates);
                self.past_satellite_keys.extend(satellites.map(|satellite| (satellite.id, satellite.keys.x25519)));
            }
        }
        self.set_registry(&head.state.registry);
    }

    pub fn set_registry(&mut self, registry: &Hashed<Registry>) {
        if registry.get_hash() != self.registry.get_hash() {
            self.registry = registry.clone();
            for peer in self.peer_keys.keys().copied().collect::<Vec<_>>() {
                self.update_peer_key(peer);
            }
        }
    }

    pub(crate) fn set_signers(&mut self, signers: Vec<std::sync::Arc<dyn Signer>>) {
        self.identity.setup.signers = signers;
        std::mem::take(&mut self.peer_keys).into_keys().for_each(|peer| self.update_peer_key(peer));
    }

    pub fn handle_carrier(&mut self, peer: NodeId, bytes_per_s: Option<u32>) {
        if bytes_per_s.is_some() {
            self.clock.record_carrier();
        }
        self.update_peer_key(peer);
        self.endpoint.handle_carrier(peer, bytes_per_s);
        if let Some(links) = &mut self.catch_up_links {
            links.handle_carrier(peer, bytes_per_s);
        }
    }

    pub fn handle_carriers(&mut self, carriers: &[Carrier]) {
        if !carriers.is_empty() {
            self.clock.record_carrier();
        }
        carriers.iter().for_each(|carrier| self.update_peer_key(carrier.peer));
        self.endpoint.handle_carriers(carriers);
        if let Some(links) = &mut self.catch_up_links {
            links.handle_carriers(carriers);
        }
    }

    pub fn handle_datagram(&mut self, now: MissionTime, peer: NodeId, datagram: &[u8]) {
        if !self.peer_keys.contains_key(&peer) && !self.list_peer_keys(peer).is_empty() {
            self.update_peer_key(peer);
        }
        let layer = LinkLayer::Frame;
        match self.dispatch_datagram(self.clock.convert_reading(now), peer, datagram) {
            Ok(()) => self.versions.record_match(peer, layer),
            Err(FrameError::UnsupportedVersion(version)) if !self.list_peer_keys(peer).is_empty() => {
                let expected_version = FRAME_FORMAT_VERSION;
                self.versions.record_mismatch(VersionMismatch { peer, layer, version, expected_version });
            }
            Err(error) => tracing::trace!(%peer, %error, "dropped a frame"),
        }
    }

    pub fn handle_timeout(&mut self, now: MissionTime) {
        self.endpoint.handle_timeout(self.clock.convert_reading(now));
    }

    /// Reports the mission time since the start by a monotonic clock. See [`RunningClock`].
    pub fn handle_uptime(&mut self, now: MissionTime, uptime_ms: u64) {
        self.clock.handle_uptime(now, uptime_ms);
    }

    pub fn get_clock(&self) -> &RunningClock {
        &self.clock
    }

    pub fn restart_sessions(&mut self) {
        self.endpoint.restart_sessions();
    }

    pub(crate) fn list_frame_losses(&self) -> impl Iterator<Item = (NodeId, FrameLoss)> {
        self.endpoint.list_frame_losses()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.endpoint.poll_event()
    }

    /// Returns every frame that may be sent now. See [`Endpoint::poll_transmit`].
    pub fn poll_transmits(
        &mut self,
        now: MissionTime,
        mut pull_message: impl FnMut(NodeId) -> Option<Vec<u8>>,
    ) -> Vec<Transmit> {
        let now = self.clock.convert_reading(now);
        std::iter::from_fn(|| self.endpoint.poll_transmit(now, &mut pull_message)).collect()
    }

    /// Returns the messages from peers with unregistered keys. Anyone can have sent them.
    pub(crate) fn take_unauthenticated_messages(&mut self, now: MissionTime) -> Vec<Vec<u8>> {
        let Some(links) = &mut self.catch_up_links else { return Vec::new() };
        links.take_messages(now)
    }

    /// Returns the frames for peers with unregistered keys. Anyone can read them.
    pub(crate) fn poll_head_requests(
        &mut self,
        now: MissionTime,
        create_request: impl Fn() -> Vec<u8>,
    ) -> Vec<Transmit> {
        let Some(links) = &mut self.catch_up_links else { return Vec::new() };
        links.poll_transmits(now, create_request)
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        let catch_up_deadline = self.catch_up_links.as_ref().and_then(CatchUpLinks::get_deadline);
        self.endpoint.get_deadline().into_iter().chain(catch_up_deadline).min()
    }

    fn dispatch_datagram(&mut self, now: MissionTime, peer: NodeId, datagram: &[u8]) -> Result<(), FrameError> {
        let result = self.endpoint.handle_datagram(now, peer, datagram);
        let Some(links) = &mut self.catch_up_links else { return result };
        match result {
            Ok(()) => links.record_authentication(peer),
            Err(FrameError::UnknownPeer | FrameError::InvalidTag) => {
                let registered_keys = self.peer_keys.get(&peer).map_or(&[][..], Vec::as_slice);
                let sender_key =
                    EncryptedFrame::parse(datagram)?.sender_key.filter(|key| !registered_keys.contains(key));
                return links.handle_datagram(now, &mut self.identity, (peer, sender_key), datagram);
            }
            Err(_) => {}
        }
        result
    }

    fn list_peer_keys(&self, peer: NodeId) -> Vec<X25519PublicKey> {
        let registered_keys = [self.registry.get_satellite_keys(peer), self.registry.get_node_keys(peer)];
        let mut keys = Vec::from_iter(registered_keys.into_iter().flatten().map(|keys| keys.x25519));
        keys.dedup();
        if keys.is_empty() {
            keys.extend(self.past_satellite_keys.get(&peer));
        }
        keys
    }

    fn update_peer_key(&mut self, peer: NodeId) {
        let keys = self.list_peer_keys(peer);
        if self.peer_keys.get(&peer) != Some(&keys) {
            let secrets = Vec::from_iter(keys.iter().flat_map(|key| self.identity.derive_secrets(key)));
            self.endpoint.set_peer_secrets(peer, &secrets);
            self.peer_keys.insert(peer, keys);
            if let Some(links) = &mut self.catch_up_links {
                links.remove_links(peer);
            }
        }
    }
}
