//! No center and no proposer can use up the blocks, the bytes or the passes that the others need.

use crate::{HOUR_MS, MINUTE_MS, forge::*, network::*};
use orbital_protocol::*;
use orbital_root::*;
use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

/// An anchor between two sizes just below multiples of this step has about 50 hashes.
const LARGE_STEP: u64 = 1 << 48;

/// Returns an anchor of `log` from `size` whose range has many hashes, and advances `size`.
fn create_large_anchor(forge: &Forge, log: LogId, size: &mut u64) -> Item {
    let previous_size = std::mem::replace(size, (*size | (LARGE_STEP - 1)) + LARGE_STEP);
    forge.create_anchor(log, previous_size, *size)
}

fn deliver_blocks(forge: &Forge, replica: &mut Replica, blocks: &[TestBlock]) {
    blocks.iter().for_each(|block| deliver(replica, forge.sign_block(block, None)));
}

fn are_sizes_final(network: &Network, sizes: &BTreeMap<LogId, u64>) -> bool {
    let state = network.get_replica(1002).get_final_state();
    sizes.iter().all(|(log, size)| state.chain.logs[log].get_size() >= *size)
}

/// Gateway 1001 proposes a block with an anchor of its own as the leader of the sequencer. Returns whether it was signed.
fn sequence_own_anchor(network: &mut Network, is_large: bool) -> bool {
    let forge = network.forge.clone();
    let log = get_log(0);
    let context = &forge.fleet.context;
    let tip = network.get_replica(1001).get_tip();
    let mut size = tip.state.chain.logs[&log].get_size();
    let anchor =
        if is_large { create_large_anchor(&forge, log, &mut size) } else { forge.create_anchor(log, size, size + 1) };
    let proposal = Proposal::Block(Block::build(context, tip, View::default(), [anchor]));
    let height = tip.id.height;
    network.sequence_proposal(proposal);
    network.get_replica(1002).get_tip().id.height > height
}

#[test]
fn reject_a_block_with_two_anchors_of_one_log() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let log = get_log(0);
    let anchors = vec![forge.create_anchor(log, 0, 8), forge.create_anchor(log, 8, 16)];
    let block = forge.build_block(&forge.get_genesis_block(), 1, anchors);
    assert_eq!(replica.check_block(block.block.as_ref().unwrap()), Err(BlockError::RepeatedLog(log).into()));
    deliver_blocks(&forge, &mut replica, &[block]);
    assert_eq!(replica.get_status().tip_height, 0);
}

#[test]
fn accept_an_empty_block_only_as_the_first_of_its_view() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let first = forge.build_block(&forge.get_genesis_block(), 1, Vec::new());
    let second = forge.build_block(&first, 1, Vec::new());
    deliver_blocks(&forge, &mut replica, &[first, second]);
    assert_eq!((replica.get_status().tip_height, replica.get_status().invalid_message_count), (1, 1));
}

#[test]
fn limit_one_center_to_a_third_of_the_window_until_its_blocks_are_final() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let chain = forge.build_chain(&forge.get_genesis_block(), 1, 100);
    deliver_blocks(&forge, &mut replica, &chain);
    assert_eq!(replica.get_status().tip_height, 86);
    assert_eq!(replica.check_block(&forge.build_child(&chain[85], 1, 1).block.unwrap()), Ok(()));
    deliver(&mut replica, forge.create_certificate(Phase::Commit, &chain[9], &[2, 3, 4]));
    assert_eq!(replica.get_status().tip_height, 96);
}

#[test]
fn limit_the_bytes_that_one_center_has_in_flight() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let mut block = forge.get_genesis_block();
    let mut size = 0;
    for _ in 0..100 {
        block = forge.build_block(&block, 1, vec![create_large_anchor(&forge, get_log(0), &mut size)]);
        deliver(&mut replica, forge.sign_block(&block, None));
    }
    // Each block takes one slot, and its 1.7 kB take two more.
    assert_eq!(replica.get_status().tip_height, 29);
}

