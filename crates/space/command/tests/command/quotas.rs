//! What a full gate or store still takes.

use crate::cancellation_delivery::{create_current_boot, create_filled_courier, open_session, report_acceptances};
use crate::courier::{create_courier, list_sent_indexes, run_pass, sign_outcome};
use crate::{ledger::*, satellite::*};
use orbital_command::courier::{CourierMessage, Event, SessionKind, Source, Tag};
use orbital_command::{GateError, GateLimits};
use orbital_contact_plan::{Contact, ContactPlan};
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

#[test]
fn admit_burn_in_its_last_hour_although_later_ones_fill_the_gate() {
    let mut satellite = TestSatellite::with_limits(GateLimits { max_pending_count: 8, ..GateLimits::default() });
    (0..4).for_each(|nonce| _ = satellite.uplink_order(&create_timed_burn(nonce, from_hours(20), None)));
    let order = create_timed_burn(9, from_hours(3), None);
    let bundle = satellite.ledger.finalize_order(&order);
    satellite.assert_ignored(&bundle, GateError::Full);
    satellite.run_gate_until(from_hours(2));
    satellite.uplink_bundle(&bundle).unwrap();
    satellite.run_gate_until(from_hours(4));
    assert_eq!(satellite.executed, [order.compute_id()]);
}

/// Returns a gate for 4 waiting commands of one operator, which has found an old disk at hour 1.
fn create_small_gate_with_old_disk() -> TestSatellite {
    let mut satellite = TestSatellite::with_limits(GateLimits { max_pending_count: 8, ..GateLimits::default() });
    satellite.counter = None;
    satellite.restart_gate_at(from_hours(1));
    satellite.open_ground_pass();
    satellite.run_gate_until(from_hours(2));
    satellite
}

/// Uplinks `first` and a chain of untimed successors until the gate is full, and then an unrelated burn.
fn assert_burn_runs_beside_blocked_chain(mut satellite: TestSatellite, first: CommandOrder) {
    let mut predecessor = Some(satellite.uplink_order(&first));
    loop {
        let order = satellite.issue_order(CommandOrder { predecessor, ..create_burn(1) });
        let bundle = satellite.ledger.finalize_order(&order);
        if let Err(error) = satellite.uplink_bundle(&bundle) {
            assert_eq!(error, GateError::Full);
            break;
        }
        predecessor = Some(order.compute_id());
    }
    let burn = satellite.uplink_order(&satellite.issue_order(create_burn(2)));
    assert_eq!(satellite.executed, [burn]);
}

#[test]
fn execute_burn_although_successors_of_a_held_command_fill_the_gate() {
    assert_burn_runs_beside_blocked_chain(create_small_gate_with_old_disk(), create_burn(0));
}

#[test]
fn execute_burn_although_successors_of_a_load_without_its_image_fill_the_gate() {
    let satellite = create_small_gate_with_old_disk();
    let load = satellite.issue_order(create_load(0, 1000, None, None));
    assert_burn_runs_beside_blocked_chain(satellite, load);
}

#[test]
fn execute_burn_although_successors_of_an_absent_command_fill_the_gate() {
    let satellite = create_small_gate_with_old_disk();
    let first =
        satellite.issue_order(CommandOrder { predecessor: Some(create_burn(9).compute_id()), ..create_burn(0) });
    assert_burn_runs_beside_blocked_chain(satellite, first);
}

#[test]
fn execute_burn_although_blocked_timed_commands_with_a_long_tolerance_fill_the_gate() {
    let mut satellite = create_small_gate_with_old_disk();
    let load = satellite.uplink_order(&satellite.issue_order(create_load(0, 1000, None, None)));
    let error = (1..100).find_map(|nonce| {
        let mut order = CommandOrder { predecessor: Some(load), ..create_timed_burn(nonce, from_hours(2), None) };
        order.extensions.tolerance_ms = Some(from_hours(6).0);
        let order = satellite.issue_order(order);
        let bundle = satellite.ledger.finalize_order(&order);
        satellite.uplink_bundle(&bundle).err()
    });
    assert_eq!(error, Some(GateError::Full));
    let burn = satellite.uplink_order(&satellite.issue_order(create_burn(2)));
    assert_eq!(satellite.executed, [burn]);
}

