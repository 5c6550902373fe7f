//! The gate after a start, with a disk of any age.

use crate::{ledger::*, satellite::*};
use orbital_command::GateError;
use orbital_command::courier::{Briefing, CommandList, Tag};
use orbital_protocol::{OutcomeKind::*, *};

const DAY_MS: u64 = from_hours(24).0;

/// Returns a satellite that has run `order` at hour 1 and has restarted at hour 2 from its earlier disk.
fn roll_back_after(order: &CommandOrder, counter: Option<u64>) -> TestSatellite {
    let mut satellite = TestSatellite::with_counter(counter);
    satellite.open_ground_pass();
    satellite.run_gate_at(from_hours(1));
    let old_disk = satellite.disk.clone();
    satellite.uplink_order(order);
    satellite.disk = old_disk;
    satellite.restart_gate_at(from_hours(2));
    satellite
}

#[test]
fn start_timed_command_within_tolerance_or_report_it_missed() {
    for (tolerance_ms, delay_ms, expected) in
        [(None, 60_000, Executed), (None, 60_001, Missed), (Some(0), 1, Missed), (Some(500_000), 500_000, Executed)]
    {
        let mut satellite = TestSatellite::new();
        satellite.now = from_hours(2).add_ms(delay_ms);
        let burn = satellite.uplink_order(&create_timed_burn(1, from_hours(2), tolerance_ms));
        assert_eq!(satellite.list_outcomes(burn), [expected], "tolerance_ms {tolerance_ms:?}, delay_ms {delay_ms}");
    }
}

#[test]
fn execute_burn_and_its_successor_after_restart_without_any_pass() {
    let mut satellite = TestSatellite::new();
    let burn = satellite.uplink_order(&create_timed_burn(1, from_hours(10), Some(0)));
    let successor = satellite.uplink_order(&CommandOrder { predecessor: Some(burn), ..create_burn(2) });
    satellite.run_gate_until(from_minutes(580));
    satellite.has_returned_outcomes = false;
    satellite.restart_gate_at(from_minutes(585));
    satellite.run_gate_until(from_hours(11));
    assert_eq!(satellite.executed, [burn, successor]);
}

#[test]
fn hold_command_that_earlier_boot_could_have_run() {
    for (order, counter) in [(create_burn(1), None), (create_routine(1), None), (create_burn(1), Some(7))] {
        let mut satellite = roll_back_after(&order, counter);
        let command = satellite.uplink_order(&order);
        // A counter proves only that nothing has been lost since the rollback.
        satellite.restart_gate_at(from_minutes(130));
        satellite.open_ground_pass();
        satellite.run_gate_until(from_hours(25));
        assert_eq!(satellite.list_outcomes(command), [Executed, Held, Held, EffectUnknown]);
        assert_eq!(satellite.executed, [command]);
    }
}

#[test]
fn hold_old_order_that_center_logs_again_with_new_time() {
    let order = TestSatellite::new().issue_order(create_routine(1));
    let mut satellite = roll_back_after(&order, None);
    satellite.now = from_hours(3);
    satellite.ledger.time = from_hours(3);
    satellite.open_ground_pass();
    let command = satellite.uplink_order(&order);
    assert_eq!(satellite.list_outcomes(command), [Executed, Held]);
}

#[test]
fn wait_for_issue_time_of_signer_whose_clock_is_ahead() {
    let mut satellite = TestSatellite::new();
    let extensions = OrderExtensions { issued_at: Some(from_hours(3)), ..Default::default() };
    let command = satellite.uplink_order(&CommandOrder { extensions, ..create_burn(1) });
    satellite.run_gate_until(from_hours(4));
    assert_eq!(satellite.list_outcomes(command), [Accepted, Executed]);
    assert_eq!(satellite.outcomes[1].time, from_hours(3));
}

