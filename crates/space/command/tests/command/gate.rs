//! One test per rule of the gate.

use crate::{ledger::*, satellite::*};
use orbital_command::{ExecutionRequest, ExecutionResult, GateError};
use orbital_fixtures::TestFleet;
use orbital_protocol::{OutcomeKind::*, *};
use std::sync::Arc;

#[test]
fn execute_routine_command_with_one_operator_and_receipt() {
    let mut satellite = TestSatellite::new();
    let bundle = satellite.ledger.log_order(&create_routine(1), &BOTH_OPERATORS[..1]);
    satellite.uplink_bundle(&bundle).unwrap();
    assert_eq!(satellite.list_outcomes(create_routine(1).compute_id()), [Executed]);
}

#[test]
fn reject_hazardous_command_without_root_finality() {
    let mut satellite = TestSatellite::new();
    let bundle = satellite.ledger.log_order(&create_burn(1), &BOTH_OPERATORS);
    satellite.assert_ignored(&bundle, CommandError::NotRootFinal);
    let bundle = satellite.ledger.finalize_bundle(&bundle);
    satellite.uplink_bundle(&bundle).unwrap();
    assert_eq!(satellite.executed, [create_burn(1).compute_id()]);
}

#[test]
fn reject_hazardous_command_without_second_operator() {
    let mut satellite = TestSatellite::new();
    let single = satellite.ledger.keys.sign_command(create_burn(1), &BOTH_OPERATORS[..1]);
    let repeated = SignedCommand { signatures: single.signatures.repeat(2), ..single.clone() };
    let relabelled = vec![single.signatures[0], (BOTH_OPERATORS[1], single.signatures[0].1)];
    let impersonated = SignedCommand { signatures: relabelled, ..single.clone() };
    let with_auditor = satellite.ledger.keys.sign_command(create_burn(1), &[BOTH_OPERATORS[0], FleetSpec::AUDITOR]);
    for command in [single, repeated, impersonated, with_auditor] {
        let bundle = satellite.ledger.log_command(command);
        let bundle = satellite.ledger.finalize_bundle(&bundle);
        satellite.assert_ignored(&bundle, CommandError::MissingApprover);
    }
    let command = satellite.uplink_order(&create_burn(1));
    assert_eq!(satellite.executed, [command]);
}

#[test]
fn reject_hazardous_packet_that_mission_gate_has_issued_as_routine() {
    let mut satellite = TestSatellite::new();
    let mut order = create_burn(1);
    order.set_routine_only(true, FleetFormat::NEWEST);
    let bundle = satellite.ledger.log_command(satellite.ledger.keys.sign_command(order, &BOTH_OPERATORS));
    let bundle = satellite.ledger.finalize_bundle(&bundle);
    satellite.assert_ignored(&bundle, CommandError::NoLongerRoutine);
}

#[test]
fn reject_command_that_compromised_center_logs_without_operator() {
    let mut satellite = TestSatellite::new();
    let bundle = satellite.ledger.log_order(&create_routine(1), &[]);
    satellite.assert_ignored(&bundle, CommandError::MissingOperator);
}

#[test]
fn classify_hidden_burn_as_hazardous() {
    let burn = create_telecommand_packet(BURN_APID, &[1; 8]).unwrap();
    let routine = create_telecommand_packet(HOUSEKEEPING_APID, &[1; 8]).unwrap();
    let mut first_segment = routine.clone();
    first_segment[2] = 0x40;
    let time_tagged = create_telecommand_packet(0x0b0, &[&[0x20, 11, 4][..], &burn].concat()).unwrap();
    let packets = [[&routine[..], &burn].concat(), routine[..9].to_vec(), first_segment, time_tagged, vec![0; 7]];
    let mut satellite = TestSatellite::new();
    for bytes in packets {
        let order = CommandOrder { action: CommandAction::Packet { bytes }, ..create_routine(1) };
        let bundle = satellite.ledger.log_order(&order, &BOTH_OPERATORS);
        satellite.assert_ignored(&bundle, CommandError::NotRootFinal);
    }
}

#[test]
fn classify_by_newest_hazard_table() {
    let mut satellite = TestSatellite::new();
    let timed = CommandOrder { execute_at: Some(from_hours(2)), ..create_routine(1) };
    let [waiting, late] = [&timed, &create_routine(2)].map(|order| satellite.ledger.log_order(order, &BOTH_OPERATORS));
    satellite.uplink_bundle(&waiting).unwrap();
    satellite.ledger.apply_governance(GovernanceAction::SetHazardTable { table: HazardTable::default() });
    satellite.run_gate_at(from_hours(1));
    satellite.assert_ignored(&late, CommandError::NotRootFinal);
    assert_eq!(satellite.list_outcomes(timed.compute_id()), [Accepted, Unauthorized]);
}

