//! The workload file format.

use anyhow::{Context, ensure};
use orbital_protocol::{
    FleetSpec, MAX_ENTRY_BYTES, MAX_SUBMISSION_BYTES, MAX_SUBMISSION_ENTRY_COUNT, NodeId, Role, ValidatorId,
};
use serde::Deserialize;
use std::collections::BTreeSet;
use std::path::Path;

const FIRST_CENTER: u16 = NodeId::FIRST_CENTER.0;
const VALIDATOR_COUNT: u8 = 7;
/// The most that an entry's encoding adds to its payload.
const ENTRY_HEADER_BYTES: usize = 7;
const MAX_DURATION_S: f64 = 1e8;
const MAX_DELAY_MS: f64 = 60_000.0;

/// What clients send to the ground ledgers, and which validators fail meanwhile. Times are wall-clock seconds.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub duration_s: f64,
    #[serde(default)]
    pub seed: u64,
    #[serde(default = "get_default_center_count")]
    pub center_count: u16,
    /// Set by [`Self::select_center`].
    #[serde(skip)]
    pub(crate) selected_center: Option<NodeId>,
    /// Entries per second and center in an open loop; 0 selects a closed loop.
    pub rate: f64,
    /// Clients per center.
    pub client_count: u32,
    #[serde(default = "get_default_outstanding_count")]
    pub outstanding_per_client: u32,
    /// In an open loop, a client queues every entry instead of refusing some under overload.
    #[serde(default)]
    pub has_unbounded_queues: bool,
    #[serde(default)]
    pub client_zipf: f64,
    #[serde(default)]
    pub satellite_zipf: f64,
    /// Reads per second and center.
    #[serde(default)]
    pub read_rate: f64,
    #[serde(default = "get_default_recent_fraction")]
    pub read_recent_fraction: f64,
    /// Approved burns per second and center.
    #[serde(default)]
    pub hazardous_rate: f64,
    #[serde(default)]
    pub network: NetworkConditions,
    #[serde(default)]
    pub history: History,
    #[serde(rename = "entry")]
    pub entries: Vec<EntryMix>,
    #[serde(default, rename = "burst")]
    pub bursts: Vec<Burst>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
}

fn get_default_center_count() -> u16 {
    1
}

fn get_default_outstanding_count() -> u32 {
    16
}

fn get_default_recent_fraction() -> f64 {
    0.8
}

/// The `[network]` table. It applies between the validators of each center.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConditions {
    /// One way.
    pub delay_ms: f64,
    /// The cap on all that one validator sends to the others.
    pub node_mbit_s: Option<f64>,
}

/// The `[history]` table: what each center has logged before the load starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct History {
    pub entry_count: u64,
    /// Gives each center an archive group, and each validator this many record bytes per log on its own disk.
    pub retained_bytes: Option<u64>,
}

/// One `[[entry]]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EntryMix {
    pub kind: EntryKind,
    /// The share of entries, not of submissions.
    pub weight: f64,
    pub payload_bytes: [u32; 2],
    pub batch_size: [u32; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum EntryKind {
    Telemetry,
    Command,
    OperatorAction,
}

/// One `[[burst]]` table: `rate` replaces the workload's rate from `start_s` to `end_s`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub start_s: f64,
    pub end_s: f64,
    pub rate: f64,
}

/// One `[[fault]]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    #[serde(default = "get_default_center")]
    pub center: NodeId,
    pub validators: Vec<FaultTarget>,
    pub start_s: f64,
    /// `None`: the fault lasts until the end of the load.
    pub end_s: Option<f64>,
    /// What [`FaultKind::Delay`] adds to all that its validators send.
    pub delay_ms: Option<f64>,
    /// How the validators of [`FaultKind::Byzantine`] misbehave.
    pub strategy: Option<orbital_byzantine_validator::Strategy>,
}

