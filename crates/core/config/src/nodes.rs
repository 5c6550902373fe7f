//! The `node.toml` of each role, and client profiles.
//!
//! A file lists the addresses that its process may dial. Identities always come from the registry, never from an
//! address, so an entry may point at a proxy, and a missing entry removes that link.

use crate::{ClockConfig, ConfigError, ConfigFile, FormatVersion, MissionClock};
use orbital_frames::FrameParameters;
use orbital_protocol::{Genesis, MAX_VALIDATOR_COUNT, NodeId, SecretKeys, ValidatorId};
pub use orbital_protocol::{gateway::GatewayAddress, ledger::ValidatorAddress};
use orbital_storage::shards::MIN_GROUP_SIZE;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

/// The `[node]` table: the files of a validator, gateway or satellite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFiles {
    pub genesis: PathBuf,
    pub key: PathBuf,
    /// Holds all mutable state of the node, and nothing else.
    pub data_directory: PathBuf,
    pub clock: PathBuf,
    /// Mission milliseconds by which this node's clock is ahead of the shared clock.
    #[serde(default)]
    pub clock_offset_ms: i64,
    /// A second key of a satellite or gateway. The node switches to it when the registry does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_key: Option<PathBuf>,
    /// Receives a satellite's or gateway's `events.jsonl`, and a satellite's `executions.jsonl`.
    #[serde(default = "NodeFiles::get_default_log_directory")]
    pub log_directory: PathBuf,
}

impl NodeFiles {
    pub fn get_default_log_directory() -> PathBuf {
        "logs".into()
    }

    pub fn read_genesis(&self) -> Result<Genesis, ConfigError> {
        crate::read_genesis(&self.genesis)
    }

    pub fn read_secret_keys(&self) -> Result<SecretKeys, ConfigError> {
        crate::read_secret_keys(&self.key)
    }

    pub fn read_clock(&self) -> Result<MissionClock, ConfigError> {
        Ok(MissionClock::new(ClockConfig::read_file(&self.clock)?, self.clock_offset_ms))
    }

    fn get_paths(&mut self) -> Vec<&mut PathBuf> {
        let paths =
            [&mut self.genesis, &mut self.key, &mut self.data_directory, &mut self.clock, &mut self.log_directory];
        paths.into_iter().chain(&mut self.next_key).collect()
    }
}

/// The `[radio]` table: the UDP path between a node and its modem, which is the link emulator on test hardware.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RadioConfig {
    pub listen: SocketAddr,
    /// Needed unless `frames` serves every link.
    pub modem: Option<SocketAddr>,
    /// The modems of further antennas, at any site.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub additional_modems: Vec<SocketAddr>,
    pub frames: Option<FrameConfig>,
}

/// A `frames` table: the ground links carry bare CCSDS transfer frames, one per UDP packet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FrameConfig {
    /// One for each antenna of a gateway.
    pub radios: Vec<SocketAddr>,
    #[serde(default)]
    pub parameters: FrameParameters,
}

impl RadioConfig {
    pub fn list_modems(&self) -> impl Iterator<Item = SocketAddr> {
        self.modem.into_iter().chain(self.additional_modems.iter().copied())
    }
}

