//! The gate after a start, with a disk of any age.

use crate::{ledger::*, satellite::*};
use orbital_command::courier::{Attestation, Briefing, CommandList, Tag};
use orbital_protocol::{OutcomeKind::*, *};

const DAY_MS: u64 = from_hours(24).0;

/// Returns a satellite that has run `order` at hour 1 and has restarted at hour 2 from its earlier disk.
fn roll_back_after(order: &CommandOrder, counter: Option<u64>) -> TestSatellite {
    let mut satellite = TestSatellite::with_counter(counter);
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
    (satellite.now, satellite.ledger.time) = (from_hours(3), from_hours(3));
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
fn report_no_hold_of_command_whose_outcome_peer_returns() {
    let mut satellite = roll_back_after(&create_burn(1), None);
    satellite.has_returned_outcomes = false;
    let burn = satellite.uplink_order(&create_burn(1));
    satellite.gate.adopt_outcome(&satellite.ledger.head.state, &satellite.outcomes[0]);
    satellite.has_returned_outcomes = true;
    satellite.open_ground_pass();
    satellite.run_gate_until(from_hours(25));
    assert_eq!(satellite.list_outcomes(burn), [Executed]);
}

#[test]
fn hold_nothing_if_counter_proves_disk_current() {
    let mut satellite = TestSatellite::with_counter(Some(7));
    satellite.uplink_order(&create_burn(1));
    satellite.restart_gate_at(from_minutes(30));
    let synchronized_commands = vec![(GATEWAY, Tag::from_order(&create_burn(2)))];
    satellite.receive_briefing(GATEWAY, Briefing { synchronized_commands, ..satellite.create_briefing() }, true);
    let burn = satellite.uplink_order(&create_burn(2));
    assert_eq!(satellite.list_outcomes(burn), [Executed]);
}

#[test]
fn release_held_command_only_for_its_boot_and_signers_of_its_class() {
    let (mut satellite, order) = (TestSatellite::new(), create_burn(1));
    let previous_boot = satellite.boot;
    satellite.restart_gate_at(from_hours(2));
    let burn = satellite.uplink_order(&order);
    for (boot, class, signer_count, expected) in [
        (previous_boot, CommandClass::Hazardous, 2, WrongBoot),
        (satellite.boot, CommandClass::Routine, 1, Unauthorized),
        (satellite.boot, CommandClass::Hazardous, 2, Executed),
    ] {
        assert_eq!(satellite.list_outcomes(burn), [Held]);
        let confirmation = order.create_confirmation([0; 16], boot, class);
        let confirmation = satellite.uplink_signed_order(&confirmation, &BOTH_OPERATORS[..signer_count]);
        assert_eq!(satellite.list_outcomes(confirmation), [expected]);
    }
    let routine = satellite.uplink_order(&create_routine(2));
    let confirmation = create_routine(2).create_confirmation([0; 16], satellite.boot, CommandClass::Routine);
    satellite.uplink_signed_order(&confirmation, &BOTH_OPERATORS[..1]);
    assert_eq!(satellite.executed, [burn, routine]);
}

#[test]
fn ignore_replayed_confirmation_after_second_rollback() {
    let (mut satellite, order) = (TestSatellite::new(), create_burn(1));
    satellite.restart_gate_at(from_hours(2));
    let burn = satellite.uplink_order(&order);
    let old_disk = satellite.disk.clone();
    let confirmation = order.create_confirmation([0; 16], satellite.boot, CommandClass::Hazardous);
    satellite.uplink_order(&confirmation);
    satellite.disk = old_disk;
    satellite.restart_gate_at(from_hours(3));
    satellite.open_ground_pass();
    satellite.uplink_order(&confirmation);
    assert_eq!(satellite.list_outcomes(burn), [Held, Executed, Held]);
}

#[test]
fn execute_new_command_after_outage_without_any_reply() {
    let mut satellite = TestSatellite::new();
    satellite.has_returned_outcomes = false;
    satellite.restart_gate_at(from_hours(5));
    satellite.now = from_hours(6);
    let command = satellite.uplink_signed_order(&satellite.issue_order(create_routine(1)), &BOTH_OPERATORS[..1]);
    assert_eq!(satellite.executed, [command]);
}

#[test]
fn execute_burn_after_outage_only_once_peers_exclude_its_cancellation() {
    let order = create_timed_burn(1, from_hours(10), None);
    let tag = Tag::from_order(&order);
    let current = Briefing {
        time: from_hours(9),
        head_position: (0, 1),
        commands: CommandList::Cancelled(Vec::new()),
        synchronized_commands: vec![(GATEWAY, tag)],
    };
    let cases: [(&[NodeId], Briefing, bool, usize); 13] = [
        (&[GATEWAY], Briefing { commands: CommandList::Uncancelled(vec![tag]), ..current.clone() }, true, 1),
        (&[GATEWAY], current.clone(), true, 1),
        (&[GATEWAY], current.clone(), false, 1),
        (&[NodeId(1002)], current.clone(), true, 1),
        (&[GATEWAY], Briefing { synchronized_commands: Vec::new(), ..current.clone() }, true, 0),
        (&[NodeId(1002)], Briefing { synchronized_commands: vec![(NodeId(1002), tag)], ..current.clone() }, true, 0),
        (&[NodeId(1), NodeId(2)], current.clone(), true, 0),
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
        // The second start must not take the outage for a restart.
        satellite.restart_gate_at(from_hours(9));
        for gateway in [GATEWAY, OTHER_GATEWAY] {
            satellite.receive_attestation(satellite.create_attestation(gateway));
        }
        peers.iter().for_each(|peer| satellite.receive_briefing(*peer, briefing.clone(), is_fresh));
        satellite.run_gate_until(from_hours(11));
        assert_eq!(satellite.executed.len(), expected_count, "{peers:?}, {briefing:?}, is_fresh {is_fresh}");
    }
}

#[test]
fn never_execute_overdue_burn_that_was_cancelled_during_outage() {
    for (counter, expected) in [(None, EffectUnknown), (Some(0), Cancelled)] {
        let (mut satellite, order) =
            (TestSatellite::with_counter(counter), create_timed_burn(1, from_minutes(20), Some(DAY_MS)));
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
    satellite.uplink_order(order);
    satellite.run_gate_until(from_hours(9));
    let old_disk = satellite.disk.clone();
    satellite.uplink_order(&order.create_cancellation([0; 16]));
    satellite.disk = old_disk;
    satellite.restart_gate_at(from_minutes(545));
    satellite
}

#[test]
fn never_execute_cancelled_burn_from_recent_disk_that_counter_proves_old() {
    for has_second_restart in [false, true] {
        let mut satellite = roll_back_cancellation(&create_timed_burn(1, from_hours(10), None), Some(0));
        if has_second_restart {
            satellite.restart_gate_at(from_minutes(550));
        }
        satellite.run_gate_until(from_hours(11));
        assert_eq!(satellite.executed, [], "has_second_restart {has_second_restart}");
    }
}

#[test]
fn never_execute_burn_from_recent_disk_if_briefing_lists_its_cancellation() {
    let order = create_timed_burn(1, from_hours(10), None);
    let cases: [(&[NodeId], usize); 3] = [(&[GATEWAY], 0), (&[NodeId(1), NodeId(2)], 0), (&[NodeId(1)], 1)];
    for ((peers, expected_count), has_second_restart) in
        cases.into_iter().flat_map(|case| [(case, false), (case, true)])
    {
        let mut satellite = roll_back_cancellation(&order, None);
        let briefing =
            Briefing { commands: CommandList::Cancelled(vec![Tag::from_order(&order)]), ..satellite.create_briefing() };
        peers.iter().for_each(|peer| satellite.receive_briefing(*peer, briefing.clone(), false));
        if has_second_restart {
            satellite.restart_gate_at(from_minutes(546));
        }
        satellite.run_gate_until(from_hours(11));
        assert_eq!(satellite.executed.len(), expected_count, "{peers:?}, has_second_restart {has_second_restart}");
    }
}

/// Returns a satellite that has cancelled `order`, and has started at hour 9 from a disk of hour 0.
fn restore_disk_before_cancellation(order: &CommandOrder, counter: Option<u64>) -> TestSatellite {
    let mut satellite = TestSatellite::with_counter(counter);
    satellite.uplink_order(order);
    let old_disk = satellite.disk.clone();
    satellite.run_gate_until(from_hours(8));
    satellite.uplink_order(&order.create_cancellation([0; 16]));
    satellite.disk = old_disk;
    // The second start finds the counter equal to the disk's.
    satellite.restart_gate_at(from_minutes(535));
    satellite.restart_gate_at(from_hours(9));
    satellite
}

#[test]
fn hold_cancelled_burn_from_old_disk_if_only_one_gateway_excludes_its_cancellation() {
    let order = create_timed_burn(1, from_hours(10), None);
    let current = Attestation { time: from_hours(9), ..TestSatellite::new().create_attestation(OTHER_GATEWAY) };
    let cancelled = Attestation { commands: CommandList::Cancelled(vec![Tag::from_order(&order)]), ..current.clone() };
    let cases = [
        vec![],
        vec![cancelled.clone()],
        vec![Attestation { time: from_hours(7), ..current.clone() }],
        vec![Attestation { time: from_minutes(541), ..cancelled }, current.clone()],
        vec![Attestation { satellite: NodeId(TARGET.0 + 1), ..current.clone() }],
        vec![Attestation { gateway: GATEWAY, ..current }],
    ];
    for (attestations, counter) in cases.iter().flat_map(|case| [(case, None), (case, Some(0))]) {
        let mut satellite = restore_disk_before_cancellation(&order, counter);
        satellite.receive_briefing(GATEWAY, satellite.create_briefing(), true);
        attestations.iter().for_each(|attestation| satellite.receive_attestation(attestation.clone()));
        satellite.run_gate_until(from_hours(11));
        let outcomes = satellite.list_outcomes(order.compute_id());
        assert_eq!(outcomes, [Accepted, Cancelled, Held, Missed], "{attestations:?}, counter {counter:?}");
    }
}

#[test]
fn release_unattested_burn_by_confirmation_or_late_attestation() {
    for is_confirmed in [false, true] {
        let (mut satellite, order) = (TestSatellite::new(), create_timed_burn(1, from_hours(10), None));
        let burn = satellite.uplink_order(&order);
        satellite.restart_gate_at(from_hours(9));
        satellite.receive_briefing(GATEWAY, satellite.create_briefing(), true);
        satellite.run_gate_until(from_minutes(542));
        if is_confirmed {
            let confirmation = order.create_confirmation([0; 16], satellite.boot, CommandClass::Hazardous);
            satellite.uplink_signed_order(&confirmation, &BOTH_OPERATORS);
        } else {
            satellite.receive_attestation(satellite.create_attestation(OTHER_GATEWAY));
        }
        satellite.run_gate_until(from_hours(11));
        assert_eq!(satellite.list_outcomes(burn), [Accepted, Held, Accepted, Executed], "is_confirmed {is_confirmed}");
    }
}

#[test]
fn need_no_attestation_if_counter_proves_disk_current() {
    let mut satellite = TestSatellite::with_counter(Some(0));
    let burn = satellite.uplink_order(&create_timed_burn(1, from_hours(10), None));
    satellite.restart_gate_at(from_hours(9));
    satellite.receive_briefing(GATEWAY, satellite.create_briefing(), true);
    satellite.run_gate_until(from_hours(11));
    assert_eq!(satellite.list_outcomes(burn), [Accepted, Executed]);
}

#[test]
fn encode_state_to_known_bytes() {
    let mut satellite = TestSatellite::with_counter(Some(7));
    satellite.restart_gate_at(MissionTime(3));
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
        let (mut orders, mut disks) = (Vec::<CommandOrder>::new(), Vec::new());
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
                assert!(matches!(result, Ok(()) | Err(orbital_command::GateError::Forgotten(_))), "seed {seed}");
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
