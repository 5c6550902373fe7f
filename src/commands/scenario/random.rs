//! `orbital scenario random`: simulates random scenarios.
//!
//! Each of several seeds runs in a process of its own, so that a panic, an endless loop or a lack of memory fails only that seed.

use anyhow::{bail, ensure};
use orbital_protocol::FinalityMode;
use orbital_simulator::{RandomRun, SeedResult, SeedVerdict, check_seed, check_seeds};
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::process::Command;
use std::time::Duration;

const OUTSIDE_FAULT_MODEL: &str = "outside the fault model: more than f satellites lost votes that no gateway had seen";

#[derive(clap::Args)]
pub struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u32,
    #[arg(long, default_value_t = 1)]
    seed_count: u32,
    /// The finality mode of the seeds that have the default parameters: `two-phase` or `witness`.
    #[arg(long, value_name = "MODE", default_value_t = FinalityMode::FOR_NEW_FLEETS)]
    finality: FinalityMode,
    /// The number of seeds that run at once [default: one per core].
    #[arg(long)]
    job_count: Option<NonZeroUsize>,
    /// The wall time after which one of several seeds fails.
    #[arg(long, default_value_t = 900)]
    timeout_s: u64,
    /// Prints the result of one seed as JSON, for the parent process.
    #[arg(long, hide = true)]
    worker: bool,
}

pub fn run_command(arguments: &Arguments) -> anyhow::Result<()> {
    if arguments.worker {
        run_worker(arguments)
    } else if arguments.seed_count == 1 {
        replay_seed(arguments.seed.into(), arguments.finality)
    } else {
        run_seeds(arguments)
    }
}

fn replay_seed(seed: u64, finality: FinalityMode) -> anyhow::Result<()> {
    let run = RandomRun::generate(seed, finality);
    println!("{run}");
    let run_result = run.simulate_run()?;
    println!("{}", run_result.report);
    match run_result.result.verdict {
        SeedVerdict::Passed => {}
        SeedVerdict::Failed(description) => bail!(description),
        SeedVerdict::OutsideFaultModel => println!("{OUTSIDE_FAULT_MODEL}"),
    }
    Ok(())
}

fn run_seeds(arguments: &Arguments) -> anyhow::Result<()> {
    let job_count = arguments.job_count.map_or_else(std::thread::available_parallelism, Ok)?;
    let first_seed = u64::from(arguments.seed);
    let results = check_seeds(first_seed..first_seed + u64::from(arguments.seed_count), job_count, |seed| {
        let result = spawn_worker(seed, arguments);
        let result = result.unwrap_or_else(|error| SeedResult::from_failure(format!("{error:#}")));
        match &result.verdict {
            SeedVerdict::Passed => {}
            SeedVerdict::Failed(description) => println!("seed {seed}: {description}"),
            SeedVerdict::OutsideFaultModel => println!("seed {seed}: {OUTSIDE_FAULT_MODEL}"),
        }
        result
    });
    let mut seed_counts = BTreeMap::<_, u64>::new();
    for feature in results.values().flat_map(|result| &result.features) {
        *seed_counts.entry(feature).or_default() += 1;
    }
    for (feature, seed_count) in seed_counts {
        println!("{seed_count:>7} {feature}");
    }
    let verdicts = results.values().map(|result| &result.verdict);
    let failure_count = verdicts.clone().filter(|verdict| matches!(verdict, SeedVerdict::Failed(_))).count();
    ensure!(failure_count == 0, "{failure_count} of {} seeds failed; replay one with --seed SEED", results.len());
    println!("{} seeds passed.", verdicts.filter(|verdict| **verdict == SeedVerdict::Passed).count());
    Ok(())
}

fn spawn_worker(seed: u64, Arguments { timeout_s, finality, .. }: &Arguments) -> anyhow::Result<SeedResult> {
    let output = Command::new(std::env::current_exe()?)
        .args(["scenario", "random", "--worker", "--seed", &seed.to_string(), "--timeout-s", &timeout_s.to_string()])
        .args(["--finality", &finality.to_string()])
        .env_remove("ORBITAL_LOG")
        .output()?;
    let error_text = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "the run ended with {}: {}", output.status, error_text.trim().replace('\n', " "));
    Ok(serde_json::from_slice(&output.stdout)?)
}

fn run_worker(arguments: &Arguments) -> anyhow::Result<()> {
    let timeout_s = arguments.timeout_s;
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(timeout_s));
        eprintln!("it exceeded --timeout-s {timeout_s}");
        std::process::exit(1)
    });
    println!("{}", serde_json::to_string(&check_seed(arguments.seed.into(), arguments.finality))?);
    Ok(())
}