/// A validator's `node.toml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorConfig {
    pub version: FormatVersion,
    pub center: NodeId,
    /// The validator's number in its center, from 1.
    pub number: ValidatorId,
    /// Serves both validators and clients; the peer's key tells them apart.
    pub listen: SocketAddr,
    /// How fast the scrubber rereads and rehashes the stored log.
    #[serde(default = "ValidatorConfig::get_default_scrub_rate")]
    pub scrub_bytes_per_s: NonZeroU64,
    /// Replaces the 20 ms within which disseminated submissions should commit. Each further 10 ms raise the throughput by
    /// about a tenth at most, and a command's latency at full load by over 10 ms. Raise it only for a center that is saturated.
    /// See `journal/receipt-path.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub target_latency_ms: Option<u64>,
    /// Replaces the 256 MiB in which a new log's records are stored and leave the disk. An existing log keeps its value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub segment_bytes: Option<u64>,
    /// The center's epochs whose validators will never connect. The status does not wait for their entries.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub destroyed_epochs: Vec<u32>,
    /// The archives of the center's validators, in the order of their numbers. Each then keeps a third of the old entries, and
    /// reads the others' shards. Without `archive`, this validator uses its location in this list. See `journal/archive-shards.md`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archive_group: Vec<PathBuf>,
    pub node: NodeFiles,
    /// Off by default, because it needs a location. It bounds the local disk and allows the center to be restored at
    /// another site, so set it on every validator in production. See `journal/retention.md`.
    pub archive: Option<ArchiveConfig>,
    #[serde(default, skip_serializing_if = "MirrorConfig::is_default")]
    pub mirror: MirrorConfig,
    /// The other validators of the center.
    #[serde(default)]
    pub validators: Vec<ValidatorAddress>,
    /// Every gateway that the validator can reach, including its own center's.
    #[serde(default)]
    pub gateways: Vec<GatewayAddress>,
}

/// Where a validator copies its root-final records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// An existing directory, or `s3://BUCKET/PREFIX`. Each validator has its own.
    pub location: PathBuf,
    /// The newest record bytes that stay on the local disk too.
    #[serde(default = "ArchiveConfig::get_default_retained_bytes")]
    pub retained_bytes: u64,
}

impl ArchiveConfig {
    fn get_default_retained_bytes() -> u64 {
        32 << 30
    }
}

/// The `[mirror]` table: this validator's copies of other centers' logs. A fleet without a WAN has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct MirrorConfig {
    /// Without it, this validator copies nothing, and still serves the mirrors of its own center.
    pub enabled: bool,
    /// Centers to copy in full, besides the one whose number precedes this center's.
    pub centers: Vec<NodeId>,
    /// Below this much free disk space the copies stop growing, so that the center's own log can use it.
    pub min_free_bytes: u64,
    /// Validators of other centers. These addresses replace those that the gateways announce.
    pub validators: Vec<ValidatorAddress>,
}

impl Default for MirrorConfig {
    fn default() -> Self {
        Self { enabled: true, centers: Vec::new(), min_free_bytes: 1 << 30, validators: Vec::new() }
    }
}

impl MirrorConfig {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl ValidatorConfig {
    /// Several times the everyday write rate, for about 2% of a core.
    pub fn get_default_scrub_rate() -> NonZeroU64 {
        const { NonZeroU64::new(4 << 20).unwrap() }
    }
}

impl ValidatorConfig {
    /// Returns `archive`, or else this validator's member of `archive_group`.
    pub fn get_archive(&self) -> Option<ArchiveConfig> {
        let retained_bytes = ArchiveConfig::get_default_retained_bytes();
        let member = self.archive_group.get(usize::from(self.number.0).wrapping_sub(1));
        self.archive.clone().or_else(|| Some(ArchiveConfig { location: member?.clone(), retained_bytes }))
    }

    /// Returns the directory whose file system a new archive or backup must not share. A validator on a loopback address
    /// is of a test cluster on one machine, and has none.
    pub fn get_protected_directory(&self) -> Option<&Path> {
        (!self.listen.ip().is_loopback()).then_some(&self.node.data_directory)
    }

    fn validate_archive_group(&self) -> Result<(), String> {
        let group = &self.archive_group;
        let location_count = group.len();
        if !group.is_empty() && !(MIN_GROUP_SIZE..=MAX_VALIDATOR_COUNT).contains(&location_count) {
            return Err(format!(
                "archive_group has {location_count} locations; expected {MIN_GROUP_SIZE} to {MAX_VALIDATOR_COUNT}"
            ));
        }
        if let Some(location) =
            (1..location_count).find_map(|index| group[..index].iter().find(|other| **other == group[index]))
        {
            return Err(format!("archive_group lists {} twice; each validator needs its own", location.display()));
        }
        if !group.is_empty() && self.get_archive().is_none() {
            return Err(format!("archive_group has {location_count} locations, and none for number {}", self.number));
        }
        Ok(())
    }
}

impl ConfigFile for ValidatorConfig {
    const REMOVED_KEYS: &[&str] = &["propose_early", "leader_broadcast"];

