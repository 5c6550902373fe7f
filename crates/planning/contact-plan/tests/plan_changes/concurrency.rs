//! Changes of two planners or processes that overlap or are delayed.

use super::*;

#[test]
fn apply_concurrent_addition_among_cancelled_passes() {
    for addition_start_s in 700..720 {
        let mut fixture = Fixture::new(create_plan(8, 600, 0), 2);
        let addition = ContactPlan::new(create_pass(addition_start_s, 1));
        let remaining = fixture.base.subtract_plan(&create_plan(4, 600, 0));
        let plan = fixture.get_plan();
        for (planner, target) in PLANNERS.into_iter().zip([&remaining, &fixture.base.merge_plan(&addition)]) {
            for change in plan.draft_changes(target, planner, MissionTime::ZERO).unwrap() {
                fixture.insert_signed_change(change, planner).unwrap();
            }
        }
        assert_eq!(fixture.get_plan().current, remaining.merge_plan(&addition));
    }
}

#[test]
fn void_pass_of_revoked_planner_among_edits_of_another() {
    let mut fixture = Fixture::new(create_plan(30, 600, 0), 128);
    let addition = ContactPlan::new(create_pass(700, 1));
    fixture.update_plan(&fixture.base.merge_plan(&addition), PLANNERS[1], MissionTime::ZERO).unwrap();
    let mut remaining = ContactPlan::default();
    for cancelled_count in 4..20 {
        remaining = fixture.base.subtract_plan(&create_plan(cancelled_count, 600, 0));
        fixture.update_plan(&remaining.merge_plan(&addition), PLANNERS[0], MissionTime::ZERO).unwrap();
    }
    let mut registry = (*fixture.keys.genesis.registry).clone();
    registry.principals.remove(&PLANNERS[1]);
    fixture.changes.set_registry(&registry);
    assert_eq!(fixture.get_plan().current, remaining);
}

#[test]
fn keep_edits_that_two_processes_with_one_key_evict_together() {
    let mut fixture = Fixture::new(ContactPlan::default(), 32);
    let mut expected = ContactPlan::default();
    for round in 0..30 {
        let plan = fixture.get_plan();
        for satellite in [1, 2] {
            let addition = ContactPlan::new(create_pass(3600 * round + 600 * u64::from(satellite), satellite));
            expected = expected.merge_plan(&addition);
            let target = plan.current.merge_plan(&addition);
            for change in plan.draft_changes(&target, PLANNERS[0], MissionTime::ZERO).unwrap() {
                fixture.insert_signed_change(change, PLANNERS[0]).unwrap();
            }
        }
        assert_eq!(fixture.get_plan().current, expected);
    }
}

#[test]
fn apply_concurrent_cancellation_of_pass_that_another_planner_repeats() {
    let mut fixture = Fixture::new(ContactPlan::default(), 32);
    let now = MissionTime::ZERO;
    for pass_count in 1..=40 {
        let plan = fixture.get_plan();
        let addition = create_plan(pass_count, 600, 0).subtract_plan(&plan.current);
        let changes = plan.draft_changes(&plan.current.merge_plan(&addition), PLANNERS[0], now).unwrap();
        for booking in plan.current.list_bookings() {
            let remainder = plan.current.subtract_plan(&ContactPlan::from_bookings([booking]));
            let cancellation = plan.draft_changes(&remainder, PLANNERS[1], now).unwrap();
            for change in changes.iter().chain(&cancellation) {
                fixture.insert_signed_change(change.clone(), change.planner).unwrap();
            }
            assert_eq!(fixture.get_plan().current, remainder.merge_plan(&addition));
            fixture.changes = plan.changes.clone();
        }
        fixture.update_plan(&plan.current.merge_plan(&addition), PLANNERS[0], now).unwrap();
    }
}

/// One planner adds `pass_count` passes in as many updates. The other drafts the cancellation of each, which arrives after
/// `delay_count` further updates. A share has room for 12 differences.
fn check_delayed_cancellations(format: FleetFormat, pass_count: u16, delay_count: u16) {
    let mut fixture = Fixture::create_in_format(ContactPlan::default(), 32, format);
    let now = MissionTime::ZERO;
    for count in 1..=pass_count {
        fixture.update_plan(&create_plan(count, 600, 0), PLANNERS[0], now).unwrap();
    }
    let plan = fixture.get_plan();
    for count in pass_count + 1..=pass_count + delay_count {
        fixture.update_plan(&create_plan(count, 600, 0), PLANNERS[0], now).unwrap();
    }
    let updated = fixture.get_plan();
    for booking in plan.current.list_bookings() {
        let cancelled = ContactPlan::from_bookings([booking]);
        for change in plan.draft_changes(&plan.current.subtract_plan(&cancelled), PLANNERS[1], now).unwrap() {
            assert_eq!(fixture.insert_signed_change(change, PLANNERS[1]), Ok(true));
        }
        let current = fixture.get_plan().current;
        assert!(current != updated.current, "a repeated edit has reverted the delayed cancellation of {cancelled:?}");
        assert_eq!(current, updated.current.subtract_plan(&cancelled));
        fixture.changes = updated.changes.clone();
    }
}

#[test]
fn apply_cancellation_that_is_delayed_across_two_updates_of_planner_with_full_share() {
    for format in [FleetFormat::V3, FleetFormat::V4] {
        check_delayed_cancellations(format, 40, 2);
    }
}

#[test]
fn apply_cancellation_that_is_delayed_across_half_of_the_differences_of_a_share() {
    for format in [FleetFormat::V3, FleetFormat::V4] {
        for pass_count in 1..=30 {
            check_delayed_cancellations(format, pass_count, 6);
        }
    }
}

#[test]
fn apply_cancellation_that_is_delayed_across_a_whole_share_of_updates() {
    for delay_count in [7, 16, 100] {
        check_delayed_cancellations(FleetFormat::V4, 40, delay_count);
    }
}

#[test]
#[should_panic(expected = "a repeated edit has reverted the delayed cancellation")]
fn apply_cancellation_that_is_delayed_across_a_whole_share_of_updates_in_format_3() {
    check_delayed_cancellations(FleetFormat::V3, 40, 16);
}

#[test]
fn log_no_repetition_in_format_3() {
    for format in [FleetFormat::V3, FleetFormat::V4] {
        let mut fixture = Fixture::create_in_format(ContactPlan::default(), 32, format);
        for pass_count in 1..=20 {
            fixture.update_plan(&create_plan(pass_count, 600, 0), PLANNERS[0], MissionTime::ZERO).unwrap();
        }
        let are_plain =
            fixture.changes.list_changes().all(|(_, signed)| PlanDifference::decode(&signed.change.difference).is_ok());
        assert_eq!(are_plain, format == FleetFormat::V3);
    }
}

#[test]
fn revert_repeated_edit_that_claims_a_greater_number_than_its_change() {
    let mut fixture = Fixture::new(ContactPlan::default(), 2);
    let difference = PlanDifference { added: create_plan(1, 600, 0), ..PlanDifference::default() };
    let bytes = Repetition { differences: vec![(u64::MAX, difference.clone())] }.encode();
    assert_eq!(bytes[..12], [3, 1, 255, 255, 255, 255, 255, 255, 255, 255, 255, 1]);
    assert!(Repetition::decode(&[&bytes[..], &[0]].concat()).is_err());
    fixture.insert_difference(PLANNERS[0], 1, bytes);
    assert_eq!(fixture.get_plan().current, difference.added);
    fixture.update_plan(&ContactPlan::default(), PLANNERS[1], MissionTime::ZERO).unwrap();
}
