use orbital_contact_plan::{ContactPlan, MissionTime, NodeId, Topology};
use std::path::Path;

fn create_topology(text: &str, has_wan: bool) -> Topology {
    Topology::new(&ContactPlan::parse(text).unwrap(), (1..=3).map(NodeId), (1001..=1002).map(NodeId), has_wan)
}

#[test]
fn forward_only_in_direction_and_time_order() {
    let topology = create_topology("a contact +10 +20 1 2 1\na contact +0 +10 2 3 1\na contact +30 +40 3 2 1", false);
    let arrivals = topology.compute_arrivals(NodeId(1), MissionTime(0));
    assert_eq!(Vec::from_iter(arrivals), [(NodeId(1), MissionTime(0)), (NodeId(2), MissionTime(10_000))]);
    assert_eq!(topology.compute_arrival(NodeId(1), NodeId(2), MissionTime(15_000)), Some(MissionTime(15_000)));
    assert_eq!(topology.compute_arrival(NodeId(1), NodeId(2), MissionTime(20_000)), None);
    assert_eq!(topology.compute_reach_time(NodeId(1), MissionTime(0), 2), Some(MissionTime(10_000)));
}

#[test]
fn cross_wan_only_if_present() {
    for (has_wan, expected) in [(true, Some(MissionTime(10_000))), (false, None)] {
        let topology = create_topology("a contact +10 +20 1002 1 1", has_wan);
        assert_eq!(topology.compute_arrival(NodeId(1001), NodeId(1), MissionTime(0)), expected);
    }
}

/// The expected values are the output of `tools/contact_floor.py`, an independent implementation.
#[test]
fn match_floor_of_reference_implementation() {
    for (scenario, has_wan, expected_s) in
        [("reference", true, [17752, 22933, 23452]), ("no-wan", false, [56321, 72963, 75710])]
    {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../scenarios").join(scenario);
        let plan = ContactPlan::parse(&std::fs::read_to_string(directory.join("actual.ionrc")).unwrap()).unwrap();
        let topology = Topology::new(&plan, (1..=31).map(NodeId), (1001..=1006).map(NodeId), has_wan);
        let commands = std::fs::read_to_string(directory.join("commands.csv")).unwrap();
        let mut waits_s: Vec<u64> = (commands.lines().skip(1))
            .map(|row| {
                let fields: Vec<&str> = row.split(',').collect();
                let start = MissionTime(fields[0].parse::<u64>().unwrap() * 1000);
                let center = NodeId(fields[1].parse().unwrap());
                let end = topology.compute_quorum_time(center, center, start, 21, 2).unwrap();
                let min_end = topology.compute_min_quorum_time(start, 21, 2);
                assert!((start.add_ms(3_600_000)..=end).contains(&min_end), "{scenario}: bound {min_end} from {start}");
                (end.0 - start.0) / 1000
            })
            .collect();
        waits_s.sort_unstable();
        let percentiles_s = [50, 99, 100].map(|percent| waits_s[(waits_s.len() * percent).div_ceil(100) - 1]);
        assert_eq!(percentiles_s, expected_s, "{scenario}");
    }
}