impl Fault {
    /// Returns the validators that the fault hits. Each `"follower"` is another one, and among the last to lead.
    pub(crate) fn resolve_targets(
        &self,
        find_leader: impl FnOnce() -> anyhow::Result<ValidatorId>,
    ) -> anyhow::Result<BTreeSet<ValidatorId>> {
        let get_number =
            |target: &FaultTarget| if let FaultTarget::Number(number) = target { Some(*number) } else { None };
        let mut numbers: BTreeSet<_> = self.validators.iter().filter_map(get_number).collect();
        let follower_count = self.validators.iter().filter(|target| **target == FaultTarget::Follower).count();
        let has_leader = self.validators.contains(&FaultTarget::Leader);
        if has_leader || follower_count > 0 {
            let leader = find_leader()?;
            let followers = (leader.0 + 1..=VALIDATOR_COUNT).chain(1..leader.0).rev().map(ValidatorId);
            let followers: Vec<_> = followers.filter(|number| !numbers.contains(number)).take(follower_count).collect();
            numbers.extend(followers.into_iter().chain(has_leader.then_some(leader)));
        }
        Ok(numbers)
    }
}

fn get_default_center() -> NodeId {
    NodeId::FIRST_CENTER
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    Kill,
    Pause,
    Isolate,
    Wipe,
    StaleDisk,
    BitFlip,
    Byzantine,
    Delay,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub enum FaultTarget {
    /// Whichever validator leads at the fault's `start_s`.
    Leader,
    /// One that does not.
    Follower,
    Number(ValidatorId),
}

impl TryFrom<toml::Value> for FaultTarget {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        match value {
            toml::Value::String(name) if name == "leader" => Ok(Self::Leader),
            toml::Value::String(name) if name == "follower" => Ok(Self::Follower),
            toml::Value::Integer(number) if (1..=VALIDATOR_COUNT.into()).contains(&number) => {
                Ok(Self::Number(ValidatorId(number as u8)))
            }
            _ => Err(format!(
                "validator {value} is not \"leader\", \"follower\" or a number from 1 to {VALIDATOR_COUNT}"
            )),
        }
    }
}

