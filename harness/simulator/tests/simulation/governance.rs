//! Governance operations, from submission to their effect on running nodes.

use super::*;
use CommandStatus::Executed;
use orbital_fixtures::{TestFleet, create_stand_in_signer};
use orbital_simulator::DiskState;
use std::sync::Arc;

const LATE_COMMAND: (f64, NodeId, u16) = (18.0, CENTERS[1], 1);

/// Submits `actions` at hour 4, and checks that they take effect only once root-final, and that a proof from before
/// still verifies and is still served.
fn apply_operation(simulation: &mut Simulation, actions: Vec<GovernanceAction>) {
    simulation.run_to_hour(0.5);
    let entry = simulation.log_note(CENTERS[1], Branch::First, "before the operation");
    simulation.run_to_hour(4.0);
    let old_proof = simulation.read_entry(entry).remove(0).unwrap();
    simulation.submit_governance(CENTERS[0], actions).unwrap();
    simulation.run_to_hour(4.2);
    assert!(!simulation.is_governance_final(), "no sweep takes less than 12 minutes");
    simulation.run_to_hour(16.0);
    assert!(simulation.is_governance_final());
    let verifier = simulation.get_keys().create_verifier();
    assert_eq!(old_proof.verify(&verifier).unwrap().status, EntryStatus::RootFinal);
    assert_eq!(simulation.read_status(entry), Some(EntryStatus::RootFinal));
}

fn start_simulation(scenario: &Scenario) -> Simulation {
    Simulation::new(scenario, &SimulationOptions::default())
}

fn take_down(satellites: &[u16], start_hours: f64) -> Fault {
    create_fault(
        FaultKind::SatelliteDown { nodes: satellites.iter().copied().map(NodeId).collect() },
        start_hours,
        None,
    )
}

#[test]
fn vote_and_execute_with_rotated_satellite_key() {
    // After hour 17 the quorum needs the rotated satellite.
    let mut simulation = start_simulation(&create_scenario(&[LATE_COMMAND], vec![take_down(&[4], 17.0)]));
    let signer = create_stand_in_signer([1; 32]);
    simulation.install_key(NodeId(1), Arc::clone(&signer));
    apply_operation(
        &mut simulation,
        vec![GovernanceAction::SetSatellite { id: NodeId(1), keys: signer.get_node_keys() }],
    );
    let report = simulation.finish_without_violation();
    assert!(report.commands[0].outcome_logged_s.is_some());
    assert_eq!(simulation.get_client_head(CENTERS[0]).head.header.committee_epoch, 1);
}

#[test]
fn count_added_satellite_toward_quorum() {
    let mut scenario = create_scenario(&[(18.0, CENTERS[1], 5)], vec![take_down(&[1], 17.0)]);
    scenario.fleet.satellite_count = 5;
    scenario.plan = create_plan(5, DURATION_HOURS);
    scenario.actual = create_plan(5, DURATION_HOURS);
    let configure_fleet = Arc::new(|spec: &mut FleetSpec| {
        spec.satellite_count = 4;
        spec.proposers.retain(|&proposer| proposer != NodeId(5) && proposer != NodeId(1));
    });
    let mut simulation =
        Simulation::new(&scenario, &SimulationOptions { configure_fleet, ..SimulationOptions::default() });
    let keys = simulation.get_keys().create_signer(KeyOwner::Satellite(NodeId(5))).get_node_keys();
    apply_operation(&mut simulation, vec![GovernanceAction::SetSatellite { id: NodeId(5), keys }]);
    assert_eq!(list_statuses(&simulation.finish_without_violation()), [Executed]);
}

#[test]
fn stop_counting_retired_satellite() {
    let mut simulation = start_simulation(&create_scenario(&[LATE_COMMAND], vec![take_down(&[4], 3.9)]));
    apply_operation(&mut simulation, vec![GovernanceAction::RetireSatellite { id: NodeId(4) }]);
    assert_eq!(list_statuses(&simulation.finish_without_violation()), [Executed]);
    assert_eq!(simulation.get_client_head(CENTERS[0]).state.registry.committee.members.len(), 3);
}

