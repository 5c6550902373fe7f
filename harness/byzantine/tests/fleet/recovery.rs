//! Crashes and lost, old or damaged disks.

use crate::delivery::{submit_load, upload_image};
use crate::fleet::*;
use orbital_protocol::{OutcomeKind::*, *};
use orbital_relay::{RecordName, RecordValue};

const TARGET: NodeId = NodeId(3);

/// Gives every gateway the chance to uplink every command again.
fn wipe_gateways(fleet: &mut VirtualFleet) {
    for center in CENTERS {
        fleet.stop_node(center);
        fleet.disks.remove(&center);
    }
    CENTERS.into_iter().for_each(|center| fleet.start_node(center));
}

#[test]
fn never_repeat_command_after_crash_during_execution() {
    let mut fleet = VirtualFleet::start();
    fleet.crash_after_execution = Some(TARGET);
    let burn = fleet.submit_burn(TARGET);
    fleet.wait_for_outcome(TARGET, burn, Failed);
    wipe_gateways(&mut fleet);
    fleet.run_for(6 * HOUR_MS);
    assert_eq!((fleet.count_executions(burn), fleet.ground.list_outcomes(TARGET, burn)), (1, vec![Failed]));
}

#[test]
fn never_repeat_command_after_wipe() {
    let mut fleet = VirtualFleet::start();
    let burn = fleet.submit_burn(TARGET);
    fleet.wait_for_outcome(TARGET, burn, Executed);
    // No node remembers the outcome, so only the incarnation protects the command.
    fleet
        .disks
        .values_mut()
        .for_each(|disk| disk.retain(|name, _| !matches!(name, RecordName::Courier | RecordName::Reports(_))));
    fleet.disks.remove(&TARGET);
    CENTERS.into_iter().for_each(|center| fleet.stop_node(center));
    (1..=SATELLITE_COUNT).for_each(|number| fleet.start_node(NodeId(number)));
    wipe_gateways(&mut fleet);
    fleet.wait_for_outcome(TARGET, burn, WrongIncarnation);
    assert_eq!(fleet.count_executions(burn), 1);

    fleet.run_until(6, |fleet| fleet.ground.head.state.get_incarnation(TARGET) == 1);
    let next_burn = fleet.submit_burn(TARGET);
    fleet.wait_for_outcome(TARGET, next_burn, Executed);
}

#[test]
fn log_a_run_that_only_the_flight_software_remembers_after_its_window_has_ended() {
    let mut fleet = VirtualFleet::start();
    // No pass of the target lies between this time and the wipe.
    let execute_at = MissionTime(8 * HOUR_MS + 55 * 60_000);
    let mut order = fleet.create_order(TARGET, BURN_APID);
    (order.execute_at, order.not_after) = (Some(execute_at), execute_at.add_ms(60_000));
    let burn = fleet.submit_order(&order);
    fleet.run_for(execute_at.add_ms(60_000).get_ms_since(fleet.now));
    assert_eq!((fleet.count_executions(burn), fleet.ground.list_outcomes(TARGET, burn)), (1, vec![Accepted]));
    fleet.stop_node(TARGET);
    fleet.disks.remove(&TARGET);
    // By then no peer delivers the command again.
    fleet.run_for(52 * HOUR_MS);
    fleet.start_with_past_executions(TARGET);
    fleet.wait_for_outcome(TARGET, burn, Executed);
    assert_eq!(fleet.count_executions(burn), 1);
}

#[test]
fn never_repeat_command_after_rollback() {
    // With a further burn the root votes reveal the rollback. Without, only the returned outcome does.
    for has_further_burn in [false, true] {
        let mut fleet = VirtualFleet::start();
        let order =
            CommandOrder { execute_at: Some(MissionTime(8 * HOUR_MS)), ..fleet.create_order(TARGET, BURN_APID) };
        let burn = fleet.submit_order(&order);
        fleet.run_for(7 * HOUR_MS);
        let old_disk = fleet.disks[&TARGET].clone();
        if has_further_burn {
            fleet.submit_burn(NodeId(1));
        }
        fleet.run_for(4 * HOUR_MS);
        assert_eq!(fleet.count_executions(burn), 1);
        fleet.disks.insert(TARGET, old_disk);
        fleet.start_node(TARGET);
        fleet.run_for(12 * HOUR_MS);
        assert_eq!(fleet.count_executions(burn), 1);
        assert_eq!(fleet.ground.list_outcomes(TARGET, burn), [Accepted, Executed]);
    }
}

