//! No signer, peer or corrected clock blocks the data of others.

use crate::courier::{create_courier, run_pass};
use crate::ledger::*;
use orbital_command::courier::*;
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::*;
use std::sync::Arc;

const GATEWAY: NodeId = NodeId::FIRST_CENTER;
const START: MissionTime = MissionTime::ZERO;

fn has_bundles(messages: &[CourierMessage]) -> bool {
    messages.iter().any(|message| matches!(message, CourierMessage::Bundles { .. }))
}

#[test]
fn request_image_although_one_pair_of_signers_has_filled_the_store() {
    let [first, second] = BOTH_OPERATORS;
    for (node, image_count) in [(TARGET, 2), (GATEWAY, 32)] {
        let mut ledger = Ledger::new();
        ledger.add_third_operator();
        let plan = BlobId::from_bytes(b"plan").unwrap();
        let proposers = ledger.head.state.registry.proposers.clone();
        ledger.apply_governance(GovernanceAction::SetContactPlan { plan, proposers });
        let mut courier = create_courier(&ledger, node, ContactPlan::default());
        let mut insert_load = |nonce: u8, signers: [PrincipalId; 2]| {
            let image = BlobId { digest: Hash::compute(&[nonce]), size: MAX_IMAGE_BYTES };
            let order = CommandOrder { action: CommandAction::SoftwareLoad { image }, ..create_burn(nonce.into()) };
            let bundle = ledger.log_order(&order, &signers);
            courier.insert_bundle(START, Source::Local, ledger.finalize_bundle(&bundle)).unwrap();
            image
        };
        let images: Vec<_> = (0..40)
            .map(|nonce| insert_load(nonce, if nonce % 2 == 0 { [first, second] } else { [second, first] }))
            .collect();
        let other_image = insert_load(40, [THIRD_OPERATOR, second]);
        let requested = courier.list_missing_blobs();
        assert!(requested.starts_with(&[plan, images[0], other_image]), "node {node}");
        assert_eq!(requested.len(), 1 + image_count);
    }
}

#[test]
fn carry_outcome_although_satellites_with_lower_numbers_exhaust_the_budget() {
    let mut ledger = Ledger::new();
    let mut carrier = create_courier(&ledger, NodeId(4), ContactPlan::default());
    let bytes = create_telecommand_packet(HOUSEKEEPING_APID, &[0; 4000]).unwrap();
    let order = CommandOrder { action: CommandAction::Packet { bytes }, ..create_routine(0) };
    let mut bundle = (*ledger.log_order(&order, &BOTH_OPERATORS)).clone();
    bundle.inclusion.resize(110, Hash::default());
    for satellite in [NodeId(1), NodeId(2), TARGET] {
        let mut source = create_courier(&ledger, satellite, ContactPlan::default());
        source.start_chain(
            START,
            ChainConfig { boot: BootId([0; 16]), is_disk_current: true, disk_time: MissionTime::ZERO },
            Arc::default(),
        );
        let signer = ledger.keys.create_signer(KeyOwner::Satellite(satellite));
        let command = order.compute_id();
        let kind = OutcomeKind::Executed;
        source.record_admission(&bundle);
        source.record_outcome(START, Outcome { command, center: GATEWAY, satellite, kind, time: START });
        source.sign_links(START, &signer, Some(0));
        let link = source.take_chain_state().list_unproven_links().last().unwrap().clone();
        for sequence in 0..8 {
            let signed = ChainLink { sequence, ..link.clone() }.sign(&ledger.keys.context, &*signer);
            carrier.insert_report(START, Report::Link(signed)).unwrap();
        }
    }
    let mut messages = (0..3).flat_map(|hour| run_pass(&mut carrier, from_hours(hour), GATEWAY));
    assert!(messages.any(|message| {
        matches!(message, CourierMessage::Reports(reports) if reports.iter().any(|sent| sent.report.get_satellite() == TARGET))
    }));
}

#[test]
fn send_new_command_in_first_one_way_pass_after_clock_correction() {
    let mut ledger = Ledger::new();
    let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
    (9000..9020).for_each(|hour| gateway.open_session(from_hours(hour), TARGET, SessionKind::OneWayPass));
    gateway.insert_bundle(START, Source::Local, ledger.finalize_order(&create_burn(1))).unwrap();
    gateway.open_session(from_hours(1), TARGET, SessionKind::OneWayPass);
    assert!(has_bundles(gateway.poll_message(from_hours(1), TARGET, Urgency::Normal).as_slice()));
}