/// Uplinks successors of `predecessor` until the gate is full.
fn fill_gate_with_successors(satellite: &mut TestSatellite, predecessor: CommandId, execute_at: Option<MissionTime>) {
    for nonce in 100..200 {
        let order = CommandOrder { predecessor: Some(predecessor), execute_at, ..create_burn(nonce) };
        let order = satellite.issue_order(order);
        let bundle = satellite.ledger.finalize_order(&order);
        if let Err(error) = satellite.uplink_bundle(&bundle) {
            assert_eq!(error, GateError::Full);
            return;
        }
    }
    panic!("the gate has admitted 100 successors of {predecessor}");
}

#[test]
fn execute_burn_although_blocked_commands_at_the_end_of_their_tolerance_fill_the_gate() {
    let mut satellite = create_small_gate_with_old_disk();
    let load = satellite.uplink_order(&satellite.issue_order(create_load(0, 1000, None, None)));
    fill_gate_with_successors(&mut satellite, load, Some(from_minutes(150)));
    let burn = satellite.uplink_order(&satellite.issue_order(create_burn(2)));
    assert_eq!(satellite.executed, [burn]);
}

#[test]
fn execute_burn_although_successors_of_an_unknown_effect_fill_the_gate() {
    let mut satellite = create_small_gate_with_old_disk();
    let predecessor = satellite.uplink_order(&create_timed_burn(0, from_minutes(30), None));
    assert_eq!(satellite.list_outcomes(predecessor), [EffectUnknown]);
    fill_gate_with_successors(&mut satellite, predecessor, None);
    let burn = satellite.uplink_order(&satellite.issue_order(create_burn(2)));
    assert_eq!(satellite.executed, [burn]);
}

#[test]
fn hold_burn_hours_before_its_time_although_later_ones_fill_the_gate() {
    let mut satellite = create_small_gate_with_old_disk();
    (0..4).for_each(|nonce| _ = satellite.uplink_order(&create_timed_burn(nonce, from_hours(23), None)));
    let order = create_timed_burn(9, from_hours(20), None);
    let burn = satellite.uplink_order(&order);
    satellite.run_gate_until(from_hours(14));
    satellite.uplink_order(&order.create_confirmation([0; 16], satellite.boot, CommandClass::Hazardous));
    satellite.run_gate_until(from_hours(21));
    assert_eq!(satellite.list_outcomes(burn), [Held, Accepted, Executed]);
}

#[test]
fn execute_more_than_2048_commands_of_one_operator_within_their_windows() {
    let mut satellite = TestSatellite::with_limits(GateLimits::default());
    (0..2060).for_each(|nonce| _ = satellite.uplink_signed_order(&create_routine(nonce), &[OWNER]));
    assert_eq!(satellite.executed.len(), 2060);
}

#[test]
fn execute_recovery_command_beyond_quota_of_finished_commands() {
    let mut satellite = TestSatellite::with_limits(GateLimits { max_record_count: 16, ..GateLimits::default() });
    (0..8).for_each(|nonce| _ = satellite.uplink_signed_order(&create_routine(nonce), &[OWNER]));
    let bundle = satellite.ledger.log_order(&create_routine(8), &[OWNER]);
    satellite.assert_ignored(&bundle, GateError::Full);
    let rules = satellite.ledger.head.state.registry.hazard_table.routine.clone();
    satellite.ledger.apply_governance(GovernanceAction::SetRecoveryRules { rules });
    satellite.uplink_bundle(&bundle).unwrap();
    assert_eq!(satellite.executed.len(), 9);
}

#[test]
fn report_command_that_its_target_lists_in_two_passes_without_an_outcome() {
    let mut ledger = Ledger::new();
    let burn = ledger.finalize_order(&create_burn(1));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn]);
    for expected in [vec![], vec![(create_burn(1).compute_id(), StallCause::NotAdmitted)]] {
        open_session(&mut gateway, TARGET, SessionKind::TwoWayPass, vec![Tag::from_order(&create_burn(1))]);
        assert_eq!(gateway.list_stalled_commands(), expected);
    }
    report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&burn]);
    assert_eq!(gateway.list_stalled_commands(), []);
}