    fn get_paths(&mut self) -> Vec<&mut PathBuf> {
        let location = self.archive.as_mut().map(|archive| &mut archive.location);
        let locations = location.into_iter().chain(&mut self.archive_group);
        let directories = locations.filter(|location| !location.to_string_lossy().contains("://"));
        self.node.get_paths().into_iter().chain(directories).collect()
    }

    fn validate_fields(&self) -> Result<(), String> {
        if let Some(latency_ms @ (..10 | 101..)) = self.target_latency_ms {
            return Err(format!("target_latency_ms is {latency_ms}; expected 10 to 100"));
        }
        if let Some(segment_bytes) = self.segment_bytes.filter(|bytes| !(1 << 20..=1 << 30).contains(bytes)) {
            return Err(format!("segment_bytes is {segment_bytes}; expected 1048576 to 1073741824"));
        }
        self.validate_archive_group()?;
        match self.validators.iter().find(|peer| peer.center != self.center) {
            Some(peer) => Err(format!("validators lists center {}; expected only {}", peer.center.0, self.center.0)),
            None => Ok(()),
        }
    }
}

/// A gateway's `node.toml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    pub version: FormatVersion,
    pub center: NodeId,
    /// Serves validators, other gateways and clients.
    pub listen: SocketAddr,
    /// The contact plan whose digest genesis names.
    pub plan: PathBuf,
    /// The command dictionary, if genesis names one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dictionary: Option<PathBuf>,
    pub node: NodeFiles,
    pub radio: RadioConfig,
    /// The validators to which the gateway can submit command outcomes.
    #[serde(default)]
    pub validators: Vec<ValidatorAddress>,
    /// The other gateways. Empty without a WAN.
    #[serde(default)]
    pub gateways: Vec<GatewayAddress>,
}

impl ConfigFile for GatewayConfig {
    fn get_paths(&mut self) -> Vec<&mut PathBuf> {
        self.node.get_paths().into_iter().chain([&mut self.plan]).chain(&mut self.dictionary).collect()
    }
}

/// A satellite's `node.toml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SatelliteConfig {
    pub version: FormatVersion,
    pub satellite: NodeId,
    /// The contact plan whose digest genesis names.
    pub plan: PathBuf,
    pub node: NodeFiles,
    pub radio: RadioConfig,
    /// The flight software of the binary. It takes precedence over `stand_ins.flight_software`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forwarding: Option<ForwardingConfig>,
    /// Required unless the flight software has its own counter. It takes precedence over `stand_ins.counter_directory`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counter: Option<CounterConfig>,
    #[serde(default, skip_serializing_if = "StandInConfig::is_empty")]
    pub stand_ins: StandInConfig,
}

impl ConfigFile for SatelliteConfig {
    fn get_paths(&mut self) -> Vec<&mut PathBuf> {
        let image_directory = self.forwarding.as_mut().and_then(|forwarding| forwarding.image_directory.as_mut());
        let counter = self.counter.as_mut().map(|counter| &mut counter.path);
        let paths = self.node.get_paths().into_iter().chain([&mut self.plan]).chain(image_directory).chain(counter);
        paths.chain(self.stand_ins.get_paths()).collect()
    }
}

/// The `[stand_ins]` table: what replaces the flight hardware of a test satellite.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct StandInConfig {
    /// Records each command in `executions.jsonl` and reports it as executed.
    pub flight_software: bool,
    /// The file `satellite-N` in this directory is the counter. A restore of the volume with both goes undetected.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub counter_directory: Option<PathBuf>,
}

impl StandInConfig {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn get_counter_path(&self, satellite: NodeId) -> Option<PathBuf> {
        Some(self.counter_directory.as_ref()?.join(format!("satellite-{satellite}")))
    }
}

impl ConfigFile for StandInConfig {
    fn get_paths(&mut self) -> Vec<&mut PathBuf> {
        self.counter_directory.iter_mut().collect()
    }
}

/// The `[counter]` table: the 32 bytes of a satellite's monotonic counter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CounterConfig {
    /// A device or file on another medium than the data directory, which is never restored with it.
    pub path: PathBuf,
    /// The position of the first byte.
    #[serde(default)]
    pub offset: u64,
}

