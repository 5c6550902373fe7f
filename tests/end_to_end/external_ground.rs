//! A scenario whose ground nodes the user runs.

use super::planner::create_scenario_with_failed_plan;
use super::{SPEED, create_scenario, lock_machine};
use orbital_cluster::{Cluster, ClusterOptions, OpportunitySource, PlannerFiles, Supervisor, create_cluster};
use orbital_contact_plan::ContactPlan;
use orbital_scenario::{BookingKind, CommandStatus, PlannerSetup, Scenario};
use orbital_testbed::Testbed;
use std::path::Path;
use std::time::Duration;

const KEY_SEED: [u8; 32] = [7; 32];
const EXECUTABLE: &str = env!("CARGO_BIN_EXE_orbital");

fn create_default_cluster(directory: &Path, scenario: &Scenario) -> Cluster {
    let mut defaults = ClusterOptions::new(4, 2, scenario.plan.clone(), true);
    defaults.spec = scenario.create_fleet_spec();
    defaults.planner = scenario.planner.as_ref().map(|setup| PlannerFiles {
        instance_count: 1,
        source: OpportunitySource::Passes(setup.opportunities.clone()),
        names: Default::default(),
        available: None,
    });
    create_cluster(directory, &ClusterOptions { key_seed: KEY_SEED, speed: SPEED, ..defaults }).unwrap()
}

#[test]
fn execute_a_burn_through_ground_nodes_of_another_supervisor() {
    let _lock = lock_machine();
    let directory = tempfile::tempdir().unwrap();
    let scenario = create_scenario_with_failed_plan();
    let cluster = create_default_cluster(directory.path(), &scenario);
    cluster.reset_clock(Duration::from_secs(8)).unwrap();
    let mut supervisor = Supervisor::new(&cluster, EXECUTABLE.as_ref());
    let mut testbed = Testbed::join_cluster(&scenario, EXECUTABLE.as_ref(), cluster, KEY_SEED).unwrap();
    supervisor.start_processes(|id| id.get_center().is_some()).unwrap();
    testbed.schedule_submissions();
    assert!(testbed.run_until(|testbed| testbed.is_command_finished(0)).unwrap());
    let report = testbed.create_report().unwrap();
    supervisor.check_processes().unwrap();
    assert_eq!(report.violations, []);
    assert_eq!(report.commands[0].status, CommandStatus::Executed);
    assert!(report.bookings.iter().any(|row| row.action == BookingKind::Book));
}

#[test]
fn refuse_other_keys_another_plan_a_fork_and_a_mission_that_has_started() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = create_scenario(&[], "");
    let cluster = create_default_cluster(directory.path(), &scenario);
    let other_plan = ContactPlan::new(scenario.plan.get_contacts()[2..].to_vec());
    let fork = r#"{ kind = "center-fork", nodes = [1002], validators = [1, 2, 3], start_s = 9 }"#;
    let planner = Some(PlannerSetup { opportunities: scenario.plan.clone(), actual: scenario.plan.clone() });
    for (scenario, key_seed, expected) in [
        (Scenario { planner, ..scenario.clone() }, KEY_SEED, "has a planner on the link emulator's host"),
        (scenario.clone(), [8; 32], "another --insecure-key-seed"),
        (Scenario { plan: other_plan, ..scenario.clone() }, KEY_SEED, "differs from the scenario's"),
        (create_scenario(&[], fork), KEY_SEED, "fault 1 needs"),
        (scenario, KEY_SEED, "the mission has started"),
    ] {
        let error = Testbed::join_cluster(&scenario, EXECUTABLE.as_ref(), cluster.clone(), key_seed).err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
