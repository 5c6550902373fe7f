//! No quota, epoch, eviction or lost frame separates a command from its cancellation.

use crate::courier::{create_courier, list_sent_indexes, restore_courier, run_pass, send_bundle};
use crate::ledger::*;
use crate::satellite::{TestSatellite, create_timed_burn, from_minutes};
use orbital_command::courier::*;
use orbital_contact_plan::ContactPlan;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use std::sync::Arc;

const GATEWAY: NodeId = NodeId::FIRST_CENTER;
const CARRIER: NodeId = NodeId(1);
const START: MissionTime = MissionTime::ZERO;
const OWNER: PrincipalId = BOTH_OPERATORS[0];

pub fn log_cancellation(ledger: &mut Ledger, order: &CommandOrder, signer: PrincipalId) -> Arc<CommandBundle> {
    ledger.log_order(&order.create_cancellation([0; 16]), &[signer])
}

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
    courier.handle_message(START, peer, CourierMessage::Inventory { tags, is_starting: false }, true);
}

pub fn poll_indexes(courier: &mut Courier, peer: NodeId) -> Vec<u64> {
    let messages = Vec::from_iter(std::iter::from_fn(|| courier.poll_message(START, peer, Urgency::Normal)));
    list_sent_indexes(&messages).concat()
}

/// Gives `courier` the links with which a target that runs `boot` accepts `bundles`.
pub fn report_acceptances(ledger: &Ledger, courier: &mut Courier, boot: BootId, bundles: &[&Arc<CommandBundle>]) {
    report_boot(ledger, courier, ChainConfig { boot, is_disk_current: true, disk_time: START }, bundles);
}

fn report_boot(ledger: &Ledger, courier: &mut Courier, config: ChainConfig, bundles: &[&Arc<CommandBundle>]) {
    let mut target = create_courier(ledger, TARGET, ContactPlan::default());
    target.start_chain(START, config, Arc::default());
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

/// Cancels commands that `courier` lacks, until it refuses a cancellation of `signer`.
fn fill_cancellation_quota(ledger: &mut Ledger, courier: &mut Courier, signer: PrincipalId) {
    for nonce in 1000.. {
        let mut order = create_burn(nonce).create_cancellation([0; 16]);
        order.extensions.reason = Some("x".repeat(MAX_REASON_BYTES));
        if courier.insert_bundle(START, Source::Local, ledger.log_order(&order, &[signer])).is_err() {
            break;
        }
    }
    // The last bundles are as small as any later one.
    for nonce in 100_000..100_002 {
        let _ = courier.insert_bundle(START, Source::Local, log_cancellation(ledger, &create_burn(nonce), signer));
    }
}

#[test]
fn deliver_cancellation_after_end_of_its_epoch() {
    for status in [EpochStatus::Closed, EpochStatus::Forked { culprits: Vec::new() }] {
        let mut ledger = Ledger::new();
        let burn = ledger.finalize_order(&create_burn(1));
        let cancellation = log_cancellation(&mut ledger, &create_burn(1), OWNER);
        let couriers = [GATEWAY, CARRIER].map(|node| create_filled_courier(&ledger, node, &[&burn, &cancellation]));
        let root = set_epoch_status(&mut ledger, status);
        for mut courier in couriers {
            courier.set_root_state(START, root.clone());
            assert_eq!(list_indexes_of_pass(&mut courier, TARGET), [cancellation.index]);
        }
        assert_eq!(create_filled_courier(&ledger, TARGET, &[&cancellation]).get_status().bundle_count, 1);
    }
}

#[test]
fn withhold_command_until_target_signs_that_it_has_the_cancellation() {
    for (peer, kind) in [(TARGET, SessionKind::TwoWayPass), (NodeId(1002), SessionKind::Wan)] {
        let mut ledger = Ledger::new();
        let burn = ledger.finalize_order(&create_burn(1));
        let cancellation = log_cancellation(&mut ledger, &create_burn(1), BOTH_OPERATORS[1]);
        let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn, &cancellation]);
        open_session(&mut gateway, peer, kind, Vec::new());
        assert_eq!(poll_indexes(&mut gateway, peer), [cancellation.index]);
        let unrelated = ledger.log_order(&create_routine(2), &[OWNER]);
        gateway.insert_bundle(START, Source::Local, unrelated.clone()).unwrap();
        assert_eq!(poll_indexes(&mut gateway, peer), [unrelated.index], "{kind:?}");
        report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&cancellation]);
        assert_eq!(poll_indexes(&mut gateway, peer), [burn.index], "{kind:?}");
    }
}

