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
