//! `orbital workload run`, and its check of the logs.

use super::{TestCluster, create_command, get_error, get_stdout};
use orbital_cluster::{Cluster, wait_until};
use orbital_protocol::{LogId, NodeId, ValidatorId};
use orbital_storage::{Directory, LogReader};
use orbital_workload::{LoadGenerator, ReplicaSelection, Workload, WorkloadReport, copy_directory};
use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::path::Path;
use std::time::Duration;

fn format_workload(duration_s: u32, rate: u32, extra_tables: &str) -> String {
    format!(
        r#"
        duration_s = {duration_s}
        rate = {rate}
        client_count = 4
        outstanding_per_client = 2
        client_zipf = 1.1
        read_rate = 20
        entry = [
            {{ kind = "telemetry", weight = 0.9, payload_bytes = [30, 34], batch_size = [1, 16] }},
            {{ kind = "command", weight = 0.05, payload_bytes = [16, 256], batch_size = [1, 1] }},
            {{ kind = "operator-action", weight = 0.05, payload_bytes = [0, 512], batch_size = [1, 2] }},
        ]
        {extra_tables}"#
    )
}

fn format_faults(faults: &[(&str, &str, f64, f64)]) -> String {
    let format_fault = |(kind, target, start_s, end_s): &(&str, &str, f64, f64)| {
        format!(
            "[[fault]]\nkind = \"{kind}\"\ncenter = 1001\nvalidators = [{target}]\nstart_s = {start_s}\nend_s = {end_s}\n"
        )
    };
    faults.iter().map(format_fault).collect()
}

fn run_workload(directory: &Path, text: &str, options: &str) -> WorkloadReport {
    fs::write(directory.join("workload.toml"), text).unwrap();
    let finality = if options.contains("--cluster") { "" } else { " --finality witness" };
    get_stdout(
        create_command(directory, &format!("workload run workload.toml --report report.json{finality}{options}"))
            .output()
            .unwrap(),
    );
    let report: WorkloadReport = serde_json::from_slice(&fs::read(directory.join("report.json")).unwrap()).unwrap();
    let counts = [report.lost_count, report.duplicate_count, report.reordered_count, report.invalid_proof_count];
    assert_eq!((counts, report.unanswered_count), ([0; 4], 0));
    report
}

#[test]
fn lose_nothing_when_the_leader_is_killed_paused_or_isolated() {
    let faults = format_faults(&[
        ("kill", "'leader'", 1.0, 2.0),
        ("pause", "'leader'", 3.0, 4.0),
        ("isolate", "'leader'", 5.0, 6.0),
    ]);
    let burst = "[[burst]]\nstart_s = 0.5\nend_s = 1.5\nrate = 3000\n";
    let report = run_workload(tempfile::tempdir().unwrap().path(), &format_workload(7, 1_000, &(faults + burst)), "");
    assert!((9_000..9_016).contains(&report.acknowledged_count), "{}", report.acknowledged_count);
    assert_eq!((report.fault_stalls_ms.len(), report.min_replica_count), (3, Some(7)));
    assert!(report.read_count > 0 && report.validator_cpu_s > 0.0 && report.disk_bytes_per_entry > 32.0);
}

#[test]
fn start_load_after_the_history() {
    let directory = tempfile::tempdir().unwrap();
    let text = format_workload(2, 200, "[history]\nentry_count = 50_000\n");
    let report = run_workload(directory.path(), &text, " --no-root --keep-directory cluster");
    assert!((400..416).contains(&report.acknowledged_count), "{}", report.acknowledged_count);
    assert_eq!((report.min_replica_count, report.failed_read_count), (Some(7), 0));
    let cluster = Cluster::open_directory(&directory.path().join("cluster")).unwrap();
    let log = LogId { center: NodeId::FIRST_CENTER, epoch: 0 };
    for data_directory in ReplicaSelection::select_stored(&cluster).data_directories.values() {
        let log_directory = Directory::open(orbital_validator::get_log_directory(data_directory, log)).unwrap();
        let size = LogReader::open_read_only(&log_directory).unwrap().unwrap().compute_checkpoint().size;
        assert!(size >= 50_400, "{size}");
    }
}

