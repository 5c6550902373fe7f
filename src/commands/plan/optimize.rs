//! `orbital plan optimize` and `orbital plan baseline`.

use super::loader::PlanOptions;
use super::planning_options::{ModelArguments, RuleArguments, parse_mission_seconds};
use super::wait_plot::plot_waits;
use crate::commands::progress::create_progress_bar;
use anyhow::{Context, ensure};
use orbital_config::write_text;
use orbital_contact_plan::{Contact, ContactPlan, MissionTime};
use orbital_planner::{OptimizeOptions, OptimizeReport, WaitPercentiles, WaitReport, create_baseline, optimize_plan};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Choose the passes with the least p99 wait for root finality, within the budget of a baseline.
#[derive(clap::Args)]
pub struct Arguments {
    /// The passes that can be booked.
    #[arg(long, value_name = "FILE")]
    opportunities: PathBuf,
    /// The present schedule. No satellite gets more passes, and each keeps its number of ground passes if it can.
    #[arg(long, value_name = "FILE")]
    baseline: PathBuf,
    /// The new schedule: CSV if FILE ends in .csv, and otherwise ionrc.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Passes to keep, besides those that the column `fixed` of a CSV input marks.
    #[arg(long, value_name = "FILE")]
    fixed: Option<PathBuf>,
    /// An SVG plot of the waits [default: the output's path with .svg appended].
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Ignore commands after this time. Passes move forward, so those commands wait longer [default: the last command
    /// that the baseline finalizes].
    #[arg(long, value_name = "SECONDS", value_parser = parse_mission_seconds)]
    last_submit_s: Option<MissionTime>,
    /// The longest that the search may take [default: 90s to 10min, by the number of passes].
    #[arg(long, value_parser = crate::commands::input::parse_timeout)]
    time_limit: Option<Duration>,
    /// With equally many cores, a seed repeats a search that stays ahead of its time limit.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Move at most 10% of the baseline's ground passes that start within this time [default: a day if new elements have
    /// shifted them, and otherwise 0].
    #[arg(long, value_name = "SECONDS")]
    keep_s: Option<u64>,
    /// The centers reach each other only through satellites. The printed waits are then lower bounds.
    #[arg(long)]
    no_wan: bool,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    rules: RuleArguments,
    #[command(flatten)]
    model: ModelArguments,
    #[command(flatten)]
    plan_options: PlanOptions,
}

/// Write a conventional schedule, as the budget of `optimize` for a fleet that has none yet.
#[derive(clap::Args)]
pub struct BaselineArguments {
    /// The passes that can be booked.
    #[arg(long, value_name = "FILE")]
    opportunities: PathBuf,
    /// The schedule: CSV if FILE ends in .csv, and otherwise ionrc.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    rules: RuleArguments,
    #[command(flatten)]
    plan_options: PlanOptions,
}

pub fn write_baseline(arguments: BaselineArguments) -> anyhow::Result<()> {
    let mut loader = arguments.plan_options.create_loader()?;
    let opportunities = loader.read_plan(&arguments.opportunities)?;
    let baseline = create_baseline(&opportunities, &arguments.rules.to_rules(), arguments.seed);
    let pass_count = baseline.list_passes().len();
    ensure!(
        pass_count > 0,
        "{} has too few passes with a contact in each direction",
        arguments.opportunities.display()
    );
    loader.write_plan(&arguments.output, &baseline)?;
    println!("{}: {pass_count} passes", arguments.output.display());
    Ok(())
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let plot_path = arguments.plot.clone().unwrap_or_else(|| arguments.output.with_added_extension("svg"));
    for path in [&arguments.output, &plot_path] {
        let has_directory = std::path::absolute(path)?.parent().is_some_and(Path::is_dir);
        ensure!(has_directory && !path.is_dir(), "{} is not a file in an existing directory", path.display());
    }
    let mut loader = arguments.plan_options.create_loader()?;
    let mut fixed = Vec::new();
    let mut read_plan = |path: &Path| {
        let file = loader.read_file(path)?;
        fixed.extend(file.fixed_contacts.iter().flat_map(Contact::try_from));
        ContactPlan::from_file(&file).with_context(|| path.display().to_string())
    };
    let opportunities = read_plan(&arguments.opportunities)?;
    let baseline = read_plan(&arguments.baseline)?;
    let listed = arguments.fixed.as_deref().map(read_plan).transpose()?.unwrap_or_default();
    let options = OptimizeOptions {
        rules: arguments.rules.to_rules(),
        fixed: ContactPlan::new(fixed.iter().chain(listed.get_contacts()).copied()),
        has_witness_votes: arguments.model.has_witness_votes(&opportunities.collect_nodes(), !arguments.no_wan),
        miss_probability: arguments.model.miss_probability.unwrap_or(orbital_planner::DEFAULT_MISS_PROBABILITY),
        kept_duration: arguments.keep_s.map(Duration::from_secs),
        last_submit: arguments.last_submit_s,
        time_limit: arguments.time_limit,
        seed: arguments.seed,
    };
    let progress = create_progress_bar(100, "optimizing {bar:30} {percent:>3}% [{elapsed}]");
    let report = optimize_plan(&opportunities, &baseline, &options, &|share| {
        let percent = (share * 100.0) as u64;
        if progress.is_hidden() && percent / 10 > progress.position() / 10 {
            eprintln!("optimizing: {percent}% after {} s", progress.elapsed().as_secs());
        }
        progress.set_position(percent);
    })?;
    progress.finish_and_clear();
    loader.write_plan(&arguments.output, &report.plan)?;
    write_text(&plot_path, &plot_waits(&report)?)?;
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        print_report(&report, options.miss_probability);
        println!("Wrote {} and {}.", arguments.output.display(), plot_path.display());
    }
    for shortfall in &report.shortfalls {
        eprintln!("warning: the opportunities do not suffice: {shortfall}");
    }
    if arguments.keep_s.is_none() && report.kept_duration_s > 0.0 {
        eprintln!(
            "note: the baseline's passes have shifted, so its first day counts as booked; pass --keep-s 0 to reschedule it"
        );
    }
    if arguments.no_wan {
        eprintln!(
            "warning: the search and the waits count a vote once any center has it; without a WAN the waits are \
             longer, so compare both plans with `orbital scenario run`"
        );
    } else {
        eprintln!("note: the waits assume a WAN between the centers; pass --no-wan if the fleet has none");
    }
    Ok(())
}