/// Returns a gateway with a burn and its approver's cancellation, which the target has accepted before a restart. Also
/// returns the burn's index, and the cancellation's inventory tags in this release and in 10e8ad4.
fn create_gateway_after_restart_of_target() -> (Courier, u64, [Tag; 2]) {
    let mut ledger = Ledger::new();
    let burn = ledger.finalize_order(&create_burn(1));
    let cancellation = log_cancellation(&mut ledger, &create_burn(1), BOTH_OPERATORS[1]);
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn, &cancellation]);
    report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&cancellation]);
    let unrelated = ledger.log_order(&create_routine(2), &[OWNER]);
    report_acceptances(&ledger, &mut gateway, BootId::derive(&[1; 32]), &[&unrelated]);
    let order = &cancellation.get_command().unwrap().order;
    (gateway, burn.index, [Tag::from_signers(order, &[BOTH_OPERATORS[1]].into()), Tag::from_order(order)])
}

#[test]
fn release_command_to_restarted_target_only_if_it_lists_the_cancellation() {
    let (mut gateway, burn_index, [copy_tag, order_tag]) = create_gateway_after_restart_of_target();
    for (tags, is_released) in [(Vec::new(), false), (vec![copy_tag], true), (vec![order_tag], true)] {
        open_session(&mut gateway, TARGET, SessionKind::TwoWayPass, tags);
        assert_eq!(poll_indexes(&mut gateway, TARGET).contains(&burn_index), is_released);
    }
}

#[test]
fn release_command_to_carrier_after_restart_of_target() {
    let (mut gateway, burn_index, [copy_tag, _]) = create_gateway_after_restart_of_target();
    open_session(&mut gateway, CARRIER, SessionKind::TwoWayPass, vec![copy_tag]);
    assert!(poll_indexes(&mut gateway, CARRIER).contains(&burn_index), "the burn is withheld from the carrier");
}

#[test]
fn release_command_without_inventory_of_target_only_if_every_later_boot_had_a_current_disk() {
    for disk_states in [[true, true], [true, false], [false, true]] {
        let mut ledger = Ledger::new();
        let burn = ledger.finalize_order(&create_burn(1));
        let cancellation = log_cancellation(&mut ledger, &create_burn(1), BOTH_OPERATORS[1]);
        let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn, &cancellation]);
        report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&cancellation]);
        for (seed, is_disk_current) in (1..).zip(disk_states) {
            let config = ChainConfig { boot: BootId::derive(&[seed; 32]), is_disk_current, disk_time: START };
            report_boot(&ledger, &mut gateway, config, &[]);
        }
        let is_released = disk_states == [true, true];
        open_session(&mut gateway, CARRIER, SessionKind::TwoWayPass, Vec::new());
        let expected = if is_released { burn.index } else { cancellation.index };
        assert_eq!(poll_indexes(&mut gateway, CARRIER), [expected], "{disk_states:?}");
        gateway.open_session(START, TARGET, SessionKind::OneWayPass);
        assert_eq!(poll_indexes(&mut gateway, TARGET).contains(&burn.index), is_released, "{disk_states:?}");
    }
}

