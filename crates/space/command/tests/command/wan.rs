//! What the gateways of a large fleet send each other.

use crate::cancellation_delivery::create_filled_courier;
use crate::{ledger::*, satellite::*};
use orbital_command::courier::*;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;

const START: MissionTime = MissionTime::ZERO;
const PEERS: [NodeId; 2] = [NodeId(1003), NodeId(1004)];
const VALIDATOR: Source = Source::Validator(TestFleet::LOG, ValidatorId(1));

fn send_empty_inventory(gateway: &mut Courier, peer: NodeId) {
    gateway.handle_message(START, peer, CourierMessage::Inventory { tags: Vec::new(), is_starting: false }, true);
}

fn list_messages(gateway: &mut Courier, now: MissionTime, peer: NodeId) -> Vec<CourierMessage> {
    std::iter::from_fn(|| gateway.poll_message(now, peer, Urgency::Normal)).collect()
}

fn count_bundle_messages(gateway: &mut Courier, peer: NodeId) -> usize {
    let messages = list_messages(gateway, START, peer);
    messages.iter().filter(|message| matches!(message, CourierMessage::Bundles { .. })).count()
}

fn connect_gateway(satellite_count: u16, node: NodeId) -> (Ledger, Courier) {
    let ledger = Ledger::from_spec(&FleetSpec::new(satellite_count, 4));
    let mut gateway = create_filled_courier(&ledger, node, &[]);
    for peer in PEERS {
        gateway.open_session(START, peer, SessionKind::Wan);
        send_empty_inventory(&mut gateway, peer);
        list_messages(&mut gateway, START, peer);
    }
    (ledger, gateway)
}

#[test]
fn echo_a_command_of_another_center_only_after_an_inventory_without_it() {
    for (satellite_count, node, expected_count) in [(64, OTHER_GATEWAY, 1), (65, GATEWAY, 1), (65, OTHER_GATEWAY, 0)] {
        let (mut ledger, mut gateway) = connect_gateway(satellite_count, node);
        gateway.insert_bundle(START, VALIDATOR, ledger.log_order(&create_routine(0), &BOTH_OPERATORS)).unwrap();
        assert_eq!(count_bundle_messages(&mut gateway, PEERS[0]), expected_count, "{satellite_count}, {node}");
        send_empty_inventory(&mut gateway, PEERS[0]);
        assert_eq!(count_bundle_messages(&mut gateway, PEERS[0]), 1);
    }
}

#[test]
fn echo_every_cancellation() {
    let (mut ledger, mut gateway) = connect_gateway(65, OTHER_GATEWAY);
    gateway.insert_bundle(START, VALIDATOR, ledger.log_cancellation(&[create_routine(0)], &BOTH_OPERATORS)).unwrap();
    assert_eq!(PEERS.map(|peer| count_bundle_messages(&mut gateway, peer)), [1, 1]);
}

#[test]
fn send_an_inventory_to_each_gateway_in_turn() {
    let (_, mut gateway) = connect_gateway(65, OTHER_GATEWAY);
    for expected in [[true, false], [false, true], [true, false]] {
        let now = gateway.get_deadline();
        gateway.handle_timeout(now);
        let is_inventory = |message: &CourierMessage| matches!(message, CourierMessage::Inventory { .. });
        assert_eq!(PEERS.map(|peer| list_messages(&mut gateway, now, peer).iter().any(is_inventory)), expected);
    }
}