#[test]
fn report_refused_command_and_store_it_in_place_of_one_that_is_on_board() {
    let mut ledger = Ledger::new();
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
    let bytes = create_telecommand_packet(HOUSEKEEPING_APID, &[0; 4000]).unwrap();
    let mut bundles = Vec::new();
    while gateway.list_stalled_commands().is_empty() {
        let action = CommandAction::Packet { bytes: bytes.clone() };
        bundles.push(ledger.log_order(&CommandOrder { action, ..create_routine(bundles.len() as u128) }, &[OWNER]));
        let _ = gateway.insert_bundle(MissionTime::ZERO, Source::Local, bundles.last().unwrap().clone());
    }
    let refused = bundles.pop().unwrap();
    let command = refused.get_command().unwrap().order.compute_id();
    assert_eq!(gateway.list_stalled_commands(), [(command, StallCause::GatewayFull)]);
    report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&bundles[0], &bundles[1]]);
    gateway.handle_timeout(from_hours(1));
    assert!(std::iter::from_fn(|| gateway.poll_event()).any(|event| event == Event::BundlesDropped));
    gateway.insert_bundle(from_hours(1), Source::Local, refused).unwrap();
    assert_eq!(gateway.list_stalled_commands(), []);
}

#[test]
fn collect_image_of_urgent_load_although_staged_ones_fill_the_store() {
    let mut ledger = Ledger::new();
    let mut target = create_filled_courier(&ledger, TARGET, &[]);
    let images = [(0, 20, MAX_IMAGE_BYTES), (1, 20, MAX_IMAGE_BYTES), (2, 1, 1000)].map(|(nonce, hour, size)| {
        let image = BlobId { digest: Hash::compute(&[nonce]), size };
        let action = CommandAction::SoftwareLoad { image };
        let bundle = ledger.finalize_order(&CommandOrder { action, ..create_timed_burn(0, from_hours(hour), None) });
        target.handle_message(MissionTime::ZERO, GATEWAY, CourierMessage::from_bundles([&*bundle]).unwrap(), true);
        image
    });
    assert_eq!(target.list_missing_blobs(), [images[2], images[0]]);
}

#[test]
fn store_command_of_third_operator_although_accepted_ones_exceed_the_store() {
    let mut ledger = Ledger::new();
    ledger.add_third_operator();
    let mut target = create_filled_courier(&ledger, TARGET, &[]);
    let bytes = create_telecommand_packet(HOUSEKEEPING_APID, &[0; 4000]).unwrap();
    let create_order =
        |nonce| CommandOrder { action: CommandAction::Packet { bytes: bytes.clone() }, ..create_routine(nonce) };
    for nonce in 0..500 {
        let bundle = ledger.log_order(&create_order(nonce), &[BOTH_OPERATORS[nonce as usize % 2]]);
        if target.insert_bundle(MissionTime::ZERO, Source::Local, bundle.clone()).is_ok() {
            report_acceptances(&ledger, &mut target, create_current_boot(), &[&bundle]);
        }
    }
    for nonce in 500..504 {
        let bundle = ledger.log_order(&create_order(nonce), &[THIRD_OPERATOR]);
        assert_eq!(target.insert_bundle(MissionTime::ZERO, Source::Local, bundle), Ok(()));
    }
}

#[test]
fn send_commands_in_the_order_in_which_they_are_needed() {
    let later_burn = create_timed_burn(0, from_hours(20), None);
    let successor = CommandOrder { predecessor: Some(later_burn.compute_id()), ..create_burn(1) };
    let orders = [later_burn, successor, create_timed_burn(2, from_hours(2), None), create_burn(3), create_burn(4)];
    // This may be the last pass before the third burn is due, so no later command may displace it.
    assert_eq!(list_sent_orders(orders), [2, 3, 4, 0, 1]);
}