#[test]
fn replace_receipt_with_root_proof_and_send_bundle_again_in_same_pass() {
    for order in [create_routine(1), create_burn(1).create_cancellation([0; 16])] {
        for is_proof_first in [false, true] {
            let mut ledger = Ledger::new();
            let with_receipt = ledger.log_order(&order, &[OWNER]);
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
}

#[test]
fn store_and_send_first_the_cancellation_of_held_command_beyond_quota() {
    let mut ledger = Ledger::new();
    let burn = ledger.finalize_order(&create_burn(1));
    let mut carrier = create_filled_courier(&ledger, CARRIER, &[&burn]);
    fill_cancellation_quota(&mut ledger, &mut carrier, OWNER);
    let cancellation = log_cancellation(&mut ledger, &create_burn(1), OWNER);
    carrier.insert_bundle(START, Source::Local, cancellation.clone()).unwrap();
    let repetition = ledger.log_order(&create_burn(1).create_cancellation([1; 16]), &[OWNER]);
    assert_eq!(carrier.insert_bundle(START, Source::Local, repetition), Err(BundleError::QuotaExceeded));
    let state = carrier.take_state().unwrap();
    for mut courier in [carrier, restore_courier(&ledger, START, CARRIER, ContactPlan::default(), state)] {
        let indexes = list_indexes_of_pass(&mut courier, TARGET);
        assert_eq!(indexes[0], cancellation.index);
        assert!(!indexes.contains(&burn.index));
    }
}

#[test]
fn withhold_command_that_follows_its_refused_cancellation() {
    for (signer, is_withheld) in [(OWNER, true), (THIRD_OPERATOR, false)] {
        let mut ledger = Ledger::new();
        ledger.add_third_operator();
        let mut carrier = create_filled_courier(&ledger, CARRIER, &[]);
        fill_cancellation_quota(&mut ledger, &mut carrier, signer);
        let cancellation = log_cancellation(&mut ledger, &create_burn(1), signer);
        assert_eq!(carrier.insert_bundle(START, Source::Local, cancellation.clone()), Err(BundleError::QuotaExceeded));
        let burn = ledger.finalize_order(&create_burn(1));
        carrier.insert_bundle(START, Source::Local, burn.clone()).unwrap();
        let mut restarted =
            restore_courier(&ledger, START, CARRIER, ContactPlan::default(), carrier.take_state().unwrap());
        for courier in [&mut carrier, &mut restarted] {
            assert_eq!(!list_indexes_of_pass(courier, TARGET).contains(&burn.index), is_withheld);
        }
        carrier.handle_timeout(from_hours(1));
        let mut events = std::iter::from_fn(|| carrier.poll_event());
        assert_eq!(events.any(|event| event == Event::BundlesDropped), is_withheld);
        assert_eq!(carrier.insert_bundle(START, Source::Local, cancellation).is_ok(), is_withheld);
    }
}

#[test]
fn keep_cancellation_of_held_command_when_other_groups_fill_the_store() {
    let mut ledger = Ledger::new();
    let mut carrier = create_filled_courier(&ledger, CARRIER, &[]);
    let order = CommandOrder { not_before: from_hours(2), ..create_burn(1) };
    let cancellation = log_cancellation(&mut ledger, &order, OWNER);
    let burn = ledger.finalize_order(&order);
    carrier.insert_bundle(from_hours(1), Source::Local, cancellation.clone()).unwrap();
    carrier.insert_bundle(START, Source::Local, burn.clone()).unwrap();
    fill_cancellation_quota(&mut ledger, &mut carrier, OWNER);
    let bytes = create_telecommand_packet(HOUSEKEEPING_APID, &[0; 4000]).unwrap();
    for nonce in 0..400 {
        let order = CommandOrder { action: CommandAction::Packet { bytes: bytes.clone() }, ..create_routine(nonce) };
        let signer = BOTH_OPERATORS[nonce as usize % 2];
        let _ = carrier.insert_bundle(START, Source::Local, ledger.log_order(&order, &[signer]));
    }
    let indexes = list_indexes_of_pass(&mut carrier, TARGET);
    assert!(indexes.contains(&cancellation.index) && !indexes.contains(&burn.index));
}

#[test]
fn withhold_command_whose_cancellation_is_of_an_unknown_epoch() {
    let mut ledger = Ledger::new();
    let burn = ledger.finalize_order(&create_burn(1));
    let mut cancellation = (*log_cancellation(&mut ledger, &create_burn(1), OWNER)).clone();
    let CommandFinality::GroundFinal(receipt) = &mut cancellation.finality else { unreachable!() };
    receipt.checkpoint.log.epoch += 1;
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn]);
    open_session(&mut gateway, TARGET, SessionKind::TwoWayPass, Vec::new());
    assert!(gateway.insert_bundle(START, Source::Local, Arc::new(cancellation)).is_err());
    assert_eq!(poll_indexes(&mut gateway, TARGET), [0; 0]);
}

