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
        (create_burn(1), &[THIRD_OPERATOR], [Executed, Unauthorized]),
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
            let cancellation = satellite.uplink_signed_order(&order.create_cancellation([0; 16]), signers);
            satellite.restart_gate();
            let command = satellite.uplink_order(&order);
            satellite.run_gate_until(from_hours(3));
            let kinds = [command, cancellation].map(|id| *satellite.list_outcomes(id).last().unwrap());
            assert_eq!(kinds, expected, "signers {signers:?}, is_cancellation_first {is_cancellation_first}");
        }
    }
}

#[test]
fn cancel_unseen_command_for_its_owner_and_no_impostor() {
    let (mut satellite, mut order) = (create_satellite(), create_burn(1));
    order.extensions.owner = Some(BOTH_OPERATORS[0]);
    let mut forged = order.create_cancellation([0; 16]);
    forged.extensions.owner = Some(THIRD_OPERATOR);
    satellite.uplink_signed_order(&forged, &[THIRD_OPERATOR]);
    satellite.uplink_signed_order(&order.create_cancellation([1; 16]), &[THIRD_OPERATOR]);
    assert_eq!(satellite.list_outcomes(order.compute_id()), []);
    satellite.uplink_signed_order(&order.create_cancellation([2; 16]), &BOTH_OPERATORS[..1]);
    assert_eq!(satellite.list_outcomes(order.compute_id()), [Cancelled]);
}
