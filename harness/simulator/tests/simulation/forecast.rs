//! The forecast, from what a running gateway knows.

use super::*;
use orbital_forecast::{
    Awaited, FleetHealth, Forecast, ForecastInput, NodeState, QuorumState, WindowWarning, compute_forecast,
};
use orbital_simulator::ByzantineBehavior;

const CENTER: NodeId = CENTERS[0];

fn assess_at_hour(simulation: &mut Simulation, scenario: &Scenario, hours: f64) -> FleetHealth {
    simulation.run_to_hour(hours);
    let reports = simulation.collect_link_reports();
    let registry = &simulation.get_client_head(CENTER).state.registry;
    FleetHealth::from_reports(simulation.get_time(), registry, &scenario.plan, &reports)
}

fn list_nodes(health: &FleetHealth, state: NodeState) -> Vec<u16> {
    health.list_nodes().filter(|(_, node)| node.state == state).map(|(id, _)| id.0).collect()
}

fn forecast_at_hour(simulation: &mut Simulation, scenario: &Scenario, hours: f64) -> (VoteProgress, Forecast) {
    let health = FleetHealth { miss_probability: 0.0, ..assess_at_hour(simulation, scenario, hours) };
    let now = simulation.get_time();
    let entry = simulation.get_observer().get_command_entry(0).unwrap();
    let progress =
        orbital_gateway::read_vote_progress(simulation.get_relay(CENTER).unwrap(), now, entry.log, entry.index);
    let forecast = compute_forecast(&ForecastInput {
        now,
        plan: &scenario.plan,
        registry: &simulation.get_client_head(CENTER).state.registry,
        center: CENTER,
        target: scenario.commands[0].satellite,
        logged_at: scenario.commands[0].submit_time,
        not_after: scenario.duration,
        progress: &progress,
        health: &health,
    });
    (progress, forecast)
}

#[test]
fn predict_passes_of_root_proof_and_uplink() {
    let scenario = create_scenario(&[(2.0, CENTER, 4)], Vec::new());
    let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
    let (_, at_submission) = forecast_at_hour(&mut simulation, &scenario, 2.001);
    let (progress, under_way) = forecast_at_hour(&mut simulation, &scenario, 2.24);
    assert!(progress.height.is_some() && !progress.is_prepared && progress.prepare_voters.len() == 2, "{progress:?}");
    assert!(forecast_at_hour(&mut simulation, &scenario, 4.0).0.is_final);

    let command = simulation.finish_without_violation().commands.remove(0);
    for Forecast { root_final, uplinked, warning, .. } in [at_submission, under_way] {
        for (estimate, actual_s) in [(root_final, command.root_final_s), (uplinked, command.accepted_s)] {
            let actual = MissionTime::from_fractional_seconds(actual_s.unwrap());
            assert!(
                (estimate.expected.unwrap()..=estimate.late.unwrap()).contains(&actual),
                "{estimate:?} against {actual}"
            );
        }
        assert_eq!(warning, None);
    }
}

#[test]
fn warn_once_silent_satellites_leave_no_quorum() {
    let fault = create_fault(FaultKind::SatelliteDown { nodes: vec![NodeId(3), NodeId(4)] }, 1.0, None);
    let scenario = create_scenario(&[(2.0, CENTER, 1)], vec![fault]);
    let (progress, forecast) =
        forecast_at_hour(&mut Simulation::new(&scenario, &SimulationOptions::default()), &scenario, 22.0);
    assert_eq!(progress.silent_nodes, [NodeId(3), NodeId(4)]);
    assert_eq!((forecast.root_final.expected, forecast.warning), (None, Some(WindowWarning::ExpectedToMissWindow)));
}

#[test]
fn count_no_vote_for_forged_block() {
    let fault = create_fault(FaultKind::SatelliteByzantine { nodes: vec![NodeId(2)] }, 0.0, None);
    let scenario = create_scenario(&[(2.0, CENTER, 4)], vec![fault]);
    let options = SimulationOptions { byzantine_behavior: ByzantineBehavior::Hostile, ..SimulationOptions::default() };
    let mut simulation = Simulation::new(&scenario, &options);
    assert_eq!(assess_at_hour(&mut simulation, &scenario, 2.0).non_voting_satellites, [NodeId(2)]);
    let (_, forecast) = forecast_at_hour(&mut simulation, &scenario, 2.001);
    assert_eq!(forecast_at_hour(&mut simulation, &scenario, 2.24).0.witness_voters, [NodeId(1)]);
    let actual_s = simulation.finish_without_violation().commands[0].root_final_s.unwrap();
    let period = forecast.root_final.expected.unwrap()..=forecast.root_final.late.unwrap();
    assert!(period.contains(&MissionTime::from_fractional_seconds(actual_s)), "{period:?} against {actual_s} s");
}