#[test]
fn count_no_clock_of_a_retired_satellite_against_a_wrong_majority() {
    let skew = FaultKind::ClockSkew { nodes: vec![CENTERS[0], NodeId(2), NodeId(3)], offset_s: -7000.0 };
    let mut scenario = create_scenario(&[(10.0, CENTERS[1], 1)], vec![create_fault(skew, 20.0, Some(27.0))]);
    scenario.commands[0].execute_time = Some(convert_hours(24.0));
    let crosslinks = (2..=4).flat_map(|peer| {
        let start = convert_hours(22.0 + f64::from(peer) / 2.0 - 0.13);
        let directions = [(NodeId(1), NodeId(peer)), (NodeId(peer), NodeId(1))];
        directions.map(|(sender, receiver)| Contact {
            start,
            end: start.add_ms(240_000),
            sender,
            receiver,
            bytes_per_s: 2000,
        })
    });
    scenario.actual = ContactPlan::new(scenario.plan.get_contacts().iter().cloned().chain(crosslinks));
    scenario.plan = scenario.actual.clone();
    let mut simulation = start_simulation(&scenario);
    apply_operation(&mut simulation, vec![GovernanceAction::RetireSatellite { id: NodeId(4) }]);
    assert_eq!(simulation.finish_without_violation().commands[0].outcome, Some(OutcomeKind::Missed));
}

#[test]
fn readmit_satellites_while_uncertified_block_changes_proposers() {
    let fault = create_fault(FaultKind::SatelliteWipe { nodes: (1..=4).map(NodeId).collect() }, 2.0, Some(4.0));
    let configure_fleet = Arc::new(|spec: &mut FleetSpec| {
        spec.finality = FinalityMode::TwoPhase;
        spec.parameters.lock_rule = LockRule::Reports;
    });
    let options = SimulationOptions { configure_fleet, ..SimulationOptions::default() };
    let mut simulation = Simulation::new(&create_scenario(&[LATE_COMMAND], vec![fault]), &options);
    simulation.run_to_hour(3.0);
    let registry = &simulation.get_client_head(CENTERS[0]).state.registry;
    let plan = registry.contact_plan;
    let mut proposers = registry.proposers.clone();
    proposers.rotate_left(1);
    simulation.submit_governance(CENTERS[0], vec![GovernanceAction::SetContactPlan { plan, proposers }]).unwrap();
    simulation.run_to_hour(6.0);
    let readmission = simulation.plan_readmission().unwrap();
    simulation.submit_governance(CENTERS[0], readmission.create_actions()).unwrap();
    assert_eq!(list_statuses(&simulation.finish_without_violation()), [Executed]);
    assert!(simulation.is_governance_final());
}

#[test]
fn count_readmitted_satellites_as_faulty_only_below_their_lost_votes() {
    let fault = create_fault(FaultKind::SatelliteWipe { nodes: (1..=4).map(NodeId).collect() }, 12.0, Some(13.0));
    let scenario = create_scenario(&[(1.0, CENTERS[0], 1)], vec![fault]);
    let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
    let genesis_block = simulation.get_client_head(CENTERS[0]).head.header.compute_id();
    simulation.run_to_hour(18.0);
    let readmission = simulation.plan_readmission().unwrap();
    assert_eq!(simulation.count_faulty_readmitted_satellites(&readmission), 0);
    simulation.check_readmission(&readmission).unwrap();
    let obsolete = orbital_root::ReadmissionPlan { base: genesis_block, certified: genesis_block, ..readmission };
    assert_eq!(simulation.count_faulty_readmitted_satellites(&obsolete), 4);
    assert!(simulation.check_readmission(&obsolete).is_err());
}

#[test]
fn relay_with_rotated_gateway_key() {
    let fault = create_fault(
        FaultKind::WanPartition { sides: vec![vec![CENTERS[1]], vec![CENTERS[0], CENTERS[2]]] },
        17.0,
        None,
    );
    let mut simulation = start_simulation(&create_scenario(&[LATE_COMMAND], vec![fault]));
    let signer = create_stand_in_signer([1; 32]);
    simulation.install_key(CENTERS[1], Arc::clone(&signer));
    apply_operation(
        &mut simulation,
        vec![GovernanceAction::SetGateway { center: CENTERS[1], keys: signer.get_node_keys() }],
    );
    assert!(simulation.finish_without_violation().commands[0].outcome_logged_s.is_some());
}

