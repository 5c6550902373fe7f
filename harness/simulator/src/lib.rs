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
mod random;
mod simulation;
mod space;

pub use ground::{Branch, ForkOptions, TransferCounts};
pub use options::{ByzantineBehavior, DiskState, FleetConfigurator, SimulationOptions};
pub use planner::PlannerAction;
pub use random::{RandomRun, RunResult, SeedSummary};
pub use simulation::Simulation;

use orbital_scenario::{Report, Scenario};

/// Runs a scenario from start to end.
pub fn run_scenario(scenario: &Scenario, options: &SimulationOptions) -> anyhow::Result<Report> {
    Simulation::new(scenario, options).finish_run()
}
