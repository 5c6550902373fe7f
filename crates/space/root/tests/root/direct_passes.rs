//! What a gateway sends to a satellite that is no carrier.

use crate::{HOUR_MS, MINUTE_MS, forge::*};
use orbital_protocol::*;
use orbital_root::*;
use std::sync::Arc;

const GATEWAY: NodeId = NodeId(1002);
pub const SATELLITE: NodeId = NodeId(1);

/// Returns the messages of a pass at `time_ms` to a satellite that has nothing.
pub fn list_uplink(gateway: &Replica, time_ms: u64, is_direct: bool) -> Vec<Message> {
    let (mut gateway, now) = (gateway.clone(), MissionTime(time_ms));
    gateway.open_session(now, SATELLITE, SessionKind::Pass);
    gateway.set_pass_direct(SATELLITE, is_direct);
    gateway.handle_message(now, SATELLITE, Message::Summary(Arc::default()));
    std::iter::from_fn(|| gateway.poll_message(now, SATELLITE)).collect()
}

pub fn start_gateway(forge: &Forge, chain: &[TestBlock]) -> Replica {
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
fn withhold_readiness_until_its_operation_is_overdue_and_anchors_during_a_committee_change() {
    let forge = Forge::new(&FleetSpec::new(7, 3));
    let operation = forge.fleet.sign_queued_governance(0, 0, vec![GovernanceAction::RetireSatellite { id: NodeId(7) }]);
    let subject = ReadinessSubject::VotingKey(operation.operation.compute_id());
    let readiness = Readiness { committee_epoch: 0, subject };
    let sign_readiness = |id| (NodeId(id), forge.fleet.context.sign_bls(&*forge.create_signer(NodeId(id)), &readiness));
    let mut gateway = start_gateway(&forge, &[]);
    let item = Item::Governance(operation.into());
    assert!(gateway.submit_item(MissionTime::ZERO, item.clone()));
    deliver(
        &mut gateway,
        Message::Readiness(ReadinessBatch { readiness, signatures: (1..=6).map(sign_readiness).collect() }),
    );
    let has_readiness = |minutes| {
        list_uplink(&gateway, minutes * MINUTE_MS, true).iter().any(|message| matches!(message, Message::Readiness(_)))
    };
    assert_eq!([9, 11].map(has_readiness), [false, true]);

    deliver(&mut gateway, forge.sign_block(&forge.build_block(&forge.get_genesis_block(), 0, vec![item]), None));
    assert!(gateway.submit_item(MissionTime::ZERO, forge.create_anchor(get_log(1), 0, 8)));
    let messages = list_uplink(&gateway, HOUR_MS, true);
    assert!(
        !messages.iter().any(|message| matches!(message, Message::Item(_) | Message::Readiness(_))),
        "{messages:?}"
    );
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
fn take_no_heartbeat_from_before_a_wan_session_for_a_partition() {
    let forge = Forge::new(&FleetSpec::new(4, 3));
    let signer = NodeId(1003);
    let mut gateway = start_gateway(&forge, &[]);
    gateway.open_session(MissionTime(10 * MINUTE_MS), signer, SessionKind::Wan);
    for (minutes, expected) in [(5, false), (15, true)] {
        let (time, now) = (MissionTime(minutes * MINUTE_MS), MissionTime((minutes + 6) * MINUTE_MS));
        let heartbeat = Heartbeat { source: Proposer::Node(signer), time, silent_proposers: Vec::new() };
        let signature = forge.fleet.context.sign_bls(&*forge.create_signer(signer), &heartbeat);
        let signed = SignedHeartbeat { heartbeat, authorization: Authorization::Node(signature) };
        gateway.handle_message(now, PEER, Message::Heartbeat(Arc::new(signed)));
        assert_eq!(gateway.is_wan_partitioned(now), expected, "heartbeat of minute {minutes}");
    }
}

#[test]
fn see_no_partition_once_the_wan_delivers_a_summary_or_the_heartbeat_of_its_signer() {
    let forge = Forge::new(&FleetSpec::new(4, 3));
    let signer = NodeId(1003);
    let sign_heartbeat = |time| {
        let heartbeat = Heartbeat { source: Proposer::Node(signer), time, silent_proposers: Vec::new() };
        let signature = forge.fleet.context.sign_bls(&*forge.create_signer(signer), &heartbeat);
        Message::Heartbeat(Arc::new(SignedHeartbeat { heartbeat, authorization: Authorization::Node(signature) }))
    };
    let [first, second, third] = [600, 630, 700].map(MissionTime::from_seconds);
    let mut gateway = start_gateway(&forge, &[]);
    gateway.handle_message(first, PEER, sign_heartbeat(first));
    assert!(gateway.is_wan_partitioned(first));
    gateway.open_session(first, signer, SessionKind::Wan);
    gateway.handle_message(first, signer, Message::Summary(Arc::default()));
    assert!(!gateway.is_wan_partitioned(first));
    // The direct copy comes too soon after the previous heartbeat to be accepted.
    gateway.handle_message(second, signer, sign_heartbeat(second));
    gateway.handle_message(third, PEER, sign_heartbeat(second));
    assert!(!gateway.is_wan_partitioned(third));
}

#[test]
fn send_each_vote_once_however_many_arrive_between_polls() {
    let forge = Forge::new(&FleetSpec::new(600, 3));
    let chain = forge.build_chain(&forge.get_genesis_block(), 0, 1);
    let mut gateway = start_gateway(&forge, &chain);
    let peer = NodeId(1003);
    gateway.open_session(MissionTime::ZERO, peer, SessionKind::Wan);
    gateway.handle_message(MissionTime::ZERO, peer, Message::Summary(Arc::default()));
    for voters in [1..2, 2..50, 50..350, 350..351].map(Vec::from_iter) {
        for batch in voters.chunks(32) {
            deliver(&mut gateway, Message::Votes(forge.sign_votes(Phase::Prepare, &chain[0], batch)));
        }
        let sent =
            std::iter::from_fn(|| gateway.poll_message(MissionTime::ZERO, peer)).flat_map(|message| match message {
                Message::Votes(votes) => votes,
                _ => Vec::new(),
            });
        assert_eq!(Vec::from_iter(sent.map(|vote| vote.voter.0)), voters);
    }
}

#[test]
fn space_blocks_of_large_fleet_by_span_of_uncertified_ones() {
    let forge = Forge::new(&FleetSpec::new(65, 3));
    let chain = forge.build_chain(&forge.get_genesis_block(), 0, 4);
    let mut gateway = start_gateway(&forge, &[]);
    let now = MissionTime(48 * MINUTE_MS);
    for (block, index) in chain.iter().zip(0..) {
        gateway.handle_message(MissionTime(index * 16 * MINUTE_MS), PEER, forge.sign_block(block, None));
    }
    gateway.submit_item(now, forge.create_anchor(get_log(1), 0, 8));
    let find_interval_minutes = |gateway: &Replica| {
        let build_proposal = |minutes| gateway.build_sequencer_proposal(now.add_ms(minutes * MINUTE_MS));
        (0..10).find(|minutes| matches!(build_proposal(*minutes), Some(Proposal::Block(_))))
    };
    assert_eq!(find_interval_minutes(&gateway), Some(48 / 8));
    gateway.handle_message(now, PEER, forge.create_certificate(Phase::Prepare, &chain[0], &Vec::from_iter(1..=44)));
    assert_eq!(find_interval_minutes(&gateway), Some(32 / 16));
}

#[test]
fn anchor_less_often_only_in_a_large_fleet_with_many_centers() {
    let get_interval_minutes = |(satellite_count, center_count)| {
        create_fleet_spec(satellite_count, center_count, &Default::default(), true).parameters.anchor_interval_ms
            / MINUTE_MS
    };
    assert_eq!([(31, 42), (65, 24), (65, 42)].map(get_interval_minutes), [20, 20, 60]);
}
