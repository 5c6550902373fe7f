//! What a gateway keeps from a satellite whose image would lose a cancellation over it.

use crate::cancellation_delivery::*;
use crate::courier::list_sent_indexes;
use crate::{ledger::*, satellite::GATEWAY};
use orbital_command::courier::*;
use orbital_protocol::*;
use std::collections::BTreeSet;
use std::sync::Arc;

const START: MissionTime = MissionTime::ZERO;
const OWNER: PrincipalId = BOTH_OPERATORS[0];
const EARLIER_BOOT: BootId = BootId([0; 16]);

fn log_cancellations(ledger: &mut Ledger, gateway: &mut Courier, nonces: std::ops::Range<u128>, signer: PrincipalId) {
    for nonce in nonces {
        gateway.insert_bundle(START, Source::Local, log_cancellation(ledger, &create_burn(nonce), signer)).unwrap();
    }
}

#[test]
fn leave_pending_records_of_earlier_image_to_cancellations_of_its_commands() {
    for (boot, expected_count) in [(EARLIER_BOOT, 1 + 96), (create_current_boot(), 1 + 128)] {
        let mut ledger = Ledger::new();
        let burn = ledger.finalize_order(&create_burn(128));
        let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn]);
        report_acceptances(&ledger, &mut gateway, boot, &[&burn]);
        log_cancellations(&mut ledger, &mut gateway, 0..129, OWNER);
        for peer in [TARGET, NodeId(1)] {
            let indexes = list_indexes_of_pass(&mut gateway, peer);
            assert_eq!((indexes[0], indexes.len()), (129, expected_count), "peer {peer}");
        }
    }
}

#[test]
fn leave_finished_records_of_earlier_image_to_cancellations_of_its_commands() {
    let mut ledger = Ledger::new();
    let burn = ledger.finalize_order(&create_burn(1));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn]);
    report_acceptances(&ledger, &mut gateway, EARLIER_BOOT, &[&burn]);
    let signer = ledger.keys.create_signer(KeyOwner::Satellite(TARGET));
    for nonce in 1000..1768 {
        let command = create_burn(nonce).compute_id();
        let outcome =
            Outcome { command, center: GATEWAY, satellite: TARGET, kind: OutcomeKind::Cancelled, time: START };
        gateway.insert_report(START, Report::Unchained(outcome.sign(&ledger.keys.context, &*signer))).unwrap();
    }
    log_cancellations(&mut ledger, &mut gateway, 1..3, OWNER);
    assert_eq!(list_indexes_of_pass(&mut gateway, TARGET), [1]);
}

#[test]
fn send_earlier_image_few_receipts_of_an_ended_epoch_and_every_root_proof() {
    let mut ledger = Ledger::new();
    let burns = Vec::from_iter((0..40).map(|nonce| ledger.finalize_order(&create_burn(nonce))));
    let cancellations = Vec::from_iter((0..40).map(|nonce| log_cancellation(&mut ledger, &create_burn(nonce), OWNER)));
    let proven = Vec::from_iter(cancellations.iter().map(|bundle| ledger.finalize_bundle(bundle)));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &Vec::from_iter(burns.iter().chain(&cancellations)));
    report_acceptances(&ledger, &mut gateway, EARLIER_BOOT, &[]);
    gateway.set_root_state(START, set_epoch_status(&mut ledger, EpochStatus::Closed));
    assert_eq!(list_indexes_of_pass(&mut gateway, TARGET), Vec::from_iter(40..48));
    proven.iter().for_each(|bundle| gateway.insert_bundle(START, Source::Local, Arc::clone(bundle)).unwrap());
    assert_eq!(list_indexes_of_pass(&mut gateway, TARGET), Vec::from_iter(40..80));
}

#[test]
fn send_fewer_cancellations_before_the_root_head_than_a_peer_may_reject() {
    let mut ledger = Ledger::new();
    let operators = Vec::from_iter((900..905).map(PrincipalId));
    operators.iter().for_each(|id| ledger.add_principal(*id, Role::Operator));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
    operators.iter().for_each(|id| log_cancellations(&mut ledger, &mut gateway, 0..8, *id));
    open_session(&mut gateway, TARGET, SessionKind::TwoWayPass, Vec::new());
    let counts = [Urgency::Immediate, Urgency::Normal].map(|urgency| {
        let messages = Vec::from_iter(std::iter::from_fn(|| gateway.poll_message(START, TARGET, urgency)));
        list_sent_indexes(&messages).concat().len()
    });
    assert_eq!(counts, [16, 24]);
}

