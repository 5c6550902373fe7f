//! Nothing that starts a cancelled command on board overtakes its cancellation.

use crate::cancellation_delivery::*;
use crate::ledger::*;
use orbital_command::courier::*;
use orbital_protocol::*;

const GATEWAY: NodeId = NodeId::FIRST_CENTER;
const START: MissionTime = MissionTime::ZERO;
const OWNER: PrincipalId = BOTH_OPERATORS[0];

fn create_successor(order: CommandOrder, predecessor: &CommandOrder) -> CommandOrder {
    CommandOrder { predecessor: Some(predecessor.compute_id()), ..order }
}

fn open_pass(courier: &mut Courier, kind: SessionKind) {
    match kind {
        SessionKind::OneWayPass => courier.open_session(START, TARGET, kind),
        _ => open_session(courier, TARGET, kind, Vec::new()),
    }
}

#[test]
fn withhold_predecessor_until_target_signs_for_cancellation_of_successor_on_board() {
    for node in [GATEWAY, NodeId(1)] {
        for kind in [SessionKind::TwoWayPass, SessionKind::OneWayPass] {
            let mut ledger = Ledger::new();
            let second_order = create_successor(create_burn(2), &create_burn(1));
            let third_order = create_successor(create_burn(3), &second_order);
            let [first, second, third] =
                [&create_burn(1), &second_order, &third_order].map(|order| ledger.finalize_order(order));
            let cancellation = log_cancellation(&mut ledger, &third_order, OWNER);
            let mut courier = create_filled_courier(&ledger, node, &[&first, &second, &third]);
            report_acceptances(&ledger, &mut courier, create_current_boot(), &[&second, &third]);
            courier.insert_bundle(START, Source::Local, cancellation.clone()).unwrap();
            open_pass(&mut courier, kind);
            assert_eq!(poll_indexes(&mut courier, TARGET), [cancellation.index], "{node}, {kind:?}");
            report_acceptances(&ledger, &mut courier, create_current_boot(), &[&second, &third, &cancellation]);
            assert!(poll_indexes(&mut courier, TARGET).contains(&first.index), "{node}, {kind:?}");
        }
    }
}

#[test]
fn send_predecessor_after_cancellation_of_successor_that_is_not_known_to_be_on_board() {
    for kind in [SessionKind::TwoWayPass, SessionKind::OneWayPass] {
        let mut ledger = Ledger::new();
        let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
        let mut cancel_burn = |order: &CommandOrder| {
            let cancellation = log_cancellation(&mut ledger, order, OWNER);
            for bundle in [ledger.finalize_order(order), cancellation.clone()] {
                gateway.insert_bundle(START, Source::Local, bundle).unwrap();
            }
            cancellation.index
        };
        (10..40).for_each(|nonce| _ = cancel_burn(&create_burn(nonce)));
        let cancellation_index = cancel_burn(&create_successor(create_burn(2), &create_burn(1)));
        let predecessor = ledger.finalize_order(&create_burn(1));
        gateway.insert_bundle(START, Source::Local, predecessor.clone()).unwrap();
        open_pass(&mut gateway, kind);
        let mut indexes = poll_indexes(&mut gateway, TARGET);
        indexes.retain(|index| [cancellation_index, predecessor.index].contains(index));
        assert_eq!(indexes, [cancellation_index, predecessor.index], "{kind:?}");
    }
}

#[test]
fn withhold_no_command_for_cancelled_routine_successor_of_another_operator() {
    for (signer, is_sent) in [(THIRD_OPERATOR, true), (OWNER, false)] {
        let mut ledger = Ledger::new();
        ledger.add_third_operator();
        let burn = ledger.finalize_order(&create_burn(1));
        let order = create_successor(create_routine(2), &create_burn(1));
        let successor = ledger.log_order(&order, &[signer]);
        let cancellation = log_cancellation(&mut ledger, &order, signer);
        let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn, &successor, &cancellation]);
        report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&successor]);
        assert_eq!(list_indexes_of_pass(&mut gateway, TARGET).contains(&burn.index), is_sent);
    }
}

