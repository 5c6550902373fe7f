//! A gateway that starts during a pass releases no command whose cancellation its validators have yet to deliver.

use crate::fleet::*;
use orbital_protocol::{OutcomeKind::*, *};

const TARGET: NodeId = NodeId(3);
const GATEWAY: NodeId = CENTERS[0];
/// Shortly after the start of a pass of `TARGET` over `GATEWAY`.
const START_TIME: MissionTime = MissionTime(9 * HOUR_MS + 490_000);

/// Stops every node, and the validators' messages.
fn stop_fleet(fleet: &mut VirtualFleet) {
    (1..=SATELLITE_COUNT).map(NodeId).chain(CENTERS).for_each(|node| fleet.stop_node(node));
    fleet.ground.messages.clear();
    fleet.stopped_ledgers = CENTERS.into();
}

fn release_cancellation(fleet: &mut VirtualFleet, order: &CommandOrder) {
    let bundle = fleet.log_order(&order.create_cancellation([0; 16]), &BOTH_OPERATORS[..1]);
    fleet.ground.release_bundle(bundle);
}

/// Returns a fleet in which only `TARGET` and `GATEWAY` run. Both have just started, and the returned burn is overdue.
fn start_with_overdue_burn(has_empty_disk: bool) -> (VirtualFleet, CommandOrder) {
    let mut fleet = VirtualFleet::start();
    let mut order = fleet.create_order(TARGET, BURN_APID);
    order.execute_at = Some(MissionTime(9 * HOUR_MS));
    order.extensions.tolerance_ms = Some(HOUR_MS);
    let burn = fleet.submit_order(&order);
    fleet.wait_for_outcome(TARGET, burn, Accepted);
    fleet.run_for(HOUR_MS);
    stop_fleet(&mut fleet);
    if has_empty_disk {
        fleet.disks.remove(&GATEWAY);
    }
    fleet.run_for(START_TIME.get_ms_since(fleet.now));
    [TARGET, GATEWAY].into_iter().for_each(|node| fleet.start_node(node));
    (fleet, order)
}

fn assert_overdue_burn_is_cancelled(has_empty_disk: bool, validator_delay_ms: u64) {
    let (mut fleet, order) = start_with_overdue_burn(has_empty_disk);
    fleet.run_for(validator_delay_ms);
    release_cancellation(&mut fleet, &order);
    fleet.stopped_ledgers.clear();
    fleet.run_for(2 * HOUR_MS);
    assert_eq!(fleet.count_executions(order.compute_id()), 0);
    assert!(fleet.ground.list_outcomes(TARGET, order.compute_id()).contains(&Cancelled));
}

#[test]
fn release_no_overdue_burn_from_an_old_gateway_disk_before_the_validators_answer() {
    assert_overdue_burn_is_cancelled(false, 25_000);
}

#[test]
fn release_no_overdue_burn_from_an_empty_gateway_disk_while_the_validators_are_down() {
    assert_overdue_burn_is_cancelled(true, 150_000);
}

#[test]
fn release_overdue_burn_in_the_pass_in_which_the_validators_return() {
    let (mut fleet, order) = start_with_overdue_burn(true);
    fleet.run_for(100_000);
    fleet.stopped_ledgers.clear();
    fleet.run_for(60_000);
    assert_eq!(fleet.count_executions(order.compute_id()), 1);
}

#[test]
fn release_stored_overdue_burn_although_the_validators_stay_down() {
    let (mut fleet, order) = start_with_overdue_burn(false);
    fleet.run_for(100_000);
    assert_eq!(fleet.count_executions(order.compute_id()), 1);
}

#[test]
fn withhold_stored_command_although_loading_the_store_outlasts_the_wait() {
    let mut fleet = VirtualFleet::start();
    (1..=SATELLITE_COUNT).for_each(|number| fleet.stop_node(NodeId(number)));
    let order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    let command = fleet.submit_order(&order);
    fleet.run_for(START_TIME.0);
    stop_fleet(&mut fleet);
    fleet.start_node(TARGET);
    // The driver reads the clock a minute before the first poll.
    fleet.set_clock_offset(GATEWAY, -60_000);
    fleet.start_node(GATEWAY);
    fleet.set_clock_offset(GATEWAY, 0);
    fleet.run_for(25_000);
    release_cancellation(&mut fleet, &order);
    fleet.stopped_ledgers.clear();
    fleet.run_for(2 * HOUR_MS);
    assert_eq!(fleet.ground.list_outcomes(TARGET, command), [Cancelled]);
}

#[test]
fn release_no_overdue_burn_while_a_backlog_of_cancellations_arrives() {
    let (mut fleet, order) = start_with_overdue_burn(true);
    fleet.stopped_ledgers.clear();
    fleet.start_node(CENTERS[1]);
    let mut orders = Vec::from_iter((0..40).map(|_| fleet.create_order(NodeId(1), BURN_APID)));
    orders.push(order.clone());
    let cancellations = orders.iter().map(|order| order.create_cancellation([0; 16]));
    for bundle in Vec::from_iter(cancellations.map(|order| fleet.log_order(&order, &BOTH_OPERATORS[..1]))) {
        fleet.run_for(500);
        fleet.ground.release_bundle(bundle);
    }
    fleet.run_for(2 * HOUR_MS);
    assert_eq!(fleet.count_executions(order.compute_id()), 0);
}