#[test]
fn send_command_to_every_peer_12_hours_after_clock_correction() {
    let create_contact = |index: u64| {
        let start = from_hours(index * 4);
        Contact { start, end: start.add_ms(480_000), sender: GATEWAY, receiver: TARGET, bytes_per_s: 2000 }
    };
    let mut ledger = Ledger::new();
    let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::new((1..10).map(create_contact)));
    gateway.handle_timeout(from_hours(20));
    gateway.insert_bundle(from_hours(20), Source::Local, ledger.finalize_order(&create_burn(1))).unwrap();
    let results = [1, 12, 13].map(|hour| has_bundles(&run_pass(&mut gateway, from_hours(hour), NodeId(4))));
    assert_eq!(results, [false, false, true]);
}

#[test]
fn send_every_direct_command_and_few_carried_ones_beyond_pass_budget() {
    let mut ledger = Ledger::new();
    let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
    for nonce in 0..60 {
        gateway.insert_bundle(START, Source::Local, ledger.log_order(&create_routine(nonce), &BOTH_OPERATORS)).unwrap();
    }
    for (peer, remaining_bytes, expected) in [(TARGET, 0, 60..61), (NodeId(1), 0, 1..30), (NodeId(2), 160_000, 60..61)]
    {
        gateway.open_session(START, peer, SessionKind::OneWayPass);
        gateway.set_pass_budget(peer, remaining_bytes);
        let count_commands = |message| match message {
            CourierMessage::Bundles { leaves, .. } => leaves.len(),
            _ => 0,
        };
        let messages = std::iter::from_fn(|| gateway.poll_message(START, peer, Urgency::Normal));
        let command_count: usize = messages.map(count_commands).sum();
        assert!(expected.contains(&command_count), "peer {peer}: command_count {command_count}");
    }
}

#[test]
fn send_only_new_or_ending_direct_commands_beyond_pass_limit() {
    let mut ledger = Ledger::new();
    let order = CommandOrder { not_after: from_hours(48), ..create_burn(0) };
    let bundle = ledger.finalize_order(&order);
    for (peer, hour, expected) in [(TARGET, 2, true), (TARGET, 20, false), (TARGET, 40, true), (NodeId(1), 40, false)] {
        let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
        gateway.insert_bundle(START, Source::Local, bundle.clone()).unwrap();
        gateway.open_session(from_hours(hour), peer, SessionKind::OneWayPass);
        let [is_sent_at_limit, is_sent_afterwards] = [true, false].map(|is_at_limit| {
            gateway.set_pass_limit(peer, is_at_limit);
            gateway.poll_message(from_hours(hour), peer, Urgency::Normal).is_some()
        });
        assert_eq!([is_sent_at_limit, is_sent_afterwards], [expected, !expected], "peer {peer} at hour {hour}");
    }
}

#[test]
fn stop_exceeding_pass_limit_for_untimed_command_that_its_target_ignores() {
    for (execute_at, expected) in [(None, [true, true, false]), (Some(from_hours(47)), [true; 3])] {
        let mut ledger = Ledger::new();
        let bundle = ledger.finalize_order(&CommandOrder { not_after: from_hours(48), execute_at, ..create_burn(0) });
        let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
        gateway.insert_bundle(START, Source::Local, bundle).unwrap();
        let results = [40, 42, 44].map(from_hours).map(|now| {
            gateway.open_session(now, TARGET, SessionKind::TwoWayPass);
            gateway.handle_message(
                now,
                TARGET,
                CourierMessage::Inventory { tags: Vec::new(), is_starting: false },
                true,
            );
            gateway.set_pass_limit(TARGET, true);
            has_bundles(&Vec::from_iter(std::iter::from_fn(|| gateway.poll_message(now, TARGET, Urgency::Normal))))
        });
        assert_eq!(results, expected, "execute_at {execute_at:?}");
    }
}

/// The carrier already has the command, and may meet its target before it meets another gateway.
#[test]
fn carry_bounded_number_of_cancellations_beyond_pass_budget() {
    let mut ledger = Ledger::new();
    let carrier = NodeId(1);
    let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
    gateway.open_session(START, carrier, SessionKind::OneWayPass);
    gateway.set_pass_budget(carrier, 0);
    let orders = Vec::from_iter((0..60).map(create_routine));
    let cancellations = Vec::from_iter(orders.iter().map(|order| order.create_cancellation([0; 16])));
    for (kind, orders) in [("commands", orders), ("cancellations", cancellations)] {
        for order in &orders {
            gateway.insert_bundle(START, Source::Local, ledger.log_order(order, &BOTH_OPERATORS)).unwrap();
        }
        let messages = Vec::from_iter(std::iter::from_fn(|| gateway.poll_message(START, carrier, Urgency::Normal)));
        assert!(has_bundles(&messages), "no {kind} were sent");
        assert!(codec::get_encoded_size(&messages) < 16 * 1024, "the {kind} exceed their limit");
    }
}
