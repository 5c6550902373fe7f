//! The emulated stations.

use orbital_config::{StationsConfig, write_text};
use orbital_contact_plan::{ContactPlan, ScheduleId, ScheduleRequest, StationPass, UtcScale};
use orbital_emulator::Stations;
use orbital_fixtures::TestFleet;
use orbital_protocol::{FleetSpec, MissionTime, NodeId};

const OFFERED: &str = "start_s,end_s,satellite,center,site,antenna_count
1000,1480,1,1001,north,2
1100,1580,2,1001,north,2
1200,1680,3,1001,north,2
1300,1780,4,1001,south,1
";

#[test]
fn refuse_only_the_pass_that_exceeds_the_antennas_of_its_site() {
    let directory = tempfile::tempdir().unwrap();
    let [genesis_path, booked, offered] = ["genesis.json", "booked", "offered"].map(|name| directory.path().join(name));
    let genesis = TestFleet::create_standard(&FleetSpec::new(4, 1)).genesis;
    write_text(&genesis_path, &genesis.to_json()).unwrap();
    write_text(&booked, "a contact +0 +480 1 1001 2000").unwrap();
    write_text(&offered, OFFERED).unwrap();
    let config = StationsConfig { offered: Some(offered), ..StationsConfig::new(genesis_path, "token".into(), booked) };
    let utc = UtcScale::from_genesis(&genesis);
    let bookings = ContactPlan::parse(OFFERED).unwrap().list_bookings();
    let passes = bookings.into_iter().map(|booking| StationPass::from_booking(booking, utc)).collect();
    let request = ScheduleRequest { term: 1, from_utc: utc.format_time(MissionTime(900_000)), passes };
    let mut stations = Stations::open(&config, directory.path()).unwrap();
    let response = stations.handle_request(MissionTime::ZERO, ScheduleId::Station(NodeId(1001)), &request).unwrap();
    assert_eq!(Vec::from_iter(response.refused.iter().map(|refusal| refusal.pass.satellite)), [NodeId(3)]);
}
