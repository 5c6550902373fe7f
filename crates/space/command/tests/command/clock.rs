//! The gate with a wrong clock, and with peers whose clocks are wrong.

use crate::{ledger::*, satellite::*};
use orbital_command::{GateError, GateStateV1, courier::Briefing};
use orbital_protocol::{OutcomeKind::*, *};

const HOUR_MS: i64 = 3_600_000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;

fn declare_recovery_commands(satellite: &mut TestSatellite) {
    let rules = [HOUSEKEEPING_APID, BURN_APID].map(|apid| RoutineRule { apid, offset: 0, pattern: Vec::new() });
    satellite.ledger.apply_governance(GovernanceAction::SetRecoveryRules { rules: rules.into() });
}

#[test]
fn take_a_briefing_for_delayed_only_within_its_bound_and_until_its_offset_repeats() {
    let offset_ms = 120_000;
    for (max_delay_ms, briefing_count, is_on_time) in [(offset_ms, 1, true), (100_000, 1, false), (offset_ms, 2, false)]
    {
        let mut satellite = TestSatellite::new();
        let timed = satellite.uplink_order(&create_timed_burn(1, from_hours(3), None));
        satellite.open_ground_pass();
        for index in 0..briefing_count {
            satellite.run_gate_until(from_minutes(120 + 15 * index));
            let briefing = Briefing { time: MissionTime(satellite.now.0 - offset_ms), ..satellite.create_briefing() };
            satellite.gate.handle_briefing(GATEWAY, briefing, true, max_delay_ms);
        }
        satellite.run_gate_until(from_hours(3));
        assert_eq!(
            satellite.executed == [timed],
            is_on_time,
            "max_delay_ms {max_delay_ms}, briefing_count {briefing_count}"
        );
    }
}

#[test]
fn start_nothing_early_once_a_gateway_confirms_a_step_back_that_older_reports_outvote() {
    for is_fresh in [true, false] {
        let mut satellite = TestSatellite::new();
        let burn = satellite.uplink_order(&create_timed_burn(1, from_hours(5), Some(2 * HOUR_MS as u64)));
        satellite.run_gate_until(from_hours(1));
        satellite.clock_offset_ms = HOUR_MS;
        for peer in [GATEWAY, NodeId(2), NodeId(3)] {
            satellite.receive_briefing(peer, Briefing { time: from_hours(2), ..satellite.create_briefing() }, is_fresh);
        }
        assert_eq!(satellite.gate.get_time(), from_hours(2));
        satellite.clock_offset_ms = 0;
        satellite.receive_briefing(NodeId(GATEWAY.0 + 1), satellite.create_briefing(), is_fresh);
        satellite.run_gate_until(from_minutes(299));
        assert_eq!(satellite.executed, [], "is_fresh {is_fresh}");
        satellite.run_gate_until(from_hours(5));
        assert_eq!(satellite.executed, [burn], "is_fresh {is_fresh}");
    }
}

#[test]
fn dispute_the_clock_by_briefings_that_come_more_often_than_their_offset() {
    let mut satellite = TestSatellite::new();
    satellite.uplink_order(&create_timed_burn(1, from_hours(3), None));
    for minutes in 120..124 {
        satellite.run_gate_until(from_minutes(minutes));
        let briefing = Briefing { time: from_minutes(minutes - 2), ..satellite.create_briefing() };
        satellite.gate.handle_briefing(GATEWAY, briefing, true, HOUR_MS as u64);
    }
    satellite.run_gate_until(from_hours(3));
    assert_eq!(satellite.executed, []);
}

#[test]
fn execute_on_time_through_step_of_clock() {
    for offset_ms in [YEAR_MS, HOUR_MS, -HOUR_MS] {
        let mut satellite = TestSatellite::new();
        let first = satellite.uplink_order(&create_burn(1));
        let timed = satellite.uplink_order(&create_timed_burn(2, from_hours(3), Some(0)));
        satellite.run_gate_until(from_hours(2));
        satellite.clock_offset_ms = offset_ms;
        // Only a peer can tell this step from a freeze.
        if offset_ms == HOUR_MS {
            satellite.receive_briefing(NodeId(2), satellite.create_briefing(), true);
        }
        satellite.run_gate_until(from_minutes(179));
        assert_eq!(satellite.executed, [first]);
        satellite.run_gate_until(from_hours(3));
        satellite.clock_offset_ms = 0;
        satellite.uplink_order(&create_burn(1));
        let last = satellite.uplink_order(&create_burn(3));
        assert_eq!(satellite.executed, [first, timed, last], "offset_ms {offset_ms}");
    }
}

