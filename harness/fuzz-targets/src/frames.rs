//! CCSDS transfer frames. They have no error control field here, which would hide the parsers from the fuzzer.

use orbital_frames::{FrameLink, FrameParameters, LOCK_TIMEOUT_MS};
use orbital_protocol::{MissionTime, NodeId};

const FRAME_BYTES: usize = 32;
const NODES: [NodeId; 2] = [NodeId::FIRST_CENTER, NodeId(1)];

fn create_parameters() -> FrameParameters {
    let defaults = FrameParameters::default();
    FrameParameters {
        tm_frame_bytes: FRAME_BYTES,
        max_tc_frame_bytes: FRAME_BYTES,
        has_error_control: false,
        ..defaults
    }
}

fn create_links() -> [FrameLink; 2] {
    NODES.map(|node| FrameLink::new(node, create_parameters(), LOCK_TIMEOUT_MS).expect("the parameters are valid"))
}

pub(crate) fn check_frames(bytes: &[u8]) {
    for mut link in create_links() {
        bytes.chunks(FRAME_BYTES).take(64).for_each(|frame| drop(link.handle_frame(MissionTime::ZERO, frame)));
        drop(link.poll_frames(MissionTime::ZERO));
    }
}

/// Returns TC frames and TM frames, each with a packet that spans several.
pub(crate) fn create_seeds() -> [Vec<u8>; 2] {
    let [mut gateway, mut satellite] = create_links();
    let now = MissionTime::ZERO;
    drop(gateway.handle_frame(now, &create_parameters().create_tm_encoder(1).encode_idle_frame()));
    gateway.send_datagram(now, NODES[1], &[1; 70]);
    let uplink = gateway.poll_frames(now);
    uplink.iter().for_each(|frame| drop(satellite.handle_frame(now, frame)));
    satellite.send_datagram(now, NODES[0], &[2; 60]);
    [uplink.concat(), satellite.poll_frames(MissionTime(1000)).concat()]
}
