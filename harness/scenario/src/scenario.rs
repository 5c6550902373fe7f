//! `scenario.toml` and the files that it names.

use crate::{Fault, ScenarioCommand, format_commands, parse_commands};
use orbital_config::{ConfigError, LinkConditions, read_node_names, read_text, read_toml, write_text};
use orbital_contact_plan::{ContactPlan, PlanContext, PlanError, PlanFile, parse_timestamp};
use orbital_protocol::{FinalityMode, MAX_CENTER_COUNT, MissionTime, NodeId, compute_quorum_size};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

/// Validators per center.
pub const VALIDATOR_COUNT: u8 = 7;

const FIRST_CENTER: u16 = NodeId::FIRST_CENTER.0;
/// 100 years.
const MAX_SECONDS: f64 = 3.2e9;

pub(crate) fn validate_seconds(key: &str, seconds: f64) -> Result<(), String> {
    if (0.0..=MAX_SECONDS).contains(&seconds) {
        Ok(())
    } else {
        Err(format!("{key} is {seconds}; expected 0 to {MAX_SECONDS} seconds"))
    }
}

/// The number of nodes, which determines their ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FleetSize {
    pub satellite_count: u16,
    pub center_count: u16,
}

impl FleetSize {
    /// Over the whole run.
    pub const MAX_SATELLITE_COUNT: u16 = 10_000;

    pub fn get_satellites(self) -> impl Iterator<Item = NodeId> + Clone {
        NodeId::list_satellites().take(self.satellite_count.into())
    }

    pub fn get_centers(self) -> impl Iterator<Item = NodeId> + Clone {
        self.get_center_range().map(NodeId)
    }

    /// Returns the number of satellites that finalize a root block.
    pub fn get_root_quorum(self) -> usize {
        compute_quorum_size(self.satellite_count.into())
    }

    fn get_last_satellite(self) -> NodeId {
        self.get_satellites().nth(usize::from(self.satellite_count).saturating_sub(1)).unwrap_or(NodeId(0))
    }

    fn get_center_range(self) -> RangeInclusive<u16> {
        FIRST_CENTER..=FIRST_CENTER - 1 + self.center_count
    }

    pub(crate) fn check_satellite(self, node: NodeId) -> Result<(), String> {
        let last_satellite = self.get_last_satellite();
        if node.is_satellite() && node <= last_satellite {
            return Ok(());
        }
        Err(format!("satellite {node} is outside the range 1 to {last_satellite}, or is a center"))
    }

    pub(crate) fn check_center(self, node: NodeId) -> Result<(), String> {
        check_range("center", node.0, self.get_center_range())
    }

    pub(crate) fn check_node(self, node: NodeId) -> Result<(), String> {
        if node.is_center() { self.check_center(node) } else { self.check_satellite(node) }
    }
}

fn check_range(name: &str, value: u16, range: RangeInclusive<u16>) -> Result<(), String> {
    if range.contains(&value) {
        Ok(())
    } else {
        Err(format!("{name} {value} is outside the range {} to {}", range.start(), range.end()))
    }
}

/// The `[ground]` table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct GroundNetwork {
    /// False: centers reach each other only through satellites.
    pub wan: bool,
    /// One-way delay between centers.
    pub wan_delay_ms: u64,
}

impl Default for GroundNetwork {
    fn default() -> Self {
        Self { wan: true, wan_delay_ms: 0 }
    }
}

/// The `[planner]` table.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PlannerTable {
    opportunities: PathBuf,
    actual: Option<PathBuf>,
}

