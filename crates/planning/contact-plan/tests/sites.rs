//! Centers with several sites and antennas.

use orbital_contact_plan::{Antennas, ContactPlan, MissionTime, NodeId, Pass, PlanContext};

const OPPORTUNITIES: &str = "start_s,end_s,satellite,center,site,antenna_count
0,480,1,1001,North Cape,2
100,580,2,1001,North Cape,2
200,680,3,1001,North Cape,2
530,1010,4,1001,North Cape,2
540,1020,5,1001,North Cape,2
300,780,3,1001,South,1
300,780,6,1001,South,1
0,480,7,1002,,
";

fn create_pass(start_s: u64, satellite: u16, peer: u16) -> Pass {
    let [start, end] = [start_s, start_s + 480].map(MissionTime::from_seconds);
    Pass { start, end, satellite: NodeId(satellite), peer: NodeId(peer) }
}

fn list_site_names(plan: &ContactPlan) -> Vec<Option<(String, u8)>> {
    let sites = plan.list_passes().into_iter().map(|pass| plan.get_sites().find_site(&pass));
    sites.map(|site| site.map(|site| (site.name.clone(), site.antenna_count))).collect()
}

#[test]
fn keep_sites_in_both_text_formats_and_in_derived_plans() {
    let plan = ContactPlan::parse(OPPORTUNITIES).unwrap();
    let expected = list_site_names(&plan);
    assert_eq!(expected[..2], [Some(("North Cape".to_owned(), 2)), None]);
    let mut pass_list = Vec::new();
    plan.write_pass_list(&PlanContext::default(), &mut pass_list).unwrap();
    for text in [plan.format_ionrc(), String::from_utf8(pass_list).unwrap()] {
        assert_eq!(list_site_names(&ContactPlan::parse(&text).unwrap()), expected, "{text}");
    }
    let [early, late] = [true, false].map(|is_early| {
        let part = plan.filter_contacts(|contact| (contact.start.0 < 250_000) == is_early);
        ContactPlan::parse(&part.format_ionrc()).unwrap()
    });
    assert_eq!(list_site_names(&late.merge_plan(&early)), expected);
    assert_eq!(plan.compute_digest(), ContactPlan::new(plan.get_contacts().to_vec()).compute_digest());
}

#[test]
fn limit_passes_to_the_antennas_of_their_site() {
    let antennas = Antennas::new(&ContactPlan::parse(OPPORTUNITIES).unwrap(), &ContactPlan::default());
    let booked = [create_pass(0, 1, 1001), create_pass(100, 2, 1001)];
    let find_conflict = |pass, booked: &[Pass]| antennas.find_conflict(&pass, booked.to_vec(), 60_000);
    assert_eq!(find_conflict(booked[1], &booked[..1]), None);
    let site = antennas.get_site(find_conflict(create_pass(200, 3, 1001), &booked).unwrap());
    assert_eq!(site.unwrap().name, "North Cape");
    assert_eq!(find_conflict(create_pass(300, 3, 1001), &booked), None, "the other site is free");
    assert_eq!(find_conflict(create_pass(290, 3, 1001), &booked), None, "the closest prediction is at the other site");
    assert!(find_conflict(create_pass(530, 4, 1001), &booked).is_some(), "the first antenna still slews");
    assert_eq!(find_conflict(create_pass(540, 5, 1001), &booked), None);
    let radio = find_conflict(create_pass(200, 3, 1001), &[create_pass(300, 3, 1001)]).unwrap();
    assert_eq!(radio.node, NodeId(3));
    // The two passes follow each other on one antenna.
    assert_eq!(find_conflict(booked[1], &[booked[0], create_pass(540, 5, 1001)]), None);
}

#[test]
fn infer_antennas_from_overlapping_passes() {
    let text = "start_s,end_s,satellite,center\n0,480,1,1001\n9,489,2,1001\n99,579,3,1001\n0,480,4,1002\n480,960,5,1002\n\
        500,900,5,1002";
    let antennas = Antennas::new(&ContactPlan::default(), &ContactPlan::parse(text).unwrap());
    let get_capacities =
        |center| antennas.get_radios(&create_pass(0, 9, center)).map(|radio| antennas.get_capacity(radio));
    assert_eq!([1001, 1002, 1003].map(get_capacities), [[1, 3], [1, 1], [1, 1]]);
}

#[test]
fn name_the_cause_of_an_invalid_site() {
    for (text, expected) in [
        ("# orbital-site 1001 2\n", "line 1: expected `# orbital-site CENTER ANTENNA_COUNT NAME`"),
        ("# orbital-site 7 2 North\n", "node 7, which is not a center"),
        ("# orbital-site 1001 0 North\n", "antenna_count `0` is not 1 to 255"),
        ("# orbital-site 1001 1 North\n# orbital-site 1001 2 North\n", "has both antenna_count 1 and 2"),
    ] {
        let message = ContactPlan::parse(&format!("{text}a contact +0 +9 1 1001 2000")).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
