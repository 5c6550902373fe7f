use super::*;
use orbital_simulator::{SeedVerdict, check_seed};

fn list_nodes(numbers: impl IntoIterator<Item = u16>) -> Vec<NodeId> {
    numbers.into_iter().map(NodeId).collect()
}

/// Launches satellites 5 to 8 at hour 1. All but the first are silent.
fn create_launch_scenario(commands: &[(f64, NodeId, u16)], other_faults: &[Fault]) -> Scenario {
    let faults = [
        create_fault(FaultKind::SatelliteLaunch { nodes: list_nodes(5..=8) }, 1.0, None),
        create_fault(FaultKind::SatelliteDown { nodes: list_nodes(6..=8) }, 0.0, None),
    ];
    Scenario {
        fleet: FleetSize { satellite_count: 8, center_count: 3 },
        finality: FinalityMode::TwoPhase,
        plan: create_plan(8, DURATION_HOURS),
        actual: create_plan(8, DURATION_HOURS),
        ..create_scenario(commands, [&faults, other_faults].concat())
    }
}

#[test]
fn execute_commands_before_admission_and_vote_after_it() {
    let death = create_fault(FaultKind::SatelliteDown { nodes: list_nodes([1]) }, 14.0, None);
    let retirement = create_fault(FaultKind::SatelliteRetirement { nodes: list_nodes([1, 6, 7, 8]) }, 15.0, None);
    let mut scenario =
        create_launch_scenario(&[1.0, 3.0, 15.0, 22.0].map(|hour| (hour, CENTERS[1], 5)), &[death, retirement]);
    scenario.commands[1].kind = CommandKind::Routine;
    let report = run_without_violation(&scenario);
    assert!(report.commands.iter().all(|command| command.outcome == Some(OutcomeKind::Executed)), "{report}");
    let [dead, launched, silent, ..] = report.satellites[..] else { panic!("{report}") };
    assert!(report.commands[..2].iter().all(|command| command.outcome_logged_s < launched.voting_s));
    assert!(dead.retired_s.is_some() && silent.retired_s == dead.retired_s);
    assert_eq!((silent.voting_s, launched.retired_s), (None, None));
}

#[test]
fn report_silent_satellite_that_counts_toward_quorum() {
    let scenario = create_launch_scenario(&[], &[]);
    let keys = Simulation::new(&scenario, &SimulationOptions::default()).get_keys().clone();
    let launch = keys.sign_governance(0, vec![keys.create_launch_action(NodeId(6))]);
    let mut state = keys.genesis.create_snapshot().state;
    state.apply_governance(&keys.context, &launch).unwrap();
    state.apply_admission(&keys.context, &keys.certify_admission(&state.registry.committee, [6])).unwrap();
    let mut observer = Observer::new(&scenario, keys.create_verifier());
    observer.observe_root_state(convert_hours(9.0), CENTERS[0], &state);
    assert!(observer.get_violations()[0].description.contains("satellite 6 counts toward the quorum"));
}

#[test]
fn count_commands_that_never_arrive_as_infinite_waits() {
    let report =
        run_without_violation(&create_launch_scenario(&[5, 5, 6].map(|target| (4.0, CENTERS[0], target)), &[]));
    let Waits { p50, p99, sample_count, never_count } = report.command_acceptance_wait_s;
    assert_eq!((p50.is_some(), p99, sample_count, never_count), (true, None, 3, 1));
    assert!(report.to_string().contains("p99 infinite (3 samples, 1 never)"), "{report}");
}

#[test]
fn keep_promises_in_random_launches() {
    let results = Vec::from_iter(
        [4_000_006, 4_000_007, 4_000_009, 4_000_018, 4_000_022]
            .map(|seed| (seed, check_seed(seed, FinalityMode::TwoPhase))),
    );
    for (seed, result) in &results {
        assert_eq!(result.verdict, SeedVerdict::Passed, "seed {seed}");
    }
    for feature in ["observed: admitted satellite", "observed: silent launched satellite", "drawn: SatelliteRetirement"]
    {
        assert!(results.iter().any(|(_, result)| result.features.contains(feature)), "{feature}");
    }
}
