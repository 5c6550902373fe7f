//! Cancellation orders: how they travel in a fleet of format 3, and that they count after its switch.

use crate::cancellation_delivery::*;
use crate::courier::{list_sent_indexes, restore_courier, run_pass, send_bundle};
use crate::ledger::*;
use crate::satellite::GATEWAY;
use orbital_command::courier::*;
use orbital_protocol::*;
use std::sync::Arc;

const CARRIER: NodeId = NodeId(1);
const START: MissionTime = MissionTime::ZERO;
const OWNER: PrincipalId = BOTH_OPERATORS[0];
const APPROVER: PrincipalId = BOTH_OPERATORS[1];

fn create_ledger() -> Ledger {
    let mut ledger = Ledger::from_spec(&FleetSpec { format: FleetFormat::V3, ..FleetSpec::new(4, 2) });
    ledger.add_third_operator();
    ledger
}

fn log_cancellation(ledger: &mut Ledger, order: &CommandOrder, signer: PrincipalId) -> Arc<CommandBundle> {
    ledger.log_order(&order.create_cancellation([0; 16]), &[signer])
}

#[test]
fn send_order_first_with_a_barrier_only_after_the_switch() {
    let mut ledger = create_ledger();
    let [cancelled, burn] = [1, 2].map(|nonce| ledger.finalize_order(&create_burn(nonce)));
    let order = log_cancellation(&mut ledger, &create_burn(1), OWNER);
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&cancelled, &burn, &order]);
    for has_barrier in [false, true] {
        assert_eq!(list_indexes_of_pass(&mut gateway, TARGET), [order.index, burn.index]);
        // Release a96668e5 decodes the first 9 variants.
        let variants =
            Vec::from_iter(run_pass(&mut gateway, START, TARGET).iter().map(|message| codec::encode(message)[0]));
        assert_eq!(variants.iter().any(|variant| *variant >= 9), has_barrier);
        assert_eq!(gateway.get_briefing_version(TARGET).is_none(), has_barrier);
        ledger.change_state(|state| state.registry = Ledger::new().head.state.registry);
        gateway.set_root_state(START, Arc::new(ledger.head.state.clone()));
    }
}

/// The cancelled burn on board follows a load on board, which follows a burn that the sender holds.
#[test]
fn withhold_all_that_starts_a_cancelled_command_on_board_until_its_target_signs_for_the_order() {
    use SessionKind::{OneWayPass, TwoWayPass};
    for (node, peer, kind) in
        [(GATEWAY, TARGET, TwoWayPass), (GATEWAY, CARRIER, TwoWayPass), (CARRIER, TARGET, OneWayPass)]
    {
        let mut ledger = create_ledger();
        let mut courier = create_filled_courier(&ledger, node, &[]);
        let image = courier.upload_blob(START, OWNER, &[7; 100]).unwrap();
        let action = CommandAction::SoftwareLoad { image };
        let load = CommandOrder { predecessor: Some(create_burn(1).compute_id()), action, ..create_burn(2) };
        let cancelled = CommandOrder { predecessor: Some(load.compute_id()), ..create_burn(3) };
        let confirmation = load.create_confirmation([0; 16], create_current_boot(), CommandClass::Hazardous);
        let bundles = [&create_burn(1), &load, &cancelled, &confirmation, &create_burn(4)]
            .map(|order| ledger.finalize_order(order));
        let order = log_cancellation(&mut ledger, &cancelled, OWNER);
        bundles
            .iter()
            .chain([&order])
            .for_each(|bundle| courier.insert_bundle(START, Source::Local, bundle.clone()).unwrap());
        report_acceptances(&ledger, &mut courier, create_current_boot(), &[&bundles[1], &bundles[2]]);
        open_session(&mut courier, peer, kind, Vec::new());
        courier.handle_message(START, peer, CourierMessage::BlobRequests(vec![(image, 1)]), true);
        let messages = poll_messages(&mut courier, peer);
        assert_eq!(list_sent_indexes(&messages).concat(), [order.index, bundles[4].index], "{node} to {peer}");
        assert!(!messages.iter().any(CourierMessage::has_chunk));
        assert_eq!(courier.list_stalled_commands(), [(create_burn(1).compute_id(), StallCause::CancellationPending)]);
        report_acceptances(&ledger, &mut courier, create_current_boot(), &[&bundles[1], &bundles[2], &order]);
        let messages = poll_messages(&mut courier, peer);
        assert!(
            list_sent_indexes(&messages).concat().contains(&bundles[0].index)
                && messages.iter().any(CourierMessage::has_chunk)
        );
    }
}

