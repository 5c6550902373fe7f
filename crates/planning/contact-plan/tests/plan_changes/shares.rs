//! A planner's full or shrinking share of changes.

use super::*;

#[test]
fn keep_notices_and_plan_when_share_is_full() {
    let mut fixture = Fixture::new(create_plan(8, 600, 0), 32);
    let start = MissionTime(HOUR_MS);
    let insert_outage = |fixture: &mut Fixture, node| {
        let notice = Notice::Outage(NodePeriod { node: NodeId(node), start, end: MissionTime::MAX });
        let change = notice.create_change(PLANNERS[0], fixture.get_plan().get_base_digest(), MissionTime::ZERO);
        assert!(PlanDifference::decode(&change.difference).is_err());
        assert_eq!(fixture.insert_signed_change(change, PLANNERS[0]), Ok(true));
    };
    insert_outage(&mut fixture, 1);
    for pass_count in 9..60 {
        let expected = create_plan(pass_count, 600, 0);
        fixture.update_plan(&expected, PLANNERS[0], MissionTime::ZERO).unwrap();
        let changes = fixture.changes.clone();
        (2..=4).for_each(|node| insert_outage(&mut fixture, node));
        assert_eq!(fixture.get_plan().current, expected);
        assert_eq!(NoticeSummary::from_changes(&fixture.changes, start).outages.len(), 4);
        fixture.changes = changes;
    }
    assert_eq!(fixture.get_plan().check_notice_count(PLANNERS[0], 2), Err(NoticeError::TooMany(2)));
}

#[test]
fn keep_plan_after_each_change_of_update_with_full_share() {
    let mut fixture = Fixture::new(create_plan(3000, 600, 0), 64);
    let mut target = fixture.base.clone();
    for index in 0..20 {
        target = target.merge_plan(&ContactPlan::new(create_pass(300 + 600 * index, 1)));
        // Beyond 6 differences, every other update has a second change, which repeats the displaced edits.
        let expected_count = if index < 6 || index % 2 == 1 { 1 } else { 2 };
        assert_eq!(fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO).unwrap().len(), expected_count);
    }
    target = target.merge_plan(&create_plan(2500, 600, 100_000));
    assert_eq!(fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO).unwrap().len(), 4);
    for index in 20..40 {
        target = target.merge_plan(&ContactPlan::new(create_pass(300 + 600 * index, 1)));
        fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO).unwrap();
    }
}

#[test]
fn keep_effect_of_cleared_range_of_earlier_release_beyond_its_eviction() {
    let mut fixture = Fixture::new(create_plan(40, 600, 0), 128);
    let mut target = create_plan(10, 600, 5);
    let cleared_starts = MissionTime::ZERO..MissionTime::MAX;
    let restatement = PlanDifference { cleared_starts, added: target.clone(), ..PlanDifference::default() };
    fixture.insert_difference(PLANNERS[0], 1, restatement.encode());
    for index in 0..10 {
        target = target.merge_plan(&ContactPlan::new(create_pass(100_000 + 600 * index, 1)));
        fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO).unwrap();
    }
}

#[test]
fn admit_notices_into_unused_share_without_evicting_differences() {
    let mut fixture = Fixture::new(ContactPlan::default(), 4);
    let period = NodePeriod { node: NodeId(1), start: MissionTime::ZERO, end: MissionTime::MAX };
    let mut notice_count = 0;
    while fixture.get_plan().check_notice_count(PLANNERS[0], 1).is_ok() {
        notice_count += 1;
        insert_notice(&mut fixture, Notice::OutageWithdrawal(period), notice_count);
    }
    assert_eq!(notice_count, 64);
    for pass_count in 1..200 {
        fixture.update_plan(&create_plan(pass_count, 600, 0), PLANNERS[0], MissionTime::ZERO).unwrap();
    }
}

#[test]
fn detect_passes_that_a_smaller_share_would_evict() {
    let mut fixture = Fixture::new(ContactPlan::default(), 1);
    for pass_count in 1..=150 {
        fixture.update_plan(&create_plan(pass_count, 600, 0), PLANNERS[0], MissionTime::ZERO).unwrap();
    }
    let count_lost_passes = |planner_count| {
        let registry = Fixture::new(ContactPlan::default(), planner_count).keys.genesis.registry;
        fixture.get_plan().count_evicted_passes(&registry, MissionTime::ZERO)
    };
    assert_eq!([2, 4].map(count_lost_passes), [0, 54]);
}

