use super::ideal_fleet::IdealFleet;
use super::*;
use orbital_contact_plan::{NodePeriod, Pass};
use orbital_planner::{BookingAction, BookingReason, OpenCommand, Planner, PlannerOptions};
use std::ops::Range;

fn convert_hours(hours: u64) -> MissionTime {
    MissionTime(hours * HOUR_MS)
}

fn is_in_hours(pass: &Pass, hours: Range<u64>) -> bool {
    hours.contains(&(pass.start.0 / HOUR_MS))
}

fn create_options() -> PlannerOptions {
    PlannerOptions { moves_per_pass: 60, ..Default::default() }
}

fn create_fleet(seed: u16) -> IdealFleet {
    let (opportunities, baseline) = create_problem(seed);
    IdealFleet::new(&baseline, &opportunities, create_options())
}

fn create_command(target: NodeId, logged_at: MissionTime, deadline: MissionTime) -> OpenCommand {
    OpenCommand { center: CENTER, target, logged_at, deadline, progress: Default::default() }
}

fn count_passes(plan: &ContactPlan, is_counted: impl Fn(&Pass) -> bool) -> usize {
    plan.list_passes().into_iter().filter(is_counted).count()
}

fn list_bookings(fleet: &IdealFleet, reason: BookingReason) -> Vec<Pass> {
    let changes =
        fleet.changes.iter().filter(|(_, change)| change.action == BookingAction::Book && change.reason == reason);
    changes.map(|(_, change)| change.pass).collect()
}

fn compute_longest_wait_ms(plan: &ContactPlan, hours: Range<u64>) -> u64 {
    let times = (hours.start * 4..hours.end * 4).map(|index| MissionTime(index * HOUR_MS / 4));
    times.map(|time| compute_arrivals(plan, time, NodeId(1))[0].unwrap().get_ms_since(time)).max().unwrap()
}

/// One pass in 17 is missed, a station hears nothing for 12 hours, and a satellite fails for good.
fn is_failing_in_combined_faults(pass: &Pass) -> bool {
    (pass.start.0 / 1000).is_multiple_of(17)
        || (pass.has_node(CENTER) && is_in_hours(pass, 8..20))
        || (pass.has_node(NodeId(2)) && !is_in_hours(pass, 0..3))
}

#[test]
fn shorten_waits_under_combined_faults_within_constraints() {
    for seed in 0..4 {
        let mut fleet = create_fleet(seed);
        fleet.is_failing = Box::new(is_failing_in_combined_faults);
        let unplanned_wait_ms = compute_longest_wait_ms(&fleet.select_flown_contacts(), 0..24);
        fleet.run_until(convert_hours(15));
        // A second instance takes over, and knows only the plan and the reports.
        fleet.planner = Planner::new(create_options());
        fleet.run_until(MissionTime(DURATION_MS));
        let flown = fleet.select_flown_contacts();
        assert!(compute_longest_wait_ms(&flown, 0..24) < unplanned_wait_ms * 8 / 10, "seed {seed}");
        assert!(contains_plan(&fleet.opportunities, &fleet.plan) && !has_busy_radio(&fleet.plan), "seed {seed}");
        assert!(fleet.changes.iter().all(|(time, change)| change.pass.start >= time.add_ms(15 * MINUTE_MS)));
        for (is_crosslink, end_hour) in itertools::iproduct!([false, true], 24..=36) {
            let is_counted = |pass: &Pass| pass.is_crosslink() == is_crosslink && is_in_hours(pass, 0..end_hour);
            assert!(
                100 * count_passes(&flown, is_counted) <= 103 * count_passes(&fleet.budget, is_counted),
                "seed {seed}, hour {end_hour}"
            );
        }
        for satellite in fleet.registry.committee.members.iter().map(|member| member.id).filter(|id| id.0 != 2) {
            let is_counted = |pass: &Pass| !pass.is_crosslink() && pass.satellite == satellite;
            assert!(
                10 * count_passes(&fleet.plan, is_counted) >= 9 * count_passes(&fleet.budget, is_counted),
                "seed {seed}, {satellite}"
            );
        }
    }
}

#[test]
fn probe_silent_nodes_and_use_them_once_they_return() {
    for node in [CENTER, NodeId(2)] {
        let mut fleet = create_fleet(5);
        fleet.is_failing = Box::new(move |pass| pass.has_node(node) && is_in_hours(pass, 1..20));
        fleet.run_until(convert_hours(18));
        assert!(count_passes(&fleet.plan, |pass| pass.has_node(node) && is_in_hours(pass, 19..28)) <= 1, "{node}");
        assert!(list_bookings(&fleet, BookingReason::Probe).iter().any(|pass| pass.has_node(node)), "{node}");
        fleet.run_until(convert_hours(30));
        let is_regular_booking = |pass: &Pass| pass.has_node(node) && is_in_hours(pass, 22..36);
        assert!(list_bookings(&fleet, BookingReason::Rebooking).iter().any(is_regular_booking), "{node}");
    }
}