#[test]
fn refuse_nothing_when_clocks_of_all_satellites_step_against_gateway() {
    let mut satellite = TestSatellite::new();
    let timed = satellite.uplink_order(&create_timed_burn(1, from_hours(3), None));
    satellite.open_ground_pass();
    satellite.clock_offset_ms = YEAR_MS;
    for offset_ms in [YEAR_MS, 0] {
        for neighbor in [NodeId(2), NodeId(3)] {
            let mut briefing = satellite.create_briefing();
            briefing.time = satellite.now.add_ms(offset_ms.unsigned_abs());
            satellite.receive_briefing(neighbor, briefing, true);
        }
        satellite.run_gate_until(satellite.now.add_ms(60_000));
    }
    satellite.run_gate_until(from_hours(3));
    assert_eq!(satellite.executed, [timed]);
}

#[test]
fn follow_correction_that_gateway_confirms_against_older_reports_of_neighbors() {
    for neighbors in [&[NodeId(1)][..], &[NodeId(1), NodeId(2)]] {
        let mut satellite = TestSatellite::new();
        let burn = satellite.uplink_order(&create_timed_burn(1, from_hours(5), None));
        satellite.run_gate_until(from_hours(2));
        satellite.clock_offset_ms = -HOUR_MS;
        for peer in neighbors.iter().chain([&GATEWAY]) {
            satellite.receive_briefing(*peer, Briefing { time: from_hours(1), ..satellite.create_briefing() }, true);
        }
        assert_eq!(satellite.gate.get_time(), from_hours(1));
        satellite.clock_offset_ms = 0;
        satellite.open_ground_pass();
        // Two neighbors still dispute the time, which costs the burn and never starts it late.
        let expected = Vec::from_iter((neighbors.len() == 1).then_some(burn));
        for hour in [5, 7] {
            satellite.run_gate_until(from_hours(hour));
            assert_eq!(satellite.executed, expected, "hour {hour}, neighbors {neighbors:?}");
        }
    }
}

#[test]
fn recover_from_start_with_wrong_clock() {
    for offset_ms in [YEAR_MS, 4 * HOUR_MS, -4 * HOUR_MS] {
        for has_second_restart in [false, true] {
            let mut satellite = TestSatellite::new();
            let first = satellite.uplink_order(&create_burn(1));
            let timed = satellite.uplink_order(&create_timed_burn(2, from_hours(10), None));
            satellite.run_gate_until(from_hours(5));
            satellite.clock_offset_ms = offset_ms;
            satellite.restart_gate_at(from_hours(5));
            satellite.open_ground_pass();
            satellite.run_gate_until(from_hours(7));
            assert_eq!(satellite.executed, [first]);
            satellite.clock_offset_ms = 0;
            if has_second_restart {
                satellite.restart_gate();
                satellite.open_ground_pass();
            }
            satellite.run_gate_until(from_hours(8));
            satellite.uplink_order(&create_burn(1));
            let new = satellite.uplink_order(&satellite.issue_order(create_burn(3)));
            satellite.run_gate_until(from_hours(10));
            assert_eq!(satellite.executed, [first, new, timed], "offset_ms {offset_ms}");
        }
    }
}

#[test]
fn refuse_nothing_after_two_starts_with_clock_ahead() {
    let mut satellite = TestSatellite::new();
    let timed = satellite.uplink_order(&create_timed_burn(1, from_hours(10), None));
    satellite.clock_offset_ms = YEAR_MS;
    satellite.restart_gate_at(from_hours(5));
    satellite.open_ground_pass();
    satellite.run_gate_until(from_hours(7));
    satellite.restart_gate();
    satellite.receive_briefing(NodeId(2), satellite.create_briefing(), false);
    satellite.run_gate_until(from_hours(8));
    assert_eq!(satellite.list_outcomes(timed), [Accepted]);
}

