//! The demo's passes: predicted from TLEs, optimized, and extended for the burn.

use super::{BURN, Terminal};
use crate::Testbed;
use crate::context::Context;
use anyhow::Context as _;
use orbital_config::{format_duration, write_text};
use orbital_contact_plan::{ContactPlan, NodeNames, PlanContext};
use orbital_orbits::{OpportunityOptions, Predictor, WalkerFleet, number_satellites, parse_elements, parse_stations};
use orbital_planner::{
    BookingRules, ExpediteOptions, ExpediteReport, OptimizeOptions, Pass, WaitingCommand, create_baseline,
    expedite_command, list_passes, optimize_plan,
};
use orbital_protocol::{CommandId, MissionTime};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::block_in_place;

/// A fixed epoch gives every run the same geometry.
const EPOCH: &str = "2030-01-01T00:00:00Z";
const SEARCH_TIME_LIMIT: Duration = Duration::from_secs(15);

pub(super) struct DemoPasses {
    pub opportunities: Arc<ContactPlan>,
    pub plan: ContactPlan,
}

/// Writes the inputs and results of each step to `output_directory`, if there is one.
pub(super) fn plan_passes(
    duration: Duration,
    output_directory: Option<&Path>,
    terminal: &Terminal,
) -> anyhow::Result<DemoPasses> {
    let (start, names) = (EPOCH.parse()?, NodeNames::default());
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
        list_passes(&opportunities).len(),
        duration.as_secs() / 3600,
        list_passes(&baseline).len()
    ));
    let options = OptimizeOptions { time_limit: Some(SEARCH_TIME_LIMIT), ..OptimizeOptions::default() };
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
    Ok(DemoPasses { opportunities: Arc::new(opportunities), plan: report.plan })
}

pub(super) fn expedite_burn(
    testbed: &mut Testbed,
    opportunities: Arc<ContactPlan>,
    command: CommandId,
    terminal: &Terminal,
) -> anyhow::Result<()> {
    let booking = book_extra_passes(testbed.context.clone(), opportunities, command);
    let report = testbed.run_operation(booking, |testbed| terminal.show_status(testbed, "choosing extra passes"))??;
    let format_wait = |time: Option<MissionTime>| {
        time.map(|time| format_duration(time.get_ms_since(BURN.submit_time))).context("no pass delivers the burn")
    };
    let summary = format!(
        "expedited: the planner logs {} extra passes, to have the burn on board after {} instead of {}",
        report.bookings.len(),
        format_wait(report.with_bookings.on_board)?,
        format_wait(report.without_bookings.on_board)?
    );
    terminal.print_stage(testbed, testbed.get_time(), &summary);
    for booking in &report.bookings {
        let Pass { start, satellite, peer, .. } = booking.pass;
        let note = if booking.gain_ms == 0 { ", as a backup" } else { "" };
        let relation = if booking.pass.is_crosslink() { "with satellite" } else { "over center" };
        let start = testbed.format_time(start);
        terminal.print_line(&format!("    {start} satellite {satellite} {relation} {peer}{note}"));
    }
    Ok(())
}

/// Chooses the passes from the running fleet's votes, books them with the link emulator, and logs the plan's change.
async fn book_extra_passes(
    context: Arc<Context>,
    opportunities: Arc<ContactPlan>,
    id: CommandId,
) -> anyhow::Result<ExpediteReport> {
    let client =
        context.create_client(context.planner, context.profile.validators.clone(), context.profile.gateways.clone());
    client.refresh_head(BURN.center).await?;
    let (plan, command_report) = (client.get_fleet_plan().await?, client.get_command_report(BURN.center, id).await?);
    let (progress, head) = (client.get_command_votes(&command_report).await?, client.get_session().get_head());
    let now = context.clock.get_time();
    let (registry, clock_speed) = (&head.state.registry, context.clock.get_speed());
    let health = client.get_fleet_health(&plan.current, now).await;
    let command =
        WaitingCommand::from_progress(registry, progress, &health, now, clock_speed, BURN.center, BURN.satellite)?;
    let mut options = ExpediteOptions { allows_crosslinks: true, ..ExpediteOptions::default() };
    let report = loop {
        let report = block_in_place(|| expedite_command(&plan.current, &opportunities, &command, &options))?;
        // On the accelerated clock, a slow machine can compute for longer than the lead time.
        let elapsed_ms = context.clock.get_time().get_ms_since(now);
        if elapsed_ms < options.lead_ms {
            break report;
        }
        options.lead_ms = 3 * elapsed_ms;
    };
    let extended = report.extend_plan(&plan.current, &opportunities);
    context.observer.lock().add_contacts(&extended);
    write_text(&context.cluster.get_actual_plan_path(), &extended.format_ionrc())?;
    client.update_contact_plan(BURN.center, &plan, &extended, now).await?;
    Ok(report)
}
