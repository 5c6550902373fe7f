//! Peers and records of another format version.

use crate::fleet::*;
use orbital_protocol::gateway::{LinkLayer, VersionMismatch};
use orbital_protocol::*;
use orbital_relay::{RecordName, RecordValue};

const TARGET: NodeId = NodeId(3);

#[test]
fn report_link_version_of_consecutive_frames_until_a_valid_one_arrives() {
    let mut fleet = VirtualFleet::start();
    let mismatch = VersionMismatch { peer: TARGET, layer: LinkLayer::Frame, version: 1, expected_version: 2 };
    for (version, expected) in [(3, None), (1, None), (1, None), (1, Some(mismatch))] {
        let gateway = fleet.get_gateway(CENTERS[0]);
        gateway.handle_datagram(MissionTime::ZERO, TARGET, &[version; 40]);
        assert_eq!(gateway.get_status(MissionTime::ZERO).warnings.version_mismatches, expected.as_slice());
    }
    fleet.run_for(HOUR_MS);
    assert_eq!(fleet.get_gateway(CENTERS[0]).get_status(MissionTime(HOUR_MS)).warnings.version_mismatches, []);
}

#[test]
fn rejoin_and_run_a_burn_with_votes_of_a_later_version() {
    let mut fleet = VirtualFleet::start();
    fleet.run_for(HOUR_MS);
    fleet.disks.get_mut(&TARGET).unwrap().insert(RecordName::Votes, RecordValue::from_bytes(vec![99]));
    fleet.start_node(TARGET);
    fleet.run_until(24, |fleet| fleet.ground.head.state.get_incarnation(TARGET) == 1);
    fleet.run_for(HOUR_MS);
    let burn = fleet.submit_burn(TARGET);
    fleet.run_until(24, |fleet| fleet.count_executions(burn) == 1);
}