fn log_cancellation_at_other_center(fleet: &mut VirtualFleet, order: &CommandOrder) -> CommandBundle {
    let signed = fleet.keys.sign_command(order.create_cancellation([0; 16]), &BOTH_OPERATORS[..1]);
    fleet.ground.log_entry(fleet.now, CENTERS[1], Entry::Command(Box::new(signed)))
}

/// The validators of the other center answer after 25 s. Its gateway starts then, unless `is_gateway_early`.
fn assert_other_center_cancels_overdue_burn(is_gateway_early: bool) {
    let (mut fleet, order) = start_with_overdue_burn(false);
    let cancellation = log_cancellation_at_other_center(&mut fleet, &order);
    fleet.stopped_ledgers.retain(|center| *center != GATEWAY);
    if is_gateway_early {
        fleet.start_node(CENTERS[1]);
    }
    fleet.run_for(25_000);
    fleet.stopped_ledgers.clear();
    if !is_gateway_early {
        fleet.start_node(CENTERS[1]);
    }
    fleet.ground.release_bundle(cancellation);
    fleet.run_for(2 * HOUR_MS);
    assert_eq!(fleet.count_executions(order.compute_id()), 0, "the cancelled burn has run");
}

#[test]
fn release_no_overdue_burn_before_another_center_connects_within_the_timeout() {
    assert_other_center_cancels_overdue_burn(false);
}

#[test]
fn release_no_overdue_burn_while_the_gateway_of_another_center_awaits_its_validators() {
    assert_other_center_cancels_overdue_burn(true);
}

#[test]
fn release_stored_overdue_burn_although_another_center_stays_down() {
    let (mut fleet, order) = start_with_overdue_burn(false);
    fleet.stopped_ledgers.retain(|center| *center != GATEWAY);
    fleet.run_for(60_000);
    assert_eq!(fleet.count_executions(order.compute_id()), 1);
}

#[test]
fn release_overdue_burn_before_the_timeout_if_all_centers_start_together() {
    let (mut fleet, order) = start_with_overdue_burn(false);
    fleet.start_node(CENTERS[1]);
    fleet.run_for(3000);
    fleet.stopped_ledgers.clear();
    fleet.run_for(12_000);
    assert_eq!(fleet.count_executions(order.compute_id()), 1);
}

#[test]
fn send_cancellation_while_waiting_for_another_center() {
    let (mut fleet, order) = start_with_overdue_burn(false);
    release_cancellation(&mut fleet, &order);
    fleet.stopped_ledgers.retain(|center| *center != GATEWAY);
    fleet.run_for(25_000);
    assert!(fleet.ground.list_outcomes(TARGET, order.compute_id()).contains(&Cancelled));
}

#[test]
fn send_and_release_no_command_after_a_pause_before_the_unread_cancellations() {
    for (is_pause_reported, expected_count) in [(true, 0), (false, 1)] {
        let (mut fleet, burn) = start_with_overdue_burn(false);
        fleet.stop_node(TARGET);
        fleet.stopped_ledgers.clear();
        let routine = fleet.create_order(TARGET, HOUSEKEEPING_APID);
        fleet.submit_order(&routine);
        fleet.run_for(40_000);
        if is_pause_reported {
            fleet.get_gateway(GATEWAY).handle_pause();
        }
        fleet.start_node(TARGET);
        fleet.run_for(29_000);
        let orders = [burn, routine];
        orders.iter().for_each(|order| release_cancellation(&mut fleet, order));
        fleet.run_for(2 * HOUR_MS);
        let counts = orders.map(|order| fleet.count_executions(order.compute_id()));
        assert_eq!(counts, [expected_count; 2], "is_pause_reported {is_pause_reported}");
    }
}

/// See journal/bug-paused-gateway-sends-cancelled-burn.md.
#[test]
#[should_panic(expected = "the cancelled command has run")]
fn send_no_command_of_a_backlog_before_its_cancellation_when_the_wan_returns() {
    let (mut fleet, _) = start_with_overdue_burn(false);
    fleet.stopped_ledgers.clear();
    fleet.run_for(40_000);
    let order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    let command = fleet.log_order(&order, &BOTH_OPERATORS[..1]);
    let cancellation = log_cancellation_at_other_center(&mut fleet, &order);
    fleet.run_for(40_000);
    fleet.start_node(CENTERS[1]);
    fleet.ground.release_bundle(command);
    fleet.run_for(900);
    fleet.ground.release_bundle(cancellation);
    fleet.run_for(2 * HOUR_MS);
    assert_eq!(fleet.count_executions(order.compute_id()), 0, "the cancelled command has run");
}
