//! Who may cancel a command.

use crate::{ledger::*, satellite::*};
use orbital_protocol::{OutcomeKind::*, *};

fn create_satellite() -> TestSatellite {
    let mut satellite = TestSatellite::new();
    satellite.ledger.add_third_operator();
    satellite
}

#[test]
fn cancel_burn_only_for_its_own_signer_or_two_people() {
    let cases: [(_, &[PrincipalId], _); 5] = [
        (create_burn(1), &[THIRD_OPERATOR], [Executed, CancelledTooLate]),
        (create_burn(1), &BOTH_OPERATORS[..1], [Cancelled, Executed]),
        (create_burn(1), &BOTH_OPERATORS[1..], [Cancelled, Executed]),
        (create_burn(1), &[THIRD_OPERATOR, BOTH_OPERATORS[1]], [Cancelled, Executed]),
        (create_routine(1), &[THIRD_OPERATOR], [Cancelled, Executed]),
    ];
    for (order, signers, expected) in cases {
        for is_cancellation_first in [false, true] {
            let mut satellite = create_satellite();
            let order = CommandOrder { execute_at: (!is_cancellation_first).then_some(from_hours(2)), ..order.clone() };
            if !is_cancellation_first {
                satellite.uplink_order(&order);
            }
            let bundle = satellite.ledger.log_order(&order.create_cancellation([0; 16]), signers);
            let _ = satellite.uplink_bundle(&bundle);
            satellite.restart_gate();
            let command = satellite.uplink_order(&order);
            satellite.run_gate_until(from_hours(3));
            satellite.uplink_bundle(&bundle).unwrap();
            let cancellation = order.create_cancellation([0; 16]).compute_id();
            let kinds = [command, cancellation].map(|id| *satellite.list_outcomes(id).last().unwrap());
            assert_eq!(kinds, expected, "signers {signers:?}, is_cancellation_first {is_cancellation_first}");
        }
    }
}

#[test]
fn cancel_unseen_command_for_its_owner_and_no_impostor() {
    let mut satellite = create_satellite();
    let mut order = create_burn(1);
    order.extensions.owner = Some(BOTH_OPERATORS[0]);
    let mut forged = order.create_cancellation([0; 16]);
    forged.extensions.owner = Some(THIRD_OPERATOR);
    satellite.uplink_signed_order(&forged, &[THIRD_OPERATOR]);
    satellite.uplink_signed_order(&order.create_cancellation([1; 16]), &[THIRD_OPERATOR]);
    assert_eq!(satellite.list_outcomes(order.compute_id()), []);
    satellite.uplink_signed_order(&order.create_cancellation([2; 16]), &BOTH_OPERATORS[..1]);
    assert_eq!(satellite.list_outcomes(order.compute_id()), [Cancelled]);
}

#[test]
fn apply_cancellation_that_follows_copy_without_authority() {
    for is_burn_first in [false, true] {
        let mut satellite = create_satellite();
        let order = create_timed_burn(1, from_hours(10), None);
        let cancellation = order.create_cancellation([1; 16]);
        let copy = satellite.ledger.log_order(&cancellation, &[THIRD_OPERATOR]);
        if is_burn_first {
            satellite.uplink_order(&order);
            satellite.assert_ignored(&copy, orbital_command::GateError::NoAuthority);
        } else {
            satellite.uplink_bundle(&copy).unwrap();
            satellite.uplink_order(&order);
        }
        satellite.uplink_signed_order(&cancellation, &BOTH_OPERATORS[1..]);
        assert_eq!(satellite.list_outcomes(order.compute_id()), [Accepted, Cancelled], "is_burn_first {is_burn_first}");
    }
}

#[test]
fn apply_cancellation_after_revocation_of_signer_of_waiting_copy() {
    let mut satellite = create_satellite();
    let cancellation = create_burn(1).create_cancellation([1; 16]);
    satellite.uplink_signed_order(&cancellation, &[THIRD_OPERATOR]);
    satellite.ledger.apply_governance(GovernanceAction::RevokePrincipal { id: THIRD_OPERATOR });
    satellite.run_gate_at(from_hours(1));
    satellite.uplink_signed_order(&cancellation, &BOTH_OPERATORS);
    assert_eq!(satellite.list_outcomes(create_burn(1).compute_id()), [Cancelled]);
}

