use orbital_contact_plan::{ContactPlan, NodeId, NodeNames};
use orbital_orbits::*;
use std::time::Duration;

/// Invented sun-synchronous, Molniya, medium, inclined geosynchronous and transfer orbits.
const ORBITS: &str = include_str!("data/orbits.tle");
const EPOCH: &str = "2027-03-01T00:00:00Z";

fn create_predictor(element_sets: Vec<ElementSet>, start: &str, duration_s: u64) -> Predictor {
    let names = NodeNames::default();
    let start = start.parse().unwrap();
    let stations = parse_stations(include_str!("data/stations.csv"), &names).unwrap();
    let satellites = number_satellites(element_sets, &names, start).unwrap();
    Predictor::new(&satellites, &stations, start, Duration::from_secs(duration_s)).unwrap()
}

fn create_low_orbit() -> ElementSet {
    parse_elements(ORBITS).unwrap().remove(0)
}

/// `skyfield.csv` has the crossings of the elevation that Skyfield 1.55 computes, sampled every 30 s and bisected.
#[test]
fn agree_with_skyfield_before_and_after_the_epoch() {
    let predictor = create_predictor(parse_elements(ORBITS).unwrap(), "2027-02-28T00:00:00Z", 172_800);
    let GroundPasses { passes, cut_passes } = predictor.find_ground_passes().unwrap();
    assert_eq!((passes.len(), cut_passes.len()), (81, 2));
    let plans = [
        predictor.convert_passes(&[passes, cut_passes].concat(), 1),
        ContactPlan::parse(include_str!("data/skyfield.csv")).unwrap(),
    ];
    let [actual, expected] = plans.map(|plan| {
        let mut contacts = plan.get_contacts().to_vec();
        contacts.sort_by_key(|contact| (contact.sender, contact.receiver));
        contacts
    });
    assert_eq!(actual.len(), expected.len());
    for (actual, expected) in actual.iter().zip(expected) {
        let error_ms = actual.start.0.abs_diff(expected.start.0).max(actual.end.0.abs_diff(expected.end.0));
        assert!(error_ms <= 1000, "{actual:?}, expected {expected:?}");
    }
}

#[test]
fn cut_ground_passes_to_central_slots() {
    let predictor = create_predictor(vec![create_low_orbit()], EPOCH, 86_400);
    let plan = predictor.find_opportunities(&OpportunityOptions::default()).unwrap();
    let passes = predictor.find_ground_passes().unwrap().passes;
    assert!(passes.len() > 10);
    for pass in passes {
        let middle_ms = u64::from(pass.start_s + pass.end_s) * 500;
        let slot = plan
            .get_contacts()
            .iter()
            .find(|slot| slot.sender == pass.peer && slot.start.0.midpoint(slot.end.0).abs_diff(middle_ms) <= 500);
        let expected_ms =
            Some(u64::from(pass.get_duration_s().min(480)) * 1000).filter(|&duration_ms| duration_ms >= 360_000);
        assert_eq!(slot.map(|slot| slot.end.get_ms_since(slot.start)), expected_ms, "{pass:?}");
    }
}

/// At a radius of 6,880 km, the chord of 20° is 2,390 km long. That of 36° has 4,250 km and a clearance of 165 km, and
/// that of 42° a clearance of 45 km.
#[test]
fn limit_crosslinks_by_range_and_clearance() {
    for (separation_deg, range_km, expected_count) in
        [(0.0, 1.0, 10), (20.0, 2450.0, 10), (20.0, 2330.0, 0), (20.0, 0.0, 0), (36.0, 9000.0, 10), (42.0, 9000.0, 0)]
    {
        let leader = create_low_orbit();
        let follower = ElementSet {
            name: None,
            designator: None,
            mean_anomaly_deg: leader.mean_anomaly_deg - separation_deg,
            ..leader
        };
        let options = OpportunityOptions { crosslink_range_km: range_km, ..OpportunityOptions::default() };
        let plan = create_predictor(vec![leader, follower], EPOCH, 5400).find_opportunities(&options).unwrap();
        let slots = plan.get_contacts().iter().filter(|slot| (slot.sender, slot.receiver) == (NodeId(2), NodeId(1)));
        let expected = (0..expected_count).map(|index| (index * 540_000, index * 540_000 + 480_000));
        assert!(slots.map(|slot| (slot.start.0, slot.end.0)).eq(expected), "{separation_deg}° at {range_km} km");
    }
}

#[test]
fn end_passes_at_decay() {
    let elements = ElementSet { revolutions_per_day: 16.3, drag_term: 0.005, ..create_low_orbit() };
    let predictor = create_predictor(vec![elements.clone()], EPOCH, 30 * 86_400);
    let [(NodeId(1), std::ops::Range { start: decay_s, .. })] = Vec::from_iter(predictor.list_gaps())[..] else {
        panic!("expected one decay")
    };
    assert!(predictor.find_ground_passes().unwrap().passes.last().unwrap().end_s <= decay_s);
    for day in 3..=30 {
        let predictor = create_predictor(vec![elements.clone()], &format!("2027-03-{day:02}T00:00:00Z"), 86_400);
        assert!(decay_s < 2 * 86_400, "{decay_s}");
        assert_eq!(predictor.find_ground_passes().unwrap().passes, [], "day {day}");
    }
}

