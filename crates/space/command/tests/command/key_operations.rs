//! How a courier that has skipped a registry learns its keys.

use crate::cancellation_delivery::{create_current_boot, create_filled_courier, report_acceptances};
use crate::courier::run_pass;
use crate::ledger::*;
use orbital_command::courier::*;
use orbital_protocol::*;
use std::sync::Arc;

const GATEWAY: NodeId = NodeId::FIRST_CENTER;
const START: MissionTime = MissionTime::ZERO;

/// Returns a gateway with a cancellation whose key was registered and replaced, and the target at genesis.
fn create_couriers(ledger: &mut Ledger) -> [Courier; 2] {
    let [mut gateway, target] = [GATEWAY, TARGET].map(|node| create_filled_courier(ledger, node, &[]));
    let context = ledger.keys.context.clone();
    for (sequence, key_owner) in [(0, THIRD_OPERATOR), (1, PrincipalId(501))] {
        let key = ledger.keys.create_signer(KeyOwner::Principal(key_owner)).get_ed25519_key();
        let principal = Principal { name: "name".into(), key, roles: vec![Role::Operator] };
        let actions = vec![GovernanceAction::SetPrincipal { id: THIRD_OPERATOR, principal }];
        let signed = ledger.keys.sign_queued_governance(sequence, sequence, actions);
        gateway.insert_key_operation(Source::Local, &signed).unwrap();
        ledger.change_state(|state| state.apply_governance(&context, &signed).unwrap());
    }
    gateway.set_root_state(START, Arc::new(ledger.head.state.clone()));
    let bundle = ledger.log_order(&create_routine(0).create_cancellation([0; 16]), &[THIRD_OPERATOR]);
    gateway.insert_bundle(START, Source::Local, bundle).unwrap();
    [gateway, target]
}

/// Returns the number of operations that `gateway` has sent.
fn exchange_messages(gateway: &mut Courier, target: &mut Courier, kind: SessionKind) -> usize {
    gateway.open_session(START, TARGET, kind);
    target.open_session(START, GATEWAY, kind);
    if kind == SessionKind::TwoWayPass {
        gateway.handle_message(START, TARGET, target.poll_message(START, GATEWAY, Urgency::Normal).unwrap(), true);
    }
    let messages = Vec::from_iter(std::iter::from_fn(|| gateway.poll_message(START, TARGET, Urgency::Normal)));
    messages.iter().for_each(|message| target.handle_message(START, GATEWAY, message.clone(), true));
    target.handle_timeout(START);
    count_operations(&messages)
}

fn count_operations(messages: &[CourierMessage]) -> usize {
    let get_count = |message: &CourierMessage| match message {
        CourierMessage::KeyOperations(operations) => operations.len(),
        _ => 0,
    };
    messages.iter().map(get_count).sum()
}

#[test]
fn store_cancellation_of_skipped_key_whether_the_head_arrives_first_or_last() {
    for kind in [SessionKind::TwoWayPass, SessionKind::OneWayPass] {
        for is_head_first in [false, true] {
            let mut ledger = Ledger::new();
            let [mut gateway, mut target] = create_couriers(&mut ledger);
            let root = Arc::new(ledger.head.state.clone());
            if is_head_first {
                target.set_root_state(START, root.clone());
            }
            exchange_messages(&mut gateway, &mut target, kind);
            target.set_root_state(START, root);
            assert_eq!(target.get_status().bundle_count, 1, "{kind:?}, is_head_first {is_head_first}");
        }
    }
}

#[test]
fn send_key_operations_once_and_only_on_request() {
    let mut ledger = Ledger::new();
    let [mut gateway, mut target] = create_couriers(&mut ledger);
    target.set_root_state(START, Arc::new(ledger.head.state.clone()));
    assert_eq!([(); 2].map(|()| exchange_messages(&mut gateway, &mut target, SessionKind::TwoWayPass)), [2, 0]);
    assert_eq!(count_operations(&run_pass(&mut gateway, START, TARGET)), 0);
}

#[test]
fn send_key_operations_in_every_one_way_pass_with_the_cancellation_of_an_accepted_command() {
    let mut ledger = Ledger::new();
    let [mut gateway, mut target] = create_couriers(&mut ledger);
    let command = ledger.log_order(&create_routine(0), &BOTH_OPERATORS);
    gateway.insert_bundle(START, Source::Local, command.clone()).unwrap();
    report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&command]);
    assert_eq!([(); 5].map(|()| exchange_messages(&mut gateway, &mut target, SessionKind::OneWayPass)), [2; 5]);
}