#[test]
fn await_quorum_from_second_missed_pass_until_satellites_return() {
    let fault = create_fault(FaultKind::SatelliteDown { nodes: vec![NodeId(3), NodeId(4)] }, 2.0, Some(4.0));
    let scenario = create_scenario(&[(2.1, CENTER, 1)], vec![fault]);
    let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
    assert_eq!(list_nodes(&assess_at_hour(&mut simulation, &scenario, 2.0), NodeState::Responsive).len(), 7);
    let quorum = assess_at_hour(&mut simulation, &scenario, 2.41).quorum;
    assert_eq!((quorum.state, quorum.voting_count), (QuorumState::AtRisk, 2));
    let (_, forecast) = forecast_at_hour(&mut simulation, &scenario, 2.91);
    assert_eq!(forecast.root_final.expected, None);
    assert_eq!(forecast.awaited, Some(Awaited::Quorum { available_count: 2, quorum_size: 3 }));
    assert_eq!(assess_at_hour(&mut simulation, &scenario, 4.41).quorum.state, QuorumState::Reachable);
    assert_eq!(forecast_at_hour(&mut simulation, &scenario, 4.42).1.awaited, None);
}

#[test]
fn report_station_that_hears_nothing_and_center_that_is_down() {
    let fault = create_fault(FaultKind::CenterDown { nodes: vec![CENTERS[2]] }, 4.0, Some(5.5));
    let mut scenario = create_scenario(&[], vec![fault]);
    let is_lost = |contact: &Contact| {
        [contact.sender, contact.receiver].contains(&CENTERS[1]) && contact.start > convert_hours(2.0)
    };
    scenario.actual = scenario.plan.filter_contacts(|contact| !is_lost(contact));
    let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
    let health = assess_at_hour(&mut simulation, &scenario, 3.5);
    assert_eq!(list_nodes(&health, NodeState::Down), [1002]);
    assert_eq!(CENTERS.map(|center| health.stations[&center].failed_pass_count), [0, 4, 0]);
    assert_eq!(list_nodes(&assess_at_hour(&mut simulation, &scenario, 4.1), NodeState::Unreachable), [1003]);
    let station = assess_at_hour(&mut simulation, &scenario, 6.0).stations[&CENTERS[2]];
    assert_eq!((station.state, station.failed_pass_count, station.observed_pass_count), (NodeState::Responsive, 4, 16));
}

#[test]
fn report_satellite_that_stops_within_continuous_contact() {
    let fault = create_fault(FaultKind::SatelliteDown { nodes: vec![NodeId(2)] }, 1.9, None);
    let mut scenario = create_scenario(&[], vec![fault]);
    scenario.plan = ContactPlan::new((1..=4).map(NodeId).flat_map(|sender| {
        let contact =
            Contact { start: MissionTime::ZERO, end: scenario.duration, sender, receiver: CENTER, bytes_per_s: 2000 };
        [contact, contact.reverse_direction()]
    }));
    scenario.actual = scenario.plan.clone();
    let health = assess_at_hour(&mut Simulation::new(&scenario, &SimulationOptions::default()), &scenario, 3.0);
    assert_eq!(list_nodes(&health, NodeState::Down), [2]);
    assert_eq!(list_nodes(&health, NodeState::Responsive), [1, 3, 4, 1001]);
    assert_eq!(health.stations[&CENTER].failed_pass_count, 2);
}

/// This seed loses 20% of its frames.
#[test]
fn forecast_software_load_under_heavy_frame_loss() {
    let result = orbital_simulator::check_seed(6_200_014, orbital_protocol::FinalityMode::TwoPhase);
    assert_eq!(result.verdict, orbital_simulator::SeedVerdict::Passed);
}

/// Satellites 1 and 2 vote at minutes 5 and 10, while the burn's anchor is not endorsed.
#[test]
fn count_no_witness_vote_from_before_the_return_of_an_endorser() {
    let kind = FaultKind::ValidatorDown { nodes: vec![CENTERS[2]], validators: list_validators(1..=7) };
    let scenario = create_scenario(&[(2.0, CENTER, 4)], vec![create_fault(kind, 1.99, Some(2.235))]);
    let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
    let (progress, _) = forecast_at_hour(&mut simulation, &scenario, 2.249);
    assert!(progress.has_witness_votes);
    assert_eq!((progress.prepare_voters.len(), progress.witness_voters), (2, vec![]));
    assert_eq!(forecast_at_hour(&mut simulation, &scenario, 2.32).0.witness_voters, [NodeId(3)]);
}

#[test]
fn report_entry_as_final_although_the_newest_witnessed_block_is_not_endorsed() {
    let kind = FaultKind::ValidatorDown { nodes: vec![CENTERS[2]], validators: list_validators(1..=7) };
    let scenario = create_scenario(&[(2.0, CENTER, 4), (2.05, CENTER, 4)], vec![create_fault(kind, 2.03, None)]);
    let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
    assert!(!forecast_at_hour(&mut simulation, &scenario, 2.24).0.is_final);
    assert!(forecast_at_hour(&mut simulation, &scenario, 2.32).0.is_final);
}
