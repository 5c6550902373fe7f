//! Measures the forecast against a simulated run: `forecast_error SCENARIO.toml [IMAGE_BYTES]`.
//!
//! Each command is forecast at its submission and 2 and 4 hours later, from what the gateways know then. With
//! `IMAGE_BYTES`, each satellite also gets a software load, and an hour later a burn with that load as its predecessor.
//! Timed commands also test the probability of being on time.
//! The error is relative to the whole wait from submission. A negative bias means that the forecast is early.

use anyhow::Context;
use orbital_forecast::{Estimate, FleetHealth, Forecast, ForecastInput, Prerequisites, compute_forecasts};
use orbital_protocol::*;
use orbital_scenario::{CommandKind, Distribution, Scenario, ScenarioCommand};
use orbital_simulator::{Branch, Simulation, SimulationOptions};
use std::collections::BTreeMap;
use std::path::Path;

const STEP_MS: u64 = 10_000;
const HOUR_MS: u64 = 3_600_000;
/// The first delay lets the command get its receipt.
const DELAYS_MS: [u64; 3] = [STEP_MS, 2 * HOUR_MS, 4 * HOUR_MS];

/// The orders that scenarios cannot express, by the index of a routine command that is logged right after each.
type ExtraOrders = BTreeMap<usize, CommandOrder>;

fn main() -> anyhow::Result<()> {
    let path = std::env::args().nth(1).context("usage: forecast_error SCENARIO.toml [IMAGE_BYTES]")?;
    let mut scenario = Scenario::read_file(Path::new(&path))?;
    let image_bytes = std::env::args().nth(2).map_or(Ok(0), |text| text.parse())?;
    let extra_orders = if image_bytes == 0 { ExtraOrders::new() } else { add_loads(&mut scenario, image_bytes) };
    let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
    let mut forecasts = Vec::new();
    let mut execution_times = BTreeMap::new();
    for now in (0..scenario.duration.0).step_by(STEP_MS as usize).map(MissionTime) {
        simulation.run_until(now)?;
        for (index, command) in scenario.commands.iter().enumerate() {
            let delay_ms = now.get_ms_since(command.submit_time) / STEP_MS * STEP_MS;
            if DELAYS_MS.contains(&delay_ms) {
                forecasts.extend(
                    forecast_command(&mut simulation, &scenario, &extra_orders, index)
                        .map(|forecast| (delay_ms, index, forecast)),
                );
            }
            if execution_times.contains_key(&index) {
                continue;
            }
            let Some(order) = extra_orders.get(&index) else { continue };
            if order.not_before == now {
                scenario
                    .fleet
                    .get_centers()
                    .for_each(|gateway| simulation.upload_blob(gateway, create_image(order.satellite, image_bytes)));
                let signed = simulation
                    .get_keys()
                    .sign_command(order.clone(), &[FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR]);
                simulation.submit_entry(command.center, Branch::First, Entry::Command(Box::new(signed)))?;
            } else if delay_ms > 0 && simulation.get_observer().was_executed(order.compute_id()) {
                execution_times.insert(index, now.to_fractional_seconds());
            }
        }
    }
    let report = simulation.finish_run()?;
    let mut rows = BTreeMap::<_, Vec<_>>::new();
    for &(delay_ms, index, forecast) in &forecasts {
        let command = &report.commands[index];
        let executed_s = execution_times.get(&index).copied();
        let results = match extra_orders.get(&index).map(|order| order.predecessor) {
            None => vec![
                ("root proof", command.root_final_s, forecast.root_final),
                ("uplink", command.accepted_s, forecast.uplinked),
            ],
            Some(None) => vec![("software load", executed_s, forecast.executed)],
            Some(Some(_)) => vec![("successor", executed_s, forecast.executed)],
        };
        for (label, actual_s, estimate) in results {
            rows.entry((label, delay_ms))
                .or_default()
                .extend(actual_s.map(|actual_s| (command.submit_s, actual_s, estimate)));
        }
    }
    println!(
        "| Forecast of | Hours after submission | Count | Bias p50 | Error p50 | Error p99 | Within the late case |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- |");
    rows.iter().for_each(|((label, delay_ms), results)| print_row(label, *delay_ms, results));
    for probabilities in [0.0..0.5, 0.5..0.9, 0.9..0.99, 0.99..f64::INFINITY] {
        let selected = forecasts.iter().filter(|(_, index, forecast)| {
            scenario.commands[*index].execute_time.is_some() && probabilities.contains(&forecast.on_time_probability)
        });
        let executed_count =
            selected.clone().filter(|(_, index, _)| report.commands[*index].executed_s.is_some()).count();
        println!("Probability from {}: {executed_count} of {} on time", probabilities.start, selected.count());
    }
    Ok(())
}

