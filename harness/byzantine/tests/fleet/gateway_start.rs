//! A gateway that starts during a pass releases no command whose cancellation its validators have yet to deliver.

use crate::fleet::*;
use orbital_protocol::{OutcomeKind::*, *};

const TARGET: NodeId = NodeId(3);
const GATEWAY: NodeId = CENTERS[0];
/// Shortly after the start of a pass of `TARGET` over `GATEWAY`.
const START_TIME: MissionTime = MissionTime(9 * HOUR_MS + 490_000);

/// Stops every node, and the validators' confirmations.
fn stop_fleet(fleet: &mut VirtualFleet) {
    (1..=SATELLITE_COUNT).map(NodeId).chain(CENTERS).for_each(|node| fleet.stop_node(node));
    fleet.stopped_ledgers = CENTERS.into();
}

fn release_cancellation(fleet: &mut VirtualFleet, order: &CommandOrder) {
    let bundle = fleet.log_order(&order.create_cancellation([0; 16]), &BOTH_OPERATORS[..1]);
    fleet.ground.release_bundle(bundle);
}

fn create_overdue_order(fleet: &mut VirtualFleet, apid: u16) -> CommandOrder {
    let mut order = fleet.create_order(TARGET, apid);
    order.execute_at = Some(MissionTime(9 * HOUR_MS));
    order.extensions.tolerance_ms = Some(HOUR_MS);
    order
}

/// Leaves only `TARGET` and `GATEWAY` running. Both have just started, and `order` is on board and overdue.
fn restart_with_overdue_command(fleet: &mut VirtualFleet, order: &CommandOrder, has_empty_disk: bool) {
    fleet.wait_for_outcome(TARGET, order.compute_id(), Accepted);
    fleet.run_for(HOUR_MS);
    stop_fleet(fleet);
    if has_empty_disk {
        fleet.disks.remove(&GATEWAY);
    }
    fleet.run_for(START_TIME.get_ms_since(fleet.now));
    [TARGET, GATEWAY].into_iter().for_each(|node| fleet.start_node(node));
}

