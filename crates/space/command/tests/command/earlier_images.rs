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

/// See journal/bug-held-cancellations-fill-earlier-gate.md.
#[test]
#[should_panic(expected = "cancellations of unsent commands fill the gate")]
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