#[test]
fn leave_station_only_after_its_gateway_has_stayed_unreachable() {
    let mut fleet = create_fleet(1);
    let count_coming_passes =
        |fleet: &IdealFleet| count_passes(&fleet.plan, |pass| pass.has_node(CENTER) && is_in_hours(pass, 2..12));
    fleet.unreachable_centers = fleet.registry.list_active_centers().collect();
    fleet.run_until(MissionTime(30 * MINUTE_MS));
    fleet.unreachable_centers.clear();
    fleet.run_until(convert_hours(1));
    fleet.unreachable_centers = vec![CENTER];
    fleet.run_until(MissionTime(64 * MINUTE_MS));
    assert!(
        count_coming_passes(&fleet) > 0
            && fleet.changes.iter().all(|(_, change)| change.reason != BookingReason::Outage)
    );
    fleet.run_until(MissionTime(70 * MINUTE_MS));
    assert_eq!(count_coming_passes(&fleet), 0);
}

#[test]
fn obey_declared_outages_and_pinned_and_excluded_passes() {
    let mut fleet = create_fleet(2);
    let outage = NodePeriod { node: CENTER, start: convert_hours(1), end: convert_hours(30) };
    fleet.outages = vec![outage];
    fleet.pinned = fleet.plan.list_passes().into_iter().filter(|pass| !outage.affects_pass(pass)).step_by(3).collect();
    fleet.excluded = fleet.opportunities.subtract_plan(&fleet.plan).list_passes().into_iter().step_by(2).collect();
    fleet.opportunities = delay_contacts(&fleet.opportunities);
    fleet.run_until(convert_hours(2));
    let passes = fleet.plan.list_passes();
    assert!(!list_bookings(&fleet, BookingReason::Rebooking).is_empty() && !has_busy_radio(&fleet.plan));
    assert!(fleet.pinned.iter().all(|pass| passes.contains(pass)));
    let is_excluded = |pass: &Pass| {
        fleet.excluded.iter().any(|old| *pass == Pass { start: old.start.add_ms(2000), end: pass.end, ..*old })
    };
    assert!(!passes.iter().any(|pass| outage.affects_pass(pass) || is_excluded(pass)));
}

#[test]
fn book_passes_within_allowance_for_command_that_would_be_late() {
    let (opportunities, baseline) = create_problem(1);
    let target = NodeId(3);
    let logged_at = MissionTime::ZERO;
    let bookable = opportunities.filter_contacts(|contact| contact.start.0 >= 15 * MINUTE_MS);
    let deadline = compute_arrivals(&bookable, logged_at, target)[1].unwrap().add_ms(2 * HOUR_MS);
    // A quarter of the baseline leaves no budget for a timely sweep.
    let kept = Vec::from_iter(baseline.list_passes().into_iter().step_by(4));
    let plan = baseline.filter_contacts(|contact| kept.contains(&contact.into()));
    for (urgent_passes_per_day, is_on_time) in [(2, false), (24, true)] {
        let mut fleet =
            IdealFleet::new(&plan, &opportunities, PlannerOptions { urgent_passes_per_day, ..Default::default() });
        let command = create_command(target, logged_at, deadline);
        fleet.commands = vec![command.clone()];
        fleet.run_until(deadline);
        assert_eq!(fleet.compute_arrivals(&fleet.create_topology(), &command)[1] <= deadline, is_on_time);
        let urgent = list_bookings(&fleet, BookingReason::Deadline);
        assert!(count_passes(&fleet.plan, |pass| urgent.contains(pass)) <= urgent_passes_per_day);
    }
}

#[test]
fn keep_allowance_of_urgent_passes_through_takeover() {
    let (opportunities, baseline) = create_problem(1);
    let kept = Vec::from_iter(baseline.list_passes().into_iter().step_by(4));
    let plan = baseline.filter_contacts(|contact| kept.contains(&contact.into()));
    let options = PlannerOptions { urgent_passes_per_day: 12, ..Default::default() };
    let mut fleet = IdealFleet::new(&plan, &opportunities, options);
    for _ in 0..3 {
        let bookable = opportunities.filter_contacts(|contact| contact.start >= fleet.now.add_ms(15 * MINUTE_MS));
        let deadline = compute_arrivals(&bookable, fleet.now, NodeId(3))[1].unwrap().add_ms(2 * HOUR_MS);
        fleet.commands = vec![create_command(NodeId(3), fleet.now, deadline)];
        fleet.run_until(deadline);
        fleet.planner = Planner::new(options);
    }
    let urgent = list_bookings(&fleet, BookingReason::Deadline);
    let pass_count = count_passes(&fleet.plan, |pass| urgent.contains(pass) && is_in_hours(pass, 0..24));
    assert!(pass_count <= 12, "the successor has spent the allowance again: pass_count is {pass_count}");
}

