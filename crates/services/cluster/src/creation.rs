//! Writes a new cluster directory.

use crate::cluster::{
    ACTUAL_PLAN_FILE, CLOCK_FILE, DATA_DIRECTORY, GENESIS_FILE, KEY_FILE, MANIFEST_FILE, Manifest, PLAN_FILE,
};
use crate::public_keys::read_genesis_keys;
use crate::{Cluster, ClusterError, PortReservation, ProcessId};
use orbital_config::{
    ClientProfile, ClockConfig, ConfigFile, EmulatorConfig, FormatVersion, GatewayAddress, GatewayConfig,
    LinkConditions, NodeFiles, RadioAddress, RadioConfig, SatelliteConfig, ValidatorAddress, ValidatorConfig,
    write_key_file, write_text,
};
use orbital_contact_plan::ContactPlan;
use orbital_protocol::{
    Fleet, FleetSpec, Genesis, KeyOwner, LogId, NodeId, StandardScheme, ValidatorId, create_standard_signer,
};
use std::collections::BTreeMap;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

const DICTIONARY_FILE: &str = "dictionary.xtce";

/// Everything that distinguishes one new cluster from another.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// Sizes, principals and parameters. Without `parameters.has_wan`, no node lists an address in another center.
    pub spec: FleetSpec,
    /// Derives every key. It is not stored.
    pub key_seed: [u8; 32],
    /// Takes every public key from this directory instead, and writes no secret key.
    pub public_key_directory: Option<PathBuf>,
    /// What the nodes are told. It must be the plan that `spec` names.
    pub plan: ContactPlan,
    /// The text of the command dictionary that `spec` names.
    pub dictionary: Option<String>,
    /// What the emulator replays. `None`: the plan.
    pub actual: Option<ContactPlan>,
    pub link: LinkConditions,
    pub link_seed: u64,
    /// Mission seconds per wall second. The mission starts when the cluster is created.
    pub speed: f64,
    /// Machines, to which the processes are assigned in turn. Consecutive validators get different machines.
    pub hosts: Vec<IpAddr>,
    /// Overrides the assignment for the processes that a selector matches. The last match counts.
    pub placements: Vec<(String, IpAddr)>,
    /// Assigns consecutive ports from here, unchecked. `None`: ports that are free on this machine.
    pub first_port: Option<u16>,
}

impl ClusterOptions {
    /// Returns the options for a cluster on this machine, with random keys and ideal links, on wall time.
    pub fn new(satellite_count: u16, center_count: u16, plan: ContactPlan, has_wan: bool) -> Self {
        Self {
            spec: orbital_root::create_fleet_spec(satellite_count, center_count, &plan, has_wan),
            key_seed: rand::random(),
            public_key_directory: None,
            plan,
            dictionary: None,
            actual: None,
            link: LinkConditions::default(),
            link_seed: 0,
            speed: 1.0,
            hosts: vec![Ipv4Addr::LOCALHOST.into()],
            placements: Vec::new(),
            first_port: None,
        }
    }

    /// Returns the source of every secret key of the cluster.
    pub fn create_fleet(&self) -> Fleet {
        Fleet::new(self.key_seed, create_standard_signer)
    }
}

/// Writes a cluster into `directory`, which must be empty or absent. The result holds the lock on its ports.
pub fn create_cluster(directory: &Path, options: &ClusterOptions) -> Result<Cluster, ClusterError> {
    if fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(ClusterError::DirectoryNotEmpty(directory.to_owned()));
    }
    let mut clock = ClockConfig::start_after(Duration::ZERO, options.speed);
    let mut spec = options.spec.clone();
    match spec.mission_start_unix_ms {
        0 => spec.mission_start_unix_ms = clock.origin_unix_ms,
        origin_unix_ms => clock.origin_unix_ms = origin_unix_ms,
    }
    let genesis = match &options.public_key_directory {
        Some(key_directory) => read_genesis_keys(&spec, key_directory)?,
        None => options.create_fleet().create_genesis(&spec),
    };
    validate_options(options, &genesis, &clock).map_err(ClusterError::InvalidOptions)?;

    let mut ports = PortReservation::default();
    let mut addresses = Addresses::default();
    for (index, id) in list_processes(&genesis).into_iter().enumerate() {
        addresses.assign_address(id, choose_host(options, id, index), options.first_port, &mut ports)?;
    }
    let manifest =
        Manifest { version: FormatVersion, port_blocks: ports.get_blocks(), processes: addresses.processes.clone() };
    let cluster = Cluster { directory: directory.to_owned(), manifest, ports: Some(Arc::new(ports)) };

    write_text(&directory.join(GENESIS_FILE), &genesis.to_json())?;
    write_text(&directory.join(PLAN_FILE), &options.plan.format_ionrc())?;
    if let Some(text) = &options.dictionary {
        write_text(&directory.join(DICTIONARY_FILE), text)?;
    }
    write_text(&directory.join(ACTUAL_PLAN_FILE), &options.actual.as_ref().unwrap_or(&options.plan).format_ionrc())?;
    clock.write_file(&directory.join(CLOCK_FILE))?;
    let writer = ClusterWriter { cluster: &cluster, options, addresses };
    cluster.get_process_ids().into_iter().try_for_each(|id| writer.write_process(id))?;
    writer.write_principals(&genesis)?;
    // The manifest comes last, so that an interrupted creation cannot be opened.
    cluster.manifest.write_file(&directory.join(MANIFEST_FILE))?;
    Ok(cluster)
}

