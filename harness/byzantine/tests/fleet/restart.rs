//! What a satellite executes after a restart, with a wrong clock, and once it is retired.

use crate::fleet::*;
use orbital_command::courier::{Briefing, CommandList};
use orbital_fixtures::TestFleet;
use orbital_protocol::{OutcomeKind::*, *};
use orbital_relay::PassMessage;

const TARGET: NodeId = NodeId(3);
const MINUTE_MS: u64 = 60_000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS as i64;

/// The target meets gateway 1002 from minute 48 to 52, and gateway 1001 from minute 8 of the next hour.
const BETWEEN_PASSES_MS: u64 = 8 * HOUR_MS + 55 * MINUTE_MS;

fn create_timed_burn(fleet: &mut VirtualFleet, execute_at_ms: u64, tolerance_ms: Option<u64>) -> CommandOrder {
    let mut order = fleet.create_order(TARGET, BURN_APID);
    order.execute_at = Some(MissionTime(execute_at_ms));
    order.extensions.tolerance_ms = tolerance_ms;
    order
}

fn submit_until_accepted(fleet: &mut VirtualFleet, order: &CommandOrder) -> CommandId {
    let command = fleet.submit_order(order);
    fleet.wait_for_outcome(TARGET, command, Accepted);
    command
}

fn run_to_time(fleet: &mut VirtualFleet, time_ms: u64) {
    fleet.run_for(time_ms - fleet.now.0);
}

fn list_execution_times(fleet: &VirtualFleet) -> Vec<u64> {
    fleet.flight.executions.iter().map(|execution| execution.time.0).collect()
}

/// The committee keeps its minimum size.
fn retire_target(fleet: &mut VirtualFleet) {
    let id = NodeId(5);
    let keys = fleet.keys.create_signer(KeyOwner::Satellite(id)).get_node_keys();
    fleet.launch_satellite(id);
    fleet.apply_governance(vec![GovernanceAction::SetSatellite { id, keys }]);
    fleet.apply_governance(vec![GovernanceAction::RetireSatellite { id: TARGET }]);
}

#[test]
fn report_burn_that_arrives_after_its_time_as_missed() {
    let mut fleet = VirtualFleet::start();
    let order = create_timed_burn(&mut fleet, 10 * MINUTE_MS, None);
    let burn = fleet.submit_order(&order);
    fleet.wait_for_outcome(TARGET, burn, Missed);
    assert_eq!(fleet.count_executions(burn), 0);
}

#[test]
fn execute_burn_on_time_after_restart_before_next_pass() {
    let mut fleet = VirtualFleet::start();
    let execute_at_ms = 9 * HOUR_MS + 7 * MINUTE_MS;
    let order = create_timed_burn(&mut fleet, execute_at_ms, None);
    let burn = submit_until_accepted(&mut fleet, &order);
    run_to_time(&mut fleet, execute_at_ms - 15 * MINUTE_MS);
    fleet.start_node(TARGET);
    fleet.wait_for_outcome(TARGET, burn, Executed);
    assert_eq!(list_execution_times(&fleet), [execute_at_ms]);
}

#[test]
fn never_execute_burn_that_was_cancelled_or_revoked_during_outage() {
    // The restarts lie before and after the burn's time, at every phase of the hourly passes.
    for index in 0..60 {
        let mut fleet = VirtualFleet::start();
        let order = create_timed_burn(&mut fleet, 12 * HOUR_MS, Some(30 * HOUR_MS));
        let burn = submit_until_accepted(&mut fleet, &order);
        fleet.stop_node(TARGET);
        let refusal = if index % 2 == 0 {
            fleet.submit_order(&order.create_cancellation([1; 16]));
            Cancelled
        } else {
            fleet.apply_governance(BOTH_OPERATORS.map(|id| GovernanceAction::RevokePrincipal { id }).into());
            Unauthorized
        };
        let restart_ms = 11 * HOUR_MS + index / 2 * 7 * MINUTE_MS;
        run_to_time(&mut fleet, restart_ms);
        fleet.start_node(TARGET);
        fleet.wait_for_outcome(TARGET, burn, refusal);
        assert_eq!(fleet.count_executions(burn), 0, "restart_ms {restart_ms}");
    }
}

#[test]
fn never_execute_cancelled_burn_after_rollback_to_before_cancellation() {
    let mut fleet = VirtualFleet::start();
    let order = create_timed_burn(&mut fleet, BETWEEN_PASSES_MS, None);
    let burn = submit_until_accepted(&mut fleet, &order);
    let old_disk = fleet.disks[&TARGET].clone();
    fleet.submit_order(&order.create_cancellation([1; 16]));
    fleet.wait_for_outcome(TARGET, burn, Cancelled);
    run_to_time(&mut fleet, BETWEEN_PASSES_MS - MINUTE_MS);
    fleet.disks.insert(TARGET, old_disk);
    fleet.start_node(TARGET);
    fleet.run_for(4 * HOUR_MS);
    assert_eq!(fleet.count_executions(burn), 0);
}