/// SGP4 squares its drag polynomial, so the radius passes through plausible values again long after the decay.
#[test]
fn report_decay_that_precedes_the_start() {
    let epoch: jiff::Timestamp = EPOCH.parse().unwrap();
    for (revolutions_per_day, drag_term) in [(16.3, 0.005), (16.2, 0.002), (16.0, 0.01)] {
        let elements = ElementSet { revolutions_per_day, drag_term, ..create_low_orbit() };
        let is_decayed = |hour: &i64| {
            let start = epoch + jiff::SignedDuration::from_hours(*hour);
            create_predictor(vec![elements.clone()], &start.to_string(), 600).list_gaps().any(|gap| gap.1.start == 0)
        };
        let decay_hour = (0..720).find(is_decayed).unwrap();
        let orbiting_hours = Vec::from_iter((decay_hour + 2..720).filter(|hour| !is_decayed(hour)));
        assert!(orbiting_hours.is_empty(), "decay at hour {decay_hour}, but in orbit at {orbiting_hours:?}");
    }
}

#[test]
#[ignore = "needs ORBITAL_TEST_DATA"]
fn predict_passes_of_published_fleet() {
    let directory = std::path::PathBuf::from(std::env::var_os("ORBITAL_TEST_DATA").unwrap());
    let element_sets =
        parse_elements(&std::fs::read_to_string(directory.join("tle/planet-2018-12.tle")).unwrap()).unwrap();
    assert_eq!(element_sets.len(), 205);
    let predictor = create_predictor(element_sets, "2018-12-15T00:00:00Z", 86_400);
    assert_eq!(predictor.find_ground_passes().unwrap().passes.len(), 4061, "the count of Skyfield 1.55");
}

/// The second set is 150 s behind the first, and each epoch is tried so that some fall within a pass.
#[test]
fn use_each_element_set_from_its_epoch() {
    let first = create_low_orbit();
    let list_passes = |sets: &[&ElementSet]| {
        let sets = sets.iter().copied().cloned().collect();
        create_predictor(sets, EPOCH, 86_400).find_ground_passes().unwrap().passes
    };
    let first_passes = list_passes(&[&first]);
    let mut spanning_count = 0;
    for switch_s in (30_000..36_000).step_by(250) {
        let revolution_count = first.revolutions_per_day * f64::from(switch_s - 150) / 86_400.0;
        let second = ElementSet {
            epoch: EPOCH.parse::<jiff::Timestamp>().unwrap() + Duration::from_secs(switch_s.into()),
            mean_anomaly_deg: (first.mean_anomaly_deg + 360.0 * revolution_count) % 360.0,
            ..first.clone()
        };
        let is_visible = |passes: &[Pass], peer, time_s| {
            passes.iter().any(|pass| pass.peer == peer && (pass.start_s..pass.end_s).contains(&time_s))
        };
        let [passes, second_passes] = [list_passes(&[&second, &first]), list_passes(&[&second])];
        assert_ne!(first_passes.last(), second_passes.last());
        for peer in [1001, 1002, 1003].map(NodeId) {
            let is_expected =
                |time_s| is_visible(if time_s < switch_s { &first_passes } else { &second_passes }, peer, time_s);
            for time_s in (1..86_400).step_by(20) {
                assert!(
                    (time_s - 1..=time_s + 1).any(|near_s| is_expected(near_s) == is_visible(&passes, peer, time_s))
                );
            }
            if is_expected(switch_s - 1) && is_expected(switch_s) {
                assert!(
                    passes.iter().any(|pass| pass.peer == peer && pass.start_s < switch_s && switch_s < pass.end_s)
                );
                spanning_count += 1;
            }
        }
    }
    assert!(spanning_count > 0);
}

#[test]
fn measure_element_age_from_the_set_in_use() {
    let first = create_low_orbit();
    let add_days = |day_count: u64| first.epoch + Duration::from_secs(day_count * 86_400);
    let sets = [0, 10, 13].map(|day_count| ElementSet { epoch: add_days(day_count), ..first.clone() });
    let orbit = number_satellites(sets.to_vec(), &NodeNames::default(), add_days(9)).unwrap().remove(0).orbit;
    assert_eq!([9, 12, 99].map(|day_count| orbit.get_epoch(add_days(day_count))), [0, 10, 13].map(add_days));
    assert_eq!(
        orbit.find_max_element_age(add_days(9)..add_days(20)),
        Some((Duration::from_secs(864_000), first.epoch))
    );
}

#[test]
fn predict_the_passes_of_each_site_of_a_center() {
    let names = NodeNames::default();
    let start = EPOCH.parse().unwrap();
    let satellites = number_satellites(vec![create_low_orbit()], &names, start).unwrap();
    let predict_opportunities = |rows: &str| {
        let text = format!("center,name,lat,lon,alt_m,min_elevation,antenna_count\n{rows}");
        let stations = parse_stations(&text, &names).unwrap();
        let predictor = Predictor::new(&satellites, &stations, start, Duration::from_secs(86_400)).unwrap();
        predictor.find_opportunities(&OpportunityOptions::DEFAULT).unwrap()
    };
    let rows = [("1001,Svalbard,78.2,15.4,0,5,2\n", "Svalbard", 2), ("1001,Troll,-72,2.5,0,5,\n", "Troll", 1)];
    let plan = predict_opportunities(&[rows[0].0, rows[1].0].concat());
    for (row, name, antenna_count) in rows {
        let expected_site = orbital_contact_plan::Site { center: NodeId(1001), name: name.to_owned(), antenna_count };
        let site_plan =
            plan.filter_contacts(|contact| plan.get_sites().find_site(&contact.into()) == Some(&expected_site));
        assert!(!site_plan.get_contacts().is_empty());
        assert_eq!(site_plan, predict_opportunities(row));
    }
}