fn create_image(satellite: NodeId, size: usize) -> Vec<u8> {
    vec![satellite.0 as u8; size]
}

/// Spreads the loads over the second and third sixths of the run.
fn add_loads(scenario: &mut Scenario, image_bytes: usize) -> ExtraOrders {
    let mut orders = ExtraOrders::new();
    let centers = Vec::from_iter(scenario.fleet.get_centers());
    let burn = CommandAction::Packet { bytes: create_telecommand_packet(BURN_APID, &[0]).expect("the APID is valid") };
    let satellite_count = scenario.fleet.satellite_count;
    let sixth_ms = scenario.duration.0 / 6;
    for (satellite, &center) in (1..=satellite_count).zip(centers.iter().cycle()) {
        let start_ms = sixth_ms + 2 * sixth_ms * u64::from(satellite) / u64::from(satellite_count);
        let image =
            BlobId::from_bytes(&create_image(NodeId(satellite), image_bytes)).expect("the image is below 4 GiB");
        let mut predecessor = None;
        for (action, delay_ms) in [(CommandAction::SoftwareLoad { image }, 0), (burn.clone(), HOUR_MS)] {
            let not_before = MissionTime(start_ms / STEP_MS * STEP_MS + delay_ms);
            let index = scenario.commands.len();
            scenario.commands.push(ScenarioCommand::new(
                not_before.add_ms(1),
                center,
                NodeId(satellite),
                CommandKind::Routine,
            ));
            let order = CommandOrder { action, not_before, predecessor, ..scenario.create_order(index, 0).0 };
            predecessor = Some(order.compute_id());
            orders.insert(index, order);
        }
    }
    orders
}

/// Returns `None` for a command that is not logged, and for an untimed one of the scenario that is root-final already.
fn forecast_command(
    simulation: &mut Simulation,
    scenario: &Scenario,
    extra_orders: &ExtraOrders,
    index: usize,
) -> Option<Forecast> {
    let ScenarioCommand { center, satellite: target, .. } = scenario.commands[index];
    let now = simulation.get_time();
    let reports = simulation.collect_link_reports();
    let predecessor = extra_orders.get(&index).and_then(|order| order.predecessor);
    let first_index = index - usize::from(predecessor.is_some_and(|id| !simulation.get_observer().was_executed(id)));
    let registry = &simulation.get_client_head(center).state.registry;
    let plan = simulation.get_relay(center)?.get_plans().get_current_plan();
    let execute_time = scenario.commands[index].execute_time;
    let is_open = execute_time.is_some() && simulation.get_operators().list_outcomes(index).is_empty();
    let health = &FleetHealth::from_reports(now, registry, plan, &reports);
    let read_progress = |index| {
        let entry = simulation.get_observer().get_command_entry(index)?;
        let progress = orbital_gateway::read_vote_progress(simulation.get_relay(center)?, now, entry.log, entry.index);
        Some((index, progress))
    };
    let votes: Vec<_> = (first_index..=index).map(read_progress).collect::<Option<_>>()?;
    let inputs = votes.iter().map(|(index, progress)| {
        let input = ForecastInput {
            now,
            plan,
            registry,
            center,
            target,
            logged_at: scenario.commands[*index].submit_time,
            not_after: execute_time.unwrap_or(scenario.duration),
            progress,
            health,
        };
        let prerequisites = extra_orders.get(index).map(|order| Prerequisites::from_order(order, &reports));
        (input, Prerequisites { predecessor: (*index > first_index).then_some(0), ..prerequisites.unwrap_or_default() })
    });
    if !is_open && !extra_orders.contains_key(&index) && votes[0].1.is_final {
        return None;
    }
    compute_forecasts(&Vec::from_iter(inputs)).pop()
}

/// Each result holds the time of submission, the actual time and the estimate.
fn print_row(label: &str, delay_ms: u64, results: &[(f64, f64, Estimate)]) {
    let convert_time = |time: Option<MissionTime>| time.map_or(f64::INFINITY, MissionTime::to_fractional_seconds);
    let errors = results.iter().map(|(submit_s, actual_s, estimate)| {
        100.0 * (convert_time(estimate.expected) - actual_s) / (actual_s - submit_s)
    });
    let covered_count =
        results.iter().filter(|(_, actual_s, estimate)| *actual_s <= convert_time(estimate.late)).count();
    let Distribution { p50: bias, .. } = errors.clone().collect();
    let Distribution { p50, p99, sample_count, .. } = errors.map(f64::abs).collect();
    let hours = delay_ms / HOUR_MS;
    let covered_percent = 100 * covered_count / sample_count.max(1);
    println!("| {label} | {hours} | {sample_count} | {bias:+.1}% | {p50:.1}% | {p99:.0}% | {covered_percent}% |");
}