#[test]
fn execute_burn_after_outage_while_any_gateway_is_down() {
    for gateway in CENTERS {
        let mut fleet = VirtualFleet::start();
        let order = create_timed_burn(&mut fleet, 10 * HOUR_MS, None);
        let burn = submit_until_accepted(&mut fleet, &order);
        fleet.stop_node(TARGET);
        run_to_time(&mut fleet, 9 * HOUR_MS);
        fleet.stop_node(gateway);
        fleet.start_node(TARGET);
        fleet.run_for(3 * HOUR_MS);
        assert_eq!(fleet.ground.list_outcomes(TARGET, burn), [Accepted, Executed]);
    }
}

#[test]
fn execute_burn_after_restart_while_other_command_is_held() {
    let mut fleet = VirtualFleet::start();
    let order = create_timed_burn(&mut fleet, 40 * HOUR_MS, None);
    let held = submit_until_accepted(&mut fleet, &order);
    fleet.counters.insert(TARGET, 1000);
    fleet.start_node(TARGET);
    fleet.wait_for_outcome(TARGET, held, Held);
    let order = create_timed_burn(&mut fleet, 20 * HOUR_MS, None);
    let burn = submit_until_accepted(&mut fleet, &order);
    run_to_time(&mut fleet, 20 * HOUR_MS - MINUTE_MS);
    fleet.start_node(TARGET);
    fleet.run_for(2 * HOUR_MS);
    assert_eq!(fleet.ground.list_outcomes(TARGET, burn), [Accepted, Executed]);
}

#[test]
fn never_repeat_burn_that_no_peer_has_heard_of() {
    for (tolerance_ms, expected) in [(None, EffectUnknown), (Some(30 * HOUR_MS), Held)] {
        let mut fleet = VirtualFleet::start();
        let order = create_timed_burn(&mut fleet, BETWEEN_PASSES_MS, tolerance_ms);
        let burn = fleet.submit_order(&order);
        run_to_time(&mut fleet, BETWEEN_PASSES_MS - MINUTE_MS);
        let old_disk = fleet.disks[&TARGET].clone();
        run_to_time(&mut fleet, BETWEEN_PASSES_MS + 1000);
        fleet.disks.insert(TARGET, old_disk);
        fleet.start_node(TARGET);
        fleet.run_for(12 * HOUR_MS);
        assert_eq!(
            (fleet.count_executions(burn), fleet.ground.list_outcomes(TARGET, burn)),
            (1, vec![Accepted, expected])
        );
    }
}

#[test]
fn leave_only_the_time_since_the_last_write_of_a_restored_disk_unproven() {
    // The target's last statement before the burn is the head of its pass from minute 8.
    let mut fleet = VirtualFleet::start();
    let execute_at_ms = 9 * HOUR_MS + 44 * MINUTE_MS;
    let order = create_timed_burn(&mut fleet, execute_at_ms, None);
    let burn = fleet.submit_order(&order);
    run_to_time(&mut fleet, execute_at_ms - MINUTE_MS);
    let old_disk = fleet.disks[&TARGET].clone();
    run_to_time(&mut fleet, execute_at_ms + 1);
    fleet.disks.insert(TARGET, old_disk);
    fleet.start_node(TARGET);
    fleet.wait_for_outcome(TARGET, burn, EffectUnknown);
    let leaves = fleet.ground.gateway_entries.iter().map(|(_, entry)| TestFleet::create_leaf(fleet.now, entry.clone()));
    let points = leaves.filter_map(|leaf| ChainPoint::from_leaf(&leaf)).filter(|(signer, _)| *signer == TARGET);
    let report = check_chain(points.map(|(_, point)| point), MissionTime(HOUR_MS)..=fleet.now);
    let UnprovenPeriod { from, until, cause } = report.unproven_periods[0];
    assert_eq!(
        (cause, until.0, list_execution_times(&fleet)),
        (UnprovenCause::Restart, execute_at_ms + 1, vec![execute_at_ms])
    );
    assert!((execute_at_ms - 11 * MINUTE_MS..execute_at_ms).contains(&from.0), "from {from}");
}

#[test]
fn execute_held_burn_after_confirmation_without_root_quorum() {
    let mut fleet = VirtualFleet::start_without_counter(TARGET);
    fleet.stop_node(TARGET);
    let order = fleet.create_order(TARGET, BURN_APID);
    let burn = fleet.submit_order(&order);
    fleet.run_for(6 * HOUR_MS);
    fleet.start_node(TARGET);
    let boot = fleet.get_last_boot();
    fleet.wait_for_outcome(TARGET, burn, Held);
    [1, 2].into_iter().for_each(|number| fleet.stop_node(NodeId(number)));
    assert_eq!(fleet.count_executions(burn), 0);
    fleet.submit_order(&order.create_confirmation([1; 16], boot, CommandClass::Hazardous));
    fleet.wait_for_outcome(TARGET, burn, Executed);
    assert_eq!(fleet.count_executions(burn), 1);
}

#[test]
fn finish_accepted_burn_after_wipe() {
    let mut fleet = VirtualFleet::start();
    let order = create_timed_burn(&mut fleet, 30 * HOUR_MS, None);
    let burn = submit_until_accepted(&mut fleet, &order);
    fleet.disks.remove(&TARGET);
    fleet.start_node(TARGET);
    run_to_time(&mut fleet, 31 * HOUR_MS);
    assert_eq!(
        (fleet.count_executions(burn), fleet.ground.list_outcomes(TARGET, burn)),
        (0, vec![Accepted, WrongIncarnation])
    );
}

