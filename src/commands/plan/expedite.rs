//! `orbital plan expedite`.

use super::health::format_node;
use super::loader::{PlanLoader, PlanOptions};
use super::planning_options::{ModelArguments, SlewArgument, parse_probability};
use crate::commands::client_session::{ClientArguments, ClientSession};
use crate::commands::input::parse_hash;
use crate::commands::progress::start_spinner;
use anyhow::{Context, bail, ensure};
use orbital_client::NodeState;
use orbital_config::{UtcScale, format_duration};
use orbital_contact_plan::{ContactPlan, FleetPlan, NoticeSummary, PlanContext};
use orbital_orders::{TimeArgument, parse_time};
use orbital_planner::{
    Booking, CastVotes, DEFAULT_MISS_PROBABILITY, ExpediteOptions, ExpediteReport, Fleet, ForecastInput,
    WaitingCommand, expedite_command,
};
use orbital_protocol::{CommandAction, CommandId, MissionTime, NodeId};
use std::fmt::Write;
use std::path::PathBuf;

/// Find the extra passes that get one command on board by a deadline, or as early as possible.
#[derive(clap::Args)]
pub struct Arguments {
    /// The passes that can be booked.
    #[arg(long, value_name = "FILE")]
    opportunities: PathBuf,
    /// A logged command. The plan, the votes and the time come from the running fleet.
    #[arg(long, value_name = "ID", value_parser = parse_hash)]
    #[arg(conflicts_with_all = ["plan", "submit", "satellite", "no_wan", "epoch", "finality", "witness_votes", "two_phases", "fast_quorum"])]
    command: Option<CommandId>,
    /// The booked passes, without --command.
    #[arg(long, value_name = "FILE", required_unless_present = "command")]
    plan: Option<PathBuf>,
    /// When the command is approved, without --command: seconds from the plan's epoch, or RFC 3339.
    #[arg(long, visible_alias = "submit-s", value_name = "TIME", value_parser = parse_time)]
    #[arg(required_unless_present = "command")]
    submit: Option<TimeArgument>,
    /// The target's number or name, without --command.
    #[arg(long, required_unless_present = "command")]
    satellite: Option<String>,
    /// The centers reach each other only through satellites.
    #[arg(long, requires = "center")]
    no_wan: bool,
    /// Book the fewest passes that meet this time: RFC 3339, seconds, or as in +3h [default: as early as possible].
    #[arg(long, visible_alias = "deadline-s", value_name = "TIME", value_parser = parse_time)]
    deadline: Option<TimeArgument>,
    /// Add backup passes until the deadline is met with this probability.
    #[arg(long, default_value_t = ExpediteOptions::default().confidence, value_parser = parse_probability)]
    #[arg(requires = "deadline")]
    confidence: f64,
    /// The most passes to book.
    #[arg(long, default_value_t = ExpediteOptions::default().max_pass_count)]
    max_passes: usize,
    /// The time that a station needs to accept a booking.
    #[arg(long, default_value_t = ExpediteOptions::default().lead_ms / 1000)]
    lead_s: u64,
    /// Also book crosslinks that both satellites learn of in time. Use it if they schedule their crosslink radios from
    /// plan changes.
    #[arg(long)]
    crosslinks: bool,
    /// Write the plan with the extra passes: CSV if FILE ends in .csv, and otherwise ionrc.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Write only the extra passes, for the stations and for `orbital plan update --add`.
    #[arg(long, value_name = "FILE")]
    bookings: Option<PathBuf>,
    #[command(flatten)]
    slew: SlewArgument,
    #[command(flatten)]
    model: ModelArguments,
    #[command(flatten)]
    plan_options: PlanOptions,
    #[command(flatten)]
    client: ClientArguments,
}

struct Request {
    loader: PlanLoader,
    plan: ContactPlan,
    opportunities: ContactPlan,
    command: WaitingCommand,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Some(id) => arguments.client.run_session(async |session| expedite_live_command(session, id, &arguments).await),
        None => answer_request(&read_offline_request(&arguments)?, None, &arguments).map(drop),
    }
}

