//! What a gateway sends to a satellite that is no carrier.

use crate::{HOUR_MS, MINUTE_MS, forge::*};
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_root::*;
use std::sync::Arc;

const GATEWAY: NodeId = NodeId(1002);
const SATELLITE: NodeId = NodeId(1);

/// Returns the messages of a pass at `time_ms` to a satellite that has nothing.
fn list_uplink(gateway: &Replica, time_ms: u64, is_direct: bool) -> Vec<Message> {
    let (mut gateway, now) = (gateway.clone(), MissionTime(time_ms));
    gateway.open_session(now, SATELLITE, SessionKind::Pass);
    gateway.set_pass_direct(SATELLITE, is_direct);
    gateway.handle_message(now, SATELLITE, Message::Summary(Arc::default()));
    std::iter::from_fn(|| gateway.poll_message(now, SATELLITE)).collect()
}

fn start_gateway(forge: &Forge, chain: &[TestBlock]) -> Replica {
    let mut gateway = forge.start_node(GATEWAY, StoredState::Provisioned);
    chain.iter().for_each(|block| deliver(&mut gateway, forge.sign_block(block, None)));
    gateway
}

#[test]
fn withhold_votes_and_pending_anchors_until_they_are_overdue() {
    let forge = Forge::new(&FleetSpec::new(4, 3));
    let chain = forge.build_chain(&forge.get_genesis_block(), 0, 1);
    let mut gateway = start_gateway(&forge, &chain);
    deliver(&mut gateway, Message::Votes(forge.sign_votes(Phase::Prepare, &chain[0], &[2])));
    assert!(gateway.submit_item(MissionTime::ZERO, forge.create_anchor(get_log(1), 0, 8)));
    let find_kinds = |time_ms, is_direct| {
        let messages = list_uplink(&gateway, time_ms, is_direct);
        let has_votes = messages.iter().any(|message| matches!(message, Message::Votes(_)));
        (has_votes, messages.iter().any(|message| matches!(message, Message::Item(_))))
    };
    assert_eq!(find_kinds(0, false), (true, true));
    assert_eq!(find_kinds(9 * MINUTE_MS, true), (false, false));
    assert_eq!(find_kinds(11 * MINUTE_MS, true), (false, true));
    assert_eq!(find_kinds(6 * HOUR_MS, true), (true, true));
}

#[test]
fn pack_blocks_only_in_format_4_and_restore_them_in_any_order() {
    for (format, expected_count) in [(FleetFormat::V3, 0), (FleetFormat::V4, 3)] {
        let forge = Forge::new(&FleetSpec { format, ..FleetSpec::new(4, 3) });
        let mut chain = forge.build_chain(&forge.get_genesis_block(), 0, 2);
        // An anchor of over 2^32 entries keeps its full encoding.
        let anchors = vec![forge.create_anchor(get_log(1), 0, 1 << 33), forge.create_anchor(get_log(2), 0, 1001)];
        chain.push(forge.build_block(&chain[1], 0, anchors));
        let gateway = start_gateway(&forge, &chain);
        let messages = list_uplink(&gateway, 0, true);
        assert_eq!(
            messages.iter().filter(|message| matches!(message, Message::PackedBlock(_))).count(),
            expected_count
        );
        let saved_bytes =
            codec::get_encoded_size(&list_uplink(&gateway, 0, false)) - codec::get_encoded_size(&messages);
        assert!(saved_bytes >= 80 * expected_count, "{saved_bytes} bytes");
        let mut satellite = forge.start_voter(StoredState::Provisioned);
        messages.into_iter().rev().for_each(|message| deliver(&mut satellite, message));
        assert_eq!((satellite.get_tip().id, satellite.get_status().invalid_message_count), (chain[2].get_id(), 0));
    }
}

