//! Under the default finality mode the root rules on every fork, also if the proposers equivocate.

use crate::*;
use EntryStatus::{Orphaned, RootFinal};

const FORKED_CENTER: NodeId = CENTERS[2];

/// Returns the last statuses of one entry on each branch. The sequencer equivocates `delay_hours` after the fork.
fn run_fork(finality: FinalityMode, delay_hours: f64, variant_count: u8) -> [Option<EntryStatus>; 2] {
    let kind = FaultKind::CenterFork { nodes: vec![FORKED_CENTER], validators: list_validators(1..=3) };
    let commands = [(4.03, FORKED_CENTER, 1), (4.03, FORKED_CENTER, 2)];
    let faults = vec![
        create_fault(kind, 4.02, None),
        create_fault(FaultKind::SatelliteByzantine { nodes: vec![NodeId(4)] }, 0.0, None),
    ];
    let scenario = Scenario { finality, ..create_scenario(&commands, faults) };
    let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
    simulation.run_to_hour(4.021);
    let keys = [(Branch::First, "first"), (Branch::Second, "second")]
        .map(|(branch, text)| simulation.log_note(FORKED_CENTER, branch, text));
    simulation.run_to_hour(4.035 + delay_hours);
    simulation.equivocate_as_sequencer(variant_count);
    simulation.finish_without_violation();
    keys.map(|key| simulation.read_status(key))
}

#[test]
fn rule_on_fork_despite_equivocating_proposers() {
    let default_finality = FleetSpec::new(4, 3).finality;
    for (delay_hours, variant_count) in [(0.0, 3), (0.05, 2)] {
        assert_eq!(run_fork(default_finality, delay_hours, variant_count), [Some(Orphaned); 2]);
    }
}

/// No rule can decide this tail (`journal/bug-undecided-tail.md`).
#[test]
#[should_panic(expected = "[Some(Contested), Some(Contested)]")]
fn rule_on_fork_despite_equivocating_proposers_with_witness_votes() {
    let statuses = run_fork(FinalityMode::Witness, 0.05, 2);
    assert!(statuses.iter().all(|status| matches!(status, Some(Orphaned | RootFinal))), "{statuses:?}");
}