fn read_offline_request(arguments: &Arguments) -> anyhow::Result<Request> {
    let (Some(path), Some(submit), Some(satellite)) = (&arguments.plan, arguments.submit, &arguments.satellite) else {
        unreachable!("clap requires these options without --command");
    };
    ensure!(
        matches!(submit, TimeArgument::Mission(_) | TimeArgument::Utc(_)),
        "--submit takes seconds from the plan's epoch or RFC 3339; for a command that waits now, use --command"
    );
    let mut loader = arguments.plan_options.create_loader()?;
    let opportunities = loader.read_plan(&arguments.opportunities)?;
    let plan = loader.read_plan(path)?;
    let nodes = &plan.collect_nodes() | &opportunities.collect_nodes();
    let center = arguments.client.resolve_center(&loader.get_context().names)?;
    let center = center.or(nodes.iter().copied().find(|node| node.is_center()));
    let command = WaitingCommand {
        fleet: Fleet::from_nodes(
            &nodes,
            arguments.model.has_witness_votes(&nodes, !arguments.no_wan),
            !arguments.no_wan,
        ),
        now: resolve_time(submit, loader.get_context(), plan.get_last_end().unwrap_or_default())?,
        center: center.context("no pass has a center; centers are the nodes from 1001")?,
        target: loader.get_context().names.parse_node(satellite).map_err(anyhow::Error::msg)?,
        votes: CastVotes::default(),
    };
    if let Some(end) = plan.get_last_end().filter(|end| *end <= command.now) {
        bail!(
            "{} is outdated: its last pass ends at {}, before --submit",
            path.display(),
            format_time(loader.get_context(), end)
        );
    }
    Ok(Request { loader, plan, opportunities, command })
}

async fn expedite_live_command(session: &ClientSession, id: CommandId, arguments: &Arguments) -> anyhow::Result<()> {
    let client = &session.client;
    let mut loader = arguments.plan_options.name_options.create_fleet_loader(session.utc)?;
    let opportunities = loader.read_plan(&arguments.opportunities)?;
    let FleetPlan { current: plan, changes, .. } = client.get_fleet_plan().await?;
    let mut report = client.get_command_report(session.center, id).await?;
    let now = session.get_time()?;
    report.apply_time(now);
    ensure!(report.stage.awaits_delivery(), "command {id} is {}, so no pass can expedite it", report.stage);
    let order = &report.command.order;
    let progress = client.get_command_votes(&report).await?;
    let registry = &client.get_session().get_head().state.registry;
    let clock_speed = session.profile.read_clock()?.get_speed();
    let center = report.location.log.center;
    let mut health = client.get_fleet_health(&plan, now).await;
    health.miss_probability = arguments.model.miss_probability.unwrap_or(health.miss_probability);
    for (node, node_health) in health.list_nodes() {
        if node_health.state.is_silent() || (node.is_center() && node_health.state == NodeState::Unknown) {
            eprintln!("warning: {}", format_node(&health, loader.get_context(), node));
        }
    }
    let command =
        WaitingCommand::from_progress(registry, progress.clone(), &health, now, clock_speed, center, order.satellite)?;
    let notices = NoticeSummary::from_changes(&changes, now);
    let opportunities = notices.select_bookable_passes(&opportunities, &plan, arguments.slew.get_slew_ms());
    let plan = notices.select_available_passes(&plan);
    let request = Request { loader, plan, opportunities, command };
    let forecast_input = ForecastInput {
        now,
        plan: &request.plan,
        registry,
        center,
        target: order.satellite,
        logged_at: report.logged_at,
        not_after: order.get_start_deadline(),
        progress: &progress,
        health: &health,
    };
    let on_board = answer_request(&request, Some(&forecast_input), arguments)?;
    if on_board > order.get_start_deadline() {
        eprintln!("warning: command {id} arrives after its last start time even so, and then does not run");
    }
    if order.list_required_commands().next().is_some() || matches!(order.action, CommandAction::SoftwareLoad { .. }) {
        eprintln!("warning: the bookings deliver this command alone, without its predecessor or its image");
    }
    Ok(())
}