impl Workload {
    /// Reads and validates a workload file.
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        Self::parse_text(&orbital_config::read_text(path)?)
            .with_context(|| format!("invalid workload {}", path.display()))
    }

    pub fn parse_text(text: &str) -> anyhow::Result<Self> {
        let workload: Self = toml::from_str(text)?;
        workload.validate_fields()?;
        Ok(workload)
    }

    /// Registers the workload's clients in a new fleet.
    pub fn add_principals(&self, spec: &mut FleetSpec) {
        for index in 0..u32::from(self.center_count) * self.client_count {
            spec.add_principal(format_client_name(index), vec![Role::Submitter]);
        }
    }

    pub fn list_centers(&self) -> impl Iterator<Item = NodeId> + use<> {
        let centers = FIRST_CENTER..FIRST_CENTER + self.center_count;
        let selected_center = self.selected_center;
        centers.map(NodeId).filter(move |center| selected_center.is_none_or(|selected| selected == *center))
    }

    /// Restricts the load to that of `center`, so that each site can run its own generator.
    pub fn select_center(&mut self, center: NodeId) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.list_centers().any(|listed| listed == center),
            "center {center} is not among the workload's centers: center_count is {}, from {FIRST_CENTER}",
            self.center_count
        );
        self.selected_center = Some(center);
        Ok(())
    }

    pub fn is_closed_loop(&self) -> bool {
        self.rate == 0.0
    }

    /// Returns the entries per second and center at `time_s`. Bursts repeat with a period of `duration_s`; of
    /// overlapping bursts, the last one in the file applies.
    pub(crate) fn get_rate(&self, time_s: f64) -> f64 {
        let time_s = time_s % self.duration_s;
        let burst = self.bursts.iter().rfind(|burst| (burst.start_s..burst.end_s).contains(&time_s));
        burst.map_or(self.rate, |burst| burst.rate)
    }

    pub(crate) fn get_peak_rate(&self) -> f64 {
        self.bursts.iter().map(|burst| burst.rate).fold(self.rate, f64::max)
    }

    fn validate_fields(&self) -> anyhow::Result<()> {
        check_range("duration_s", self.duration_s, 0.001, MAX_DURATION_S)?;
        check_range("center_count", self.center_count.into(), 1.0, 64.0)?;
        check_range("rate", self.rate, 0.0, 1e8)?;
        check_range("client_count", self.client_count.into(), 1.0, 10_000.0)?;
        check_range("outstanding_per_client", self.outstanding_per_client.into(), 1.0, 65_536.0)?;
        check_range("client_zipf", self.client_zipf, 0.0, 100.0)?;
        check_range("satellite_zipf", self.satellite_zipf, 0.0, 100.0)?;
        check_range("read_rate", self.read_rate, 0.0, 1e6)?;
        check_range("read_recent_fraction", self.read_recent_fraction, 0.0, 1.0)?;
        check_range("hazardous_rate", self.hazardous_rate, 0.0, 1e3)?;
        check_range("network.delay_ms", self.network.delay_ms, 0.0, MAX_DELAY_MS)?;
        self.network.node_mbit_s.map_or(Ok(()), |rate| check_range("network.node_mbit_s", rate, 0.1, 1e6))?;
        for (index, mix) in self.entries.iter().enumerate() {
            mix.validate_fields().with_context(|| format!("[[entry]] number {}", index + 1))?;
        }
        ensure!(self.entries.iter().any(|mix| mix.weight > 0.0), "no [[entry]] has a positive weight");
        for (index, burst) in self.bursts.iter().enumerate() {
            self.validate_burst(burst).with_context(|| format!("[[burst]] number {}", index + 1))?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(fault).with_context(|| format!("[[fault]] number {}", index + 1))?;
        }
        Ok(())
    }

    fn validate_burst(&self, burst: &Burst) -> anyhow::Result<()> {
        ensure!(!self.is_closed_loop(), "a burst needs an open loop, but the workload's rate is 0");
        check_range("rate", burst.rate, 0.0, 1e8)?;
        self.check_interval(burst.start_s, burst.end_s)
    }

    fn validate_fault(&self, fault: &Fault) -> anyhow::Result<()> {
        check_range(
            "center",
            fault.center.0.into(),
            FIRST_CENTER.into(),
            (FIRST_CENTER + self.center_count - 1).into(),
        )?;
        ensure!(!fault.validators.is_empty(), "validators is empty");
        match (fault.kind, fault.delay_ms) {
            (FaultKind::Delay, Some(delay_ms)) => check_range("delay_ms", delay_ms, 0.0, MAX_DELAY_MS)?,
            (FaultKind::Delay, None) => anyhow::bail!("kind = \"delay\" needs delay_ms"),
            (_, delay_ms) => ensure!(delay_ms.is_none(), "delay_ms needs kind = \"delay\""),
        }
        ensure!(fault.strategy.is_none() || fault.kind == FaultKind::Byzantine, "strategy needs kind = \"byzantine\"");
        self.check_interval(fault.start_s, fault.end_s.unwrap_or(self.duration_s))
    }

    fn check_interval(&self, start_s: f64, end_s: f64) -> anyhow::Result<()> {
        check_range("start_s", start_s, 0.0, self.duration_s)?;
        check_range("end_s", end_s, start_s, MAX_DURATION_S)
    }
}

pub(crate) fn format_client_name(index: u32) -> String {
    format!("submitter-{}", index + 1)
}

impl EntryMix {
    pub(crate) fn get_mean_batch_size(&self) -> f64 {
        (f64::from(self.batch_size[0]) + f64::from(self.batch_size[1])) / 2.0
    }

    fn validate_fields(&self) -> anyhow::Result<()> {
        check_range("weight", self.weight, 0.0, 1e9)?;
        for (key, [minimum, maximum]) in [("payload_bytes", self.payload_bytes), ("batch_size", self.batch_size)] {
            ensure!(minimum <= maximum, "{key} = [{minimum}, {maximum}] has its minimum above its maximum");
        }
        for size in self.batch_size {
            check_range("batch_size", size.into(), 1.0, MAX_SUBMISSION_ENTRY_COUNT as f64)?;
        }
        check_range("payload_bytes", self.payload_bytes[1].into(), 0.0, (MAX_ENTRY_BYTES - ENTRY_HEADER_BYTES) as f64)?;
        let stored_bytes = if self.kind == EntryKind::Telemetry { 32 } else { self.payload_bytes[1] as usize };
        let batch_bytes = (stored_bytes + ENTRY_HEADER_BYTES) * self.batch_size[1] as usize;
        ensure!(
            batch_bytes <= MAX_SUBMISSION_BYTES,
            "batch_size and payload_bytes allow submissions of {batch_bytes} bytes; the limit is {MAX_SUBMISSION_BYTES}"
        );
        Ok(())
    }
}

