//! The order in which a gate starts commands after a restart.

use crate::{ledger::*, satellite::*};
use orbital_protocol::*;

#[test]
#[should_panic(expected = "the new command overtakes the overdue one")]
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
