//! Commands reach their targets, and what became of them reaches a ledger.

use crate::fleet::*;
use orbital_protocol::{OutcomeKind::*, *};
use orbital_relay::NodeEvent;

const TARGET: NodeId = NodeId(3);

#[test]
fn execute_burn_once_after_root_finality_and_log_it() {
    let mut fleet = VirtualFleet::start();
    let burn = fleet.submit_burn(TARGET);
    fleet.run_until(12, |fleet| fleet.ground.head.head.header.height > 0);
    assert_eq!(fleet.count_executions(burn), 0);
    let final_time = fleet.now;
    fleet.wait_for_outcome(TARGET, burn, Executed);
    fleet.run_for(6 * HOUR_MS);
    assert_eq!(fleet.count_executions(burn), 1);
    // The target has a ground pass at least every 40 minutes.
    assert!(fleet.flight.executions[0].time.get_ms_since(final_time) <= 40 * 60_000);
    assert!(matches!(fleet.ground.list_deliveries(burn)[..], [DeliveryEvent::Uplinked { .. }, ..]));
    for center in CENTERS {
        let now = fleet.now;
        let status = fleet.get_gateway(center).get_status(now);
        assert_eq!((status.pending_command_count, status.unlogged_entry_count), (0, 0));
    }
}

#[test]
fn deliver_command_and_image_through_crosslinks_only() {
    let plan = create_plan(120, |contact| {
        let has_target = contact.sender == TARGET || contact.receiver == TARGET;
        !has_target || (contact.sender.is_satellite() && contact.receiver.is_satellite())
    });
    let mut fleet = VirtualFleet::start_with(plan, |_| {});
    let burn = fleet.submit_burn(TARGET);
    let load = submit_load(&mut fleet, &[7; 20_000]);
    fleet.run_until(6, |fleet| fleet.ground.list_outcomes(TARGET, burn) == [Executed]);
    fleet.wait_for_outcome(TARGET, load, Executed);
}

#[test]
fn deliver_through_another_antenna_without_wan() {
    let plan = create_plan(120, |contact| {
        ![contact.sender, contact.receiver].iter().all(|node| [TARGET, CENTERS[0]].contains(node))
    });
    let mut fleet = VirtualFleet::start_with(plan, |spec| spec.parameters.has_wan = false);
    let burn = fleet.submit_burn(TARGET);
    fleet.run_until(12, |fleet| {
        let mut entries = fleet.ground.gateway_entries.iter();
        entries.any(|(center, entry)| *center == CENTERS[0] && !entry.list_outcomes().is_empty())
    });
    assert_eq!(fleet.ground.list_outcomes(TARGET, burn), [Executed]);
}

#[test]
fn deliver_command_and_image_in_one_way_passes() {
    // After the first hours the target can only receive.
    let plan = create_plan(120, |contact| contact.sender != TARGET || contact.start < MissionTime(2 * HOUR_MS));
    let mut fleet = VirtualFleet::start_with(plan, |_| {});
    fleet.run_for(2 * HOUR_MS);
    let commands = [fleet.submit_burn(TARGET), submit_load(&mut fleet, &vec![7; 300_000])];
    fleet.run_until(24, |fleet| commands.iter().all(|command| fleet.count_executions(*command) == 1));
}

pub fn submit_load(fleet: &mut VirtualFleet, image: &[u8]) -> CommandId {
    let order = upload_image(fleet, image);
    fleet.submit_order(&order)
}

/// Uploads `image`, and returns the order that loads it.
pub fn upload_image(fleet: &mut VirtualFleet, image: &[u8]) -> CommandOrder {
    let now = fleet.now;
    let image = fleet.get_gateway(CENTERS[0]).upload_blob(now, FleetSpec::FIRST_OPERATOR, image).unwrap();
    CommandOrder { action: CommandAction::SoftwareLoad { image }, ..fleet.create_order(TARGET, BURN_APID) }
}

#[test]
fn load_image_across_passes_antennas_and_restarts() {
    let mut fleet = VirtualFleet::start();
    // A pass carries 460,000 bytes.
    let image: Vec<_> = (0..1_500_000_u32).map(|index| (index % 253) as u8).collect();
    let load = submit_load(&mut fleet, &image);
    fleet.wait_for_outcome(TARGET, load, Accepted);
    let accepted_time = fleet.now;
    while fleet.count_executions(load) == 0 {
        assert!(fleet.now < accepted_time.add_ms(4 * HOUR_MS), "restarts lose the partial image");
        fleet.run_for(HOUR_MS / 2);
        [TARGET, CENTERS[0], CENTERS[1]].into_iter().for_each(|node| fleet.start_node(node));
    }
    assert!(fleet.flight.executions[0].time.get_ms_since(accepted_time) > HOUR_MS);
    assert!(fleet.flight.executions[0].image == Some(image));
    fleet.wait_for_outcome(TARGET, load, Executed);
    fleet.run_for(HOUR_MS);
    assert!(!fleet.disks[&TARGET].keys().any(|name| matches!(name, orbital_relay::RecordName::Blob(_))));
}