#[test]
fn refuse_no_command_before_peer_has_returned_its_outcome() {
    let mut satellite = roll_back_after(&create_burn(1), Some(0));
    satellite.has_returned_outcomes = false;
    let burn = satellite.uplink_order(&create_burn(1));
    satellite.run_gate_until(from_hours(25));
    satellite.open_ground_pass();
    satellite.gate.adopt_outcome(&satellite.ledger.head.state, &satellite.outcomes[0]);
    satellite.has_returned_outcomes = true;
    satellite.run_gate_until(from_hours(26));
    assert_eq!(satellite.list_outcomes(burn), [Executed]);
}

#[test]
fn hold_nothing_if_counter_proves_disk_current() {
    let mut satellite = TestSatellite::with_counter(Some(7));
    satellite.uplink_order(&create_burn(1));
    satellite.restart_gate_at(from_minutes(30));
    satellite.open_ground_pass();
    let burn = satellite.uplink_order(&create_burn(2));
    assert_eq!(satellite.list_outcomes(burn), [Executed]);
}

#[test]
fn release_held_command_only_for_its_boot_and_signers_of_its_class() {
    let mut satellite = TestSatellite::with_counter(None);
    let order = create_burn(1);
    let outdated = order.create_confirmation([0; 16], satellite.boot, CommandClass::Hazardous);
    satellite.restart_gate_at(from_hours(2));
    satellite.open_ground_pass();
    let burn = satellite.uplink_order(&order);
    let outdated = satellite.uplink_signed_order(&outdated, &BOTH_OPERATORS);
    assert_eq!(satellite.list_outcomes(outdated), [WrongBoot]);
    let confirmation = order.create_confirmation([0; 16], satellite.boot, CommandClass::Routine);
    let single_copy = satellite.ledger.log_order(&confirmation, &BOTH_OPERATORS[..1]);
    satellite.assert_ignored(&single_copy, GateError::NoAuthority);
    assert_eq!(satellite.list_outcomes(burn), [Held]);
    satellite.uplink_signed_order(&confirmation, &BOTH_OPERATORS);
    let routine = satellite.uplink_order(&create_routine(2));
    let confirmation = create_routine(2).create_confirmation([0; 16], satellite.boot, CommandClass::Routine);
    satellite.uplink_signed_order(&confirmation, &BOTH_OPERATORS[..1]);
    assert_eq!(satellite.executed, [burn, routine]);
}

#[test]
fn release_burn_during_rejoin_only_if_it_was_held_before() {
    let mut satellite = TestSatellite::with_counter(None);
    satellite.restart_gate_at(from_hours(2));
    satellite.open_ground_pass();
    let orders = [1, 2].map(|nonce| create_timed_burn(nonce, from_hours(3), None));
    let held = satellite.uplink_order(&orders[0]);
    satellite.is_suspended = true;
    for order in &orders {
        satellite.uplink_order(order);
        satellite.uplink_order(&order.create_confirmation([0; 16], satellite.boot, CommandClass::Hazardous));
    }
    satellite.run_gate_until(from_hours(4));
    assert_eq!(satellite.executed, [held]);
}

#[test]
fn hold_and_release_burn_that_is_delivered_again_during_rejoin_from_old_disk() {
    let order = create_timed_burn(1, from_hours(3), None);
    let mut satellite = roll_back_after(&order, Some(0));
    (satellite.is_suspended, satellite.is_rejoining_with_chain) = (true, true);
    satellite.open_ground_pass();
    let burn = satellite.uplink_order(&order);
    assert_eq!(satellite.list_outcomes(burn), [Accepted, Held]);
    satellite.uplink_order(&order.create_confirmation([0; 16], satellite.boot, CommandClass::Hazardous));
    satellite.run_gate_until(from_minutes(150));
    let new_burn = satellite.uplink_order(&satellite.issue_order(create_burn(2)));
    satellite.run_gate_until(from_hours(4));
    assert_eq!(satellite.executed, [new_burn, burn]);
}