#[test]
fn hold_command_after_rollback_of_both_disk_and_clock() {
    let mut satellite = TestSatellite::new();
    let old_disk = satellite.disk.clone();
    satellite.now = from_hours(2);
    let order = satellite.issue_order(create_burn(1));
    let burn = satellite.uplink_order(&order);
    satellite.disk = old_disk;
    satellite.clock_offset_ms = -3 * HOUR_MS;
    satellite.restart_gate_at(from_hours(3));
    satellite.now = from_hours(6);
    satellite.open_ground_pass();
    satellite.uplink_order(&order);
    assert_eq!(satellite.list_outcomes(burn), [Executed, Held]);
}

#[test]
fn let_no_recording_outvote_time_of_live_gateway() {
    let mut satellite = TestSatellite::new();
    let old_disk = satellite.disk.clone();
    let recording = satellite.create_briefing();
    satellite.now = from_hours(2);
    let order = satellite.issue_order(create_burn(1));
    let burn = satellite.uplink_order(&order);
    satellite.disk = old_disk;
    satellite.clock_offset_ms = -3 * HOUR_MS;
    satellite.restart_gate_at(from_hours(3));
    satellite.receive_briefing(NodeId(1002), recording, false);
    satellite.now = from_hours(6);
    satellite.open_ground_pass();
    satellite.uplink_order(&order);
    assert_eq!(satellite.list_outcomes(burn), [Executed, Held]);
}

#[test]
fn let_no_gateway_start_or_refuse_command_by_its_clock() {
    for time in [from_hours(10), MissionTime::MAX, MissionTime::ZERO] {
        let mut satellite = TestSatellite::new();
        let burn = satellite.uplink_order(&create_timed_burn(1, from_hours(10), None));
        satellite.now = from_hours(5);
        satellite.receive_briefing(NodeId(1002), Briefing { time, ..satellite.create_briefing() }, true);
        assert_eq!(satellite.list_outcomes(burn), [Accepted]);
        satellite.open_ground_pass();
        satellite.run_gate_until(from_hours(10));
        assert_eq!(satellite.executed, [burn]);
    }
}

#[test]
fn execute_burn_after_restart_despite_recording_of_one_way_pass() {
    let mut satellite = TestSatellite::new();
    let burn = satellite.uplink_order(&create_timed_burn(1, from_hours(10), None));
    satellite.run_gate_until(from_hours(9));
    let recording = satellite.create_briefing();
    satellite.restart_gate_at(from_minutes(581));
    satellite.receive_briefing(GATEWAY, recording, false);
    satellite.run_gate_until(from_hours(11));
    assert_eq!(satellite.list_outcomes(burn), [Accepted, Executed]);
}

#[test]
fn start_burn_only_by_clock_that_most_others_confirm() {
    // The offset of the satellite's clock and of each peer's in minutes, and whether the burn starts.
    let cases: [(_, &[_], _); 8] = [
        (0, &[(1001, 30), (1, 0)], true),
        (0, &[(1001, -30), (1, 0), (2, 0)], true),
        (0, &[(1, 30)], true),
        (0, &[(1001, 0), (1, 30)], true),
        (30, &[(1001, 0)], false),
        (30, &[(1, 0), (2, 0)], false),
        (30, &[(1001, 30), (1, 0), (2, 0)], false),
        (30, &[(1001, 0), (1002, 0), (1, 30), (2, 30), (4, 30)], false),
    ];
    for (offset_minutes, peers, expected) in cases {
        let mut satellite = TestSatellite::new();
        let burn = satellite.uplink_order(&create_timed_burn(1, from_hours(10), None));
        satellite.run_gate_until(from_hours(5));
        satellite.clock_offset_ms = offset_minutes * 60_000;
        satellite.restart_gate();
        for (peer, offset_minutes) in peers {
            let time = MissionTime(satellite.now.0.strict_add_signed(offset_minutes * 60_000));
            satellite.receive_briefing(NodeId(*peer), Briefing { time, ..satellite.create_briefing() }, true);
        }
        satellite.run_gate_until(from_hours(11));
        assert_eq!(satellite.executed == [burn], expected, "offset_minutes {offset_minutes}, peers {peers:?}");
    }
}

#[test]
fn follow_correction_of_clock_in_one_way_passes() {
    let mut satellite = TestSatellite::new();
    let burn = satellite.uplink_order(&create_timed_burn(1, from_hours(10), None));
    satellite.clock_offset_ms = YEAR_MS;
    satellite.restart_gate_at(from_hours(5));
    satellite.receive_briefing(GATEWAY, satellite.create_briefing(), false);
    satellite.clock_offset_ms = 0;
    satellite.run_gate_until(from_hours(11));
    assert_eq!(satellite.list_outcomes(burn), [Accepted, Executed]);
}