/// The `[forwarding]` table: where a satellite sends the commands that the gate releases.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForwardingConfig {
    /// The UDP port of the command handler, which takes one CCSDS packet per datagram.
    pub address: SocketAddr,
    /// The size of the handler's receive buffer in bytes. A longer packet fails instead of being truncated.
    #[serde(default = "ForwardingConfig::get_default_max_packet_size")]
    pub max_packet_size: usize,
    /// Receives the image of each software load. Without it, software loads fail.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub image_directory: Option<PathBuf>,
}

impl ForwardingConfig {
    /// Returns the default of `CI_LAB_PLATFORM_MAX_INGEST` in cFS.
    fn get_default_max_packet_size() -> usize {
        768
    }
}

/// The `[link]` table: the impairments of every space link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LinkConditions {
    /// One-way delay in mission milliseconds.
    pub delay_ms: u64,
    /// Probability that a frame is lost.
    pub loss: f64,
    /// Probability that a bit is flipped.
    pub bit_error_rate: f64,
}

impl LinkConditions {
    /// Checks that both probabilities are in range.
    pub fn validate_fields(&self) -> Result<(), String> {
        for (key, value) in [("loss", self.loss), ("bit_error_rate", self.bit_error_rate)] {
            if !(0.0..=1.0).contains(&value) {
                return Err(format!("link.{key} = {value} is not a probability from 0 to 1"));
            }
        }
        Ok(())
    }
}

/// The UDP address of one node's radio.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RadioAddress {
    pub node: NodeId,
    pub address: SocketAddr,
}

/// The link emulator's `node.toml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmulatorConfig {
    pub version: FormatVersion,
    pub listen: SocketAddr,
    pub clock: PathBuf,
    /// The contacts that really occur.
    pub plan: PathBuf,
    /// Receives the emulator's measurements.
    pub data_directory: PathBuf,
    /// Seeds frame loss and bit errors.
    pub seed: u64,
    #[serde(default)]
    pub link: LinkConditions,
    /// Without this table, the emulator takes no bookings.
    pub stations: Option<StationsConfig>,
    /// The emulator listens at the one address of its `radios`.
    pub frames: Option<FrameConfig>,
    pub radios: Vec<RadioAddress>,
}

/// The emulator's `[stations]` table. It serves the booking interface on the TCP port of `listen`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StationsConfig {
    /// Gives the UTC of mission times.
    pub genesis: PathBuf,
    pub token_file: PathBuf,
    /// The passes that the stations hold at first.
    pub booked: PathBuf,
    /// The passes that occur if they are booked later. Default: all.
    pub available: Option<PathBuf>,
    /// The opportunities, which say which site serves a pass. Default: the sites or overlaps of `booked`.
    pub offered: Option<PathBuf>,
    /// A station refuses to book or cancel a pass that starts sooner than this.
    pub lead_s: u32,
    /// The time that a radio needs between two passes.
    pub slew_s: u32,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub maintenance: Vec<Maintenance>,
}

impl StationsConfig {
    pub fn new(genesis: PathBuf, token_file: PathBuf, booked: PathBuf) -> Self {
        Self {
            genesis,
            token_file,
            booked,
            available: None,
            offered: None,
            lead_s: 900,
            slew_s: 60,
            maintenance: Vec::new(),
        }
    }
}

/// A period in which a station refuses every pass, also one that it has accepted before.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Maintenance {
    pub center: NodeId,
    pub start_s: u32,
    pub end_s: u32,
}

impl ConfigFile for EmulatorConfig {
    fn get_paths(&mut self) -> Vec<&mut PathBuf> {
        let mut paths = vec![&mut self.clock, &mut self.plan, &mut self.data_directory];
        if let Some(StationsConfig { genesis, token_file, booked, available, offered, .. }) = &mut self.stations {
            paths.extend([genesis, token_file, booked].into_iter().chain(available).chain(offered));
        }
        paths
    }

    fn validate_fields(&self) -> Result<(), String> {
        self.link.validate_fields()
    }
}

