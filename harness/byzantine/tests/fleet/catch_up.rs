//! Nodes whose registry is too old to know the key of any peer, and peers whose key no registry knows.

use crate::fleet::*;
use orbital_fixtures::create_stand_in_signer;
use orbital_link::Event;
use orbital_protocol::{OutcomeKind::*, *};
use orbital_relay::{NodeEvent, NodeSetup, PassMessage, Radio, Records, Relay, StoredState};
use std::sync::Arc;

const TARGET: NodeId = NodeId(3);

fn list_nodes() -> Vec<NodeId> {
    (1..=SATELLITE_COUNT).map(NodeId).chain(CENTERS).collect()
}

fn create_next_signer(node: NodeId) -> Arc<dyn Signer> {
    create_stand_in_signer([node.0 as u8; 32])
}

/// Rotates the keys of `nodes`, and discards the old ones as soon as the ground sees the change.
fn rotate_keys(fleet: &mut VirtualFleet, nodes: &[NodeId]) {
    let mut actions = Vec::new();
    for &node in nodes {
        let keys = create_next_signer(node).get_node_keys();
        actions.push(match node.is_center() {
            true => GovernanceAction::SetGateway { center: node, keys },
            false => GovernanceAction::SetSatellite { id: node, keys },
        });
        fleet.next_signers.insert(node, create_next_signer(node));
        fleet.start_node(node);
    }
    fleet.apply_governance(actions);
    for &node in nodes {
        fleet.current_signers.extend(fleet.next_signers.remove_entry(&node));
        fleet.start_node(node);
    }
}

fn wipe_node(fleet: &mut VirtualFleet, node: NodeId) {
    fleet.disks.remove(&node);
    fleet.events.clear();
    fleet.start_node(node);
}

fn has_new_head(fleet: &VirtualFleet, node: NodeId) -> bool {
    fleet.events.iter().any(|(source, event)| *source == node && matches!(event, NodeEvent::Head { .. }))
}

#[track_caller]
fn execute_burn(fleet: &mut VirtualFleet) {
    fleet.run_for(HOUR_MS);
    let burn = fleet.submit_burn(TARGET);
    fleet.wait_for_outcome(TARGET, burn, Executed);
}

#[test]
fn catch_up_from_empty_disks_after_every_key_is_replaced() {
    let mut fleet = VirtualFleet::start_with(create_plan(120, |_| true), |spec| spec.parameters.has_wan = false);
    rotate_keys(&mut fleet, &list_nodes());
    execute_burn(&mut fleet);
    // Peers in the middle of another rotation announce two unknown keys.
    for node in list_nodes() {
        fleet.next_signers.insert(node, create_stand_in_signer([!node.0 as u8; 32]));
        fleet.start_node(node);
    }
    wipe_node(&mut fleet, CENTERS[0]);
    wipe_node(&mut fleet, TARGET);
    fleet.run_until(1, |fleet| has_new_head(fleet, TARGET) && has_new_head(fleet, CENTERS[0]));
    fleet.run_until(12, |fleet| fleet.ground.head.state.get_incarnation(TARGET) == 1);
    execute_burn(&mut fleet);
}

#[test]
fn keep_finalizing_after_gateways_discard_their_old_keys_at_once() {
    let plan = create_plan(120, |contact| contact.sender.is_center() || contact.receiver.is_center());
    let mut fleet = VirtualFleet::start_with(plan, |_| {});
    rotate_keys(&mut fleet, &CENTERS);
    fleet.run_for(60_000);
    let order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    let command = fleet.submit_order(&order);
    // The pass that brings the head also carries the command. Passes are at most 40 minutes apart.
    fleet.run_for(44 * 60_000);
    assert_eq!(fleet.count_executions(command), 1);
    execute_burn(&mut fleet);
}

#[test]
fn catch_up_without_transmitter_and_with_wrong_clock() {
    let mut fleet = VirtualFleet::start_with(create_plan(120, |contact| contact.sender != TARGET), |_| {});
    fleet.stop_node(TARGET);
    rotate_keys(&mut fleet, &Vec::from_iter(list_nodes().into_iter().filter(|node| *node != TARGET)));
    fleet.set_clock_offset(TARGET, 365 * 24 * HOUR_MS as i64);
    wipe_node(&mut fleet, TARGET);
    fleet.run_until(1, |fleet| has_new_head(fleet, TARGET));
}

#[test]
fn send_only_a_head_request_to_the_holder_of_a_replaced_key() {
    let mut fleet = VirtualFleet::start();
    rotate_keys(&mut fleet, &[TARGET]);
    fleet.stop_node(TARGET);
    let order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    fleet.submit_order(&order);
    fleet.run_for(60_000);
    let create_setup = |node, signer| {
        let genesis = Arc::new(fleet.keys.genesis.clone());
        let scheme = fleet.keys.context.scheme.clone();
        NodeSetup::new(node, genesis, scheme, signer, Arc::new(create_plan(120, |_| true)), [node.0 as u8; 32])
    };
    let gateway_setup = create_setup(CENTERS[0], fleet.keys.create_signer(KeyOwner::Gateway(CENTERS[0])));
    let collect_messages = |signer| {
        let mut records = Records::from(&fleet.disks[&CENTERS[0]]);
        let votes: StoredState = records.take_record(orbital_relay::RecordName::Votes).unwrap();
        let mut gateway = Relay::new(fleet.now, gateway_setup.clone(), votes, &mut records);
        let mut radio = Radio::new(&create_setup(TARGET, signer), fleet.keys.genesis.registry.clone());
        let messages = run_pass(fleet.now, &mut gateway, &mut radio);
        (messages, PassMessage::Root(gateway.get_replica().create_head_request()).encode_message())
    };

    let (messages, head_request) = collect_messages(fleet.keys.create_signer(KeyOwner::Satellite(TARGET)));
    assert_eq!(messages, [head_request]);

    let (messages, _) = collect_messages(create_next_signer(TARGET));
    assert!(messages.iter().any(|bytes| matches!(PassMessage::decode_message(bytes), Ok(PassMessage::Courier(_)))));
}

/// Returns what `radio` can decrypt in a pass of two minutes.
fn run_pass(start: MissionTime, gateway: &mut Relay, radio: &mut Radio) -> Vec<Vec<u8>> {
    gateway.get_radio_mut().handle_carrier(TARGET, Some(2000));
    radio.handle_carrier(CENTERS[0], Some(2000));
    let mut messages = Vec::new();
    for now in (0..1200).map(|step| start.add_ms(100 * step)) {
        gateway.process_input(now);
        for transmit in gateway.poll_transmits(now) {
            radio.handle_datagram(now, CENTERS[0], &transmit.datagram);
        }
        radio.handle_timeout(now);
        for transmit in radio.poll_transmits(now, |_| None) {
            gateway.get_radio_mut().handle_datagram(now, TARGET, &transmit.datagram);
        }
        while let Some(event) = radio.poll_event() {
            if let Event::Message { bytes, .. } = event {
                messages.push(bytes);
            }
        }
    }
    messages
}