#[test]
fn reject_every_single_bit_flip_of_bundle() {
    let mut satellite = TestSatellite::new();
    satellite.ledger.log.fill_to_size(5);
    let bundle = satellite.ledger.finalize_order(&create_burn(1));
    let bytes = codec::encode(&*bundle);
    for bit_index in 0..bytes.len() * 8 {
        let mut altered = bytes.clone();
        altered[bit_index / 8] ^= 1 << (bit_index % 8);
        if let Ok(altered) = codec::decode(&altered) {
            assert!(satellite.uplink_bundle(&Arc::new(altered)).is_err(), "accepted a flip of bit {bit_index}");
        }
    }
    satellite.uplink_bundle(&bundle).unwrap();
    assert_eq!(satellite.list_outcomes(create_burn(1).compute_id()), [Executed]);
}

#[test]
fn reject_burn_from_losing_branch() {
    let mut satellite = TestSatellite::new();
    let loser = Ledger::new().log_order(&create_burn(1), &BOTH_OPERATORS);
    let winner = satellite.ledger.finalize_order(&create_burn(2));
    let spliced = Arc::new(CommandBundle { finality: winner.finality.clone(), ..(*loser).clone() });
    assert!(matches!(satellite.uplink_bundle(&spliced), Err(GateError::Command(CommandError::Merkle(_)))));
    assert_eq!(satellite.executed, []);
}

#[test]
fn reject_new_receipt_of_ended_epoch_and_run_accepted_command() {
    let forked = EpochStatus::Forked { culprits: Vec::new() };
    for status in [forked, EpochStatus::Closed] {
        let mut satellite = TestSatellite::new();
        let timed = CommandOrder { execute_at: Some(from_hours(2)), ..create_routine(1) };
        let [waiting, late] =
            [&timed, &create_routine(2)].map(|order| satellite.ledger.log_order(order, &BOTH_OPERATORS));
        satellite.uplink_bundle(&waiting).unwrap();
        satellite.ledger.finalize_bundle(&late);
        satellite.ledger.change_state(|state| state.chain.logs.get_mut(&TestFleet::LOG).unwrap().status = status);
        satellite.assert_ignored(&late, CommandError::EpochNotOpen(TestFleet::LOG));
        satellite.run_gate_at(from_hours(2));
        assert_eq!(satellite.list_outcomes(timed.compute_id()), [Accepted, Executed]);
    }
}

#[test]
fn reject_command_for_other_satellite_or_incarnation() {
    let mut satellite = TestSatellite::new();
    let bundle = satellite.ledger.finalize_order(&CommandOrder { satellite: NodeId(2), ..create_burn(1) });
    satellite.assert_ignored(&bundle, GateError::WrongSatellite(NodeId(2)));
    let next = CommandOrder { incarnation: 1, ..create_burn(2) };
    let bundle = satellite.ledger.finalize_order(&next);
    satellite.assert_ignored(&bundle, GateError::FutureIncarnation { incarnation: 1, current_incarnation: 0 });

    let waiting = satellite.uplink_order(&CommandOrder { execute_at: Some(from_hours(2)), ..create_burn(3) });
    let request = RejoinRequest { satellite: TARGET, previous_incarnation: 0, nonce: [0; 16] };
    satellite.ledger.change_state(|state| state.chain.rejoins.extend([(TARGET, request)]));
    let previous = satellite.uplink_order(&create_burn(4));
    satellite.uplink_bundle(&bundle).unwrap();
    assert_eq!(satellite.list_outcomes(waiting), [Accepted, WrongIncarnation]);
    assert_eq!(satellite.list_outcomes(previous), [WrongIncarnation]);
    assert_eq!(satellite.executed, [next.compute_id()]);
}

#[test]
fn execute_at_most_once_across_restarts_and_log_entries() {
    let mut satellite = TestSatellite::new();
    let command = satellite.uplink_order(&create_burn(1));
    satellite.uplink_order(&create_burn(1));
    satellite.restart_gate();
    satellite.uplink_order(&create_burn(1));
    // Equal bytes under another nonce are another command.
    let other = satellite.uplink_order(&create_burn(2));
    assert_eq!(satellite.executed, [command, other]);
}