fn print_report(report: &OptimizeReport, miss_probability: f64) {
    let OptimizeReport { baseline, optimized, .. } = report;
    let format_hours =
        |time_s: f64| if time_s.is_finite() { format!("{:.2}", time_s / 3600.0) } else { "never".into() };
    let format_waits =
        |waits: WaitPercentiles| format!("{} / {}", format_hours(waits.p50_s), format_hours(waits.p99_s));
    let format_counts = |waits: &WaitReport| format!("{} / {}", waits.ground_pass_count, waits.crosslink_count);
    let miss_label = format!("Root proof, {}% of passes missed", (miss_probability * 100.0) as f32);
    println!("{:<36}{:>15}{:>15}{:>12}", "Hours of waiting, p50 / p99", "Baseline", "Optimized", "p99 change");
    for (label, before, after) in [
        ("Root proof, as planned", baseline.as_planned, optimized.as_planned),
        (&miss_label, baseline.with_misses, optimized.with_misses),
        ("Root proof, one satellite dead", baseline.with_dead_satellite, optimized.with_dead_satellite),
        ("Root proof, misses, station lost", baseline.with_lost_station, optimized.with_lost_station),
        ("On board, as planned", baseline.on_board, optimized.on_board),
    ] {
        let percent = 100.0 * (after.p99_s - before.p99_s) / before.p99_s;
        let change = if percent.is_finite() { format!("{percent:+.0}%") } else { String::new() };
        println!("{label:<36}{:>15}{:>15}{change:>12}", format_waits(before), format_waits(after));
    }
    println!("{:<36}{:>15}{:>15}", "Ground passes / crosslinks", format_counts(baseline), format_counts(optimized));
    println!(
        "Commands were sampled from hour {} to {}. The lower bound of the first p99 is {}.",
        format_hours(report.first_submit_s),
        format_hours(report.last_submit_s),
        format_hours(report.lower_bound_p99_s)
    );
}