fn check_range(key: &str, value: f64, minimum: f64, maximum: f64) -> anyhow::Result<()> {
    ensure!((minimum..=maximum).contains(&value), "{key} = {value} is outside the range {minimum} to {maximum}");
    Ok(())
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) const WORKLOAD_TOML: &str = r#"
        duration_s = 10
        rate = 20000
        client_count = 200
        client_zipf = 1.1
        [[entry]]
        kind = "telemetry"
        weight = 0.9
        payload_bytes = [32, 32]
        batch_size = [1, 64]
        [[entry]]
        kind = "operator-action"
        weight = 0.1
        payload_bytes = [64, 512]
        batch_size = [1, 1]
        [[burst]]
        start_s = 2
        end_s = 3.5
        rate = 100000
        [[fault]]
        kind = "stale-disk"
        center = 1001
        validators = ["leader", 3]
        start_s = 4
    "#;

    #[test]
    fn parse_every_example_workload() {
        let paths = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap();
        let workloads: Vec<_> = paths.map(|path| Workload::read_file(&path.unwrap().path()).unwrap()).collect();
        assert!(workloads.len() >= 6);
    }

    #[test]
    fn apply_defaults_and_repeat_bursts() {
        let workload = Workload::parse_text(WORKLOAD_TOML).unwrap();
        assert_eq!((workload.center_count, workload.outstanding_per_client), (1, 16));
        assert_eq!(workload.faults[0].validators, [FaultTarget::Leader, FaultTarget::Number(ValidatorId(3))]);
        assert_eq!([1.9, 2.0, 3.5, 12.5].map(|time_s| workload.get_rate(time_s)), [2e4, 1e5, 2e4, 1e5]);
    }

    #[test]
    fn name_the_invalid_key_or_value() {
        for (from, to, expected) in [
            ("client_zipf", "client_skew", "client_skew"),
            ("stale-disk", "meteor", "meteor"),
            ("\"leader\"", "\"observer\"", "observer"),
            ("stale-disk", "delay", "needs delay_ms"),
            ("start_s = 4", "start_s = 4\ndelay_ms = 5", "delay_ms needs kind"),
            ("[[burst]]", "[network]\nnode_mbit_s = 0\n[[burst]]", "network.node_mbit_s = 0"),
            ("[[burst]]", "[network]\nloss = 0.1\n[[burst]]", "loss"),
            ("\"leader\", 3", "8", "validator 8"),
            ("center = 1001", "center = 1002", "center = 1002"),
            ("end_s = 3.5", "end_s = 1", "end_s = 1"),
            ("[1, 64]", "[65, 64]", "batch_size = [65, 64]"),
            ("[1, 1]", "[1, 1000]", "submissions of 519000 bytes"),
            ("rate = 20000", "rate = 0", "open loop"),
            ("duration_s = 10", "duration_s = nan", "duration_s = NaN"),
        ] {
            let message = format!("{:#}", Workload::parse_text(&WORKLOAD_TOML.replace(from, to)).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn resolve_each_follower_to_another_validator_that_does_not_lead() {
        let text = WORKLOAD_TOML.replace(r#""leader", 3"#, r#""follower", 7, "follower""#);
        let numbers = Workload::parse_text(&text).unwrap().faults[0].resolve_targets(|| Ok(ValidatorId(2))).unwrap();
        assert_eq!(numbers, [1, 6, 7].map(ValidatorId).into());
    }

    #[test]
    fn select_only_a_listed_center() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/six-centers.toml");
        let mut workload = Workload::read_file(path.as_ref()).unwrap();
        assert!(workload.select_center(NodeId(1007)).unwrap_err().to_string().contains("center_count is 6"));
        workload.select_center(NodeId(1003)).unwrap();
        assert!(workload.list_centers().eq([NodeId(1003)]));
    }
}
