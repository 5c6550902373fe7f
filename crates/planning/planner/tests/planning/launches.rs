//! The planner's decisions for a fleet of 6 satellites to which governance has added 3.

use super::ideal_fleet::IdealFleet;
use super::*;
use orbital_contact_plan::Pass;
use orbital_fixtures::TestFleet;
use orbital_forecast::FleetHealth;
use orbital_planner::{PlannerOptions, WaitingCommand, expedite_command};
use orbital_protocol::{FleetFormat, FleetSpec, Registry};

const HOURS: u64 = 40;
const SLOT_MS: u64 = HOUR_MS / 9;

fn is_launched(satellite: NodeId) -> bool {
    satellite.0 > 6
}

/// Each station can serve each of 9 satellites once an hour. The plan has one of `step` such passes.
fn create_fleet(station_count: u16, format: FleetFormat, step: usize, plans_launch: bool) -> IdealFleet {
    let create_contacts = |(slot, station): (u64, u16)| {
        let start = MissionTime(slot * SLOT_MS);
        let sender = NodeId(1 + ((slot + 4 * u64::from(station)) % 9) as u16);
        let receiver = NodeId(CENTER.0 + station);
        let contact = Contact { start, end: start.add_ms(4 * MINUTE_MS), sender, receiver, bytes_per_s: 2000 };
        [contact, contact.reverse_direction()]
    };
    let opportunities = ContactPlan::new(itertools::iproduct!(0..72 * 9, 0..station_count).flat_map(create_contacts));
    let passes = opportunities.list_passes().into_iter().step_by(step);
    let plan = opportunities.select_passes(passes.filter(|pass| plans_launch || !is_launched(pass.satellite)));
    let mut fleet = IdealFleet::new(&plan, &opportunities, PlannerOptions { moves_per_pass: 60, ..Default::default() });
    let keys = TestFleet::create_stand_in(&FleetSpec { format, ..FleetSpec::new(6, station_count) });
    let launch = keys.sign_governance(0, (7..=9).map(|number| keys.create_launch_action(NodeId(number))).collect());
    let mut state = keys.genesis.create_snapshot().state;
    state.apply_governance(&keys.context, &launch).unwrap();
    fleet.registry = Registry::clone(&state.registry);
    fleet
}

fn count_passes(plan: &ContactPlan, is_counted: impl Fn(&Pass) -> bool) -> usize {
    plan.list_passes().iter().filter(|pass| pass.start.0 < HOURS * HOUR_MS && is_counted(pass)).count()
}

#[test]
fn keep_minimum_passes_of_working_satellites_beside_silent_ones() {
    let mut failures = Vec::new();
    for case in itertools::iproduct!([1, 2], [FleetFormat::V3, FleetFormat::V4], [7, 25], [false, true]) {
        let mut fleet = create_fleet(case.0, case.1, case.2, case.3);
        fleet.is_failing = Box::new(|pass| is_launched(pass.satellite));
        fleet.run_until(MissionTime(HOURS * HOUR_MS));
        let [pass_count, budget_count] =
            [&fleet.plan, &fleet.budget].map(|plan| count_passes(plan, |pass| !is_launched(pass.satellite)));
        if 10 * (pass_count + 1) < 9 * budget_count {
            failures.push((case, pass_count, budget_count));
        }
    }
    assert_eq!(failures, []);
}

/// Probes are an hour apart, so each would meet the same satellite.
#[test]
fn probe_station_with_satellite_that_has_answered() {
    for (format, start_hour) in itertools::iproduct!([FleetFormat::V3, FleetFormat::V4], 1..7) {
        let mut fleet = create_fleet(1, format, 2, true);
        let outage = MissionTime(start_hour * HOUR_MS)..MissionTime(16 * HOUR_MS);
        let failing_period = outage.clone();
        fleet.is_failing = Box::new(move |pass| is_launched(pass.satellite) || failing_period.contains(&pass.start));
        fleet.run_until(outage.end.add_ms(2 * HOUR_MS));
        let pass_count =
            count_passes(&fleet.select_flown_contacts(), |pass| (outage.end..fleet.now).contains(&pass.start));
        assert!(pass_count > 0, "format {format}, start_hour {start_hour}");
    }
}

#[test]
fn expedite_command_to_candidate_with_votes_of_members_only() {
    let IdealFleet { registry, plan, .. } = create_fleet(1, FleetFormat::V4, 1, true);
    let now = MissionTime(6 * SLOT_MS);
    let health = FleetHealth::from_reports(now, &registry, &plan, &Default::default());
    let command = WaitingCommand::from_progress(&registry, Default::default(), &health, now, 1.0, CENTER, NodeId(8));
    let estimate = expedite_command(&plan, &plan, &command.unwrap(), &Default::default()).unwrap().without_bookings;
    // Satellites 1 to 5 prepare, and 5, 6 and 1 to 3 commit. Each time has a minute for the transfer.
    assert_eq!(
        [estimate.root_final, estimate.on_board],
        [20, 25].map(|slot| Some(MissionTime(slot * SLOT_MS + MINUTE_MS)))
    );
}
