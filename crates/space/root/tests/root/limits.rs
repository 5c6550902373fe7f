//! Bounds on memory and work under floods and long outages.

use crate::{forge::*, network::*};
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_root::*;
use rand::{RngExt, SeedableRng};

#[test]
fn bound_blocks_items_and_disk_over_a_month_without_a_quorum() {
    let mut network = Network::start(&create_spec(4, 2, LockRule::Unlock), 800, 1);
    let stopped = [3, 4].map(NodeId);
    network.stop_nodes(&stopped);
    network.run_for_hours(720);
    let status = network.get_replica(2).get_status();
    // Each log has its anchors and one endorsement.
    assert!(status.block_count <= 256 && status.pending_item_count <= 2 * (256 + 1), "{status:?}");
    assert!(network.count_stored_bytes(NodeId(2)) < 400_000);
    network.start_nodes(&stopped);
    network.wait_for_finality(72);
}

#[test]
fn refuse_blocks_beyond_the_window() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let chain = {
        // Each center stays below its quota.
        let build_next = |parent: &TestBlock| Some(forge.build_child(parent, 1, parent.header.height as u16 % 8));
        std::iter::successors(Some(forge.get_genesis_block()), build_next).skip(1).take(260).collect::<Vec<_>>()
    };
    chain.iter().for_each(|block| deliver(&mut replica, forge.sign_block(block, None)));
    assert_eq!(replica.get_status().tip_height, 256);
    deliver(&mut replica, forge.certify_view(2, &[2, 3, 4]));
    deliver(&mut replica, forge.sign_block(&forge.build_child(&chain[255], 2, 0), None));
    assert_eq!(find_own_vote(&replica, Phase::Prepare).map(|block| block.height), Some(257));
}

#[test]
fn evict_branches_of_a_flooding_proposer_and_keep_the_voted_one() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let genesis = forge.get_genesis_block();
    let build_branch = |size| forge.build_block(&genesis, 1, vec![forge.create_anchor(TestFleet::LOG, 0, size)]);
    (1..=2000).for_each(|size| deliver(&mut replica, forge.sign_block(&build_branch(size), None)));
    assert!(replica.get_status().block_count <= 2 * 256 + 64);
    assert_eq!(find_own_vote(&replica, Phase::Prepare), Some(build_branch(1).get_id()));
}

#[test]
fn bound_the_anchors_of_a_flooding_center_and_keep_its_newest() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    (0..1000)
        .for_each(|size| deliver(&mut replica, Message::Item(forge.create_anchor(TestFleet::LOG, size, size + 1))));
    assert_eq!(replica.get_status().pending_item_count, 256);
    assert!(replica.list_pending_certificates(TestFleet::LOG).any(|known| known.statement.checkpoint.size == 1000));
}

#[test]
fn bound_the_complaints_of_a_flooding_satellite_and_send_them_last() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    for (term, rank, period) in
        (0..4).flat_map(|term| (0..20).flat_map(move |rank| (0..20).map(move |period| (term, rank, period))))
    {
        let complaint = Complaint { committee_epoch: 0, target: View { term, rank }, period };
        deliver(&mut replica, Message::Complaints(forge.sign_complaints(complaint, &[4])));
    }
    deliver(&mut replica, forge.sign_block(&forge.build_child(&forge.get_genesis_block(), 1, 0), None));
    assert!(matches!(list_messages(&replica)[..], [Message::Summary(_), Message::Block(_), Message::Votes(_), ..]));
    // Five ranks and the next term, in the current period and two ahead.
    assert_eq!(
        list_messages(&replica).iter().filter(|message| matches!(message, Message::Complaints(_))).count(),
        6 * 3
    );
}

#[test]
fn ignore_a_peer_that_sends_invalid_signatures_and_no_other() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let block = forge.build_child(&forge.get_genesis_block(), 1, 0);
    (0..100).for_each(|_| deliver(&mut replica, forge.sign_block_as(NodeId(2), block.block.clone().unwrap())));
    assert_eq!(replica.get_status().invalid_message_count, 8);
    replica.handle_message(MissionTime::ZERO, NodeId(3), forge.sign_block(&block, None));
    assert_eq!(replica.get_status().tip_height, 1);
}

#[test]
fn count_invalid_deferred_messages_of_a_peer_only_once() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let blocks = forge.build_chain(&forge.get_genesis_block(), 1, 2);
    (0..100).for_each(|_| deliver(&mut replica, forge.sign_block_as(NodeId(2), blocks[1].block.clone().unwrap())));
    blocks.iter().for_each(|block| deliver(&mut replica, forge.sign_block(block, None)));
    assert_eq!(replica.get_status().invalid_message_count, 1);
    assert_eq!(replica.get_status().tip_height, 2);
}