#[test]
fn execute_burn_on_time_while_clock_is_one_year_ahead() {
    let mut fleet = VirtualFleet::start();
    let order = create_timed_burn(&mut fleet, BETWEEN_PASSES_MS, None);
    let burn = submit_until_accepted(&mut fleet, &order);
    fleet.set_clock_offset(TARGET, YEAR_MS);
    run_to_time(&mut fleet, BETWEEN_PASSES_MS - 1);
    assert_eq!(fleet.count_executions(burn), 0);
    fleet.run_for(1);
    assert_eq!(list_execution_times(&fleet), [BETWEEN_PASSES_MS]);
}

#[test]
fn execute_on_time_after_a_stall_has_delayed_the_only_briefing() {
    let is_kept = |contact: &orbital_contact_plan::Contact| {
        let nodes = [contact.sender, contact.receiver];
        !nodes.contains(&TARGET) || nodes.contains(&CENTERS[1])
    };
    for datagram_count in 1..=3 {
        let mut fleet = VirtualFleet::start_with(create_plan(12, is_kept), |_| {});
        let order = create_timed_burn(&mut fleet, BETWEEN_PASSES_MS, None);
        submit_until_accepted(&mut fleet, &order);
        run_to_time(&mut fleet, BETWEEN_PASSES_MS - 8 * MINUTE_MS);
        fleet.run_with_stall(TARGET, datagram_count, 6 * MINUTE_MS);
        run_to_time(&mut fleet, BETWEEN_PASSES_MS + MINUTE_MS);
        assert_eq!(list_execution_times(&fleet), [BETWEEN_PASSES_MS], "datagram_count {datagram_count}");
    }
}

#[test]
fn dispute_a_clock_that_is_ahead_although_the_uplink_starts_after_the_downlink() {
    let mut contacts = create_plan(12, |_| true).get_contacts().to_vec();
    contacts.retain(|contact| {
        let nodes = [contact.sender, contact.receiver];
        !nodes.contains(&TARGET) || nodes.contains(&CENTERS[1])
    });
    let uplinks = contacts.iter_mut().filter(|contact| contact.receiver == TARGET);
    uplinks.for_each(|contact| contact.start = contact.start.add_ms(12_000));
    let mut fleet = VirtualFleet::start_with(orbital_contact_plan::ContactPlan::new(contacts), |_| {});
    let order = create_timed_burn(&mut fleet, BETWEEN_PASSES_MS, None);
    let burn = submit_until_accepted(&mut fleet, &order);
    run_to_time(&mut fleet, BETWEEN_PASSES_MS - 10 * MINUTE_MS);
    fleet.stop_node(TARGET);
    fleet.set_clock_offset(TARGET, 15_000);
    fleet.start_node(TARGET);
    run_to_time(&mut fleet, BETWEEN_PASSES_MS - 1_000);
    assert_eq!(fleet.count_executions(burn), 0);
    fleet.wait_for_outcome(TARGET, burn, Executed);
}

/// The votes of these burns exceed the budget of one pass.
#[test]
fn keep_voting_while_clocks_are_before_mission_start() {
    let is_kept = |contact: &orbital_contact_plan::Contact| [contact.sender, contact.receiver].contains(&CENTERS[0]);
    let mut fleet = VirtualFleet::start_with(create_plan(400, is_kept), |_| {});
    [1, 2].into_iter().for_each(|number| fleet.set_clock_offset(NodeId(number), -YEAR_MS));
    for _ in 0..80 {
        let burn = fleet.submit_burn(TARGET);
        fleet.wait_for_outcome(TARGET, burn, Executed);
    }
}

#[test]
fn keep_unsent_outcome_and_show_offset_while_clock_is_wrong() {
    for (offset_ms, is_restarted) in [(YEAR_MS, false), (YEAR_MS, true), (-8 * HOUR_MS as i64, true)] {
        let mut fleet = VirtualFleet::start();
        let order = create_timed_burn(&mut fleet, BETWEEN_PASSES_MS, None);
        let first = fleet.submit_order(&order);
        run_to_time(&mut fleet, BETWEEN_PASSES_MS + MINUTE_MS);
        fleet.set_clock_offset(TARGET, offset_ms);
        if is_restarted {
            fleet.start_node(TARGET);
        }
        fleet.run_for(2 * HOUR_MS);
        let now = fleet.now;
        let offsets_ms = fleet.get_gateway(CENTERS[0]).get_status(now).satellite_clock_offsets_ms;
        assert!(offsets_ms.iter().any(|(id, ms)| *id == TARGET && ms.abs_diff(offset_ms) < 5000), "{offsets_ms:?}");
        fleet.set_clock_offset(TARGET, 0);
        let second = fleet.submit_burn(TARGET);
        [first, second].into_iter().for_each(|burn| fleet.wait_for_outcome(TARGET, burn, Executed));
        assert_eq!(fleet.flight.executions.len(), 2);
    }
}

