//! `promise-check`: records a run, and checks it afterwards.

use anyhow::{Context, ensure};
use clap::Parser;
use orbital_client::Client;
use orbital_config::{ClientProfile, ConfigFile};
use orbital_promise_check::checker::{Observations, check_run};
use orbital_promise_check::recorder::{RecorderOptions, run_recorder};
use orbital_promise_check::store::compute_fingerprints;
use orbital_promise_check::{
    faults::Faults,
    record::{Record, read_json_lines},
};
use orbital_protocol::ValidatorId;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// Records what clients send and receive, and checks the record against each promise.
#[derive(Parser)]
enum Command {
    /// Load one center and write the record. SIGINT or SIGTERM ends the load early.
    Record {
        #[command(flatten)]
        options: RecorderOptions,
        #[arg(long)]
        duration_s: u64,
    },
    /// Print each validator's own status as one JSON line, for example to find the leader.
    Status {
        /// A client's profile.toml.
        #[arg(long)]
        profile: PathBuf,
    },
    /// Hash the logs and mirrors of a stopped validator, and print one JSON line per log.
    Fingerprint {
        data_directory: PathBuf,
        /// The validator's number in its center.
        #[arg(long)]
        validator: ValidatorId,
        /// The validator's archive, if it has released segments.
        #[arg(long, value_name = "LOCATION")]
        archive: Option<PathBuf>,
    },
    /// Print a report as JSON. Exits nonzero on a violation.
    Check {
        /// The cluster directory, with the `logs` directory of every satellite and gateway.
        #[arg(long)]
        cluster: PathBuf,
        #[arg(long, required = true, num_args = 1..)]
        records: Vec<PathBuf>,
        /// The records of `tools/promise_check/python_recorder.py`.
        #[arg(long, num_args = 1..)]
        python_records: Vec<PathBuf>,
        /// The data directory of one honest, stopped validator per center.
        #[arg(long, required = true, num_args = 1..)]
        stores: Vec<PathBuf>,
        /// The output of `fingerprint` for every honest validator.
        #[arg(long, required = true, num_args = 1..)]
        fingerprints: Vec<PathBuf>,
        /// The output of `orbital audit --json` for honest validators and their archives.
        #[arg(long, num_args = 1..)]
        audits: Vec<PathBuf>,
        /// A TOML file that declares forks and outages.
        #[arg(long)]
        faults: Option<PathBuf>,
    },
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Record { options, duration_s } => tokio::runtime::Runtime::new()?.block_on(async {
            orbital_config::initialize_logging();
            let mut interrupt = signal(SignalKind::interrupt())?;
            let mut terminate = signal(SignalKind::terminate())?;
            let stop_signal = async {
                tokio::select! {
                    () = tokio::time::sleep(Duration::from_secs(duration_s)) => {}
                    _ = interrupt.recv() => {}
                    _ = terminate.recv() => {}
                }
            };
            run_recorder(options, stop_signal).await
        }),
        Command::Status { profile } => tokio::runtime::Runtime::new()?.block_on(print_statuses(&profile)),
        Command::Fingerprint { data_directory, validator, archive } => {
            for fingerprint in compute_fingerprints(&data_directory, archive.as_deref(), validator)? {
                println!("{}", serde_json::to_string(&fingerprint)?);
            }
            Ok(())
        }
        Command::Check { cluster, records, python_records, stores, fingerprints, audits, faults } => {
            let mut run = Observations::read_files(&cluster, &records, &stores)?;
            for path in python_records {
                run.python_records.push(Record::read_file(&path)?);
            }
            for path in fingerprints {
                run.fingerprints.extend(read_json_lines(&path)?);
            }
            for path in audits {
                let name = path.display().to_string();
                let audit = serde_json::from_str(&orbital_config::read_text(&path)?);
                run.audits.push((name.clone(), audit.with_context(|| format!("invalid audit report {name}"))?));
            }
            if let Some(path) = faults {
                let faults = toml::from_str::<Faults>(&orbital_config::read_text(&path)?);
                run.faults = faults.with_context(|| format!("invalid fault file {}", path.display()))?;
            }
            let report = check_run(&run)?;
            println!("{}", serde_json::to_string_pretty(&report)?);
            ensure!(report.list_violated_rules().is_empty(), "violated rules: {:?}", report.list_violated_rules());
            Ok(())
        }
    }
}

async fn print_statuses(profile: &Path) -> anyhow::Result<()> {
    let client = Client::from_profile(&ClientProfile::read_file(profile)?)?;
    let head = client.get_session().get_head();
    let queries =
        head.state.registry.centers.keys().map(|center| client.get_validator_statuses(*center, STATUS_TIMEOUT));
    for (_, result) in futures::future::try_join_all(queries).await?.into_iter().flatten() {
        match result {
            Ok(status) => println!("{}", serde_json::to_string(&status)?),
            Err(error) => eprintln!("warning: {error}"),
        }
    }
    Ok(())
}
