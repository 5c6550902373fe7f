//! The ground network between centers, as one TCP proxy per center and remote process.

use crate::context::Context;
use orbital_cluster::ProcessId;
use orbital_config::{ConfigFile, GatewayAddress, GatewayConfig, ValidatorAddress, ValidatorConfig};
use orbital_protocol::NodeId;
use orbital_scenario::{Conditions, FaultKind};
use orbital_workload::{IsolationSwitch, TcpProxy};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

/// A proxy cannot add less wall time than this.
const MIN_DELAY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Wan {
    /// By dialing center and dialed center, with whether the path is cut.
    switches: BTreeMap<(NodeId, NodeId), (IsolationSwitch, bool)>,
    /// By dialing center and dialed address.
    proxies: BTreeMap<(NodeId, SocketAddr), TcpProxy>,
}

impl Wan {
    /// Points every address in another center at a proxy, if the scenario has a partition or a delay that a proxy
    /// can add. Call it inside a tokio runtime, before any process starts.
    pub fn install_proxies(context: &Context) -> anyhow::Result<Self> {
        let scenario = &context.scenario;
        let mut wan = Self::default();
        let delay = context.clock.convert_to_wall_duration(Duration::from_millis(scenario.ground.wan_delay_ms));
        let delay = if delay < MIN_DELAY { Duration::ZERO } else { delay };
        let has_partition = scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::WanPartition { .. }));
        if !scenario.ground.wan || (delay.is_zero() && !has_partition) {
            return Ok(wan);
        }
        let validators = context.profile.validators.iter().map(|validator| (validator.center, validator.address));
        let gateways = context.profile.gateways.iter().map(|gateway| (gateway.center, gateway.address));
        for (target_center, address) in validators.chain(gateways) {
            for center in scenario.fleet.get_centers().filter(|&center| center != target_center) {
                let (switch, _) = wan.switches.entry((center, target_center)).or_default();
                wan.proxies.insert((center, address), TcpProxy::start_proxy(address, vec![switch.clone()], delay)?);
            }
        }
        for id in context.cluster.get_process_ids() {
            let path = context.cluster.get_config_path(id);
            match id {
                ProcessId::Validator { center, .. } => ValidatorConfig::update_file(&path, |config| {
                    wan.redirect_addresses(center, &mut config.validators, &mut config.gateways);
                    // Another center's gateway would announce addresses that bypass the proxies.
                    config.mirror.validators.clone_from(&context.profile.validators);
                    wan.redirect_addresses(center, &mut config.mirror.validators, &mut []);
                })?,
                ProcessId::Gateway(center) => GatewayConfig::update_file(&path, |config| {
                    wan.redirect_addresses(center, &mut config.validators, &mut config.gateways);
                })?,
                ProcessId::Emulator | ProcessId::Satellite(_) | ProcessId::Planner(_) => {}
            }
        }
        Ok(wan)
    }

    pub fn apply_conditions(&mut self, conditions: &Conditions) {
        for (&(center, target_center), (switch, is_cut)) in &mut self.switches {
            let was_cut = std::mem::replace(is_cut, !conditions.are_centers_connected(center, target_center));
            match (was_cut, *is_cut) {
                (false, true) => switch.isolate_node(),
                (true, false) => switch.reconnect_node(),
                _ => {}
            }
        }
    }

    fn redirect_addresses(&self, center: NodeId, validators: &mut [ValidatorAddress], gateways: &mut [GatewayAddress]) {
        let validator_addresses = validators.iter_mut().map(|validator| &mut validator.address);
        for address in validator_addresses.chain(gateways.iter_mut().map(|gateway| &mut gateway.address)) {
            *address = self.proxies.get(&(center, *address)).map_or(*address, TcpProxy::get_address);
        }
    }
}