#[test]
fn reject_pruned_command_when_clock_steps_back() {
    for (counter, expected) in [(Some(0), [Accepted, Expired]), (None, [Held, EffectUnknown])] {
        let mut satellite = TestSatellite::with_counter(counter);
        let executed = satellite.ledger.finalize_order(&create_burn(1));
        satellite.open_ground_pass();
        satellite.uplink_bundle(&executed).unwrap();
        satellite.run_gate_at(from_hours(25));
        satellite.clock_offset_ms = -24 * HOUR_MS;
        let unseen = satellite.uplink_order(&create_burn(2));
        assert_eq!(satellite.list_outcomes(unseen), [Expired]);
        satellite.restart_gate();
        let unseen = satellite.uplink_order(&create_burn(3));
        satellite.open_ground_pass();
        satellite.clock_offset_ms = 0;
        satellite.run_gate_at(from_hours(100));
        assert_eq!(satellite.list_outcomes(unseen), expected);

        satellite.ledger.time = satellite.now;
        satellite.uplink_order(&satellite.issue_order(create_burn(4)));
        assert_eq!(satellite.gate.list_outcomes().count(), 2);
        satellite.clock_offset_ms = -99 * HOUR_MS;
        satellite.restart_gate();
        let expired = satellite.ledger.finalize_order(&create_burn(2));
        satellite.assert_ignored(&expired, GateError::Forgotten(from_hours(24)));
    }
}

#[test]
fn execute_after_migration_of_state_with_time_one_year_ahead() {
    let mut satellite = TestSatellite::new();
    let state: GateStateV1 = codec::decode(&codec::encode(&(YEAR_MS, 0_u32))).unwrap();
    satellite.disk = codec::encode(&state.migrate_state(from_hours(1)));
    satellite.restart_gate_at(from_hours(1));
    satellite.open_ground_pass();
    let burn = satellite.uplink_order(&satellite.issue_order(create_burn(1)));
    assert_eq!(satellite.executed, [burn]);
}

#[test]
fn execute_only_recovery_command_whatever_clock_and_incarnation() {
    for offset_ms in [YEAR_MS, -YEAR_MS] {
        let mut satellite = TestSatellite::new();
        declare_recovery_commands(&mut satellite);
        satellite.now = MissionTime(YEAR_MS as u64);
        let order = satellite.issue_order(CommandOrder { incarnation: 5, ..create_routine(1) });
        let burn = satellite.issue_order(create_burn(2));
        satellite.clock_offset_ms = offset_ms;
        satellite.is_suspended = true;
        satellite.has_returned_outcomes = false;
        satellite.restart_gate_at(satellite.now.add_ms(1000));
        satellite.receive_briefing(GATEWAY, satellite.create_briefing(), false);
        for order in [&order, &order, &burn] {
            satellite.uplink_order(order);
        }
        assert_eq!(satellite.executed, [order.compute_id()], "offset_ms {offset_ms}");
    }
}

#[test]
fn refuse_recovery_command_that_has_expired_by_both_clocks() {
    let mut satellite = TestSatellite::new();
    declare_recovery_commands(&mut satellite);
    satellite.now = from_hours(25);
    satellite.open_ground_pass();
    let command = satellite.uplink_order(&create_routine(1));
    assert_eq!(satellite.list_outcomes(command), [Expired]);
}

#[test]
fn cancel_recovery_command_of_earlier_incarnation() {
    for is_cancellation_first in [false, true] {
        let mut satellite = TestSatellite::new();
        declare_recovery_commands(&mut satellite);
        let request = RejoinRequest { satellite: TARGET, previous_incarnation: 0, nonce: [0; 16] };
        satellite.ledger.change_state(|state| state.chain.rejoins.extend([(TARGET, request)]));
        satellite.open_ground_pass();
        let order = CommandOrder { not_before: from_hours(2), ..create_routine(1) };
        if !is_cancellation_first {
            satellite.uplink_order(&order);
        }
        satellite.uplink_order(&order.create_cancellation([0; 16]));
        satellite.uplink_order(&order);
        satellite.run_gate_until(from_hours(3));
        assert_eq!(satellite.executed, [], "is_cancellation_first {is_cancellation_first}");
    }
}

