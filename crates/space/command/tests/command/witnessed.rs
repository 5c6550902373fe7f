//! Commands whose proofs are against witnessed headers.

use crate::ledger::*;
use crate::satellite::*;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use std::sync::Arc;

fn create_satellite() -> TestSatellite {
    let spec = FleetSpec { finality: FinalityMode::Witness, ..FleetSpec::new(4, 2) };
    TestSatellite::from_ledger(Ledger::from_spec(&spec), Some(0))
}

/// Returns the bundle of `order` and its witnessed block, which also applies `actions`.
fn witness_order(
    ledger: &mut Ledger,
    order: &CommandOrder,
    actions: Vec<GovernanceAction>,
) -> (Arc<CommandBundle>, WitnessedBlock) {
    let index = ledger.log_order(order, &BOTH_OPERATORS).index;
    let keys = &ledger.keys;
    let block = keys.witness_block(&ledger.head, |state| {
        if !actions.is_empty() {
            state.apply_governance(&keys.context, &keys.sign_governance(0, actions)).unwrap();
        }
        keys.anchor_log(state, &ledger.log, TestFleet::LOG);
    });
    let finality = CommandFinality::RootFinal(block.get_anchor(TestFleet::LOG).unwrap().proof);
    (Arc::new(TestFleet::create_bundle(&ledger.log, index, finality)), block)
}

fn create_revocation(ledger: &Ledger) -> GovernanceAction {
    GovernanceAction::RevokeKey { key: ledger.head.state.registry.principals[&FleetSpec::SECOND_OPERATOR].key }
}

#[test]
fn wait_for_block_that_covers_command() {
    for is_block_final in [false, true] {
        let mut satellite = create_satellite();
        let (bundle, block) = witness_order(&mut satellite.ledger, &create_burn(1), vec![]);
        satellite.uplink_bundle(&bundle).unwrap();
        assert_eq!(satellite.outcomes, []);
        match is_block_final {
            true => drop(satellite.ledger.finalize_bundle(&bundle)),
            false => satellite.witnessed_block = Some(block),
        }
        satellite.open_ground_pass();
        assert_eq!(satellite.executed, [create_burn(1).compute_id()]);
    }
}

/// The proof's header has view (0, 0) and height 2. No other block anchors the command.
#[test]
fn accept_command_of_abandoned_block_only_under_a_later_block() {
    for (rank, is_final, is_later) in [(0, false, false), (0, true, false), (1, false, true), (1, true, true)] {
        let mut satellite = create_satellite();
        let genesis = satellite.ledger.head.clone();
        satellite.ledger.change_state(|_| {});
        let (bundle, _) = witness_order(&mut satellite.ledger, &create_burn(1), vec![]);
        let mut block = satellite.ledger.keys.witness_block(&genesis, |_| {});
        block.head.header.view.rank = rank;
        if is_final {
            satellite.ledger.head.head.header.view.rank = rank;
        } else {
            satellite.ledger.head = genesis;
            satellite.witnessed_block = Some(block);
        }
        satellite.uplink_bundle(&bundle).unwrap();
        assert_eq!(satellite.executed.len(), usize::from(is_later), "rank {rank}, is_final {is_final}");
    }
}

#[test]
fn withhold_command_of_abandoned_block_if_the_later_block_revokes_its_signer() {
    let mut satellite = create_satellite();
    let revocation = create_revocation(&satellite.ledger);
    let (bundle, _) = witness_order(&mut satellite.ledger, &create_burn(1), vec![]);
    let Ledger { keys, head, .. } = &satellite.ledger;
    let operation = keys.sign_governance(0, vec![revocation]);
    let mut block = keys.witness_block(head, |state| state.apply_governance(&keys.context, &operation).unwrap());
    block.head.header.view.rank = 1;
    satellite.witnessed_block = Some(block);
    satellite.uplink_bundle(&bundle).unwrap();
    assert_eq!(satellite.outcomes, []);
}

#[test]
fn refuse_command_only_once_witnessed_revocation_is_final() {
    for (is_revocation_final, expected) in [(true, OutcomeKind::Unauthorized), (false, OutcomeKind::Executed)] {
        let mut satellite = create_satellite();
        let revocation = create_revocation(&satellite.ledger);
        let (bundle, block) = witness_order(&mut satellite.ledger, &create_burn(1), vec![revocation.clone()]);
        satellite.witnessed_block = Some(block);
        satellite.uplink_bundle(&bundle).unwrap();
        assert_eq!(satellite.outcomes, []);
        if is_revocation_final {
            satellite.ledger.apply_governance(revocation);
        }
        satellite.ledger.finalize_bundle(&bundle);
        satellite.witnessed_block = None;
        satellite.open_ground_pass();
        assert_eq!(satellite.list_outcomes(create_burn(1).compute_id()), [expected]);
    }
}

#[test]
fn withhold_accepted_command_after_witnessed_revocation() {
    let mut satellite = create_satellite();
    satellite.uplink_order(&create_timed_burn(1, from_minutes(30), None));
    let revocation = create_revocation(&satellite.ledger);
    satellite.witnessed_block = Some(witness_order(&mut satellite.ledger, &create_burn(2), vec![revocation]).1);
    satellite.run_gate_until(from_minutes(40));
    assert_eq!(satellite.executed, []);
}

#[test]
fn run_accepted_command_after_restart_without_witnessed_block() {
    let mut satellite = create_satellite();
    let order = create_timed_burn(1, from_minutes(30), None);
    let (bundle, block) = witness_order(&mut satellite.ledger, &order, vec![]);
    satellite.witnessed_block = Some(block);
    satellite.uplink_bundle(&bundle).unwrap();
    satellite.witnessed_block = None;
    satellite.restart_gate_at(from_minutes(5));
    satellite.run_gate_until(from_minutes(40));
    assert_eq!(satellite.executed, [order.compute_id()]);
}

#[test]
fn run_other_copy_of_command_after_witnessed_revocation() {
    let mut satellite = create_satellite();
    let order = CommandOrder { execute_at: Some(from_minutes(30)), ..create_routine(1) };
    let command = satellite.uplink_signed_order(&order, &BOTH_OPERATORS[1..]);
    let revocation = create_revocation(&satellite.ledger);
    satellite.witnessed_block = Some(witness_order(&mut satellite.ledger, &create_burn(2), vec![revocation]).1);
    satellite.uplink_signed_order(&order, &BOTH_OPERATORS[..1]);
    satellite.run_gate_until(from_minutes(40));
    assert_eq!(satellite.executed, [command]);
}
