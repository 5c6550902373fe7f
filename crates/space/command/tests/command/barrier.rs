//! A barrier is satisfied by every cancellation that the receiver's inventory tells the sender to omit.

use crate::cancellation_delivery::{create_filled_courier, open_session, poll_messages};
use crate::courier::{create_courier, sign_outcome};
use crate::ledger::*;
use orbital_command::courier::*;
use orbital_contact_plan::ContactPlan;
use orbital_protocol::*;

const GATEWAY: NodeId = NodeId::FIRST_CENTER;
const OWNER: PrincipalId = BOTH_OPERATORS[0];

/// A restart leaves the target in that state, and the gateway lacks the outcome until a downlink succeeds.
#[test]
fn accept_command_behind_a_cancellation_of_which_only_the_outcome_is_stored() {
    let mut ledger = Ledger::new();
    let mut burn = create_burn(0);
    burn.extensions.owner = Some(OWNER);
    let cancellation = ledger.log_order(&burn.create_cancellation([0; 16]), &[OWNER]);
    let routine = ledger.log_order(&create_routine(1), &[OWNER]);
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&cancellation, &routine]);
    let mut target = create_courier(&ledger, TARGET, ContactPlan::default());
    let cancellation_id = cancellation.get_command().unwrap().order.compute_id();
    target.insert_report(MissionTime::ZERO, sign_outcome(&ledger, TARGET, TARGET, cancellation_id)).unwrap();

    open_session(&mut target, GATEWAY, SessionKind::TwoWayPass, Vec::new());
    gateway.open_session(MissionTime::ZERO, TARGET, SessionKind::TwoWayPass);
    for message in poll_messages(&mut target, GATEWAY) {
        if matches!(message, CourierMessage::Inventory { .. }) {
            gateway.handle_message(MissionTime::ZERO, TARGET, message, true);
        }
    }
    for message in poll_messages(&mut gateway, TARGET) {
        target.handle_message(MissionTime::ZERO, GATEWAY, message, true);
    }
    assert!(target.list_bundles(TARGET).any(|(_, bundle)| *bundle == routine));
}
