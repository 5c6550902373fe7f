//! The order in which a gate starts commands after a restart.

use crate::{ledger::*, satellite::*};
use orbital_protocol::*;

#[test]
fn start_no_new_untimed_command_before_an_overdue_one_of_its_operator() {
    let mut satellite = TestSatellite::new();
    let overdue = satellite.uplink_order(&create_timed_burn(1, from_minutes(10), Some(from_hours(1).0)));
    satellite.restart_gate_at(from_minutes(15));
    satellite.receive_briefing(NodeId(1), satellite.create_briefing(), true);
    satellite.run_gate_at(from_minutes(16));
    satellite.ledger.time = satellite.now;
    let new = satellite.uplink_order(&satellite.issue_order(create_burn(2)));
    satellite.open_ground_pass();
    assert_eq!(satellite.executed, [overdue, new], "the new command overtakes the overdue one");
}

#[test]
fn delay_no_timed_command_and_none_of_another_operator_behind_an_overdue_one() {
    let mut satellite = TestSatellite::new();
    satellite.uplink_order(&create_timed_burn(1, from_minutes(10), Some(from_hours(1).0)));
    let timed = satellite.uplink_order(&create_timed_burn(2, from_minutes(20), None));
    satellite.restart_gate_at(from_minutes(15));
    satellite.run_gate_until(from_minutes(21));
    satellite.ledger.time = satellite.now;
    let other = satellite.uplink_signed_order(&satellite.issue_order(create_routine(3)), &[FleetSpec::SECOND_OPERATOR]);
    assert_eq!(satellite.executed, [timed, other]);
}

#[test]
fn keep_position_of_countersigned_command_across_revocation_and_restart() {
    let [operator, approver] = BOTH_OPERATORS;
    let countersigner = PrincipalId(901);
    for (execute_at, indexes) in [(None, [0, 1, 2]), (Some(from_hours(1)), [0, 1, 2]), (None, [2, 1, 0])] {
        let mut satellite = TestSatellite::new();
        satellite.ledger.add_principal(countersigner, Role::Approver);
        let [first, second] =
            [1, 2].map(|nonce| CommandOrder { not_before: from_hours(1), execute_at, ..create_burn(nonce) });
        let copies = [
            (&first, &[operator, approver][..]),
            (&second, &[operator, countersigner]),
            (&first, &[operator, approver, countersigner]),
        ];
        let bundles = copies.map(|(order, signers)| {
            satellite.ledger.time = satellite.ledger.time.add_ms(1);
            let bundle = satellite.ledger.log_order(order, signers);
            satellite.ledger.finalize_bundle(&bundle)
        });
        indexes.into_iter().for_each(|index| drop(satellite.uplink_bundle(&bundles[index])));
        satellite.ledger.apply_governance(GovernanceAction::RevokePrincipal { id: approver });
        satellite.restart_gate();
        satellite.run_gate_until(from_hours(2));
        assert_eq!(satellite.executed, [first.compute_id(), second.compute_id()], "{execute_at:?}, {indexes:?}");
    }
}