fn start_with_overdue_burn(has_empty_disk: bool) -> (VirtualFleet, CommandOrder) {
    let mut fleet = VirtualFleet::start();
    let order = create_overdue_order(&mut fleet, BURN_APID);
    fleet.submit_order(&order);
    restart_with_overdue_command(&mut fleet, &order, has_empty_disk);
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
fn start_no_overdue_burn_whose_replacement_the_same_pass_carries() {
    let mut fleet = VirtualFleet::start();
    let original = create_overdue_order(&mut fleet, BURN_APID);
    fleet.submit_order(&original);
    fleet.wait_for_outcome(TARGET, original.compute_id(), Accepted);
    fleet.stop_node(TARGET);
    let mut replacement =
        CommandOrder { execute_at: Some(MissionTime(12 * HOUR_MS)), ..fleet.create_order(TARGET, BURN_APID) };
    let first = GroupMember::from_order(&original);
    replacement.set_group_link(GroupLink {
        first: Some(first),
        revision: 1,
        is_alternative: false,
        rivals: vec![first],
    });
    fleet.submit_order(&replacement);
    fleet.run_for(START_TIME.get_ms_since(fleet.now));
    fleet.start_node(TARGET);
    fleet.run_for(4 * HOUR_MS);
    assert_eq!([original, replacement].map(|order| fleet.count_executions(order.compute_id())), [0, 1]);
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
fn release_overdue_burn_through_satellites_while_the_validators_stay_down() {
    let (mut fleet, order) = start_with_overdue_burn(false);
    fleet.run_for(100_000);
    assert_eq!(fleet.count_executions(order.compute_id()), 0);
    [2, 4].into_iter().for_each(|number| fleet.start_node(NodeId(number)));
    fleet.run_for(HOUR_MS / 2);
    assert_eq!(fleet.count_executions(order.compute_id()), 1);
}

#[test]
fn send_no_command_after_a_start_until_a_quorum_has_repeated_its_cancellations() {
    let mut fleet = VirtualFleet::start();
    (1..=SATELLITE_COUNT).for_each(|number| fleet.stop_node(NodeId(number)));
    let mut order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    order.extensions.owner = Some(BOTH_OPERATORS[0]);
    let command = fleet.submit_order(&order);
    fleet.run_for(START_TIME.0);
    stop_fleet(&mut fleet);
    fleet.start_node(TARGET);
    fleet.start_node(GATEWAY);
    fleet.run_for(150_000);
    release_cancellation(&mut fleet, &order);
    fleet.stopped_ledgers.clear();
    fleet.run_for(2 * HOUR_MS);
    assert_eq!(fleet.ground.list_outcomes(TARGET, command), [Cancelled]);
}

#[test]
fn release_no_overdue_burn_while_a_backlog_of_cancellations_arrives() {
    let (mut fleet, order) = start_with_overdue_burn(true);
    fleet.start_node(CENTERS[1]);
    let mut orders = Vec::from_iter((0..40).map(|_| fleet.create_order(NodeId(1), BURN_APID)));
    orders.push(order.clone());
    let cancellations = orders.iter().map(|order| order.create_cancellation([0; 16]));
    for bundle in Vec::from_iter(cancellations.map(|order| fleet.log_order(&order, &BOTH_OPERATORS[..1]))) {
        fleet.run_for(500);
        fleet.ground.release_bundle(bundle);
    }
    fleet.stopped_ledgers.clear();
    fleet.run_for(2 * HOUR_MS);
    assert_eq!(fleet.count_executions(order.compute_id()), 0);
}

fn log_at_other_center(fleet: &mut VirtualFleet, order: &CommandOrder) -> CommandBundle {
    let signed = fleet.keys.sign_command(order.clone(), &BOTH_OPERATORS[..1]);
    fleet.ground.log_entry(fleet.now, CENTERS[1], Entry::Command(Box::new(signed)))
}

/// The command and its cancellation are of the other center, which answers only after several minutes.
#[test]
fn release_no_overdue_command_of_a_center_that_the_gateway_has_not_reached_since_its_start() {
    for is_other_gateway_running in [false, true] {
        let mut fleet = VirtualFleet::start();
        let order = create_overdue_order(&mut fleet, HOUSEKEEPING_APID);
        let bundle = log_at_other_center(&mut fleet, &order);
        fleet.ground.release_bundle(bundle);
        restart_with_overdue_command(&mut fleet, &order, false);
        let cancellation = log_at_other_center(&mut fleet, &order.create_cancellation([0; 16]));
        fleet.stopped_ledgers.retain(|center| *center != GATEWAY);
        if is_other_gateway_running {
            fleet.start_node(CENTERS[1]);
        }
        fleet.run_for(150_000);
        fleet.ground.release_bundle(cancellation);
        fleet.stopped_ledgers.clear();
        fleet.run_for(2 * HOUR_MS);
        assert_eq!(fleet.ground.list_outcomes(TARGET, order.compute_id()), [Accepted, Cancelled]);
    }
}

/// The gateway releases its own center's burn at once, so the target must report the late cancellation truthfully.
#[test]
fn report_cancellation_as_too_late_if_only_an_unreachable_center_has_logged_it() {
    let (mut fleet, order) = start_with_overdue_burn(false);
    let cancellation = order.create_cancellation([0; 16]);
    let bundle = log_at_other_center(&mut fleet, &cancellation);
    fleet.stopped_ledgers.retain(|center| *center != GATEWAY);
    fleet.run_for(25_000);
    fleet.stopped_ledgers.clear();
    fleet.ground.release_bundle(bundle);
    fleet.run_for(2 * HOUR_MS);
    assert_eq!(fleet.ground.list_outcomes(TARGET, order.compute_id()), [Accepted, Executed]);
    assert_eq!(fleet.ground.list_outcomes(TARGET, cancellation.compute_id()), [CancelledTooLate]);
}

#[test]
fn release_overdue_burn_although_another_center_stays_down() {
    let (mut fleet, order) = start_with_overdue_burn(false);
    fleet.stopped_ledgers.retain(|center| *center != GATEWAY);
    fleet.run_for(60_000);
    assert_eq!(fleet.count_executions(order.compute_id()), 1);
}

#[test]
fn release_overdue_burn_at_once_if_all_centers_start_together() {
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

/// The gateway holds a command, and the target an overdue burn. No validator's message is read until `stopped_ledgers` is cleared.
fn resume_paused_gateway(is_pause_reported: bool) -> (VirtualFleet, [CommandOrder; 2]) {
    let (mut fleet, burn) = start_with_overdue_burn(false);
    fleet.stop_node(TARGET);
    fleet.stopped_ledgers.clear();
    let routine = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    fleet.submit_order(&routine);
    fleet.run_for(40_000);
    fleet.stopped_ledgers = CENTERS.into();
    if is_pause_reported {
        fleet.report_gateway_pause(GATEWAY);
    }
    fleet.start_node(TARGET);
    (fleet, [burn, routine])
}

#[test]
fn send_and_release_no_command_after_a_pause_before_the_unread_cancellations() {
    for (is_pause_reported, expected_count, expected_kind) in [(true, 0, Executed), (false, 1, CancelledTooLate)] {
        let (mut fleet, orders) = resume_paused_gateway(is_pause_reported);
        fleet.run_for(29_000);
        orders.iter().for_each(|order| release_cancellation(&mut fleet, order));
        fleet.stopped_ledgers.clear();
        fleet.run_for(2 * HOUR_MS);
        for order in orders {
            assert_eq!(
                fleet.count_executions(order.compute_id()),
                expected_count,
                "is_pause_reported {is_pause_reported}"
            );
            let cancellation = order.create_cancellation([0; 16]).compute_id();
            let outcomes = fleet.ground.list_outcomes(TARGET, cancellation);
            assert_eq!(outcomes.last(), Some(&expected_kind));
            assert!(is_pause_reported || outcomes == [CancelledTooLate], "{outcomes:?}");
        }
    }
}

#[test]
fn send_commands_after_a_pause_once_all_centers_have_confirmed_or_timed_out() {
    for (stopped_ledgers, duration_ms) in [(Vec::new(), 15_000), (vec![CENTERS[1]], 45_000)] {
        let (mut fleet, orders) = resume_paused_gateway(true);
        fleet.stopped_ledgers = stopped_ledgers;
        fleet.run_for(duration_ms);
        assert_eq!(orders.map(|order| fleet.count_executions(order.compute_id())), [1, 1]);
    }
}

/// The backlog of the other center has a command and its cancellation. A lagging validator sends the command alone.
#[test]
fn send_no_command_of_a_backlog_before_its_cancellation_when_the_wan_returns() {
    let (mut fleet, _) = start_with_overdue_burn(false);
    fleet.stopped_ledgers.retain(|center| *center != GATEWAY);
    fleet.run_for(40_000);
    let order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    let command = log_at_other_center(&mut fleet, &order);
    let cancellation = log_at_other_center(&mut fleet, &order.create_cancellation([0; 16]));
    fleet.run_for(40_000);
    fleet.start_node(CENTERS[1]);
    fleet.ground.release_bundle(command);
    fleet.run_for(900);
    fleet.ground.release_bundle(cancellation);
    fleet.stopped_ledgers.clear();
    fleet.run_for(2 * HOUR_MS);
    assert_eq!(fleet.ground.list_outcomes(TARGET, order.compute_id()), [Cancelled]);
}
