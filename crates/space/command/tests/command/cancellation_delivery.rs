//! No node delivers anything for a satellite ahead of a cancellation for it that the node stores.

use crate::courier::{create_courier, list_sent_indexes, restore_courier, run_pass};
use crate::ledger::*;
use orbital_command::courier::*;
use orbital_contact_plan::ContactPlan;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use std::sync::Arc;

const GATEWAY: NodeId = NodeId::FIRST_CENTER;
const OTHER_GATEWAY: NodeId = NodeId(1002);
const CARRIER: NodeId = NodeId(1);
const START: MissionTime = MissionTime::ZERO;
const OWNER: PrincipalId = BOTH_OPERATORS[0];

pub fn create_filled_courier(ledger: &Ledger, node: NodeId, bundles: &[&Arc<CommandBundle>]) -> Courier {
    let mut courier = create_courier(ledger, node, ContactPlan::default());
    bundles.iter().for_each(|bundle| courier.insert_bundle(START, Source::Local, Arc::clone(bundle)).unwrap());
    courier
}

pub fn set_epoch_status(ledger: &mut Ledger, status: EpochStatus) -> Arc<RootState> {
    ledger.change_state(|state| state.chain.logs.get_mut(&TestFleet::LOG).unwrap().status = status);
    Arc::new(ledger.head.state.clone())
}

pub fn list_indexes_of_pass(courier: &mut Courier, peer: NodeId) -> Vec<u64> {
    list_sent_indexes(&run_pass(courier, START, peer)).concat()
}

pub fn open_session(courier: &mut Courier, peer: NodeId, kind: SessionKind, tags: Vec<Tag>) {
    courier.open_session(START, peer, kind);
    if kind != SessionKind::OneWayPass {
        courier.handle_message(START, peer, CourierMessage::Inventory { tags, is_starting: false }, true);
    }
}

pub fn poll_messages(courier: &mut Courier, peer: NodeId) -> Vec<CourierMessage> {
    std::iter::from_fn(|| courier.poll_message(START, peer, Urgency::Normal)).collect()
}

pub fn poll_indexes(courier: &mut Courier, peer: NodeId) -> Vec<u64> {
    list_sent_indexes(&poll_messages(courier, peer)).concat()
}

/// Gives `courier` the links with which a target that runs `boot` accepts `bundles`.
pub fn report_acceptances(ledger: &Ledger, courier: &mut Courier, boot: BootId, bundles: &[&Arc<CommandBundle>]) {
    let mut target = create_courier(ledger, TARGET, ContactPlan::default());
    target.start_chain(START, ChainConfig { boot, is_disk_current: true, disk_time: START }, Arc::default());
    for bundle in bundles {
        let command = bundle.get_command().unwrap().order.compute_id();
        let kind = OutcomeKind::Accepted;
        target.record_admission(bundle);
        target.record_outcome(START, Outcome { command, center: GATEWAY, satellite: TARGET, kind, time: START });
    }
    target.sign_links(START, &ledger.keys.create_signer(KeyOwner::Satellite(TARGET)), Some(0));
    for (report, _) in target.list_unsettled_reports() {
        courier.insert_report(START, (**report).clone()).unwrap();
    }
}

pub fn create_current_boot() -> BootId {
    BootId::derive(&[0; 32])
}

/// Cancels commands of `satellite` that `courier` lacks, until it has no space for even the smallest cancellation of `OWNER`.
pub fn fill_cancellation_store(ledger: &mut Ledger, courier: &mut Courier, satellite: NodeId) {
    let mut nonces = 1_000_000..;
    for order_count in [80, 10, 1] {
        loop {
            let orders =
                nonces.by_ref().take(order_count).map(|nonce| CommandOrder { satellite, ..create_burn(nonce) });
            let cancellation = ledger.log_cancellation(&Vec::from_iter(orders), &BOTH_OPERATORS);
            if courier.insert_bundle(START, Source::Local, cancellation).is_err() {
                break;
            }
        }
    }
}