/// Returns a gateway that holds `command_count` routine commands, each followed in the log by its cancellation.
fn create_gateway_with_cancelled_commands(command_count: u128) -> Courier {
    let mut ledger = Ledger::new();
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
    report_acceptances(&ledger, &mut gateway, EARLIER_BOOT, &[]);
    for order in (0..command_count).map(create_routine) {
        gateway.insert_bundle(START, Source::Local, ledger.log_order(&order, &[OWNER])).unwrap();
        gateway.insert_bundle(START, Source::Local, log_cancellation(&mut ledger, &order, OWNER)).unwrap();
    }
    gateway
}

#[test]
fn send_earlier_image_the_cancellation_of_a_command_that_only_a_carrier_lists() {
    let mut gateway = create_gateway_with_cancelled_commands(800);
    open_session(&mut gateway, NodeId(1), SessionKind::TwoWayPass, vec![Tag::from_order(&create_routine(799))]);
    gateway.close_session(NodeId(1));
    open_session(&mut gateway, TARGET, SessionKind::TwoWayPass, Vec::new());
    assert_eq!(poll_indexes(&mut gateway, TARGET).len(), 800);
}

#[test]
fn leave_records_of_earlier_image_free_although_cancelled_commands_are_held() {
    let mut gateway = create_gateway_with_cancelled_commands(1152);
    let mut cancelled_tags = BTreeSet::new();
    // The target lists each command that it has cancelled, before the gateway has that outcome.
    for _ in 0..2 {
        open_session(&mut gateway, TARGET, SessionKind::TwoWayPass, Vec::from_iter(cancelled_tags.clone()));
        let nonces = poll_indexes(&mut gateway, TARGET).into_iter().map(|index| u128::from(index / 2));
        cancelled_tags.extend(nonces.map(|nonce| Tag::from_order(&create_routine(nonce))));
    }
    let record_count = 2 * cancelled_tags.len();
    assert!(record_count < 2048, "cancellations of unsent commands fill the gate: record_count is {record_count}");
}

fn report_outcome(ledger: &Ledger, gateway: &mut Courier, command: CommandId, kind: OutcomeKind, time: MissionTime) {
    let signer = ledger.keys.create_signer(KeyOwner::Satellite(TARGET));
    let outcome = Outcome { command, center: GATEWAY, satellite: TARGET, kind, time };
    gateway.insert_report(START, Report::Unchained(outcome.sign(&ledger.keys.context, &*signer))).unwrap();
}

/// Gives `gateway` a routine command of `operator` and its cancellation, and returns the index of the latter.
fn cancel_routine(ledger: &mut Ledger, gateway: &mut Courier, order: &CommandOrder, operator: PrincipalId) -> u64 {
    gateway.insert_bundle(START, Source::Local, ledger.log_order(order, &[operator])).unwrap();
    let cancellation = log_cancellation(ledger, order, operator);
    gateway.insert_bundle(START, Source::Local, cancellation.clone()).unwrap();
    cancellation.index
}

/// Returns a gateway whose target has applied 896 cancellations of `OWNER` to commands that were not on board.
fn create_gateway_at_record_limit() -> (Ledger, Courier) {
    let mut ledger = Ledger::new();
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
    report_acceptances(&ledger, &mut gateway, EARLIER_BOOT, &[]);
    for order in (0..896).map(create_routine) {
        cancel_routine(&mut ledger, &mut gateway, &order, OWNER);
        report_outcome(&ledger, &mut gateway, order.compute_id(), OutcomeKind::Cancelled, START);
        let cancellation = order.create_cancellation([0; 16]).compute_id();
        report_outcome(&ledger, &mut gateway, cancellation, OutcomeKind::Executed, START);
    }
    (ledger, gateway)
}

#[test]
fn count_records_of_earlier_image_per_operator_across_a_restart_until_they_are_pruned() {
    let (mut ledger, mut gateway) = create_gateway_at_record_limit();
    let pruning_time = create_routine(0).not_after.add_ms(from_hours(49).0);
    let [own_index, other_index] = [0, 1].map(|index| {
        let order = CommandOrder { not_after: pruning_time, ..create_routine(1000 + index as u128) };
        cancel_routine(&mut ledger, &mut gateway, &order, BOTH_OPERATORS[index])
    });
    let state = codec::decode(&codec::encode(&gateway.take_state().unwrap())).unwrap();
    let mut gateway = crate::courier::restore_courier(&ledger, START, GATEWAY, Default::default(), state);
    assert_eq!(list_indexes_of_pass(&mut gateway, TARGET), [other_index]);
    gateway.handle_timeout(pruning_time);
    let indexes = list_sent_indexes(&crate::courier::run_pass(&mut gateway, pruning_time, TARGET)).concat();
    assert!(indexes.contains(&own_index));
}

