//! Gateways that abuse the lead or the exchange of shares.

use crate::{MINUTE_MS, assert_anchored_within, network::Network};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;
use orbital_root::{Block, Heartbeat, Item, Proposal, Proposer, Replica};

/// Returns a block that holds only the next anchor of the first center.
fn build_own_block(fleet: &TestFleet, root: &Replica) -> Proposal {
    let size = root.get_tip().state.chain.logs[&TestFleet::LOG].get_size();
    let mut log = FillerLog::default();
    log.fill_to_size(size + 1);
    let anchor = Item::Anchor(fleet.sign_anchor(&log, TestFleet::LOG, size, 1..=5).into());
    Proposal::Block(Block::build(&fleet.context, root.get_tip(), root.get_view(), [anchor]))
}

/// Returns a heartbeat at the greatest height of the core, as shares and stored states encode it.
fn create_highest_proposal() -> (u64, Proposal) {
    let heartbeat = Heartbeat { source: Proposer::Sequencer, time: MissionTime(1), silent_proposers: Vec::new() };
    (u64::MAX, Proposal::Heartbeat(heartbeat))
}

/// Returns the share of process `index` for [`create_highest_proposal`].
fn forge_share(network: &Network, index: usize) -> orbital_sequencer::SequencerMessage {
    const SHARE_TAG: u8 = 1;
    let centers = network.fleet.genesis.registry.centers.iter();
    let gateways: Vec<_> = centers.map(|(node, center)| (*node, center.gateway.clone())).collect();
    let instance = codec::hash_value("orbital/1/sequencer", &gateways);
    let committed = create_highest_proposal();
    let signer = network.fleet.create_signer(KeyOwner::Gateway(network.get_node(index)));
    let signature = signer.sign_bls(&committed.1.compute_message(&network.fleet.context));
    codec::decode(&codec::encode(&(instance, SHARE_TAG, committed, signature, false))).unwrap()
}

#[test]
fn replace_leader_that_proposes_without_interval() {
    let mut network = Network::new(6, 0);
    let fleet = network.fleet.clone();
    assert_eq!(network.get_leader().0, 0);
    network.faulty_leader = Some((0, Box::new(move |_, root| Some(build_own_block(&fleet, root)))));
    network.run_for(2 * MINUTE_MS);
    assert_eq!(network.get_leader().0, 1);
    assert!(network.list_running().all(|gateway| gateway.root.get_tip().id.height == 1));
}

#[test]
fn replace_censoring_leader_that_commits_within_every_timeout() {
    let mut network = Network::new(6, 0);
    // Each leader in turn lacks an anchor and is replaced, which raises the timeout above the block interval.
    for leader_index in 0..6 {
        network.censorship = Some((leader_index, network.get_node(2)));
        let anchor = network.create_anchor(2);
        network.submit_item(&anchor);
        while network.get_leader().0 == leader_index {
            network.run_for(100);
        }
        network.run_for(5_000);
    }
    network.censorship = None;
    assert_eq!(network.get_leader().0, 0);
    let fleet = network.fleet.clone();
    let build_proposal = move |now, root: &Replica| {
        Some(build_own_block(&fleet, root)).filter(|proposal| root.check_sequencer_proposal(now, proposal))
    };
    network.faulty_leader = Some((0, Box::new(build_proposal)));
    network.submit_anchor(2);
    for _ in 0..180 {
        network.run_for(1_000);
    }
    assert!(network.is_everything_anchored());
}

#[test]
fn continue_after_two_gateways_attest_greatest_height() {
    let mut network = Network::new(6, 0);
    for (sender, recipient) in [4, 5].into_iter().flat_map(|sender| (0..4).map(move |recipient| (sender, recipient))) {
        let peer = network.get_node(sender);
        let share = forge_share(&network, sender);
        network.gateways[recipient].as_mut().unwrap().sequencer.handle_message(peer, share);
    }
    assert_anchored_within(&mut network, 250);
}

#[test]
fn discard_stored_proposal_above_committed_height() {
    let mut network = Network::new(6, 0);
    (0..6).for_each(|index| network.stop_gateway(index));
    for disk in &mut network.disks {
        // The record ends with its latest proposal, which is a heartbeat too.
        let mut bytes = codec::encode(&disk.sequencer);
        let tail = codec::encode(&create_highest_proposal());
        bytes.splice(bytes.len() - tail.len().., tail);
        disk.sequencer = codec::decode(&bytes).unwrap();
    }
    (0..6).for_each(|index| network.start_gateway(index));
    network.run_for(MINUTE_MS);
    assert_anchored_within(&mut network, 250);
}

#[test]
fn continue_while_one_gateway_fills_every_inbox() {
    let mut network = Network::new(6, 0);
    let peer = network.get_node(5);
    let share = forge_share(&network, 5);
    network.stop_gateway(5);
    network.inbox_flood = Some((peer, share));
    assert_anchored_within(&mut network, 250);
}
