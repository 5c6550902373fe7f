//! Writes a new cluster directory.

use crate::addresses::{Addresses, Placement};
use crate::archives::resolve_archive_location;
use crate::cluster::{
    ACTUAL_PLAN_FILE, CLOCK_FILE, DATA_DIRECTORY, DICTIONARY_FILE, GENESIS_FILE, KEY_FILE, MANIFEST_FILE, Manifest,
    PLAN_FILE,
};
use crate::planner_files::find_planner_name;
use crate::process_files::ProcessWriter;
use crate::public_keys::read_genesis_keys;
use crate::{Cluster, ClusterError, PlannerFiles, PortReservation, ProcessId};
use orbital_config::{
    ClientProfile, ClockConfig, ConfigFile, EmulatorConfig, FormatVersion, LinkConditions, write_key_file, write_text,
};
use orbital_contact_plan::ContactPlan;
use orbital_protocol::{
    Fleet, FleetSpec, Genesis, Hash, KeyOwner, LogId, NodeId, StandardScheme, ValidatorId, create_standard_signer,
};
use std::fs;
use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// Everything that distinguishes one new cluster from another.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// Sizes, principals and parameters. Without `parameters.has_wan`, no node lists an address in another center.
    pub spec: FleetSpec,
    /// They get processes and keys, and the plans may name them, but governance must still register them.
    pub unregistered_satellites: Vec<NodeId>,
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
    /// `None`: the cluster has no planner service.
    pub planner: Option<PlannerFiles>,
    pub link: LinkConditions,
    pub link_seed: u64,
    /// The ground links carry CCSDS transfer frames instead of the modem format.
    pub has_frames: bool,
    /// Mission seconds per wall second. The mission starts when the cluster is created.
    pub speed: f64,
    /// Machines, to which the processes are assigned in turn. Consecutive validators get different machines.
    pub hosts: Vec<IpAddr>,
    /// Overrides the assignment for the processes that a selector matches. The last match counts.
    pub placements: Vec<(String, IpAddr)>,
    /// Assigns consecutive ports from here, unchecked. `None`: ports that are free on this machine.
    pub first_port: Option<u16>,
    /// A directory or `s3://BUCKET/PREFIX`, below which the validators of each center form an archive group. `{center}` stands
    /// for the center's number.
    pub archive: Option<String>,
}

impl ClusterOptions {
    /// Returns the options for a cluster on this machine, with random keys and ideal links, on wall time.
    pub fn new(satellite_count: u16, center_count: u16, plan: ContactPlan, has_wan: bool) -> Self {
        Self {
            spec: orbital_root::create_fleet_spec(satellite_count, center_count, &plan, has_wan),
            unregistered_satellites: Vec::new(),
            key_seed: rand::random(),
            public_key_directory: None,
            plan,
            dictionary: None,
            actual: None,
            planner: None,
            link: LinkConditions::default(),
            link_seed: 0,
            has_frames: false,
            speed: 1.0,
            hosts: vec![Ipv4Addr::LOCALHOST.into()],
            placements: Vec::new(),
            first_port: None,
            archive: None,
        }
    }

    /// Returns the source of every secret key of the cluster.
    pub fn create_fleet(&self) -> Fleet {
        Fleet::new(self.key_seed, create_standard_signer)
    }
}