#[test]
fn verify_cancellation_from_peer_whose_commands_have_failed() {
    let mut ledger = Ledger::new();
    let routines = Vec::from_iter((0..40).map(|nonce| ledger.log_order(&create_routine(nonce), &[OWNER])));
    let cancellation = log_cancellation(&mut ledger, &create_burn(1), OWNER);
    let cancellation = ledger.finalize_bundle(&cancellation);
    set_epoch_status(&mut ledger, EpochStatus::Closed);
    let mut target = create_filled_courier(&ledger, TARGET, &[]);
    routines.iter().chain([&cancellation]).for_each(|bundle| send_bundle(&mut target, GATEWAY, bundle));
    assert_eq!(Vec::from_iter(target.list_bundles().map(|(_, bundle)| bundle)), [&cancellation]);
}

#[test]
fn uplink_cancellation_of_command_on_board_while_unable_to_log() {
    let mut ledger = Ledger::new();
    let burn = ledger.finalize_order(&create_burn(1));
    let [cancellation, other] = [1, 2].map(|nonce| log_cancellation(&mut ledger, &create_burn(nonce), OWNER));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn, &cancellation, &other]);
    gateway.set_exhausted_shares(&[Share::Operator(OWNER, Priority::Cancellation)].into());
    open_session(&mut gateway, TARGET, SessionKind::TwoWayPass, vec![Tag::from_order(&create_burn(1))]);
    assert_eq!(poll_indexes(&mut gateway, TARGET), [cancellation.index]);
}

#[test]
fn repeat_cancellation_of_accepted_command_in_every_one_way_pass() {
    let mut ledger = Ledger::new();
    let burn = ledger.finalize_order(&create_burn(1));
    let cancellation = log_cancellation(&mut ledger, &create_burn(1), OWNER);
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn, &cancellation]);
    report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&burn]);
    for pass_number in 1..20 {
        gateway.open_session(START, TARGET, SessionKind::OneWayPass);
        assert_eq!(poll_indexes(&mut gateway, TARGET), [cancellation.index], "pass {pass_number}");
    }
}

#[test]
fn send_cancellation_of_second_approver_with_only_the_copy_that_it_signed() {
    for is_burn_on_board in [false, true] {
        let mut ledger = Ledger::new();
        ledger.add_third_operator();
        let first_copy = ledger.finalize_order(&create_burn(1));
        let second_copy = ledger.log_order(&create_burn(1), &[THIRD_OPERATOR, BOTH_OPERATORS[1]]);
        let second_copy = ledger.finalize_bundle(&second_copy);
        let cancellation = log_cancellation(&mut ledger, &create_burn(1), THIRD_OPERATOR);
        let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&first_copy, &second_copy, &cancellation]);
        assert_eq!(list_indexes_of_pass(&mut gateway, TARGET), [cancellation.index]);
        let accepted = if is_burn_on_board { &first_copy } else { &cancellation };
        report_acceptances(&ledger, &mut gateway, create_current_boot(), &[accepted]);
        assert_eq!(list_indexes_of_pass(&mut gateway, TARGET), [cancellation.index, second_copy.index]);
    }
}

#[test]
fn apply_every_cancellation_that_precedes_the_head_with_its_signer() {
    let mut ledger = Ledger::new();
    let mut target = create_filled_courier(&ledger, TARGET, &[]);
    ledger.add_third_operator();
    for nonce in 0..50 {
        send_bundle(&mut target, GATEWAY, &log_cancellation(&mut ledger, &create_burn(nonce), THIRD_OPERATOR));
    }
    target.set_root_state(START, Arc::new(ledger.head.state.clone()));
    assert_eq!(target.get_status().bundle_count, 50);
}

#[test]
fn keep_deferred_cancellation_and_request_the_commands_that_were_dropped() {
    let mut ledger = Ledger::new();
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
    ledger.add_third_operator();
    let mut bundles = vec![log_cancellation(&mut ledger, &create_burn(0), THIRD_OPERATOR)];
    bundles.extend((0..150).map(|nonce| ledger.log_order(&create_routine(nonce), &[THIRD_OPERATOR])));
    for validator in (1..=7).map(ValidatorId) {
        for bundle in &bundles {
            assert!(
                gateway.insert_bundle(START, Source::Validator(TestFleet::LOG, validator), bundle.clone()).is_err()
            );
        }
    }
    gateway.set_root_state(START, Arc::new(ledger.head.state.clone()));
    assert!(gateway.list_bundles().any(|(_, bundle)| *bundle == bundles[0]));
    assert!(std::iter::from_fn(|| gateway.poll_event()).any(|event| event == Event::BundlesDropped));
}

