//! Each fault kind, a governance run, and the `scenario run` command.

use super::{CENTERS, create_scenario, lock_machine, start_testbed};
use orbital_cluster::{ProcessId, wait_until};
use orbital_protocol::{
    EntryStatus, EpochStatus, GovernanceAction, LogId, MissionTime, NodeId, RootSnapshot, ValidatorId,
};
use orbital_scenario::{CommandStatus, Report, Scenario};
use orbital_simulator::{Simulation, SimulationOptions};
use orbital_testbed::{BranchOrder, Testbed};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

fn get_head(testbed: &Testbed, center: NodeId) -> Arc<RootSnapshot> {
    testbed.get_client(center).get_session().get_head()
}

/// Runs until the outcomes of the commands with `indexes` are logged, and checks that nothing broke a promise.
pub fn finish_run(mut testbed: Testbed, indexes: &[usize]) -> Report {
    testbed.run_until(|testbed| indexes.iter().all(|&index| testbed.is_command_finished(index))).unwrap();
    let report = testbed.create_report().unwrap();
    println!("{report}\n{:#?}\n{:#}", report.commands, report.workload.as_ref().unwrap()["warnings"]);
    assert_eq!(report.violations, []);
    for command in indexes.iter().map(|&index| &report.commands[index]) {
        assert!(command.status == CommandStatus::Executed && command.outcome_logged_s.is_some(), "{command:?}");
        assert!(command.root_final_s > Some(command.submit_s), "{command:?}");
    }
    assert!(report.workload.as_ref().unwrap()["root_final_count"].as_u64() > Some(0));
    report
}

#[test]
fn execute_each_kind_of_command_without_wan() {
    let _lock = lock_machine();
    let mut scenario = create_scenario(&[(100, 1001, 1), (200, 1002, 2), (300, 1001, 3)], "");
    scenario.ground.wan = false;
    let report = finish_run(start_testbed(&scenario), &[0, 1, 2]);
    assert!(report.pass_bytes.max > 0.0 && report.satellite_max_rss_bytes > Some(0));
}

#[test]
fn launch_working_and_silent_satellite_and_retire_silent_one() {
    let _lock = lock_machine();
    let faults = r#"
        { kind = "satellite-launch", nodes = [3, 4], start_s = 100 },
        { kind = "satellite-down", nodes = [4], start_s = 0 },
        { kind = "satellite-retirement", nodes = [4], start_s = 1000 },
    "#;
    let mut testbed = start_testbed(&create_scenario(&[(200, 1002, 3)], faults));
    let has_admission = |testbed: &Testbed| get_head(testbed, CENTERS[0]).state.registry.committee.members.len() == 3;
    assert!(testbed.run_until(has_admission).unwrap());
    let report = finish_run(testbed, &[0]);
    let [working, silent] = report.satellites[..] else { panic!("{report}") };
    assert!(working.registered_s.is_some() && silent.retired_s.is_some() && silent.voting_s.is_none(), "{report}");
}

#[test]
fn queue_command_until_root_quorum_returns() {
    let _lock = lock_machine();
    let faults = r#"
        { kind = "satellite-down", nodes = [3, 4], start_s = 0, end_s = 2000 },
        { kind = "validator-down", nodes = [1001], validators = [1, 2], start_s = 50 },
        { kind = "center-down", nodes = [1002], start_s = 600, end_s = 1200 },
        { kind = "wan-partition", sides = [[1001], [1002]], start_s = 1500, end_s = 2500 },
    "#;
    let report = finish_run(start_testbed(&create_scenario(&[(100, 1001, 1), (800, 1002, 3)], faults)), &[0, 1]);
    assert!(report.commands.iter().all(|command| command.accepted_s > Some(2000.0)));
}

#[test]
fn execute_command_after_wipe_bit_flips_and_clock_skew() {
    let _lock = lock_machine();
    let faults = r#"
        { kind = "satellite-wipe", nodes = [4], start_s = 700, end_s = 900 },
        { kind = "satellite-bit-flip", nodes = [2], count = 5, start_s = 0, end_s = 1500 },
        { kind = "clock-skew", nodes = [1], offset_s = 1800, start_s = 500, end_s = 1500 },
        { kind = "clock-skew", nodes = [2, 1002], offset_s = -300, start_s = 1000 },
    "#;
    let mut testbed = start_testbed(&create_scenario(&[(100, 1001, 1), (1600, 1002, 2)], faults));
    assert!(testbed.run_until(|testbed| get_head(testbed, CENTERS[0]).state.get_incarnation(NodeId(4)) == 1).unwrap());
    finish_run(testbed, &[0, 1]);
}

