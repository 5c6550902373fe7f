//! Measures the forecast against a simulated run: `forecast_error SCENARIO.toml`.
//!
//! Each command is forecast at its submission and 2 and 4 hours later, from what its center's gateway knows then. The
//! error is relative to the whole wait from submission.

use anyhow::Context;
use orbital_forecast::{DEFAULT_MISS_PROBABILITY, Estimate, Forecast, ForecastInput, compute_forecast};
use orbital_protocol::MissionTime;
use orbital_scenario::{CommandReport, Distribution, Scenario};
use orbital_simulator::{Simulation, SimulationOptions};
use std::path::PathBuf;

/// The first delay lets the command get its receipt.
const DELAYS_MS: [u64; 3] = [1_000, 2 * 3_600_000, 4 * 3_600_000];

fn main() -> anyhow::Result<()> {
    let path = PathBuf::from(std::env::args_os().nth(1).context("usage: forecast_error SCENARIO.toml")?);
    let scenario = Scenario::read_file(&path)?;
    let commands = scenario.commands.iter().enumerate();
    let mut requests: Vec<_> = commands
        .flat_map(|(index, command)| DELAYS_MS.map(|delay_ms| (command.submit_time.add_ms(delay_ms), delay_ms, index)))
        .collect();
    requests.sort_unstable();

    let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
    let mut forecasts = Vec::new();
    for (time, delay_ms, index) in requests {
        simulation.run_until(time)?;
        forecasts.extend(forecast_command(&simulation, &scenario, index).map(|forecast| (delay_ms, index, forecast)));
    }
    let report = simulation.finish_run()?;

    println!("| Forecast of | Hours after submission | Count | Error p50 | Error p99 | Within the late case |");
    println!("| --- | --- | --- | --- | --- | --- |");
    for delay_ms in DELAYS_MS {
        let selected = forecasts.iter().filter(|forecast| forecast.0 == delay_ms);
        let pairs = selected.map(|(_, index, forecast)| (&report.commands[*index], forecast));
        print_row(
            "root proof",
            delay_ms,
            pairs.clone().map(|(command, forecast)| (command, command.root_final_s, forecast.root_final)),
        );
        print_row(
            "uplink",
            delay_ms,
            pairs.map(|(command, forecast)| (command, command.accepted_s, forecast.uplinked)),
        );
    }
    Ok(())
}

/// Returns `None` for a command that is not logged, or is root-final already.
fn forecast_command(simulation: &Simulation, scenario: &Scenario, index: usize) -> Option<Forecast> {
    let (command, now) = (scenario.commands[index], simulation.get_time());
    let entry = simulation.get_observer().get_command_entry(index)?;
    let progress =
        orbital_gateway::read_vote_progress(simulation.get_relay(command.center)?, now, entry.log, entry.index);
    let input = ForecastInput {
        now,
        plan: &scenario.plan,
        registry: &simulation.get_client_head(command.center).state.registry,
        center: command.center,
        target: command.satellite,
        logged_at: command.submit_time,
        not_after: scenario.duration,
        progress: &progress,
        miss_probability: DEFAULT_MISS_PROBABILITY,
    };
    (!progress.is_final).then(|| compute_forecast(&input))
}

fn print_row<'a>(
    label: &str,
    delay_ms: u64,
    results: impl Iterator<Item = (&'a CommandReport, Option<f64>, Estimate)>,
) {
    let convert_time = |time: Option<MissionTime>| time.map_or(f64::INFINITY, MissionTime::to_fractional_seconds);
    let (mut errors, mut covered_count) = (Vec::new(), 0);
    for (command, actual_s, estimate) in results {
        let Some(actual_s) = actual_s else { continue };
        errors.push(100.0 * (convert_time(estimate.expected) - actual_s).abs() / (actual_s - command.submit_s));
        covered_count += usize::from(actual_s <= convert_time(estimate.late));
    }
    let Distribution { p50, p99, sample_count, .. } = errors.into_iter().collect();
    let (hours, covered_percent) = (delay_ms / 3_600_000, 100 * covered_count / sample_count.max(1));
    println!("| {label} | {hours} | {sample_count} | {p50:.1}% | {p99:.0}% | {covered_percent}% |");
}