#[test]
fn admit_one_rejoin_of_a_satellite_at_a_time() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let satellite = NodeId(4);
    let create_rejoin = |previous_incarnation| {
        let request = RejoinRequest { satellite, previous_incarnation, nonce: [0; 16] };
        let signature = forge.fleet.context.sign_ed25519(&*forge.create_signer(satellite), &request);
        vec![Item::Rejoin(Arc::new(SignedRejoin { request, signature }))]
    };
    let first = forge.build_block(&forge.get_genesis_block(), 1, create_rejoin(0));
    let second = forge.build_block(&first, 1, create_rejoin(1));
    deliver_blocks(&forge, &mut replica, &[first.clone(), second]);
    assert_eq!(replica.get_status().tip_height, 1);
    deliver(&mut replica, forge.create_certificate(Phase::Commit, &first, &[2, 3, 4]));
    assert_eq!(replica.get_status().tip_height, 2);
}

#[test]
fn restore_stored_blocks_that_exceed_every_quota() {
    let forge = Forge::create_small(LockRule::Unlock);
    let anchors = vec![forge.create_anchor(get_log(1), 0, 8), forge.create_anchor(get_log(1), 8, 16)];
    let mut chain = forge.build_chain(&forge.get_genesis_block(), 1, 200);
    chain.push(forge.build_block(&chain[199], 1, anchors));
    chain.push(forge.build_block(&chain[200], 1, Vec::new()));
    let sign_block = |block| match forge.sign_block(block, None) {
        Message::Block(signed) => signed,
        message => panic!("{message:?} is not a block"),
    };
    // A record ends with its blocks and its prepare certificate.
    let mut empty_replica = forge.start_voter(StoredState::Provisioned);
    deliver(&mut empty_replica, forge.certify_view(2, &[2, 3, 4]));
    let bytes = codec::encode(&StoredState::Restored(empty_replica.take_durable_state().unwrap()));
    let encode_tail = |blocks: Vec<Arc<SignedBlock>>| codec::encode(&(blocks, None::<QuorumCertificate>));
    let prefix = bytes.strip_suffix(&encode_tail(Vec::new())[..]).unwrap();
    let stored = codec::decode(&[prefix, &encode_tail(chain.iter().map(sign_block).collect())].concat()).unwrap();
    let status = forge.start_voter(stored).get_status();
    assert_eq!((status.voting_status, status.tip_height), (VotingStatus::Voting, 202));
}

#[test]
fn propose_at_once_for_a_center_beside_a_flooding_one() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut now = MissionTime::ZERO;
    let mut proposer = Replica::new(forge.create_config(NodeId(4)), StoredState::Provisioned, now);
    deliver(&mut proposer, Message::Summary(Arc::default()));
    // A day of anchors every 20 s, without any finality.
    for size in 0..4320 {
        now = now.add_ms(20_000);
        proposer.submit_item(now, forge.create_anchor(get_log(0), size, size + 1));
    }
    assert!((50..86).contains(&proposer.get_status().tip_height), "{:?}", proposer.get_status());
    proposer.submit_item(now, forge.create_anchor(get_log(1), 0, 8));
    proposer.handle_timeout(now.add_ms(20_000));
    assert_eq!(proposer.get_tip().state.chain.logs[&get_log(1)].get_size(), 8);
}

#[test]
fn keep_the_early_anchor_of_a_center_beside_a_flooding_one() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let now = MissionTime::ZERO;
    replica.submit_item(now, forge.create_anchor(get_log(1), 8, 16));
    for size in 1..3000 {
        replica.submit_item(now, forge.create_anchor(get_log(0), size, size + 1));
    }
    deliver(&mut replica, forge.create_jump(&forge.build_child(&forge.get_genesis_block(), 1, 1), &[2, 3, 4]));
    assert_eq!(replica.list_pending_items(), [forge.create_anchor(get_log(1), 8, 16)]);
}

