//! Copies at other centers, and what waits for them.

use crate::*;
use orbital_simulator::DiskState;
use orbital_validator_proto::CopyKind;

const LOG: LogId = LogId { center: CENTERS[0], epoch: 0 };

fn create_options() -> SimulationOptions {
    SimulationOptions { has_mirrors: true, ..SimulationOptions::default() }
}

#[test]
fn copy_and_repair_logs_and_count_the_bytes_between_centers() {
    let options =
        SimulationOptions { log_damage_probability: 0.01, heartbeat_interval_ms: Some(60_000), ..create_options() };
    let mut scenario = create_scenario(&[(1.0, CENTERS[0], 1)], Vec::new());
    scenario.fleet.center_count = 4;
    let mut simulation = Simulation::new(&scenario, &options);
    simulation.run_to_hour(1.5);
    simulation.isolate_validator(CENTERS[0], ValidatorId(3), 3_600_000).unwrap();
    simulation.run_to_hour(7.9);
    let final_size = simulation.get_client_head(CENTERS[0]).state.chain.logs[&LOG].get_size();
    simulation.run_to_hour(8.1);
    for (center, kind) in
        [(CENTERS[1], CopyKind::Full), (CENTERS[2], CopyKind::Full), (NodeId(1004), CopyKind::ControlEntries)]
    {
        let sizes = simulation.list_copy_sizes(center, LOG, kind);
        assert!(sizes.len() == 7 && sizes.iter().all(|size| (1..=*size).contains(&final_size)), "{center}: {sizes:?}");
    }
    let counts = simulation.get_transfer_counts();
    println!("{counts:?}");
    let byte_counts =
        [CopyKind::Full, CopyKind::ControlEntries].map(|kind| counts.wan_byte_counts[&(CENTERS[0], kind)]);
    assert!(counts.repair_count > 0 && !byte_counts.contains(&0));
    assert_eq!(simulation.create_report().violations, []);
}

#[test]
fn finalize_a_burn_in_the_same_pass_with_a_healthy_or_a_dead_mirror() {
    let measure_finality_s = |has_mirrors, centers: &[NodeId], dead_count| {
        let kind = FaultKind::ValidatorDown { nodes: centers.to_vec(), validators: list_validators(1..=dead_count) };
        let scenario = create_scenario(&[(1.0, CENTERS[0], 1)], vec![create_fault(kind, 0.99, None)]);
        // A dead mirror would also be an absent endorser.
        let scenario = Scenario { finality: FinalityMode::Witness, ..scenario };
        let mut simulation = Simulation::new(&scenario, &SimulationOptions { has_mirrors, ..create_options() });
        simulation.run_to_hour(4.0);
        simulation.create_report().commands[0].root_final_s.unwrap()
    };
    for centers in [&CENTERS[1..2], &CENTERS[1..]] {
        let expected = measure_finality_s(false, centers, 2);
        for dead_count in [2, 7] {
            assert!(
                measure_finality_s(true, centers, dead_count) < expected + 60.0,
                "{centers:?}, dead_count {dead_count}"
            );
        }
    }
}

#[test]
fn copy_every_root_final_entry_while_either_mirror_is_down() {
    for (dead_center, mirror) in [(CENTERS[1], CENTERS[2]), (CENTERS[2], CENTERS[1])] {
        let kind = FaultKind::ValidatorDown { nodes: vec![dead_center], validators: list_validators(1..=7) };
        let scenario = create_scenario(&[], vec![create_fault(kind, 0.1, None)]);
        let mut simulation = Simulation::new(&scenario, &create_options());
        simulation.run_to_hour(4.0);
        let final_size = simulation.get_client_head(CENTERS[0]).state.chain.logs[&LOG].get_size();
        let sizes = simulation.list_copy_sizes(mirror, LOG, CopyKind::Full);
        assert!(sizes.len() == 7 && sizes.iter().all(|size| (1..=*size).contains(&final_size)), "{mirror}: {sizes:?}");
    }
}

#[test]
fn sign_no_second_history_after_all_validators_lose_unanchored_entries() {
    for disk_state in [DiskState::Stale, DiskState::Empty] {
        let mut simulation = Simulation::new(&create_scenario(&[], Vec::new()), &create_options());
        simulation.run_to_hour(0.01);
        simulation.log_note(CENTERS[0], Branch::First, "before the snapshot");
        simulation.restart_validators(CENTERS[0], &list_validators(1..=7), DiskState::Intact).unwrap();
        simulation.log_note(CENTERS[0], Branch::First, "after the snapshot");
        simulation.restart_validators(CENTERS[0], &list_validators(1..=7), disk_state).unwrap();
        simulation.run_until(simulation.get_time().add_ms(10)).unwrap();
        let expected = simulation.list_copy_sizes(CENTERS[0], LOG, CopyKind::Full);
        simulation.submit_entry(CENTERS[0], Branch::First, Entry::OperatorAction { bytes: vec![1] }).unwrap();
        simulation.run_to_hour(0.1);
        assert_eq!(simulation.list_copy_sizes(CENTERS[0], LOG, CopyKind::Full), expected);
    }
}

#[test]
fn execute_a_burn_that_becomes_root_final_after_its_center_has_died() {
    let shutdown = create_fault(FaultKind::CenterDown { nodes: vec![CENTERS[0]] }, 1.05, None);
    let scenario = create_scenario(&[(1.0, CENTERS[0], 1)], vec![shutdown]);
    let mut simulation = Simulation::new(&scenario, &SimulationOptions::from_scenario(&scenario));
    simulation.run_to_hour(12.0);
    let report = simulation.create_report();
    assert_eq!((list_statuses(&report), report.violations), (vec![CommandStatus::Executed], vec![]));
}

/// The mirror copies an entry, and is down until the root's anchor has passed the end of its copy.
#[test]
fn report_entry_as_unavailable_at_isolated_mirror_that_has_missed_its_anchor() {
    let outage = FaultKind::ValidatorDown { nodes: vec![CENTERS[1]], validators: list_validators(1..=7) };
    let partition = FaultKind::WanPartition { sides: vec![vec![CENTERS[1]], vec![CENTERS[0], CENTERS[2]]] };
    let faults = vec![create_fault(outage, 1.1, Some(14.0)), create_fault(partition, 13.0, Some(16.0))];
    let mut simulation = Simulation::new(&create_scenario(&[], faults), &create_options());
    simulation.run_to_hour(1.0);
    let key = simulation.log_note(CENTERS[0], Branch::First, "mirrored");
    simulation.run_to_hour(2.0);
    simulation.log_note(CENTERS[0], Branch::First, "not mirrored");
    simulation.run_to_hour(15.0);
    assert!(simulation.list_copy_sizes(CENTERS[1], LOG, CopyKind::Full).iter().all(|size| *size > key.index));
    for _ in 0..20 {
        simulation.start_read_audit(CENTERS[1]).unwrap();
        simulation.run_until(simulation.get_time().add_ms(60_000)).unwrap();
    }
    assert_eq!(simulation.create_report().violations, []);
}
