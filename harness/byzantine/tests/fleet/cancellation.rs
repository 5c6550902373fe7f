//! A command that is on board does not start once its cancellation has reached the satellite.

use crate::{fleet::*, ground::Ground};
use orbital_fixtures::TestFleet;
use orbital_protocol::{OutcomeKind::*, *};
use orbital_relay::NodeEvent;

const TARGET: NodeId = NodeId(3);
const OWNER: PrincipalId = BOTH_OPERATORS[0];
const THIRD_OPERATOR: PrincipalId = PrincipalId(900);

fn schedule_burn(fleet: &mut VirtualFleet, hour_count: u64) -> CommandOrder {
    let execute_at = Some(fleet.now.add_ms(hour_count * HOUR_MS));
    let order = CommandOrder { execute_at, ..fleet.create_order(TARGET, BURN_APID) };
    let burn = fleet.submit_order(&order);
    fleet.wait_for_outcome(TARGET, burn, Accepted);
    order
}

fn submit_cancellation(fleet: &mut VirtualFleet, order: &CommandOrder, signer: PrincipalId) {
    let bundle = fleet.log_order(&order.create_cancellation([0; 16]), &[signer]);
    fleet.ground.release_bundle(bundle);
}

#[test]
fn cancel_burn_for_signer_of_its_second_copy() {
    let mut fleet = VirtualFleet::start();
    let key = fleet.keys.create_signer(KeyOwner::Principal(THIRD_OPERATOR)).get_ed25519_key();
    let principal = Principal { name: "operator-3".into(), key, roles: vec![Role::Operator, Role::Approver] };
    fleet.apply_governance(vec![GovernanceAction::SetPrincipal { id: THIRD_OPERATOR, principal }]);
    let order = schedule_burn(&mut fleet, 20);
    fleet.log_order(&order, &[OWNER, THIRD_OPERATOR]);
    submit_cancellation(&mut fleet, &order, THIRD_OPERATOR);
    fleet.run_for(22 * HOUR_MS);
    assert_eq!(fleet.ground.list_outcomes(TARGET, order.compute_id()), [Accepted, Cancelled]);
}

/// The satellite is given the cancellation directly, since the gateways of this fleet could not verify it either.
#[test]
fn start_no_command_whose_cancellation_needs_a_newer_root_head() {
    let mut fleet = VirtualFleet::start();
    let order = schedule_burn(&mut fleet, 8);
    let entry = Entry::Command(Box::new(fleet.keys.sign_command(order.create_cancellation([0; 16]), &[OWNER])));
    let mut bundle = Ground::new(&fleet.keys).log_entry(fleet.now, CENTERS[0], entry);
    let checkpoint = Checkpoint { log: LogId { epoch: 1, ..TestFleet::LOG }, ..*bundle.get_checkpoint() };
    let CommandFinality::GroundFinal(receipt) = &mut bundle.finality else { unreachable!() };
    receipt.checkpoint = checkpoint;
    fleet.send_bundle(CENTERS[0], TARGET, &bundle);
    fleet.run_for(10 * HOUR_MS);
    assert_eq!(fleet.ground.list_outcomes(TARGET, order.compute_id()), [Accepted, Missed]);
}

#[test]
fn keep_cancellation_across_restart_of_gateway_without_validators() {
    let mut fleet = VirtualFleet::start();
    (1..=SATELLITE_COUNT).for_each(|number| fleet.stop_node(NodeId(number)));
    let mut order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    order.extensions.owner = Some(OWNER);
    let command = fleet.submit_order(&order);
    fleet.run_for(HOUR_MS + 1000);
    submit_cancellation(&mut fleet, &order, OWNER);
    fleet.run_for(1000);
    fleet.ground.messages.clear();
    CENTERS.into_iter().for_each(|center| fleet.stop_node(center));
    CENTERS.into_iter().chain([TARGET]).for_each(|node| fleet.start_node(node));
    fleet.run_for(3 * HOUR_MS);
    assert_eq!(fleet.ground.list_outcomes(TARGET, command), [Cancelled]);
}

#[test]
fn cancel_burn_although_unproven_outcomes_of_its_operator_fill_the_chain() {
    let mut fleet = VirtualFleet::start();
    let order = schedule_burn(&mut fleet, 8);
    CENTERS.into_iter().chain([1, 2, 4].map(NodeId)).for_each(|node| fleet.stop_node(node));
    let mut unseen_orders = Vec::from_iter((0..1500).map(|_| fleet.create_order(TARGET, BURN_APID)));
    unseen_orders.iter_mut().for_each(|order| order.extensions.owner = Some(OWNER));
    for orders in unseen_orders.chunks(100).chain([std::slice::from_ref(&order)]) {
        for order in orders {
            let bundle = fleet.log_order(&order.create_cancellation([0; 16]), &[OWNER]);
            fleet.send_bundle(CENTERS[0], TARGET, &bundle);
        }
        fleet.run_for(1000);
    }
    let is_cancelled = |order: &CommandOrder| {
        let expected = (order.compute_id(), Cancelled);
        let mut events = fleet.events.iter();
        events.any(
            |(_, event)| matches!(event, NodeEvent::Outcome(outcome) if (outcome.command, outcome.kind) == expected),
        )
    };
    assert_eq!([unseen_orders.last().unwrap(), &order].map(is_cancelled), [false, true]);
}

