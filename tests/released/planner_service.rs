//! The planner service logs its notices and bookings while a center, the satellites and a client run release a96668e5.

use super::data::{CURRENT_BINARY, ReleasedData, get_released_binary};
use super::upgrade::{Fleet, TIMEOUT};
use orbital_cluster::wait_until;
use orbital_contact_plan::{ContactPlan, MissionTime, NodeId, Pass, PassBooking};
use std::collections::BTreeMap;
use std::process::Command;

const HOUR_MS: u64 = 3_600_000;
const CONFIG: &str = r#"version = 1
instance = "planner-1"
profile = "../clients/planner/profile.toml"
opportunities = "../../offered.ionrc"
"#;

fn write_passes(data: &ReleasedData, name: &str, slots: impl Iterator<Item = (u16, u16)>) {
    let plan = ContactPlan::from_bookings(slots.map(|(slot, center)| {
        let start = MissionTime::from_seconds(300 * u64::from(slot));
        let pass = Pass { start, end: start.add_ms(240_000), satellite: NodeId(1 + slot % 4), peer: NodeId(center) };
        PassBooking { pass, bytes_per_s: 2000 }
    }));
    std::fs::write(data.get_path(name), plan.format_ionrc()).unwrap();
}

/// Counts the passes of `center` in the hours 100 to 110, as the released client reads them.
fn count_passes(fleet: &Fleet, center: u16) -> usize {
    fleet.run_json("plan status --output current.ionrc");
    let passes = ContactPlan::parse(&fleet.data.read_text("current.ionrc")).unwrap().list_passes();
    passes.iter().filter(|pass| pass.peer.0 == center && (100..110).contains(&(pass.start.0 / HOUR_MS))).count()
}

fn has_stored_heartbeat(data: &ReleasedData, satellite: u16) -> bool {
    let directory = data.get_path(&format!("cluster/satellite-{satellite}/data"));
    Command::new("grep").args(["-rqs", "planner-1"]).arg(directory).status().unwrap().success()
}

#[test]
#[ignore = "needs ORBITAL_RELEASED_BINARY"]
fn apply_outage_beside_released_center_and_satellites() {
    let fleet = Fleet::new(get_released_binary());
    let data = &fleet.data;
    let planned_slots = (0..1_500).map(|slot| (slot, 1001 + slot / 4 % 2));
    let added_slots = [(1_200, 1002)];
    write_passes(data, "plan.ionrc", planned_slots.clone());
    write_passes(data, "offered.ionrc", planned_slots.chain(added_slots));
    fleet.run_client("cluster init --satellite-count 4 --center-count 2 --plan plan.ionrc --speed 240");
    // The two releases do not share a profile's state file.
    let mut copy = Command::new("cp");
    copy.current_dir(data.get_path("cluster/clients")).args(["-a", "planner", "released-planner"]);
    assert!(copy.status().unwrap().success());
    let mut nodes = BTreeMap::new();
    fleet.restart_nodes(&mut nodes, "", &get_released_binary());
    fleet.restart_nodes(&mut nodes, "1001", CURRENT_BINARY);
    std::fs::create_dir(data.get_path("cluster/planner-1")).unwrap();
    std::fs::write(data.get_path("cluster/planner-1/node.toml"), CONFIG).unwrap();
    fleet.restart_nodes(&mut nodes, "planner-1", CURRENT_BINARY);

    data.run_json("plan outage 1001 --from 360000 --duration 10h --as planner --timeout 120s");
    assert!(wait_until(TIMEOUT, || count_passes(&fleet, 1001) == 0));
    assert!(wait_until(TIMEOUT, || (1..=4).all(|satellite| has_stored_heartbeat(data, satellite))));
    for pattern in ["satellite", "1002"] {
        fleet.restart_nodes(&mut nodes, pattern, &get_released_binary());
    }
    fleet.execute_burns();

    // The service keeps the pass that the released client requests, also in an outage.
    write_passes(data, "added.ionrc", added_slots.into_iter());
    fleet.run_json("plan update --add added.ionrc --as released-planner --center 1002");
    assert_eq!(count_passes(&fleet, 1002), 61);
    data.run_json("plan outage 1002 --from 360000 --duration 10h --as planner --timeout 120s");
    assert!(wait_until(TIMEOUT, || count_passes(&fleet, 1002) == 1));
    let status = data.run_json("plan status --timeout 120s");
    assert_eq!(status["outages"].as_array().unwrap().len(), 2);
}