#[test]
fn accept_no_other_block_from_a_damaged_packed_one() {
    let forge = Forge::new(&FleetSpec::new(4, 3));
    let chain = forge.build_chain(&forge.get_genesis_block(), 0, 1);
    let messages = list_uplink(&start_gateway(&forge, &chain), 0, true);
    let bytes = codec::encode(messages.iter().find(|message| matches!(message, Message::PackedBlock(_))).unwrap());
    let satellite = forge.start_voter(StoredState::Provisioned);
    for index in 0..bytes.len() {
        let (mut satellite, mut damaged) = (satellite.clone(), bytes.clone());
        damaged[index] ^= 1;
        codec::decode(&damaged).into_iter().for_each(|message| deliver(&mut satellite, message));
        assert_eq!(satellite.get_status().tip_height, 0, "byte {index}");
    }
}

#[test]
fn echo_an_anchor_of_another_center_only_after_a_summary_without_it() {
    let forge = Forge::new(&FleetSpec::new(65, 3));
    for (center_index, expected_count) in [(1, 1), (2, 0)] {
        let mut gateway = start_gateway(&forge, &[]);
        gateway.open_session(MissionTime::ZERO, PEER, SessionKind::Wan);
        gateway.submit_item(MissionTime::ZERO, forge.create_anchor(get_log(center_index), 0, 8));
        let count_anchors = |gateway: &mut Replica| {
            let messages = std::iter::from_fn(|| gateway.poll_message(MissionTime::ZERO, PEER));
            messages.filter(|message| matches!(message, Message::Item(_))).count()
        };
        assert_eq!(count_anchors(&mut gateway), expected_count);
        gateway.handle_message(MissionTime(MINUTE_MS), PEER, Message::Summary(Arc::default()));
        assert_eq!(count_anchors(&mut gateway), 1);
    }
}

#[test]
fn anchor_less_often_only_in_a_large_fleet_with_many_centers() {
    let get_interval_minutes = |(satellite_count, center_count)| {
        create_fleet_spec(satellite_count, center_count, &Default::default(), true).parameters.anchor_interval_ms
            / MINUTE_MS
    };
    assert_eq!([(31, 42), (65, 24), (65, 42)].map(get_interval_minutes), [20, 20, 60]);
}

/// Prints the time in which a satellite of 648 verifies and votes, with real signatures, for passes of several sizes.
#[test]
#[ignore = "a benchmark"]
fn measure_pass_with_real_signatures() {
    let forge = Forge::from_fleet(TestFleet::create_standard(&FleetSpec::new(648, 42)));
    let (context, committee) = (&forge.fleet.context, &forge.genesis.registry.committee);
    for (block_count, anchor_count) in [(20, 2), (40, 4), (20, 12)] {
        let mut chain = vec![forge.get_genesis_block()];
        for size in (0..block_count).map(|index| index << 20) {
            let anchors = (0..anchor_count).map(|index| forge.create_anchor(get_log(index), size, size + (1 << 20)));
            chain.push(forge.build_block(chain.last().unwrap(), 0, anchors.collect()));
        }
        let mut gateway = start_gateway(&forge, &chain[1..]);
        let voted = &chain[chain.len() / 2..];
        let voters = (2..).take(committee.get_quorum_size()).zip(voted.iter().cycle());
        let votes = Vec::from_iter(voters.flat_map(|(voter, block)| forge.sign_votes(Phase::Prepare, block, &[voter])));
        let certificate =
            QuorumCertificate::aggregate(context, committee, voted.iter().map(|block| &block.header), &votes);
        deliver(&mut gateway, Message::Certificate(Arc::new(certificate.unwrap())));
        let messages = list_uplink(&gateway, 0, true);
        let measure_pass = |_| {
            let mut satellite =
                Replica::new(forge.create_config(SATELLITE), StoredState::Provisioned, MissionTime::ZERO);
            let start = std::time::Instant::now();
            messages.iter().cloned().for_each(|message| deliver(&mut satellite, message));
            assert_eq!(satellite.get_status().certified_height, voted[0].get_id().height);
            start.elapsed()
        };
        println!("{block_count} blocks of {anchor_count} anchors: {:?}", (0..9).map(measure_pass).min().unwrap());
    }
}
