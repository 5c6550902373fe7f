//! Rollouts in stages: a load starts only on the signed success of each load of the stage before it.

use crate::fleet::*;
use orbital_command::courier::{CourierMessage, ForwardedReport, PrerequisiteReport, Report};
use orbital_protocol::{OutcomeKind::*, *};
use orbital_relay::PassMessage;

const STAGES: [&[u16]; 3] = [&[1], &[2, 3], &[4]];

fn upload_image(fleet: &mut VirtualFleet) -> BlobId {
    let now = fleet.now;
    CENTERS.map(|center| fleet.get_gateway(center).upload_blob(now, BOTH_OPERATORS[0], &[7; 9000]).unwrap())[0]
}

/// Returns the loads of satellites 1 to 4, which are not submitted. `change_order` precedes the linking of each.
fn draft_rollout(fleet: &mut VirtualFleet, change_order: impl Fn(&mut CommandOrder)) -> [CommandOrder; 4] {
    let image = upload_image(fleet);
    let mut orders = Vec::new();
    let mut prerequisites = Vec::new();
    for stage in STAGES {
        let required = std::mem::take(&mut prerequisites);
        for satellite in stage.iter().copied().map(NodeId) {
            let action = CommandAction::SoftwareLoad { image };
            let mut order = CommandOrder { action, ..fleet.create_order(satellite, BURN_APID) };
            change_order(&mut order);
            if !required.is_empty() {
                order.set_prerequisites(&required);
            }
            prerequisites.push(Prerequisite { satellite, command: order.compute_id() });
            orders.push(order);
        }
    }
    orders.try_into().unwrap()
}

fn submit_rollout(fleet: &mut VirtualFleet, change_order: impl Fn(&mut CommandOrder)) -> [CommandOrder; 4] {
    let orders = draft_rollout(fleet, change_order);
    orders.iter().for_each(|order| _ = fleet.submit_order(order));
    orders
}

fn delay_satellite(number: u16, hour_count: u64) -> impl Fn(&mut CommandOrder) {
    move |order| order.execute_at = (order.satellite.0 == number).then_some(MissionTime(hour_count * HOUR_MS))
}

#[track_caller]
fn wait_for_outcomes(fleet: &mut VirtualFleet, orders: &[CommandOrder], kind: OutcomeKind) {
    orders.iter().for_each(|order| fleet.wait_for_outcome(order.satellite, order.compute_id(), kind));
}

/// Lists the stage of each load that has started, in the order of their starts.
fn list_started_stages(fleet: &VirtualFleet) -> Vec<usize> {
    let loads = fleet.flight.executions.iter().filter(|execution| execution.image.is_some());
    loads.map(|load| STAGES.iter().position(|stage| stage.contains(&load.order.satellite.0)).unwrap()).collect()
}

#[test]
fn run_stages_in_order_while_every_node_restarts() {
    let mut fleet = VirtualFleet::start();
    let orders = submit_rollout(&mut fleet, |order| {
        order.not_before = MissionTime(u64::from(order.satellite.0 == 3) * 9 * HOUR_MS)
    });
    wait_for_outcomes(&mut fleet, &orders[3..], Accepted);
    for node in (1..=4).map(NodeId).chain(CENTERS).cycle().take(30) {
        fleet.run_for(HOUR_MS / 3);
        fleet.start_node(node);
    }
    wait_for_outcomes(&mut fleet, &orders, Executed);
    assert_eq!(list_started_stages(&fleet), [0, 1, 1, 2]);
}

#[test]
fn stop_later_stages_after_failed_missed_or_cancelled_load() {
    for kind in [Failed, Missed, Cancelled] {
        let mut fleet = VirtualFleet::start();
        let orders = submit_rollout(&mut fleet, delay_satellite(1, 8));
        wait_for_outcomes(&mut fleet, &orders, Accepted);
        match kind {
            Failed => fleet.crash_after_execution = Some(NodeId(1)),
            Missed => {
                fleet.stop_node(NodeId(1));
                fleet.run_for(9 * HOUR_MS);
                fleet.start_node(NodeId(1));
            }
            _ => _ = fleet.submit_order(&orders[0].create_cancellation([0; 16])),
        }
        wait_for_outcomes(&mut fleet, &orders[..1], kind);
        wait_for_outcomes(&mut fleet, &orders[1..], PredecessorFailed);
        assert_eq!(list_started_stages(&fleet), Vec::from_iter((kind == Failed).then_some(0)), "{kind:?}");
    }
}

