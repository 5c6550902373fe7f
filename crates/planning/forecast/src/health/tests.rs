use super::*;
use orbital_fixtures::TestFleet;
use orbital_protocol::FleetSpec;
use rand::{RngExt, SeedableRng};

const CENTERS: [NodeId; 3] = [NodeId(1001), NodeId(1002), NodeId(1003)];

fn convert_hours(hours: u64) -> MissionTime {
    MissionTime::from_seconds(hours * 3600)
}

/// Each of 7 satellites has a pass every hour, over each center in turn.
fn create_plan() -> ContactPlan {
    let slots = (0..80).flat_map(|hour| (1..=7).map(move |satellite| (hour, satellite)));
    ContactPlan::new(slots.flat_map(|(hour, satellite): (u64, u64)| {
        let start = convert_hours(hour).add_ms(satellite * 420_000);
        let receiver = CENTERS[(hour + satellite) as usize % 3];
        let sender = NodeId(satellite as u16);
        let contact = Contact { start, end: start.add_ms(300_000), sender, receiver, bytes_per_s: 2000 };
        [contact, contact.reverse_direction()]
    }))
}

fn create_reports(hours: u64, mut is_missed: impl FnMut(&GroundPass) -> bool) -> LinkReports {
    let mut reports = LinkReports::new();
    for pass in create_plan().list_ground_passes(MissionTime::ZERO..=convert_hours(hours)) {
        let GroundPass { end, start, satellite, center } = pass;
        let report = reports.entry(center).or_default().get_or_insert_default();
        let result = if is_missed(&pass) { PassResult::Missed } else { PassResult::Heard };
        report.passes.push(PassObservation { satellite, start, end, result });
        if result == PassResult::Heard {
            report.last_heard_at.insert(satellite, start);
        }
    }
    reports
}

fn assess_reports(hours: u64, reports: &LinkReports) -> FleetHealth {
    let genesis = TestFleet::create_stand_in(&FleetSpec::new(7, 3).with_witness_votes()).genesis;
    FleetHealth::from_reports(convert_hours(hours), &genesis.registry, &create_plan(), reports)
}

/// `nodes` fail at hour 10.
fn assess_outage(hours: u64, nodes: &[u16]) -> FleetHealth {
    let has_failed_node = |pass: &GroundPass| nodes.contains(&pass.satellite.0) || nodes.contains(&pass.center.0);
    assess_reports(hours, &create_reports(hours, |pass| pass.start > convert_hours(10) && has_failed_node(pass)))
}

fn list_nodes(health: &FleetHealth, state: NodeState) -> Vec<u16> {
    health.list_nodes().filter(|(_, node)| node.state == state).map(|(id, _)| id.0).collect()
}

#[test]
fn report_satellites_silent_after_one_miss_and_down_after_two() {
    let quorum = |state, voting_count| QuorumHealth { state, size: 5, voting_count, unknown_count: 0 };
    assert_eq!(assess_outage(10, &[1, 2, 3]).quorum, quorum(QuorumState::Reachable, 7));
    let health = assess_outage(11, &[1, 2, 3]);
    assert_eq!(list_nodes(&health, NodeState::Silent), [1, 2, 3]);
    assert_eq!(health.quorum, quorum(QuorumState::AtRisk, 4));
    let health = assess_outage(12, &[1, 2, 3]);
    assert_eq!(list_nodes(&health, NodeState::Down), [1, 2, 3]);
    assert_eq!(health.quorum, quorum(QuorumState::Lost, 4));
}

#[test]
fn attribute_misses_to_failed_end_of_pass() {
    for failed_nodes in [&[1002][..], &[4, 5, 6, 7], &[2, 7, 1003]] {
        let health = assess_outage(16, failed_nodes);
        assert_eq!(list_nodes(&health, NodeState::Down), failed_nodes);
        assert!(health.list_nodes().all(|(id, node)| failed_nodes.contains(&id.0) || node.outage_probability == 0.0));
        let downlinks = health.find_next_downlinks(convert_hours(16), &create_plan());
        let offered_nodes = Vec::from_iter(downlinks.values().flat_map(|contact| [contact.sender, contact.receiver]));
        assert!(!offered_nodes.is_empty() && offered_nodes.iter().all(|node| !failed_nodes.contains(&node.0)));
        assert!(health.miss_probability < 0.06, "an outage is no chance miss: {}", health.miss_probability);
    }
    assert_eq!(assess_outage(16, &[1002]).stations[&CENTERS[1]].failed_pass_count, 14);
}

#[test]
fn report_node_responsive_once_it_is_heard_again() {
    let health = assess_reports(20, &create_reports(20, |pass| pass.start < convert_hours(19)));
    assert_eq!(list_nodes(&health, NodeState::Responsive).len(), 10);
}

#[test]
fn distinguish_unreachable_gateway_from_one_that_only_peers_reach() {
    let mut reports = create_reports(10, |_| false);
    reports.insert(CENTERS[0], None);
    let health = assess_reports(10, &reports);
    assert_eq!(list_nodes(&health, NodeState::Unreachable), [1001]);
    assert_eq!(list_nodes(&health, NodeState::Unknown), [3, 6]);
    reports.get_mut(&CENTERS[1]).unwrap().as_mut().unwrap().connected_gateways.push(CENTERS[0]);
    assert_eq!(list_nodes(&assess_reports(10, &reports), NodeState::Unknown), [3, 6, 1001]);
}

