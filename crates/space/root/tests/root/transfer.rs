//! Finality over passes that are short, one-way, lossy or all at once.

use crate::{HOUR_MS, MINUTE_MS, forge::*, network::*};
use orbital_contact_plan::{Contact, ContactPlan, Topology};
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_root::*;
use rand::RngExt;

fn start_on_plan(spec: &FleetSpec, contacts: impl IntoIterator<Item = Contact>) -> Network {
    let mut network = Network::new(Forge::new(spec), &ContactPlan::new(contacts), 1);
    network.start_nodes(&list_nodes(spec));
    network
}

#[test]
fn finalize_within_an_hour_of_the_floor() {
    let mut spec = create_spec(31, 6, LockRule::Unlock);
    spec.proposers = vec![NodeId::FIRST_CENTER];
    let mut network = Network::start(&spec, 48, 1);
    let nodes = list_nodes(&spec);
    let topology = Topology::new(&network.plan, nodes[..31].iter().copied(), nodes[31..].iter().copied(), true);
    for _ in 0..4 {
        network.run_for_hours(2);
        let start = network.now;
        let floor = topology.compute_quorum_time(PEER, PEER, start, 21, 2).unwrap().get_ms_since(start);
        let wait_ms = network.wait_for_finality(24) * HOUR_MS;
        assert!((floor..floor + 75 * MINUTE_MS).contains(&wait_ms), "wait_ms {wait_ms} is not near the floor {floor}");
    }
    assert_eq!(network.get_highest_view(), create_view(1));
}

#[test]
fn finalize_with_real_signatures() {
    let spec = create_spec(4, 1, LockRule::Reports);
    let mut network =
        Network::new(Forge::from_fleet(TestFleet::create_standard(&spec)), &generate_plan(&spec, 96, 1), 1);
    network.start_nodes(&list_nodes(&spec)[1..]);
    network.run_for_hours(1);
    network.wait_for_finality(96);
    assert_eq!(network.get_highest_view(), create_view(2));
    assert_eq!(network.forge.fleet.create_verifier().verify_snapshot(network.get_replica(1001).get_snapshot()), Ok(()));
}

#[test]
fn finalize_without_a_wan() {
    let mut spec = create_spec(10, 3, LockRule::Unlock);
    spec.parameters.has_wan = false;
    let mut network = Network::start(&spec, 96, 2);
    network.run_for_hours(24);
    network.wait_for_finality(48);
    assert_eq!(network.get_highest_view(), create_view(1));
}

#[test]
fn finalize_over_one_way_passes() {
    let spec = create_spec(10, 2, LockRule::Unlock);
    let plan = generate_plan(&spec, 120, 3);
    let is_kept = |contact: &&Contact| (contact.sender < contact.receiver) == contact.start.0.is_multiple_of(2);
    let mut network = start_on_plan(&spec, plan.get_contacts().iter().filter(is_kept).copied());
    network.run_for_hours(24);
    network.wait_for_finality(72);
    assert_eq!(network.get_highest_view(), create_view(1));
}

#[test]
fn finalize_over_passes_that_end_during_the_transfer() {
    let spec = create_spec(10, 2, LockRule::Unlock);
    let plan = generate_plan(&spec, 120, 4);
    let cut_contact =
        |contact: &Contact| Contact { end: contact.start.add_ms(500 + contact.start.0 % 10_000), ..*contact };
    let mut network = start_on_plan(&spec, plan.get_contacts().iter().map(cut_contact));
    network.run_for_hours(24);
    network.wait_for_finality(72);
}

#[test]
fn repair_lost_messages_within_a_pass() {
    let mut network = Network::start(&create_spec(10, 2, LockRule::Unlock), 96, 5);
    let mut rng = network.rng.clone();
    network.filter = Box::new(move |_, _, _, _| rng.random_bool(0.8));
    network.run_for_hours(24);
    network.wait_for_finality(36);
    assert_eq!(network.get_highest_view(), create_view(1));
}

#[test]
fn finish_both_phases_inside_one_window_on_a_ring() {
    let spec = create_spec(31, 1, LockRule::Unlock);
    let neighbors = (1..=31).map(|number| (NodeId(number), NodeId(number % 31 + 1))).chain([(NodeId(16), PEER)]);
    let start_ms = 6 * HOUR_MS + MINUTE_MS;
    let mut network =
        start_on_plan(&spec, neighbors.flat_map(|(left, right)| create_pass(start_ms, PASS_MS, left, right)));
    network.run_for_hours(6);
    assert_eq!(network.wait_for_finality(1), 1);
}

#[test]
fn accept_messages_in_reverse_order() {
    let forge = Forge::create_small(LockRule::Unlock);
    let chain = forge.build_chain(&forge.get_genesis_block(), 1, 5);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    deliver(&mut replica, forge.create_certificate(Phase::Commit, &chain[3], &[2, 3, 4]));
    chain.iter().rev().for_each(|block| deliver(&mut replica, forge.sign_block(block, None)));
    assert_eq!((replica.get_final_height(), replica.get_status().tip_height), (4, 5));
}

#[test]
fn merge_overlapping_anchors_into_one_item() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut proposer = Replica::new(forge.create_config(NodeId(4)), StoredState::Provisioned, MissionTime::ZERO);
    deliver(&mut proposer, Message::Summary(Default::default()));
    for (start, end) in [(0, 30), (0, 10), (10, 30), (30, 47)] {
        assert!(proposer.submit_item(MissionTime::ZERO, forge.create_anchor(TestFleet::LOG, start, end)));
    }
    proposer.handle_timeout(MissionTime(MINUTE_MS));
    let items = list_messages(&proposer).into_iter().find_map(|message| match message {
        Message::Block(signed) => Some(signed.block.items.clone()),
        _ => None,
    });
    assert_eq!(items, Some(vec![forge.create_anchor(TestFleet::LOG, 0, 47)]));
}

