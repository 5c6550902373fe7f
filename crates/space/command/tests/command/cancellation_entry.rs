//! The gate applies a cancellation entry to each of its commands, whether or not it has seen them.

use crate::{ledger::*, satellite::*};
use orbital_command::{GateError, GateLimits};
use orbital_protocol::{OutcomeKind::*, *};

const OWNER: PrincipalId = BOTH_OPERATORS[0];
const APPROVER: PrincipalId = BOTH_OPERATORS[1];

fn create_owned_burn(nonce: u128, execute_at: Option<MissionTime>) -> CommandOrder {
    let mut order = CommandOrder { execute_at, ..create_burn(nonce) };
    order.extensions.owner = Some(OWNER);
    order
}

/// Returns the identifier of the entry.
fn cancel_orders(satellite: &mut TestSatellite, orders: &[CommandOrder], signers: &[PrincipalId]) -> CommandId {
    let entry = satellite.ledger.log_cancellation(orders, signers);
    satellite.uplink_bundle(&entry).unwrap();
    entry.get_command().unwrap().order.compute_id()
}

#[test]
fn cancel_pending_and_unseen_commands_and_report_one_that_has_run() {
    for (first_index, expected) in [(0, CancelledTooLate), (1, Executed)] {
        let mut satellite = TestSatellite::new();
        let orders =
            [(0, None), (1, Some(from_hours(1))), (2, None)].map(|(nonce, time)| create_owned_burn(nonce, time));
        let [executed, pending] = [0, 1].map(|index| satellite.uplink_order(&orders[index]));
        let entry = cancel_orders(&mut satellite, &orders[first_index..], &[OWNER]);
        satellite.restart_gate();
        let unseen = satellite.uplink_order(&orders[2]);
        satellite.run_gate_until(from_hours(2));
        assert_eq!(satellite.executed, [executed]);
        assert_eq!(
            [pending, unseen].map(|command| satellite.list_outcomes(command)),
            [vec![Accepted, Cancelled], vec![Cancelled]]
        );
        assert_eq!(satellite.outcomes.last().map(|outcome| (outcome.command, outcome.kind)), Some((entry, expected)));
    }
}

#[test]
fn judge_authority_by_the_entry_and_the_keys_alone() {
    let routine = CommandOrder { action: create_routine(0).action, ..create_owned_burn(0, None) };
    let burn = create_owned_burn(1, None);
    // Each case has the command, the signers of the evidence, the signer of the entry and the result.
    for (order, evidence_signers, signer, is_cancelled) in [
        (&burn, &[][..], OWNER, true),
        (&burn, &[], APPROVER, false),
        (&burn, &BOTH_OPERATORS, APPROVER, true),
        (&burn, &BOTH_OPERATORS, THIRD_OPERATOR, false),
        (&burn, &[THIRD_OPERATOR, APPROVER], THIRD_OPERATOR, false),
        (&routine, &[], THIRD_OPERATOR, false),
        (&routine, &[OWNER], THIRD_OPERATOR, true),
    ] {
        let mut satellite = TestSatellite::new();
        satellite.ledger.add_third_operator();
        let target = match evidence_signers {
            [] => CancellationTarget::from_order(order),
            _ => CancellationTarget::for_signer(
                &satellite.ledger.keys.sign_command(order.clone(), evidence_signers),
                signer,
            ),
        };
        let entry = satellite.ledger.log_targets(TARGET, vec![target], &[signer]);
        assert_eq!(satellite.uplink_bundle(&entry), if is_cancelled { Ok(()) } else { Err(GateError::NoAuthority) });
        satellite.uplink_order(order);
        assert_eq!(satellite.executed.is_empty(), is_cancelled, "{evidence_signers:?}, {signer:?}");
    }
}

#[test]
fn reject_evidence_of_another_command() {
    let mut satellite = TestSatellite::new();
    satellite.ledger.add_third_operator();
    let evidence = codec::encode(&satellite.ledger.keys.sign_command(create_routine(0), &[OWNER]));
    let target = CancellationTarget { evidence, ..CancellationTarget::from_order(&create_burn(1)) };
    let entry = satellite.ledger.log_targets(TARGET, vec![target], &[THIRD_OPERATOR]);
    satellite.assert_ignored(&entry, GateError::NoAuthority);
}

#[test]
fn keep_an_entry_open_whose_copy_has_authority_over_only_some_commands() {
    let mut satellite = TestSatellite::new();
    let orders = [create_owned_burn(0, Some(from_hours(1))), create_timed_burn(1, from_hours(1), None)];
    let commands = orders.each_ref().map(|order| satellite.uplink_order(order));
    let entry = cancel_orders(&mut satellite, &orders, &[OWNER]);
    assert_eq!(commands.map(|command| satellite.list_outcomes(command)), [vec![Accepted, Cancelled], vec![Accepted]]);
    assert_eq!(cancel_orders(&mut satellite, &orders, &BOTH_OPERATORS), entry);
    assert_eq!(
        [commands[1], entry].map(|id| satellite.list_outcomes(id)),
        [[Accepted, Cancelled], [Accepted, Executed]]
    );
}

