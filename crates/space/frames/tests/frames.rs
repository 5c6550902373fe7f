//! Layouts, extraction under loss, and two ends of a link. `tests/end_to_end/frames.rs` of the binary compares with Yamcs.

use orbital_frames::tc::{SegmentAssembler, TcFrame};
use orbital_frames::tm::{Extracted, PacketExtractor, TmEncoder, TmFormat, TmFrame};
use orbital_frames::{FrameError, FrameLink, FrameParameters, LOCK_TIMEOUT_MS};
use orbital_protocol::{MissionTime, NodeId, create_telecommand_packet};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SATELLITE: NodeId = NodeId(7);
const CENTER: NodeId = NodeId(1001);

fn create_bytes(random: &mut ChaCha8Rng, max_size: usize) -> Vec<u8> {
    (0..random.random_range(1..=max_size)).map(|_| random.random()).collect()
}

fn create_link(node: NodeId, parameters: &FrameParameters) -> FrameLink {
    FrameLink::new(node, parameters.clone(), LOCK_TIMEOUT_MS).unwrap()
}

/// Returns the gateway's end and the satellite's, each with a carrier.
fn connect_links(parameters: &FrameParameters) -> [FrameLink; 2] {
    let [mut gateway, mut satellite] = [CENTER, SATELLITE].map(|node| create_link(node, parameters));
    let mission = FrameParameters { virtual_channel: 0, ..parameters.clone() };
    let idle_frame = mission.create_tm_encoder(parameters.find_spacecraft_id(SATELLITE).unwrap()).encode_idle_frame();
    assert_eq!(gateway.handle_frame(MissionTime::ZERO, &idle_frame), Ok(Vec::new()));
    assert_eq!(transfer_frames(MissionTime::ZERO, &mut gateway, &mut satellite), []);
    [gateway, satellite]
}

fn transfer_frames(now: MissionTime, sender: &mut FrameLink, receiver: &mut FrameLink) -> Vec<(NodeId, Vec<u8>)> {
    sender.poll_frames(now).iter().flat_map(|frame| receiver.handle_frame(now, frame).unwrap()).collect()
}

#[test]
fn skip_secondary_header_and_operational_control_field() {
    let format = TmFormat { frame_bytes: 21, has_error_control: false };
    let bytes = hex::decode(concat!("2a57", "0009", "9800", "02aabb", "0020c00000016d60", "01020304")).unwrap();
    let frame = TmFrame::parse_frame(&bytes, format).unwrap();
    assert_eq!((frame.spacecraft_id, frame.virtual_channel), (0x2a5, 3));
    assert_eq!(PacketExtractor::default().handle_frame(&frame), Ok(vec![Extracted::Packet(bytes[9..17].to_vec())]));
}

#[test]
fn name_the_cause_of_each_invalid_frame() {
    let format = TmFormat { frame_bytes: 32, has_error_control: false };
    let valid = TmEncoder::new(format, 1, 0, false).encode_idle_frame();
    let extract_packets = |index: usize, value: u8| {
        let mut bytes = valid.clone();
        bytes[index] = value;
        PacketExtractor::default().handle_frame(&TmFrame::parse_frame(&bytes, format)?)
    };
    assert_eq!(extract_packets(0, 0x40), Err(FrameError::UnsupportedVersion(1)));
    assert_eq!(extract_packets(4, 0x5f), Err(FrameError::NotPackets));
    assert_eq!(extract_packets(4, 0x18), Err(FrameError::InvalidPointer { pointer: 254, data_size: 26 }));
    assert_eq!(TmFrame::parse_frame(&valid[1..], format), Err(FrameError::WrongSize { size: 31, expected_size: 32 }));

    let frame = FrameParameters::default().get_tc_channel(7).encode_frames(&[1; 9]).remove(0);
    assert_eq!(TcFrame::parse_frame(&frame[..16], true), Err(FrameError::WrongSize { size: 16, expected_size: 17 }));
    assert!(TcFrame::parse_frame(&[&frame[..], &[0x55; 4]].concat(), true).is_ok());
    for bit in 0..frame.len() * 8 {
        let mut corrupted = frame.clone();
        corrupted[bit / 8] ^= 1 << (bit % 8);
        assert!(TcFrame::parse_frame(&corrupted, true).is_err(), "bit {bit}");
    }
}