/// The inputs of a run's planner.
#[derive(Clone, Debug, PartialEq)]
pub struct PlannerSetup {
    pub opportunities: ContactPlan,
    /// What the links do if an opportunity is booked. The planner does not see it.
    pub actual: ContactPlan,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ScenarioFile {
    satellite_count: u16,
    center_count: u16,
    duration_s: f64,
    #[serde(default)]
    seed: u64,
    plan: PathBuf,
    actual: Option<PathBuf>,
    /// The UTC time of second 0, for plans with UTC times.
    epoch: Option<toml::Value>,
    /// A table of the names that the plans use.
    names: Option<PathBuf>,
    commands: Option<PathBuf>,
    finality: Option<String>,
    #[serde(default)]
    link: LinkConditions,
    #[serde(default)]
    ground: GroundNetwork,
    planner: Option<PlannerTable>,
    #[serde(default, rename = "fault", skip_serializing_if = "Vec::is_empty")]
    faults: Vec<Fault>,
}

impl ScenarioFile {
    fn validate_fields(&self) -> Result<FleetSize, String> {
        check_range("satellite_count", self.satellite_count, 1..=FleetSize::MAX_SATELLITE_COUNT)?;
        check_range("center_count", self.center_count, 1..=MAX_CENTER_COUNT as u16)?;
        validate_seconds("duration_s", self.duration_s)?;
        validate_seconds("link.delay_ms / 1000", self.link.delay_ms as f64 / 1e3)?;
        validate_seconds("ground.wan_delay_ms / 1000", self.ground.wan_delay_ms as f64 / 1e3)?;
        self.link.validate_fields()?;
        let fleet = FleetSize { satellite_count: self.satellite_count, center_count: self.center_count };
        for (index, fault) in self.faults.iter().enumerate() {
            fault.validate_fields(fleet).map_err(|reason| format!("[[fault]] number {}: {reason}", index + 1))?;
        }
        crate::membership::validate_membership(&self.faults, fleet)?;
        Ok(fleet)
    }
}

/// What the links and nodes do during a run, with every named file loaded and validated.
#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    pub fleet: FleetSize,
    /// The mission time at which the run ends.
    pub duration: MissionTime,
    pub seed: u64,
    pub finality: FinalityMode,
    /// What the nodes are told.
    pub plan: ContactPlan,
    /// What the links do.
    pub actual: ContactPlan,
    pub commands: Vec<ScenarioCommand>,
    pub link: LinkConditions,
    pub ground: GroundNetwork,
    pub planner: Option<PlannerSetup>,
    pub faults: Vec<Fault>,
}

impl Scenario {
    /// Reads `scenario.toml` and the files that it names, relative to its directory.
    pub fn read_file(path: &Path) -> Result<Self, ConfigError> {
        let file: ScenarioFile = read_toml(path)?;
        let fleet = file.validate_fields().map_err(|reason| ConfigError::from_reason(path, reason))?;
        let resolve_path = |relative: &Path| {
            path.parent().unwrap_or(Path::new("")).join(relative.to_string_lossy().replace('\\', "/"))
        };
        // The epoch is a TOML date-time or a string.
        let epoch = file.epoch.as_ref().map(|epoch| match epoch {
            toml::Value::Datetime(time) => parse_timestamp(&time.to_string()),
            other => parse_timestamp(other.as_str().unwrap_or_default()),
        });
        let names = file.names.as_deref().map(|names| read_node_names(&resolve_path(names))).transpose()?;
        let mut context = PlanContext {
            epoch: epoch.transpose().map_err(|reason| ConfigError::from_reason(path, format!("epoch: {reason}")))?,
            names: names.unwrap_or_default(),
        };
        let plan = read_plan(&resolve_path(&file.plan), fleet, &mut context)?;
        let actual = match &file.actual {
            Some(actual) => read_plan(&resolve_path(actual), fleet, &mut context)?,
            None => plan.clone(),
        };
        let read_planner = |table: &PlannerTable| -> Result<_, ConfigError> {
            let opportunities = read_plan(&resolve_path(&table.opportunities), fleet, &mut context)?;
            let actual = match &table.actual {
                Some(actual) => read_plan(&resolve_path(actual), fleet, &mut context)?,
                None => opportunities.clone(),
            };
            Ok(PlannerSetup { opportunities, actual })
        };
        let planner = file.planner.as_ref().map(read_planner).transpose()?;
        let commands = match file.commands.as_deref().map(resolve_path) {
            Some(path) => {
                parse_commands(&read_text(&path)?, fleet).map_err(|reason| ConfigError::from_reason(&path, reason))?
            }
            None => Vec::new(),
        };
        let finality = file.finality.as_deref().map(str::parse).transpose();
        let finality =
            finality.map_err(|error| ConfigError::from_reason(path, error))?.unwrap_or(FinalityMode::FOR_NEW_FLEETS);
        let ScenarioFile { seed, link, ground, faults, duration_s, .. } = file;
        Ok(Self {
            fleet,
            duration: MissionTime::from_fractional_seconds(duration_s),
            seed,
            finality,
            plan,
            actual,
            commands,
            link,
            ground,
            planner,
            faults,
        })
    }

