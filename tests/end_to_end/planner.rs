//! A scenario's `[planner]` table, and the demo.

use super::scenarios::finish_run;
use super::{CENTERS, create_scenario, lock_machine, start_testbed};
use orbital_contact_plan::{ContactPlan, Pass, PassBooking};
use orbital_protocol::{MissionTime, NodeId};
use orbital_scenario::{BookingKind, PlannerSetup, Scenario};
use std::process::Command;

/// Returns a scenario with one burn, in which only passes that the planner books at the second center occur.
pub(super) fn create_scenario_with_failed_plan() -> Scenario {
    let create_plan = |peer, offset_s: u64| {
        ContactPlan::from_bookings((0..200).map(|slot: u16| {
            let start = MissionTime::from_seconds(300 * u64::from(slot) + offset_s);
            let pass = Pass { start, end: start.add_ms(240_000), satellite: NodeId(1 + slot % 4), peer };
            PassBooking { pass, bytes_per_s: 2000 }
        }))
    };
    let mut scenario = create_scenario(&[(100, 1001, 1)], "");
    scenario.plan = create_plan(CENTERS[0], 0);
    scenario.actual = ContactPlan::default();
    let spare = create_plan(CENTERS[1], 600);
    scenario.planner = Some(PlannerSetup { opportunities: scenario.plan.merge_plan(&spare), actual: spare });
    scenario
}

#[test]
fn execute_command_over_passes_that_only_planner_has_booked() {
    let _lock = lock_machine();
    let report = finish_run(start_testbed(&create_scenario_with_failed_plan()), &[0]);
    assert!(report.bookings.iter().any(|row| row.action == BookingKind::Book && row.nodes == [NodeId(1), CENTERS[1]]));
    assert!(report.bookings.is_sorted_by_key(|row| row.time_s));
}

#[test]
fn recover_from_failed_station_and_prove_burn_in_demo() {
    check_demo("", true);
}

#[test]
fn prove_burn_in_two_phases_in_demo() {
    check_demo(" --finality two-phase", false);
}

fn check_demo(options: &str, has_witness_votes: bool) {
    let _lock = lock_machine();
    let directory = tempfile::tempdir().unwrap();
    let run_orbital = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
        let output = command.current_dir(&directory).args(arguments.split(' ')).output().unwrap();
        let stdout = String::from_utf8(output.stdout).unwrap();
        assert!(output.status.success(), "{stdout}{}", String::from_utf8_lossy(&output.stderr));
        stdout
    };
    let output = run_orbital(&format!("demo --output-directory . --rate 20{options}"));
    for expected in ["station failed: ", "detected: ", "rebooked: ", "forecast: ", "executed: "] {
        assert!(output.contains(expected), "{output}");
    }
    assert!(run_orbital("verify proof.json --genesis genesis.json").contains("root-final"));
    let genesis = orbital_config::read_genesis(&directory.path().join("genesis.json")).unwrap();
    assert_eq!(genesis.registry.committee.has_witness_votes(), has_witness_votes);
}