#[test]
fn recover_instead_of_repeating_interrupted_command() {
    let mut satellite = TestSatellite::new();
    let command = create_burn(1).compute_id();
    let bundle = satellite.ledger.finalize_order(&create_burn(1));
    satellite.receive_bundle(&bundle).unwrap();
    assert!(matches!(satellite.poll_request(), Some(ExecutionRequest::Run(_))));
    satellite.restart_gate();
    satellite.receive_bundle(&bundle).unwrap();
    assert_eq!(satellite.poll_request(), Some(ExecutionRequest::Recover(command)));
    satellite.gate.handle_result(command, ExecutionResult::Failed);
    assert_eq!(satellite.poll_request(), None);
    assert_eq!(satellite.list_outcomes(command), [Failed]);
}

#[test]
fn execute_only_inside_window() {
    let mut satellite = TestSatellite::new();
    let early = satellite.uplink_order(&CommandOrder { not_before: from_hours(1), ..create_burn(1) });
    satellite.run_gate_at(MissionTime(from_hours(1).0 - 1));
    assert_eq!(satellite.gate.get_deadline(), from_hours(1));
    assert_eq!(satellite.list_outcomes(early), [Accepted]);
    satellite.run_gate_at(from_hours(24));
    let last = satellite.uplink_order(&create_burn(2));
    satellite.now = from_hours(24).add_ms(1);
    let late = satellite.uplink_order(&create_burn(3));
    assert_eq!(satellite.list_outcomes(late), [Expired]);
    assert_eq!(satellite.executed, [early, last]);
}

#[test]
fn keep_no_record_of_command_in_far_future() {
    let mut satellite = TestSatellite::new();
    let order = CommandOrder { not_before: from_hours(721), not_after: from_hours(722), ..create_burn(1) };
    let bundle = satellite.ledger.finalize_order(&order);
    satellite.assert_ignored(&bundle, GateError::TooEarly(from_hours(721)));
    satellite.now = from_hours(1);
    satellite.uplink_bundle(&bundle).unwrap();
    assert_eq!(satellite.list_outcomes(order.compute_id()), [Accepted]);
}

#[test]
fn execute_successor_only_after_predecessor() {
    let mut satellite = TestSatellite::new();
    let create_successor =
        |nonce, order: &CommandOrder| CommandOrder { predecessor: Some(order.compute_id()), ..create_burn(nonce) };
    let second = satellite.uplink_order(&create_successor(2, &create_burn(1)));
    assert_eq!(satellite.executed, []);
    let first = satellite.uplink_order(&create_burn(1));
    assert_eq!(satellite.executed, [first, second]);

    let cancelled = create_burn(3);
    let successor = create_successor(4, &cancelled);
    let refused = [&create_successor(5, &successor), &successor].map(|order| satellite.uplink_order(order));
    satellite.uplink_order(&cancelled.create_cancellation([0; 16]));
    for command in refused {
        assert_eq!(satellite.list_outcomes(command), [Accepted, PredecessorFailed]);
    }
}

#[test]
fn execute_successor_that_arrives_long_after_its_predecessor() {
    let mut satellite = TestSatellite::new();
    let first = satellite.uplink_order(&create_routine(1));
    satellite.run_gate_at(from_hours(500));
    let successor = satellite.issue_order(CommandOrder { predecessor: Some(first), ..create_burn(2) });
    let successor = satellite.uplink_order(&successor);
    assert_eq!(satellite.executed, [first, successor]);
}

#[test]
fn prune_oldest_success_for_space_unless_pending_command_names_it() {
    let mut satellite = TestSatellite::new();
    let predecessor = satellite.uplink_order(&CommandOrder { not_after: from_hours(1), ..create_routine(0) });
    let order = create_timed_burn(0, from_hours(110), None);
    let burn =
        satellite.uplink_order(&CommandOrder { predecessor: Some(predecessor), not_after: from_hours(112), ..order });
    for nonce in 1..2048 {
        satellite.uplink_signed_order(&create_routine(nonce), &BOTH_OPERATORS[..1]);
    }
    let excess = satellite.ledger.log_order(&create_routine(2048), &BOTH_OPERATORS[..1]);
    satellite.assert_ignored(&excess, GateError::Full);
    satellite.run_gate_at(from_hours(100));
    satellite.uplink_order(&satellite.issue_order(create_routine(2049)));
    satellite.run_gate_at(from_hours(110));
    assert_eq!(satellite.list_outcomes(burn), [Accepted, Executed]);
    assert_eq!(satellite.gate.list_outcomes().count(), 2049);
}