#[test]
fn withhold_new_command_after_a_start_only_behind_an_earlier_one_that_its_target_lacks() {
    for is_on_board in [true, false] {
        let mut ledger = Ledger::new();
        let burns = [0, 1].map(|time_ms| {
            ledger.time = MissionTime(time_ms);
            ledger.finalize_order(&create_burn(time_ms.into()))
        });
        let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burns[0]]);
        report_acceptances(&ledger, &mut gateway, create_current_boot(), is_on_board.then_some(&burns[0]).as_slice());
        gateway.set_store_status(StoreStatus::CatchingUp { start_time: START });
        open_session(&mut gateway, TARGET, SessionKind::TwoWayPass, Vec::new());
        assert_eq!(poll_indexes(&mut gateway, TARGET), [0; 0]);
        gateway.insert_bundle(START, Source::Validator(TestFleet::LOG, ValidatorId(1)), burns[1].clone()).unwrap();
        let early_indexes = poll_indexes(&mut gateway, TARGET);
        gateway.set_store_status(StoreStatus::Unconfirmed);
        let expected = if is_on_board { [vec![1], vec![0]] } else { [vec![], vec![0, 1]] };
        assert_eq!([early_indexes, poll_indexes(&mut gateway, TARGET)], expected);
    }
}

#[test]
fn delay_overdue_burn_only_for_flood_of_cancellations_by_one_of_its_signers() {
    let cases = [(THIRD_OPERATOR, None, 1), (THIRD_OPERATOR, Some(BOTH_OPERATORS[1]), 0), (BOTH_OPERATORS[1], None, 0)];
    for (flooder, canceller, expected_count) in cases {
        let mut satellite = TestSatellite::new();
        satellite.ledger.add_third_operator();
        let order = create_timed_burn(1, from_hours(1), Some(from_hours(1).0));
        satellite.uplink_order(&order);
        let ledger = &mut satellite.ledger;
        let mut carrier = create_filled_courier(ledger, CARRIER, &[]);
        let flood = (1..600).map(|nonce| (if nonce == 1 { order.clone() } else { create_burn(nonce) }, flooder));
        for (order, signer) in flood.chain(canceller.map(|signer| (order.clone(), signer))) {
            carrier.insert_bundle(START, Source::Local, log_cancellation(ledger, &order, signer)).unwrap();
        }
        satellite.restart_gate_at(from_minutes(65));
        let briefing = carrier.create_briefing(satellite.now, TARGET, (0, 0));
        let partial_briefing = carrier.create_partial_briefing(TARGET, &briefing).unwrap().limit_size();
        for peer in [CARRIER, NodeId(2)] {
            satellite.receive_briefing(peer, partial_briefing.clone(), true);
        }
        assert_eq!(satellite.executed.len(), expected_count, "flooder {flooder:?}, canceller {canceller:?}");
    }
}

#[test]
fn send_no_burn_after_a_start_before_the_cancellation_of_another_center_arrives() {
    for is_stored in [true, false] {
        let mut ledger = Ledger::new();
        let burn = ledger.finalize_order(&create_burn(1));
        let mut gateway = create_filled_courier(&ledger, GATEWAY, is_stored.then_some(&burn).as_slice());
        let now = MissionTime(1000);
        gateway.set_store_status(StoreStatus::CatchingUp { start_time: START });
        open_session(&mut gateway, TARGET, SessionKind::TwoWayPass, Vec::new());
        gateway.insert_bundle(now, Source::Validator(TestFleet::LOG, ValidatorId(1)), burn).unwrap();
        assert_eq!(poll_indexes(&mut gateway, TARGET), [0; 0], "is_stored {is_stored}");
        let source = Source::Validator(LogId { center: NodeId(1002), epoch: 0 }, ValidatorId(1));
        gateway.insert_bundle(now, source, log_cancellation(&mut ledger, &create_burn(1), BOTH_OPERATORS[0])).unwrap();
        gateway.set_store_status(StoreStatus::Current);
        assert_eq!(poll_indexes(&mut gateway, TARGET), [1], "is_stored {is_stored}");
    }
}