#[test]
fn accept_no_new_burn_during_rejoin_while_peers_have_a_later_head() {
    let mut satellite = roll_back_after(&create_timed_burn(1, from_hours(3), None), Some(0));
    (satellite.is_suspended, satellite.is_rejoining_with_chain) = (true, true);
    satellite.receive_briefing(GATEWAY, Briefing { head_position: (0, 99), ..satellite.create_briefing() }, true);
    satellite.has_returned_outcomes = true;
    satellite.run_gate_until(from_minutes(150));
    let new_burn = satellite.uplink_order(&satellite.issue_order(create_burn(2)));
    satellite.run_gate_until(from_hours(4));
    assert_eq!(satellite.list_outcomes(new_burn), []);
    satellite.open_ground_pass();
    assert_eq!(satellite.executed, [new_burn]);
}

#[test]
fn ignore_replayed_confirmation_after_second_rollback() {
    let mut satellite = TestSatellite::with_counter(None);
    let order = create_burn(1);
    satellite.restart_gate_at(from_hours(2));
    satellite.open_ground_pass();
    let burn = satellite.uplink_order(&order);
    let old_disk = satellite.disk.clone();
    let confirmation = order.create_confirmation([0; 16], satellite.boot, CommandClass::Hazardous);
    satellite.uplink_order(&confirmation);
    satellite.disk = old_disk;
    satellite.restart_gate_at(from_hours(3));
    satellite.open_ground_pass();
    satellite.uplink_order(&confirmation);
    assert_eq!(satellite.list_outcomes(burn), [Held, Accepted, Executed, Held]);
}

#[test]
fn execute_new_command_after_outage_without_any_reply() {
    let mut satellite = TestSatellite::new();
    satellite.has_returned_outcomes = false;
    satellite.restart_gate_at(from_hours(5));
    satellite.now = from_hours(6);
    satellite.receive_briefing(GATEWAY, satellite.create_briefing(), false);
    let command = satellite.uplink_signed_order(&satellite.issue_order(create_routine(1)), &BOTH_OPERATORS[..1]);
    assert_eq!(satellite.executed, [command]);
}

#[test]
fn execute_overdue_burn_only_once_peers_exclude_its_cancellation() {
    let order = create_timed_burn(1, from_hours(8), Some(DAY_MS));
    let tag = Tag::from_order(&order);
    let current = Briefing {
        time: from_hours(9),
        head_position: (0, 1),
        commands: CommandList::Cancelled(Vec::new()),
        open_commands: Vec::new(),
    };
    let cases: [(&[NodeId], Briefing, bool, usize); 11] = [
        (&[GATEWAY], Briefing { commands: CommandList::Uncancelled(vec![tag]), ..current.clone() }, true, 1),
        (&[GATEWAY], current.clone(), true, 1),
        (&[GATEWAY], current.clone(), false, 1),
        (&[NodeId(1002)], current.clone(), true, 1),
        (&[NodeId(1), NodeId(2)], current.clone(), true, 1),
        (&[], current.clone(), true, 0),
        (&[NodeId(1)], current.clone(), true, 0),
        (&[GATEWAY], Briefing { commands: CommandList::Cancelled(vec![tag]), ..current.clone() }, true, 0),
        (&[GATEWAY], Briefing { commands: CommandList::Uncancelled(Vec::new()), ..current.clone() }, true, 0),
        (&[GATEWAY], Briefing { head_position: (0, 2), ..current.clone() }, true, 0),
        (&[GATEWAY], Briefing { time: MissionTime(from_hours(9).0 - 1), ..current.clone() }, false, 0),
    ];
    for (peers, briefing, is_fresh, expected_count) in cases {
        let mut satellite = TestSatellite::new();
        satellite.uplink_order(&order);
        satellite.restart_gate_at(from_minutes(535));
        satellite.restart_gate_at(from_hours(9));
        peers.iter().for_each(|peer| satellite.receive_briefing(*peer, briefing.clone(), is_fresh));
        satellite.run_gate_until(from_hours(11));
        assert_eq!(satellite.executed.len(), expected_count, "{peers:?}, {briefing:?}, is_fresh {is_fresh}");
    }
}