#[test]
fn lose_nothing_when_disks_fail_or_the_leader_lies() {
    let faults = [
        ("wipe", "2", 1.0, 1.5),
        ("stale-disk", "3", 3.0, 3.5),
        ("bit-flip", "2", 5.0, 5.5),
        ("byzantine", "'leader'", 6.0, 8.0),
    ];
    let report = run_workload(
        tempfile::tempdir().unwrap().path(),
        &format_workload(9, 1_000, &format_faults(&faults)),
        " --no-root",
    );
    assert!((9_000..9_016).contains(&report.acknowledged_count), "{}", report.acknowledged_count);
}

#[test]
fn replace_leader_that_delays_with_valid_messages() {
    let faults = format_faults(&[("byzantine", "'leader', 'follower'", 1.0, 5.0)]) + "strategy = 'tiny-blocks'\n";
    let report = run_workload(tempfile::tempdir().unwrap().path(), &format_workload(6, 4_000, &faults), " --no-root");
    // Until the leader is replaced, a client's queue can be late, and the client then refuses new entries.
    assert!((24_000..24_016).contains(&(report.acknowledged_count + report.rejected_count)), "{report:?}");
    assert!(report.rejected_count < 4_000, "rejected_count is {}", report.rejected_count);
    assert!(report.view_change_count >= Some(1));
}

#[test]
fn acknowledge_every_queued_entry_despite_leader_that_delays_with_valid_messages() {
    let faults = format_faults(&[("byzantine", "'leader', 'follower'", 1.0, 5.0)]) + "strategy = 'tiny-blocks'\n";
    let workload = format_workload(6, 4_000, &format!("has_unbounded_queues = true\n{faults}"));
    let report = run_workload(tempfile::tempdir().unwrap().path(), &workload, " --no-root");
    assert!((24_000..24_016).contains(&report.acknowledged_count), "{}", report.acknowledged_count);
    assert_eq!(report.rejected_count, 0);
    assert!(report.view_change_count >= Some(1));
}

/// Without a quorum no receipt is possible, so each kind of fault must show as a stall of about its length.
#[test]
fn measure_the_stall_of_each_fault_that_removes_the_quorum() {
    let faults = format_faults(&[
        ("isolate", "1, 2, 3", 1.0, 2.0),
        ("pause", "3, 4, 5", 3.0, 4.0),
        ("kill", "5, 6, 7", 5.0, 6.0),
    ]);
    let report = run_workload(tempfile::tempdir().unwrap().path(), &format_workload(7, 500, &faults), " --no-root");
    assert!(report.fault_stalls_ms.iter().all(|stall_ms| *stall_ms > 400.0), "{:?}", report.fault_stalls_ms);
    assert!(report.latency_ms.max > 400.0 && report.longest_stall_ms > 400.0);
}

#[test]
fn run_twice_against_a_running_cluster() {
    let cluster = TestCluster::start_cluster("validator");
    for rate in [0, 500] {
        let report = run_workload(cluster.directory.path(), &format_workload(2, rate, ""), " --cluster cluster");
        assert!(report.acknowledged_count > 0 && report.min_replica_count == Some(7), "{report:?}");
    }
    cluster.write_file("large.toml", format_workload(1, 1, "").replace("client_count = 4", "client_count = 5"));
    assert!(get_error(cluster.run_orbital("workload run large.toml --cluster cluster")).contains("5 submitters"));
}

#[test]
fn detect_acknowledged_entries_that_the_disks_do_not_hold() {
    let test_cluster = TestCluster::start_cluster("validator");
    let cluster = Cluster::open_directory(&test_cluster.directory.path().join("cluster")).unwrap();
    let workload = Workload::parse_text(&format_workload(1, 500, "")).unwrap();
    let run_load = || {
        let mut generator = LoadGenerator::connect_clients(&workload, &cluster, None).unwrap();
        generator.start_load(Some(Duration::from_secs(1))).sleep_until(Duration::MAX);
        generator.stop_load()
    };
    let mut selection = ReplicaSelection::select_stored(&cluster);
    assert_eq!(run_load().check_logs(&selection).unwrap().violations, Vec::<String>::new());
    get_stdout(test_cluster.run_orbital("cluster down"));
    let old_directory = test_cluster.directory.path().join("old");
    copy_directory(selection.data_directories.values().next().unwrap(), &old_directory).unwrap();
    get_stdout(test_cluster.run_orbital("cluster up --only validator"));

    let record = run_load();
    for number in 1..=5 {
        let validator = (NodeId::FIRST_CENTER, ValidatorId(number));
        selection.data_directories.insert(validator, old_directory.clone());
        selection.stopped.insert(validator);
    }
    let report = record.check_logs(&selection).unwrap();
    assert!(
        report.lost_count >= 500 && report.lost_count == report.acknowledged_count && report.violations.len() == 1,
        "{report:?}"
    );
}

