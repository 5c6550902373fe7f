//! Rollouts in stages. The observer checks that no load precedes its prerequisite, and that no status denies a run.

use super::*;
use OutcomeKind::*;

/// Satellite 1 loads first, then 2 and 3, and 4 after 3.
fn create_rollout(faults: Vec<Fault>) -> Scenario {
    let create_load = |(satellite, prerequisite)| ScenarioCommand {
        prerequisite,
        ..ScenarioCommand::new(convert_hours(1.0), CENTERS[0], NodeId(satellite), CommandKind::SoftwareLoad)
    };
    let mut commands = [(1, None), (2, Some(0)), (3, Some(0)), (4, Some(2))].map(create_load);
    commands[0].execute_time = Some(convert_hours(10.0));
    Scenario { commands: commands.into(), ..create_scenario(&[], faults) }
}

fn list_outcomes(scenario: &Scenario) -> Vec<OutcomeKind> {
    run_without_violation(scenario).commands.iter().filter_map(|command| command.outcome).collect()
}

#[test]
fn run_stages_in_order_despite_restarts_and_byzantine_gateway() {
    let scenario = create_rollout(vec![
        create_fault(FaultKind::StationByzantine { nodes: vec![CENTERS[1]] }, 0.0, Some(20.0)),
        create_fault(FaultKind::SatelliteDown { nodes: vec![NodeId(3)] }, 9.0, Some(12.0)),
        create_fault(FaultKind::GatewayDown { nodes: vec![CENTERS[0], CENTERS[2]] }, 11.5, Some(12.5)),
    ]);
    assert_eq!(list_outcomes(&scenario), [Executed; 4]);
}

#[test]
fn stop_later_stages_after_missed_load() {
    let scenario = create_rollout(vec![
        create_fault(FaultKind::StationByzantine { nodes: vec![CENTERS[1]] }, 0.0, Some(20.0)),
        create_fault(FaultKind::SatelliteDown { nodes: vec![NodeId(1)] }, 9.0, Some(11.0)),
    ]);
    assert_eq!(list_outcomes(&scenario), [Missed, PredecessorFailed, PredecessorFailed, PredecessorFailed]);
}

#[test]
fn stop_only_stages_after_cancelled_load() {
    let mut scenario = create_rollout(Vec::new());
    scenario.commands[2].cancel_time = Some(convert_hours(6.0));
    assert_eq!(list_outcomes(&scenario), [Executed, Executed, Cancelled, PredecessorFailed]);
}