/// A client's `profile.toml`. The principal is the one that the registry lists for the key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientProfile {
    pub version: FormatVersion,
    pub genesis: PathBuf,
    pub key: PathBuf,
    pub clock: PathBuf,
    /// Holds what the client remembers between runs, such as the newest root head.
    pub data_directory: PathBuf,
    /// The center that the client uses unless told otherwise.
    pub center: NodeId,
    /// The validators of every center that the client can reach.
    pub validators: Vec<ValidatorAddress>,
    #[serde(default)]
    pub gateways: Vec<GatewayAddress>,
}

impl ClientProfile {
    pub fn read_clock(&self) -> Result<MissionClock, ConfigError> {
        Ok(MissionClock::new(ClockConfig::read_file(&self.clock)?, 0))
    }
}

impl ConfigFile for ClientProfile {
    fn get_paths(&mut self) -> Vec<&mut PathBuf> {
        vec![&mut self.genesis, &mut self.key, &mut self.clock, &mut self.data_directory]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::write_text;

    const SATELLITE_TOML: &str = r#"
        version = 1
        satellite = 7
        plan = "../plan.ionrc"
        radio = { listen = "127.0.0.1:7001", modem = "127.0.0.1:7000" }
        [node]
        genesis = "/etc/orbital/genesis.json"
        key = "node.key"
        data_directory = "data"
        clock = "../clock.toml"
    "#;

    fn write_config(text: &str) -> (tempfile::TempDir, PathBuf) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.toml");
        write_text(&path, text).unwrap();
        (directory, path)
    }

    fn read_validator_config(line: &str) -> Result<ValidatorConfig, crate::ConfigError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        let node = "node = { genesis = 'g', key = 'k', data_directory = 'd', clock = 'c' }";
        let text = format!("{line}\nversion = 1\ncenter = 1001\nnumber = 1\nlisten = '127.0.0.1:1'\n{node}");
        write_text(file.path(), &text).unwrap();
        ValidatorConfig::read_file(file.path())
    }

    #[test]
    fn reject_target_latency_outside_its_range() {
        assert_eq!(read_validator_config("target_latency_ms = 40").unwrap().target_latency_ms, Some(40));
        let message = read_validator_config("target_latency_ms = 0").unwrap_err().to_string();
        assert!(message.contains("target_latency_ms is 0; expected 10 to 100"), "{message}");
    }

    #[test]
    fn ignore_removed_validator_keys_and_reject_unknown_ones() {
        let config = read_validator_config("propose_early = false\nleader_broadcast = true").unwrap();
        assert_eq!(config, read_validator_config("").unwrap());
        let message = read_validator_config("propose_late = true").unwrap_err().to_string();
        assert!(message.contains("propose_late") && message.contains("line 1"), "{message}");
    }

    #[test]
    fn resolve_paths_against_config_directory() {
        let (directory, path) = write_config(SATELLITE_TOML);
        let config = SatelliteConfig::read_file(&path).unwrap();
        assert_eq!(config.plan, directory.path().join("../plan.ionrc"));
        assert_eq!(config.node.key, directory.path().join("node.key"));
        assert_eq!(config.node.genesis, PathBuf::from("/etc/orbital/genesis.json"));
    }

    #[test]
    fn keep_relative_paths_on_update() {
        let (_directory, path) = write_config(SATELLITE_TOML);
        SatelliteConfig::update_file(&path, |config| config.node.clock_offset_ms = -5).unwrap();
        let config: SatelliteConfig = crate::read_toml(&path).unwrap();
        assert_eq!((config.node.clock_offset_ms, config.node.key), (-5, PathBuf::from("node.key")));
    }

    #[test]
    fn name_unknown_key_and_unsupported_version() {
        for (from, to, expected) in [("key =", "keyfile =", "keyfile"), ("version = 1", "version = 2", "version 2")] {
            let (_directory, path) = write_config(&SATELLITE_TOML.replace(from, to));
            let message = SatelliteConfig::read_file(&path).unwrap_err().to_string();
            assert!(message.contains(expected) && message.contains("node.toml"), "{message}");
        }
    }
}