#[test]
fn replace_validators_without_losing_ground_final_entry() {
    // The center's entries and commands continue throughout the change.
    let commands: Vec<_> =
        (0..40).map(|index| (3.5 + f64::from(index) * 0.1, CENTERS[1], 1)).chain([LATE_COMMAND]).collect();
    let mut simulation = start_simulation(&create_scenario(&commands, Vec::new()));
    let log = LogId { center: CENTERS[1], epoch: 0 };
    let validators = simulation.get_keys().fleet.create_validator_set(LogId { epoch: 1, ..log }, 7);
    apply_operation(&mut simulation, vec![GovernanceAction::ReplaceValidators { center: log.center, validators }]);
    assert_eq!(simulation.log_note(log.center, Branch::First, "after the change").log.epoch, 1);
    let report = simulation.finish_without_violation();
    assert_eq!((report.count_commands(Executed), report.telemetry_never_final_count), (commands.len(), 0));
    assert_eq!(simulation.get_client_head(log.center).state.chain.logs[&log].status, EpochStatus::Closed);
}

/// Closes the log of a command before its uplink.
fn execute_command_of_closed_log(is_retired: bool, center_count: u16, mut faults: Vec<Fault>) -> Simulation {
    faults.push(Fault { end_s: Some(12.0 * 3600.0), ..take_down(&[1], 0.0) });
    let mut scenario = create_scenario(&[(3.0, CENTERS[1], 1)], faults);
    scenario.fleet.center_count = center_count;
    // In a fleet of six, centers 1004 and 1005 have the antennas of 1001 and 1003.
    let move_antenna = |node: NodeId| match node.0 {
        1001 if center_count == 6 => NodeId(1004),
        1003 if center_count == 6 => NodeId(1005),
        _ => node,
    };
    let move_contact = |contact: &Contact| Contact {
        sender: move_antenna(contact.sender),
        receiver: move_antenna(contact.receiver),
        ..*contact
    };
    scenario.plan = ContactPlan::new(scenario.plan.get_contacts().iter().map(move_contact));
    scenario.actual = scenario.plan.clone();
    let mut simulation =
        Simulation::new(&scenario, &SimulationOptions { has_mirrors: true, ..SimulationOptions::default() });
    let log = LogId { center: CENTERS[1], epoch: 1 };
    let registry = &simulation.get_keys().genesis.registry;
    let actions = if is_retired {
        let retirement = registry.create_retirement_actions(&*simulation.get_keys().context.scheme, log.center);
        [registry.create_closing_actions(log.center).unwrap(), retirement.unwrap()].concat()
    } else {
        let validators = simulation.get_keys().fleet.create_validator_set(log, 7);
        vec![GovernanceAction::ReplaceValidators { center: log.center, validators }]
    };
    apply_operation(&mut simulation, actions);
    simulation
}

/// Empties the disks of the gateways after the run of a closed log's command.
fn assert_no_repeated_command(is_retired: bool, faults: Vec<Fault>) {
    let mut simulation = execute_command_of_closed_log(is_retired, 3, faults);
    let other_centers = [CENTERS[0], CENTERS[2]];
    // No pass can return the outcome to a gateway between minutes 24 and 35.
    for (hours, restarts_validators) in [(20.41, false), (22.41, true)] {
        simulation.run_to_hour(hours);
        for center in CENTERS {
            simulation.restart_node(center, DiskState::Empty);
        }
        for center in other_centers.into_iter().filter(|_| restarts_validators) {
            simulation.restart_validators(center, &list_validators(1..=7), DiskState::Intact).unwrap();
        }
        simulation.run_to_hour(hours + 0.15);
        for center in other_centers {
            let bundle_count = simulation.get_relay(center).unwrap().get_courier().get_status().bundle_count;
            assert_eq!(bundle_count, 0, "gateway {center} holds an executed command at hour {hours}");
        }
    }
    assert_eq!(list_statuses(&simulation.create_report()), [Executed]);
}