fn create_key_change(fleet: &VirtualFleet, key_owner: PrincipalId) -> GovernanceAction {
    let key = fleet.keys.create_signer(KeyOwner::Principal(key_owner)).get_ed25519_key();
    let principal = Principal { name: "operator-3".into(), key, roles: vec![Role::Operator] };
    GovernanceAction::SetPrincipal { id: THIRD_OPERATOR, principal }
}

/// The key is not in genesis, so each node needs its stored record after the restart.
#[test]
fn deliver_cancellation_after_key_rotation_and_restart_of_every_node() {
    let mut fleet = VirtualFleet::start();
    fleet.apply_governance(vec![create_key_change(&fleet, THIRD_OPERATOR)]);
    let order = schedule_burn(&mut fleet, 20);
    let bundle = fleet.log_order(&order.create_cancellation([0; 16]), &[THIRD_OPERATOR]);
    let routine = CommandOrder { execute_at: order.execute_at, ..fleet.create_order(TARGET, HOUSEKEEPING_APID) };
    let command = fleet.submit_order(&routine);
    fleet.wait_for_outcome(TARGET, command, Accepted);
    let routine_bundle = fleet.log_order(&routine.create_cancellation([0; 16]), &[THIRD_OPERATOR]);
    fleet.apply_governance(vec![create_key_change(&fleet, PrincipalId(500))]);
    fleet.run_for(2 * HOUR_MS);
    CENTERS.into_iter().chain([TARGET]).for_each(|node| fleet.start_node(node));
    [bundle, routine_bundle].into_iter().for_each(|bundle| fleet.ground.release_bundle(bundle));
    fleet.run_for(22 * HOUR_MS);
    assert_eq!(fleet.ground.list_outcomes(TARGET, command), [Accepted, Cancelled]);
    // A replaced key has no more authority than its principal.
    assert_eq!(fleet.ground.list_outcomes(TARGET, order.compute_id()), [Accepted, Executed]);
}

#[test]
fn apply_cancellation_whose_key_was_registered_and_replaced_while_its_target_was_off() {
    let mut fleet = VirtualFleet::start();
    let execute_at = Some(MissionTime(20 * HOUR_MS));
    let order = CommandOrder { execute_at, ..fleet.create_order(TARGET, HOUSEKEEPING_APID) };
    let command = fleet.submit_order(&order);
    fleet.wait_for_outcome(TARGET, command, Accepted);
    fleet.stop_node(TARGET);
    fleet.apply_governance(vec![create_key_change(&fleet, THIRD_OPERATOR)]);
    submit_cancellation(&mut fleet, &order, THIRD_OPERATOR);
    fleet.apply_governance(vec![create_key_change(&fleet, PrincipalId(500))]);
    fleet.run_for(2 * HOUR_MS);
    fleet.start_node(TARGET);
    fleet.run_for(22 * HOUR_MS);
    let outcomes = fleet.ground.list_outcomes(TARGET, command);
    assert_eq!(outcomes, [Accepted, Cancelled], "the cancelled command has the outcomes {outcomes:?}");
}

#[test]
fn admit_commands_although_entries_of_one_operator_name_thousands_of_unseen_commands() {
    let mut fleet = VirtualFleet::start();
    let create_order = |fleet: &mut VirtualFleet| {
        let mut order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
        order.execute_at = Some(fleet.now.add_ms(20 * HOUR_MS));
        order.extensions.owner = Some(OWNER);
        order
    };
    CENTERS.into_iter().chain([1, 2, 4].map(NodeId)).for_each(|node| fleet.stop_node(node));
    let send_order = |fleet: &mut VirtualFleet, order: &CommandOrder, signer: PrincipalId| {
        let bundle = fleet.log_order(order, &[signer]);
        fleet.send_bundle(CENTERS[0], TARGET, &bundle);
    };
    let waiting_orders = Vec::from_iter((0..80).map(|_| create_order(&mut fleet)));
    waiting_orders.iter().for_each(|order| send_order(&mut fleet, order, OWNER));
    fleet.run_for(1000);
    for waiting in &waiting_orders {
        let unseen = Vec::from_iter((0..89).map(|_| create_order(&mut fleet)));
        let targets = unseen.iter().chain([waiting]).map(CancellationTarget::from_order).collect();
        send_order(&mut fleet, &CommandOrder::create_cancellations([0; 16], TARGET, targets)[0], OWNER);
        fleet.run_for(1000);
    }
    let other_order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    send_order(&mut fleet, &other_order, BOTH_OPERATORS[1]);
    fleet.run_for(1000);
    assert_eq!(fleet.count_executions(other_order.compute_id()), 1);
    let is_cancelled = |order: &CommandOrder| {
        let expected = (order.compute_id(), Cancelled);
        fleet.events.iter().any(
            |event| matches!(event, (.., NodeEvent::Outcome(outcome)) if (outcome.command, outcome.kind) == expected),
        )
    };
    assert!(waiting_orders.iter().all(is_cancelled));
}
