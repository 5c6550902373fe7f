//! The delivery of the outcomes that an order's prerequisites name.

use crate::cancellation_delivery::create_filled_courier;
use crate::courier::{run_pass, sign_outcome};
use crate::ledger::*;
use orbital_command::courier::*;
use orbital_protocol::{PrerequisiteState::*, *};

const GATEWAY: NodeId = NodeId::FIRST_CENTER;
const CANARY: NodeId = NodeId(4);
const START: MissionTime = MissionTime::ZERO;

fn create_staged_order(command_count: u8) -> CommandOrder {
    let mut order = create_burn(0);
    let create_prerequisite = |number| Prerequisite { satellite: CANARY, command: Hash([number; 32]) };
    order.set_prerequisites(&Vec::from_iter((0..command_count).map(create_prerequisite)));
    order
}

fn deliver_messages(target: &mut Courier, messages: impl IntoIterator<Item = CourierMessage>) {
    messages.into_iter().for_each(|message| target.handle_message(START, GATEWAY, message, true));
}

#[test]
fn meet_prerequisites_only_with_every_success() {
    let mut ledger = Ledger::new();
    let order = create_staged_order(MAX_PREREQUISITE_COUNT as u8);
    let bundle = ledger.finalize_order(&order);
    let [mut gateway, mut target] = [GATEWAY, TARGET].map(|node| create_filled_courier(&ledger, node, &[&bundle]));
    for required in order.list_prerequisites() {
        assert_eq!(target.evaluate_prerequisites(&order), Open);
        gateway.insert_report(START, sign_outcome(&ledger, CANARY, CANARY, required.command)).unwrap();
        deliver_messages(&mut target, run_pass(&mut gateway, START, TARGET));
    }
    assert_eq!(target.evaluate_prerequisites(&order), Met);
}

#[test]
fn deliver_logged_success_of_a_satellite_that_has_retired_since() {
    let mut ledger = Ledger::from_spec(&FleetSpec::new(7, 2).with_witness_votes());
    let order = create_staged_order(1);
    let bundle = ledger.finalize_order(&order);
    ledger.apply_governance(GovernanceAction::RetireSatellite { id: CANARY });
    let [mut gateway, mut target] = [GATEWAY, TARGET].map(|node| create_filled_courier(&ledger, node, &[&bundle]));
    gateway.handle_timeout(START);
    gateway.insert_requested_report(START, &sign_outcome(&ledger, CANARY, CANARY, Hash([0; 32])));
    deliver_messages(&mut target, run_pass(&mut gateway, START, TARGET));
    assert_eq!(target.evaluate_prerequisites(&order), Met);
}

#[test]
fn let_no_success_overtake_a_lost_cancellation() {
    let mut ledger = Ledger::new();
    let order = create_staged_order(1);
    let bundle = ledger.finalize_order(&order);
    let cancellation = ledger.log_cancellation(std::slice::from_ref(&order), &BOTH_OPERATORS);
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&bundle, &cancellation]);
    gateway.insert_report(START, sign_outcome(&ledger, CANARY, CANARY, Hash([0; 32]))).unwrap();
    let messages = run_pass(&mut gateway, START, TARGET);
    for (is_cancellation_lost, expected) in [(true, Open), (false, Met)] {
        let mut target = create_filled_courier(&ledger, TARGET, &[&bundle]);
        let is_lost =
            |message: &CourierMessage| is_cancellation_lost && matches!(message, CourierMessage::Bundles { .. });
        deliver_messages(&mut target, messages.iter().filter(|message| !is_lost(message)).cloned());
        assert_eq!(target.evaluate_prerequisites(&order), expected);
    }
}

#[test]
fn collect_image_of_waiting_stage_last() {
    let mut ledger = Ledger::new();
    let images = [1, 2].map(|byte| BlobId::from_bytes(&[byte; 9000]).unwrap());
    let mut orders = [create_staged_order(1), create_burn(1)];
    orders.iter_mut().zip(images).for_each(|(order, image)| order.action = CommandAction::SoftwareLoad { image });
    let [staged, other] = orders.map(|order| ledger.finalize_order(&order));
    let target = create_filled_courier(&ledger, TARGET, &[&staged, &other]);
    assert_eq!(target.list_missing_blobs(), [images[1], images[0]]);
}

#[test]
fn refuse_prerequisites_outside_their_limits_or_in_format_3() {
    let mut registry = Registry::clone(&Ledger::new().head.state.registry);
    let order = create_staged_order(100);
    assert_eq!(codec::decode::<CommandOrder>(&codec::encode(&order)).unwrap(), order);
    let check_limits =
        |order: CommandOrder, registry: &Registry| SignedCommand::create_unsigned(order).check_limits(registry);
    assert_eq!(check_limits(order.clone(), &registry), Ok(()));
    let extensions = OrderExtensions { needs_approver: false, ..order.extensions.clone() };
    for (order, expected) in [
        (create_staged_order(0), "has 0 prerequisites"),
        (create_staged_order(101), "has 101 prerequisites"),
        (CommandOrder { action: CommandAction::Packet { bytes: vec![0; 700] }, ..order.clone() }, "4104 bytes"),
        (
            CommandOrder { action: CommandAction::Cancel { order_hash: Hash::default() }, ..order.clone() },
            "cancellation",
        ),
        (CommandOrder { satellite: CANARY, ..order.clone() }, "only other satellites"),
        (CommandOrder { extensions, ..order.clone() }, "needs_approver"),
    ] {
        let message = check_limits(order, &registry).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    registry.extensions.format = FleetFormat::V3;
    assert!(matches!(check_limits(order, &registry), Err(CommandError::Format(_))));
}