#[test]
fn repeat_no_command_of_a_closed_log_whose_outcome_is_in_another() {
    for is_retired in [false, true] {
        let shutdown = create_fault(FaultKind::CenterDown { nodes: vec![CENTERS[1]] }, 16.5, None);
        assert_no_repeated_command(is_retired, vec![shutdown]);
    }
}

/// Returns the number of commands that the gateway of a mirror holds after all gateways have lost their disks.
fn count_repeated_commands(mut simulation: Simulation, center_count: u16, validator_disk: Option<DiskState>) -> usize {
    simulation.run_to_hour(28.41);
    (1001..1001 + center_count).for_each(|center| simulation.restart_node(NodeId(center), DiskState::Empty));
    if let Some(disk_state) = validator_disk {
        simulation.restart_validators(CENTERS[2], &list_validators([1]), disk_state).unwrap();
    }
    simulation.run_to_hour(28.56);
    assert_eq!(list_statuses(&simulation.create_report()), [Executed]);
    simulation.get_relay(CENTERS[2]).unwrap().get_courier().get_status().bundle_count
}

#[test]
fn repeat_no_command_from_a_validator_that_has_not_fetched_the_later_log() {
    for is_retired in [false, true] {
        let simulation = execute_command_of_closed_log(is_retired, 3, Vec::new());
        assert_eq!(count_repeated_commands(simulation, 3, Some(DiskState::Empty)), 0, "is_retired {is_retired}");
    }
}

/// No log of which the mirror has a full copy gets the outcome.
#[test]
fn repeat_no_command_from_the_mirror_of_a_retired_center_in_a_fleet_of_six() {
    assert_mirror_repeats_no_command(None);
}

#[test]
fn repeat_no_command_from_the_restarted_mirror_of_a_retired_center() {
    assert_mirror_repeats_no_command(Some(DiskState::Intact));
}

fn assert_mirror_repeats_no_command(validator_disk: Option<DiskState>) {
    let outage =
        create_fault(FaultKind::GatewayDown { nodes: [1001, 1003, 1006].map(NodeId).into() }, 11.9, Some(28.42));
    let simulation = execute_command_of_closed_log(true, 6, vec![outage]);
    assert_eq!(count_repeated_commands(simulation, 6, validator_disk), 0, "a gateway holds an executed command");
}

/// They hold no log with the outcome.
#[test]
fn repeat_no_command_from_replaced_validators_that_still_run() {
    assert_no_repeated_command(false, Vec::new());
}

#[test]
fn refuse_command_whose_approver_is_revoked() {
    let mut simulation = start_simulation(&create_scenario(&[(1.0, CENTERS[1], 1), LATE_COMMAND], Vec::new()));
    apply_operation(&mut simulation, vec![GovernanceAction::RevokePrincipal { id: FleetSpec::SECOND_OPERATOR }]);
    assert_eq!(list_statuses(&simulation.finish_without_violation()), [Executed, CommandStatus::RootFinal]);
}

#[test]
fn classify_commands_by_new_hazard_table() {
    let mut simulation = start_simulation(&create_scenario(&[], Vec::new()));
    let send_housekeeping = |simulation: &mut Simulation, nonce: u128| {
        let order = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, nonce);
        let command = simulation.get_keys().sign_command(order.clone(), &[FleetSpec::FIRST_OPERATOR]);
        simulation.submit_entry(CENTERS[0], Branch::First, Entry::Command(Box::new(command))).unwrap();
        order.compute_id()
    };
    let routine_command = send_housekeeping(&mut simulation, 1);
    apply_operation(&mut simulation, vec![GovernanceAction::SetHazardTable { table: HazardTable::default() }]);
    let hazardous_command = send_housekeeping(&mut simulation, 2);
    simulation.finish_without_violation();
    assert!(simulation.get_observer().was_executed(routine_command));
    assert!(!simulation.get_observer().was_executed(hazardous_command));
}