#[test]
fn release_overdue_burn_through_a_carrier_before_a_flood_of_orders_without_authority() {
    for format in [FleetFormat::V3, FleetFormat::V4] {
        let mut ledger = Ledger::from_spec(&FleetSpec { format, ..FleetSpec::new(4, 2) });
        ledger.add_third_operator();
        let burn = ledger.finalize_order(&create_burn(0));
        let orders =
            Vec::from_iter((0..600).map(|nonce| log_cancellation(&mut ledger, &create_burn(nonce), THIRD_OPERATOR)));
        let mut carrier = create_filled_courier(&ledger, CARRIER, &Vec::from_iter(orders.iter().rev()));
        let mut target = create_filled_courier(&ledger, TARGET, &[&burn]);
        let tag = Tag::from_order(&create_burn(0));
        open_session(&mut carrier, TARGET, SessionKind::TwoWayPass, vec![tag]);
        for _ in 0..4 {
            target.handle_message(START, CARRIER, carrier.poll_message(START, TARGET, Urgency::Normal).unwrap(), true);
        }
        let (briefing, barrier) = carrier.create_briefing(START, TARGET, (0, 1));
        let briefing = target.check_briefing(START, CARRIER, briefing, barrier);
        assert!(
            briefing.excludes_cancellation(tag, &target.list_void_copies(create_burn(0).compute_id())),
            "format {format}"
        );
    }
}

#[test]
fn send_cancelled_command_as_evidence_once_its_target_has_the_order() {
    let mut ledger = create_ledger();
    let first_copy = ledger.finalize_order(&create_burn(1));
    let second_copy = ledger.log_order(&create_burn(1), &[THIRD_OPERATOR, APPROVER]);
    let second_copy = ledger.finalize_bundle(&second_copy);
    let order = log_cancellation(&mut ledger, &create_burn(1), THIRD_OPERATOR);
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&first_copy, &second_copy, &order]);
    assert_eq!(list_indexes_of_pass(&mut gateway, TARGET), [order.index]);
    report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&order]);
    assert_eq!(list_indexes_of_pass(&mut gateway, TARGET), [order.index, second_copy.index]);
    // The next boot may have lost the order.
    report_acceptances(&ledger, &mut gateway, BootId::derive(&[1; 32]), &[]);
    assert_eq!(list_indexes_of_pass(&mut gateway, TARGET), [order.index]);
    let tag = Tag::from_signers(&order.get_command().unwrap().order, &[THIRD_OPERATOR].into());
    open_session(&mut gateway, TARGET, SessionKind::TwoWayPass, vec![tag]);
    assert_eq!(poll_indexes(&mut gateway, TARGET), [second_copy.index]);
}

#[test]
fn delay_burn_by_one_round_for_a_flood_of_orders_that_name_unknown_commands() {
    let mut ledger = create_ledger();
    let burn = ledger.finalize_order(&create_burn(0));
    let orders =
        Vec::from_iter((1..600).map(|nonce| log_cancellation(&mut ledger, &create_burn(nonce), THIRD_OPERATOR)));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &Vec::from_iter(orders.iter().chain([&burn])));
    assert_eq!(list_indexes_of_pass(&mut gateway, TARGET)[8], burn.index);
    let (briefing, _) = gateway.create_briefing(START, TARGET, (0, 1));
    assert!(briefing.excludes_cancellation(Tag::from_order(&create_burn(0)), &[]));
}

#[test]
fn announce_each_order_in_a_briefing_until_its_target_finds_it_void() {
    let mut ledger = create_ledger();
    let burn = create_burn(1);
    let bundle = ledger.finalize_order(&burn);
    let mut carrier = create_filled_courier(&ledger, CARRIER, &[]);
    let mut target = create_filled_courier(&ledger, TARGET, &[&bundle]);
    for (signer, is_void) in [(THIRD_OPERATOR, true), (APPROVER, false)] {
        let order = log_cancellation(&mut ledger, &burn, signer);
        carrier.insert_bundle(START, Source::Local, order.clone()).unwrap();
        let (briefing, _) = carrier.create_briefing(START, TARGET, (0, 1));
        let is_excluded = |target: &Courier| {
            briefing.excludes_cancellation(Tag::from_order(&burn), &target.list_void_copies(burn.compute_id()))
        };
        assert!(!is_excluded(&target), "{signer:?}");
        send_bundle(&mut target, CARRIER, &order);
        assert_eq!(is_excluded(&target), is_void, "{signer:?}");
    }
}