fn cancel_orders(ledger: &mut Ledger, courier: &mut Courier, orders: &[CommandOrder]) -> u64 {
    courier.insert_bundle(START, Source::Local, ledger.log_cancellation(orders, &BOTH_OPERATORS)).unwrap();
    ledger.log.get_size() - 1
}

fn create_successor(order: CommandOrder, predecessor: &CommandOrder) -> CommandOrder {
    CommandOrder { predecessor: Some(predecessor.compute_id()), ..order }
}

pub fn deliver_messages(receiver: &mut Courier, sender: NodeId, messages: &[CourierMessage]) {
    messages.iter().for_each(|message| receiver.handle_message(START, sender, message.clone(), true));
}

fn has_cancellation(message: &CourierMessage) -> bool {
    matches!(message, CourierMessage::Bundles { finality, leaves } if is_cancellation(&leaves[0].clone().into_bundle(finality.clone())))
}

fn count_commands(courier: &Courier, target: NodeId) -> usize {
    courier.list_bundles(target).filter(|(_, bundle)| !is_cancellation(bundle)).count()
}

/// The predecessor is another operator's, and the sender has never seen the routine command that it would start.
#[test]
fn discard_predecessor_whose_sender_has_a_cancellation_that_was_lost() {
    use SessionKind::*;
    for (sender, receiver, kind) in [
        (GATEWAY, TARGET, TwoWayPass),
        (GATEWAY, TARGET, OneWayPass),
        (GATEWAY, CARRIER, TwoWayPass),
        (GATEWAY, OTHER_GATEWAY, Wan),
        (CARRIER, TARGET, OneWayPass),
    ] {
        let mut ledger = Ledger::new();
        ledger.add_third_operator();
        let burn = ledger.finalize_order(&create_burn(1));
        let mut successor = create_successor(create_routine(2), &create_burn(1));
        successor.extensions.owner = Some(THIRD_OPERATOR);
        let mut courier = create_filled_courier(&ledger, sender, &[&burn]);
        let cancellation = ledger.log_cancellation(&[successor], &[THIRD_OPERATOR]);
        courier.insert_bundle(START, Source::Local, cancellation).unwrap();
        open_session(&mut courier, receiver, kind, Vec::new());
        let messages = poll_messages(&mut courier, receiver);
        for lost_index in (0..messages.len()).map(Some).chain([None]) {
            let mut delivered = messages.clone();
            let lost = lost_index.map(|index| delivered.remove(index));
            let mut peer = create_filled_courier(&ledger, receiver, &[]);
            deliver_messages(&mut peer, sender, &delivered);
            let is_expected = lost.is_none_or(|lost| matches!(lost, CourierMessage::Inventory { .. }));
            assert_eq!(count_commands(&peer, TARGET), usize::from(is_expected), "{receiver}, {kind:?}, {lost_index:?}");
        }
    }
}

#[test]
fn send_predecessor_through_carrier_in_the_pass_with_the_cancellation_of_its_successor_on_board() {
    let mut ledger = Ledger::new();
    let order = create_successor(create_burn(2), &create_burn(1));
    let [burn, successor] = [&create_burn(1), &order].map(|order| ledger.finalize_order(order));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn, &successor]);
    report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&successor]);
    let index = cancel_orders(&mut ledger, &mut gateway, &[order]);
    let mut carrier = create_filled_courier(&ledger, CARRIER, &[]);
    deliver_messages(&mut carrier, GATEWAY, &run_pass(&mut gateway, START, CARRIER));
    assert_eq!(list_indexes_of_pass(&mut carrier, TARGET), [index, burn.index]);
    assert_eq!(gateway.list_stalled_commands(), []);
}

