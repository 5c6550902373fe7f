//! The options of `orbital cluster init` that add the planner service.

use crate::commands::plan::loader::PlanLoader;
use crate::commands::plan::predict::read_orbits;
use anyhow::Context;
use orbital_cluster::{OpportunitySource, PlannerFiles};
use orbital_config::read_text;
use orbital_contact_plan::{ContactPlan, MissionTime};
use orbital_orbits::{OpportunityOptions, Predictor};
use orbital_planner::{BookingRules, create_baseline};
use std::path::PathBuf;
use std::time::Duration;

/// The default plan reaches this far beyond the present, and the service continues it.
const PLAN_DURATION: Duration = Duration::from_secs(4 * 86_400);

#[derive(clap::Args)]
#[command(next_help_heading = "Planner service")]
pub struct PlannerArguments {
    /// Add the planner service, which predicts passes from these TLEs or OMMs. The default plan is then a conventional
    /// schedule of those passes.
    #[arg(long, value_name = "FILE", requires = "stations", group = "passes", conflicts_with = "plan_days")]
    elements: Option<PathBuf>,
    /// The stations, as for `orbital plan predict`.
    #[arg(long, value_name = "FILE", requires = "elements")]
    stations: Option<PathBuf>,
    /// Add the planner service, which books from these passes.
    #[arg(long, value_name = "FILE", group = "passes", conflicts_with = "plan_days")]
    opportunities: Option<PathBuf>,
    /// The number of instances, of which one is active at a time.
    #[arg(long, default_value_t = 2, requires = "passes", value_parser = clap::value_parser!(u8).range(1..=4))]
    planner_count: u8,
}

impl PlannerArguments {
    /// Returns the service's files, and with `needs_plan` a conventional schedule.
    pub fn read_files(
        &self,
        loader: &mut PlanLoader,
        now: MissionTime,
        needs_plan: bool,
    ) -> anyhow::Result<(Option<PlannerFiles>, Option<ContactPlan>)> {
        let mut names = loader.get_context().names.clone();
        let mut opportunities = ContactPlan::default();
        let source = if let Some((element_path, station_path)) = self.elements.as_ref().zip(self.stations.as_ref()) {
            let start = loader.get_context().epoch.context("the mission has no start")?;
            let (satellites, stations) = read_orbits(element_path, station_path, &mut names, start)?;
            if needs_plan {
                let predictor =
                    Predictor::new(&satellites, &stations, start, Duration::from_millis(now.0) + PLAN_DURATION)?;
                opportunities = predictor.find_opportunities(&OpportunityOptions::DEFAULT)?;
            }
            OpportunitySource::Orbits { elements: read_text(element_path)?, stations: read_text(station_path)? }
        } else if let Some(path) = &self.opportunities {
            opportunities = loader.read_plan(path)?;
            names.clone_from(&loader.get_context().names);
            OpportunitySource::Passes(opportunities.clone())
        } else {
            return Ok((None, None));
        };
        let plan = needs_plan.then(|| create_baseline(&opportunities, &BookingRules::default(), 0));
        Ok((Some(PlannerFiles { instance_count: self.planner_count, source, names, available: None }), plan))
    }
}