#[test]
fn await_peer_time_after_restart_with_clock_that_was_known_to_be_wrong() {
    for (offset_ms, is_disputed) in [5 * 60_000, -5 * 60_000].into_iter().flat_map(|ms| [(ms, false), (ms, true)]) {
        for is_corrected in [false, true] {
            let mut satellite = TestSatellite::new();
            let burn = satellite.uplink_order(&create_timed_burn(1, from_hours(5), None));
            satellite.run_gate_until(from_minutes(270));
            satellite.clock_offset_ms = offset_ms;
            if is_disputed {
                satellite.restart_gate_at(from_minutes(280));
                satellite.open_ground_pass();
            }
            satellite.run_gate_until(from_minutes(285));
            if is_corrected {
                satellite.clock_offset_ms = 0;
                satellite.run_gate_until(from_minutes(286));
            }
            satellite.restart_gate_at(from_minutes(292));
            satellite.run_gate_until(from_minutes(310));
            let expected = Vec::from_iter(is_corrected.then_some(burn));
            assert_eq!(satellite.executed, expected, "offset_ms {offset_ms}, is_disputed {is_disputed}");
        }
    }
}

#[test]
fn execute_no_burn_late_after_a_step_that_one_gateway_confirms() {
    let mut satellite = TestSatellite::new();
    let burn = satellite.uplink_order(&create_timed_burn(1, from_hours(3), None));
    satellite.receive_briefing(OTHER_GATEWAY, satellite.create_briefing(), true);
    satellite.run_gate_until(from_hours(1));
    // The uptime omits one hour, so the clock is right and `now` is behind.
    satellite.clock_offset_ms = HOUR_MS;
    satellite.receive_briefing(GATEWAY, Briefing { time: from_hours(2), ..satellite.create_briefing() }, true);
    satellite.run_gate_until(from_hours(4));
    assert_eq!(satellite.list_outcomes(burn), [Accepted, Missed]);
}

#[test]
fn start_burn_after_a_freeze_only_inside_its_tolerance_by_both_times() {
    for (tolerance_ms, expected) in [(60_000, Missed), (2 * HOUR_MS as u64, Executed)] {
        let mut satellite = TestSatellite::new();
        let burn = satellite.uplink_order(&create_timed_burn(1, from_hours(3), Some(tolerance_ms)));
        satellite.open_ground_pass();
        satellite.run_gate_until(from_hours(1));
        satellite.clock_offset_ms = HOUR_MS;
        satellite.run_gate_until(from_hours(6));
        assert_eq!(satellite.list_outcomes(burn), [Accepted, expected]);
    }
}

#[test]
fn deny_no_run_of_a_lost_boot_after_correction_of_an_error_that_the_ground_shared() {
    let mut satellite = TestSatellite::new();
    let old_disk = satellite.disk.clone();
    let receive_shared_time = |satellite: &mut TestSatellite| {
        let time = satellite.now.add_ms(2 * HOUR_MS as u64);
        satellite.receive_briefing(GATEWAY, Briefing { time, ..satellite.create_briefing() }, true);
    };
    satellite.now = from_hours(3);
    satellite.ledger.time = satellite.now;
    let order = satellite.issue_order(create_routine(1));
    satellite.now = from_hours(1);
    satellite.clock_offset_ms = 2 * HOUR_MS;
    receive_shared_time(&mut satellite);
    let command = satellite.uplink_order(&order);
    satellite.disk = old_disk;
    satellite.restart_gate_at(from_hours(2));
    receive_shared_time(&mut satellite);
    satellite.clock_offset_ms = 0;
    satellite.now = from_hours(28);
    satellite.open_ground_pass();
    satellite.uplink_order(&order);
    assert_eq!(satellite.list_outcomes(command), [Executed, EffectUnknown]);
}

#[test]
fn run_no_cancelled_recovery_command_that_a_carrier_brings_to_an_old_disk() {
    let mut satellite = TestSatellite::new();
    declare_recovery_commands(&mut satellite);
    let old_disk = satellite.disk.clone();
    let order = create_routine(1);
    satellite.uplink_order(&order.create_cancellation([0; 16]));
    satellite.disk = old_disk;
    satellite.restart_gate_at(from_hours(1));
    satellite.receive_briefing(NodeId(2), satellite.create_briefing(), true);
    satellite.uplink_order(&order);
    assert_eq!(satellite.executed, [], "it ran after {:?}", satellite.list_outcomes(order.compute_id()));
}
