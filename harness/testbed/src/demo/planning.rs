//! The demo's passes, predicted from TLEs and optimized, and the burn's forecast on them.

use super::{BURN, DemoOptions, Terminal, get_burn_time, print_event};
use crate::context::Context;
use indicatif::ProgressBar;
use orbital_client::CommandStage;
use orbital_config::{format_duration, write_text};
use orbital_contact_plan::{ContactPlan, NodeNames, PlanContext};
use orbital_orbits::{OpportunityOptions, Predictor, WalkerFleet, number_satellites, parse_elements, parse_stations};
use orbital_planner::{BookingRules, OptimizeOptions, create_baseline, optimize_plan};
use orbital_protocol::{CommandId, FinalityMode, MissionTime};
use std::sync::Arc;
use std::time::Duration;

/// A fixed epoch gives every run the same geometry.
const EPOCH: &str = "2030-01-01T00:00:00Z";
const SEARCH_TIME_LIMIT: Duration = Duration::from_secs(8);
const FORECAST_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct DemoPasses {
    pub opportunities: ContactPlan,
    pub plan: ContactPlan,
}

/// Writes the inputs and results of each step to `output_directory`, if there is one.
pub(super) fn plan_passes(
    duration: Duration,
    DemoOptions { output_directory, finality, .. }: &DemoOptions,
    terminal: &Terminal,
) -> anyhow::Result<DemoPasses> {
    let start = EPOCH.parse()?;
    let names = NodeNames::default();
    let tles = WalkerFleet::DEFAULT.format_tles(start).map_err(anyhow::Error::msg)?;
    let station_table = WalkerFleet::DEFAULT.format_stations();
    let satellites = parse_elements(&tles).and_then(|sets| number_satellites(sets, &names, start));
    let satellites = satellites.map_err(anyhow::Error::msg)?;
    let stations = parse_stations(&station_table, &names).map_err(anyhow::Error::msg)?;
    let predictor = Predictor::new(&satellites, &stations, start, duration)?;
    let opportunities = predictor.find_opportunities(&OpportunityOptions::DEFAULT)?;
    let baseline = create_baseline(&opportunities, &BookingRules::default(), 0);
    terminal.print_line(&format!(
        "{} TLEs and {} stations offer {} passes in {} hours. A conventional schedule books {}; choosing better ones.",
        satellites.len(),
        stations.len(),
        opportunities.list_passes().len(),
        duration.as_secs() / 3600,
        baseline.list_passes().len()
    ));
    let options = OptimizeOptions {
        time_limit: Some(SEARCH_TIME_LIMIT),
        has_witness_votes: *finality != FinalityMode::TwoPhase,
        ..OptimizeOptions::default()
    };
    let status_line = &terminal.status_line;
    let show_progress = |share: f64| status_line.set_message(format!("optimizing: {:.0}%", share * 100.0));
    let report = optimize_plan(&opportunities, &baseline, &options, &show_progress)?;
    let [proof_before, proof_after, on_board_before, on_board_after] =
        [report.baseline.as_planned, report.optimized.as_planned, report.baseline.on_board, report.optimized.on_board]
            .map(|waits| waits.p99_s / 3600.0);
    terminal.print_line(&format!(
        "The p99 wait falls from {proof_before:.1} h to {proof_after:.1} h for a root proof, and from \
         {on_board_before:.1} h to {on_board_after:.1} h until a command is on board."
    ));
    if let Some(directory) = output_directory {
        let context = PlanContext { epoch: Some(start), names };
        write_text(&directory.join("fleet.tle"), &tles)?;
        write_text(&directory.join("stations.csv"), &station_table)?;
        for (name, plan) in
            [("opportunities.csv", &opportunities), ("baseline.csv", &baseline), ("plan.csv", &report.plan)]
        {
            plan.write_pass_list(&context, &mut std::fs::File::create(directory.join(name))?)?;
        }
    }
    Ok(DemoPasses { opportunities, plan: report.plan })
}

/// Prints the burn's first forecast, and each later one that changes whether it is on board in time.
pub(super) async fn report_forecasts(context: Arc<Context>, id: CommandId, status_line: ProgressBar) {
    let client = context.create_auditor_client();
    let forecast_arrival = async || -> anyhow::Result<Option<MissionTime>> {
        let report = client.get_command_report(BURN.center, id).await?;
        if report.stage != CommandStage::AwaitingRoot {
            return Ok(None);
        }
        let forecast =
            client.forecast_command(&report, &client.get_contact_plan().await?, context.clock.get_time()).await?;
        Ok(forecast.and_then(|forecast| forecast.uplinked.expected))
    };
    let mut was_in_time = None;
    loop {
        if let Ok(Some(arrival)) = forecast_arrival().await {
            let is_in_time = arrival <= get_burn_time(context.scenario.finality);
            let verdict = match (was_in_time.replace(is_in_time), is_in_time) {
                (None, true) => Some("which is in time"),
                (None | Some(true), false) => Some("which is too late"),
                (Some(false), true) => Some("in time on the planner service's new schedule"),
                _ => None,
            };
            if let Some(verdict) = verdict {
                let wait = format_duration(arrival.get_ms_since(BURN.submit_time));
                print_event(&context, &status_line, &format!("forecast: on board {wait} after submission, {verdict}"));
            }
        }
        tokio::time::sleep(FORECAST_INTERVAL).await;
    }
}
