//! No message grows with a satellite's number, and one that exceeds a pass resumes in the next.

use crate::{HOUR_MS, forge::*, network::*};
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::*;
use orbital_root::*;
use std::sync::Arc;

const GATEWAYS: [NodeId; 2] = [NodeId(1001), NodeId(1002)];
const HIGH_NUMBER: u16 = 60_001;

/// Returns a gateway whose final head has satellite [`HIGH_NUMBER`] in place of satellite 4.
fn start_with_high_number(forge: &Forge, gateway: NodeId) -> Replica {
    let head = forge.fleet.finalize_block(&forge.genesis.create_snapshot(), |state| {
        let mut registry = (*state.registry).clone();
        let mut committee = (*registry.committee).clone();
        let keys = forge.create_signer(NodeId(HIGH_NUMBER)).get_node_keys();
        committee.members[3] = Satellite { id: NodeId(HIGH_NUMBER), keys };
        registry.committee = Hashed::new(committee);
        state.registry = Hashed::new(registry);
    });
    let mut replica = forge.start_node(gateway, StoredState::Provisioned);
    replica.handle_unauthenticated_message(MissionTime::ZERO, &Message::Jump(Arc::new(head.create_update(None))));
    assert_eq!(replica.get_final_height(), 1);
    replica
}

/// Returns the summary of `receiver`, and the number of complaints that `sender` answers it with.
fn exchange_summary(now: MissionTime, sender: &mut Replica, receiver: &mut Replica) -> (Message, usize) {
    receiver.open_session(now, GATEWAYS[0], SessionKind::Pass);
    let summary = receiver.poll_message(now, GATEWAYS[0]).unwrap();
    sender.open_session(now, GATEWAYS[1], SessionKind::Pass);
    sender.handle_message(now, GATEWAYS[1], codec::decode(&codec::encode(&summary)).unwrap());
    let messages = std::iter::from_fn(|| sender.poll_message(now, GATEWAYS[1]));
    (summary, messages.filter(|message| matches!(message, Message::Complaints(_))).count())
}

#[test]
fn keep_summaries_small_and_expire_the_complaints_of_a_satellite_with_a_high_number() {
    for (format, expected_repetition_count) in [(FleetFormat::V4, 24), (FleetFormat::V5, 0)] {
        let forge = Forge::new(&FleetSpec { format, ..create_spec(4, 2, LockRule::Unlock) });
        let [mut sender, mut receiver] = GATEWAYS.map(|gateway| start_with_high_number(&forge, gateway));
        let now = MissionTime(96 * HOUR_MS);
        for period in 1..=24 {
            let complaint = Complaint { committee_epoch: 0, target: create_view(2), period };
            let message = Message::Complaints(forge.sign_complaints(complaint, &[2, HIGH_NUMBER]));
            sender.handle_message(now, NodeId(2), message.clone());
            receiver.handle_message(now, NodeId(2), message);
        }
        let (summary, repetition_count) = exchange_summary(now, &mut sender, &mut receiver);
        let byte_count = codec::get_encoded_size(&summary);
        assert!(byte_count < 1_500, "format {format}: byte_count {byte_count}");
        assert_eq!(repetition_count, expected_repetition_count, "format {format}");

        let mut empty_peer = start_with_high_number(&forge, GATEWAYS[1]);
        assert_eq!(exchange_summary(now, &mut sender, &mut empty_peer).1, 24, "format {format}");
        let later = now.add_ms(104 * HOUR_MS);
        sender.handle_timeout(later);
        assert_eq!(exchange_summary(later, &mut sender, &mut empty_peer).1, 0, "format {format}");
    }
}

