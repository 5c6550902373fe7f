//! Changes of the contact plan by an honest or a malicious planner.

use super::*;
use CommandStatus::Executed;
use orbital_simulator::{DiskState, PlannerAction};
use std::sync::Arc;

const PLANNER: PrincipalId = PrincipalId(5);
const COMMAND: (f64, NodeId, u16) = (6.0, CENTERS[1], 1);

/// Runs until the planner has acted, at hour 0.9.
fn start_with_planner(scenario: &Scenario, action: Option<PlannerAction>) -> Simulation {
    let configure_fleet =
        Arc::new(|spec: &mut FleetSpec| assert_eq!(spec.add_principal("planner".into(), vec![Role::Planner]), PLANNER));
    let mut simulation = Simulation::new(scenario, &SimulationOptions { configure_fleet, ..Default::default() });
    simulation.run_to_hour(0.9);
    if let Some(action) = action {
        action.submit_changes(scenario, &mut simulation, CENTERS[0]).unwrap();
    }
    simulation
}

fn uses_plan(simulation: &Simulation, node: NodeId, expected: &ContactPlan) -> bool {
    let plan = simulation.get_relay(node).unwrap().get_plans().get_current_plan();
    let now = simulation.get_time();
    plan.select_unfinished_contacts(now) == expected.select_unfinished_contacts(now)
}

#[test]
fn use_change_on_the_ground_at_once_and_on_board_after_one_pass() {
    let scenario = Scenario { plan: create_plan(4, 5.0), ..create_scenario(&[COMMAND], Vec::new()) };
    let mut simulation = start_with_planner(&scenario, Some(PlannerAction::CorrectPlan));
    simulation.run_until(simulation.get_time().add_ms(10_000)).unwrap();
    assert!(CENTERS.iter().all(|&center| uses_plan(&simulation, center, &scenario.actual)));
    assert!(uses_plan(&simulation, NodeId(1), &scenario.plan));
    simulation.run_to_hour(1.45);
    assert!(scenario.fleet.get_satellites().all(|satellite| uses_plan(&simulation, satellite, &scenario.actual)));

    simulation.restart_node(NodeId(3), DiskState::Intact);
    simulation.restart_node(NodeId(4), DiskState::Empty);
    simulation.run_to_hour(1.46);
    assert_eq!([3, 4].map(|number| uses_plan(&simulation, NodeId(number), &scenario.actual)), [true, false]);
    simulation.run_to_hour(2.0);
    assert!(uses_plan(&simulation, NodeId(4), &scenario.actual));
    let report = simulation.finish_without_violation();
    assert_eq!((list_statuses(&report), report.view_change_count), (vec![Executed], 0));
}

#[test]
fn send_satellite_of_large_fleet_only_changes_of_its_own_passes() {
    let mut scenario =
        super::carriage::create_large_scenario(132, 24, &[], |satellite, _| CENTERS[usize::from(satellite) % 3]);
    // The planner adds 2,772 passes, which take three changes.
    scenario.plan = scenario.plan.filter_contacts(|contact| contact.start < convert_hours(3.0));
    let mut simulation = start_with_planner(&scenario, Some(PlannerAction::CorrectPlan));
    simulation.run_to_hour(2.0);
    let count_changes = |node| simulation.get_relay(node).unwrap().get_plans().get_changes().list_changes().len();
    assert!(
        CENTERS.iter().all(|&center| uses_plan(&simulation, center, &scenario.actual) && count_changes(center) == 3)
    );
    for satellite in scenario.fleet.get_satellites() {
        let own_plan =
            scenario.actual.filter_contacts(|contact| [contact.sender, contact.receiver].contains(&satellite));
        assert!(uses_plan(&simulation, satellite, &own_plan), "satellite {satellite}");
    }
    // The passes of two satellites are divided between two changes.
    assert!(scenario.fleet.get_satellites().map(count_changes).sum::<usize>() <= 132 + 2);
}

#[test]
fn carry_change_without_wan_and_over_one_way_passes() {
    let mut scenario = Scenario { plan: create_plan(4, 10.0), ..create_scenario(&[], Vec::new()) };
    scenario.ground.wan = false;
    scenario.actual = scenario.actual.filter_contacts(|contact| contact.sender != NodeId(4));
    let mut simulation = start_with_planner(&scenario, Some(PlannerAction::CorrectPlan));
    simulation.run_to_hour(4.0);
    for node in scenario.fleet.get_satellites().chain(CENTERS) {
        assert!(uses_plan(&simulation, node, &scenario.actual), "node {node}");
    }
}