#[test]
fn log_every_entry_across_ledger_outage_and_gateway_restart() {
    for is_outbox_lost in [false, true] {
        let mut fleet = VirtualFleet::start();
        fleet.stopped_ledgers = CENTERS.into();
        let burn = fleet.submit_burn(TARGET);
        fleet.run_for(10 * HOUR_MS);
        assert_eq!((fleet.count_executions(burn), fleet.ground.gateway_entries.len()), (1, 0));
        fleet.stopped_ledgers.clear();
        for center in CENTERS {
            fleet.disks.get_mut(&center).unwrap().retain(|name, _| !is_outbox_lost || *name != RecordName::Outbox);
            fleet.start_node(center);
        }
        fleet.wait_for_outcome(TARGET, burn, Executed);
        assert_eq!(fleet.ground.list_deliveries(burn).is_empty(), is_outbox_lost);
    }
}

#[test]
fn log_outcome_after_days_without_ground_contact() {
    let plan = create_plan(120, |contact| {
        !(MissionTime(6 * HOUR_MS)..MissionTime(100 * HOUR_MS)).contains(&contact.start)
            || (contact.sender.is_satellite() && contact.receiver.is_satellite())
    });
    let mut fleet = VirtualFleet::start_with(plan, |_| {});
    let order = CommandOrder { execute_at: Some(MissionTime(8 * HOUR_MS)), ..fleet.create_order(TARGET, BURN_APID) };
    let burn = fleet.submit_order(&order);
    fleet.run_for(99 * HOUR_MS);
    assert_eq!(fleet.ground.list_outcomes(TARGET, burn), [Accepted]);
    fleet.wait_for_outcome(TARGET, burn, Executed);
}

#[test]
fn repair_flipped_bit_in_stored_image() {
    for has_counter in [true, false] {
        let mut fleet = if has_counter { VirtualFleet::start() } else { VirtualFleet::start_without_counter(TARGET) };
        let image = vec![9; 900_000];
        let order = upload_image(&mut fleet, &image);
        let load = fleet.submit_order(&order);
        let name = RecordName::Blob(Hash::compute(&image));
        fleet.run_until(12, |fleet| fleet.disks[&TARGET].contains_key(&name));
        let disk = fleet.disks.get_mut(&TARGET).unwrap();
        let mut bytes = disk[&name].encode_value();
        bytes[100_000] ^= 4;
        disk.insert(name, RecordValue::from_bytes(bytes));
        fleet.start_node(TARGET);
        if !has_counter {
            fleet.wait_for_outcome(TARGET, load, Held);
            fleet.submit_order(&order.create_confirmation([1; 16], fleet.get_last_boot(), CommandClass::Hazardous));
        }
        fleet.wait_for_outcome(TARGET, load, Executed);
        assert!(fleet.flight.executions[0].image == Some(image));
    }
}

#[test]
fn resume_after_all_nodes_restart_at_once() {
    let mut fleet = VirtualFleet::start();
    let mut burns = Vec::new();
    for _ in 0..8 {
        burns.push(fleet.submit_burn(TARGET));
        fleet.run_for(HOUR_MS + 250_000);
        (1..=SATELLITE_COUNT).map(NodeId).chain(CENTERS).for_each(|node| fleet.start_node(node));
    }
    burns.iter().for_each(|burn| fleet.wait_for_outcome(TARGET, *burn, Executed));
    assert_eq!(fleet.flight.executions.iter().map(|execution| execution.command).collect::<Vec<_>>(), burns);
}