#[test]
fn execute_command_despite_byzantine_satellite_and_gateway() {
    let _lock = lock_machine();
    let faults = r#"
        { kind = "satellite-byzantine", nodes = [4], start_s = 0 },
        { kind = "station-byzantine", nodes = [1002], start_s = 0 },
    "#;
    finish_run(start_testbed(&create_scenario(&[(100, 1001, 1), (200, 1002, 2)], faults)), &[0, 1]);
}

const FORKED_LOG: LogId = LogId { center: CENTERS[1], epoch: 0 };
const FAULTY_VALIDATORS: [ValidatorId; 3] = [ValidatorId(2), ValidatorId(4), ValidatorId(7)];
const FORK_END_S: u64 = 5000;

fn create_fork_scenario() -> Scenario {
    let faults = r#"{ kind = "center-fork", nodes = [1002], validators = [2, 4, 7], start_s = 500 }"#;
    create_scenario(&[(1000, 1001, 1)], faults)
}

/// Ends the fork once `is_done` holds, and runs until the next epoch has a root-final entry. On a slow machine a fixed
/// `end_s` could precede the fork.
fn run_fork(order: BranchOrder, is_done: impl FnMut(&Testbed) -> bool) -> Report {
    let _lock = lock_machine();
    let mut testbed = start_testbed(&create_fork_scenario());
    testbed.set_branch_order(order);
    assert!(testbed.run_until(is_done).unwrap());
    assert!(testbed.run_until(|testbed| testbed.get_time() >= MissionTime::from_seconds(FORK_END_S)).unwrap());
    testbed.end_fork(CENTERS[1]).unwrap();
    let next_log = LogId { center: CENTERS[1], epoch: 1 };
    let has_resumed = |testbed: &Testbed| {
        get_head(testbed, CENTERS[1]).state.chain.logs.get(&next_log).is_some_and(|log| log.get_size() > 0)
    };
    assert!(testbed.run_until(has_resumed).unwrap());
    finish_run(testbed, &[0])
}

fn assert_conviction(report: &Report) {
    let [fork] = &report.forks[..] else { panic!("expected one fork, found {:?}", report.forks) };
    assert_eq!((fork.center, &fork.culprits[..]), (CENTERS[1], &FAULTY_VALIDATORS[..]));
    assert!(fork.detected_s > Some(500.0) && fork.detected_s <= fork.resolved_s && fork.orphaned_count > 0, "{fork:?}");
}

#[test]
fn convict_forking_validators_and_resume_in_next_epoch() {
    assert_conviction(&run_fork(BranchOrder::Concurrent, |testbed| testbed.get_orphaned_count(FORKED_LOG) > 0));
}

/// Returns whether the root has orphaned the entry of the second branch, and has closed the log.
fn has_second_branch_lost(testbed: &Testbed) -> bool {
    let is_active = get_head(testbed, CENTERS[1]).state.chain.logs[&FORKED_LOG].status.is_active();
    let ruling = testbed.get_second_branch(CENTERS[1]).ruling;
    assert!(ruling.is_none_or(|status| status == EntryStatus::Orphaned), "the second branch reads {ruling:?}");
    ruling.is_some() && !is_active
}

#[test]
fn convict_forking_validators_whose_second_branch_follows_a_root_final_entry() {
    assert_conviction(&run_fork(BranchOrder::HiddenSecond, has_second_branch_lost));
}

/// Its validators find a certificate beyond their logs at their start, so the second branch may never get a receipt.
#[test]
fn keep_promises_if_second_branch_starts_after_a_root_final_entry() {
    let mut has_receipt = false;
    let report = run_fork(BranchOrder::LateSecond, |testbed| {
        let second_branch = testbed.get_second_branch(CENTERS[1]);
        has_receipt = second_branch.has_receipt;
        if has_receipt {
            return has_second_branch_lost(testbed);
        }
        let get_end = |start: MissionTime| start.add_ms(1_800_000).max(MissionTime::from_seconds(FORK_END_S));
        second_branch.start_time.is_some_and(|start| testbed.get_time() >= get_end(start))
    });
    if has_receipt {
        assert_conviction(&report);
    }
    let mut culprits = report.forks.iter().flat_map(|fork| &fork.culprits);
    assert!(culprits.all(|culprit| FAULTY_VALIDATORS.contains(culprit)), "{:?}", report.forks);
}

