//! The layout of a cluster directory.

use crate::{ClusterError, PortReservation, ProcessId};
use orbital_config::{ClockConfig, ConfigFile, FormatVersion, MissionClock};
use orbital_protocol::Genesis;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

pub(crate) const MANIFEST_FILE: &str = "cluster.toml";
pub(crate) const GENESIS_FILE: &str = "genesis.json";
pub(crate) const CLOCK_FILE: &str = "clock.toml";
pub(crate) const PLAN_FILE: &str = "plan.ionrc";
pub(crate) const ACTUAL_PLAN_FILE: &str = "actual.ionrc";
pub(crate) const DICTIONARY_FILE: &str = "dictionary.xtce";
pub(crate) const KEY_FILE: &str = "secret.key";
pub(crate) const DATA_DIRECTORY: &str = "data";

/// `cluster.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Manifest {
    pub version: FormatVersion,
    /// The first port of each block from which the addresses were taken.
    pub port_blocks: Vec<u16>,
    /// The location above the validators' archives.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<String>,
    /// Where the emulator plays the radios of ground links that carry CCSDS transfer frames.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub frame_radio: Option<SocketAddr>,
    /// Where each process listens: TCP for validators and gateways, UDP for satellites and the emulator.
    pub processes: BTreeMap<ProcessId, SocketAddr>,
}

impl ConfigFile for Manifest {
    fn get_paths(&mut self) -> Vec<&mut PathBuf> {
        Vec::new()
    }
}

/// A cluster directory. Clones share the lock on the cluster's ports.
#[derive(Clone, Debug)]
pub struct Cluster {
    pub(crate) directory: PathBuf,
    pub(crate) manifest: Manifest,
    pub(crate) ports: Option<Arc<PortReservation>>,
}

impl Cluster {
    /// Opens a directory that [`crate::create_cluster`] wrote, without locking its ports.
    pub fn open_directory(directory: &Path) -> Result<Self, ClusterError> {
        let manifest = Manifest::read_file(&directory.join(MANIFEST_FILE))?;
        Ok(Self { directory: directory.to_owned(), manifest, ports: None })
    }

    /// Keeps other clusters on this machine from choosing this cluster's ports. A new cluster already holds the lock.
    pub fn lock_ports(&mut self) -> Result<(), ClusterError> {
        if self.ports.is_none() {
            self.ports = Some(Arc::new(PortReservation::lock_blocks(&self.manifest.port_blocks)?));
        }
        Ok(())
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Lists the emulator, the validators, the gateways, the satellites and the planners, in this order.
    pub fn get_process_ids(&self) -> Vec<ProcessId> {
        self.manifest.processes.keys().copied().collect()
    }

    /// Returns where a process listens: TCP for validators and gateways, UDP for satellites and the emulator.
    pub fn get_address(&self, id: ProcessId) -> Result<SocketAddr, ClusterError> {
        self.manifest.processes.get(&id).copied().ok_or(ClusterError::UnknownProcess(id))
    }

    pub fn get_process_directory(&self, id: ProcessId) -> PathBuf {
        self.directory.join(id.to_string())
    }

    /// Returns the process's `node.toml`, which [`ConfigFile::update_file`] can change before a start.
    pub fn get_config_path(&self, id: ProcessId) -> PathBuf {
        self.get_process_directory(id).join("node.toml")
    }

    pub fn get_key_path(&self, id: ProcessId) -> PathBuf {
        self.get_process_directory(id).join(KEY_FILE)
    }

    pub fn get_data_directory(&self, id: ProcessId) -> PathBuf {
        self.get_process_directory(id).join(DATA_DIRECTORY)
    }

    /// Returns the file that receives the process's standard output and error.
    pub fn get_log_path(&self, id: ProcessId) -> PathBuf {
        self.get_process_directory(id).join("output.log")
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.directory.join(GENESIS_FILE)
    }

    /// Returns the file of the passes that really occur. The link emulator follows its changes.
    pub fn get_actual_plan_path(&self) -> PathBuf {
        self.get_directory().join(ACTUAL_PLAN_FILE)
    }

    /// Returns the client profile of the principal with `name`, such as `operator-1`.
    pub fn get_profile_path(&self, name: &str) -> PathBuf {
        self.directory.join("clients").join(name).join("profile.toml")
    }

    /// Returns the key file of the governance key with `index`, from 0.
    pub fn get_governance_key_path(&self, index: u8) -> PathBuf {
        self.directory.join("governance").join(format!("governor-{}.key", u16::from(index) + 1))
    }

    pub fn read_genesis(&self) -> Result<Genesis, ClusterError> {
        Ok(orbital_config::read_genesis(&self.get_genesis_path())?)
    }

    pub fn read_clock(&self) -> Result<MissionClock, ClusterError> {
        Ok(MissionClock::new(ClockConfig::read_file(&self.directory.join(CLOCK_FILE))?, 0))
    }

    /// Moves the mission's start to `start_delay` from now. Processes read the clock once, so call this before the
    /// first start; mission time stays at zero during the delay.
    pub fn reset_clock(&self, start_delay: Duration) -> Result<MissionClock, ClusterError> {
        let config = ClockConfig::start_after(start_delay, self.read_clock()?.get_speed());
        config.write_file(&self.directory.join(CLOCK_FILE))?;
        Ok(MissionClock::new(config, 0))
    }

    /// Empties the data directory of a process that is not running. Its key and configuration stay.
    pub fn wipe_data(&self, id: ProcessId) -> Result<(), ClusterError> {
        let path = self.get_data_directory(id);
        fs::remove_dir_all(&path).and_then(|()| fs::create_dir(&path)).map_err(ClusterError::from_io("empty", &path))
    }
}
