//! The addresses of a cluster's processes, and who is told which.

use crate::{ClusterError, PortReservation, ProcessId};
use orbital_config::{GatewayAddress, RadioAddress, ValidatorAddress};
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

/// Where new processes listen. The fields are those of [`crate::ClusterOptions`].
#[derive(Clone, Debug)]
pub struct Placement {
    pub hosts: Vec<IpAddr>,
    pub placements: Vec<(String, IpAddr)>,
    pub first_port: Option<u16>,
}

impl Placement {
    pub(crate) fn assign_addresses(
        &self,
        ids: &[ProcessId],
        ports: &mut PortReservation,
    ) -> Result<Addresses, ClusterError> {
        if self.hosts.is_empty() {
            return Err(ClusterError::InvalidOptions("hosts is empty".to_owned()));
        }
        let is_unused = |selector: &str| !ids.iter().any(|id| id.matches_selector(selector));
        if let Some((selector, _)) = self.placements.iter().find(|(selector, _)| is_unused(selector)) {
            return Err(ClusterError::InvalidOptions(format!("placement `{selector}` matches no process")));
        }
        let mut addresses = BTreeMap::new();
        for (index, &id) in ids.iter().enumerate() {
            let placement = self.placements.iter().rfind(|(selector, _)| id.matches_selector(selector));
            let host = placement.map_or(self.hosts[index % self.hosts.len()], |(_, host)| *host);
            addresses.insert(id, SocketAddr::new(host, self.assign_port(index, ports)?));
        }
        Ok(Addresses(addresses))
    }

    pub(crate) fn assign_port(&self, index: usize, ports: &mut PortReservation) -> Result<u16, ClusterError> {
        let Some(first_port) = self.first_port else { return ports.allocate_port() };
        u16::try_from(usize::from(first_port) + index).map_err(|_| {
            ClusterError::InvalidOptions(format!("first_port {first_port} leaves no port for process {}", index + 1))
        })
    }
}

/// One port per process. A gateway uses its port for both TCP and its radio's UDP.
#[derive(Default)]
pub(crate) struct Addresses(pub BTreeMap<ProcessId, SocketAddr>);

impl Addresses {
    /// Returns the addresses that the configuration of `id` lists.
    pub fn select_peers(&self, id: ProcessId, has_wan: bool) -> Self {
        let is_listed = |peer: ProcessId| match (id, peer) {
            (ProcessId::Emulator, _) => true,
            (ProcessId::Validator { .. }, ProcessId::Validator { .. }) => peer.get_center() == id.get_center(),
            _ => has_wan || peer.get_center() == id.get_center(),
        };
        let mut peers = self.0.clone();
        peers.retain(|&peer, _| peer != id && is_listed(peer));
        Self(peers)
    }

    pub fn list_validators(&self) -> Vec<ValidatorAddress> {
        Vec::from_iter(self.0.iter().filter_map(|(&id, &address)| match id {
            ProcessId::Validator { center, number } => Some(ValidatorAddress { center, number, address }),
            _ => None,
        }))
    }

    pub fn list_gateways(&self) -> Vec<GatewayAddress> {
        let radios = self.list_radios().into_iter().filter(|radio| radio.node.is_center());
        radios.map(|radio| GatewayAddress { center: radio.node, address: radio.address }).collect()
    }

    pub fn list_radios(&self) -> Vec<RadioAddress> {
        Vec::from_iter(self.0.iter().filter_map(|(&id, &address)| match id {
            ProcessId::Gateway(node) | ProcessId::Satellite(node) => Some(RadioAddress { node, address }),
            _ => None,
        }))
    }
}