#[test]
fn never_execute_overdue_burn_that_was_cancelled_during_outage() {
    for (counter, expected) in [(None, EffectUnknown), (Some(0), Cancelled)] {
        let mut satellite = TestSatellite::with_counter(counter);
        let order = create_timed_burn(1, from_minutes(20), Some(DAY_MS));
        let burn = satellite.uplink_order(&order);
        satellite.has_returned_outcomes = false;
        satellite.restart_gate_at(from_minutes(40));
        satellite.uplink_order(&order.create_cancellation([0; 16]));
        assert_eq!((satellite.list_outcomes(burn), satellite.executed), (vec![Accepted, expected], vec![]));
    }
}

/// Returns a satellite that has cancelled `order`, and has restarted 5 minutes later from the disk before that.
fn roll_back_cancellation(order: &CommandOrder, counter: Option<u64>) -> TestSatellite {
    let mut satellite = TestSatellite::with_counter(counter);
    satellite.open_ground_pass();
    satellite.uplink_order(order);
    satellite.run_gate_until(from_hours(9));
    let old_disk = satellite.disk.clone();
    satellite.uplink_order(&order.create_cancellation([0; 16]));
    satellite.disk = old_disk;
    satellite.restart_gate_at(from_minutes(545));
    satellite
}

#[test]
fn hold_cancelled_burn_from_old_disk_at_once_whatever_peers_say() {
    for counter in [None, Some(0)] {
        let order = create_timed_burn(1, from_hours(10), None);
        let mut satellite = roll_back_cancellation(&order, counter);
        assert_eq!(satellite.list_outcomes(order.compute_id()), [Accepted, Cancelled, Held]);
        for minute in [550, 555] {
            satellite.restart_gate_at(from_minutes(minute));
            satellite.open_ground_pass();
            satellite.receive_briefing(OTHER_GATEWAY, satellite.create_briefing(), true);
        }
        satellite.run_gate_until(from_hours(11));
        assert_eq!(satellite.list_outcomes(order.compute_id()), [Accepted, Cancelled, Held, Held, Held, Missed]);
    }
}

#[test]
fn hold_cancelled_burn_whose_signer_and_center_have_clocks_that_are_ahead() {
    let mut order = create_timed_burn(1, from_hours(12), None);
    order.extensions.issued_at = Some(from_hours(11));
    let mut satellite = roll_back_cancellation(&order, Some(0));
    satellite.open_ground_pass();
    satellite.restart_gate_at(from_minutes(550));
    satellite.run_gate_until(from_hours(13));
    assert_eq!(satellite.executed, []);
}

#[test]
fn keep_confirmation_across_restart_with_current_disk() {
    let order = create_timed_burn(1, from_hours(10), None);
    let mut satellite = TestSatellite::new();
    let burn = satellite.uplink_order(&order);
    satellite.counter = Some(100);
    satellite.restart_gate_at(from_hours(9));
    satellite.open_ground_pass();
    satellite.uplink_order(&order.create_confirmation([0; 16], satellite.boot, CommandClass::Hazardous));
    satellite.restart_gate_at(from_minutes(590));
    satellite.run_gate_until(from_hours(11));
    assert_eq!(satellite.list_outcomes(burn), [Accepted, Held, Accepted, Executed]);
}