/// An uplink carries 15,000 bytes per pass, which is less than one change.
#[test]
fn resume_change_that_exceeds_one_pass() {
    let plan = ContactPlan::new(create_plan(4, 60.0).get_contacts().iter().map(|contact| Contact {
        end: contact.start.add_ms(60_000),
        bytes_per_s: if contact.sender.is_center() { 250 } else { 8000 },
        ..*contact
    }));
    let scenario = Scenario { actual: plan.clone(), plan, ..create_scenario(&[], Vec::new()) };
    let mut simulation = start_with_planner(&scenario, Some(PlannerAction::Flood(3)));
    simulation.run_to_hour(20.0);
    for satellite in scenario.fleet.get_satellites() {
        assert_eq!(
            simulation.get_relay(satellite).unwrap().get_plan_status(simulation.get_time()).change_count,
            3,
            "satellite {satellite}"
        );
    }
}

/// With a pass every 4 hours, deadlines for permanent contact would expire between any two passes.
#[test]
fn keep_view_and_delays_under_malicious_planner() {
    let plan = create_plan(4, 60.0).filter_contacts(|contact| (contact.start.0 / 1_800_000).is_multiple_of(8));
    let scenario = Scenario { actual: plan.clone(), plan, ..create_scenario(&[COMMAND], Vec::new()) };
    let expected = start_with_planner(&scenario, None).finish_without_violation();
    for action in [PlannerAction::ClaimPermanentContact, PlannerAction::CancelEveryPass, PlannerAction::Flood(40)] {
        let mut simulation = start_with_planner(&scenario, Some(action));
        let report = simulation.finish_without_violation();
        assert!(simulation.get_relay(NodeId(1)).unwrap().get_plan_status(simulation.get_time()).change_count > 0);
        assert_eq!((list_statuses(&report), report.view_change_count), (vec![Executed], 0), "{action:?}");
        assert!(report.commands[0].accepted_s.unwrap() < expected.commands[0].accepted_s.unwrap() + 60.0, "{action:?}");
        assert!(report.pass_bytes.max < expected.pass_bytes.max + 100_000.0, "{action:?}: {:?}", report.pass_bytes);
        assert_eq!(simulation.get_client_head(CENTERS[0]).state.registry, simulation.get_keys().genesis.registry);
    }
}

#[test]
fn replace_dead_sequencer_although_planner_cancels_every_pass() {
    let fault = create_fault(FaultKind::CenterDown { nodes: vec![CENTERS[0], CENTERS[2]] }, 3.0, None);
    let plan = create_plan(4, 60.0);
    let scenario = Scenario {
        actual: plan.clone(),
        plan,
        duration: convert_hours(40.0),
        ..create_scenario(&[COMMAND], vec![fault])
    };
    let report = start_with_planner(&scenario, Some(PlannerAction::CancelEveryPass)).finish_without_violation();
    assert_eq!(list_statuses(&report), [Executed]);
    assert!(report.view_change_count > 0);
}

#[test]
fn void_changes_of_revoked_planner_before_root_finality() {
    let scenario = create_scenario(&[], Vec::new());
    let count_restored_nodes = |simulation: &Simulation| {
        scenario
            .fleet
            .get_satellites()
            .chain(CENTERS)
            .filter(|&node| uses_plan(simulation, node, &scenario.plan))
            .count()
    };
    let mut simulation = start_with_planner(&scenario, Some(PlannerAction::CancelEveryPass));
    simulation.run_to_hour(1.95);
    assert_eq!(count_restored_nodes(&simulation), 0);
    simulation.submit_governance(CENTERS[1], vec![GovernanceAction::RevokePrincipal { id: PLANNER }]).unwrap();
    simulation.run_to_hour(2.0);
    assert_eq!((count_restored_nodes(&simulation), simulation.is_governance_final()), (3, false));
    PlannerAction::ClaimPermanentContact.submit_changes(&scenario, &mut simulation, CENTERS[0]).unwrap();
    simulation.run_to_hour(2.5);
    assert_eq!(count_restored_nodes(&simulation), 7);
}