/// Returns the [`ClusterOptions::key_seed`] for `cluster init --insecure-key-seed TEXT`.
pub fn derive_insecure_key_seed(text: &str) -> [u8; 32] {
    Hash::compute(text.as_bytes()).0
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

    let archive = options.archive.as_deref().map(resolve_archive_location).transpose()?;
    let mut ports = PortReservation::default();
    let placement = Placement {
        hosts: options.hosts.clone(),
        placements: options.placements.clone(),
        first_port: options.first_port,
    };
    let mut ids = list_processes(&genesis);
    ids.extend(options.unregistered_satellites.iter().copied().map(ProcessId::Satellite));
    ids.extend(options.planner.iter().flat_map(|files| 1..=files.instance_count).map(ProcessId::Planner));
    let addresses = placement.assign_addresses(&ids, &mut ports)?;
    let frame_port = options.has_frames.then(|| placement.assign_port(ids.len(), &mut ports)).transpose()?;
    let frame_radio = frame_port.map(|port| (addresses.0[&ProcessId::Emulator].ip(), port).into());
    let manifest = Manifest {
        version: FormatVersion,
        port_blocks: ports.get_blocks(),
        archive,
        frame_radio,
        processes: addresses.0.clone(),
    };
    let cluster = Cluster { directory: directory.to_owned(), manifest, ports: Some(Arc::new(ports)) };

    write_text(&directory.join(GENESIS_FILE), &genesis.to_json())?;
    write_text(&directory.join(PLAN_FILE), &options.plan.format_ionrc())?;
    if let Some(text) = &options.dictionary {
        write_text(&directory.join(DICTIONARY_FILE), text)?;
    }
    write_text(&directory.join(ACTUAL_PLAN_FILE), &options.actual.as_ref().unwrap_or(&options.plan).format_ionrc())?;
    clock.write_file(&directory.join(CLOCK_FILE))?;
    let has_secret_keys = options.public_key_directory.is_none();
    if has_secret_keys {
        write_keys(&cluster, options, &genesis)?;
    }
    let writer = ProcessWriter {
        cluster: &cluster,
        has_wan: spec.parameters.has_wan,
        has_secret_keys,
        genesis_format: genesis.registry.get_format(),
    };
    cluster.get_process_ids().into_iter().try_for_each(|id| writer.write_process(id))?;
    EmulatorConfig::update_file(&cluster.get_config_path(ProcessId::Emulator), |config| {
        config.seed = options.link_seed;
        config.link = options.link;
    })?;
    write_profiles(&cluster, &addresses, &genesis)?;
    if let Some(files) = &options.planner {
        cluster.write_planner_files(files, &genesis.registry, has_secret_keys)?;
    }
    // The manifest comes last, so that an interrupted creation cannot be opened.
    cluster.manifest.write_file(&directory.join(MANIFEST_FILE))?;
    Ok(cluster)
}

fn validate_options(options: &ClusterOptions, genesis: &Genesis, clock: &ClockConfig) -> Result<(), String> {
    let head = genesis.create_snapshot();
    head.check_size_with(&head.state).map_err(|error| error.to_string())?;
    genesis.validate(&StandardScheme::default()).map_err(|error| error.to_string())?;
    clock.validate_fields()?;
    options.link.validate_fields()?;
    if options.planner.is_some() {
        find_planner_name(&genesis.registry, ProcessId::Planner(1))?;
    }
    let mut names = std::collections::BTreeSet::new();
    for (name, _) in &options.spec.principals {
        if !crate::host::is_principal_name(name) || !names.insert(name) {
            return Err(format!(
                "principal name `{name}` is repeated, or has other characters than letters, digits and -_.@"
            ));
        }
    }
    let mut planned_nodes = [&options.plan].into_iter().chain(&options.actual).flat_map(ContactPlan::collect_nodes);
    let is_known =
        |node| genesis.registry.get_node_keys(node).is_some() || options.unregistered_satellites.contains(&node);
    if let Some(node) = planned_nodes.find(|&node| !is_known(node)) {
        return Err(format!("the contact plan names node {node}, which is not in the fleet"));
    }
    Ok(())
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

fn write_keys(cluster: &Cluster, options: &ClusterOptions, genesis: &Genesis) -> Result<(), ClusterError> {
    let write_key = |path: PathBuf, owner| write_key_file(&path, &options.create_fleet().derive_seed(owner));
    for id in cluster.get_process_ids() {
        let owner = match id {
            ProcessId::Emulator | ProcessId::Planner(_) => continue,
            ProcessId::Validator { center, number } => KeyOwner::Validator(LogId { center, epoch: 0 }, number),
            ProcessId::Gateway(center) => KeyOwner::Gateway(center),
            ProcessId::Satellite(satellite) => KeyOwner::Satellite(satellite),
        };
        write_key(cluster.get_key_path(id), owner)?;
    }
    for (&id, principal) in &genesis.registry.principals {
        write_key(cluster.get_profile_path(&principal.name).with_file_name(KEY_FILE), KeyOwner::Principal(id))?;
    }
    for index in 0..options.spec.governance_key_count {
        write_key(cluster.get_governance_key_path(index), KeyOwner::Governance(index))?;
    }
    Ok(())
}

fn write_profiles(cluster: &Cluster, addresses: &Addresses, genesis: &Genesis) -> Result<(), ClusterError> {
    let profile = ClientProfile {
        version: FormatVersion,
        genesis: Path::new("../..").join(GENESIS_FILE),
        key: KEY_FILE.into(),
        clock: Path::new("../..").join(CLOCK_FILE),
        data_directory: DATA_DIRECTORY.into(),
        center: NodeId::FIRST_CENTER,
        validators: addresses.list_validators(),
        gateways: addresses.list_gateways(),
    };
    for principal in genesis.registry.principals.values() {
        profile.write_file(&cluster.get_profile_path(&principal.name))?;
    }
    Ok(())
}