#[test]
fn withhold_confirmation_of_cancelled_command() {
    let mut ledger = Ledger::new();
    let burn = ledger.finalize_order(&create_burn(1));
    let confirmation = create_burn(1).create_confirmation([0; 16], create_current_boot(), CommandClass::Hazardous);
    let confirmation = ledger.finalize_order(&confirmation);
    let cancellation = log_cancellation(&mut ledger, &create_burn(1), OWNER);
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn, &confirmation, &cancellation]);
    report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&burn]);
    assert_eq!(list_indexes_of_pass(&mut gateway, TARGET), [cancellation.index]);
}

#[test]
fn withhold_image_of_cancelled_software_load() {
    for is_cancelled in [false, true] {
        let mut ledger = Ledger::new();
        let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
        let image = gateway.upload_blob(START, OWNER, &[7; 100]).unwrap();
        let order = CommandOrder { action: CommandAction::SoftwareLoad { image }, ..create_burn(1) };
        let load = ledger.finalize_order(&order);
        gateway.insert_bundle(START, Source::Local, load.clone()).unwrap();
        report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&load]);
        if is_cancelled {
            gateway.insert_bundle(START, Source::Local, log_cancellation(&mut ledger, &order, OWNER)).unwrap();
        }
        open_pass(&mut gateway, SessionKind::TwoWayPass);
        gateway.handle_message(START, TARGET, CourierMessage::BlobRequests(vec![(image, 1)]), true);
        let mut messages = std::iter::from_fn(|| gateway.poll_message(START, TARGET, Urgency::Normal));
        assert_eq!(messages.any(|message| matches!(message, CourierMessage::Chunk { .. })), !is_cancelled);
    }
}

#[test]
fn withhold_confirmation_and_image_of_predecessor_of_cancelled_command() {
    let mut ledger = Ledger::new();
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
    let image = gateway.upload_blob(START, OWNER, &[7; 100]).unwrap();
    let load_order = CommandOrder { action: CommandAction::SoftwareLoad { image }, ..create_burn(1) };
    let burn_order = create_successor(create_burn(2), &load_order);
    let confirmation_order = load_order.create_confirmation([0; 16], create_current_boot(), CommandClass::Hazardous);
    let [load, burn, confirmation] =
        [&load_order, &burn_order, &confirmation_order].map(|order| ledger.finalize_order(order));
    let cancellation = log_cancellation(&mut ledger, &burn_order, OWNER);
    for bundle in [&load, &burn, &confirmation, &cancellation] {
        gateway.insert_bundle(START, Source::Local, bundle.clone()).unwrap();
    }
    report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&load, &burn]);
    open_pass(&mut gateway, SessionKind::TwoWayPass);
    gateway.handle_message(START, TARGET, CourierMessage::BlobRequests(vec![(image, 1)]), true);
    let messages = Vec::from_iter(std::iter::from_fn(|| gateway.poll_message(START, TARGET, Urgency::Normal)));
    assert_eq!(crate::courier::list_sent_indexes(&messages).concat(), [cancellation.index]);
    assert!(!messages.iter().any(|message| matches!(message, CourierMessage::Chunk { .. })));
}

#[test]
fn withhold_predecessor_of_cancelled_burn_across_cancelled_routine_step_of_another_operator() {
    let mut ledger = Ledger::new();
    ledger.add_third_operator();
    let step_order = create_successor(create_routine(2), &create_burn(1));
    let burn_order = create_successor(create_burn(3), &step_order);
    let step = ledger.log_order(&step_order, &[THIRD_OPERATOR]);
    let [first, burn] = [&create_burn(1), &burn_order].map(|order| ledger.finalize_order(order));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&first, &step, &burn]);
    report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&step, &burn]);
    for (order, signer) in [(&step_order, THIRD_OPERATOR), (&burn_order, OWNER)] {
        gateway.insert_bundle(START, Source::Local, log_cancellation(&mut ledger, order, signer)).unwrap();
    }
    assert!(!list_indexes_of_pass(&mut gateway, TARGET).contains(&first.index));
}

