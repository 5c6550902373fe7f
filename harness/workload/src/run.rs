//! Runs a whole workload: on a temporary local cluster, or against one that is already running.

use crate::faults::FaultInjector;
use crate::generator::{LoadGenerator, LoadProgress};
use crate::network::EmulatedNetwork;
use crate::replicas::ReplicaSelection;
use crate::report::WorkloadReport;
use crate::specification::{History, NetworkConditions, Workload};
use crate::usage::ProcessUsage;
use orbital_cluster::{Cluster, ClusterOptions, ProcessId, Supervisor, TemporaryDirectory, create_cluster};
use orbital_config::{ConfigFile, ValidatorConfig};
use orbital_contact_plan::ContactPlan;
use std::fmt::Write;
use std::path::PathBuf;
use std::time::Duration;

/// The smallest committee that tolerates a faulty satellite. The root's size does not affect a validator's work.
const SATELLITE_COUNT: u16 = 4;
const ANCHOR_INTERVAL_MS: u64 = 5_000;
const LINK_BYTES_PER_S: u32 = 2_000;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

pub struct LocalOptions {
    /// The `orbital` binary.
    pub executable: PathBuf,
    /// Keeps the cluster's data and output here, instead of in a temporary directory.
    pub directory: Option<PathBuf>,
    /// Whether gateways, satellites and the link emulator run too, so that anchors become root-final during the load.
    pub has_root: bool,
    /// Whether the validators mirror the other centers. They learn the addresses from the gateways.
    pub has_mirrors: bool,
    pub finality: orbital_protocol::FinalityMode,
}

/// Starts a cluster on this machine, runs the workload with its faults, and checks the stored logs.
pub fn run_local_workload(
    workload: &Workload,
    options: &LocalOptions,
    show_progress: &(dyn Fn(LoadProgress) + Sync),
) -> anyhow::Result<WorkloadReport> {
    let temporary_directory = TemporaryDirectory::create_directory()?;
    let directory = options.directory.as_deref().unwrap_or(temporary_directory.get_path());
    let mut cluster_options = ClusterOptions::new(SATELLITE_COUNT, workload.center_count, create_plan(workload)?, true);
    cluster_options.spec.parameters.anchor_interval_ms = ANCHOR_INTERVAL_MS;
    cluster_options.spec.finality = options.finality;
    workload.add_principals(&mut cluster_options.spec);
    let history = workload.history;
    cluster_options.archive = history.retained_bytes.map(|_| directory.join("archive").display().to_string());
    let cluster = create_cluster(directory, &cluster_options)?;
    history.configure_retention(&cluster)?;
    if !options.has_mirrors {
        for id in cluster.get_process_ids().into_iter().filter(|id| matches!(id, ProcessId::Validator { .. })) {
            ValidatorConfig::update_file(&cluster.get_config_path(id), |config| config.mirror.enabled = false)?;
        }
    }
    let network = EmulatedNetwork::install_proxies(&cluster, workload)?;
    let mut supervisor = Supervisor::new(&cluster, &options.executable);
    supervisor.start_processes(|id| options.has_root && !matches!(id, ProcessId::Validator { .. }))?;
    let mut injector = FaultInjector::start_validators(workload, &cluster, &mut supervisor, &network)?;
    history.fill_logs(workload, &cluster, directory)?;

    let mut generator = LoadGenerator::connect_clients(workload, &cluster, Some(&network.client_addresses))?;
    let initial_cpu_s = read_own_cpu_s();
    let clock = generator.start_load(Some(Duration::from_secs_f64(workload.duration_s)));
    let fault_periods = std::thread::scope(|scope| {
        scope.spawn(|| watch_load(&generator, &clock, show_progress));
        injector.run_faults(&clock, |center| generator.find_leader(center)).inspect_err(|_| clock.stop_load())
    });
    let usages = injector.collect_usages();
    let byzantine = injector.collect_byzantine_validators();
    let generator_cpu_s = read_own_cpu_s() - initial_cpu_s;
    let mut record = generator.stop_load();
    record.fault_periods = fault_periods?;

    let mut selection = ReplicaSelection { byzantine, ..ReplicaSelection::select_stored(&cluster) };
    let validators = selection.data_directories.keys().copied();
    selection.stopped = validators
        .filter(|&(center, number)| !supervisor.is_running(ProcessId::Validator { center, number }))
        .collect();
    let mut report = record.check_logs(&selection)?;
    report.set_validator_usage(usages);
    report.generator_cpu_s = generator_cpu_s;
    report.violations.extend(supervisor.check_processes().err().map(|error| error.to_string()));
    Ok(require_progress(report))
}

/// Runs the workload against a running cluster, which may span machines, and checks the log that each validator serves.
/// The directory needs only the cluster's manifest, genesis and client profiles.
pub fn run_remote_workload(
    workload: &Workload,
    cluster: &Cluster,
    show_progress: &(dyn Fn(LoadProgress) + Sync),
) -> anyhow::Result<WorkloadReport> {
    anyhow::ensure!(
        workload.faults.is_empty()
            && workload.network == NetworkConditions::default()
            && workload.history == History::default(),
        "[[fault]], [network] and [history] tables need a cluster that the workload starts itself"
    );
    let mut generator = LoadGenerator::connect_clients(workload, cluster, None)?;
    let initial_cpu_s = read_own_cpu_s();
    let clock = generator.start_load(Some(Duration::from_secs_f64(workload.duration_s)));
    watch_load(&generator, &clock, show_progress);
    let generator_cpu_s = read_own_cpu_s() - initial_cpu_s;
    let report = generator.stop_load().check_logs(&ReplicaSelection::default())?;
    Ok(require_progress(WorkloadReport { generator_cpu_s, ..report }))
}

fn watch_load(generator: &LoadGenerator, clock: &crate::LoadClock, show_progress: &(dyn Fn(LoadProgress) + Sync)) {
    while clock.sleep_until(clock.get_time() + PROGRESS_INTERVAL) {
        show_progress(generator.get_progress());
    }
}

fn read_own_cpu_s() -> f64 {
    ProcessUsage::read_usage(std::process::id()).unwrap_or_default().cpu_s
}

/// Every fault has ended before the last results are awaited, so each submission must have one.
fn require_progress(mut report: WorkloadReport) -> WorkloadReport {
    if report.unanswered_count > 0 {
        report
            .violations
            .push(format!("{} entries got no result although every fault had ended", report.unanswered_count));
    } else if report.acknowledged_count == 0 {
        report.violations.push("no entry was acknowledged".to_owned());
    }
    report
}

/// Keeps every satellite in contact with every center, at 16 kbps, for the whole run.
fn create_plan(workload: &Workload) -> anyhow::Result<ContactPlan> {
    let end_s = workload.duration_s as u64 + 3_600;
    let mut text = String::new();
    for center in workload.list_centers() {
        for satellite in 1..=SATELLITE_COUNT {
            writeln!(text, "a contact +0 +{end_s} {center} {satellite} {LINK_BYTES_PER_S}")?;
            writeln!(text, "a contact +0 +{end_s} {satellite} {center} {LINK_BYTES_PER_S}")?;
        }
    }
    Ok(ContactPlan::parse(&text)?)
}
