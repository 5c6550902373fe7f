//! Checks the planner on generated constellations, against checkers and a flood that share no code with it.

mod expedite;
mod ideal_fleet;
mod launches;
mod limits;
mod optimize;
mod rebooking;
mod second_leg;
mod sites;

use orbital_contact_plan::{Contact, ContactPlan, MissionTime, NodeId, Topology};
use orbital_orbits::{OpportunityOptions, Predictor, WalkerFleet, number_satellites, parse_elements, parse_stations};
use orbital_protocol::compute_quorum_size;
use std::collections::BTreeMap;
use std::time::Duration;

const CENTER: NodeId = NodeId::FIRST_CENTER;
const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;
const DURATION_MS: u64 = 36 * HOUR_MS;

/// Each `seed` gives another constellation. Those of odd seeds have no crosslinks.
fn predict_opportunities(seed: u16) -> ContactPlan {
    let fleet = WalkerFleet {
        satellite_count: 10 + seed % 3 * 3,
        plane_count: 3 + seed % 4,
        inclination_deg: f64::from(50 + seed * 17 % 50),
        ..WalkerFleet::DEFAULT
    };
    let start = "2030-01-01T00:00:00Z".parse().unwrap();
    let names = Default::default();
    let satellites = number_satellites(parse_elements(&fleet.format_tles(start).unwrap()).unwrap(), &names, start);
    let stations = parse_stations(&fleet.format_stations(), &names).unwrap();
    let predictor = Predictor::new(&satellites.unwrap(), &stations, start, Duration::from_millis(DURATION_MS)).unwrap();
    let crosslink_range_km = if seed.is_multiple_of(2) { 4500.0 } else { 0.0 };
    predictor.find_opportunities(&OpportunityOptions { crosslink_range_km, ..Default::default() }).unwrap()
}

fn create_problem(seed: u16) -> (ContactPlan, ContactPlan) {
    let opportunities = predict_opportunities(seed);
    let baseline = orbital_planner::create_baseline(&opportunities, &Default::default(), seed.into());
    (opportunities, baseline)
}

/// Shifts every contact as new elements do.
fn delay_contacts(plan: &ContactPlan) -> ContactPlan {
    let delay_contact =
        |contact: &Contact| Contact { start: contact.start.add_ms(2000), end: contact.end.add_ms(2000), ..*contact };
    ContactPlan::new(plan.get_contacts().iter().map(delay_contact))
}

/// Returns the share of the first day's uplinks in `new` that overlap none of `old`.
fn compute_moved_share(old: &ContactPlan, new: &ContactPlan) -> f64 {
    let first_day = new.filter_contacts(|contact| contact.sender.is_center() && contact.start.0 < 24 * HOUR_MS);
    first_day.subtract_overlapping(old).get_contacts().len() as f64 / first_day.get_contacts().len() as f64
}

/// Groups the contacts by their sender, and by whether they are crosslinks.
fn group_by_radio(plan: &ContactPlan) -> BTreeMap<(NodeId, bool), Vec<Contact>> {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for contact in plan.get_contacts() {
        let is_crosslink = contact.sender.is_satellite() && contact.receiver.is_satellite();
        groups.entry((contact.sender, is_crosslink)).or_default().push(*contact);
    }
    groups
}

fn contains_plan(plan: &ContactPlan, part: &ContactPlan) -> bool {
    part.get_contacts().iter().all(|contact| plan.get_contacts().binary_search(contact).is_ok())
}

fn has_busy_radio(plan: &ContactPlan) -> bool {
    let is_too_close = |pair: &[Contact]| pair[1].start < pair[0].end.add_ms(MINUTE_MS);
    group_by_radio(plan).values().any(|contacts| contacts.windows(2).any(is_too_close))
}

/// Floods `plan` without the last minute of each pass, and returns when the proof is at the center and at `target`.
fn compute_arrivals(plan: &ContactPlan, submit: MissionTime, target: NodeId) -> [Option<MissionTime>; 2] {
    let (satellites, centers): (Vec<_>, Vec<_>) =
        plan.collect_nodes().into_iter().partition(|node| node.is_satellite());
    let shorten_contact = |contact: &Contact| Contact { end: MissionTime(contact.end.0 - MINUTE_MS), ..*contact };
    let quorum = compute_quorum_size(satellites.len());
    let topology =
        Topology::new(&ContactPlan::new(plan.get_contacts().iter().map(shorten_contact)), satellites, centers, true);
    let root_final = topology.compute_quorum_time(CENTER, CENTER, submit, quorum, 1);
    [root_final, root_final.and_then(|time| topology.compute_arrival(CENTER, target, time))]
}