#[test]
fn execute_routine_command_in_first_uplink_only_pass_after_restart() {
    let plan = create_plan(120, |contact| contact.sender != TARGET || contact.start.0 < 2 * HOUR_MS);
    let mut fleet = VirtualFleet::start_with(plan, |_| {});
    fleet.run_for(5 * HOUR_MS);
    fleet.start_node(TARGET);
    fleet.run_for(MINUTE_MS);
    let order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    let command = fleet.submit_order(&order);
    run_to_time(&mut fleet, 5 * HOUR_MS + 12 * MINUTE_MS);
    assert_eq!(fleet.count_executions(command), 1);
}

#[test]
fn execute_recovery_command_without_transmitter_and_with_clock_one_year_ahead() {
    for is_wiped in [false, true] {
        let plan = create_plan(120, |contact| contact.sender != TARGET || contact.start.0 < 10 * HOUR_MS);
        let mut fleet = VirtualFleet::start_with(plan, |_| {});
        let rules = vec![RoutineRule { apid: HOUSEKEEPING_APID, offset: 0, pattern: Vec::new() }];
        fleet.apply_governance(vec![GovernanceAction::SetRecoveryRules { rules }]);
        run_to_time(&mut fleet, 11 * HOUR_MS);
        if is_wiped {
            fleet.disks.remove(&TARGET);
        }
        fleet.set_clock_offset(TARGET, YEAR_MS);
        fleet.start_node(TARGET);
        let order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
        let command = fleet.submit_order(&order);
        fleet.run_for(HOUR_MS);
        assert_eq!(fleet.count_executions(command), 1, "is_wiped {is_wiped}");
    }
}

#[test]
fn refuse_burn_of_retired_satellite_and_log_outcome() {
    for is_cancelled in [false, true] {
        let mut fleet = VirtualFleet::start();
        let order = create_timed_burn(&mut fleet, 30 * HOUR_MS, None);
        let burn = submit_until_accepted(&mut fleet, &order);
        fleet.stop_node(TARGET);
        retire_target(&mut fleet);
        if is_cancelled {
            fleet.submit_order(&order.create_cancellation([1; 16]));
        }
        run_to_time(&mut fleet, 25 * HOUR_MS);
        fleet.start_node(TARGET);
        run_to_time(&mut fleet, 31 * HOUR_MS);
        let expected = vec![Accepted, if is_cancelled { Cancelled } else { Unauthorized }];
        assert_eq!((fleet.count_executions(burn), fleet.ground.list_outcomes(TARGET, burn)), (0, expected));
    }
}

#[test]
fn cancel_burn_in_transit_for_one_of_its_signers() {
    let mut fleet = VirtualFleet::start();
    let order = fleet.create_order(TARGET, BURN_APID);
    let burn = fleet.submit_order(&order);
    let cancellation = fleet.log_order(&order.create_cancellation([1; 16]), &BOTH_OPERATORS[1..]);
    fleet.ground.release_bundle(cancellation);
    fleet.wait_for_outcome(TARGET, burn, Cancelled);
    assert_eq!(fleet.count_executions(burn), 0);
}

#[test]
fn cancel_burn_although_copy_without_authority_is_first_at_every_node() {
    for (has_wan, is_burn_on_board, signer_index) in (0..8).map(|bits| (bits & 1 > 0, bits & 2 > 0, bits / 4)) {
        let mut unrelated_operator = PrincipalId(0);
        let mut fleet = VirtualFleet::start_with(create_plan(30, |_| true), |spec| {
            spec.parameters.has_wan = has_wan;
            unrelated_operator = spec.add_principal("operator-3".into(), vec![Role::Operator]);
        });
        let mut order = create_timed_burn(&mut fleet, 20 * HOUR_MS, None);
        order.extensions.owner = Some(BOTH_OPERATORS[0]);
        if is_burn_on_board {
            submit_until_accepted(&mut fleet, &order);
        }
        let cancellation = order.create_cancellation([1; 16]);
        for signer in [unrelated_operator, BOTH_OPERATORS[signer_index]] {
            let entry = Entry::Command(Box::new(fleet.keys.sign_command(cancellation.clone(), &[signer])));
            let copy = fleet.ground.log_entry(fleet.now, CENTERS[1], entry);
            fleet.ground.release_bundle(copy);
            fleet.run_for(3 * HOUR_MS);
        }
        let burn = fleet.submit_order(&order);
        run_to_time(&mut fleet, 22 * HOUR_MS);
        let case = format!("has_wan {has_wan}, is_burn_on_board {is_burn_on_board}, signer_index {signer_index}");
        assert_eq!(fleet.ground.list_outcomes(TARGET, burn).last(), Some(&Cancelled), "{case}");
        assert_eq!(fleet.ground.list_outcomes(TARGET, cancellation.compute_id()).last(), Some(&Executed), "{case}");
    }
}

#[test]
fn cancel_burn_although_its_owner_has_cancelled_the_cancellation() {
    let mut fleet = VirtualFleet::start();
    let mut order = create_timed_burn(&mut fleet, 20 * HOUR_MS, None);
    order.extensions.owner = Some(BOTH_OPERATORS[0]);
    let burn = submit_until_accepted(&mut fleet, &order);
    let cancellation = order.create_cancellation([1; 16]);
    let bundle = fleet.log_order(&cancellation.create_cancellation([2; 16]), &BOTH_OPERATORS[..1]);
    fleet.ground.release_bundle(bundle);
    fleet.wait_for_outcome(TARGET, cancellation.compute_id(), Cancelled);
    let bundle = fleet.log_order(&cancellation, &BOTH_OPERATORS[1..]);
    fleet.ground.release_bundle(bundle);
    fleet.wait_for_outcome(TARGET, burn, Cancelled);
}