#[test]
fn fail_on_unrepaired_entries_only_if_their_validator_runs() {
    let test_cluster = TestCluster::start_cluster("validator");
    let cluster = Cluster::open_directory(&test_cluster.directory.path().join("cluster")).unwrap();
    let workload = Workload::parse_text(&format_workload(1, 500, "")).unwrap();
    let mut generator = LoadGenerator::connect_clients(&workload, &cluster, None).unwrap();
    generator.start_load(Some(Duration::from_secs(1))).sleep_until(Duration::MAX);
    let record = generator.stop_load();
    let mut selection = ReplicaSelection::select_stored(&cluster);
    assert_eq!(record.check_logs(&selection).unwrap().violations, Vec::<String>::new());

    // No scrubber repairs a copy of the data directory.
    let validator = (NodeId::FIRST_CENTER, ValidatorId(1));
    let copy = test_cluster.directory.path().join("copy");
    get_stdout(test_cluster.run_orbital("cluster down"));
    copy_directory(&selection.data_directories[&validator], &copy).unwrap();
    let records_path = copy.join("epoch-0/log/records-0-000000");
    let mut bytes = fs::read(&records_path).unwrap();
    let offset = bytes.iter().rposition(|byte| *byte != 0).unwrap() * 3 / 4;
    bytes[offset] ^= 1;
    fs::write(records_path, bytes).unwrap();
    selection.data_directories.insert(validator, copy);
    let has_finding = |findings: &[String]| findings.iter().any(|finding| finding.contains("has not repaired"));

    let report = record.check_logs(&selection).unwrap();
    assert!(has_finding(&report.warnings) && report.violations.is_empty(), "{report:?}");
    get_stdout(test_cluster.run_orbital("cluster up --only validator"));
    let report = record.check_logs(&selection).unwrap();
    assert!(has_finding(&report.violations), "{report:?}");
}

#[test]
fn remove_processes_and_data_on_interrupt() {
    let directory = tempfile::tempdir().unwrap();
    let temporary_directory = directory.path().join("temporary");
    fs::create_dir(&temporary_directory).unwrap();
    fs::write(directory.path().join("workload.toml"), format_workload(600, 100, "")).unwrap();
    let mut child = create_command(directory.path(), "workload run workload.toml --finality witness")
        .env("TMPDIR", &temporary_directory)
        .spawn()
        .unwrap();
    let count_nodes = || {
        let command_lines = fs::read_dir("/proc")
            .unwrap()
            .flatten()
            .filter_map(|entry| fs::read_to_string(entry.path().join("cmdline")).ok());
        command_lines.filter(|command_line| command_line.contains(temporary_directory.to_str().unwrap())).count()
    };
    let has_started = wait_until(Duration::from_secs(120), || count_nodes() == 13);
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert!(!child.wait().unwrap().success() && has_started);
    assert_eq!((count_nodes(), fs::read_dir(&temporary_directory).unwrap().count()), (0, 0));
}

/// Only lower bounds on latency and upper bounds on throughput hold on any machine.
#[test]
fn apply_network_conditions_and_delay_fault() {
    let tables = "[network]\ndelay_ms = 3\nnode_mbit_s = 50\n\
        [[fault]]\nkind = 'delay'\ndelay_ms = 40\nvalidators = ['leader', 'follower', 'follower', 2, 3, 4, 5]\nstart_s = 1\n\
        [[fault]]\nkind = 'kill'\nvalidators = ['leader']\nstart_s = 3\n";
    let text = format!("hazardous_rate = 5\n{}", format_workload(4, 500, tables));
    let report = run_workload(tempfile::tempdir().unwrap().path(), &text, " --no-root");
    // A receipt needs four messages between validators in a row.
    assert!(report.latency_ms.p50 >= 4.0 * 43.0, "{:?}", report.latency_ms);
    assert!(report.intervals.iter().all(|interval| interval.entries_per_s == 0.0 || interval.latency_ms.p50 >= 12.0));
    assert!(report.view_change_count >= Some(1));
    assert!(report.hazardous_count > 0 && report.hazardous_latency_ms.p50 >= 12.0);
}
