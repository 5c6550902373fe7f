//! A link endpoint whose keys follow the registry.

use crate::NodeSetup;
use orbital_link::modem::Carrier;
use orbital_link::{Endpoint, Event, Transmit};
use orbital_protocol::{codec::Statement, *};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Derives a peer's link keys on first contact, from each key of this node and the peer's registered key.
///
/// A peer's replaced key is never accepted. Links survive a rotation because the rotating node holds both keys.
pub struct Radio {
    endpoint: Endpoint,
    signers: Vec<Arc<dyn Signer>>,
    registry: Hashed<Registry>,
    /// The key from which each peer's current link keys were derived.
    peer_keys: BTreeMap<NodeId, Option<X25519PublicKey>>,
}

impl Radio {
    pub fn new(setup: &NodeSetup, registry: Hashed<Registry>) -> Self {
        let seed = codec::hash_value("orbital/1/link-instance", &setup.entropy).0;
        let seed = u64::from_le_bytes(std::array::from_fn(|index| seed[index]));
        let endpoint =
            Endpoint::new(setup.node, setup.genesis.compute_hash().0, seed).with_clock_speed(setup.clock_speed);
        Self { endpoint, signers: setup.signers.clone(), registry, peer_keys: BTreeMap::new() }
    }

    pub fn set_registry(&mut self, registry: &Hashed<Registry>) {
        if registry.get_hash() != self.registry.get_hash() {
            self.registry = registry.clone();
            for peer in self.peer_keys.keys().copied().collect::<Vec<_>>() {
                self.update_peer_key(peer);
            }
        }
    }

    pub fn handle_carrier(&mut self, peer: NodeId, bytes_per_s: Option<u32>) {
        self.update_peer_key(peer);
        self.endpoint.handle_carrier(peer, bytes_per_s);
    }

    pub fn handle_carriers(&mut self, carriers: &[Carrier]) {
        carriers.iter().for_each(|carrier| self.update_peer_key(carrier.peer));
        self.endpoint.handle_carriers(carriers);
    }

    pub fn handle_datagram(&mut self, now: MissionTime, peer: NodeId, datagram: &[u8]) {
        if !self.peer_keys.contains_key(&peer) && self.registry.get_node_keys(peer).is_some() {
            self.update_peer_key(peer);
        }
        if let Err(error) = self.endpoint.handle_datagram(now, peer, datagram) {
            tracing::trace!(%peer, %error, "dropped a frame");
        }
    }

    pub fn handle_timeout(&mut self, now: MissionTime) {
        self.endpoint.handle_timeout(now);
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
        std::iter::from_fn(|| self.endpoint.poll_transmit(now, &mut pull_message)).collect()
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        self.endpoint.get_deadline()
    }

    fn update_peer_key(&mut self, peer: NodeId) {
        let key = self.registry.get_node_keys(peer).map(|keys| keys.x25519);
        if self.peer_keys.insert(peer, key) != Some(key) {
            let derive_secrets = |key| self.signers.iter().map(move |signer| signer.derive_shared_secret(&key));
            self.endpoint.set_peer_secrets(peer, &key.into_iter().flat_map(derive_secrets).collect::<Vec<_>>());
        }
    }
}