fn validate_options(options: &ClusterOptions, genesis: &Genesis, clock: &ClockConfig) -> Result<(), String> {
    genesis.validate(&StandardScheme::default()).map_err(|error| error.to_string())?;
    clock.validate_fields()?;
    options.link.validate_fields()?;
    let mut names = std::collections::BTreeSet::new();
    for (name, _) in &options.spec.principals {
        let is_file_name =
            !name.starts_with('.') && name.chars().all(|letter| letter.is_alphanumeric() || "-_.@".contains(letter));
        if !is_file_name || !names.insert(name) {
            return Err(format!(
                "principal name `{name}` is repeated, or has other characters than letters, digits and -_.@"
            ));
        }
    }
    if options.hosts.is_empty() {
        return Err("hosts is empty".to_owned());
    }
    let mut planned_nodes = [&options.plan].into_iter().chain(&options.actual).flat_map(ContactPlan::collect_nodes);
    if let Some(node) = planned_nodes.find(|&node| genesis.registry.get_node_keys(node).is_none()) {
        return Err(format!("the contact plan names node {node}, which is not in the fleet"));
    }
    let ids = list_processes(genesis);
    match options.placements.iter().find(|(selector, _)| !ids.iter().any(|id| id.matches_selector(selector))) {
        Some((selector, _)) => Err(format!("placement `{selector}` matches no process")),
        None => Ok(()),
    }
}

fn list_processes(genesis: &Genesis) -> Vec<ProcessId> {
    let registry = &genesis.registry;
    let validators = registry.centers.iter().flat_map(|(&center, keys)| {
        let numbers = (0..keys.epochs[0].members.len()).map(ValidatorId::from_index);
        numbers.map(move |number| ProcessId::Validator { center, number })
    });
    let gateways = registry.centers.keys().copied().map(ProcessId::Gateway);
    let satellites = registry.committee.members.iter().map(|member| ProcessId::Satellite(member.id));
    validators.chain(gateways).chain(satellites).chain([ProcessId::Emulator]).collect()
}

fn choose_host(options: &ClusterOptions, id: ProcessId, index: usize) -> IpAddr {
    let placement = options.placements.iter().rfind(|(selector, _)| id.matches_selector(selector));
    placement.map_or(options.hosts[index % options.hosts.len()], |(_, host)| *host)
}

/// One port per process. A gateway uses its port for both TCP and its radio's UDP.
#[derive(Default)]
struct Addresses {
    processes: BTreeMap<ProcessId, SocketAddr>,
    validators: Vec<ValidatorAddress>,
    gateways: Vec<GatewayAddress>,
    radios: Vec<RadioAddress>,
}

impl Addresses {
    fn assign_address(
        &mut self,
        id: ProcessId,
        host: IpAddr,
        first_port: Option<u16>,
        ports: &mut PortReservation,
    ) -> Result<(), ClusterError> {
        let port = match first_port {
            None => ports.allocate_port()?,
            Some(first_port) => u16::try_from(usize::from(first_port) + self.processes.len()).map_err(|_| {
                ClusterError::InvalidOptions(format!("first_port {first_port} leaves no port for {id}"))
            })?,
        };
        let address = SocketAddr::new(host, port);
        self.processes.insert(id, address);
        match id {
            ProcessId::Emulator => {}
            ProcessId::Validator { center, number } => {
                self.validators.push(ValidatorAddress { center, number, address })
            }
            ProcessId::Gateway(center) => {
                self.gateways.push(GatewayAddress { center, address });
                self.radios.push(RadioAddress { node: center, address });
            }
            ProcessId::Satellite(node) => self.radios.push(RadioAddress { node, address }),
        }
        Ok(())
    }
}

struct ClusterWriter<'a> {
    cluster: &'a Cluster,
    options: &'a ClusterOptions,
    addresses: Addresses,
}