#[test]
fn keep_storage_bounded_over_a_year() {
    let plan = create_plan(365 * 24, |contact| (contact.start.0 / HOUR_MS).is_multiple_of(8));
    let mut fleet = VirtualFleet::start_with(plan, |_| {});
    let mut peak_sizes = [0; 4];
    for day in 0..360 {
        let order = CommandOrder { not_after: fleet.now.add_ms(96 * HOUR_MS), ..fleet.create_order(TARGET, BURN_APID) };
        fleet.submit_order(&order);
        fleet.run_for(24 * HOUR_MS);
        let size = fleet.disks[&TARGET].values().map(|value| value.encode_value().len()).sum();
        peak_sizes[day / 90] = peak_sizes[day / 90].max(size);
    }
    assert!(fleet.flight.executions.len() >= 357);
    println!("peak record bytes per quarter: {peak_sizes:?}");
    assert!(peak_sizes[3] <= peak_sizes[0] * 11 / 10, "peak record bytes per quarter: {peak_sizes:?}");
}

#[test]
fn keep_uploaded_image_across_gateway_restart_before_its_command() {
    let mut fleet = VirtualFleet::start();
    let now = fleet.now;
    let image = fleet.get_gateway(CENTERS[0]).upload_blob(now, FleetSpec::FIRST_OPERATOR, &[4; 5000]).unwrap();
    // One poll, after which the process acknowledges the upload.
    fleet.run_for(1);
    CENTERS.into_iter().for_each(|center| fleet.stop_node(center));
    CENTERS.into_iter().for_each(|center| fleet.start_node(center));
    let order = CommandOrder { action: CommandAction::SoftwareLoad { image }, ..fleet.create_order(TARGET, BURN_APID) };
    let load = fleet.submit_order(&order);
    fleet.wait_for_outcome(TARGET, load, Executed);
}

#[test]
fn report_lost_image_and_load_it_after_second_upload() {
    let mut fleet = VirtualFleet::start();
    let image = [4; 5000];
    let load = submit_load(&mut fleet, &image);
    wipe_gateways(&mut fleet);
    fleet.wait_for_outcome(TARGET, load, Accepted);
    let now = fleet.now;
    let gateway = fleet.get_gateway(CENTERS[1]);
    assert_eq!(gateway.get_status(now).missing_blobs, [BlobId::from_bytes(&image).unwrap()]);
    gateway.upload_blob(now, FleetSpec::FIRST_OPERATOR, &image).unwrap();
    fleet.wait_for_outcome(TARGET, load, Executed);
}

#[test]
fn load_image_although_the_only_gateway_that_acknowledged_it_loses_its_disk() {
    let mut fleet = VirtualFleet::start();
    let image = vec![9; 30_000];
    fleet.stop_node(CENTERS[1]);
    let order = upload_image(&mut fleet, &image);
    fleet.start_node(CENTERS[1]);
    for gateway in CENTERS {
        fleet.run_for(60_000);
        fleet.disks.insert(gateway, Disk::new());
        CENTERS.into_iter().for_each(|gateway| fleet.start_node(gateway));
    }
    let load = fleet.submit_order(&order);
    fleet.wait_for_outcome(TARGET, load, Executed);
    assert!(fleet.flight.executions[0].image == Some(image));
}

#[test]
fn execute_successor_of_command_whose_record_is_lost() {
    for is_wiped in [false, true] {
        let mut fleet = VirtualFleet::start();
        fleet.run_for(HOUR_MS);
        let old_disk = fleet.disks[&TARGET].clone();
        let predecessor = fleet.submit_burn(TARGET);
        fleet.wait_for_outcome(TARGET, predecessor, Executed);
        // Peers return only the newest outcomes after a start.
        for _ in 0..100 {
            let order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
            fleet.submit_order(&order);
        }
        fleet.run_for(12 * HOUR_MS);
        fleet.disks.insert(TARGET, if is_wiped { Default::default() } else { old_disk });
        fleet.start_node(TARGET);
        fleet.run_for(12 * HOUR_MS);
        let order = CommandOrder { predecessor: Some(predecessor), ..fleet.create_order(TARGET, BURN_APID) };
        let successor = fleet.submit_order(&order);
        fleet.wait_for_outcome(TARGET, successor, Executed);
    }
}