#[test]
fn carry_new_contact_plan_to_every_satellite() {
    let mut scenario = create_scenario(&[LATE_COMMAND], Vec::new());
    scenario.plan = create_plan(4, 17.0);
    let mut simulation = start_simulation(&scenario);
    let bytes = scenario.actual.encode();
    let plan = BlobId::from_bytes(&bytes).unwrap();
    simulation.run_to_hour(0.1);
    simulation.upload_blob(CENTERS[0], bytes.clone());
    let proposers = simulation.get_client_head(CENTERS[0]).state.registry.proposers.clone();
    apply_operation(&mut simulation, vec![GovernanceAction::SetContactPlan { plan, proposers }]);
    for satellite in scenario.fleet.get_satellites() {
        assert_eq!(simulation.get_relay(satellite).unwrap().get_courier().read_blob(plan), Some(bytes.clone()));
    }
    let report = simulation.finish_without_violation();
    assert_eq!((list_statuses(&report), report.view_change_count), (vec![Executed], 0));
}

#[test]
fn ignore_operation_signed_with_replaced_governance_keys() {
    let mut simulation = start_simulation(&create_scenario(&[LATE_COMMAND], Vec::new()));
    let keys = GovernanceKeys { threshold: 1, keys: vec![create_stand_in_signer([1; 32]).get_ed25519_key()] };
    apply_operation(&mut simulation, vec![GovernanceAction::SetGovernanceKeys { keys }]);
    let actions = vec![GovernanceAction::RevokePrincipal { id: FleetSpec::SECOND_OPERATOR }];
    let entry = Entry::Governance(Box::new(simulation.get_keys().sign_governance(1, actions)));
    simulation.submit_entry(CENTERS[0], Branch::First, entry).unwrap();
    assert_eq!(list_statuses(&simulation.finish_without_violation()), [Executed]);
    assert_eq!(simulation.get_client_head(CENTERS[0]).state.registry.governance_sequence, 1);
}

#[test]
fn log_anchor_and_uplink_at_added_center() {
    // After hour 17 only the added center has an antenna.
    let mut scenario = create_scenario(&[(18.0, CENTERS[2], 1)], Vec::new());
    let is_kept = |contact: &Contact| {
        contact.start < convert_hours(17.0) || [contact.sender, contact.receiver].contains(&CENTERS[2])
    };
    scenario.plan = ContactPlan::new(scenario.plan.get_contacts().iter().copied().filter(is_kept));
    scenario.actual = scenario.plan.clone();
    let mut options = SimulationOptions { has_mirrors: true, entries_per_s: 0, ..SimulationOptions::default() };
    options.exclude_last_center();
    let mut simulation = Simulation::new(&scenario, &options);
    let addition = simulation.create_center_addition(CENTERS[2]);
    apply_operation(&mut simulation, vec![addition]);
    let report = simulation.finish_without_violation();
    assert_eq!((list_statuses(&report), report.telemetry_never_final_count), (vec![Executed], 0));
}

#[test]
fn close_log_of_retired_center_and_keep_the_sequencer() {
    let shutdown = create_fault(FaultKind::CenterDown { nodes: vec![CENTERS[1]] }, 16.5, None);
    let mut simulation = start_simulation(&create_scenario(&[(3.0, CENTERS[0], 1)], vec![shutdown]));
    let registry = &simulation.get_keys().genesis.registry;
    let scheme = &*simulation.get_keys().context.scheme;
    let mut actions = registry.create_closing_actions(CENTERS[1]).unwrap();
    actions.extend(registry.create_retirement_actions(scheme, CENTERS[1]).unwrap());
    apply_operation(&mut simulation, actions);
    simulation.run_to_hour(20.0);
    let entry = simulation.log_note(CENTERS[0], Branch::First, "after the retirement");
    simulation.run_to_hour(23.0);
    assert_eq!(simulation.read_status(entry), Some(EntryStatus::RootFinal));
    let head = simulation.get_client_head(CENTERS[0]);
    let closing_anchor = head.state.chain.logs[&LogId { center: CENTERS[1], epoch: 0 }].certificate.as_ref().unwrap();
    assert!(closing_anchor.statement.is_closing);
    assert_eq!((head.head.header.view.rank, head.head.certificate.as_ref().unwrap().phase), (0, Phase::Commit));
    assert_eq!(head.state.registry.create_closing_actions(CENTERS[0]), Err(RetirementError::TooFewCenters));
    simulation.finish_without_violation();
}

#[test]
fn repeat_no_command_from_validators_of_a_retired_center_that_still_run() {
    assert_no_repeated_command(true, Vec::new());
}
