//! Outages, and operators' requests as notices and as marked edits.

use super::*;

#[test]
fn report_request_as_booked_only_if_a_pass_covers_it() {
    let mut fixture = Fixture::new(create_plan(1, 0, 1000), 1);
    let own = fixture.base.list_bookings()[0];
    let list_states = |fixture: &Fixture| {
        let statuses = NoticeSummary::from_changes(&fixture.changes, MissionTime::ZERO).list_statuses(&fixture.base);
        Vec::from_iter(statuses.into_iter().map(|status| (status.booking, status.state, status.requested_by)))
    };
    let overlapping = create_plan(1, 0, 1420).list_bookings()[0];
    insert_notice(&mut fixture, Notice::Book(vec![overlapping]), 1);
    let requested = (overlapping, BookingState::Requested, Some(PLANNERS[0]));
    assert_eq!(list_states(&fixture), [(own, BookingState::Booked, None), requested]);
    let covered = PassBooking { pass: Pass { start: overlapping.pass.start, ..own.pass }, ..own };
    insert_notice(&mut fixture, Notice::Book(vec![covered]), 2);
    assert_eq!(list_states(&fixture), [(own, BookingState::Booked, Some(PLANNERS[0]))]);
}

#[test]
fn remove_passes_that_outages_and_cancellations_make_unavailable() {
    let mut fixture = Fixture::new(create_plan(4, 1000, 0), 1);
    let bookings = fixture.base.list_bookings();
    insert_notice(
        &mut fixture,
        Notice::Outage(NodePeriod { node: NodeId(2), start: MissionTime::ZERO, end: MissionTime::MAX }),
        1,
    );
    insert_notice(&mut fixture, Notice::Cancel(vec![bookings[2]]), 2);
    let available =
        NoticeSummary::from_changes(&fixture.changes, MissionTime::ZERO).select_available_passes(&fixture.base);
    assert_eq!(available.list_bookings(), [bookings[0], bookings[3]]);
}

#[test]
fn keep_booked_pass_when_overlapping_request_is_withdrawn() {
    let mut fixture = Fixture::new(create_plan(1, 0, 1000), 1);
    let [booked, refused] = [1000, 1420].map(|start_s| create_plan(1, 0, start_s).list_bookings()[0]);
    let list_states = |fixture: &Fixture| {
        let statuses = NoticeSummary::from_changes(&fixture.changes, MissionTime::ZERO).list_statuses(&fixture.base);
        Vec::from_iter(statuses.into_iter().map(|status| (status.state, status.requested_by.is_some())))
    };
    insert_notice(&mut fixture, Notice::Book(vec![booked]), 1);
    insert_notice(&mut fixture, Notice::Book(vec![refused]), 2);
    assert_eq!(list_states(&fixture), [(BookingState::Booked, true), (BookingState::Requested, true)]);
    insert_notice(&mut fixture, Notice::Book(create_plan(1, 0, 1450).list_bookings()), 3);
    for time_ms in [4, 5] {
        insert_notice(&mut fixture, Notice::Cancel(vec![refused]), time_ms);
        assert_eq!(list_states(&fixture), [(BookingState::Booked, true), (BookingState::Cancelled, true)]);
    }
    insert_notice(&mut fixture, Notice::Cancel(vec![booked]), 6);
    assert_eq!(list_states(&fixture), [(BookingState::CancellationRequested, true)]);
}

fn list_requests(fixture: &Fixture, is_cancellation: bool) -> ContactPlan {
    let summary = NoticeSummary::from_changes(&fixture.changes, MissionTime::ZERO);
    let requests = summary.list_requests().filter(|request| request.is_cancellation == is_cancellation);
    ContactPlan::from_bookings(requests.map(|request| request.booking))
}

fn log_marked_changes(fixture: &mut Fixture, target: &ContactPlan, passes: &ContactPlan) {
    for change in fixture.get_plan().draft_marked_changes(target, passes, PLANNERS[0], MissionTime::ZERO).unwrap() {
        assert_eq!(fixture.insert_signed_change(change, PLANNERS[0]), Ok(true));
    }
    assert_eq!(fixture.get_plan().current, *target);
    assert_eq!(fixture.get_plan().draft_marked_changes(target, passes, PLANNERS[0], MissionTime::ZERO), Ok(vec![]));
}

#[test]
fn keep_marked_edits_apart_from_others_through_repetitions() {
    let mut fixture = Fixture::new(create_plan(40, 1800, 0), 32);
    for count in 1..=40 {
        let [cancelled, booked, unmarked] = [0, 600, 1200].map(|start_s| create_plan(count, 1800, start_s));
        let target = fixture.base.subtract_plan(&cancelled).merge_plan(&booked).merge_plan(&unmarked);
        log_marked_changes(&mut fixture, &target, &cancelled.merge_plan(&booked));
        assert_eq!([list_requests(&fixture, true), list_requests(&fixture, false)], [cancelled, booked]);
    }
}

#[test]
fn end_marked_request_with_the_edit_that_reverts_it() {
    let mut fixture = Fixture::new(create_plan(2, 600, 0), 2);
    let kept = create_plan(1, 600, 0);
    let base = fixture.base.clone();
    log_marked_changes(&mut fixture, &kept, &base);
    assert_eq!([list_requests(&fixture, true), list_requests(&fixture, false)], [base.subtract_plan(&kept), kept]);
    fixture.update_plan(&ContactPlan::new(create_pass(601, 2)), PLANNERS[1], MissionTime::ZERO).unwrap();
    assert_eq!(NoticeSummary::from_changes(&fixture.changes, MissionTime::ZERO).list_requests().count(), 0);
}

#[test]
fn keep_marked_requests_that_the_service_reverts() {
    let mut fixture = Fixture::new(create_plan(1, 600, 0), 2);
    let [cancelled, booked, accepted] = [0, 600, 1200].map(|start_s| create_plan(1, 600, start_s));
    let requested = booked.merge_plan(&accepted);
    log_marked_changes(&mut fixture, &requested, &requested.merge_plan(&cancelled));
    let target = cancelled.merge_plan(&accepted);
    for notice in NoticeSummary::from_changes(&fixture.changes, MissionTime::ZERO).restate_unmet_requests(&target) {
        insert_notice(&mut fixture, notice, 1);
    }
    fixture.update_plan(&target, PLANNERS[1], MissionTime::ZERO).unwrap();
    assert_eq!([list_requests(&fixture, true), list_requests(&fixture, false)], [cancelled, requested]);
}