#[test]
fn execute_burn_after_outage_once_any_peer_has_confirmed_time() {
    for (peer, is_fresh) in [(Some(OTHER_GATEWAY), true), (Some(GATEWAY), false), (Some(NodeId(1)), true), (None, true)]
    {
        let mut satellite = TestSatellite::new();
        satellite.uplink_order(&create_timed_burn(1, from_hours(10), None));
        satellite.restart_gate_at(from_minutes(535));
        // The second start must not take the unconfirmed time of the first for a plausible one.
        satellite.restart_gate_at(from_hours(9));
        if let Some(peer) = peer {
            satellite.receive_briefing(peer, satellite.create_briefing(), is_fresh);
        }
        satellite.run_gate_until(from_hours(11));
        assert_eq!(satellite.executed.len(), usize::from(peer.is_some()), "peer {peer:?}");
    }
}

#[test]
fn execute_burn_after_restart_although_gateway_claims_cancellation() {
    let mut satellite = TestSatellite::new();
    let order = create_timed_burn(1, from_hours(10), None);
    let burn = satellite.uplink_order(&order);
    satellite.restart_gate_at(from_hours(9));
    let commands = CommandList::Cancelled(vec![Tag::from_order(&order)]);
    satellite.receive_briefing(GATEWAY, Briefing { commands, ..satellite.create_briefing() }, true);
    satellite.run_gate_until(from_hours(11));
    assert_eq!(satellite.list_outcomes(burn), [Accepted, Executed]);
}

#[test]
fn hold_nothing_after_power_loss_between_write_and_increment() {
    let mut satellite = TestSatellite::new();
    let burn = satellite.uplink_order(&create_timed_burn(1, from_hours(1), None));
    for minute in 1..4 {
        satellite.counter = satellite.counter.map(|counter| counter - 1);
        satellite.restart_gate_at(from_minutes(minute));
    }
    satellite.run_gate_until(from_hours(2));
    assert_eq!(satellite.list_outcomes(burn), [Accepted, Executed]);
}

#[test]
fn never_start_command_that_flight_software_remembers() {
    let mut satellite = TestSatellite::new();
    let burn = satellite.uplink_order(&create_timed_burn(1, from_hours(1), Some(DAY_MS)));
    satellite.restart_gate_at(from_hours(2));
    satellite.past_executions.insert(burn, from_hours(1));
    satellite.open_ground_pass();
    assert_eq!((satellite.list_outcomes(burn), satellite.executed), (vec![Accepted, Executed], vec![]));
}

#[test]
fn start_successor_of_lost_predecessor_that_flight_software_remembers() {
    let mut satellite = roll_back_after(&create_burn(1), Some(0));
    satellite.open_ground_pass();
    satellite.run_gate_until(from_hours(3));
    let predecessor = create_burn(1).compute_id();
    satellite.past_executions.insert(predecessor, from_hours(1));
    let order = satellite.issue_order(CommandOrder { predecessor: Some(predecessor), ..create_burn(2) });
    let successor = satellite.uplink_order(&order);
    assert_eq!(satellite.list_outcomes(successor), [Executed]);
}

#[test]
fn encode_state_to_known_bytes() {
    let mut satellite = TestSatellite::with_counter(Some(4));
    satellite.disk = codec::encode(&orbital_command::GateState::default());
    satellite.restart_gate_at(MissionTime(3));
    satellite.open_ground_pass();
    satellite.now = MissionTime(5);
    let command = satellite.uplink_order(&satellite.issue_order(create_routine(1)));
    let expected = [
        "0500000000000000",   // written_at
        "0000000000000000",   // pruned_until
        "0300000000000000",   // complete_after
        "010900000000000000", // counter
        "01000000",           // record count
        &command.to_string(),
        "e903",                 // center
        "0100",                 // category
        "0101000000",           // operator
        "055c260500000000",     // not_after
        "02010500000000000000", // stage
        "0600000000000000",     // runnable_from
    ];
    assert_eq!(satellite.disk.iter().map(|byte| format!("{byte:02x}")).collect::<String>(), expected.concat());
}

