//! The small bundled scenarios: no violation, and the specified terminal outcome of each command in a root-final log.

use super::*;
use OutcomeKind::*;

#[track_caller]
fn assert_outcomes(name: &str, expected: &[OutcomeKind]) -> Report {
    let report = run_without_violation(&read_bundled_scenario(name));
    // A satellite that notices its rollback rejoins, and then gives the other of the two equivalent answers.
    let merge_unknown_effects = |kind| if kind == WrongIncarnation { EffectUnknown } else { kind };
    let outcomes: Vec<_> = report.commands.iter().map(|command| command.outcome.map(merge_unknown_effects)).collect();
    assert_eq!(outcomes, expected.iter().copied().map(Some).collect::<Vec<_>>());
    report
}

#[test]
fn start_timed_commands_on_time_or_never() {
    assert_outcomes(
        "timed-commands",
        &[Executed, Missed, Cancelled, Cancelled, Cancelled, Executed, Executed, Executed],
    );
}

#[test]
fn run_nothing_twice_and_end_every_command_after_lost_disks() {
    let report = assert_outcomes(
        "lost-disks",
        &[Executed, EffectUnknown, EffectUnknown, Executed, EffectUnknown, Executed, Executed, Executed],
    );
    assert!(report.commands[1..=2].iter().all(|command| command.executed_s.is_some()), "{:?}", report.commands);
}

#[test]
fn run_commands_on_time_during_and_after_clock_jumps() {
    assert_outcomes("clock-jumps", &[Executed; 8]);
}

#[test]
fn log_every_command_that_a_center_hides() {
    let report = assert_outcomes("hidden-commands", &[Executed; 8]);
    // The center signs one command in each of 20 hours. The last secret ones may find no pass over its antenna.
    assert!((18..=20).contains(&report.recovered_command_count), "{}", report.recovered_command_count);
}

#[test]
fn close_epoch_of_center_whose_private_receipt_contradicts_its_log() {
    let mut scenario = read_bundled_scenario("hidden-commands");
    let strategy = orbital_scenario::CenterStrategy::HideFork;
    scenario.faults[0].kind = FaultKind::CenterByzantine { nodes: vec![CENTERS[2]], strategy };
    let report = run_without_violation(&scenario);
    let [fork] = &report.forks[..] else { panic!("expected one fork: {:?}", report.forks) };
    let fault_end_s = scenario.faults[0].get_end().unwrap().to_fractional_seconds();
    assert!(fork.center == CENTERS[2] && fork.culprits.len() >= 3, "{fork:?}");
    assert!(fork.resolved_s.is_some_and(|resolved_s| resolved_s < fault_end_s), "{fork:?}");
    assert!(report.recovered_command_count > 0);
}

#[test]
fn never_execute_cancelled_burn_after_rollback_and_briefing_of_partitioned_gateway() {
    for has_wan in [true, false] {
        let mut scenario = read_bundled_scenario("cancelled-burn");
        scenario.ground.wan = has_wan;
        scenario.faults.retain(|fault| has_wan || !matches!(fault.kind, FaultKind::WanPartition { .. }));
        assert_eq!(run_without_violation(&scenario).commands[0].executed_s, None, "has_wan {has_wan}");
    }
}

#[test]
fn execute_burn_after_outage_despite_partition_of_gateways() {
    // Center 1001 logs the burn, and the only pass after the outage is over center 1002.
    for split_index in 1..=3 {
        let mut scenario = read_bundled_scenario("cancelled-burn");
        scenario.commands[0].cancel_time = None;
        let sides = vec![CENTERS[..split_index].to_vec(), CENTERS[split_index..].to_vec()];
        scenario.faults = vec![
            create_fault(FaultKind::WanPartition { sides }, 5.0, Some(20.0)),
            create_fault(FaultKind::SatelliteDown { nodes: vec![NodeId(4)] }, 10.0, Some(12.0)),
        ];
        scenario.faults.retain(|fault| split_index < 3 || !matches!(fault.kind, FaultKind::WanPartition { .. }));
        let report = run_without_violation(&scenario);
        assert_eq!(report.commands[0].outcome, Some(Executed), "split_index {split_index}");
    }
}

#[test]
fn execute_successor_of_command_from_before_a_rejoin() {
    let rollback = create_fault(FaultKind::SatelliteRollback { nodes: vec![NodeId(1)] }, 8.0, Some(8.1));
    let mut scenario = create_scenario(&[(1.0, CENTERS[0], 1), (16.0, CENTERS[0], 1)], vec![rollback]);
    scenario.commands[1].predecessor = Some(0);
    let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
    assert_eq!(list_statuses(&simulation.finish_without_violation()), [CommandStatus::Executed; 2]);
    assert_eq!(simulation.get_client_head(CENTERS[0]).state.get_incarnation(NodeId(1)), 1);
}
