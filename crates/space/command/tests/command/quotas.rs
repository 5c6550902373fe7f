//! What a full gate or store still takes.

use crate::courier::{create_courier, list_sent_indexes, run_pass};
use crate::{ledger::*, satellite::*};
use orbital_command::GateError;
use orbital_command::courier::Source;
use orbital_contact_plan::ContactPlan;
use orbital_fixtures::TestFleet;
use orbital_protocol::{OutcomeKind::*, *};

const OWNER: PrincipalId = BOTH_OPERATORS[0];

/// Cancels commands that are not on board, until the gate refuses a cancellation. Without `owner` each one stays pending.
fn fill_control_quota(satellite: &mut TestSatellite, owner: Option<PrincipalId>) {
    for nonce in 1000.. {
        let mut order = satellite.issue_order(create_burn(nonce));
        order.extensions.owner = owner;
        let bundle = satellite.ledger.log_order(&order.create_cancellation([0; 16]), &[OWNER]);
        if satellite.receive_bundle(&bundle) == Err(GateError::Full) {
            return satellite.run_gate_at(satellite.now);
        }
        if nonce.is_multiple_of(64) {
            satellite.run_gate_at(satellite.now);
        }
    }
}

#[test]
fn cancel_pending_burn_beyond_quota_of_pending_or_finished_cancellations() {
    for owner in [None, Some(OWNER)] {
        let mut satellite = TestSatellite::new();
        let order = create_timed_burn(1, from_hours(2), None);
        let burn = satellite.uplink_order(&order);
        fill_control_quota(&mut satellite, owner);
        let [first, second] = [1, 2].map(|nonce| {
            let bundle = satellite.ledger.log_order(&order.create_cancellation([nonce; 16]), &[OWNER]);
            satellite.receive_bundle(&bundle)
        });
        satellite.run_gate_until(from_hours(3));
        assert_eq!(satellite.list_outcomes(burn), [Accepted, Cancelled], "owner {owner:?}");
        assert_eq!([first, second], [Ok(()), Err(GateError::Full)], "one command exempts one cancellation");
    }
}

#[test]
fn confirm_held_burn_beyond_quota_of_pending_cancellations() {
    let mut satellite = TestSatellite::with_counter(None);
    satellite.restart_gate_at(from_hours(2));
    satellite.open_ground_pass();
    let burn = satellite.uplink_order(&create_burn(1));
    fill_control_quota(&mut satellite, None);
    let confirmation = create_burn(1).create_confirmation([0; 16], satellite.boot, CommandClass::Hazardous);
    satellite.uplink_signed_order(&confirmation, &BOTH_OPERATORS);
    assert_eq!(satellite.executed, [burn]);
}

/// The carrier has space for about 230 of these commands.
#[test]
fn keep_the_first_steps_of_each_satellite_in_a_full_store() {
    let bytes = create_telecommand_packet(HOUSEKEEPING_APID, &[0; 4000]).unwrap();
    for is_timed in [|_| true, |step: u64| step.is_multiple_of(2)] {
        let mut ledger = Ledger::new();
        let mut carrier = create_courier(&ledger, NodeId(4), ContactPlan::default());
        for satellite in [1, 2, 3].map(NodeId) {
            let mut predecessor = None;
            for step in 0..128 {
                let order = CommandOrder {
                    action: CommandAction::Packet { bytes: bytes.clone() },
                    execute_at: is_timed(step).then_some(from_minutes(60 + step)),
                    predecessor,
                    ..TestFleet::create_order(satellite, HOUSEKEEPING_APID, step.into())
                };
                predecessor = Some(order.compute_id());
                let _ = carrier.insert_bundle(MissionTime::ZERO, Source::Local, ledger.log_order(&order, &[OWNER]));
            }
        }
        for (satellite, first_index) in [(1, 0), (2, 128), (3, 256)] {
            let indexes = list_sent_indexes(&run_pass(&mut carrier, MissionTime::ZERO, NodeId(satellite))).concat();
            let own_indexes = Vec::from_iter(indexes.into_iter().filter(|index| index / 128 == first_index / 128));
            assert!(own_indexes.len() >= 64, "satellite {satellite} gets {} steps", own_indexes.len());
            assert_eq!(own_indexes, Vec::from_iter((first_index..).take(own_indexes.len())));
        }
    }
}
