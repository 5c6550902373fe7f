//! A seeded simulator of both tiers on virtual time.
//!
//! It runs the production state machines: `SatelliteNode` and `GatewayNode` over the link emulator's channel model, and
//! per center 7 validators' `Ledger` and `Finality`. It replaces sockets, disks and clocks, uses the stand-in signature
//! scheme, and pads each log with filler to the size of a busy center's, so that proofs have their real sizes.
//! Equal scenarios and options give equal reports.

mod context;
mod ground;
mod options;
mod planner;
mod planner_service;
mod random;
mod simulation;
mod space;

pub use ground::{Branch, EndorserBehavior, ForkOptions, TransferCounts};
pub use options::{ByzantineBehavior, DiskState, FleetConfigurator, SimulationOptions};
pub use planner::PlannerAction;
pub use random::{RandomRun, RunResult, SeedResult, SeedVerdict, check_seed, check_seeds};
pub use simulation::Simulation;
pub use space::DisputeStep;

use orbital_protocol::MissionTime;
use orbital_scenario::{Report, Scenario};

const DAY_MS: u64 = 86_400_000;
const MAX_MEMORY_MB: f64 = 16_000.0;
/// A log, its two full copies, and about as much as one for its control copies.
const MIRRORED_COPY_COUNT: f64 = 4.0;

/// Runs a scenario from start to end.
pub fn run_scenario(scenario: &Scenario, options: &SimulationOptions) -> anyhow::Result<Report> {
    run_scenario_by_day(scenario, options, |_| {})
}

/// Does what [`run_scenario`] does, and calls `finish_day` with the number of each whole day, from 1.
pub fn run_scenario_by_day(
    scenario: &Scenario,
    options: &SimulationOptions,
    mut finish_day: impl FnMut(u64),
) -> anyhow::Result<Report> {
    check_memory_limit(scenario, options)?;
    let mut simulation = Simulation::new(scenario, options);
    let registry = &simulation.get_keys().genesis.registry;
    if registry.committee.has_endorsers() {
        let endorsers = registry.get_endorsers();
        orbital_protocol::Endorsers::new(registry, 0, &Vec::from_iter(endorsers.list_centers()), endorsers.threshold)?;
    }
    for day in 1..=scenario.duration.0 / DAY_MS {
        simulation.run_until(MissionTime(day * DAY_MS))?;
        finish_day(day);
    }
    simulation.finish_run()
}

/// Simulated disks are in memory, so each center's log counts for every day. Each satellite also has state for every other.
fn check_memory_limit(scenario: &Scenario, options: &SimulationOptions) -> anyhow::Result<()> {
    let satellite_count = f64::from(scenario.fleet.satellite_count);
    let center_count = f64::from(scenario.fleet.center_count);
    let constant_mb = satellite_count * satellite_count / 100.0;
    let copy_count = if options.has_mirrors { MIRRORED_COPY_COUNT } else { 1.0 };
    let mb_per_day = copy_count * center_count * (1.0 + satellite_count / 100.0);
    let max_day_count = ((MAX_MEMORY_MB - constant_mb) / mb_per_day).floor();
    anyhow::ensure!(
        scenario.duration.to_fractional_seconds() <= max_day_count * 86_400.0,
        "duration_s exceeds {max_day_count} days, for which a simulation of {satellite_count} satellites and \
         {center_count} centers needs about {MAX_MEMORY_MB} MB of memory"
    );
    Ok(())
}