#[test]
fn sign_no_cancelled_for_a_command_whose_record_was_pruned() {
    let mut satellite = TestSatellite::new();
    let old_order = create_owned_burn(0, None);
    let old_command = satellite.uplink_order(&old_order);
    satellite.run_gate_at(from_hours(100 * 24));
    satellite.open_ground_pass();
    let order = satellite.issue_order(create_owned_burn(1, Some(from_hours(100 * 24 + 1))));
    let command = satellite.uplink_order(&order);
    let entry = cancel_orders(&mut satellite, &[old_order, order], &[OWNER]);
    let expected = [vec![Executed], vec![Accepted, Cancelled], vec![EffectUnknown]];
    assert_eq!([old_command, command, entry].map(|id| satellite.list_outcomes(id)), expected);
}

#[test]
fn cancel_pending_burn_beyond_the_limit_of_records_and_add_none_for_unseen_commands() {
    let mut satellite = TestSatellite::with_limits(GateLimits { max_pending_count: 8, max_record_count: 16 });
    let orders = Vec::from_iter((0..40).map(|nonce| create_owned_burn(nonce, Some(from_hours(1)))));
    let burn = satellite.uplink_order(&orders[39]);
    cancel_orders(&mut satellite, &orders[..20], &[OWNER]);
    let entry = satellite.ledger.log_cancellation(&orders[20..39], &[OWNER]);
    satellite.assert_ignored(&entry, GateError::Full);
    let entry = satellite.ledger.log_cancellation(&orders[20..], &[OWNER]);
    assert_eq!(satellite.uplink_bundle(&entry), Err(GateError::Full));
    assert_eq!(
        [burn, orders[20].compute_id()].map(|id| satellite.list_outcomes(id)),
        [vec![Accepted, Cancelled], vec![]]
    );
}

/// The signer has no authority over these burns, so each entry waits until it expires.
#[test]
fn count_the_targets_of_waiting_entries_toward_the_limit_of_records() {
    let limits = GateLimits { max_pending_count: 64, max_record_count: 64 };
    let mut satellite = TestSatellite::with_limits(limits);
    for first_nonce in (0..400).step_by(20) {
        let mut orders = Vec::from_iter((first_nonce..first_nonce + 19).map(create_burn));
        orders.push(create_owned_burn(first_nonce + 19, None));
        let entry = satellite.ledger.log_cancellation(&orders, &[OWNER]);
        assert!(matches!(satellite.uplink_bundle(&entry), Ok(()) | Err(GateError::Full)));
    }
    satellite.run_gate_at(create_burn(0).not_after.add_ms(1000));
    satellite.open_ground_pass();
    assert_eq!(satellite.outcomes.last().map(|outcome| outcome.kind), Some(Expired));
    assert!(satellite.gate.list_outcomes().count() <= limits.max_record_count / 2 + 21);
}

#[test]
fn verify_no_further_bundle_of_full_signers_until_the_next_poll() {
    let mut satellite = TestSatellite::with_limits(GateLimits { max_pending_count: 2, max_record_count: 64 });
    let [first, second, third] =
        [0, 1, 2].map(|nonce| satellite.ledger.log_order(&create_burn(nonce).create_cancellation([0; 16]), &[OWNER]));
    let forged = std::sync::Arc::new(CommandBundle { index: 0, ..(*third).clone() });
    let results = [&first, &second, &forged].map(|bundle| satellite.receive_bundle(bundle));
    assert_eq!(results, [Ok(()), Err(GateError::Full), Err(GateError::Full)]);
    let other = satellite.ledger.log_order(&create_burn(3).create_cancellation([0; 16]), &[APPROVER]);
    assert_eq!(satellite.uplink_bundle(&other), Ok(()));
    assert!(matches!(satellite.receive_bundle(&forged), Err(GateError::Command(_))));
}

#[test]
fn split_targets_into_entries_within_the_limits() {
    let ledger = Ledger::new();
    let orders = Vec::from_iter((0..600).map(|nonce| create_owned_burn(nonce, None)));
    for (signer, expected_count) in [(OWNER, 6), (APPROVER, 28)] {
        let commands = orders.iter().map(|order| ledger.keys.sign_command(order.clone(), &BOTH_OPERATORS));
        let targets = commands.map(|command| CancellationTarget::for_signer(&command, signer)).collect();
        let entries = CommandOrder::create_cancellations([0; 16], TARGET, targets);
        assert_eq!(entries.len(), expected_count);
        assert!(
            entries.iter().flat_map(CommandOrder::list_cancelled_ids).eq(orders.iter().map(CommandOrder::compute_id))
        );
        let signed = ledger.keys.sign_command(entries[0].clone(), &[signer]);
        assert_eq!(signed.authorize(&ledger.keys.context, &ledger.head.state.registry), Ok(CommandClass::Routine));
    }
}

#[test]
fn end_successor_as_cancelled_only_if_the_entry_of_its_predecessor_names_it() {
    for (target_count, expected) in [(2, Cancelled), (1, PredecessorFailed)] {
        let mut satellite = TestSatellite::new();
        let first = create_owned_burn(0, Some(from_hours(1)));
        let second = CommandOrder { predecessor: Some(first.compute_id()), ..create_owned_burn(1, None) };
        let orders = [first, second];
        let commands = [0, 1].map(|index| satellite.uplink_order(&orders[index]));
        cancel_orders(&mut satellite, &orders[..target_count], &[OWNER]);
        satellite.run_gate_until(from_hours(2));
        assert_eq!(satellite.executed, []);
        assert_eq!(commands.map(|command| satellite.list_outcomes(command).pop()), [Some(Cancelled), Some(expected)]);
    }
}