#[test]
fn end_cancellation_whose_command_never_arrives_after_loss_of_records() {
    for (has_rejoined, expected) in [(true, WrongIncarnation), (false, EffectUnknown)] {
        let mut satellite = TestSatellite::with_counter(None);
        satellite.restart_gate_at(from_hours(1));
        satellite.open_ground_pass();
        if has_rejoined {
            let request = RejoinRequest { satellite: TARGET, previous_incarnation: 0, nonce: [0; 16] };
            satellite.ledger.change_state(|state| state.chain.rejoins.extend([(TARGET, request)]));
        }
        let cancellation = satellite.uplink_order(&create_burn(1).create_cancellation([0; 16]));
        satellite.run_gate_until(from_hours(2));
        assert_eq!(satellite.list_outcomes(cancellation).last(), Some(&expected));
        let burn = satellite.uplink_order(&create_burn(1));
        assert_eq!(satellite.list_outcomes(burn), [expected]);
    }
}

#[test]
fn ignore_cancellation_of_cancellation() {
    let mut satellite = create_satellite();
    let order = create_timed_burn(1, from_hours(10), None);
    let burn = satellite.uplink_order(&order);
    let cancellation = order.create_cancellation([1; 16]);
    satellite.uplink_signed_order(&cancellation.create_cancellation([2; 16]), &[THIRD_OPERATOR]);
    satellite.uplink_signed_order(&cancellation, &BOTH_OPERATORS[..1]);
    assert_eq!(satellite.list_outcomes(burn), [Accepted, Cancelled]);
}

#[test]
fn never_run_command_whose_cancellation_expired_by_a_wrong_clock() {
    let mut satellite = create_satellite();
    let order = satellite.issue_order(create_burn(1));
    satellite.restart_gate_at(from_hours(100));
    satellite.open_ground_pass();
    let cancellation = satellite.uplink_signed_order(&order.create_cancellation([0; 16]), &BOTH_OPERATORS[1..]);
    assert_eq!(satellite.list_outcomes(cancellation), [Expired]);
    satellite.restart_gate_at(from_hours(1));
    satellite.open_ground_pass();
    let command = satellite.uplink_order(&order);
    assert_eq!((satellite.list_outcomes(command), satellite.executed.len()), (vec![Expired], 0));
}

#[test]
fn apply_cancellation_with_receipt_of_ended_epoch() {
    for status in [EpochStatus::Closed, EpochStatus::Forked { culprits: Vec::new() }] {
        let mut satellite = create_satellite();
        let order = create_timed_burn(1, from_hours(10), None);
        let burn = satellite.uplink_order(&order);
        let cancellation = satellite.ledger.log_order(&order.create_cancellation([0; 16]), &BOTH_OPERATORS[..1]);
        satellite
            .ledger
            .change_state(|state| state.chain.logs.values_mut().for_each(|log| log.status = status.clone()));
        satellite.uplink_bundle(&cancellation).unwrap();
        assert_eq!(satellite.list_outcomes(burn), [Accepted, Cancelled]);
    }
}

#[test]
fn apply_cancellation_that_is_logged_before_key_rotation_of_its_signer_is_final() {
    for is_key_rotated in [false, true] {
        let mut satellite = create_satellite();
        let order = CommandOrder { execute_at: Some(from_hours(2)), ..create_routine(1) };
        let command = satellite.uplink_order(&order);
        let cancellation = satellite.ledger.log_order(&order.create_cancellation([0; 16]), &[THIRD_OPERATOR]);
        if is_key_rotated {
            let ledger = &mut satellite.ledger;
            let mut principal = ledger.head.state.registry.principals[&THIRD_OPERATOR].clone();
            principal.key = ledger.keys.create_signer(KeyOwner::Principal(PrincipalId(500))).get_ed25519_key();
            ledger.apply_governance(GovernanceAction::SetPrincipal { id: THIRD_OPERATOR, principal });
        }
        let result = satellite.uplink_bundle(&cancellation);
        assert!(is_key_rotated || result.is_ok(), "{result:?}");
        satellite.run_gate_until(from_hours(3));
        let outcomes = satellite.list_outcomes(command);
        assert_eq!(
            outcomes,
            [Accepted, Cancelled],
            "is_key_rotated {is_key_rotated}: the cancelled command has the outcomes {outcomes:?}"
        );
    }
}

#[test]
fn report_run_of_cancelled_command_that_only_flight_software_remembers() {
    let mut satellite = create_satellite();
    let burn = create_burn(1).compute_id();
    satellite.past_executions.insert(burn, MissionTime::ZERO);
    let cancellation = satellite.uplink_order(&create_burn(1).create_cancellation([0; 16]));
    assert_eq!([burn, cancellation].map(|id| satellite.list_outcomes(id)), [[Executed], [CancelledTooLate]]);
}
