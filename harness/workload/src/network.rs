//! Proxies on each connection that a fault or `[network]` may affect. Other connections are direct.

use crate::faults::{Validator, collect_candidates, get_process_id, list_validators};
use crate::proxy::{IsolationSwitch, TcpProxy};
use crate::shaping::{CappedLink, Shaping};
use crate::specification::{FaultKind, Workload};
use orbital_cluster::{Cluster, ProcessId};
use orbital_config::{ConfigFile, GatewayConfig, ValidatorAddress, ValidatorConfig};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

const MAX_THREAD_COUNT: usize = 4;

pub(crate) struct EmulatedNetwork {
    pub switches: BTreeMap<Validator, IsolationSwitch>,
    pub fault_delays: BTreeMap<Validator, Arc<Mutex<Duration>>>,
    /// These two apply between the validators of one center.
    links: BTreeMap<Validator, Arc<CappedLink>>,
    peer_delay: Duration,
    proxies: Vec<TcpProxy>,
    /// The addresses for clients.
    pub client_addresses: Vec<ValidatorAddress>,
    runtime: tokio::runtime::Runtime,
}

impl EmulatedNetwork {
    /// Rewrites the configuration files of `cluster`, whose processes must not have started.
    pub fn install_proxies(cluster: &Cluster, workload: &Workload) -> anyhow::Result<Self> {
        let list_candidates = |kind| collect_candidates(cluster, workload, kind).into_iter();
        let create_link = |validator| Some((validator, Arc::new(CappedLink::new(workload.network.node_mbit_s?))));
        let mut network = Self {
            switches: list_candidates(FaultKind::Isolate).map(|validator| (validator, Default::default())).collect(),
            fault_delays: list_candidates(FaultKind::Delay).map(|validator| (validator, Arc::default())).collect(),
            links: list_validators(cluster).filter_map(create_link).collect(),
            peer_delay: Duration::from_secs_f64(workload.network.delay_ms / 1e3),
            proxies: Vec::new(),
            client_addresses: Vec::new(),
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(std::thread::available_parallelism()?.get().min(MAX_THREAD_COUNT))
                .thread_name("proxy")
                .enable_all()
                .build()?,
        };
        let handle = network.runtime.handle().clone();
        let _context = handle.enter();
        for validator @ (center, number) in list_validators(cluster) {
            let id = get_process_id(validator);
            let mut result = Ok(());
            let mut address = cluster.get_address(id)?;
            network.insert_proxy(&mut address, None, Some(validator))?;
            network.client_addresses.push(ValidatorAddress { center, number, address });
            let path = cluster.get_config_path(id);
            ValidatorConfig::update_file(&path, |config| result = network.redirect_validator(validator, config))?;
            result?;
        }
        for center in workload.list_centers() {
            let path = cluster.get_config_path(ProcessId::Gateway(center));
            GatewayConfig::update_file(&path, |config| config.validators.clone_from(&network.client_addresses))?;
        }
        Ok(network)
    }

    fn redirect_validator(&mut self, validator: Validator, config: &mut ValidatorConfig) -> std::io::Result<()> {
        for peer in &mut config.validators {
            self.insert_proxy(&mut peer.address, Some(validator), Some((peer.center, peer.number)))?;
        }
        config
            .gateways
            .iter_mut()
            .try_for_each(|gateway| self.insert_proxy(&mut gateway.address, Some(validator), None))
    }

    /// `dialer` or `listener` is `None` if it is not a validator.
    fn insert_proxy(
        &mut self,
        address: &mut SocketAddr,
        dialer: Option<Validator>,
        listener: Option<Validator>,
    ) -> std::io::Result<()> {
        let endpoints = dialer.iter().chain(&listener);
        let switches: Vec<_> =
            endpoints.clone().filter_map(|validator| self.switches.get(validator).cloned()).collect();
        let is_shaped = dialer.zip(listener).is_some_and(|(dialer, listener)| dialer.0 == listener.0)
            && !(self.links.is_empty() && self.peer_delay.is_zero());
        let create_shaping = |sender: Option<Validator>| Shaping {
            delay: if is_shaped { self.peer_delay } else { Duration::ZERO },
            fault_delay: sender.and_then(|sender| self.fault_delays.get(&sender).cloned()).unwrap_or_default(),
            link: if is_shaped { sender.and_then(|sender| self.links.get(&sender).cloned()) } else { None },
        };
        let may_be_delayed = endpoints.clone().any(|validator| self.fault_delays.contains_key(validator));
        if is_shaped || may_be_delayed || !switches.is_empty() {
            let proxy = TcpProxy::start_shaped_proxy(*address, switches, [dialer, listener].map(create_shaping))?;
            *address = proxy.get_address();
            self.proxies.push(proxy);
        }
        Ok(())
    }
}