#[test]
fn extract_exactly_the_packets_whose_frames_all_arrive() {
    for seed in 0..300 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let format = TmFormat { frame_bytes: random.random_range(32..200), has_error_control: random.random() };
        let mut encoder = TmEncoder::new(format, 1, 2, random.random());
        // Each packet has the range of its frames.
        let (mut frames, mut packets) = (Vec::new(), Vec::new());
        for _ in 0..100 {
            let packet = create_telecommand_packet(5, &create_bytes(&mut random, 300)).unwrap();
            let first_index = frames.len();
            frames.extend(encoder.push_packet(&packet));
            packets.push((first_index..frames.len() + usize::from(encoder.has_partial_frame()), packet));
            if random.random_bool(0.2) {
                frames.extend(encoder.flush_frame());
            }
        }
        frames.extend(encoder.flush_frame());
        let loss = [0.0, 0.1][seed as usize % 2];
        let is_received = Vec::from_iter(frames.iter().map(|_| !random.random_bool(loss)));
        let mut extractor = PacketExtractor::default();
        let received = frames.iter().zip(&is_received).filter(|(_, is_received)| **is_received);
        let mut results = Vec::from_iter(
            received
                .flat_map(|(bytes, _)| extractor.handle_frame(&TmFrame::parse_frame(bytes, format).unwrap()).unwrap()),
        );
        results.retain(|result| loss == 0.0 || matches!(result, Extracted::Packet(_)));
        packets.retain(|(range, _)| !is_received[range.clone()].contains(&false));
        let expected = Vec::from_iter(packets.into_iter().map(|(_, packet)| Extracted::Packet(packet)));
        assert_eq!(results, expected, "seed {seed}");
    }
}

#[test]
fn join_no_packet_across_a_gap_of_256_frames() {
    let format = TmFormat { frame_bytes: 32, has_error_control: true };
    let mut encoder = TmEncoder::new(format, 1, 0, false);
    let packet = create_telecommand_packet(5, &[3; 25]).unwrap();
    let frames = Vec::from_iter((0..300).flat_map(|_| encoder.push_packet(&packet)));
    let mut extractor = PacketExtractor::default();
    let mut handle_frame =
        |index: usize| extractor.handle_frame(&TmFrame::parse_frame(&frames[index], format).unwrap()).unwrap();
    assert_eq!(handle_frame(0), []);
    assert!(matches!(handle_frame(257)[..], [Extracted::Fragment(_)]));
}

#[test]
fn drop_segments_without_their_start_and_bound_the_others() {
    let channel = FrameParameters { max_tc_frame_bytes: 108, ..Default::default() }.get_tc_channel(7);
    let assemble_frames = |frames: &[Vec<u8>]| {
        let mut assembler = SegmentAssembler::default();
        let frames = frames.iter().map(|bytes| TcFrame::parse_frame(bytes, true).unwrap());
        Vec::from_iter(frames.filter_map(|frame| assembler.handle_frame(&frame, 0)))
    };
    let frames = channel.encode_frames(&[1; 250]);
    assert_eq!(Vec::from_iter(frames.iter().map(|frame| frame[5])), [0x40, 0x00, 0x80]);
    assert_eq!(assemble_frames(&[&frames[1..], &frames[..2], &frames[..]].concat()), [vec![1; 250]]);
    assert!(assemble_frames(&channel.encode_frames(&[1; 5000])).is_empty());
}

#[test]
fn carry_datagrams_both_ways_within_the_configured_rates() {
    for seed in 0..40 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let parameters = FrameParameters {
            max_tc_frame_bytes: random.random_range(32..=1024),
            tm_frame_bytes: random.random_range(32..=2048),
            has_error_control: random.random(),
            has_operational_control: random.random(),
            map_id: random.random_range(0..64),
            spacecraft_ids: vec![(SATELLITE, random.random_range(0..1024))],
            ..Default::default()
        };
        for (sender_index, sender_id, receiver_id) in [(0, CENTER, SATELLITE), (1, SATELLITE, CENTER)] {
            let mut links = connect_links(&parameters);
            let [sender, receiver] = links.get_disjoint_mut([sender_index, 1 - sender_index]).unwrap();
            let datagrams = Vec::from_iter((0..20).map(|_| (sender_id, create_bytes(&mut random, 1024))));
            datagrams.iter().for_each(|(_, datagram)| sender.send_datagram(MissionTime::ZERO, receiver_id, datagram));
            assert_eq!(transfer_frames(MissionTime(4000), sender, receiver), datagrams, "seed {seed}");

            let (_, bytes_per_s) = sender.list_carriers().next().unwrap();
            (0..100).for_each(|_| sender.send_datagram(MissionTime(4000), receiver_id, &[0; 1024]));
            let frame_bytes = sender.poll_frames(MissionTime(4000)).concat().len() as f64;
            let utilization = frame_bytes / (102_400.0 / f64::from(bytes_per_s)) / 2000.0;
            assert!((0.97..=1.001).contains(&utilization), "seed {seed}: {utilization}");
        }
    }
}

