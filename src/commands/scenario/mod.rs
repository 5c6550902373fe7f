//! `orbital scenario`: runs and generates scenarios.

mod random;

use anyhow::ensure;
use orbital_cluster::{Cluster, derive_insecure_key_seed};
use orbital_protocol::MAX_CENTER_COUNT;
use orbital_scenario::generator::{GeneratorOptions, MissionOptions, PlanShape, generate_mission};
use orbital_scenario::{FleetSize, Report, Scenario};
use orbital_simulator::SimulationOptions;
use orbital_testbed::Testbed;
use orbital_workload::ProcessUsage;
use std::path::PathBuf;

/// Run or generate a scenario: days of passes, faults and hazardous commands.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Run a scenario and check the promises. Exits nonzero on a violation.
    Run(RunArguments),
    /// Write a scenario with a generated contact plan and commands.
    Generate(GenerateArguments),
    /// Simulate small random scenarios with faults on both tiers. A single seed is described in full.
    Random(random::Arguments),
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Mode {
    /// On virtual time, in one process. The same seed gives the same report.
    Simulation,
    /// On real processes, sockets and disks.
    Cluster,
}

#[derive(clap::Args)]
struct RunArguments {
    /// The scenario.toml.
    file: PathBuf,
    #[arg(long, value_enum, default_value_t = Mode::Simulation)]
    mode: Mode,
    /// Mission seconds per wall second, in cluster mode.
    #[arg(long, default_value_t = 600.0)]
    speed: f64,
    /// Carry the ground links in CCSDS TC and TM transfer frames, in cluster mode.
    #[arg(long, conflicts_with = "cluster")]
    frames: bool,
    /// A workload that repeats for the whole run, in cluster mode.
    #[arg(long)]
    workload: Option<PathBuf>,
    /// Keeps the cluster's data and logs in this new directory, in cluster mode.
    #[arg(long)]
    directory: Option<PathBuf>,
    /// In cluster mode, runs only the satellites and the link emulator of this cluster, on its clock. Its ground nodes
    /// must be running, and may be on other machines.
    #[arg(long, value_name = "DIRECTORY", requires = "insecure_key_seed")]
    #[arg(conflicts_with_all = ["speed", "workload", "directory"])]
    cluster: Option<PathBuf>,
    /// The text with which `cluster init` created that cluster's keys.
    #[arg(long, value_name = "TEXT", requires = "cluster")]
    insecure_key_seed: Option<String>,
    /// Replaces the scenario's seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Overrides a protocol parameter or tuning value in simulation mode, as in block_window=64. Repeatable.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// In simulation mode, prints the CPU time of each simulated day and the peak memory.
    #[arg(long)]
    progress: bool,
    /// Where to write the JSON report.
    #[arg(long)]
    report: Option<PathBuf>,
}

#[derive(clap::Args)]
#[command(args_override_self = true)]
struct GenerateArguments {
    #[arg(long, value_enum, default_value_t = PlanShape::Random)]
    shape: PlanShape,
    #[arg(long, default_value_t = 31, value_parser = clap::value_parser!(u16).range(1..=1000))]
    satellite_count: u16,
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..=MAX_CENTER_COUNT as i64))]
    center_count: u16,
    #[arg(long, default_value_t = 7.0)]
    days: f64,
    /// Untimed hazardous commands on uniform targets.
    #[arg(long, default_value_t = 300)]
    command_count: u16,
    /// Let centers reach each other only through satellites.
    #[arg(long)]
    no_wan: bool,
    #[arg(long, default_value_t = 1)]
    seed: u32,
    #[arg(long)]
    output_directory: PathBuf,
    #[command(flatten)]
    mission: MissionOptions,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    // Simulated nodes log into this process, and hundreds of them would bury the report.
    if std::env::var_os("ORBITAL_LOG").is_some() {
        orbital_config::initialize_logging();
    }
    match arguments.action {
        Action::Random(arguments) => random::run_command(&arguments),
        Action::Run(arguments) => run_scenario(&arguments),
        Action::Generate(arguments) => write_generated_scenario(&arguments),
    }
}

fn run_scenario(arguments: &RunArguments) -> anyhow::Result<()> {
    let mut scenario = Scenario::read_file(&arguments.file)?;
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    let report = match arguments.mode {
        Mode::Simulation => {
            ensure!(
                arguments.workload.is_none(),
                "--workload needs --mode cluster; a simulated log is filled without clients"
            );
            ensure!(arguments.cluster.is_none(), "--cluster needs --mode cluster");
            ensure!(!arguments.frames, "--frames needs --mode cluster");
            let mut options = SimulationOptions::from_scenario(&scenario);
            for setting in &arguments.settings {
                options.apply_setting(setting)?;
            }
            let mut previous_cpu_s = 0.0;
            orbital_simulator::run_scenario_by_day(&scenario, &options, |day| {
                if let Some(usage) = ProcessUsage::read_usage(std::process::id()).filter(|_| arguments.progress) {
                    let cpu_s = usage.cpu_s - std::mem::replace(&mut previous_cpu_s, usage.cpu_s);
                    eprintln!("day {day}: {cpu_s:.2} CPU s, {} MB", usage.max_rss_bytes / 1_000_000);
                }
            })?
        }
        Mode::Cluster => {
            ensure!(arguments.settings.is_empty(), "--set needs --mode simulation");
            run_on_cluster(&scenario, arguments)?
        }
    };
    println!("{report}");
    if let Some(path) = &arguments.report {
        report.write_file(path)?;
    }
    ensure!(report.violations.is_empty(), "the run broke a promise {} times", report.violations.len());
    Ok(())
}

fn run_on_cluster(scenario: &Scenario, arguments: &RunArguments) -> anyhow::Result<Report> {
    orbital_config::initialize_logging();
    let executable = std::env::current_exe()?;
    if let (Some(directory), Some(seed_text)) = (&arguments.cluster, &arguments.insecure_key_seed) {
        let cluster = Cluster::open_directory(&std::path::absolute(directory)?)?;
        let join_cluster =
            || Testbed::join_cluster(scenario, &executable, cluster, derive_insecure_key_seed(seed_text));
        return orbital_testbed::run_scenario(scenario, join_cluster);
    }
    let options = orbital_testbed::RunOptions {
        executable,
        speed: arguments.speed,
        has_frames: arguments.frames,
        workload: arguments.workload.as_deref().map(orbital_workload::Workload::read_file).transpose()?,
        directory: arguments.directory.clone(),
    };
    orbital_testbed::run_scenario(scenario, || Testbed::start_cluster(scenario, &options))
}

fn write_generated_scenario(arguments: &GenerateArguments) -> anyhow::Result<()> {
    ensure!((0.01..=3650.0).contains(&arguments.days), "--days is {}; expected 0.01 to 3650", arguments.days);
    let options = GeneratorOptions {
        shape: arguments.shape,
        fleet: FleetSize { satellite_count: arguments.satellite_count, center_count: arguments.center_count },
        duration_s: (arguments.days * 86_400.0).round(),
        command_count: arguments.command_count.into(),
        has_wan: !arguments.no_wan,
        seed: arguments.seed.into(),
    };
    println!(
        "{}",
        generate_mission(&options, &arguments.mission)
            .map_err(anyhow::Error::msg)?
            .write_directory(&arguments.output_directory)?
            .display()
    );
    Ok(())
}