#[test]
fn send_burn_within_a_short_crosslink_behind_a_cancelled_campaign() {
    let mut ledger = Ledger::new();
    let burn = ledger.finalize_order(&create_burn(0));
    let mut carrier = create_filled_courier(&ledger, CARRIER, &[&burn]);
    let create_step = |number| CommandOrder { not_after: from_hours(48).add_ms(number), ..create_routine(0) };
    for orders in Vec::from_iter((0..300).map(create_step)).chunks(MAX_CANCELLATION_TARGET_COUNT) {
        cancel_orders(&mut ledger, &mut carrier, orders);
    }
    let messages = run_pass(&mut carrier, START, TARGET);
    assert_eq!(list_sent_indexes(&messages).concat().last(), Some(&burn.index));
    let byte_count = codec::get_encoded_size(&messages);
    assert!(byte_count < 24_000, "the burn follows {byte_count} bytes, over 12 s at 16 kbps");
}

#[test]
fn delay_no_command_for_the_cancellations_of_another_satellite() {
    let mut ledger = Ledger::new();
    let orders = [create_burn(1), CommandOrder { satellite: NodeId(2), ..create_burn(2) }];
    let bundles =
        orders.map(|order| ledger.log_order(&order, &BOTH_OPERATORS)).map(|bundle| ledger.finalize_bundle(&bundle));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&bundles[0], &bundles[1]]);
    cancel_orders(&mut ledger, &mut gateway, &[CommandOrder { satellite: NodeId(2), ..create_burn(3) }]);
    let mut messages = run_pass(&mut gateway, START, CARRIER);
    messages.retain(|message| !has_cancellation(message));
    let mut carrier = create_filled_courier(&ledger, CARRIER, &[]);
    deliver_messages(&mut carrier, GATEWAY, &messages);
    assert_eq!([TARGET, NodeId(2)].map(|target| count_commands(&carrier, target)), [1, 0]);
}

/// The first load is cancelled on board, and a second one has the same image.
#[test]
fn send_image_of_a_repeated_load_behind_the_cancellation_of_the_first() {
    for peer in [TARGET, OTHER_GATEWAY] {
        let mut ledger = Ledger::new();
        let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
        let image = gateway.upload_blob(START, OWNER, &[7; 100]).unwrap();
        let orders =
            [1, 2].map(|nonce| CommandOrder { action: CommandAction::SoftwareLoad { image }, ..create_burn(nonce) });
        let loads = orders.each_ref().map(|order| ledger.finalize_order(order));
        loads.iter().for_each(|load| gateway.insert_bundle(START, Source::Local, load.clone()).unwrap());
        report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&loads[0]]);
        cancel_orders(&mut ledger, &mut gateway, &orders[..1]);
        open_session(
            &mut gateway,
            peer,
            if peer == TARGET { SessionKind::TwoWayPass } else { SessionKind::Wan },
            Vec::new(),
        );
        gateway.handle_message(START, peer, CourierMessage::BlobRequests(vec![(image, 1)]), true);
        let messages = poll_messages(&mut gateway, peer);
        for is_lost in [true, false] {
            let mut receiver = create_filled_courier(&ledger, peer, &[&loads[0]]);
            let delivered = messages.iter().filter(|message| !(is_lost && has_cancellation(message)));
            deliver_messages(&mut receiver, GATEWAY, &Vec::from_iter(delivered.cloned()));
            assert_eq!(receiver.read_blob(image).is_some(), !is_lost, "{peer}");
        }
    }
}