#[test]
fn report_unknown_without_reports_or_recent_passes() {
    let expected = QuorumHealth { state: QuorumState::Unknown, size: 5, voting_count: 0, unknown_count: 7 };
    assert_eq!(assess_reports(10, &CENTERS.map(|center| (center, None)).into()).quorum, expected);
    assert_eq!(assess_reports(110, &create_reports(110, |_| false)).quorum, expected);
}

#[test]
fn estimate_share_of_independent_misses_and_keep_quorum() {
    for seed in 0..10 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let health = assess_reports(70, &create_reports(70, |_| random.random_bool(0.3)));
        assert!((0.2..0.38).contains(&health.miss_probability), "seed {seed}: {}", health.miss_probability);
        assert_ne!(health.quorum.state, QuorumState::Lost, "seed {seed}");
    }
}

#[test]
fn report_recurring_misses_as_unreliable_but_not_ended_outage() {
    let is_missed = |pass: &GroundPass| match (pass.satellite.0, pass.start.0 / 3_600_000) {
        (2, hour) => hour % 3 != 2,
        (5, hour) => (5..25).contains(&hour) || hour == 1,
        _ => false,
    };
    let health = assess_reports(30, &create_reports(30, is_missed));
    assert_eq!(list_nodes(&health, NodeState::Responsive).len(), 10);
    assert_eq!(health.unreliable_satellites, [NodeId(2)]);
}

#[test]
fn blame_satellites_for_consecutive_misses_once_station_hears_another() {
    let assess_passes = |satellites: &[u16], heard_indexes: &[u64]| {
        let mut report = LinkReport::default();
        for (index, satellite) in (0..).zip(satellites.iter().copied().map(NodeId)) {
            let start = convert_hours(index);
            let result = if heard_indexes.contains(&index) { PassResult::Heard } else { PassResult::Missed };
            report.passes.push(PassObservation { satellite, start, end: start.add_ms(1000), result });
            report.last_heard_at.extend((result == PassResult::Heard).then_some((satellite, start)));
        }
        list_nodes(&assess_reports(12, &[(CENTERS[0], Some(report))].into()), NodeState::Down)
    };
    assert_eq!(assess_passes(&[3, 1, 1, 1], &[0]), [1], "one dead satellite makes no station down");
    assert_eq!(assess_passes(&[3, 1, 2, 2, 1, 3], &[0, 5]), [1, 2]);
    assert!(assess_passes(&[3, 1, 2, 3, 2, 1, 3, 3], &[0, 7]).is_empty(), "satellite 3 shows the station's outage");
}

#[test]
fn offer_next_planned_passes_after_one_missed_pass() {
    let now = convert_hours(11);
    let health = assess_outage(11, &[7]);
    assert_eq!(list_nodes(&health, NodeState::Silent), [7]);
    let expected = assess_outage(11, &[]).find_next_downlinks(now, &create_plan());
    assert_eq!(health.find_next_downlinks(now, &create_plan()), expected);
}

#[test]
fn blame_no_station_for_passes_of_satellite_that_was_down_before() {
    // Satellite 1 fails at hour 10. From hour 20 on, only it and satellite 2, which has failed too, have passes, at one station.
    let mut reports = create_reports(20, |pass| pass.start > convert_hours(10) && pass.satellite == NodeId(1));
    for slot in 0..12 {
        let start = convert_hours(21).add_ms(slot * 600_000);
        let satellite = NodeId(1 + slot as u16 % 2);
        let observation = PassObservation { satellite, start, end: start.add_ms(300_000), result: PassResult::Missed };
        reports.get_mut(&CENTERS[0]).unwrap().as_mut().unwrap().passes.push(observation);
    }
    let genesis = TestFleet::create_stand_in(&FleetSpec::new(7, 3)).genesis;
    let health = FleetHealth::from_reports(convert_hours(24), &genesis.registry, &ContactPlan::default(), &reports);
    assert_eq!(list_nodes(&health, NodeState::Down), [1, 2]);
}

#[test]
fn report_no_station_as_unreachable_if_no_gateway_answers() {
    let health = assess_reports(10, &CENTERS.map(|center| (center, None)).into());
    assert!(health.list_nodes().all(|(_, node)| node.state == NodeState::Unknown));
    assert_eq!(health.quorum.state, QuorumState::Unknown);
}

#[test]
fn report_silent_site_of_a_responsive_center() {
    use orbital_contact_plan::{Site, Sites};
    let create_site = |name: &str| Site { center: CENTERS[0], name: name.to_owned(), antenna_count: 2 };
    let get_site_index = |start: MissionTime| (start.0 / 3_600_000 % 2) as u16;
    let passes = create_plan().list_passes().into_iter().filter(|pass| pass.peer == CENTERS[0]);
    let sites =
        Sites::new(["north", "south"].map(create_site).into(), passes.map(|pass| (pass, get_site_index(pass.start))));
    let is_missed = |pass: &GroundPass| {
        pass.center == CENTERS[0] && get_site_index(pass.start) == 0 && pass.start > convert_hours(10)
    };
    let health = assess_reports(20, &create_reports(20, is_missed));
    assert_eq!(health.get_node(CENTERS[0]).state, NodeState::Responsive);
    let states = Vec::from_iter(health.assess_sites(convert_hours(20), &sites).iter().map(|site| site.state));
    assert_eq!(states, [NodeState::Down, NodeState::Responsive]);
}
