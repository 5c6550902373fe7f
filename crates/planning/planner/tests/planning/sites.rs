//! Centers with several sites and antennas.

use super::ideal_fleet::IdealFleet;
use super::*;
use orbital_contact_plan::{Pass, PassBooking, Site, Sites};
use orbital_planner::{OptimizeOptions, PlannerOptions, create_baseline, optimize_plan};

const SATELLITE_COUNT: u16 = 60;

/// A satellite alternates between the two sites.
fn get_site_index(pass: &Pass) -> u16 {
    (pass.satellite.0 + (pass.start.0 / HOUR_MS) as u16) % 2
}

/// One center has two sites of two antennas, and sees a new satellite every minute.
fn create_opportunities() -> ContactPlan {
    let create_pass = |minute: u64| {
        let start = MissionTime(minute * MINUTE_MS);
        let satellite = NodeId(1 + (minute % u64::from(SATELLITE_COUNT)) as u16);
        Pass { start, end: start.add_ms(8 * MINUTE_MS), satellite, peer: CENTER }
    };
    let passes = Vec::from_iter((0..12 * 60).map(create_pass));
    let sites = ["north", "south"].map(|name| Site { center: CENTER, name: name.to_owned(), antenna_count: 2 });
    let sites = Sites::new(sites.into(), passes.iter().map(|pass| (*pass, get_site_index(pass))));
    ContactPlan::from_bookings(passes.into_iter().map(|pass| PassBooking { pass, bytes_per_s: 2000 })).with_sites(sites)
}

/// Returns the most antennas that one site uses at a time.
fn count_used_antennas(plan: &ContactPlan) -> usize {
    let passes = plan.list_passes();
    let count_users = |pass: &Pass| {
        let is_active = |other: &&Pass| other.start <= pass.start && pass.start < other.end.add_ms(MINUTE_MS);
        passes.iter().filter(is_active).filter(|other| get_site_index(other) == get_site_index(pass)).count()
    };
    passes.iter().map(count_users).max().unwrap_or(0)
}

#[test]
fn optimize_plan_within_antennas_of_each_site() {
    let opportunities = create_opportunities();
    let baseline = create_baseline(&opportunities, &Default::default(), 1);
    let options =
        OptimizeOptions { time_limit: Some(Duration::from_millis(200)), has_witness_votes: true, ..Default::default() };
    let plan = optimize_plan(&opportunities, &baseline, &options, &|_| {}).unwrap().plan;
    assert_eq!((count_used_antennas(&plan), plan.list_passes().len()), (2, baseline.list_passes().len()));
}

#[test]
fn rebook_within_antennas_of_each_site() {
    let opportunities = create_opportunities();
    let baseline = create_baseline(&opportunities, &Default::default(), 1);
    let mut fleet =
        IdealFleet::new(&baseline, &opportunities, PlannerOptions { moves_per_pass: 60, ..Default::default() });
    fleet.is_failing = Box::new(|pass| (pass.start.0 / MINUTE_MS).is_multiple_of(7));
    fleet.run_until(MissionTime(3 * HOUR_MS));
    assert_eq!(count_used_antennas(&fleet.plan), 2);
    assert!(!fleet.changes.is_empty() && fleet.plan.list_passes().len() >= baseline.list_passes().len());
}