/// A target with an old disk adopts the returned outcome of a predecessor, and then starts its successor.
#[test]
fn return_outcomes_to_a_starting_target_behind_its_cancellations() {
    for is_lost in [true, false] {
        let mut ledger = Ledger::new();
        let [mut gateway, mut target] = [GATEWAY, TARGET].map(|node| create_filled_courier(&ledger, node, &[]));
        gateway
            .insert_report(START, crate::courier::sign_outcome(&ledger, TARGET, TARGET, create_burn(1).compute_id()))
            .unwrap();
        cancel_orders(&mut ledger, &mut gateway, &[create_successor(create_burn(2), &create_burn(1))]);
        gateway.open_session(START, TARGET, SessionKind::TwoWayPass);
        gateway.handle_message(START, TARGET, CourierMessage::Inventory { tags: Vec::new(), is_starting: true }, true);
        let mut messages = poll_messages(&mut gateway, TARGET);
        messages.retain(|message| !(is_lost && has_cancellation(message)));
        deliver_messages(&mut target, GATEWAY, &messages);
        assert_eq!(
            (target.has_returned_outcomes(), target.list_own_outcomes().count()),
            (!is_lost, usize::from(!is_lost))
        );
    }
}

#[test]
fn release_no_command_by_a_briefing_that_is_ahead_of_a_cancellation() {
    for is_lost in [true, false] {
        let mut ledger = Ledger::new();
        let [mut carrier, mut target] = [CARRIER, TARGET].map(|node| create_filled_courier(&ledger, node, &[]));
        cancel_orders(&mut ledger, &mut carrier, &[create_burn(1)]);
        let is_released = |carrier: &Courier, target: &mut Courier| {
            let (briefing, barrier) = carrier.create_briefing(START, TARGET, (0, 0));
            target
                .check_briefing(START, CARRIER, briefing, barrier)
                .excludes_cancellation(Tag::from_order(&create_burn(2)), &[])
        };
        carrier.open_session(START, TARGET, SessionKind::OneWayPass);
        assert!(!is_released(&carrier, &mut target));
        let mut messages = poll_messages(&mut carrier, TARGET);
        messages.retain(|message| !(is_lost && has_cancellation(message)));
        deliver_messages(&mut target, CARRIER, &messages);
        assert_eq!(is_released(&carrier, &mut target), !is_lost);
    }
}

#[test]
fn bound_the_lists_of_a_received_briefing() {
    let mut target = create_filled_courier(&Ledger::new(), TARGET, &[]);
    let commands = CommandList::Cancelled(vec![Tag(0); 600]);
    let oversized =
        Briefing { time: START, head_position: (0, 0), commands, open_commands: vec![(GATEWAY, Tag(0)); 600] };
    let briefing = target.check_briefing(START, GATEWAY, oversized, None);
    assert_eq!((briefing.commands, briefing.open_commands.len()), (CommandList::Uncancelled(Vec::new()), 512));
}

#[test]
fn send_one_round_of_a_flood_of_cancellations_before_root_traffic() {
    let mut ledger = Ledger::new();
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
    for nonce in 0..100 {
        cancel_orders(&mut ledger, &mut gateway, &[create_burn(nonce)]);
    }
    gateway.open_session(START, TARGET, SessionKind::OneWayPass);
    assert_eq!(std::iter::from_fn(|| gateway.poll_message(START, TARGET, Urgency::Immediate)).count(), 8);
}

#[test]
fn release_only_held_commands_by_the_briefing_of_a_gateway_that_a_center_has_not_confirmed() {
    let mut ledger = Ledger::new();
    let burn = ledger.finalize_order(&create_burn(1));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn]);
    for expected in [[true, false], [true, true]] {
        let (briefing, _) = gateway.create_briefing(START, TARGET, (0, 0));
        assert_eq!(
            [1, 2].map(|nonce| briefing.excludes_cancellation(Tag::from_order(&create_burn(nonce)), &[])),
            expected
        );
        gateway.mark_cancellations_complete();
    }
}