#[test]
fn end_software_load_whose_image_no_gateway_has() {
    let mut fleet = VirtualFleet::start();
    let action = CommandAction::SoftwareLoad { image: BlobId::from_bytes(b"lost image").unwrap() };
    let order = CommandOrder { action, not_after: MissionTime(12 * HOUR_MS), ..fleet.create_order(TARGET, BURN_APID) };
    let load = submit_until_accepted(&mut fleet, &order);
    fleet.wait_for_outcome(TARGET, load, Expired);
}

#[test]
fn let_no_cancellation_without_authority_delay_burn_after_restart() {
    for (target, submit_minute) in (1..=4).flat_map(|number| [(NodeId(number), 60), (NodeId(number), 90)]) {
        let [expected_time_ms, time_ms] = [false, true].map(|has_copy| {
            let mut unrelated_operator = PrincipalId(0);
            let mut fleet = VirtualFleet::start_with(create_plan(12, |_| true), |spec| {
                unrelated_operator = spec.add_principal("operator-3".into(), vec![Role::Operator]);
            });
            run_to_time(&mut fleet, submit_minute * MINUTE_MS);
            let order = fleet.create_order(target, BURN_APID);
            let burn = fleet.submit_order(&order);
            let copy = fleet.log_order(&order.create_cancellation([1; 16]), &[unrelated_operator]);
            if has_copy {
                fleet.ground.release_bundle(copy);
            }
            fleet.run_for(MINUTE_MS);
            fleet.start_node(target);
            fleet.run_until(8, |fleet| fleet.count_executions(burn) == 1);
            list_execution_times(&fleet)[0]
        });
        assert!(
            time_ms < expected_time_ms + MINUTE_MS,
            "target {target}, submit_minute {submit_minute}: {time_ms} > {expected_time_ms}"
        );
    }
}

#[test]
fn judge_cancellation_of_overdue_burn_that_no_peer_holds() {
    for (has_authority, expected) in [(false, Executed), (true, Cancelled)] {
        let mut unrelated_operator = PrincipalId(0);
        let mut fleet = VirtualFleet::start_with(create_plan(24, |_| true), |spec| {
            unrelated_operator = spec.add_principal("operator-3".into(), vec![Role::Operator]);
        });
        let order = create_timed_burn(&mut fleet, BETWEEN_PASSES_MS - MINUTE_MS, Some(20 * MINUTE_MS));
        let burn = submit_until_accepted(&mut fleet, &order);
        run_to_time(&mut fleet, 8 * HOUR_MS);
        fleet.stop_node(TARGET);
        for gateway in CENTERS {
            fleet.disks.insert(gateway, Disk::new());
            fleet.start_node(gateway);
        }
        let signer = if has_authority { BOTH_OPERATORS[1] } else { unrelated_operator };
        let copy = fleet.log_order(&order.create_cancellation([1; 16]), &[signer]);
        fleet.ground.release_bundle(copy);
        run_to_time(&mut fleet, BETWEEN_PASSES_MS);
        fleet.start_node(TARGET);
        fleet.wait_for_outcome(TARGET, burn, expected);
    }
}

#[test]
fn repair_either_copy_of_image_at_once_after_start() {
    let mut fleet = VirtualFleet::start();
    let image = fleet.get_gateway(CENTERS[0]).upload_blob(MissionTime::ZERO, BOTH_OPERATORS[0], b"image").unwrap();
    let order = create_timed_burn(&mut fleet, BETWEEN_PASSES_MS + 5 * MINUTE_MS, None);
    let load = fleet.submit_order(&CommandOrder { action: CommandAction::SoftwareLoad { image }, ..order });
    run_to_time(&mut fleet, BETWEEN_PASSES_MS);
    let names = Vec::from_iter(fleet.disks[&TARGET].keys().copied());
    for name in names.into_iter().filter(|name| matches!(name, orbital_relay::RecordName::Blob(_))) {
        fleet.disks.get_mut(&TARGET).unwrap().remove(&name);
        fleet.start_node(TARGET);
        fleet.run_for(1000);
    }
    fleet.wait_for_outcome(TARGET, load, Executed);
}

#[test]
fn load_image_while_clock_is_a_year_ahead() {
    let mut fleet = VirtualFleet::start();
    run_to_time(&mut fleet, 2 * HOUR_MS);
    fleet.set_clock_offset(TARGET, YEAR_MS);
    // The image needs two passes.
    let load = crate::delivery::submit_load(&mut fleet, &vec![7; 600_000]);
    fleet.run_until(12, |fleet| fleet.count_executions(load) == 1);
}