#[test]
fn finalize_an_operation_that_exceeds_every_pass() {
    let mut spec = create_spec(4, 2, LockRule::Unlock);
    spec.parameters.has_sequencer = true;
    let passes = (0..96).flat_map(|hour| {
        (1..=4).flat_map(move |number| {
            create_pass(hour * HOUR_MS + 1_000, PASS_MS, NodeId(number), GATEWAYS[hour as usize % 2])
        })
    });
    // A pass carries 24 kB.
    let plan = ContactPlan::new(passes.map(|contact| Contact { bytes_per_s: 50, ..contact }));
    let mut network = Network::new(Forge::new(&spec), &plan, 0);
    network.start_nodes(&list_nodes(&spec));
    let create_rule =
        |index: u32| RoutineRule { apid: 16, offset: 0, pattern: Hash::compute(&index.to_le_bytes()).0[..16].to_vec() };
    let action =
        GovernanceAction::SetHazardTable { table: HazardTable { routine: (0..2_500).map(create_rule).collect() } };
    let operation = Item::Governance(network.forge.fleet.sign_queued_governance(0, 0, vec![action]).into());
    assert!(codec::get_encoded_size(&operation) > 48_000);
    network.submit_item(GATEWAYS[0], &operation);
    network.wait_until(48, |network| {
        network.replicas.values().all(|replica| replica.get_final_state().registry.governance_sequence == 1)
    });
    assert!(network.replicas.values().all(|replica| replica.get_status().invalid_message_count == 0));
}

fn create_large_operation(forge: &Forge, drafted_unix_ms: u64) -> Item {
    let create_rule = |index: u64| RoutineRule {
        apid: 16,
        offset: 0,
        pattern: codec::hash_value("test", &(drafted_unix_ms, index)).0[..16].to_vec(),
    };
    let table = HazardTable { routine: (0..1_400).map(create_rule).collect() };
    let actions = vec![GovernanceAction::SetHazardTable { table }];
    Item::Governance(forge.fleet.sign_queued_governance(0, drafted_unix_ms, actions).into())
}

#[test]
fn keep_the_parts_of_a_message_across_a_jump() {
    let forge = Forge::new(&create_spec(4, 2, LockRule::Unlock));
    let parts = split_encoding(&Message::Item(create_large_operation(&forge, 1)));
    let list = Message::PartList(parts.iter().map(StateChunk::compute_id).collect());
    let mut satellite = forge.start_voter(StoredState::Provisioned);
    deliver(&mut satellite, list.clone());
    parts[1..].iter().for_each(|part| deliver(&mut satellite, Message::Part(part.clone())));
    deliver(&mut satellite, forge.create_jump(&forge.build_child(&forge.get_genesis_block(), 1, 0), &[2, 3, 4]));
    assert_eq!(satellite.get_final_height(), 1);
    deliver(&mut satellite, list);
    deliver(&mut satellite, Message::Part(parts[0].clone()));
    assert_eq!(satellite.list_pending_operations().count(), 1);
}

#[test]
fn propose_new_governance_keys_after_every_operation_that_exceeds_the_block() {
    let forge = Forge::new(&FleetSpec::new(4, 3));
    let mut gateway = forge.start_node(GATEWAYS[0], StoredState::Provisioned);
    let keys = GovernanceKeys { threshold: 1, keys: vec![forge.create_signer(NodeId(99)).get_ed25519_key()] };
    let replacement = forge.fleet.sign_queued_governance(0, 9, vec![GovernanceAction::SetGovernanceKeys { keys }]);
    let operations = (1..=8).map(|time| create_large_operation(&forge, time));
    for item in operations.chain([Item::Governance(replacement.into())]) {
        assert!(gateway.submit_item(MissionTime::ZERO, item));
    }
    let context = &forge.fleet.context;
    let block = Block::build(context, gateway.get_tip(), gateway.get_view(), gateway.list_pending_items());
    let state = block.execute(context, gateway.get_tip(), |_| true).unwrap().1;
    assert!(block.items.len() < 8, "the operations must exceed a block");
    assert_eq!(state.registry.governance_keys, forge.genesis.registry.governance_keys);
}

#[test]
fn propose_large_operations_in_separate_blocks_before_format_5() {
    for (format, expected_item_count) in [(FleetFormat::V4, 1), (FleetFormat::V5, 3)] {
        let forge = Forge::new(&FleetSpec { format, ..FleetSpec::new(4, 3) });
        let mut gateway = forge.start_node(GATEWAYS[0], StoredState::Provisioned);
        (1..=3).for_each(|time| assert!(gateway.submit_item(MissionTime::ZERO, create_large_operation(&forge, time))));
        let proposal = gateway.build_sequencer_proposal(MissionTime::from_seconds(60));
        let Some(Proposal::Block(block)) = proposal else { panic!("format {format}: expected a block") };
        assert_eq!(block.items.len(), expected_item_count, "format {format}");
    }
}