#[test]
fn refuse_commands_behind_a_cancellation_that_a_full_store_refuses_and_evict_none() {
    let mut ledger = Ledger::new();
    let [burn, held_burn] = [1, 2].map(|nonce| ledger.finalize_order(&create_burn(nonce)));
    let mut carrier = create_filled_courier(&ledger, CARRIER, &[&held_burn]);
    fill_cancellation_store(&mut ledger, &mut carrier, NodeId(2));
    let stored = carrier.take_cancellations().unwrap();
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn]);
    cancel_orders(&mut ledger, &mut gateway, &[create_burn(3)]);
    deliver_messages(&mut carrier, GATEWAY, &run_pass(&mut gateway, START, CARRIER));
    assert_eq!(Vec::from_iter(carrier.list_bundles(TARGET).map(|(_, bundle)| bundle)), [&held_burn]);
    // The cancellation of a held command is outside the quota.
    cancel_orders(&mut ledger, &mut carrier, &[create_burn(2)]);
    assert!(!list_indexes_of_pass(&mut carrier, TARGET).contains(&held_burn.index));
    assert_eq!(carrier.take_cancellations().unwrap().len(), stored.len() + 1);
}

#[test]
fn store_cancellation_before_the_next_send_and_no_command_on_a_gateway() {
    for (node, expected_count) in [(GATEWAY, 1), (CARRIER, 2)] {
        let mut ledger = Ledger::new();
        let [first, second] = [1, 2].map(|nonce| ledger.finalize_order(&create_burn(nonce)));
        let mut courier = create_filled_courier(&ledger, node, &[&first, &second]);
        report_acceptances(&ledger, &mut courier, create_current_boot(), &[]);
        let stale_state = courier.take_state().unwrap();
        let index = cancel_orders(&mut ledger, &mut courier, &[create_burn(1)]);
        assert!(courier.has_unsaved_cancellation());
        let mut restarted = restore_courier(&ledger, START, node, (stale_state, courier.take_cancellations().unwrap()));
        assert_eq!(list_indexes_of_pass(&mut restarted, TARGET), [index, second.index][..expected_count]);
    }
}

#[test]
fn repeat_cancellation_in_every_one_way_pass_after_the_end_of_its_epoch_and_while_unable_to_log() {
    let mut ledger = Ledger::new();
    let burn = ledger.finalize_order(&create_burn(1));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn]);
    let index = cancel_orders(&mut ledger, &mut gateway, &[create_burn(1)]);
    gateway.set_root_state(START, set_epoch_status(&mut ledger, EpochStatus::Forked { culprits: Vec::new() }));
    gateway.set_exhausted_shares(&[Share::Operator(OWNER, Priority::Cancellation)].into());
    for pass_number in 1..20 {
        gateway.open_session(START, TARGET, SessionKind::OneWayPass);
        assert_eq!(poll_indexes(&mut gateway, TARGET), [index], "pass {pass_number}");
    }
}

#[test]
fn replace_receipt_with_root_proof_and_send_bundle_again_in_same_pass() {
    for is_proof_first in [false, true] {
        let mut ledger = Ledger::new();
        let with_receipt = ledger.log_order(&create_routine(1), &[OWNER]);
        let with_proof = ledger.finalize_bundle(&with_receipt);
        let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&with_receipt]);
        open_session(&mut gateway, TARGET, SessionKind::TwoWayPass, Vec::new());
        assert_eq!(poll_indexes(&mut gateway, TARGET), [0]);
        if is_proof_first {
            gateway.insert_bundle(START, Source::Local, with_proof.clone()).unwrap();
        }
        gateway.set_root_state(START, set_epoch_status(&mut ledger, EpochStatus::Closed));
        if !is_proof_first {
            gateway.insert_bundle(START, Source::Local, with_proof.clone()).unwrap();
        }
        gateway.insert_bundle(START, Source::Local, with_receipt).unwrap();
        let expected = CourierMessage::from_bundles([&*with_proof]);
        assert_eq!(gateway.poll_message(START, TARGET, Urgency::Normal), expected, "{is_proof_first}");
    }
}