#[test]
fn execute_successor_of_command_whose_outcome_the_gateways_have_dropped() {
    let mut fleet = VirtualFleet::start();
    fleet.run_for(HOUR_MS);
    let old_disk = fleet.disks[&TARGET].clone();
    let predecessor = fleet.submit_burn(TARGET);
    fleet.wait_for_outcome(TARGET, predecessor, Executed);
    displace_stored_outcomes(&mut fleet);
    assert_successor_runs_from_old_disk(&mut fleet, old_disk, predecessor);
}

#[test]
fn execute_successor_of_command_that_an_old_disk_ends_as_effect_unknown() {
    let mut fleet = VirtualFleet::start();
    let execute_at = Some(MissionTime(3 * HOUR_MS));
    let order = CommandOrder { execute_at, ..fleet.create_order(TARGET, HOUSEKEEPING_APID) };
    let predecessor = fleet.submit_order(&order);
    fleet.wait_for_outcome(TARGET, predecessor, Accepted);
    let old_disk = fleet.disks[&TARGET].clone();
    fleet.wait_for_outcome(TARGET, predecessor, Executed);
    displace_stored_outcomes(&mut fleet);
    assert_successor_runs_from_old_disk(&mut fleet, old_disk, predecessor);
    assert!(fleet.ground.list_outcomes(TARGET, predecessor).contains(&EffectUnknown));
}

/// Runs commands whose outcomes exceed the 256 KiB that a gateway keeps for each satellite.
fn displace_stored_outcomes(fleet: &mut VirtualFleet) {
    for _ in 0..12 {
        for _ in 0..100 {
            let order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
            fleet.submit_order(&order);
        }
        fleet.run_for(3 * HOUR_MS);
    }
}

#[test]
fn start_stored_recovery_command_after_old_disk_and_empty_gateways_unless_it_was_cancelled() {
    for is_cancelled in [false, true] {
        let mut fleet = VirtualFleet::start();
        let rules = fleet.keys.genesis.registry.hazard_table.routine.clone();
        fleet.apply_governance(vec![GovernanceAction::SetRecoveryRules { rules }]);
        let not_before = fleet.now.add_ms(10 * HOUR_MS);
        let order = CommandOrder { not_before, ..fleet.create_order(TARGET, HOUSEKEEPING_APID) };
        let command = fleet.submit_order(&order);
        fleet.wait_for_outcome(TARGET, command, Accepted);
        let old_disk = fleet.disks[&TARGET].clone();
        if is_cancelled {
            fleet.submit_order(&order.create_cancellation([0; 16]));
            fleet.wait_for_outcome(TARGET, command, Cancelled);
            fleet.ground.messages.clear();
        }
        (1..=SATELLITE_COUNT).map(NodeId).chain(CENTERS).for_each(|node| fleet.stop_node(node));
        fleet.disks.retain(|node, _| node.is_satellite());
        fleet.disks.insert(TARGET, old_disk);
        CENTERS.into_iter().chain([TARGET]).for_each(|node| fleet.start_node(node));
        fleet.run_for(12 * HOUR_MS);
        assert_eq!(fleet.count_executions(command), usize::from(!is_cancelled), "is_cancelled {is_cancelled}");
    }
}