/// Each seed interleaves commands, cancellations, replays, passes, restarts, rollbacks and steps of the clock.
#[test]
fn execute_at_most_once_and_on_time_under_random_faults() {
    let mut kinds = std::collections::BTreeSet::new();
    for seed in 0..200_u64 {
        let mut satellite = TestSatellite::with_counter(seed.is_multiple_of(2).then_some(0));
        let mut orders = Vec::<CommandOrder>::new();
        let mut disks = Vec::new();
        for step in 0..80_u128 {
            let [action, choice, minute_count, ..] = codec::hash_value("test", &(seed, step)).0.map(usize::from);
            let end = satellite.now.add_ms(from_minutes(1 + minute_count as u64 % 90).0);
            disks.push(satellite.disk.clone());
            let mut order = satellite.issue_order(create_routine(step));
            order.execute_at = choice.is_multiple_of(2).then_some(satellite.now.add_ms(from_minutes(choice as u64).0));
            satellite.run_gate_until(end);
            satellite.clock_offset_ms = 0;
            match action % 8 {
                0..=2 if orders.is_empty() => {}
                0 => orders.push(orders[choice % orders.len()].create_cancellation(step.to_le_bytes())),
                1 | 2 => orders.push(orders[choice % orders.len()].clone()),
                3 | 4 => orders.push(order),
                5 => satellite.open_ground_pass(),
                6 => satellite.clock_offset_ms = (choice as i64 - 128).pow(3) * 20_000,
                _ => {
                    if choice.is_multiple_of(2) {
                        satellite.disk = disks[choice / 2 % disks.len()].clone();
                    }
                    satellite.restart_gate();
                }
            }
            if let Some(order) = orders.last() {
                let bundle = satellite.ledger.log_order(order, &BOTH_OPERATORS[..1]);
                let result = satellite.uplink_bundle(&bundle);
                assert!(
                    matches!(result, Ok(()) | Err(GateError::Forgotten(_) | GateError::NoAuthority)),
                    "seed {seed}"
                );
            }
        }
        for outcome in &satellite.outcomes {
            let order = orders.iter().find(|order| order.compute_id() == outcome.command).unwrap();
            let execution_count = satellite.executed.iter().filter(|command| **command == outcome.command).count();
            let is_on_time = (order.get_start_time()..=order.get_start_deadline()).contains(&outcome.time);
            let is_true = match outcome.kind {
                _ if order.action.is_control() => execution_count == 0,
                Executed => execution_count == 1 && is_on_time,
                Accepted | Held | EffectUnknown => execution_count <= 1,
                _ => execution_count == 0,
            };
            assert!(is_true, "seed {seed}: {outcome:?} with execution_count {execution_count}");
            kinds.insert(outcome.kind);
        }
    }
    assert!([Executed, Cancelled, Held, Missed, EffectUnknown].iter().all(|kind| kinds.contains(kind)), "{kinds:?}");
}

#[test]
fn execute_chain_of_untimed_steps_after_restart_without_any_pass() {
    let mut satellite = TestSatellite::new();
    let mut commands = vec![satellite.uplink_order(&create_timed_burn(0, from_hours(10), None))];
    for order in [create_burn(1), create_burn(2), create_burn(3), create_timed_burn(4, from_hours(11), None)] {
        commands.push(satellite.uplink_order(&CommandOrder { predecessor: commands.last().copied(), ..order }));
    }
    satellite.run_gate_until(from_minutes(580));
    satellite.has_returned_outcomes = false;
    satellite.restart_gate_at(from_minutes(585));
    satellite.run_gate_until(from_hours(12));
    assert_eq!(satellite.executed, commands);
}

fn create_satellite_with_recovery_rule() -> TestSatellite {
    let mut satellite = TestSatellite::new();
    let rules = satellite.ledger.head.state.registry.hazard_table.routine.clone();
    satellite.ledger.apply_governance(GovernanceAction::SetRecoveryRules { rules });
    satellite
}