#[test]
fn report_recovery_command_of_wiped_satellite_without_root_quorum() {
    let mut fleet = VirtualFleet::start();
    let rules = vec![RoutineRule { apid: HOUSEKEEPING_APID, offset: 0, pattern: Vec::new() }];
    fleet.apply_governance(vec![GovernanceAction::SetRecoveryRules { rules }]);
    fleet.stop_node(NodeId(1));
    fleet.disks.remove(&TARGET);
    fleet.start_node(TARGET);
    fleet.run_for(HOUR_MS);
    let order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    let command = fleet.submit_order(&order);
    fleet.run_for(3 * HOUR_MS);
    assert_eq!((fleet.count_executions(command), fleet.ground.list_outcomes(TARGET, command)), (1, vec![Executed]));

    fleet.start_node(NodeId(1));
    let is_link_of_command = |entry: &Entry| {
        entry.get_link().is_some() && entry.list_outcomes().iter().any(|found| found.command == command)
    };
    fleet.run_until(24, |fleet| fleet.ground.gateway_entries.iter().any(|(_, entry)| is_link_of_command(entry)));
    assert_eq!(fleet.count_executions(command), 1);
}

/// The gate's inputs equal those after an outage of 5 minutes. See `journal/bug-undetectable-start-faults.md`.
#[test]
#[should_panic(expected = "the burn ran before execute_at")]
fn execute_no_burn_early_after_start_with_plausible_wrong_clock() {
    let mut fleet = VirtualFleet::start();
    let order = create_timed_burn(&mut fleet, BETWEEN_PASSES_MS + 6 * MINUTE_MS, None);
    let burn = submit_until_accepted(&mut fleet, &order);
    run_to_time(&mut fleet, BETWEEN_PASSES_MS);
    fleet.set_clock_offset(TARGET, 5 * MINUTE_MS as i64);
    fleet.start_node(TARGET);
    fleet.run_for(2 * MINUTE_MS);
    assert_eq!(fleet.count_executions(burn), 0, "the burn ran before execute_at");
}

/// A satellite whose counter's own medium is restored is faulty. The gate's inputs equal those after an outage of 61 s. See
/// `journal/bug-undetectable-start-faults.md`.
#[test]
#[should_panic(expected = "the burn ran twice")]
fn never_repeat_burn_after_counter_is_restored_with_disk() {
    let mut fleet = VirtualFleet::start();
    let order = create_timed_burn(&mut fleet, BETWEEN_PASSES_MS, Some(30 * HOUR_MS));
    let burn = fleet.submit_order(&order);
    run_to_time(&mut fleet, BETWEEN_PASSES_MS - MINUTE_MS);
    let (old_disk, old_counter) = (fleet.disks[&TARGET].clone(), fleet.counters[&TARGET]);
    run_to_time(&mut fleet, BETWEEN_PASSES_MS + 1000);
    fleet.disks.insert(TARGET, old_disk);
    fleet.counters.insert(TARGET, old_counter);
    fleet.start_node(TARGET);
    fleet.run_for(2 * HOUR_MS);
    assert!(fleet.count_executions(burn) < 2, "the burn ran twice");
}

#[test]
fn execute_no_burn_late_after_a_freeze_that_stops_the_uptime() {
    let mut fleet = VirtualFleet::start();
    let order = create_timed_burn(&mut fleet, BETWEEN_PASSES_MS + MINUTE_MS, Some(MINUTE_MS));
    let burn = submit_until_accepted(&mut fleet, &order);
    run_to_time(&mut fleet, BETWEEN_PASSES_MS);
    fleet.freeze_uptime(TARGET, 8 * MINUTE_MS);
    fleet.run_for(2 * MINUTE_MS);
    assert_eq!(fleet.count_executions(burn), 0, "the burn ran after its tolerance");
}

#[test]
fn execute_burn_that_fell_due_in_a_pause_within_the_same_pass() {
    let mut fleet = VirtualFleet::start();
    let execute_at_ms = BETWEEN_PASSES_MS - 5 * MINUTE_MS;
    let order = create_timed_burn(&mut fleet, execute_at_ms, Some(5 * MINUTE_MS));
    let burn = submit_until_accepted(&mut fleet, &order);
    run_to_time(&mut fleet, execute_at_ms - 1000);
    fleet.now = fleet.now.add_ms(2000);
    fleet.report_pause(TARGET);
    fleet.run_for(HOUR_MS);
    assert_eq!(fleet.count_executions(burn), 1);
}

#[test]
fn execute_confirmed_burn_after_two_rejoins_from_an_old_disk() {
    let mut fleet = VirtualFleet::start();
    let order = create_timed_burn(&mut fleet, 40 * HOUR_MS, None);
    let confirmed = submit_until_accepted(&mut fleet, &order);
    for incarnation in [1, 2] {
        let old_disk = fleet.disks[&TARGET].clone();
        let burn = fleet.submit_burn(TARGET);
        fleet.stop_node(NodeId(1));
        fleet.wait_for_outcome(TARGET, burn, Executed);
        fleet.disks.insert(TARGET, old_disk);
        [NodeId(1), TARGET].into_iter().for_each(|node| fleet.start_node(node));
        fleet.run_until(12, |fleet| fleet.ground.head.state.get_incarnation(TARGET) == incarnation);
        fleet.submit_order(&order.create_confirmation([1; 16], fleet.get_last_boot(), CommandClass::Hazardous));
        fleet.run_for(2 * HOUR_MS);
    }
    run_to_time(&mut fleet, 41 * HOUR_MS);
    assert_eq!(fleet.count_executions(confirmed), 1, "the second rejoin has voided the burn");
}