#[test]
fn keep_carriers_while_frames_arrive_and_drop_them_after_the_timeout() {
    let parameters = FrameParameters::default();
    let [mut gateway, mut satellite] = connect_links(&parameters);
    let mut mission = FrameParameters { virtual_channel: 0, ..parameters }.create_tm_encoder(7);
    let list_peers = |link: &FrameLink| Vec::from_iter(link.list_carriers().map(|(peer, _)| peer));
    for time_s in 1..=160 {
        let now = MissionTime::from_seconds(time_s);
        if time_s <= 100 {
            gateway.handle_frame(now, &mission.encode_idle_frame()).unwrap();
        }
        transfer_frames(now, &mut gateway, &mut satellite);
        assert!(satellite.poll_frames(now).is_empty());
        assert_eq!(list_peers(&gateway) == [SATELLITE], time_s < 130, "{time_s} s");
        assert_eq!(list_peers(&satellite) == [CENTER], time_s < 155, "{time_s} s");
    }
    assert_eq!([gateway.get_deadline(), satellite.get_deadline()], [None; 2]);
}

#[test]
fn ignore_other_channels_centers_and_spacecraft() {
    let parameters = FrameParameters { spacecraft_ids: vec![(SATELLITE, 107)], ..Default::default() };
    let [mut gateway, mut satellite] = connect_links(&parameters);
    let now = MissionTime::ZERO;
    for mission in [
        FrameParameters { virtual_channel: 0, ..parameters.clone() },
        FrameParameters { map_id: 1, ..parameters.clone() },
        FrameParameters { apid: 5, ..parameters.clone() },
    ] {
        let [mut sender, _] = connect_links(&mission);
        sender.send_datagram(now, SATELLITE, &[1]);
        assert_eq!(transfer_frames(now, &mut sender, &mut satellite), []);
    }
    satellite.send_datagram(now, CENTER, &[1]);
    assert_eq!(transfer_frames(MissionTime(2000), &mut satellite, &mut create_link(NodeId(1002), &parameters)), []);
    let stranger = parameters.create_tm_encoder(7).encode_idle_frame();
    assert_eq!(gateway.handle_frame(now, &stranger), Err(FrameError::UnknownSpacecraft(7)));
}

#[test]
fn refuse_invalid_parameters_by_name() {
    for (text, node, expected) in [
        ("virtual_channel = 8", 7, "virtual_channel is 8, expected 0 to 7"),
        ("apid = 2047", 7, "apid is 2047"),
        ("max_tc_frame_bytes = 1025", 7, "max_tc_frame_bytes is 1025"),
        ("spacecraft_ids = [[7, 1], [8, 1]]", 7, "repeats"),
        ("spacecraft_ids = [[8, 1]]", 7, "must list satellite 7"),
        ("", 10001, "must list satellite 10001"),
    ] {
        let message = FrameLink::new(NodeId(node), toml::from_str(text).unwrap(), 1).err().unwrap();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn continue_behind_encapsulation_packets_and_zero_fill_at_any_frame_size() {
    let packet = create_telecommand_packet(300, &[7; 9]).unwrap();
    let encapsulated = [&[0xea, 0, 0, 40][..], &[9; 36]].concat();
    let idle_packets = [&[0xe0][..], &[0xe1, 3, 0], &[0xe2, 0, 0, 5, 0], &[0xe3, 0, 0, 0, 0, 0, 0, 9, 0]];
    for frame_bytes in 32..80 {
        let format = TmFormat { frame_bytes, has_error_control: false };
        let mut encoder = TmEncoder::new(format, 1, 0, false);
        let mut frames = Vec::new();
        for other in idle_packets.into_iter().chain([&encapsulated[..]]) {
            frames.extend([other, &packet].into_iter().flat_map(|bytes| encoder.push_packet(bytes)));
        }
        while encoder.has_partial_frame() {
            frames.extend(encoder.push_packet(&[0]));
        }
        frames.extend(encoder.push_packet(&packet).into_iter().chain(encoder.flush_frame()));
        let mut extractor = PacketExtractor::default();
        let extract_packets =
            |bytes: &Vec<u8>| extractor.handle_frame(&TmFrame::parse_frame(bytes, format).unwrap()).unwrap();
        let mut expected = vec![Extracted::Packet(packet.clone()); 6];
        expected.insert(4, Extracted::Encapsulation(encapsulated.clone()));
        assert_eq!(Vec::from_iter(frames.iter().flat_map(extract_packets)), expected, "{frame_bytes}");
    }
}