#[test]
fn report_command_that_its_target_lacks_after_two_uplinks() {
    let mut ledger = Ledger::new();
    let burn = ledger.finalize_order(&create_burn(1));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn]);
    for expected in [vec![], vec![], vec![(create_burn(1).compute_id(), StallCause::NotStored)]] {
        run_pass(&mut gateway, MissionTime::ZERO, TARGET);
        assert_eq!(gateway.list_stalled_commands(), expected);
    }
    report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&burn]);
    assert_eq!(gateway.list_stalled_commands(), []);
}

#[test]
fn store_command_although_cancelled_ones_of_another_target_fill_the_share() {
    let mut ledger = Ledger::new();
    let mut carrier = create_filled_courier(&ledger, NodeId(4), &[]);
    let bytes = create_telecommand_packet(HOUSEKEEPING_APID, &[0; 4000]).unwrap();
    let create_order =
        |nonce| CommandOrder { action: CommandAction::Packet { bytes: bytes.clone() }, ..create_routine(nonce) };
    let mut insert_order = |order: &CommandOrder| {
        carrier.insert_bundle(MissionTime::ZERO, Source::Local, ledger.log_order(order, &[OWNER]))
    };
    let backlog = Vec::from_iter((0..).map(create_order).take_while(|order| insert_order(order).is_ok()));
    backlog.iter().for_each(|order| insert_order(&order.create_cancellation([0; 16])).unwrap());
    assert_eq!(insert_order(&CommandOrder { satellite: NodeId(2), ..create_order(0) }), Ok(()));
}

#[test]
fn keep_accepted_recovery_command_in_a_full_store() {
    let mut ledger = Ledger::new();
    let rules = ledger.head.state.registry.hazard_table.routine.clone();
    ledger.apply_governance(GovernanceAction::SetRecoveryRules { rules });
    let recovery = ledger.log_order(&create_routine(0), &[OWNER]);
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&recovery]);
    report_acceptances(&ledger, &mut gateway, create_current_boot(), &[&recovery]);
    let action = CommandAction::Packet { bytes: create_telecommand_packet(HOUSEKEEPING_APID, &[0; 4000]).unwrap() };
    for nonce in 1.. {
        let order = CommandOrder { action: action.clone(), execute_at: Some(from_hours(20)), ..create_routine(nonce) };
        if gateway.insert_bundle(MissionTime::ZERO, Source::Local, ledger.log_order(&order, &[OWNER])).is_err() {
            break;
        }
    }
    let briefing = gateway.create_briefing(MissionTime::ZERO, TARGET, (0, 1));
    assert_eq!(briefing.0.open_commands, [(GATEWAY, Tag::from_order(&create_routine(0)))]);
}

fn list_sent_orders<const COUNT: usize>(orders: [CommandOrder; COUNT]) -> Vec<u64> {
    let mut ledger = Ledger::new();
    let bundles = orders.map(|order| ledger.finalize_order(&order));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &bundles.each_ref());
    list_sent_indexes(&run_pass(&mut gateway, MissionTime::ZERO, TARGET)).concat()
}

#[test]
fn send_successor_before_distant_commands_without_the_outcome_of_its_predecessor() {
    let successor = CommandOrder { predecessor: Some(create_burn(2).compute_id()), ..create_burn(1) };
    assert_eq!(list_sent_orders([create_timed_burn(0, from_hours(20), None), successor]), [1, 0]);
}

#[test]
fn send_untimed_command_with_a_short_window_before_the_backlog_and_after_earlier_untimed_ones() {
    let urgent = CommandOrder { not_after: from_hours(2), ..create_burn(2) };
    let orders = [create_timed_burn(0, from_hours(10), None), create_burn(1), urgent, create_burn(3)];
    assert_eq!(list_sent_orders(orders), [1, 2, 0, 3]);
}