#[test]
fn keep_room_for_notices_in_a_smaller_share() {
    let registry = Fixture::new(ContactPlan::default(), 4).keys.genesis.registry;
    let mut fixture = Fixture::new(ContactPlan::default(), 1);
    for pass_count in 1..=125 {
        fixture.update_plan(&create_plan(pass_count, 600, 0), PLANNERS[0], MissionTime::ZERO).unwrap();
        let evicted_count = fixture.get_plan().count_evicted_passes(&registry, MissionTime::ZERO);
        assert_eq!(evicted_count > 0, pass_count > 96, "pass_count is {pass_count}");
    }
}

#[test]
fn keep_plan_when_evicted_change_returns() {
    let mut fixture = Fixture::new(create_plan(8, 600, 0), 32);
    let base = fixture.base.clone();
    let edited = base.subtract_plan(&ContactPlan::new(create_pass(0, 1))).merge_plan(&create_plan(1, 0, 9000));
    fixture.update_plan(&edited, PLANNERS[0], MissionTime::ZERO).unwrap();
    let [reverted] = &fixture.changes.copy_changes()[..] else { panic!("expected one change") };
    let period = NodePeriod { node: NodeId(1), start: MissionTime::ZERO, end: MissionTime(1) };
    insert_notice(&mut fixture, Notice::Outage(period), 0);
    for pass_count in 0..40 {
        let target = base.merge_plan(&create_plan(pass_count, 600, 20_000));
        fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO).unwrap();
    }
    let expected = fixture.get_plan().current;
    fixture.changes.remove_expired_changes(period.end);
    assert_eq!(fixture.insert_signed_change(reverted.change.clone(), PLANNERS[0]), Ok(true));
    assert_eq!(fixture.get_plan().current, expected);
}

#[test]
fn detect_notices_that_a_smaller_share_would_evict() {
    let mut fixture = Fixture::new(ContactPlan::default(), 2);
    for (booking, time_ms) in create_plan(110, 600, 0).list_bookings().into_iter().zip(0..) {
        insert_notice(&mut fixture, Notice::Book(vec![booking]), time_ms);
    }
    let count_lost_notices = |planner_count| {
        let registry = Fixture::new(ContactPlan::default(), planner_count).keys.genesis.registry;
        fixture.get_plan().count_evicted_notices(&registry, MissionTime::ZERO)
    };
    assert_eq!([4, 5].map(count_lost_notices), [0, 21]);
}

fn insert_heartbeat(fixture: &mut Fixture, time_ms: u64) {
    let heartbeat =
        Heartbeat { instance: "any".into(), term: None, expires_at: MissionTime::MAX, report: Default::default() };
    insert_notice(fixture, Notice::Heartbeat(heartbeat), time_ms);
}

#[test]
fn keep_updates_beside_more_heartbeats_than_an_eighth_of_the_share() {
    let mut fixture = Fixture::new(ContactPlan::default(), 16);
    (0..12).for_each(|time_ms| insert_heartbeat(&mut fixture, time_ms));
    for pass_count in 1..=60 {
        fixture.update_plan(&create_plan(pass_count, 600, 0), PLANNERS[0], MissionTime::ZERO).unwrap();
    }
}

#[test]
fn repeat_differences_before_heartbeats_evict_them() {
    let mut fixture = Fixture::new(ContactPlan::default(), 16);
    for pass_count in 1..=24 {
        fixture.update_plan(&create_plan(pass_count, 600, 0), PLANNERS[0], MissionTime::ZERO).unwrap();
    }
    let mut heartbeat_count = 0;
    while let Ok(changes) = fixture.get_plan().draft_repetitions(PLANNERS[0], MissionTime::ZERO) {
        for change in changes {
            assert_eq!(fixture.insert_signed_change(change, PLANNERS[0]), Ok(true));
        }
        insert_heartbeat(&mut fixture, heartbeat_count);
        heartbeat_count += 1;
        assert_eq!(fixture.get_plan().current, create_plan(24, 600, 0));
    }
    assert_eq!(heartbeat_count, 24);
}