#[test]
fn cancel_in_time_and_report_late_cancellation() {
    let mut fleet = VirtualFleet::start();
    let timed = CommandOrder { execute_at: Some(MissionTime(10 * HOUR_MS)), ..fleet.create_order(TARGET, BURN_APID) };
    let immediate = fleet.create_order(TARGET, BURN_APID);
    let [timed_id, immediate_id] = [&timed, &immediate].map(|order| fleet.submit_order(order));
    fleet.wait_for_outcome(TARGET, timed_id, Accepted);
    fleet.wait_for_outcome(TARGET, immediate_id, Executed);
    let [in_time, too_late] = [&timed, &immediate].map(|order| {
        let cancellation = order.create_cancellation([1; 16]);
        fleet.submit_order(&cancellation)
    });
    fleet.run_for(12 * HOUR_MS);
    let expected_outcomes: [(_, &[_]); 4] = [
        (timed_id, &[Accepted, Cancelled]),
        (in_time, &[Executed]),
        (immediate_id, &[Executed]),
        (too_late, &[CancelledTooLate]),
    ];
    for (command, expected) in expected_outcomes {
        assert_eq!(fleet.ground.list_outcomes(TARGET, command), expected);
    }
    assert_eq!(fleet.flight.executions.len(), 1);
}

#[test]
fn send_cancellation_before_its_command() {
    for (mut fleet, expected) in
        [(VirtualFleet::start(), Cancelled), (VirtualFleet::start_without_counter(TARGET), EffectUnknown)]
    {
        fleet.stop_node(TARGET);
        let order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
        let command = fleet.submit_order(&order);
        fleet.run_for(2 * HOUR_MS);
        fleet.submit_order(&order.create_cancellation([1; 16]));
        fleet.run_for(2 * HOUR_MS);
        fleet.start_node(TARGET);
        fleet.wait_for_outcome(TARGET, command, expected);
        assert_eq!(fleet.flight.executions, []);
    }
}

#[test]
fn queue_hazardous_commands_without_quorum_and_drain_afterwards() {
    let mut fleet = VirtualFleet::start();
    // The status below counts the blocks of the commands alone.
    fleet.ground.unanchored_centers.extend(CENTERS);
    fleet.run_for(HOUR_MS);
    let stopped = [NodeId(2), NodeId(4)];
    stopped.into_iter().for_each(|node| fleet.stop_node(node));
    let queued = fleet.submit_burn(TARGET);
    let short_order =
        CommandOrder { not_after: fleet.now.add_ms(5 * HOUR_MS), ..fleet.create_order(TARGET, BURN_APID) };
    let expiring = fleet.submit_order(&short_order);
    let routine_order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    let routine = fleet.submit_order(&routine_order);
    fleet.run_for(20 * HOUR_MS);
    assert_eq!([queued, expiring, routine].map(|command| fleet.count_executions(command)), [0, 0, 1]);
    let now = fleet.now;
    let status = fleet.get_gateway(CENTERS[0]).get_status(now);
    let first_block = status.blocks_in_flight[0];
    assert_eq!((first_block.height, first_block.prepare_count, first_block.commit_count), (1, 2, 0));
    assert_eq!(status.satellite_last_vote_heights.iter().map(|vote| vote.0).collect::<Vec<_>>(), [NodeId(1), TARGET]);

    stopped.into_iter().for_each(|node| fleet.start_node(node));
    fleet.wait_for_outcome(TARGET, queued, Executed);
    fleet.wait_for_outcome(TARGET, expiring, Expired);
    assert_eq!([queued, expiring, routine].map(|command| fleet.count_executions(command)), [1, 0, 1]);
}

#[test]
fn log_expiry_when_target_never_answers() {
    let mut fleet = VirtualFleet::start();
    fleet.stop_node(TARGET);
    let order = CommandOrder { not_after: MissionTime(8 * HOUR_MS), ..fleet.create_order(TARGET, BURN_APID) };
    let command = fleet.submit_order(&order);
    fleet.run_for(10 * HOUR_MS);
    let deliveries = fleet.ground.list_deliveries(command);
    assert_eq!(deliveries.iter().filter(|event| **event == DeliveryEvent::Expired).count(), 1);
}

#[test]
fn execute_timed_command_between_passes() {
    let plan = create_plan(6, |_| true);
    let mut fleet = VirtualFleet::start_with(plan, |_| {});
    let execute_at = MissionTime(9 * HOUR_MS + 123);
    let order = CommandOrder { execute_at: Some(execute_at), ..fleet.create_order(TARGET, BURN_APID) };
    let command = fleet.submit_order(&order);
    fleet.run_for(10 * HOUR_MS);
    let outcome = Outcome { command, center: CENTERS[0], satellite: TARGET, kind: Executed, time: execute_at };
    assert!(fleet.events.contains(&(TARGET, NodeEvent::Outcome(outcome))));
}