#[test]
fn keep_ledger_order_of_commands_that_are_due_before_the_next_planned_pass() {
    let mut ledger = Ledger::new();
    let start = from_hours(3);
    let pass = Contact { start, end: start.add_ms(240_000), sender: GATEWAY, receiver: TARGET, bytes_per_s: 2000 };
    let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::new([pass]));
    for hour in [10, 2, 1] {
        let bundle = ledger.finalize_order(&create_timed_burn(0, from_hours(hour), None));
        gateway.insert_bundle(MissionTime::ZERO, Source::Local, bundle).unwrap();
    }
    assert_eq!(list_sent_indexes(&run_pass(&mut gateway, MissionTime::ZERO, TARGET)).concat(), [1, 2, 0]);
}

#[test]
fn send_urgent_burn_before_backlog_that_is_due_within_twelve_hours() {
    let orders = [create_timed_burn(0, from_hours(10), None), create_timed_burn(1, from_hours(2), None)];
    assert_eq!(list_sent_orders(orders), [1, 0], "the urgent burn follows the backlog");
}

#[test]
fn store_command_although_recovery_commands_of_another_target_fill_the_share() {
    let mut ledger = Ledger::new();
    let rules = ledger.head.state.registry.hazard_table.routine.clone();
    ledger.apply_governance(GovernanceAction::SetRecoveryRules { rules });
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
    let action = CommandAction::Packet { bytes: create_telecommand_packet(HOUSEKEEPING_APID, &[0; 4000]).unwrap() };
    let create_order = |nonce| CommandOrder { action: action.clone(), ..create_routine(nonce) };
    let mut insert_order =
        |order| gateway.insert_bundle(MissionTime::ZERO, Source::Local, ledger.log_order(&order, &[OWNER]));
    assert!((1..).any(|nonce| insert_order(create_order(nonce)).is_err()));
    let timed = CommandOrder { satellite: NodeId(2), execute_at: Some(from_hours(2)), ..create_order(0) };
    assert_eq!(insert_order(timed), Ok(()));
}

fn create_load(number: u8, size: u32, hour: Option<u64>, predecessor: Option<&CommandOrder>) -> CommandOrder {
    CommandOrder {
        action: CommandAction::SoftwareLoad { image: BlobId { digest: Hash([number; 32]), size } },
        execute_at: hour.map(from_hours),
        not_after: from_hours(100),
        predecessor: predecessor.map(CommandOrder::compute_id),
        ..create_burn(0)
    }
}

/// Lists the numbers of the images that the target requests. Each load has its operator.
fn list_requested_images(loads: &[(CommandOrder, PrincipalId)]) -> Vec<u8> {
    let mut ledger = Ledger::new();
    ledger.add_third_operator();
    let mut target = create_filled_courier(&ledger, TARGET, &[]);
    for (order, operator) in loads {
        let bundle = ledger.log_order(order, &[*operator, BOTH_OPERATORS[1]]);
        target.insert_bundle(MissionTime::ZERO, Source::Local, ledger.finalize_bundle(&bundle)).unwrap();
    }
    target.list_missing_blobs().iter().map(|image| image.digest.0[0]).collect()
}

#[test]
fn collect_image_of_a_load_before_those_of_its_successors() {
    for [first_hour, last_hour] in [[Some(20), None], [None, Some(2)]] {
        let first = create_load(0, 48 << 20, first_hour, None);
        let second = create_load(1, 48 << 20, None, Some(&first));
        let third = create_load(2, 48 << 20, last_hour, Some(&second));
        assert_eq!(list_requested_images(&[third, second, first].map(|order| (order, OWNER))), [0, 1]);
    }
}

#[test]
fn collect_image_of_timed_load_before_that_of_an_earlier_untimed_one() {
    let loads = [create_load(0, 7 << 20, None, None), create_load(1, 40_000, Some(2), None)];
    assert_eq!(list_requested_images(&loads.map(|order| (order, OWNER))), [1, 0]);
}

#[test]
fn keep_images_against_a_load_of_other_signers_that_is_due_days_later() {
    let [first, second] = [0, 1].map(|number| (create_load(number, MAX_IMAGE_BYTES, Some(3), None), OWNER));
    assert_eq!(list_requested_images(&[first, second, (create_load(2, 1000, Some(80), None), THIRD_OPERATOR)]), [0, 1]);
}

