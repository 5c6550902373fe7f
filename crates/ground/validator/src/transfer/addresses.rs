//! Where the validators of other centers are reached.
//!
//! A validator's configuration need not list them, because every gateway's does. An address is only a hint: the key
//! at that address is checked against the registry.

use orbital_config::ValidatorConfig;
use orbital_protocol::{MAX_CENTER_COUNT, MAX_VALIDATOR_COUNT, NodeId, Registry, ValidatorId};
use orbital_transfer::SourceId;
use std::{collections::BTreeMap, net::SocketAddr, time::Duration};
use tokio::sync::watch;

/// After a start, the gateways' lists arrive within this time.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(1);

/// The addresses that each gateway has announced, by the gateway's center.
#[derive(Default)]
pub(crate) struct AddressBook(watch::Sender<BTreeMap<NodeId, BTreeMap<SourceId, SocketAddr>>>);

impl AddressBook {
    pub fn replace_addresses(&self, gateway: NodeId, addresses: Vec<(NodeId, ValidatorId, SocketAddr)>) {
        let addresses = addresses.into_iter().take(MAX_CENTER_COUNT * MAX_VALIDATOR_COUNT);
        let addresses = addresses.map(|(center, number, address)| (SourceId { center, number }, address)).collect();
        self.0.send_modify(|announced| drop(announced.insert(gateway, addresses)));
    }

    /// Lists the addresses that this center's gateway announces for the center's validators, and that `config` lacks.
    pub fn list_new_peer_addresses(&self, config: &ValidatorConfig) -> Vec<SocketAddr> {
        let announced = self.0.borrow();
        let peers = announced.get(&config.center).into_iter().flatten().filter(|(id, _)| id.center == config.center);
        let is_configured = |address: &SocketAddr| {
            *address == config.listen || config.validators.iter().any(|peer| peer.address == *address)
        };
        peers.map(|(_, address)| *address).filter(|address| !is_configured(address)).take(MAX_VALIDATOR_COUNT).collect()
    }

    /// Returns the configured address of `source`. Without one, it returns those that this center's gateway and the
    /// source's gateway announce, so that neither gateway alone can cut off the source.
    pub async fn list_addresses(
        &self,
        config: &ValidatorConfig,
        registry: &Registry,
        source: SourceId,
    ) -> Vec<SocketAddr> {
        // The configuration of a replaced validator names the old machines.
        let peers = if source.center == SourceId::SUCCESSOR_CENTER { &[] } else { &config.validators[..] };
        let source = SourceId { center: source.resolve_center(registry, config.center), ..source };
        let mut configured = peers.iter().chain(&config.mirror.validators);
        if let Some(peer) = configured.find(|peer| (peer.center, peer.number) == (source.center, source.number)) {
            return vec![peer.address];
        }
        let list_announced = |announced: &BTreeMap<NodeId, BTreeMap<SourceId, SocketAddr>>| -> Vec<SocketAddr> {
            let gateways = [config.center, source.center].into_iter();
            gateways.filter_map(|gateway| announced.get(&gateway)?.get(&source).copied()).collect()
        };
        let mut changes = self.0.subscribe();
        let is_announced = changes.wait_for(|announced| !list_announced(announced).is_empty());
        drop(tokio::time::timeout(DISCOVERY_TIMEOUT, is_announced).await);
        let mut addresses = list_announced(&self.0.borrow());
        addresses.dedup();
        addresses
    }
}