#[test]
fn keep_deferred_cancellation_and_request_the_commands_that_were_dropped() {
    let mut ledger = Ledger::new();
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
    ledger.add_third_operator();
    let mut order = create_burn(0);
    order.extensions.owner = Some(THIRD_OPERATOR);
    let cancellation = ledger.log_cancellation(&[order], &[THIRD_OPERATOR]);
    assert!(gateway.insert_bundle(START, Source::Local, cancellation.clone()).is_err());
    for nonce in 0..1000 {
        assert!(
            gateway
                .insert_bundle(START, Source::Local, ledger.log_order(&create_routine(nonce), &[THIRD_OPERATOR]))
                .is_err()
        );
    }
    gateway.set_root_state(START, Arc::new(ledger.head.state.clone()));
    assert_eq!(gateway.take_cancellations(), Some(vec![cancellation]));
    assert!(std::iter::from_fn(|| gateway.poll_event()).any(|event| event == Event::BundlesDropped));
}

#[test]
fn keep_deferred_cancellation_of_deferred_command_beyond_the_quota() {
    let mut ledger = Ledger::new();
    let mut carrier = create_filled_courier(&ledger, NodeId(1), &[]);
    for nonce in 1000.. {
        let cancellation = ledger.log_cancellation(&[create_burn(nonce)], &BOTH_OPERATORS);
        if carrier.insert_bundle(START, Source::Local, cancellation) == Err(BundleError::QuotaExceeded) {
            break;
        }
    }
    let signers = [BOTH_OPERATORS[0], PrincipalId(901)];
    ledger.add_principal(signers[1], Role::Approver);
    let burn = create_burn(1);
    let command = ledger.log_order(&burn, &signers);
    let mut cancellation = burn.create_cancellation([0; 16]);
    cancellation.extensions.needs_approver = true;
    cancellation.extensions.reason = Some("larger than the free part of the quota ".repeat(6));
    for bundle in [ledger.finalize_bundle(&command), ledger.log_order(&cancellation, &signers)] {
        assert!(carrier.insert_bundle(START, Source::Local, bundle).is_err());
    }
    carrier.set_root_state(START, Arc::new(ledger.head.state.clone()));
    assert!(carrier.is_cancelled(burn.compute_id(), command.get_command().unwrap()));
}

/// Returns a gateway with a burn, and with `entry_count` cancellations of 80 commands that do not exist.
fn create_flooded_gateway(entry_count: u128) -> Courier {
    let mut ledger = Ledger::new();
    let create_orders = |entry| Vec::from_iter((0..80).map(|index| create_burn(1000 + 80 * entry + index)));
    let mut bundles =
        Vec::from_iter((0..entry_count).map(|entry| ledger.log_cancellation(&create_orders(entry), &BOTH_OPERATORS)));
    bundles.push(ledger.finalize_order(&create_burn(1)));
    create_filled_courier(&ledger, GATEWAY, &Vec::from_iter(&bundles))
}

fn count_bytes_of_pass(courier: &mut Courier) -> usize {
    run_pass(courier, START, TARGET).iter().map(codec::get_encoded_size).sum()
}

#[test]
fn report_the_bytes_of_cancellations_ahead_of_a_burn() {
    assert_eq!(create_flooded_gateway(0).count_undelivered_cancellation_bytes(), [].into());
    let mut gateway = create_flooded_gateway(20);
    let reported_bytes = gateway.count_undelivered_cancellation_bytes()[&TARGET] as usize;
    assert!(reported_bytes.abs_diff(count_bytes_of_pass(&mut gateway)) < reported_bytes / 10);
}

/// Open bug: `journal/bug-cancellation-flood-delays-burn.md`. Two centers admit this many from one submitter.
#[test]
#[should_panic(expected = "the cancellations fill the pass")]
fn send_burn_in_one_pass_despite_flood_of_cancellations() {
    assert!(count_bytes_of_pass(&mut create_flooded_gateway(170)) < 850_000, "the cancellations fill the pass");
}
