//! Adds the processes of a center or satellite to a cluster directory, and removes them. Governance does the rest.

use crate::addresses::Addresses;
use crate::cluster::MANIFEST_FILE;
use crate::process_files::ProcessWriter;
use crate::{Cluster, ClusterError, Placement, PortReservation, ProcessId};
use orbital_config::{
    ClientProfile, ConfigFile, EmulatorConfig, GatewayAddress, GatewayConfig, PlannerConfig, ValidatorAddress,
    ValidatorConfig,
};
use orbital_contact_plan::ScheduleId;
use orbital_protocol::NodeId;
use std::fs;

impl Cluster {
    /// Writes the directories of `ids`, which are all processes of `node`, and lists their addresses in every other
    /// configuration and profile. It keeps a secret key that exists.
    pub fn add_node(
        &mut self,
        node: NodeId,
        ids: &[ProcessId],
        placement: &Placement,
        has_secret_keys: bool,
    ) -> Result<(), ClusterError> {
        if let Some(id) = self.list_node_processes(node).first() {
            return Err(ClusterError::InvalidOptions(format!("the cluster already has {id}")));
        }
        // A failure means that a supervisor holds the blocks, which keeps them from being chosen just as well.
        let _own_ports = PortReservation::lock_blocks(&self.manifest.port_blocks);
        let mut ports = PortReservation::default();
        let added = placement.assign_addresses(ids, &mut ports)?;
        let is_reused = |address| added.0.values().any(|added| added == address);
        if let Some((id, address)) = self.manifest.processes.iter().find(|(_, address)| is_reused(*address)) {
            return Err(ClusterError::InvalidOptions(format!("{id} already has the address {address}")));
        }
        self.manifest.port_blocks.extend(ports.get_blocks());
        self.manifest.processes.extend(&added.0);
        let genesis_format = self.read_genesis()?.registry.get_format();
        let writer = ProcessWriter { cluster: self, has_wan: self.has_wan()?, has_secret_keys, genesis_format };
        for &id in ids {
            if has_secret_keys && !self.get_key_path(id).exists() {
                orbital_config::generate_key_files(&self.get_key_path(id))?;
            }
            writer.write_process(id)?;
        }
        drop(ports);
        self.replace_addresses(node, &added)
    }

    /// Removes the processes of `node` from the manifest, and their addresses from every file. Their directories stay.
    pub fn remove_node(&mut self, node: NodeId) -> Result<(), ClusterError> {
        let ids = self.list_node_processes(node);
        if ids.is_empty() {
            return Err(ClusterError::InvalidOptions(format!("the cluster has no node {node}")));
        }
        self.manifest.processes.retain(|id, _| !ids.contains(id));
        self.replace_addresses(node, &Addresses::default())
    }

    fn list_node_processes(&self, node: NodeId) -> Vec<ProcessId> {
        let ids = self.get_process_ids().into_iter();
        ids.filter(|id| id.get_center() == Some(node) || *id == ProcessId::Satellite(node)).collect()
    }

    /// Governance may have enabled the WAN since genesis. The gateways then list each other.
    fn has_wan(&self) -> Result<bool, ClusterError> {
        let lists_gateway =
            |id| GatewayConfig::read_file(&self.get_config_path(id)).is_ok_and(|config| !config.gateways.is_empty());
        Ok(self.read_genesis()?.registry.parameters.has_wan || self.get_process_ids().into_iter().any(lists_gateway))
    }

    /// Replaces only the entries of `node`, since an operator may have edited the others. The manifest comes last.
    fn replace_addresses(&self, node: NodeId, addresses: &Addresses) -> Result<(), ClusterError> {
        let replace_peers =
            |peers: &Addresses, validators: &mut Vec<ValidatorAddress>, gateways: &mut Vec<GatewayAddress>| {
                validators.retain(|peer| peer.center != node);
                validators.extend(peers.list_validators());
                gateways.retain(|peer| peer.center != node);
                gateways.extend(peers.list_gateways());
            };
        let has_wan = self.has_wan()?;
        for id in self.get_process_ids() {
            let path = self.get_config_path(id);
            let peers = addresses.select_peers(id, has_wan);
            match id {
                ProcessId::Emulator => EmulatorConfig::update_file(&path, |config| {
                    config.radios.retain(|radio| radio.node != node);
                    config.radios.extend(peers.list_radios());
                })?,
                ProcessId::Validator { .. } if node.is_center() => ValidatorConfig::update_file(&path, |config| {
                    replace_peers(&peers, &mut config.validators, &mut config.gateways);
                })?,
                ProcessId::Gateway(_) if node.is_center() => GatewayConfig::update_file(&path, |config| {
                    replace_peers(&peers, &mut config.validators, &mut config.gateways);
                })?,
                ProcessId::Planner(_) if node.is_center() => PlannerConfig::update_file(&path, |config| {
                    config.endpoints.remove(&ScheduleId::Station(node));
                    if !addresses.0.is_empty() {
                        config.endpoints.extend(self.create_emulator_endpoint(ScheduleId::Station(node)));
                    }
                })?,
                _ => {}
            }
        }
        let clients = self.directory.join("clients");
        for entry in fs::read_dir(&clients).map_err(ClusterError::from_io("list", &clients))? {
            let name = entry.map_err(ClusterError::from_io("list", &clients))?.file_name();
            let path = self.get_profile_path(&name.to_string_lossy());
            if node.is_center() && path.is_file() {
                ClientProfile::update_file(&path, |profile| {
                    replace_peers(addresses, &mut profile.validators, &mut profile.gateways);
                    if profile.center == node && addresses.0.is_empty() {
                        profile.center = profile.validators.first().map_or(node, |validator| validator.center);
                    }
                })?;
            }
        }
        Ok(self.manifest.write_file(&self.directory.join(MANIFEST_FILE))?)
    }
}