#[test]
fn execute_recovery_command_although_unproven_outcomes_of_its_operator_fill_the_chain() {
    let mut fleet = VirtualFleet::start();
    let rules = fleet.keys.genesis.registry.hazard_table.routine.clone();
    let mut table = fleet.keys.genesis.registry.hazard_table.clone();
    table.routine.push(RoutineRule { apid: BURN_APID, ..rules[0].clone() });
    fleet.apply_governance(vec![
        GovernanceAction::SetRecoveryRules { rules },
        GovernanceAction::SetHazardTable { table },
    ]);
    fleet.run_for(2 * HOUR_MS);
    let other_satellites = (1..=SATELLITE_COUNT).map(NodeId).filter(|node| *node != TARGET);
    CENTERS.into_iter().chain(other_satellites).for_each(|node| fleet.stop_node(node));
    let mut is_executed = |apid| {
        let action = CommandAction::Packet { bytes: create_telecommand_packet(apid, &[0; 4000]).unwrap() };
        let order = CommandOrder { action, ..fleet.create_order(TARGET, apid) };
        let bundle = fleet.log_order(&order, &BOTH_OPERATORS[..1]);
        fleet.send_bundle(CENTERS[0], TARGET, &bundle);
        fleet.run_for(1000);
        fleet.count_executions(order.compute_id()) == 1
    };
    let executed_count = (0..2000).take_while(|_| is_executed(BURN_APID)).count();
    assert!((500..1000).contains(&executed_count), "executed_count {executed_count}");
    assert!(is_executed(HOUSEKEEPING_APID), "the recovery command did not run");
}

#[test]
fn execute_successor_of_command_whose_outcome_has_a_replaced_key_only_after_a_confirmation() {
    for (is_disk_old, are_gateways_wiped) in [(false, false), (true, false), (true, true)] {
        let mut fleet = VirtualFleet::start();
        let (old_disk, predecessor) = execute_burn_and_replace_key(&mut fleet);
        if are_gateways_wiped {
            fleet.disks.retain(|node, _| node.is_satellite());
            CENTERS.into_iter().for_each(|gateway| fleet.start_node(gateway));
        }
        if is_disk_old {
            fleet.disks.insert(TARGET, old_disk);
        }
        fleet.start_node(TARGET);
        fleet.run_for(12 * HOUR_MS);
        let order = CommandOrder { predecessor: Some(predecessor), ..fleet.create_order(TARGET, BURN_APID) };
        let successor = fleet.submit_order(&order);
        if is_disk_old {
            fleet.wait_for_outcome(TARGET, successor, Held);
            fleet.run_for(4 * HOUR_MS);
            assert_eq!(fleet.count_executions(successor), 0);
            let boot = fleet.get_last_boot();
            fleet.submit_order(&order.create_confirmation([1; 16], boot, CommandClass::Hazardous));
        }
        fleet.wait_for_outcome(TARGET, successor, Executed);
    }
}

/// Returns the target's disk from before the burn, and the burn.
fn execute_burn_and_replace_key(fleet: &mut VirtualFleet) -> (Disk, CommandId) {
    let signer = orbital_fixtures::create_stand_in_signer([3; 32]);
    let keys = signer.get_node_keys();
    fleet.next_signers.insert(TARGET, signer);
    fleet.start_node(TARGET);
    fleet.run_for(HOUR_MS);
    let old_disk = fleet.disks[&TARGET].clone();
    let predecessor = fleet.submit_burn(TARGET);
    fleet.wait_for_outcome(TARGET, predecessor, Executed);
    fleet.run_for(12 * HOUR_MS);
    fleet.apply_governance(vec![GovernanceAction::SetSatellite { id: TARGET, keys }]);
    fleet.run_for(4 * HOUR_MS);
    (old_disk, predecessor)
}

fn assert_successor_runs_from_old_disk(fleet: &mut VirtualFleet, old_disk: Disk, predecessor: CommandId) {
    fleet.disks.insert(TARGET, old_disk);
    fleet.start_node(TARGET);
    fleet.run_for(12 * HOUR_MS);
    let not_after = fleet.now.add_ms(12 * HOUR_MS);
    let order = CommandOrder { predecessor: Some(predecessor), not_after, ..fleet.create_order(TARGET, BURN_APID) };
    let successor = fleet.submit_order(&order);
    fleet.run_for(16 * HOUR_MS);
    let outcomes = fleet.ground.list_outcomes(TARGET, successor);
    assert!(outcomes.contains(&Executed), "the successor of an executed command has the outcomes {outcomes:?}");
}