#[test]
fn withhold_command_whose_order_is_of_an_unknown_epoch() {
    let mut ledger = create_ledger();
    let burn = ledger.finalize_order(&create_burn(1));
    let mut order = (*log_cancellation(&mut ledger, &create_burn(1), OWNER)).clone();
    let CommandFinality::GroundFinal(receipt) = &mut order.finality else { unreachable!() };
    receipt.checkpoint.log.epoch += 1;
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn, &Arc::new(order)]);
    assert_eq!(list_indexes_of_pass(&mut gateway, TARGET), [0; 0]);
}

/// Such a record starts with the bundles, each with its tag, operator, priority, size, arrival time and expiry flag.
#[test]
fn move_orders_from_a_record_of_release_a96668e5_to_the_cancellations() {
    let mut ledger = create_ledger();
    let [cancelled, burn] = [1, 2].map(|nonce| ledger.finalize_order(&create_burn(nonce)));
    let order = log_cancellation(&mut ledger, &create_burn(1), OWNER);
    let bundles = Vec::from_iter(
        [&cancelled, &burn, &order].map(|bundle| (bundle, Tag(0), OWNER, Priority::Hazardous, 1000u64, START, false)),
    );
    let id = create_burn(9).compute_id();
    let control_records = vec![(TARGET, id, id, OWNER, true, START)];
    let state: CourierState = codec::decode(&codec::encode(&(bundles, 0u32, 0u32, control_records))).unwrap();
    for (node, expected_count) in [(GATEWAY, 1), (CARRIER, 2)] {
        let mut courier = restore_courier(&ledger, START, node, (state.clone(), Vec::new()));
        assert_eq!(courier.take_cancellations(), Some(vec![order.clone()]));
        assert_eq!(list_indexes_of_pass(&mut courier, TARGET), [order.index, burn.index][..expected_count]);
    }
}

#[test]
fn carry_the_request_for_a_cancelled_command_behind_any_number_of_later_links() {
    let mut ledger = create_ledger();
    let burn = ledger.finalize_order(&create_burn(1));
    let order = log_cancellation(&mut ledger, &create_burn(1), APPROVER);
    let later_commands = Vec::from_iter((0..300).map(|nonce| ledger.log_order(&create_routine(nonce), &[OWNER])));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn, &order]);
    report_acceptances(
        &ledger,
        &mut gateway,
        create_current_boot(),
        &Vec::from_iter([&order].into_iter().chain(&later_commands)),
    );
    let mut carrier = create_filled_courier(&ledger, CARRIER, &[&burn, &order]);
    for now in [START, from_hours(7)] {
        carrier.open_session(now, GATEWAY, SessionKind::TwoWayPass);
        gateway.open_session(now, CARRIER, SessionKind::TwoWayPass);
        gateway.handle_message(now, CARRIER, carrier.poll_message(now, GATEWAY, Urgency::Normal).unwrap(), true);
        while let Some(message) = gateway.poll_message(now, CARRIER, Urgency::Normal) {
            carrier.handle_message(now, GATEWAY, message, true);
        }
        assert_eq!(
            list_sent_indexes(&run_pass(&mut carrier, now, TARGET)).concat(),
            [order.index, burn.index],
            "{now}"
        );
    }
}

#[test]
fn offer_the_request_for_a_cancelled_command_to_gateways_after_its_forwarding_period() {
    let mut ledger = create_ledger();
    let burn = ledger.finalize_order(&create_burn(1));
    let order = log_cancellation(&mut ledger, &create_burn(1), APPROVER);
    let mut carrier = create_filled_courier(&ledger, CARRIER, &[&order]);
    report_acceptances(&ledger, &mut carrier, create_current_boot(), &[&order]);
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn, &order]);
    let now = from_hours(49);
    for message in run_pass(&mut carrier, now, GATEWAY) {
        gateway.handle_message(now, CARRIER, message, true);
    }
    assert_eq!(list_sent_indexes(&run_pass(&mut gateway, now, TARGET)).concat(), [order.index, burn.index]);
}