#[test]
fn use_reserved_records_of_earlier_image_for_commands_that_have_left_the_ground() {
    let (mut ledger, mut gateway) = create_gateway_at_record_limit();
    let [uplinked, carried, unsent, on_board] = [1000, 1001, 1002, 1003].map(create_routine);
    gateway.insert_bundle(START, Source::Local, ledger.log_order(&uplinked, &[OWNER])).unwrap();
    assert_eq!(list_indexes_of_pass(&mut gateway, NodeId(2)).len(), 1);
    let indexes = [&uplinked, &carried, &unsent].map(|order| cancel_routine(&mut ledger, &mut gateway, order, OWNER));
    open_session(&mut gateway, NodeId(1), SessionKind::TwoWayPass, vec![Tag::from_order(&carried)]);
    // Without a WAN, a gateway can lack both a command of another center and its acceptance.
    let cancellation = log_cancellation(&mut ledger, &on_board, OWNER);
    gateway.insert_bundle(START, Source::Local, cancellation.clone()).unwrap();
    open_session(&mut gateway, TARGET, SessionKind::TwoWayPass, vec![Tag::from_order(&on_board)]);
    let expected = BTreeSet::from([indexes[0], indexes[1], cancellation.index]);
    assert_eq!(BTreeSet::from_iter(poll_indexes(&mut gateway, TARGET)), expected);
}

fn replace_key_of_third_operator(ledger: &mut Ledger, gateway: &mut Courier) {
    let key = ledger.keys.create_signer(KeyOwner::Principal(PrincipalId(500))).get_ed25519_key();
    let principal = Principal { key, ..ledger.head.state.registry.principals[&THIRD_OPERATOR].clone() };
    ledger.apply_governance(GovernanceAction::SetPrincipal { id: THIRD_OPERATOR, principal });
    gateway.set_root_state(START, Arc::new(ledger.head.state.clone()));
}

/// Returns a gateway with `count` routine commands, cancelled with a key that is replaced afterwards, and the last
/// cancellation. Only the last command is on board.
fn create_gateway_after_key_rotation(count: u128) -> (Ledger, Courier, Arc<CommandBundle>) {
    let mut ledger = Ledger::new();
    ledger.add_third_operator();
    let commands = Vec::from_iter((0..count).map(|nonce| ledger.log_order(&create_routine(nonce), &[OWNER])));
    let mut cancellations =
        Vec::from_iter((0..count).map(|nonce| log_cancellation(&mut ledger, &create_routine(nonce), THIRD_OPERATOR)));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &Vec::from_iter(commands.iter().chain(&cancellations)));
    report_acceptances(&ledger, &mut gateway, EARLIER_BOOT, &[commands.last().unwrap()]);
    replace_key_of_third_operator(&mut ledger, &mut gateway);
    (ledger, gateway, cancellations.pop().unwrap())
}

#[test]
fn send_cancellation_of_command_on_board_before_the_head_that_replaces_its_key() {
    let (_, mut gateway, cancellation) = create_gateway_after_key_rotation(40);
    open_session(&mut gateway, TARGET, SessionKind::TwoWayPass, Vec::new());
    let messages = Vec::from_iter(std::iter::from_fn(|| gateway.poll_message(START, TARGET, Urgency::Immediate)));
    assert!(list_sent_indexes(&messages).concat().contains(&cancellation.index));
}

/// An earlier image verifies a bundle without a key history. See journal/bug-earlier-gate-rejects-replaced-key.md.
#[test]
#[should_panic(expected = "the earlier image rejects the cancellation")]
fn cancel_command_on_earlier_image_that_knows_the_replacement_of_the_key() {
    let (ledger, mut gateway, cancellation) = create_gateway_after_key_rotation(1);
    assert_eq!(list_indexes_of_pass(&mut gateway, TARGET), [cancellation.index]);
    let result = cancellation.verify(&ledger.keys.create_verifier(), &ledger.head.state);
    result.expect("the earlier image rejects the cancellation");
}

/// The gate has records for 1,024 of them. See journal/bug-held-cancellations-fill-earlier-gate.md.
#[test]
#[should_panic(expected = "a carrier can deliver a cancelled command")]
fn cancel_more_carried_commands_than_an_earlier_image_can_record() {
    let mut gateway = create_gateway_with_cancelled_commands(1152);
    let tags = (0..1152).map(|nonce| Tag::from_order(&create_routine(nonce))).collect();
    open_session(&mut gateway, NodeId(1), SessionKind::TwoWayPass, tags);
    open_session(&mut gateway, TARGET, SessionKind::TwoWayPass, Vec::new());
    assert_eq!(poll_indexes(&mut gateway, TARGET).len(), 1152, "a carrier can deliver a cancelled command");
}
