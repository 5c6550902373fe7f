//! Prints the bytes that a center sends for full and for control copies, on average: `wan_bytes SCENARIO.toml HOURS`.
//!
//! Simulated telemetry has no records, so the figure for full copies is that of polls and control entries.

use anyhow::bail;
use orbital_protocol::MissionTime;
use orbital_scenario::Scenario;
use orbital_simulator::{Simulation, SimulationOptions};
use orbital_validator_proto::CopyKind;
use std::path::Path;

fn main() -> anyhow::Result<()> {
    let [_, path, hours] = &Vec::from_iter(std::env::args())[..] else { bail!("usage: wan_bytes SCENARIO.toml HOURS") };
    let scenario = Scenario::read_file(Path::new(path))?;
    let mut simulation =
        Simulation::new(&scenario, &SimulationOptions { has_mirrors: true, ..SimulationOptions::default() });
    simulation.run_until(MissionTime((hours.parse::<f64>()? * 3.6e6) as u64))?;
    for kind in [CopyKind::Full, CopyKind::ControlEntries] {
        let counts = simulation.get_transfer_counts().wan_byte_counts.iter();
        let byte_count: u64 = counts.filter(|((_, other), _)| *other == kind).map(|(_, count)| count).sum();
        println!("{kind:?}: {} bytes per center", byte_count / u64::from(scenario.fleet.center_count));
    }
    Ok(())
}