#[test]
fn void_earlier_burn_if_only_a_lost_vote_shows_that_the_disk_is_old() {
    let mut fleet = VirtualFleet::start();
    let order = create_timed_burn(&mut fleet, 40 * HOUR_MS, None);
    let earlier_burn = submit_until_accepted(&mut fleet, &order);
    let (old_disk, old_counter) = (fleet.disks[&TARGET].clone(), fleet.counters[&TARGET]);
    let burn = fleet.submit_burn(TARGET);
    fleet.stop_node(NodeId(1));
    fleet.wait_for_outcome(TARGET, burn, Executed);
    fleet.disks.insert(TARGET, old_disk);
    fleet.counters.insert(TARGET, old_counter);
    [TARGET, NodeId(1)].into_iter().for_each(|node| fleet.start_node(node));
    fleet.run_until(24, |fleet| fleet.ground.head.state.get_incarnation(TARGET) >= 1);
    run_to_time(&mut fleet, 41 * HOUR_MS);
    assert_eq!([earlier_burn, burn].map(|command| fleet.count_executions(command)), [0, 1]);
}

#[test]
fn execute_confirmed_and_new_commands_across_the_rejoin_from_an_old_disk() {
    assert_executions_across_rejoin(false);
}

#[test]
fn execute_confirmed_burn_although_its_satellite_restarts_during_the_rejoin() {
    assert_executions_across_rejoin(true);
}

fn assert_executions_across_rejoin(has_second_restart: bool) {
    let mut fleet = VirtualFleet::start();
    let order = create_timed_burn(&mut fleet, 40 * HOUR_MS, None);
    let confirmed = submit_until_accepted(&mut fleet, &order);
    let old_disk = fleet.disks[&TARGET].clone();
    let burn = fleet.submit_burn(TARGET);
    fleet.stop_node(NodeId(1));
    fleet.wait_for_outcome(TARGET, burn, Executed);
    fleet.disks.insert(TARGET, old_disk);
    fleet.start_node(TARGET);
    let boot = fleet.get_last_boot();
    fleet.wait_for_outcome(TARGET, confirmed, Held);
    fleet.submit_order(&order.create_confirmation([1; 16], boot, CommandClass::Hazardous));
    let execute_at = Some(fleet.now.add_ms(2 * HOUR_MS));
    let order = CommandOrder { execute_at, ..fleet.create_order(TARGET, HOUSEKEEPING_APID) };
    let commands = [confirmed, fleet.submit_order(&order), fleet.submit_burn(TARGET), burn];
    fleet.run_for(3 * HOUR_MS);
    if has_second_restart {
        fleet.start_node(TARGET);
    }
    fleet.start_node(NodeId(1));
    fleet.run_until(24, |fleet| fleet.ground.head.state.get_incarnation(TARGET) >= 1);
    run_to_time(&mut fleet, 41 * HOUR_MS);
    assert_eq!(commands.map(|command| fleet.count_executions(command)), [1; 4], "the rejoin has voided a command");
}

/// Starts the target from a disk that lacks a vote. Satellite 1 stays stopped, so the rejoin does not become final.
fn begin_rejoin_from_old_disk(fleet: &mut VirtualFleet, is_counter_restored: bool) {
    let (old_disk, old_counter) = (fleet.disks[&TARGET].clone(), fleet.counters[&TARGET]);
    let burn = fleet.submit_burn(TARGET);
    fleet.stop_node(NodeId(1));
    fleet.wait_for_outcome(TARGET, burn, Executed);
    fleet.disks.insert(TARGET, old_disk);
    if is_counter_restored {
        fleet.counters.insert(TARGET, old_counter);
    }
    fleet.start_node(TARGET);
    fleet.run_for(3 * HOUR_MS);
    assert_eq!(fleet.get_gateway(CENTERS[0]).create_recovery_report().unwrap().rejoins.len(), 1);
}

fn finish_rejoin(fleet: &mut VirtualFleet, incarnation: u32) {
    fleet.start_node(NodeId(1));
    fleet.run_until(24, |fleet| fleet.ground.head.state.get_incarnation(TARGET) >= incarnation);
    fleet.run_for(3 * HOUR_MS);
}

#[test]
fn execute_new_command_after_a_restart_during_the_rejoin_from_an_old_disk() {
    let mut fleet = VirtualFleet::start();
    fleet.run_for(HOUR_MS);
    begin_rejoin_from_old_disk(&mut fleet, false);
    fleet.start_node(TARGET);
    let execute_at = Some(fleet.now.add_ms(2 * HOUR_MS));
    let order = CommandOrder { execute_at, ..fleet.create_order(TARGET, HOUSEKEEPING_APID) };
    let command = fleet.submit_order(&order);
    fleet.run_for(3 * HOUR_MS);
    assert_eq!(fleet.count_executions(command), 1);
}

#[test]
fn execute_no_earlier_burn_after_a_restart_during_the_rejoin_from_a_restored_counter() {
    let mut fleet = VirtualFleet::start();
    let order = create_timed_burn(&mut fleet, 40 * HOUR_MS, None);
    let burn = submit_until_accepted(&mut fleet, &order);
    begin_rejoin_from_old_disk(&mut fleet, true);
    fleet.start_node(TARGET);
    fleet.run_for(3 * HOUR_MS);
    assert_eq!(fleet.ground.list_outcomes(TARGET, burn).last(), Some(&Held));
    finish_rejoin(&mut fleet, 1);
    run_to_time(&mut fleet, 41 * HOUR_MS);
    assert_eq!(fleet.count_executions(burn), 0);
}