/// A carrier gets neither an accepted routine command nor the link with its copy.
#[test]
fn send_cancellation_of_unknown_command_before_its_possible_predecessor() {
    use SessionKind::{OneWayPass, TwoWayPass};
    let cases = [
        (TARGET, TwoWayPass, OWNER),
        (TARGET, TwoWayPass, THIRD_OPERATOR),
        (TARGET, OneWayPass, OWNER),
        (TARGET, OneWayPass, THIRD_OPERATOR),
        (NodeId(2), TwoWayPass, OWNER),
    ];
    for (peer, kind, signer) in cases {
        let mut ledger = Ledger::new();
        ledger.add_third_operator();
        let burn = ledger.finalize_order(&create_burn(1));
        let mut orders = Vec::from_iter((10..70).map(create_routine));
        orders.push(create_successor(create_routine(2), &create_burn(1)));
        let cancellations = Vec::from_iter(orders.iter().map(|order| log_cancellation(&mut ledger, order, signer)));
        let mut carrier =
            create_filled_courier(&ledger, NodeId(1), &Vec::from_iter(cancellations.iter().chain([&burn])));
        match kind {
            OneWayPass => carrier.open_session(START, peer, kind),
            _ => open_session(&mut carrier, peer, kind, orders.iter().map(Tag::from_order).collect()),
        }
        let indexes = poll_indexes(&mut carrier, peer);
        assert_eq!((indexes.len(), indexes.last()), (62, Some(&burn.index)), "{peer}, {kind:?}, {signer:?}");
    }
}

#[test]
#[should_panic(expected = "the burn is withheld from the carrier")]
fn give_predecessor_to_carrier_that_lists_the_cancellation_of_its_successor_and_report_the_wait() {
    assert_carrier_gets_predecessor(&BOTH_OPERATORS);
}

#[test]
#[should_panic(expected = "the burn is withheld from the carrier")]
fn give_predecessor_to_carrier_that_lists_the_cancellation_of_its_successor_with_one_signer() {
    assert_carrier_gets_predecessor(&[OWNER]);
}

fn assert_carrier_gets_predecessor(successor_signers: &[PrincipalId]) {
    let mut ledger = Ledger::new();
    let burn = ledger.finalize_order(&create_burn(1));
    let mut order = create_successor(create_routine(2), &create_burn(1));
    order.extensions.needs_approver = successor_signers.len() > 1;
    let successor = ledger.log_order(&order, successor_signers);
    let cancellation = log_cancellation(&mut ledger, &order, OWNER);
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn, &successor, &cancellation]);
    report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&successor]);
    assert_eq!(list_indexes_of_pass(&mut gateway, NodeId(1)), [cancellation.index]);
    let mut carrier = create_filled_courier(&ledger, NodeId(1), &[&cancellation]);
    carrier.open_session(START, GATEWAY, SessionKind::TwoWayPass);
    gateway.open_session(START, NodeId(1), SessionKind::TwoWayPass);
    gateway.handle_message(START, NodeId(1), carrier.poll_message(START, GATEWAY, Urgency::Normal).unwrap(), true);
    let stalled = Vec::from_iter(gateway.list_stalled_commands().into_iter().map(|(command, _)| command));
    assert_eq!(stalled, [create_burn(1).compute_id()]);
    assert_eq!(poll_indexes(&mut gateway, NodeId(1)), [burn.index], "the burn is withheld from the carrier");
}

/// See journal/bug-cancelled-campaign-delays-later-burn.md.
#[test]
#[should_panic(expected = "the burn follows every cancellation")]
fn send_burn_before_the_last_of_many_earlier_cancellations_of_its_operator() {
    let mut ledger = Ledger::new();
    let create_step = |number| CommandOrder { not_after: from_hours(48).add_ms(number), ..create_routine(0) };
    let orders = Vec::from_iter((0..300).map(create_step));
    let cancellations = Vec::from_iter(orders.iter().map(|order| log_cancellation(&mut ledger, order, OWNER)));
    ledger.time = START.add_ms(1000);
    let burn = ledger.finalize_order(&create_burn(1));
    let mut carrier = create_filled_courier(&ledger, NodeId(1), &Vec::from_iter(cancellations.iter().chain([&burn])));
    open_session(&mut carrier, TARGET, SessionKind::TwoWayPass, orders.iter().map(Tag::from_order).collect());
    let position = poll_indexes(&mut carrier, TARGET).iter().position(|index| *index == burn.index).unwrap();
    assert!(position < cancellations.len(), "the burn follows every cancellation");
}