#[test]
fn survive_corrupted_messages_without_false_finality() {
    let mut network = Network::start(&create_spec(4, 2, LockRule::Reports), 72, 2);
    let messages = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let recorded = messages.clone();
    network.filter = Box::new(move |now, _, receiver, message| {
        recorded.borrow_mut().extend((receiver == NodeId(2)).then(|| (now, codec::encode(message))));
        true
    });
    network.run_for_hours(18);
    network.stop_nodes(&[NodeId(1)]);
    network.run_for_hours(54);
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut replica = Replica::new(network.forge.create_config(NodeId(1002)), StoredState::Lost, MissionTime::ZERO);
    for (now, bytes) in messages.borrow().iter() {
        for attempt in (0..20).rev() {
            let mut bytes = bytes.clone();
            let peer = NodeId(rng.random_range(1..1000));
            let index = rng.random_range(0..bytes.len());
            let end = (index + rng.random_range(1..=8)).min(bytes.len());
            if attempt > 0 {
                bytes[index..end].fill([0, 255, rng.random()][attempt % 3]);
            }
            if let Ok(message) = codec::decode(&bytes) {
                replica.open_session(*now, peer, SessionKind::Pass);
                replica.handle_message(*now, peer, message);
                while replica.poll_message(*now, peer).is_some() {}
                replica.close_session(peer);
            }
        }
        let head = replica.get_snapshot().head.header.compute_id();
        assert!(head.height == 0 || network.final_hashes[&head.height] == head.hash);
    }
    assert!(replica.get_final_height() > 0 && replica.get_status().invalid_message_count > 100);
}

#[test]
fn keep_the_disk_state_bounded_over_a_year() {
    let mut network = Network::start(&create_spec(4, 1, LockRule::Unlock), 366 * 24, 3);
    for _ in 0..365 {
        network.run_for_hours(24);
        let byte_count = network.count_stored_bytes(NodeId(2));
        assert!(byte_count < 32_000, "the stored state has {byte_count} bytes at {}", network.now);
    }
    network.wait_for_finality(24);
}

/// Returns 40 blocks. From the second on, one block sets each of `block_windows`.
fn build_window_changes(forge: &Forge, block_windows: &[u16]) -> Vec<TestBlock> {
    let mut chain = vec![forge.build_child(&forge.get_genesis_block(), 1, 0)];
    for (sequence, &block_window) in (0..).zip(block_windows) {
        let parameters = Parameters { block_window, ..forge.genesis.registry.parameters.clone() };
        let operation = forge.fleet.sign_governance(sequence, vec![GovernanceAction::SetParameters { parameters }]);
        let block = forge.build_block(chain.last().unwrap(), 1, vec![Item::Governance(operation.into())]);
        assert_eq!(block.state.registry.parameters.block_window, block_window);
        chain.push(block);
    }
    while chain.len() < 40 {
        chain.push(forge.build_child(chain.last().unwrap(), 1, chain.len() as u16 % 8));
    }
    chain
}

#[test]
fn accept_every_block_of_a_peer_after_its_head_changes_the_window() {
    let forge = Forge::create_small(LockRule::Unlock);
    for block_windows in [&[8][..], &[8, 256], &[2, 30, 4]] {
        let chain = build_window_changes(&forge, block_windows);
        for head in &chain[..6] {
            let [mut sender, mut receiver] = [(); 2].map(|()| forge.start_voter(StoredState::Provisioned));
            chain.iter().for_each(|block| deliver(&mut sender, forge.sign_block(block, None)));
            deliver(&mut sender, forge.create_jump(head, &[2, 3, 4]));
            list_messages(&sender).into_iter().for_each(|message| deliver(&mut receiver, message));
            assert_eq!(receiver.get_tip().id, sender.get_tip().id, "{block_windows:?}, head {}", head.header.height);
        }
    }
}

#[test]
fn propose_within_a_lowered_window_before_it_is_final() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut proposer = forge.start_node(NodeId(4), StoredState::Provisioned);
    let parameters = Parameters { block_window: 8, ..forge.genesis.registry.parameters.clone() };
    let operation = forge.fleet.sign_governance(0, vec![GovernanceAction::SetParameters { parameters }]);
    proposer.submit_item(MissionTime::ZERO, Item::Governance(operation.into()));
    for day in 1..=40 {
        let now = MissionTime(day * 24 * crate::HOUR_MS);
        proposer.submit_item(now, forge.create_anchor(get_log(day as u16 % 8), (day - 1) / 8, (day - 1) / 8 + 1));
        proposer.handle_timeout(now.add_ms(crate::MINUTE_MS));
    }
    assert_eq!(proposer.get_status().tip_height, 8);
}