#[test]
fn report_unknown_effect_of_lost_successor_whose_predecessor_ended_before_its_window() {
    let future_order = CommandOrder { not_before: from_hours(20), ..create_routine(1) };
    for predecessor in [future_order.create_cancellation([0; 16]), future_order] {
        let mut satellite = create_satellite_with_recovery_rule();
        // Without a plausible clock or a peer, a recovery command runs on arrival.
        satellite.restart_gate_at(from_hours(2));
        let order = CommandOrder { predecessor: Some(satellite.uplink_order(&predecessor)), ..create_burn(2) };
        satellite.open_ground_pass();
        let old_disk = satellite.disk.clone();
        let burn = satellite.uplink_order(&order);
        satellite.disk = old_disk;
        satellite.restart_gate_at(from_hours(3));
        satellite.open_ground_pass();
        satellite.uplink_order(&order);
        satellite.uplink_order(&order.create_cancellation([0; 16]));
        assert_eq!(satellite.list_outcomes(burn), [Executed, Held, EffectUnknown], "{predecessor:?}");
    }
}

#[test]
fn start_stored_recovery_command_only_in_its_window_after_restart() {
    for downtime_hours in [0, 3] {
        let mut satellite = create_satellite_with_recovery_rule();
        satellite.open_ground_pass();
        let command = satellite.uplink_order(&CommandOrder { not_before: from_hours(10), ..create_routine(1) });
        satellite.restart_gate_at(from_hours(downtime_hours));
        satellite.run_gate_until(from_hours(11));
        let outcome = satellite.outcomes.last().unwrap();
        assert_eq!((outcome.command, outcome.kind, outcome.time), (command, Executed, from_hours(10)));
    }
}

#[test]
fn start_recovery_command_from_old_disk_only_once_peers_exclude_its_cancellation() {
    let order = CommandOrder { not_before: from_hours(10), ..create_routine(1) };
    for (is_stored, is_cancelled) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut satellite = create_satellite_with_recovery_rule();
        satellite.open_ground_pass();
        if is_stored {
            satellite.uplink_order(&order);
        }
        satellite.counter = Some(100);
        satellite.restart_gate_at(from_hours(11));
        satellite.receive_briefing(NodeId(1), satellite.create_briefing(), true);
        // The disk is current from here on.
        satellite.restart_gate_at(from_minutes(670));
        assert_eq!(satellite.executed, []);
        let commands = CommandList::Cancelled(Vec::from_iter(is_cancelled.then(|| Tag::from_order(&order))));
        let open_commands = vec![(GATEWAY, Tag::from_order(&order))];
        satellite.receive_briefing(GATEWAY, Briefing { commands, open_commands, ..satellite.create_briefing() }, true);
        satellite.uplink_order(&order);
        assert_eq!(satellite.executed.is_empty(), is_cancelled, "is_stored {is_stored}");
    }
}

/// The target has signed `cancelled`, and starts from its disk from before that. `GATEWAY` has lost that outcome.
fn assert_cancelled_recovery_command_waits(is_other_gateway_heard: bool) {
    let order = CommandOrder { not_before: from_hours(10), ..create_routine(1) };
    let mut satellite = create_satellite_with_recovery_rule();
    satellite.open_ground_pass();
    satellite.uplink_order(&order);
    let old_disk = satellite.disk.clone();
    satellite.uplink_order(&order.create_cancellation([0; 16]));
    satellite.disk = old_disk;
    satellite.restart_gate_at(from_hours(9));
    satellite.open_ground_pass();
    if is_other_gateway_heard {
        let commands = CommandList::Cancelled(vec![Tag::from_order(&order)]);
        satellite.receive_briefing(OTHER_GATEWAY, Briefing { commands, ..satellite.create_briefing() }, true);
        let open_commands = vec![(GATEWAY, Tag::from_order(&order))];
        satellite.receive_briefing(GATEWAY, Briefing { open_commands, ..satellite.create_briefing() }, true);
    }
    satellite.run_gate_until(from_hours(11));
    assert!(satellite.executed.is_empty(), "the cancelled recovery command ran");
}