#[test]
fn carry_the_newest_of_many_anchors_in_few_bytes() {
    let forge = Forge::create_small(LockRule::Unlock);
    let [mut sender, mut receiver] = [(); 2].map(|()| forge.start_voter(StoredState::Provisioned));
    let mut size = 0;
    (0..200).for_each(|_| deliver(&mut sender, Message::Item(create_large_anchor(&forge, get_log(0), &mut size))));
    let messages = list_messages(&sender);
    let byte_count = codec::get_encoded_size(&messages);
    assert!(byte_count < 24_000, "byte_count is {byte_count}");
    messages.into_iter().for_each(|message| deliver(&mut receiver, message));
    assert_eq!(receiver.list_pending_items(), [forge.create_anchor(get_log(0), 0, size)]);
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Flood {
    None,
    Anchors,
    SmallBlocks,
    LargeBlocks,
}

/// Returns the p99 of the bytes in a pass toward a satellite, and the longest wait of the other centers in minutes.
fn measure_flood(flood: Flood) -> (usize, u64) {
    let mut network = Network::start(&FleetSpec::new(31, 6).with_witness_votes(), 40, 1);
    let pass_bytes = Rc::new(RefCell::new(BTreeMap::<_, Vec<(MissionTime, usize)>>::new()));
    let recorded = pass_bytes.clone();
    network.filter = Box::new(move |now, sender, receiver, message| {
        if receiver.is_satellite() {
            let mut recorded = recorded.borrow_mut();
            let passes = recorded.entry((sender, receiver)).or_default();
            if passes.last().is_none_or(|pass| now.get_ms_since(pass.0) > PASS_MS) {
                passes.push((now, 0));
            }
            passes.last_mut().unwrap().1 += codec::get_encoded_size(message);
        }
        true
    });
    network.log_sizes.remove(&get_log(0));
    let mut size = 0;
    let mut block_count = 0;
    let mut samples = Vec::new();
    let mut max_wait_minutes = 0;
    for minute in 1..=30 * 60 {
        // The honest leader of the test network proposes on each full minute.
        network.run_until(MissionTime(minute * MINUTE_MS + MINUTE_MS / 4));
        for _ in 0..3 {
            match flood {
                Flood::None => {}
                Flood::Anchors => {
                    network.submit_item(PEER, &create_large_anchor(&network.forge, get_log(0), &mut size))
                }
                _ => block_count += u32::from(sequence_own_anchor(&mut network, flood == Flood::LargeBlocks)),
            }
        }
        if minute % 60 == 0 && network.now.0 < 20 * HOUR_MS {
            samples.push((minute, network.log_sizes.clone()));
        }
        for (start_minute, _) in samples.extract_if(.., |(_, sizes)| are_sizes_final(&network, sizes)) {
            max_wait_minutes = max_wait_minutes.max(minute - start_minute);
        }
    }
    assert!(samples.is_empty(), "{flood:?}: {} samples are not final", samples.len());
    assert!(flood < Flood::SmallBlocks || block_count > 50, "{flood:?}: block_count is {block_count}");
    assert_eq!(network.get_highest_view(), View::default());
    let mut byte_counts: Vec<_> = pass_bytes.borrow().values().flatten().map(|pass| pass.1).collect();
    byte_counts.sort();
    (byte_counts[byte_counts.len() * 99 / 100], max_wait_minutes)
}

#[test]
fn bound_pass_bytes_and_waits_while_one_center_floods() {
    let floods = [Flood::None, Flood::Anchors, Flood::SmallBlocks, Flood::LargeBlocks];
    let results: BTreeMap<_, _> =
        map_in_parallel(&floods, |&flood| (flood, measure_flood(flood))).into_iter().collect();
    println!("(p99_bytes, max_wait_minutes): {results:?}");
    let wait_limit_minutes = results[&Flood::None].1 * 11 / 10;
    assert!(
        results.values().all(|&(p99_bytes, wait_minutes)| p99_bytes <= 96_000 && wait_minutes <= wait_limit_minutes)
    );
}