#[test]
fn expire_stage_whose_prerequisite_never_ends_and_run_other_commands_meanwhile() {
    let mut fleet = VirtualFleet::start();
    let orders = draft_rollout(&mut fleet, |order| order.not_after = MissionTime(12 * HOUR_MS));
    orders[1..].iter().for_each(|order| _ = fleet.submit_order(order));
    wait_for_outcomes(&mut fleet, &orders[1..], Accepted);
    let burn = fleet.submit_burn(NodeId(2));
    fleet.wait_for_outcome(NodeId(2), burn, Executed);
    assert!(fleet.now < orders[1].not_after);
    wait_for_outcomes(&mut fleet, &orders[1..], Expired);
    assert_eq!(list_started_stages(&fleet), [0; 0]);
}

#[test]
fn start_no_stage_on_forged_or_unrelated_outcomes() {
    let mut fleet = VirtualFleet::start();
    let orders = submit_rollout(&mut fleet, delay_satellite(1, 10));
    wait_for_outcomes(&mut fleet, &orders, Accepted);
    fleet.start_byzantine_node(CENTERS[1]);
    let (canary, target, command) = (NodeId(1), NodeId(2), orders[0].compute_id());
    let cases = [
        (KeyOwner::Gateway(CENTERS[1]), canary, command, Executed),
        (KeyOwner::Gateway(CENTERS[1]), canary, command, Failed),
        (KeyOwner::Satellite(NodeId(4)), canary, command, Executed),
        (KeyOwner::Satellite(NodeId(4)), NodeId(4), command, Executed),
        (KeyOwner::Satellite(canary), canary, Hash::default(), Executed),
        (KeyOwner::Satellite(canary), canary, command, Accepted),
    ];
    let reports = cases.map(|(signer, satellite, signed_command, kind)| {
        let outcome = Outcome { command: signed_command, center: CENTERS[0], satellite, kind, time: fleet.now };
        let report = Report::Unchained(outcome.sign(&fleet.keys.context, &*fleet.keys.create_signer(signer)));
        PrerequisiteReport { command, forwarded: ForwardedReport::new(report, HOUR_MS) }
    });
    let message = CourierMessage::Prerequisites { target, reports: reports.into() };
    fleet.send_message(CENTERS[1], target, PassMessage::Courier(message));
    wait_for_outcomes(&mut fleet, &orders, Executed);
    assert_eq!(list_started_stages(&fleet), [0, 1, 1, 2]);
}

#[test]
fn run_stages_without_ground_passes_of_a_target_or_without_wan() {
    for has_wan in [true, false] {
        let is_kept = |contact: &orbital_contact_plan::Contact| {
            let ends = [contact.sender, contact.receiver];
            !ends.contains(&NodeId(3)) || ends.iter().all(|node| node.is_satellite())
        };
        let mut fleet = VirtualFleet::start_with(create_plan(120, is_kept), |spec| spec.parameters.has_wan = has_wan);
        let orders = submit_rollout(&mut fleet, |_| {});
        wait_for_outcomes(&mut fleet, &orders, Executed);
        assert_eq!(list_started_stages(&fleet), [0, 1, 1, 2]);
    }
}

#[test]
fn start_timed_stage_after_restart_without_pass() {
    let mut fleet = VirtualFleet::start();
    let orders = submit_rollout(&mut fleet, delay_satellite(2, 10));
    fleet.run_for(9 * HOUR_MS);
    CENTERS.into_iter().chain([1, 3, 4].map(NodeId)).for_each(|node| fleet.stop_node(node));
    fleet.start_node(NodeId(2));
    fleet.run_for(2 * HOUR_MS);
    assert_eq!(fleet.count_executions(orders[1].compute_id()), 1);
}

#[test]
fn fetch_success_from_logs_after_every_gateway_has_lost_its_disk() {
    let mut fleet = VirtualFleet::start();
    let orders = draft_rollout(&mut fleet, |order| order.not_after = MissionTime(100 * HOUR_MS));
    fleet.submit_order(&orders[0]);
    wait_for_outcomes(&mut fleet, &orders[..1], Executed);
    // Satellites forward a report for 48 hours.
    fleet.run_for(60 * HOUR_MS);
    for node in [NodeId(1), CENTERS[0], CENTERS[1]] {
        fleet.stop_node(node);
        fleet.disks.remove(&node);
    }
    fleet.ground.messages.retain(|(_, message)| !matches!(message, ToGateway::Command(_)));
    // The gateways skip the old entries at their start, and get one only on request.
    let logged_messages = fleet.ground.messages.clone();
    for (_, message) in &mut fleet.ground.messages {
        if let ToGateway::FinalEntries { leaves, .. } = message {
            leaves.clear();
        }
    }
    CENTERS.into_iter().for_each(|center| fleet.start_node(center));
    fleet.run_for(1000);
    fleet.ground.messages[..logged_messages.len()].clone_from_slice(&logged_messages);
    upload_image(&mut fleet);
    fleet.submit_order(&orders[1]);
    wait_for_outcomes(&mut fleet, &orders[1..2], Executed);
}