#[test]
fn spend_no_allowance_on_unreachable_deadline() {
    let mut fleet = create_fleet(1);
    fleet.commands = vec![create_command(NodeId(3), MissionTime::ZERO, MissionTime(22 * MINUTE_MS))];
    fleet.run_until(convert_hours(1));
    assert_eq!(list_bookings(&fleet, BookingReason::Deadline), []);
}

#[test]
fn extend_plan_at_rate_of_budget_and_keep_it_after_new_elements() {
    for seed in [2, 5] {
        let (opportunities, baseline) = create_problem(seed);
        let mut fleet = IdealFleet::new(&ContactPlan::default(), &opportunities, PlannerOptions::default());
        fleet.budget = baseline.filter_contacts(|contact| contact.start < convert_hours(16));
        fleet.run_until(convert_hours(1));
        let [pass_count, budget_count] =
            [&fleet.plan, &fleet.budget].map(|plan| count_passes(plan, |pass| is_in_hours(pass, 0..24)));
        assert!(
            (budget_count * 135..=budget_count * 160).contains(&(pass_count * 100)),
            "{pass_count} and {budget_count}"
        );
        let waits_ms = [&fleet.plan, &baseline].map(|plan| compute_longest_wait_ms(plan, 0..18));
        assert!(waits_ms[0] < waits_ms[1], "seed {seed}: {waits_ms:?}");

        let old_plan = fleet.plan.clone();
        fleet.opportunities = delay_contacts(&opportunities);
        fleet.run_until(fleet.now.add_ms(1));
        let later = fleet.plan.filter_contacts(|contact| contact.start > convert_hours(8));
        assert!(contains_plan(&fleet.opportunities, &later) && !has_busy_radio(&fleet.plan), "seed {seed}");
        assert!(
            compute_moved_share(&old_plan, &fleet.plan) <= 0.1 && compute_moved_share(&fleet.plan, &old_plan) <= 0.1
        );
    }
}

#[test]
fn change_nothing_without_opportunities() {
    let mut fleet = create_fleet(0);
    fleet.opportunities = ContactPlan::default();
    fleet.is_failing = Box::new(is_failing_in_combined_faults);
    fleet.run_until(convert_hours(20));
    assert_eq!(fleet.changes, []);
}

#[test]
fn renew_period_without_ground_passes_before_later_bookings() {
    let mut fleet = create_fleet(2);
    let is_missing = |pass: &Pass| !pass.is_crosslink() && is_in_hours(pass, 6..34);
    fleet.plan = fleet.plan.filter_contacts(|contact| !is_missing(&contact.into()));
    fleet.run_until(MissionTime(MINUTE_MS));
    let [pass_count, budget_count] = [&fleet.plan, &fleet.budget]
        .map(|plan| count_passes(plan, |pass| !pass.is_crosslink() && is_in_hours(pass, 0..24)));
    assert!(10 * pass_count >= 9 * budget_count, "{pass_count} of {budget_count}");
}

#[test]
fn renew_plan_although_budget_has_distant_booking() {
    for distant_hour in [44, 480] {
        let mut fleet = create_fleet(2);
        let regular = fleet.budget.filter_contacts(|contact| contact.start < convert_hours(16));
        let start = convert_hours(distant_hour);
        let distant =
            Contact { start, end: start.add_ms(MINUTE_MS), sender: NodeId(1), receiver: CENTER, bytes_per_s: 2000 };
        fleet.budget = regular.merge_plan(&ContactPlan::new([distant, distant.reverse_direction()]));
        fleet.plan = fleet.budget.clone();
        fleet.run_until(convert_hours(1));
        let [regular_count, renewed_count] = [8..16, 16..24]
            .map(|hours| count_passes(&fleet.plan, |pass| !pass.is_crosslink() && is_in_hours(pass, hours.clone())));
        assert!(4 * renewed_count >= 3 * regular_count, "{renewed_count} of {regular_count}");
    }
}

#[test]
fn keep_passes_of_node_that_opportunities_do_not_name() {
    for node in [NodeId(3), CENTER] {
        let mut fleet = create_fleet(0);
        fleet.opportunities =
            fleet.opportunities.filter_contacts(|contact| ![contact.sender, contact.receiver].contains(&node));
        fleet.run_until(convert_hours(1));
        let changes =
            Vec::from_iter(fleet.changes.iter().filter(|(_, change)| change.reason == BookingReason::Prediction));
        assert!(changes.is_empty(), "node {node} has {} changes", changes.len());
    }
}