#[test]
fn start_no_recovery_command_from_old_disk_while_any_gateway_announces_its_cancellation() {
    assert_cancelled_recovery_command_waits(true);
}

#[test]
fn start_no_cancelled_recovery_command_from_old_disk_after_pass_with_only_a_new_gateway() {
    assert_cancelled_recovery_command_waits(false);
}

#[test]
fn start_burn_that_fell_due_in_a_pause_only_after_a_later_briefing() {
    for is_start_written in [false, true] {
        for is_cancelled in [true, false] {
            let mut satellite = TestSatellite::new();
            let order = CommandOrder { not_before: from_hours(2), ..create_burn(1) };
            let burn = satellite.uplink_order(&order);
            satellite.run_gate_until(from_hours(1));
            satellite.open_ground_pass();
            let queued_briefing = satellite.create_briefing();
            satellite.now = from_hours(2);
            assert!(!is_start_written || satellite.poll_request().is_some());
            satellite.now = from_hours(3);
            satellite.gate.handle_time(satellite.now, satellite.now.0);
            satellite.gate.handle_pause(is_start_written.then_some(burn));
            satellite.receive_briefing(OTHER_GATEWAY, queued_briefing, false);
            if is_cancelled {
                satellite.uplink_order(&order.create_cancellation([0; 16]));
            }
            satellite.open_ground_pass();
            let expected = [Accepted, if is_cancelled { Cancelled } else { Executed }];
            assert_eq!(satellite.list_outcomes(burn), expected, "is_start_written {is_start_written}");
        }
    }
}

/// Returns a satellite that has ended a burn as `effect-unknown`, that burn, and a successor that has just arrived.
fn uplink_successor_of_unknown_effect(execute_at: Option<MissionTime>) -> (TestSatellite, CommandId, CommandId) {
    let order = create_timed_burn(1, from_hours(1), None);
    let mut satellite = roll_back_after(&order, Some(0));
    satellite.open_ground_pass();
    let predecessor = satellite.uplink_order(&order);
    assert_eq!(satellite.list_outcomes(predecessor).last(), Some(&EffectUnknown));
    satellite.run_gate_until(from_hours(3));
    satellite.open_ground_pass();
    let order = satellite.issue_order(CommandOrder { predecessor: Some(predecessor), execute_at, ..create_burn(2) });
    let successor = satellite.uplink_order(&order);
    (satellite, predecessor, successor)
}

#[test]
fn start_successor_of_unknown_effect_once_a_gateway_returns_the_success() {
    for kind in [Executed, Forwarded] {
        let (mut satellite, command, successor) = uplink_successor_of_unknown_effect(None);
        satellite.run_gate_until(from_hours(9));
        satellite.open_ground_pass();
        let outcome = Outcome { command, center: GATEWAY, satellite: TARGET, kind, time: from_hours(1) };
        satellite.gate.adopt_outcome(&satellite.ledger.head.state, &outcome);
        satellite.run_gate_until(from_hours(10));
        assert_eq!(satellite.list_outcomes(successor), [Accepted, Executed], "kind {kind:?}");
    }
}

#[test]
fn refuse_successor_of_unknown_effect_after_a_whole_ground_pass_or_at_its_deadline() {
    for execute_at in [None, Some(from_hours(4))] {
        let (mut satellite, _, successor) = uplink_successor_of_unknown_effect(execute_at);
        for hour in [5, 7] {
            satellite.run_gate_until(from_hours(hour));
            satellite.open_ground_pass();
        }
        assert_eq!(satellite.list_outcomes(successor).last(), Some(&PredecessorFailed), "execute_at {execute_at:?}");
    }
}