#[test]
fn keep_orders_from_before_a_lost_disk_void_after_a_rejoin_from_an_old_disk() {
    let mut fleet = VirtualFleet::start();
    fleet.run_for(HOUR_MS);
    fleet.stop_node(NodeId(1));
    fleet.disks.remove(&TARGET);
    for _ in 0..2 {
        fleet.start_node(TARGET);
        fleet.run_for(1000);
    }
    finish_rejoin(&mut fleet, 1);
    let incarnation = fleet.ground.head.state.get_incarnation(TARGET);
    begin_rejoin_from_old_disk(&mut fleet, false);
    finish_rejoin(&mut fleet, incarnation + 1);
    let is_obsolete = |incarnation| fleet.ground.head.state.is_incarnation_obsolete(TARGET, incarnation);
    assert_eq!([incarnation - 1, incarnation].map(is_obsolete), [true, false]);
}

#[test]
fn cancel_burn_issued_between_two_starts_in_the_rejoin_from_a_restored_counter() {
    let mut fleet = VirtualFleet::start();
    fleet.run_for(HOUR_MS);
    begin_rejoin_from_old_disk(&mut fleet, true);
    fleet.stop_node(TARGET);
    let mut order = fleet.create_order(TARGET, BURN_APID);
    order.extensions.owner = Some(BOTH_OPERATORS[0]);
    let burn = fleet.submit_order(&order);
    for _ in 0..2 {
        fleet.run_for(2 * HOUR_MS);
        fleet.start_node(TARGET);
    }
    fleet.submit_order(&order.create_cancellation([1; 16]));
    fleet.run_for(4 * HOUR_MS);
    assert_eq!(fleet.ground.list_outcomes(TARGET, burn), [Cancelled]);
}

/// The status of such an order has announced its refusal, so its operator may have issued a replacement.
#[test]
fn keep_orders_void_after_restarts_during_the_rejoin_from_a_restored_counter() {
    let mut fleet = VirtualFleet::start();
    fleet.run_for(HOUR_MS);
    begin_rejoin_from_old_disk(&mut fleet, true);
    let void_burn = fleet.submit_burn(TARGET);
    for uptime_ms in [1, 1000, 2 * HOUR_MS] {
        fleet.start_node(TARGET);
        fleet.run_for(uptime_ms);
    }
    finish_rejoin(&mut fleet, 1);
    assert_eq!(fleet.ground.list_outcomes(TARGET, void_burn), [WrongIncarnation]);
    fleet.run_for(12 * HOUR_MS);
    let new_burn = fleet.submit_burn(TARGET);
    fleet.run_for(MINUTE_MS);
    fleet.start_node(TARGET);
    fleet.wait_for_outcome(TARGET, new_burn, Executed);
}

#[test]
fn void_orders_after_a_restored_counter_if_an_earlier_start_from_an_old_disk_is_root_final() {
    let mut fleet = VirtualFleet::start();
    fleet.run_for(HOUR_MS);
    fleet.counters.insert(TARGET, 1000);
    fleet.start_node(TARGET);
    fleet.run_for(2 * HOUR_MS);
    let burn = fleet.submit_burn(TARGET);
    fleet.wait_for_outcome(TARGET, burn, Executed);
    fleet.run_for(6 * HOUR_MS);
    begin_rejoin_from_old_disk(&mut fleet, true);
    finish_rejoin(&mut fleet, 1);
    assert!(fleet.ground.head.state.is_incarnation_obsolete(TARGET, 0));
}

#[test]
fn execute_confirmed_burn_although_its_satellite_restarts_before_it_finds_its_lost_vote() {
    let mut fleet = VirtualFleet::start();
    let order = create_timed_burn(&mut fleet, 40 * HOUR_MS, None);
    let confirmed = submit_until_accepted(&mut fleet, &order);
    let old_disk = fleet.disks[&TARGET].clone();
    let burn = fleet.submit_burn(TARGET);
    fleet.stop_node(NodeId(1));
    fleet.wait_for_outcome(TARGET, burn, Executed);
    run_to_time(&mut fleet, BETWEEN_PASSES_MS);
    fleet.disks.insert(TARGET, old_disk);
    fleet.start_node(TARGET);
    // A pass ends before its first root message.
    let commands = CommandList::Cancelled(Vec::new());
    let briefing = Briefing { time: fleet.now, head_position: (0, 0), commands, open_commands: Vec::new() };
    fleet.send_message(CENTERS[0], TARGET, PassMessage::Briefing(briefing));
    let confirmation = order.create_confirmation([1; 16], fleet.get_last_boot(), CommandClass::Hazardous);
    let confirmation = fleet.log_order(&confirmation, &BOTH_OPERATORS);
    fleet.send_bundle(CENTERS[0], TARGET, &confirmation);
    fleet.run_for(1000);
    fleet.start_node(TARGET);
    finish_rejoin(&mut fleet, 1);
    run_to_time(&mut fleet, 41 * HOUR_MS);
    assert_eq!(fleet.count_executions(confirmed), 1, "the rejoin has voided the confirmed burn");
}
