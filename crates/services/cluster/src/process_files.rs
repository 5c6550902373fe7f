//! Writes the directory of one process.

use crate::addresses::Addresses;
use crate::cluster::{
    ACTUAL_PLAN_FILE, CLOCK_FILE, DATA_DIRECTORY, DICTIONARY_FILE, GENESIS_FILE, KEY_FILE, PLAN_FILE,
};
use crate::{Cluster, ClusterError, ProcessId};
use orbital_config::{
    ConfigFile, EmulatorConfig, FormatVersion, FrameConfig, GatewayConfig, NodeFiles, RadioConfig, SatelliteConfig,
    StandInConfig, ValidatorConfig, write_text,
};
use orbital_protocol::FleetFormat;
use orbital_satellite::migration::{get_stand_in_path, read_satellite_config};
use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU64;
use std::path::Path;

const MAX_FULL_RATE_SCRUBBER_COUNT: u64 = 7;

pub(crate) struct ProcessWriter<'a> {
    pub cluster: &'a Cluster,
    pub has_wan: bool,
    /// Marks a test fleet, whose satellites get stand-ins for their flight software and counter.
    pub has_secret_keys: bool,
    pub genesis_format: FleetFormat,
}

impl ProcessWriter<'_> {
    /// The validators of one host usually share a disk, whose syncs many scrubbers would delay by seconds.
    fn compute_scrub_rate(&self, host: IpAddr) -> NonZeroU64 {
        let is_on_host = |(id, address): &(&ProcessId, &SocketAddr)| {
            matches!(id, ProcessId::Validator { .. }) && address.ip() == host
        };
        let validator_count = self.cluster.manifest.processes.iter().filter(is_on_host).count() as u64;
        let total_rate = ValidatorConfig::get_default_scrub_rate().get() * MAX_FULL_RATE_SCRUBBER_COUNT;
        NonZeroU64::new(total_rate / validator_count.max(MAX_FULL_RATE_SCRUBBER_COUNT))
            .expect("the rate exceeds the count")
    }

    pub fn write_process(&self, id: ProcessId) -> Result<(), ClusterError> {
        let data_directory = self.cluster.get_data_directory(id);
        fs::create_dir_all(&data_directory).map_err(ClusterError::from_io("create", &data_directory))?;
        let version = FormatVersion;
        let path = self.cluster.get_config_path(id);
        let root = Path::new("..");
        let listen = self.cluster.get_address(id)?;
        let modem = self.cluster.get_address(ProcessId::Emulator)?;
        let frame_radio = self.cluster.manifest.frame_radio;
        let frames = frame_radio.map(|address| FrameConfig { radios: vec![address], parameters: Default::default() });
        let radio = RadioConfig { listen, modem: Some(modem), additional_modems: Vec::new(), frames: frames.clone() };
        let plan = root.join(PLAN_FILE);
        let peers = Addresses(self.cluster.manifest.processes.clone()).select_peers(id, self.has_wan);
        let validators = peers.list_validators();
        let gateways = peers.list_gateways();
        let node = create_node_files();
        // A node that was removed keeps its settings, its votes and its counter.
        let was_removed = path.exists();
        match id {
            ProcessId::Validator { .. } if was_removed => ValidatorConfig::update_file(&path, |config| {
                config.listen = listen;
                config.validators = validators;
                config.gateways = gateways;
            })?,
            ProcessId::Gateway(_) if was_removed => GatewayConfig::update_file(&path, |config| {
                config.listen = listen;
                config.radio = radio;
                config.validators = validators;
                config.gateways = gateways;
            })?,
            ProcessId::Validator { center, number } => {
                self.cluster.initialize_archive(id)?;
                let scrub_bytes_per_s = self.compute_scrub_rate(listen.ip());
                ValidatorConfig {
                    version,
                    center,
                    number,
                    listen,
                    scrub_bytes_per_s,
                    segment_bytes: None,
                    target_latency_ms: None,
                    destroyed_epochs: Vec::new(),
                    archive_group: self.cluster.list_archive_group(id),
                    node,
                    archive: None,
                    mirror: Default::default(),
                    validators,
                    gateways,
                }
                .write_file(&path)?;
            }
            ProcessId::Gateway(center) => {
                let dictionary =
                    self.cluster.directory.join(DICTIONARY_FILE).exists().then(|| root.join(DICTIONARY_FILE));
                GatewayConfig { version, center, listen, plan, dictionary, node, radio, validators, gateways }
                    .write_file(&path)?;
            }
            // Without its data it must start as after a lost disk. Once provisioned, it would vote and run commands again.
            ProcessId::Satellite(_) if was_removed => {
                SatelliteConfig::update_file(&path, |config| config.radio = radio)?
            }
            ProcessId::Satellite(satellite) => {
                let mut stand_ins = StandInConfig::default();
                if self.has_secret_keys {
                    stand_ins = StandInConfig { flight_software: true, counter_directory: Some(root.join("counters")) };
                    if self.genesis_format == FleetFormat::V3 {
                        std::mem::take(&mut stand_ins).write_file(&get_stand_in_path(&path))?;
                    }
                }
                SatelliteConfig { version, satellite, plan, node, radio, forwarding: None, counter: None, stand_ins }
                    .write_file(&path)?;
                let config = read_satellite_config(&path)?;
                let data_directory = &config.node.data_directory;
                if orbital_satellite::is_provisioned(data_directory)
                    .map_err(ClusterError::from_io("read", data_directory))?
                {
                    return Ok(());
                }
                if let Some(counter_path) = config.stand_ins.get_counter_path(satellite) {
                    write_text(&counter_path, "")?;
                }
                let result = orbital_satellite::provision_satellite(&config).map_err(std::io::Error::other);
                result.map_err(ClusterError::from_io("provision", data_directory))?;
            }
            ProcessId::Emulator => EmulatorConfig {
                version,
                listen,
                clock: root.join(CLOCK_FILE),
                plan: root.join(ACTUAL_PLAN_FILE),
                data_directory: DATA_DIRECTORY.into(),
                seed: 0,
                link: Default::default(),
                stations: None,
                frames,
                radios: peers.list_radios(),
            }
            .write_file(&path)?,
            // `Cluster::write_planner_files` writes the configuration of all instances.
            ProcessId::Planner(_) => {}
        }
        Ok(())
    }
}

fn create_node_files() -> NodeFiles {
    NodeFiles {
        genesis: Path::new("..").join(GENESIS_FILE),
        key: KEY_FILE.into(),
        data_directory: DATA_DIRECTORY.into(),
        clock: Path::new("..").join(CLOCK_FILE),
        clock_offset_ms: 0,
        next_key: None,
        log_directory: NodeFiles::get_default_log_directory(),
    }
}