#[test]
fn execute_commands_of_one_timestamp_in_ledger_order() {
    let mut satellite = TestSatellite::new();
    let bundles: Vec<_> = (0..8).map(|nonce| satellite.ledger.finalize_order(&create_burn(nonce))).collect();
    bundles.iter().rev().for_each(|bundle| satellite.receive_bundle(bundle).unwrap());
    satellite.run_gate_at(MissionTime::ZERO);
    assert_eq!(satellite.executed, (0..8).map(|nonce| create_burn(nonce).compute_id()).collect::<Vec<_>>());
}

#[test]
fn block_cancelled_command_for_its_whole_window() {
    let mut satellite = TestSatellite::new();
    let order = CommandOrder { not_before: from_hours(600), not_after: from_hours(1300), ..create_burn(1) };
    let cancellation = satellite.uplink_order(&order.create_cancellation([0; 16]));
    satellite.run_gate_at(from_hours(1300));
    satellite.restart_gate();
    let command = satellite.uplink_order(&order);
    assert_eq!([command, cancellation].map(|id| satellite.list_outcomes(id)), [[Cancelled], [Executed]]);
    assert_eq!(satellite.executed, []);
}

#[test]
fn report_cancellation_of_started_command_as_too_late() {
    let mut satellite = TestSatellite::new();
    let bundle = satellite.ledger.finalize_order(&create_burn(1));
    satellite.receive_bundle(&bundle).unwrap();
    assert!(satellite.poll_request().is_some());
    let cancellation = satellite.uplink_order(&create_burn(1).create_cancellation([0; 16]));
    assert_eq!(satellite.list_outcomes(cancellation), [CancelledTooLate]);
}

#[test]
fn load_only_image_that_matches_digest() {
    let mut satellite = TestSatellite::new();
    let image = BlobId::from_bytes(b"genuine").unwrap();
    satellite.image = orbital_command::Blob::from_bytes(b"altered");
    let load =
        satellite.uplink_order(&CommandOrder { action: CommandAction::SoftwareLoad { image }, ..create_burn(1) });
    assert_eq!(satellite.list_outcomes(load), [Accepted]);
    satellite.image = orbital_command::Blob::from_bytes(b"genuine");
    satellite.run_gate_at(from_hours(1));
    assert_eq!(satellite.executed, [load]);
}

#[test]
fn serve_others_while_one_operator_fills_gate() {
    let mut satellite = TestSatellite::new();
    let create_order = |nonce| CommandOrder { execute_at: Some(from_hours(9)), ..create_routine(nonce) };
    let results: Vec<_> = (0..200)
        .map(|nonce| {
            let bundle = satellite.ledger.log_order(&create_order(nonce), &BOTH_OPERATORS[..1]);
            satellite.receive_bundle(&bundle)
        })
        .collect();
    assert_eq!(results.iter().position(|result| *result == Err(GateError::Full)), Some(128));
    let burn = satellite.uplink_order(&create_burn(1));
    satellite.uplink_order(&create_order(0).create_cancellation([0; 16]));
    let other = satellite.ledger.log_order(&create_routine(500), &BOTH_OPERATORS[1..]);
    satellite.uplink_bundle(&other).unwrap();
    assert_eq!(satellite.executed, [burn, create_routine(500).compute_id()]);
    assert_eq!(satellite.list_outcomes(create_order(0).compute_id()), [Accepted, Cancelled]);
}

#[test]
fn replace_copy_of_revoked_signer_with_valid_copy() {
    let mut satellite = TestSatellite::new();
    satellite.ledger.add_third_operator();
    let order = CommandOrder { execute_at: Some(from_hours(2)), ..create_routine(1) };
    let command = satellite.uplink_signed_order(&order, &[THIRD_OPERATOR]);
    let valid_copy = satellite.ledger.log_order(&order, &BOTH_OPERATORS[..1]);
    satellite.assert_ignored(&valid_copy, GateError::NoAuthority);
    satellite.ledger.apply_governance(GovernanceAction::RevokePrincipal { id: THIRD_OPERATOR });
    satellite.uplink_bundle(&valid_copy).unwrap();
    satellite.run_gate_until(from_hours(3));
    assert_eq!(satellite.list_outcomes(command), [Accepted, Executed]);
}