/// Prints and writes the bookings, and returns when the command is on board. Fails if that is never or too late.
fn answer_request(
    request: &Request,
    forecast_input: Option<&ForecastInput<'_>>,
    arguments: &Arguments,
) -> anyhow::Result<MissionTime> {
    let Request { loader, plan, opportunities, command } = request;
    let observed_miss_probability = forecast_input.map(|input| input.health.miss_probability);
    let context = loader.get_context();
    let options = ExpediteOptions {
        max_pass_count: arguments.max_passes,
        deadline: arguments.deadline.map(|time| resolve_time(time, context, command.now)).transpose()?,
        confidence: arguments.confidence,
        miss_probability: arguments
            .model
            .miss_probability
            .or(observed_miss_probability)
            .unwrap_or(DEFAULT_MISS_PROBABILITY),
        lead_ms: arguments.lead_s.saturating_mul(1000),
        slew_ms: arguments.slew.get_slew_ms(),
        allows_crosslinks: arguments.crosslinks,
    };
    ensure!(
        options.deadline.is_none_or(|deadline| deadline > command.now),
        "--deadline must be after {}; write a duration from then as in +3h",
        format_time(context, command.now)
    );
    let spinner = start_spinner("choosing passes".to_owned());
    let mut report = expedite_command(plan, opportunities, command, &options)?;
    if let Some(input) = forecast_input {
        report.apply_forecast(input, opportunities);
    }
    drop(spinner);
    let arrival = report.with_bookings.on_board.unwrap_or(MissionTime::MAX);
    if let Some(end) = opportunities.get_last_end().filter(|end| *end < arrival) {
        eprintln!(
            "warning: the opportunities end at {}, before the command is on board; later ones may help",
            format_time(context, end)
        );
    }
    for (path, base) in [(&arguments.output, plan), (&arguments.bookings, &ContactPlan::default())] {
        if let Some(path) = path {
            loader.write_plan(path, &report.extend_plan(base, opportunities))?;
        }
    }
    if arguments.client.is_json() {
        let mut value = serde_json::to_value(&report)?;
        if let Some(scale) = get_utc_scale(context) {
            scale.add_utc_fields(&mut value);
        }
        println!("{value:#}");
    } else {
        print!("{}", format_report(&report, context, command.now)?);
    }
    let Some(on_board) = report.with_bookings.on_board else {
        bail!("the plan and {} extra passes do not deliver the command within four days", options.max_pass_count);
    };
    ensure!(
        report.meets_deadline(),
        "the command is not on board before {}, after the deadline",
        format_time(context, on_board)
    );
    if options.deadline.is_some() && report.with_bookings.deadline_probability < options.confidence {
        eprintln!("warning: the probability of meeting the deadline is below --confidence {}", options.confidence);
    }
    Ok(on_board)
}

fn get_utc_scale(context: &PlanContext) -> Option<UtcScale> {
    Some(UtcScale::new(context.epoch?.as_millisecond().try_into().ok()?))
}

fn resolve_time(time: TimeArgument, context: &PlanContext, now: MissionTime) -> anyhow::Result<MissionTime> {
    let TimeArgument::Utc(timestamp) = time else {
        return time.resolve_time(UtcScale::new(0), now).map_err(anyhow::Error::msg);
    };
    let scale = get_utc_scale(context).context("a UTC time needs --epoch, because the plans have relative times")?;
    scale.convert_timestamp(timestamp).with_context(|| format!("{timestamp} is before the plan's epoch"))
}

fn format_time(context: &PlanContext, time: MissionTime) -> String {
    context.format_utc(time).unwrap_or_else(|| time.to_string())
}

fn format_report(report: &ExpediteReport, context: &PlanContext, now: MissionTime) -> Result<String, std::fmt::Error> {
    let format_name =
        |node: NodeId| context.names.get_name(node).map_or(node.to_string(), |name| name.escape_debug().to_string());
    let format_wait =
        |time: Option<MissionTime>| time.map_or("never".to_owned(), |time| format_duration(time.get_ms_since(now)));
    let mut text = format!("Extra passes to book: {}\n", report.bookings.len());
    if !report.bookings.is_empty() {
        writeln!(
            text,
            "{:<21} {:<21} {:<12} {:<12} {:>11} {:>12}",
            "Start", "End", "Satellite", "Peer", "Gain", "With misses"
        )?;
    }
    for &Booking { pass, gain_ms, mean_gain_ms } in &report.bookings {
        let [start, end] = [pass.start, pass.end].map(|time| format_time(context, time));
        let [satellite, peer] = [pass.satellite, pass.peer].map(format_name);
        let gain = if gain_ms == 0 { "backup".to_owned() } else { format_duration(gain_ms) };
        writeln!(
            text,
            "{start:<21} {end:<21} {satellite:<12} {peer:<12} {gain:>11} {:>12}",
            format_duration(mean_gain_ms)
        )?;
    }
    let estimates = [report.without_bookings, report.with_bookings];
    for (label, [without, with]) in [
        ("\nWait", ["Without".to_owned(), "With them".to_owned()]),
        ("\nRoot proof", estimates.map(|estimate| format_wait(estimate.root_final))),
        ("\nOn board", estimates.map(|estimate| format_wait(estimate.on_board))),
        ("\nOn board, p90 with missed passes", estimates.map(|estimate| format_wait(estimate.late_on_board))),
    ] {
        write!(text, "{label:<35}{without:>13}{with:>13}")?;
    }
    writeln!(
        text,
        "\nNo choice of these passes gets it on board in less than: {}",
        format_wait(report.earliest_on_board)
    )?;
    if let Some(deadline) = report.deadline {
        let [without, with] = estimates.map(|estimate| (estimate.deadline_probability * 100.0).floor());
        writeln!(
            text,
            "Probability of being on board by {}: {with}% ({without}% without)",
            format_time(context, deadline)
        )?;
    }
    if context.epoch.is_none() {
        writeln!(text, "The plans declare no epoch; pass --epoch for times in UTC.")?;
    }
    Ok(text)
}
