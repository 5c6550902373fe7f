//! An auditor reads statuses and forecasts with the shipped client, and the observer compares them with what ran.

use super::*;
use orbital_simulator::DiskState;

const TARGET: NodeId = NodeId(3);
const SENDER: NodeId = CENTERS[1];

fn start_simulation(scenario: &Scenario) -> Simulation {
    Simulation::new(scenario, &SimulationOptions { has_command_reviews: true, has_mirrors: true, ..Default::default() })
}

fn create_burn_scenario(faults: Vec<Fault>) -> Scenario {
    Scenario { finality: FinalityMode::TwoPhase, ..create_scenario(&[(2.0, CENTERS[0], TARGET.0)], faults) }
}

/// `SENDER` is cut off when it sends a routine command of hour 2. The target has no other pass afterwards.
fn create_isolated_sender_scenario() -> Scenario {
    let partition = FaultKind::WanPartition { sides: vec![vec![SENDER], vec![CENTERS[0], CENTERS[2]]] };
    let mut scenario = create_burn_scenario(vec![create_fault(partition, 2.1, Some(2.7))]);
    scenario.commands[0].kind = CommandKind::Routine;
    let [start, end] = [2.2, 2.3].map(convert_hours);
    let uplink = Contact { start, end, sender: SENDER, receiver: TARGET, bytes_per_s: 2000 };
    let other_passes = scenario.plan.filter_contacts(|contact| {
        let has_target = contact.sender == TARGET || contact.receiver == TARGET;
        contact.end < convert_hours(2.0) || (contact.start > convert_hours(3.0) && !has_target)
    });
    scenario.plan = other_passes.merge_plan(&ContactPlan::new([uplink, uplink.reverse_direction()]));
    scenario.actual = scenario.plan.clone();
    scenario
}

#[test]
fn deny_no_run_of_command_whose_sender_was_destroyed_and_rebuilt() {
    let mut simulation = start_simulation(&create_isolated_sender_scenario());
    simulation.run_to_hour(2.6);
    simulation.restart_validators(SENDER, &list_validators(1..=7), DiskState::Empty).unwrap();
    simulation.restart_node(SENDER, DiskState::Empty);
    let log = LogId { center: SENDER, epoch: 0 };
    let validators = simulation.get_keys().fleet.create_validator_set(LogId { epoch: 1, ..log }, VALIDATOR_COUNT);
    let actions =
        vec![GovernanceAction::ReplaceValidators { center: SENDER, validators }, GovernanceAction::CloseEpoch { log }];
    simulation.submit_governance(CENTERS[0], actions).unwrap();
    simulation.run_to_hour(9.9);
    let earlier = simulation.get_observer().get_status_counts();
    // In the review of hour 10, every center answers and none has the outcome.
    simulation.run_to_hour(10.1);
    let counts = simulation.get_observer().get_status_counts();
    assert_eq!(simulation.get_observer().get_violations(), []);
    assert_eq!(counts.unreported_run_count, earlier.unreported_run_count + 1);
    assert_eq!(counts.unread_center_count, earlier.unread_center_count);
}

#[test]
fn forecast_no_burn_whose_approver_is_being_revoked() {
    let mut simulation = start_simulation(&create_burn_scenario(Vec::new()));
    simulation.run_to_hour(2.2);
    assert_eq!(simulation.get_observer().get_status_counts().forecast_count, 1);
    simulation
        .submit_governance(CENTERS[0], vec![GovernanceAction::RevokePrincipal { id: FleetSpec::SECOND_OPERATOR }])
        .unwrap();
    simulation.run_to_hour(2.6);
    assert!(!simulation.is_governance_final());
    assert_eq!(simulation.get_observer().get_violations(), []);
}

#[test]
fn start_burn_by_the_late_case_of_its_forecast() {
    let mut simulation = start_simulation(&create_burn_scenario(Vec::new()));
    simulation.finish_without_violation();
    assert!(simulation.get_observer().get_status_counts().forecast_count > 0);
}