impl ClusterWriter<'_> {
    fn write_process(&self, id: ProcessId) -> Result<(), ClusterError> {
        let data_directory = self.cluster.get_data_directory(id);
        fs::create_dir_all(&data_directory).map_err(ClusterError::from_io("create", &data_directory))?;
        let (version, path, root) = (FormatVersion, self.cluster.get_config_path(id), Path::new(".."));
        let listen = self.addresses.processes[&id];
        let radio = RadioConfig { listen, modem: self.addresses.processes[&ProcessId::Emulator] };
        let plan = root.join(PLAN_FILE);
        let is_reachable = |center| self.options.spec.parameters.has_wan || Some(center) == id.get_center();
        let mut validators = self.addresses.validators.clone();
        let mut gateways = self.addresses.gateways.clone();
        validators.retain(|peer| is_reachable(peer.center) && peer.address != listen);
        gateways.retain(|peer| is_reachable(peer.center) && peer.address != listen);
        match id {
            ProcessId::Validator { center, number } => {
                let node = self.write_node_key(id, KeyOwner::Validator(LogId { center, epoch: 0 }, number))?;
                validators.retain(|peer| peer.center == center);
                let scrub_bytes_per_s = ValidatorConfig::get_default_scrub_rate();
                ValidatorConfig {
                    version,
                    center,
                    number,
                    listen,
                    scrub_bytes_per_s,
                    node,
                    archive: None,
                    mirror: Default::default(),
                    validators,
                    gateways,
                }
                .write_file(&path)?;
            }
            ProcessId::Gateway(center) => {
                let node = self.write_node_key(id, KeyOwner::Gateway(center))?;
                let dictionary = self.options.dictionary.as_ref().map(|_| root.join(DICTIONARY_FILE));
                GatewayConfig { version, center, listen, plan, dictionary, node, radio, validators, gateways }
                    .write_file(&path)?;
            }
            ProcessId::Satellite(satellite) => {
                let node = self.write_node_key(id, KeyOwner::Satellite(satellite))?;
                SatelliteConfig { version, satellite, plan, node, radio, forwarding: None, counter: None }
                    .write_file(&path)?;
                let config = SatelliteConfig::read_file(&path)?;
                // A file stands in for the counter's medium, except in a fleet whose nodes hold their own keys.
                if self.options.public_key_directory.is_none() {
                    write_text(&config.get_counter().path, "")?;
                }
                let result = orbital_satellite::provision_satellite(&config).map_err(std::io::Error::other);
                result.map_err(ClusterError::from_io("provision", &data_directory))?;
            }
            ProcessId::Emulator => EmulatorConfig {
                version,
                listen,
                clock: root.join(CLOCK_FILE),
                plan: root.join(ACTUAL_PLAN_FILE),
                data_directory: DATA_DIRECTORY.into(),
                seed: self.options.link_seed,
                link: self.options.link,
                radios: self.addresses.radios.clone(),
            }
            .write_file(&path)?,
        }
        Ok(())
    }

    fn write_key(&self, path: &Path, owner: KeyOwner) -> Result<(), ClusterError> {
        if self.options.public_key_directory.is_none() {
            write_key_file(path, &self.options.create_fleet().derive_seed(owner))?;
        }
        Ok(())
    }

    fn write_node_key(&self, id: ProcessId, owner: KeyOwner) -> Result<NodeFiles, ClusterError> {
        self.write_key(&self.cluster.get_process_directory(id).join(KEY_FILE), owner)?;
        Ok(NodeFiles {
            genesis: Path::new("..").join(GENESIS_FILE),
            key: KEY_FILE.into(),
            data_directory: DATA_DIRECTORY.into(),
            clock: Path::new("..").join(CLOCK_FILE),
            clock_offset_ms: 0,
            next_key: None,
            log_directory: NodeFiles::get_default_log_directory(),
        })
    }

    fn write_principals(&self, genesis: &Genesis) -> Result<(), ClusterError> {
        let profile = ClientProfile {
            version: FormatVersion,
            genesis: Path::new("../..").join(GENESIS_FILE),
            key: KEY_FILE.into(),
            clock: Path::new("../..").join(CLOCK_FILE),
            data_directory: DATA_DIRECTORY.into(),
            center: NodeId::FIRST_CENTER,
            validators: self.addresses.validators.clone(),
            gateways: self.addresses.gateways.clone(),
        };
        for (&id, principal) in &genesis.registry.principals {
            let path = self.cluster.get_profile_path(&principal.name);
            self.write_key(&path.with_file_name(KEY_FILE), KeyOwner::Principal(id))?;
            profile.write_file(&path)?;
        }
        (0..self.options.spec.governance_key_count).try_for_each(|index| {
            self.write_key(&self.cluster.get_governance_key_path(index), KeyOwner::Governance(index))
        })
    }
}