const LONG_CHAIN_LENGTH: u64 = 256;

fn start_voter_with_long_chain() -> Replica {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let mut block = forge.get_genesis_block();
    for height in 0..LONG_CHAIN_LENGTH {
        block = forge.build_child(&block, 1, height as u16 % 8);
        deliver(&mut replica, forge.sign_block(&block, None));
    }
    replica
}

fn poll_block_heights(replica: &mut Replica, now: MissionTime, peer: NodeId) -> Vec<u64> {
    let get_height = |message| match message {
        Message::Block(signed) => Some(signed.block.compute_id().height),
        _ => None,
    };
    std::iter::from_fn(|| replica.poll_message(now, peer)).filter_map(get_height).collect()
}

#[test]
fn exceed_pass_budget_only_for_first_copy_of_each_block() {
    let mut replica = start_voter_with_long_chain();
    let peer = NodeId(2);
    replica.open_session(MissionTime::ZERO, peer, SessionKind::Pass);
    for (minute, budget, expected_count) in [
        (0, BudgetState::AtBlockLimit, 0),
        (1, BudgetState::Exhausted, LONG_CHAIN_LENGTH),
        (2, BudgetState::Exhausted, 0),
        (3, BudgetState::Available, LONG_CHAIN_LENGTH),
    ] {
        let now = MissionTime(minute * MINUTE_MS);
        replica.handle_message(now, peer, Message::Summary(Default::default()));
        replica.set_budget_state(peer, budget);
        assert_eq!(poll_block_heights(&mut replica, now, peer).len() as u64, expected_count, "minute {minute}");
    }
}

#[test]
fn exceed_pass_limit_only_for_the_registry_of_a_one_way_pass() {
    let forge = Forge::create_small(LockRule::Unlock);
    let retirement =
        forge.fleet.sign_queued_governance(0, 0, vec![GovernanceAction::RetireSatellite { id: NodeId(3) }]);
    let change = forge.build_block(&forge.get_genesis_block(), 1, vec![Item::Governance(retirement.into())]);
    let (now, peer) = (MissionTime::ZERO, NodeId(2));
    for (is_one_way, expected_epoch) in [(false, 0), (true, 1)] {
        let mut sender = forge.start_voter(StoredState::Provisioned);
        deliver(&mut sender, forge.sign_block(&change, None));
        deliver(&mut sender, forge.create_certificate(Phase::Commit, &change, &[2, 3, 4]));
        sender.open_session(now, peer, SessionKind::Pass);
        if is_one_way {
            sender.mark_session_one_way(peer);
        } else {
            sender.handle_message(now, peer, Message::Summary(Default::default()));
        }
        sender.handle_timeout(now);
        sender.set_budget_state(peer, BudgetState::AtPassLimit);
        let mut receiver = forge.start_node(peer, StoredState::Provisioned);
        std::iter::from_fn(|| sender.poll_message(now, peer)).for_each(|message| deliver(&mut receiver, message));
        assert_eq!(receiver.get_status().committee_epoch, expected_epoch, "is_one_way {is_one_way}");
    }
}

#[test]
fn start_one_way_pass_at_oldest_block_only_while_stalled() {
    let mut replica = start_voter_with_long_chain();
    let peer = NodeId(2);
    let mut oldest_count = 0;
    for now in (0..40).map(|hour| MissionTime(hour * HOUR_MS)) {
        replica.open_session(now, peer, SessionKind::Pass);
        replica.mark_session_one_way(peer);
        replica.handle_timeout(now);
        let heights = poll_block_heights(&mut replica, now, peer);
        assert_eq!(heights, Vec::from_iter(heights[0]..=LONG_CHAIN_LENGTH));
        assert!(heights[0] > 1 || now.0 >= 6 * HOUR_MS, "now {now}");
        oldest_count += u32::from(heights[0] == 1);
    }
    assert!((8..26).contains(&oldest_count), "oldest_count {oldest_count}");
}

/// The peer's summary lists no block, and it has since received the first one from another node.
#[test]
fn send_votes_for_the_ancestors_of_a_block_that_the_peer_has_sent() {
    let forge = Forge::create_small(LockRule::Unlock);
    let chain = forge.build_chain(&forge.get_genesis_block(), 1, 2);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    deliver(&mut replica, forge.sign_block(&chain[0], None));
    deliver(&mut replica, forge.create_certificate(Phase::Prepare, &chain[0], &[2, 3, 4]));
    let (now, peer) = (MissionTime::ZERO, NodeId(999));
    replica.open_session(now, peer, SessionKind::Pass);
    replica.handle_message(now, peer, Message::Summary(Default::default()));
    replica.handle_message(now, peer, forge.sign_block(&chain[1], None));
    let is_commit_vote =
        |vote: &Vote| vote.statement == VoteStatement { phase: Phase::Commit, block: chain[0].get_id() };
    let messages = Vec::from_iter(std::iter::from_fn(|| replica.poll_message(now, peer)));
    assert!(
        messages.iter().any(|message| matches!(message, Message::Votes(votes) if votes.iter().any(is_commit_vote)))
    );
}
