//! Centers with several sites and antennas.

use super::ideal_fleet::IdealFleet;
use super::*;
use orbital_contact_plan::{Pass, PassBooking, Site, Sites};
use orbital_planner::{OptimizeOptions, PlannerOptions, check_added_passes, create_baseline, optimize_plan};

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
fn move_passes_from_silent_site_to_antennas_of_the_other() {
    let opportunities = create_opportunities();
    let baseline = create_baseline(&opportunities, &Default::default(), 1);
    let mut fleet =
        IdealFleet::new(&baseline, &opportunities, PlannerOptions { moves_per_pass: 60, ..Default::default() });
    fleet.is_failing = Box::new(|pass| get_site_index(pass) == 0 && pass.start.0 > HOUR_MS);
    fleet.run_until(MissionTime(4 * HOUR_MS));
    let count_passes = |plan: &ContactPlan, site_index: u16| {
        let passes = plan.list_passes().into_iter().filter(|pass| (3..6).contains(&(pass.start.0 / HOUR_MS)));
        passes.filter(|pass| get_site_index(pass) == site_index).count()
    };
    assert_eq!(count_used_antennas(&fleet.plan), 2);
    assert!((1..=6).contains(&count_passes(&fleet.plan, 0)), "{} passes", count_passes(&fleet.plan, 0));
    assert!(count_passes(&fleet.plan, 1) > count_passes(&baseline, 1));
}

#[test]
fn accept_overlapping_passes_up_to_the_declared_antennas() {
    let opportunities = create_opportunities();
    let baseline = create_baseline(&opportunities, &Default::default(), 1);
    assert_eq!(count_used_antennas(&baseline), 2);
    assert_eq!(check_added_passes(&baseline, &baseline), Ok(()));
    assert!(check_added_passes(&opportunities, &opportunities).is_err());
}