#[test]
fn accept_upload_although_images_of_ended_loads_exceed_the_store() {
    let mut ledger = Ledger::new();
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
    let unnamed = gateway.upload_blob(MissionTime::ZERO, OWNER, b"unnamed").unwrap();
    for number in 0..1100u32 {
        let image = gateway.upload_blob(MissionTime::ZERO, OWNER, &number.to_le_bytes());
        let action =
            CommandAction::SoftwareLoad { image: image.unwrap_or_else(|error| panic!("upload {number}: {error}")) };
        let order = CommandOrder { action, ..create_burn(0) };
        gateway.insert_bundle(MissionTime::ZERO, Source::Local, ledger.finalize_order(&order)).unwrap();
        gateway.insert_report(MissionTime::ZERO, sign_outcome(&ledger, TARGET, TARGET, order.compute_id())).unwrap();
    }
    assert!(gateway.read_blob(unnamed).is_some());
}

#[test]
fn send_untimed_commands_of_two_operators_in_ledger_order_whatever_their_windows() {
    let mut ledger = Ledger::new();
    let first = ledger.log_order(&create_routine(0), &[OWNER]);
    let second =
        ledger.log_order(&CommandOrder { not_after: from_hours(6), ..create_routine(1) }, &BOTH_OPERATORS[1..]);
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&first, &second]);
    assert_eq!(list_sent_indexes(&run_pass(&mut gateway, MissionTime::ZERO, TARGET)).concat(), [0, 1]);
}

#[test]
fn send_timed_command_before_its_operators_backlog_although_another_operator_has_an_earlier_deadline() {
    let timed = CommandOrder { execute_at: Some(from_hours(3)), ..create_routine(0) };
    let other_timed = CommandOrder { execute_at: Some(from_hours(2)), ..create_routine(99) };
    let other_untimed = CommandOrder { not_after: from_hours(2), ..create_routine(99) };
    for other_order in [other_timed, other_untimed] {
        let mut ledger = Ledger::new();
        let mut bundles = vec![ledger.log_order(&timed, &[OWNER])];
        bundles.extend((1..4).map(|nonce| ledger.log_order(&create_routine(nonce), &[OWNER])));
        bundles.push(ledger.log_order(&other_order, &BOTH_OPERATORS[1..]));
        let mut gateway = create_filled_courier(&ledger, GATEWAY, &Vec::from_iter(&bundles));
        assert_eq!(list_sent_indexes(&run_pass(&mut gateway, MissionTime::ZERO, TARGET)).concat(), [0, 1, 2, 3, 4]);
    }
}

/// Lists the requests at `now` for image 0 of an untimed load and image 1 of a load that is due at hour 20.
fn list_requested_images_at(now: MissionTime, plan: ContactPlan) -> Vec<u8> {
    let mut ledger = Ledger::new();
    let mut target = create_courier(&ledger, TARGET, plan);
    for order in [create_load(0, 7 << 20, None, None), create_load(1, 40_000, Some(20), None)] {
        target.insert_bundle(MissionTime::ZERO, Source::Local, ledger.finalize_order(&order)).unwrap();
    }
    target.handle_timeout(now);
    target.list_missing_blobs().iter().map(|image| image.digest.0[0]).collect()
}

#[test]
fn collect_image_of_timed_load_in_its_last_twelve_hours_before_that_of_any_untimed_one() {
    assert_eq!(list_requested_images_at(from_hours(9), ContactPlan::default()), [1, 0]);
}

#[test]
fn collect_image_of_timed_load_first_in_a_last_pass_over_twelve_hours_before_it() {
    let passes = [1, 30].map(from_hours).map(|start| Contact {
        start,
        end: start.add_ms(240_000),
        sender: GATEWAY,
        receiver: TARGET,
        bytes_per_s: 2000,
    });
    let images = list_requested_images_at(from_hours(1), ContactPlan::new(passes));
    assert_eq!(images, [1, 0], "the untimed image takes the last pass");
}