/// The time bound is checked on virtual time, which the load of the machine does not affect.
#[test]
fn rule_on_fork_before_its_end_in_simulation() {
    let mut scenario = create_fork_scenario();
    scenario.faults[0].end_s = Some(FORK_END_S as f64);
    let report = Simulation::new(&scenario, &SimulationOptions::default()).finish_run().unwrap();
    assert_eq!(report.violations, []);
    assert_conviction(&report);
    assert!(report.forks[0].resolved_s < Some(FORK_END_S as f64), "{:?}", report.forks);
}

#[test]
fn rotate_keys_and_replace_validators_without_losing_entries() {
    let _lock = lock_machine();
    let mut testbed = start_testbed(&create_scenario(&[(100, 1001, 1)], ""));
    let center = CENTERS[1];
    let mut validators = (*get_head(&testbed, center).state.registry.centers[&center].epochs[0]).clone();
    for number in [1, 5, 6].map(ValidatorId) {
        validators.members[number.get_index()] =
            testbed.install_next_key(ProcessId::Validator { center, number }).unwrap();
    }
    let mut actions = vec![
        GovernanceAction::ReplaceValidators { center, validators },
        GovernanceAction::SetGateway { center, keys: testbed.install_next_key(ProcessId::Gateway(center)).unwrap() },
    ];
    // With half of the satellites on new keys, no later block is final unless the new keys vote.
    for id in [1, 2].map(NodeId) {
        actions.push(GovernanceAction::SetSatellite {
            id,
            keys: testbed.install_next_key(ProcessId::Satellite(id)).unwrap(),
        });
    }
    testbed.submit_governance(CENTERS[0], actions);

    let has_changed_epoch = |testbed: &Testbed| {
        let head = get_head(testbed, center);
        let get_log = |epoch| head.state.chain.logs.get(&LogId { center, epoch });
        get_log(0).is_some_and(|log| log.status == EpochStatus::Closed)
            && get_log(1).is_some_and(|log| log.get_size() > 0)
    };
    assert!(testbed.run_until(has_changed_epoch).unwrap());
    assert_eq!(get_head(&testbed, center).head.header.committee_epoch, 1);
    let workload = finish_run(testbed, &[0]).workload.unwrap();
    assert_eq!((&workload["orphaned_count"], &workload["rejected_count"]), (&0.into(), &0.into()));
}

/// Lists the processes whose command line names a file under `directory`.
fn count_processes(directory: &Path) -> usize {
    let command_lines =
        std::fs::read_dir("/proc").unwrap().flatten().flat_map(|entry| std::fs::read(entry.path().join("cmdline")));
    command_lines.filter(|bytes| String::from_utf8_lossy(bytes).contains(directory.to_str().unwrap())).count()
}

#[test]
fn write_report_and_clean_up_also_after_interrupt() {
    let _lock = lock_machine();
    let directory = tempfile::tempdir().unwrap();
    let temporary_directory = tempfile::tempdir().unwrap();
    let report_path = directory.path().join("report.json");
    for is_interrupted in [false, true] {
        let mut scenario = create_scenario(&[(0, 1001, 1)], "");
        if !is_interrupted {
            scenario.duration = MissionTime::from_seconds(400);
        }
        let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
        command.args(["scenario", "run", "--mode", "cluster", "--speed", "200", "--report"]).arg(&report_path);
        command.arg(scenario.write_directory(directory.path()).unwrap()).env("TMPDIR", temporary_directory.path());
        let mut child = command.spawn().unwrap();
        if is_interrupted {
            assert!(wait_until(Duration::from_secs(120), || count_processes(temporary_directory.path()) == 21));
            rustix::process::kill_process(rustix::process::Pid::from_child(&child), rustix::process::Signal::INT)
                .unwrap();
        }
        assert_eq!(child.wait().unwrap().success(), !is_interrupted);
        assert_eq!(count_processes(temporary_directory.path()), 0);
        assert_eq!(std::fs::read_dir(temporary_directory.path()).unwrap().count(), 0);
    }
    let report: Report = serde_json::from_slice(&std::fs::read(report_path).unwrap()).unwrap();
    assert_eq!((report.commands.len(), report.violations.len()), (1, 0));
}