    /// Returns what the links do once a planner has turned the scenario's plan into `booked`.
    pub fn select_actual_contacts(&self, booked: &ContactPlan) -> ContactPlan {
        let remaining = self.actual.subtract_overlapping(&self.plan.subtract_plan(booked));
        let Some(PlannerSetup { opportunities, actual }) = &self.planner else { return remaining };
        let added = booked.subtract_plan(&self.plan);
        // An actual contact may have drifted, but one that equals another opportunity belongs to that one.
        let overlapping = actual.subtract_plan(&actual.subtract_overlapping(&added));
        let drifted = overlapping.subtract_plan(opportunities);
        let exact = added.subtract_plan(&added.subtract_plan(&overlapping));
        // Links have no sites, and merging those would cost more than all of the above.
        let [drifted, exact] = [drifted, exact].map(|plan| plan.with_sites(Default::default()));
        remaining.merge_plan(&drifted).merge_plan(&exact)
    }

    /// Writes `scenario.toml` and the files that it names, and returns its path.
    pub fn write_directory(&self, directory: &Path) -> Result<PathBuf, ConfigError> {
        let write_file =
            |name: &str, text: String| write_text(&directory.join(name), &text).map(|()| PathBuf::from(name));
        let write_planner = |setup: &PlannerSetup| -> Result<_, ConfigError> {
            Ok(PlannerTable {
                opportunities: write_file("offered.ionrc", setup.opportunities.format_ionrc())?,
                actual: Some(write_file("available.ionrc", setup.actual.format_ionrc())?),
            })
        };
        let file = ScenarioFile {
            satellite_count: self.fleet.satellite_count,
            center_count: self.fleet.center_count,
            duration_s: self.duration.to_fractional_seconds(),
            seed: self.seed,
            plan: write_file("plan.ionrc", self.plan.format_ionrc())?,
            actual: Some(write_file("actual.ionrc", self.actual.format_ionrc())?),
            epoch: None,
            names: None,
            commands: Some(write_file("commands.csv", format_commands(&self.commands))?),
            finality: Some(self.finality.to_string()),
            link: self.link,
            ground: self.ground,
            planner: self.planner.as_ref().map(write_planner).transpose()?,
            faults: self.faults.clone(),
        };
        let path = directory.join("scenario.toml");
        write_text(&path, &toml::to_string(&file).map_err(|error| ConfigError::from_reason(&path, error))?)?;
        Ok(path)
    }
}

/// Without an epoch, `context` takes the one that the file declares.
fn read_plan(path: &Path, fleet: FleetSize, context: &mut PlanContext) -> Result<ContactPlan, ConfigError> {
    let file = PlanFile::parse_in_context(&read_text(path)?, context)
        .map_err(|error| ConfigError::from_reason(path, error))?;
    if file.has_unpinned_times {
        return Err(ConfigError::from_reason(path, PlanError::MissingEpoch));
    }
    context.epoch = file.epoch;
    let plan = ContactPlan::from_file(&file).map_err(|error| ConfigError::from_reason(path, error))?;
    let result = plan.collect_nodes().into_iter().try_for_each(|node| fleet.check_node(node));
    result.map_err(|reason| ConfigError::from_reason(path, format!("a contact names an unknown node: {reason}")))?;
    Ok(plan)
}
