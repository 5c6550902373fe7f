//! In two phases, and with endorsers of which one is honest, the root rules on every fork, also if the proposers equivocate.

use crate::*;
use EntryStatus::{Orphaned, RootFinal};
use orbital_simulator::EndorserBehavior;

const FORKED_CENTER: NodeId = CENTERS[2];
/// The arguments `delay_hours` and `variant_count` of [`run_fork`].
const EQUIVOCATIONS: [(f64, u8); 3] = [(0.0, 3), (0.05, 2), (0.05, 3)];
/// Only some assignments of the variants split the locks, and each change of the simulated traffic draws another.
const SEEDS: std::ops::Range<u64> = 1..13;

/// Returns the last statuses of one entry on each branch. The sequencer equivocates `delay_hours` after the fork.
fn run_fork(
    seed: u64,
    finality: FinalityMode,
    delay_hours: f64,
    variant_count: u8,
    hacked_centers: &[NodeId],
) -> [Option<EntryStatus>; 2] {
    let kind = FaultKind::CenterFork { nodes: vec![FORKED_CENTER], validators: list_validators(1..=3) };
    let commands = [(4.03, FORKED_CENTER, 1), (4.03, FORKED_CENTER, 2)];
    let faults = vec![
        create_fault(kind, 4.02, None),
        create_fault(FaultKind::SatelliteByzantine { nodes: vec![NodeId(4)] }, 0.0, None),
    ];
    let scenario = Scenario { seed, finality, ..create_scenario(&commands, faults) };
    let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
    hacked_centers.iter().for_each(|center| simulation.set_endorser_behavior(*center, EndorserBehavior::Hacked));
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
    for (delay_hours, variant_count) in [(0.0, 3), (0.05, 2)] {
        assert_eq!(run_fork(1, FinalityMode::TwoPhase, delay_hours, variant_count, &[]), [Some(Orphaned); 2]);
    }
}

#[test]
fn rule_on_fork_despite_equivocating_proposers_with_one_honest_endorser() {
    for (delay_hours, variant_count) in EQUIVOCATIONS {
        let statuses = run_fork(1, FinalityMode::Endorsed, delay_hours, variant_count, &CENTERS[1..]);
        assert!(statuses.iter().all(|status| matches!(status, Some(Orphaned | RootFinal))), "{statuses:?}");
        assert_ne!(statuses, [Some(RootFinal); 2]);
    }
}

/// The assumption of the rulings. [`run_fork`] checks that safety does not need it.
#[test]
fn leave_fork_contested_with_every_endorser_hacked() {
    let leaves_tail_contested = |seed| {
        let statuses = EQUIVOCATIONS.map(|(delay_hours, variant_count)| {
            run_fork(seed, FinalityMode::Endorsed, delay_hours, variant_count, &CENTERS)
        });
        statuses.contains(&[Some(EntryStatus::Contested); 2])
    };
    assert!(SEEDS.into_iter().any(leaves_tail_contested));
}

#[test]
fn rule_on_fork_despite_ten_byzantine_satellites() {
    [FinalityMode::TwoPhase, FinalityMode::Endorsed]
        .into_iter()
        .for_each(assert_ruling_despite_ten_byzantine_satellites);
}

fn assert_ruling_despite_ten_byzantine_satellites(finality: FinalityMode) {
    let fleet = FleetSize { satellite_count: 31, center_count: 3 };
    let shape = generator::PlanShape::Random;
    let options = generator::GeneratorOptions {
        shape,
        fleet,
        duration_s: 96.0 * 3600.0,
        command_count: 0,
        has_wan: true,
        seed: 1,
    };
    let faults = vec![
        create_fault(
            FaultKind::CenterFork { nodes: vec![FORKED_CENTER], validators: list_validators(1..=3) },
            1.0,
            None,
        ),
        create_fault(FaultKind::SatelliteByzantine { nodes: (22..=31).map(NodeId).collect() }, 0.0, None),
    ];
    let scenario = Scenario { faults, finality, ..generator::generate_scenario(&options).unwrap() };
    let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
    CENTERS[1..].iter().for_each(|center| simulation.set_endorser_behavior(*center, EndorserBehavior::Hacked));
    simulation.run_to_hour(1.001);
    simulation.log_note(FORKED_CENTER, Branch::First, "first");
    simulation.log_note(FORKED_CENTER, Branch::Second, "second");
    simulation.equivocate_as_sequencer(3);
    assert!(simulation.check_fork_rulings().is_err());
    while simulation.check_fork_rulings().is_err() && simulation.get_time() < scenario.duration {
        simulation.run_until(simulation.get_time().add_ms(3_600_000)).unwrap();
    }
    assert_eq!(simulation.create_report().violations, []);
    simulation.check_fork_rulings().unwrap();
}

/// No rule can decide this tail (`journal/bug-undecided-tail.md`).
#[test]
#[should_panic(expected = "[Some(Contested), Some(Contested)]")]
fn rule_on_fork_despite_equivocating_proposers_with_plain_witness_votes() {
    for seed in SEEDS {
        let statuses = run_fork(seed, FinalityMode::Witness, 0.05, 2, &[]);
        assert!(statuses.iter().all(|status| matches!(status, Some(Orphaned | RootFinal))), "{statuses:?}");
    }
}
