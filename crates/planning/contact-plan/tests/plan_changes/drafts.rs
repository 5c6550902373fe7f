//! The differences that a planner drafts for a target plan, and where that plan ends.

use super::*;

#[test]
fn encode_difference_canonically() {
    let one_way = ContactPlan::parse("a contact +0.5 +1 1001 1 7").unwrap();
    let difference = PlanDifference {
        cleared_starts: MissionTime(1)..MissionTime(2),
        removed: one_way,
        added: create_plan(1, 0, 0),
    };
    let expected = [1, 1, 2, 1, 244, 3, 244, 3, 233, 7, 1, 7, 0, 1, 0, 128, 166, 29, 1, 233, 7, 208, 15, 1];
    assert_eq!(difference.encode(), expected);
    assert_eq!(PlanDifference::decode(&expected).unwrap(), difference);
    let oversized = PlanDifference { added: create_plan(1025, 1, 0), ..PlanDifference::default() }.encode();
    for bytes in [&[1, 2, 1, 0, 0][..], &[2, 0, 0, 0, 0], &[1, 0, 0, 0, 0, 0], &oversized] {
        assert!(PlanDifference::decode(bytes).is_err());
    }
}

#[test]
fn send_only_the_cancelled_pass() {
    let mut fixture = Fixture::new(create_plan(20_000, 300, 0), 1);
    let target = fixture.base.subtract_plan(&ContactPlan::new(create_pass(1_200_000, 1)));
    assert_eq!(fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO), Ok(vec![19]));
    assert_eq!(fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO), Ok(vec![]));
}

#[test]
fn send_shifted_pass_as_one_removal_and_one_addition() {
    let mut fixture = Fixture::new(create_plan(5000, 300, 0), 1);
    let sizes = fixture.update_plan(&create_plan(5000, 300, 2), PLANNERS[0], MissionTime::ZERO).unwrap();
    assert!(sizes.len() == 10 && sizes.iter().sum::<usize>() < 2 * 13 * 5000, "{sizes:?}");
}

#[test]
fn keep_few_changes_through_a_year_of_daily_extensions() {
    let mut fixture = Fixture::new(create_plan(168, 3600, 0), 1);
    for day in 1..365 {
        fixture
            .update_plan(&create_plan(168, 3600, day * 86_400), PLANNERS[0], MissionTime(day * 24 * HOUR_MS))
            .unwrap();
        assert!(fixture.changes.list_changes().len() <= 9);
    }
}

#[test]
fn refuse_draft_that_nodes_would_not_keep() {
    let mut fixture = Fixture::new(ContactPlan::default(), 256);
    let mut update_plan = |target| fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO);
    assert!(matches!(
        update_plan(create_plan(65, 1, 0)),
        Err(DraftError::TooDense { sender: NodeId::FIRST_CENTER, .. })
    ));
    assert_eq!(update_plan(create_plan(3000, 300, 0)), Err(DraftError::TooLarge(2)));
}

#[test]
fn end_plan_with_its_quorum() {
    let committee = &Fixture::new(ContactPlan::default(), 0).keys.genesis.registry.committee.clone();
    let plan = create_plan(4, 1000, 0).merge_plan(&ContactPlan::new(create_pass(900_000, 4)));
    assert_eq!(plan.compute_quorum_end(committee), MissionTime::from_seconds(1480));
}

#[test]
fn find_bookings_and_cancellations_that_an_older_plan_reverts() {
    let base = create_plan(8, 3600, 0);
    let bookings = ContactPlan::new(create_pass(5000, 1));
    let cancellations = ContactPlan::new(create_pass(7200, 3));
    let mut fixture = Fixture::new(base.clone(), 1);
    let changed = base.merge_plan(&bookings).subtract_plan(&cancellations);
    fixture.update_plan(&changed, PLANNERS[0], MissionTime::ZERO).unwrap();
    let find_reverted =
        |target, now_s| fixture.get_plan().find_reverted_changes(target, MissionTime::from_seconds(now_s));
    assert_eq!(find_reverted(&base, 0), RevertedChanges { bookings, cancellations });
    assert_eq!(find_reverted(&base, 8000), RevertedChanges::default());
    let delay_start = |contact: &Contact| Contact { start: contact.start.add_ms(2000), ..*contact };
    let shifted = ContactPlan::new(changed.get_contacts().iter().map(delay_start));
    assert_eq!(find_reverted(&shifted, 0), RevertedChanges::default());
}

#[test]
fn end_coverage_before_distant_bookings_and_crosslinks() {
    let committee = &Fixture::new(ContactPlan::default(), 0).keys.genesis.registry.committee.clone();
    let near = create_plan(8, 1000, 0);
    let distant = create_plan(4, 1000, 30 * 86_400);
    let ground_passes = create_plan(100, 3000, 0);
    let crosslinks = ContactPlan::new(
        ground_passes
            .get_contacts()
            .iter()
            .filter(|contact| contact.sender.is_satellite())
            .map(|contact| Contact { receiver: NodeId(contact.sender.0 % 4 + 1), ..*contact }),
    );
    for (later, expected_s) in [(&distant, 5480), (&crosslinks, 7480)] {
        let end = near.merge_plan(later).compute_coverage_end(committee, MissionTime::ZERO);
        assert_eq!(end, MissionTime::from_seconds(expected_s));
    }
    let now = MissionTime::from_seconds(30 * 86_400);
    assert_eq!(near.merge_plan(&distant).compute_coverage_end(committee, now), now.add_ms(1_480_000));
}
