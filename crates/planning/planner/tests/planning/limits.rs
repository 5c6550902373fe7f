//! The limits on flown passes, and on the changes that stations get.

use super::ideal_fleet::IdealFleet;
use super::*;
use orbital_contact_plan::Pass;
use orbital_planner::{BookingAction, BookingChange, BookingReason, OpenCommand, PlannerOptions};

/// Has 16 satellites, crosslinks, and a burn every 30 minutes.
fn create_busy_fleet() -> IdealFleet {
    let (opportunities, baseline) = create_problem(2);
    let options = PlannerOptions { moves_per_pass: 60, ..Default::default() };
    let create_command = |index: u16| OpenCommand {
        center: CENTER,
        target: NodeId(1 + index * 7 % 16),
        logged_at: MissionTime(u64::from(index) * 30 * MINUTE_MS),
        deadline: MissionTime(10 * DURATION_MS),
        progress: Default::default(),
    };
    IdealFleet {
        commands: (0..60).map(create_command).collect(),
        ..IdealFleet::new(&baseline, &opportunities, options)
    }
}

#[test]
fn charge_crosslinks_that_satellites_flew_before_their_first_missed_pass() {
    let mut fleet = create_busy_fleet();
    // Four satellites fly only crosslinks in the first hours, and then fail.
    let failure_time = MissionTime(14 * HOUR_MS);
    let has_failing_node = |pass: &Pass| pass.get_nodes().iter().any(|node| node.0 <= 4);
    let is_excluded = |pass: &Pass| has_failing_node(pass) && !pass.is_crosslink() && pass.start < failure_time;
    fleet.plan = fleet.plan.filter_contacts(|contact| !is_excluded(&contact.into()));
    fleet.excluded = fleet.opportunities.list_passes().into_iter().filter(is_excluded).collect();
    fleet.is_failing = Box::new(move |pass| has_failing_node(pass) && pass.start >= failure_time);
    fleet.run_until(MissionTime(DURATION_MS));
    let plans = [fleet.select_flown_contacts(), fleet.budget].map(|plan| plan.list_passes());
    for hour in 24..=36 {
        let is_counted = |pass: &&Pass| pass.is_crosslink() && pass.start.0 < hour * HOUR_MS;
        let [flown_count, planned_count] = plans.each_ref().map(|passes| passes.iter().filter(is_counted).count());
        assert!(100 * flown_count <= 103 * planned_count, "hour {hour}: {flown_count} for {planned_count}");
    }
}

#[test]
fn make_fewer_than_three_changes_per_flown_pass_of_conventional_schedule() {
    let mut fleet = create_busy_fleet();
    fleet.is_failing = Box::new(|pass| (pass.start.0 / 1000).is_multiple_of(17));
    fleet.run_until(MissionTime(DURATION_MS));
    let [change_count, pass_count] = [fleet.changes.len(), fleet.select_flown_contacts().list_passes().len()];
    assert!(change_count < 3 * pass_count, "{change_count} changes for {pass_count} passes");
}

/// Makes `centers` unreachable for the first 10 of each 20 minutes of 4 hours. Returns when the planner first rebooks at
/// [`CENTER`] after the second outage.
fn find_first_rebooking_minute(centers: &[NodeId]) -> Option<u64> {
    let mut fleet = create_busy_fleet();
    for index in 1..=24 {
        fleet.unreachable_centers = if index % 2 == 1 { centers.to_vec() } else { Vec::new() };
        fleet.run_until(MissionTime(index * 10 * MINUTE_MS));
    }
    fleet.run_until(MissionTime(12 * HOUR_MS));
    let bookings = fleet.changes.iter().filter(|(_, change)| {
        (change.action, change.reason, change.pass.peer) == (BookingAction::Book, BookingReason::Rebooking, CENTER)
    });
    bookings.map(|(time, _)| time.0 / MINUTE_MS).find(|minute| *minute >= 30)
}

#[test]
fn rebook_at_flapping_station_only_once_it_is_stable() {
    // The last outage but one ends after 210 minutes.
    let minute = find_first_rebooking_minute(&[CENTER]);
    assert!(minute.is_some_and(|minute| minute >= 330), "{minute:?}");
}

#[test]
fn keep_rebooking_while_the_planner_repeatedly_loses_every_gateway() {
    let centers = Vec::from_iter(create_busy_fleet().registry.list_active_centers());
    let minute = find_first_rebooking_minute(&centers);
    assert!(minute.is_some_and(|minute| minute < 330), "{minute:?}");
}

#[test]
fn cancel_only_displaced_passes_for_a_deadline() {
    let mut fleet = create_busy_fleet();
    fleet.commands.truncate(1);
    let command = &mut fleet.commands[0];
    let bookable = fleet.opportunities.filter_contacts(|contact| contact.start.0 >= 15 * MINUTE_MS);
    let deadline = compute_arrivals(&bookable, command.logged_at, command.target)[1].unwrap().add_ms(HOUR_MS);
    command.deadline = deadline;
    // The search also covers the passes until this later deadline.
    let later = OpenCommand { target: NodeId(2), deadline: MissionTime(8 * HOUR_MS), ..command.clone() };
    fleet.commands.push(later);
    fleet.run_until(MissionTime(1));
    let urgent =
        fleet.changes.iter().map(|(_, change)| change).filter(|change| change.reason == BookingReason::Deadline);
    let (bookings, cancellations): (Vec<&BookingChange>, Vec<_>) =
        urgent.partition(|change| change.action == BookingAction::Book);
    assert!(!bookings.is_empty());
    for cancellation in cancellations {
        let is_displacing = |pass: Pass| {
            pass.is_within_slew(&cancellation.pass, MINUTE_MS)
                && pass.get_nodes().iter().any(|&node| cancellation.pass.has_node(node))
        };
        assert!(fleet.plan.list_passes().into_iter().any(is_displacing), "{} yields to no pass", cancellation.pass);
    }
}
