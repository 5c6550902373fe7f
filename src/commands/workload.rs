//! `orbital workload`: runs ground load and checks every answer.

use super::progress::create_progress_bar;
use anyhow::{Context, ensure};
use indicatif::HumanCount;
use orbital_cluster::Cluster;
use orbital_protocol::NodeId;
use orbital_workload::{LoadProgress, LocalOptions, Workload, WorkloadReport, run_local_workload, run_remote_workload};
use std::path::PathBuf;

/// Run load against the ground ledgers and check every answer.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start real validators, run a workload against them and check their logs. Exits nonzero on a violation.
    Run {
        /// The workload file.
        file: PathBuf,
        /// Write the report to this JSON file.
        #[arg(long)]
        report: Option<PathBuf>,
        /// Use this running cluster, which may span machines. It needs `cluster init --submitter-count` of at least
        /// center_count times client_count.
        #[arg(long, value_name = "DIRECTORY")]
        cluster: Option<PathBuf>,
        /// Generate only this center's load, for example from a machine at its site.
        #[arg(long, value_name = "ID", requires = "cluster")]
        center: Option<u16>,
        /// Create the cluster in this empty directory and keep its data and output afterwards.
        #[arg(long, value_name = "DIRECTORY", conflicts_with = "cluster")]
        keep_directory: Option<PathBuf>,
        /// Start no gateways and satellites. Validators still certify anchors, but none becomes root-final.
        #[arg(long, conflicts_with = "cluster")]
        no_root: bool,
        /// Let no validator mirror another center, to measure what the mirrors cost.
        #[arg(long, conflicts_with = "cluster")]
        no_mirror: bool,
        /// How entries become root-final: `two-phase` or `witness`, as for `cluster init`.
        #[arg(long, value_name = "MODE", default_value_t = orbital_protocol::FinalityMode::FOR_NEW_FLEETS, conflicts_with = "cluster")]
        finality: orbital_protocol::FinalityMode,
    },
}

pub fn run_command(Arguments { action }: Arguments) -> anyhow::Result<()> {
    let Action::Run { file, report: report_path, cluster, center, keep_directory, no_root, no_mirror, finality } =
        action;
    if std::env::var_os("ORBITAL_LOG").is_some() {
        orbital_config::initialize_logging();
    }
    let mut workload = Workload::read_file(&file)?;
    center.map_or(Ok(()), |center| workload.select_center(NodeId(center)))?;
    let progress_bar = create_progress_bar((workload.duration_s * 1e3) as u64, "{bar:40} {percent:>3}% {msg}");
    let show_progress = |progress: LoadProgress| {
        progress_bar.set_message(format!("{} entries acknowledged", HumanCount(progress.acknowledged_count)));
        progress_bar.set_position(progress.elapsed.as_millis() as u64);
    };
    let report = match cluster {
        Some(directory) => run_remote_workload(&workload, &Cluster::open_directory(&directory)?, &show_progress)?,
        None => {
            let executable = std::env::current_exe().context("cannot find the orbital binary")?;
            run_local_workload(
                &workload,
                &LocalOptions {
                    executable,
                    directory: keep_directory,
                    has_root: !no_root,
                    has_mirrors: !no_root && !no_mirror,
                    finality,
                },
                &show_progress,
            )?
        }
    };
    progress_bar.finish_and_clear();
    print_summary(&report);
    if let Some(path) = report_path {
        orbital_config::write_text(&path, &(serde_json::to_string_pretty(&report)? + "\n"))?;
    }
    ensure!(report.violations.is_empty(), "the run has violations:\n  {}", report.violations.join("\n  "));
    Ok(())
}

fn print_summary(report: &WorkloadReport) {
    let WorkloadReport { latency_ms: latency, read_latency_ms: reads, .. } = report;
    println!("throughput  {:.0} entries/s", report.entries_per_s);
    println!(
        "entries     {} acknowledged, {} rejected, {} root-final",
        report.acknowledged_count, report.rejected_count, report.root_final_count
    );
    println!(
        "latency     p50 {} ms, p99 {} ms, p99.9 {} ms, max {} ms",
        latency.p50, latency.p99, latency.p999, latency.max
    );
    if report.read_count > 0 {
        println!(
            "reads       p50 {} ms, p99 {} ms, {} of {} failed",
            reads.p50, reads.p99, report.failed_read_count, report.read_count
        );
    }
    println!(
        "stalls      longest {} ms, per fault {:?}, {} client failovers",
        report.longest_stall_ms, report.fault_stalls_ms, report.failover_count
    );
    if let Some(view_change_count) = report.view_change_count {
        println!("views       {view_change_count} changes");
    }
    if report.hazardous_count > 0 {
        let latency = report.hazardous_latency_ms;
        let count = report.hazardous_count;
        println!("hazardous   p50 {} ms, p99 {} ms, over {count} commands", latency.p50, latency.p99);
    }
    if report.validator_max_rss_bytes > 0 {
        let core_count = report.max_validator_cpu_s / report.duration_s;
        let rss_mib = report.validator_max_rss_bytes >> 20;
        println!(
            "validator   at most {core_count:.2} cores, {rss_mib} MiB, {:.1} disk bytes per entry",
            report.disk_bytes_per_entry
        );
    }
    println!("generator   {:.2} cores", report.generator_cpu_s / report.duration_s);
    println!(
        "check       {} lost, {} duplicated, {} reordered, {} invalid proofs",
        report.lost_count, report.duplicate_count, report.reordered_count, report.invalid_proof_count
    );
    report.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
}
