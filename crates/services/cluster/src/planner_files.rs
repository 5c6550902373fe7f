//! The files of a cluster's planner service, and of the stations that the link emulator plays.

use crate::cluster::{GENESIS_FILE, PLAN_FILE};
use crate::{Cluster, ClusterError, ProcessId};
use orbital_config::{
    BookingEndpoint, ConfigFile, EmulatorConfig, PlannerConfig, StationsConfig, write_text, write_token_file,
};
use orbital_contact_plan::{ContactPlan, NodeNames, ScheduleId};
use orbital_protocol::{Registry, Role};
use std::path::{Path, PathBuf};

pub(crate) const INPUT_DIRECTORY: &str = "planning";
const AVAILABLE_FILE: &str = "available.ionrc";
const TOKEN_FILE: &str = "planning/station.token";

#[derive(Clone, Debug)]
pub struct PlannerFiles {
    pub instance_count: u8,
    pub source: OpportunitySource,
    pub names: NodeNames,
    /// The opportunities that occur if they are booked. `None`: all.
    pub available: Option<ContactPlan>,
}

#[derive(Clone, Debug)]
pub enum OpportunitySource {
    /// The texts of both files.
    Orbits {
        elements: String,
        stations: String,
    },
    Passes(ContactPlan),
}

impl Cluster {
    /// Returns the directory of the files that the planner service rereads.
    pub fn get_planning_directory(&self) -> PathBuf {
        self.directory.join(INPUT_DIRECTORY)
    }

    /// Limits the passes that occur if the link emulator's stations book them, from the emulator's next start.
    pub fn set_available_passes(&self, plan: &ContactPlan) -> Result<(), ClusterError> {
        write_text(&self.get_process_directory(ProcessId::Emulator).join(AVAILABLE_FILE), &plan.format_ionrc())?;
        Ok(EmulatorConfig::update_file(&self.get_config_path(ProcessId::Emulator), |emulator| {
            if let Some(stations) = &mut emulator.stations {
                stations.available = Some(AVAILABLE_FILE.into());
            }
        })?)
    }

    /// A cluster without secret keys gets no token either, so its planners have no endpoints yet.
    pub(crate) fn write_planner_files(
        &self,
        files: &PlannerFiles,
        registry: &Registry,
        has_secret_keys: bool,
    ) -> Result<(), ClusterError> {
        let root = Path::new("..");
        let write_input = |name: &str, text: &str| {
            write_text(&self.get_planning_directory().join(name), text).map(|()| root.join(INPUT_DIRECTORY).join(name))
        };
        let mut config = PlannerConfig::default();
        match &files.source {
            OpportunitySource::Orbits { elements, stations } => {
                config.elements = Some(write_input("elements.txt", elements)?);
                config.stations = Some(write_input("stations.csv", stations)?);
            }
            OpportunitySource::Passes(passes) => {
                config.opportunities = Some(write_input("opportunities.txt", &passes.format_ionrc())?);
            }
        }
        if !files.names.is_empty() {
            config.names = Some(write_input("names.csv", &files.names.format_table())?);
        }
        if has_secret_keys {
            write_token_file(&self.directory.join(TOKEN_FILE), &rand::random())?;
            let mut stations =
                StationsConfig::new(root.join(GENESIS_FILE), root.join(TOKEN_FILE), root.join(PLAN_FILE));
            if let OpportunitySource::Passes(passes) = &files.source
                && !passes.get_sites().list_sites().is_empty()
            {
                let path = stations.offered.insert("offered.ionrc".into());
                write_text(&self.get_process_directory(ProcessId::Emulator).join(path), &passes.format_ionrc())?;
            }
            let emulator_path = self.get_config_path(ProcessId::Emulator);
            EmulatorConfig::update_file(&emulator_path, |emulator| emulator.stations = Some(stations))?;
            files.available.as_ref().map(|plan| self.set_available_passes(plan)).transpose()?;
        }
        for schedule in registry.centers.keys().copied().map(ScheduleId::Station).chain([ScheduleId::Crosslinks]) {
            config.endpoints.extend(self.create_emulator_endpoint(schedule));
        }
        for id in (1..=files.instance_count).map(ProcessId::Planner) {
            let profile = self.get_profile_path(find_planner_name(registry, id).map_err(ClusterError::InvalidOptions)?);
            config.profile =
                root.join(profile.strip_prefix(&self.directory).expect("a profile is in the cluster directory"));
            config.instance = id.to_string();
            config.write_file(&self.get_config_path(id))?;
        }
        Ok(())
    }

    /// Returns `None` if the link emulator plays no stations.
    pub(crate) fn create_emulator_endpoint(&self, schedule: ScheduleId) -> Option<(ScheduleId, BookingEndpoint)> {
        let address = self.get_address(ProcessId::Emulator).ok()?;
        let endpoint = BookingEndpoint {
            url: format!("http://{address}/v1/schedules/{schedule}"),
            token_file: Path::new("..").join(TOKEN_FILE),
            allows_plain_http: !address.ip().is_loopback(),
        };
        self.directory.join(TOKEN_FILE).exists().then_some((schedule, endpoint))
    }
}

/// Returns the planner that has the name of `instance`, or else the first one. Sites that share no principal share no key.
pub(crate) fn find_planner_name(registry: &Registry, instance: ProcessId) -> Result<&str, String> {
    let planners = registry.principals.values().filter(|principal| principal.roles.contains(&Role::Planner));
    let planner = planners.min_by_key(|principal| principal.name != instance.to_string());
    Ok(&planner.ok_or("the planner service needs a principal with the planner role")?.name)
}
