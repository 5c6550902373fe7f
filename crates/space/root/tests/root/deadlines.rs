//! Nobody can restart the deadline of another's item, or make an honest proposer miss one.

use crate::{HOUR_MS, forge::*, network::*};
use orbital_protocol::*;
use orbital_root::*;
use std::{collections::BTreeMap, sync::Arc};

const PROPOSER: NodeId = NodeId(4);

fn create_anchor_message(forge: &Forge, start: u64, end: u64) -> Message {
    Message::Item(forge.create_anchor(get_log(0), start, end))
}

/// Returns the hours until `replica` complains. Each hour it gets a heartbeat and the result of `list_inputs`.
fn measure_complaint_hours(
    forge: &Forge,
    mut replica: Replica,
    list_inputs: impl Fn(u64) -> Vec<Message>,
) -> Option<u64> {
    for hour in 1..=200 {
        let now = MissionTime(hour * HOUR_MS);
        let heartbeat = Heartbeat { source: Proposer::Node(PROPOSER), time: now, silent_proposers: Vec::new() };
        let authorization =
            Authorization::Node(forge.fleet.context.sign_bls(&*forge.create_signer(PROPOSER), &heartbeat));
        replica.handle_message(
            now,
            PROPOSER,
            Message::Heartbeat(Arc::new(SignedHeartbeat { heartbeat, authorization })),
        );
        list_inputs(hour).into_iter().for_each(|message| replica.handle_message(now, PROPOSER, message));
        if replica.get_status().is_complaining {
            return Some(hour);
        }
    }
    None
}

/// Returns the hour at which a satellite complains about an anchor that arrives at `arrival_hour`.
fn measure_control_hours(forge: &Forge, arrival_hour: u64) -> u64 {
    let list_inputs = |hour| Vec::from_iter((hour == arrival_hour).then(|| create_anchor_message(forge, 0, 8)));
    measure_complaint_hours(forge, forge.start_voter(StoredState::Provisioned), list_inputs).unwrap()
}

#[test]
fn complain_on_time_despite_every_possible_merged_anchor() {
    let forge = Forge::create_small(LockRule::Unlock);
    for start_count in [1, usize::MAX] {
        let list_inputs = |hour| {
            (0..hour).take(start_count).map(|start| create_anchor_message(&forge, 8 * start, 8 * hour)).collect()
        };
        let hours = measure_complaint_hours(&forge, forge.start_voter(StoredState::Provisioned), list_inputs);
        assert_eq!(hours, Some(measure_control_hours(&forge, 1)), "start_count {start_count}");
    }
}

#[test]
fn complain_on_time_about_the_anchors_that_a_block_leaves_out() {
    let forge = Forge::create_small(LockRule::Unlock);
    let list_inputs = |hour| match hour {
        1 => vec![create_anchor_message(&forge, 0, 8), create_anchor_message(&forge, 8, 16)],
        // These exceed the capacity of the pool.
        2 => (100..500).map(|size| create_anchor_message(&forge, 0, size)).collect(),
        10 => vec![forge.sign_block(&forge.build_child(&forge.get_genesis_block(), 1, 0), None)],
        _ => Vec::new(),
    };
    let hours = measure_complaint_hours(&forge, forge.start_voter(StoredState::Provisioned), list_inputs);
    assert_eq!(hours, Some(measure_control_hours(&forge, 1)));
}

#[test]
fn send_a_peer_the_anchors_inside_its_merged_one_once() {
    let forge = Forge::create_small(LockRule::Unlock);
    let [mut sender, mut receiver] = [(); 2].map(|()| forge.start_voter(StoredState::Provisioned));
    let anchors = [0, 8, 16].map(|start| create_anchor_message(&forge, start, start + 8));
    anchors.iter().for_each(|anchor| deliver(&mut sender, anchor.clone()));
    deliver(&mut receiver, create_anchor_message(&forge, 0, 24));
    for expected_messages in [&anchors[..], &[]] {
        let now = MissionTime::ZERO;
        let peer = NodeId(2);
        sender.open_session(now, peer, SessionKind::Pass);
        sender.handle_message(now, peer, list_messages(&receiver).remove(0));
        let messages: Vec<_> = std::iter::from_fn(|| sender.poll_message(now, peer)).skip(1).collect();
        assert_eq!(messages, expected_messages);
        messages.into_iter().for_each(|message| deliver(&mut receiver, message));
    }
}

#[test]
fn count_no_time_in_which_an_anchor_could_not_apply() {
    let forge = Forge::create_small(LockRule::Unlock);
    let chain = forge.build_chain(&forge.get_genesis_block(), 1, 2);
    let list_inputs = |hour| match hour {
        1 => vec![create_anchor_message(&forge, 0, 16), create_anchor_message(&forge, 16, 24)],
        2 => vec![forge.sign_block(&chain[0], None)],
        100 => vec![forge.sign_block(&chain[1], None)],
        _ => Vec::new(),
    };
    let hours = measure_complaint_hours(&forge, forge.start_voter(StoredState::Provisioned), list_inputs);
    assert_eq!(hours, Some(measure_control_hours(&forge, 100)));
}

#[test]
fn complain_on_time_about_an_anchor_that_arrived_under_a_wrong_clock() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    replica.handle_message(MissionTime(1000 * HOUR_MS), PEER, create_anchor_message(&forge, 0, 8));
    replica.handle_timeout(MissionTime::ZERO);
    assert_eq!(measure_complaint_hours(&forge, replica, |_| Vec::new()), Some(measure_control_hours(&forge, 1) - 1));
}

#[test]
fn complain_on_time_about_a_block_that_arrived_under_a_wrong_clock() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    replica.set_tuning(Tuning { fixed_timeout_ms: Some(10 * HOUR_MS), ..Tuning::default() });
    let block = forge.build_child(&forge.get_genesis_block(), 1, 0);
    replica.handle_message(MissionTime(1000 * HOUR_MS), PEER, forge.sign_block(&block, None));
    replica.handle_timeout(MissionTime::ZERO);
    assert_eq!(measure_complaint_hours(&forge, replica, |_| Vec::new()), Some(10));
}

/// Returns the hours until center 1002 is anchored by a proposer that omits it, and the highest view.
/// The `byzantine_count` highest satellites vote, and never complain. Satellite 31 is the proposer.
fn measure_censorship(byzantine_count: u16, has_merged_anchors: bool) -> (Option<u64>, View) {
    const DURATION_HOURS: u64 = 336;
    let mut spec = create_spec(31, 6, LockRule::Unlock);
    spec.proposers.rotate_right(1);
    let is_byzantine = move |node: NodeId| (32 - byzantine_count..=31).contains(&node.0);
    let plan = generate_plan(&spec, DURATION_HOURS, 1);
    let log = get_log(1);
    let mut network = Network::start(&spec, DURATION_HOURS, 1);
    network.filter = Box::new(move |_, _, receiver, message| match message {
        Message::Item(Item::Anchor(anchor)) => !is_byzantine(receiver) || anchor.get_checkpoint().log != log,
        _ => true,
    });
    // The size that each node has learned over the contacts, so that the attack uses no other channel.
    let mut known_sizes: BTreeMap<NodeId, u64> = BTreeMap::new();
    for contact in plan.get_contacts() {
        network.run_until(contact.start.max(network.now));
        if network.get_replica(1002).get_final_state().chain.logs[&log].get_size() > 0 {
            return (Some(network.now.0 / HOUR_MS), network.get_highest_view());
        }
        let size = match contact.sender.is_center() {
            true => network.log_sizes[&log],
            false => known_sizes.get(&contact.sender).copied().unwrap_or(0),
        };
        let known_size = known_sizes.entry(contact.receiver).or_default();
        *known_size = size.max(*known_size);
        if has_merged_anchors && size > 0 && is_byzantine(contact.sender) && !is_byzantine(contact.receiver) {
            let message = Message::Item(network.forge.create_anchor(log, 0, size));
            network.replicas.get_mut(&contact.receiver).unwrap().handle_message(network.now, contact.sender, message);
        }
    }
    (None, network.get_highest_view())
}

#[test]
fn replace_a_censoring_proposer_as_soon_with_merged_anchors_as_without() {
    let (control_hours, view) = measure_censorship(10, false);
    assert!(control_hours.is_some_and(|hours| hours <= 72), "control_hours is {control_hours:?}");
    assert_eq!(measure_censorship(10, true), (control_hours, view));
}

/// Returns the hour of the first view change within two days, if the ground proposers hold items for `hold_hours`.
fn measure_replacement_hour(has_sequencer: bool, hold_hours: u64) -> Option<u64> {
    let mut spec = FleetSpec::new(31, 6).with_witness_votes();
    spec.parameters.has_sequencer = has_sequencer;
    spec.proposers[0] = PEER;
    let mut network = Network::new(Forge::new(&spec), &generate_plan(&spec, 96, 1), 1);
    network.tuning.gather_delay_ms += hold_hours * HOUR_MS;
    network.start_nodes(&list_nodes(&spec));
    let first_view = network.get_highest_view();
    for hour in 1..=48 {
        network.run_for_hours(1);
        if network.get_highest_view() > first_view {
            return Some(hour);
        }
    }
    None
}

#[test]
fn replace_a_ground_proposer_that_holds_items_for_six_hours() {
    for has_sequencer in [false, true] {
        assert_eq!(measure_replacement_hour(has_sequencer, 0), None);
        let hour = measure_replacement_hour(has_sequencer, 6);
        assert!(hour.is_some_and(|hour| hour <= 7), "hour is {hour:?}; has_sequencer is {has_sequencer}");
    }
}

#[test]
fn keep_an_honest_proposer_while_a_center_gives_its_anchors_only_to_satellites() {
    let spec = FleetSpec::new(31, 6).with_witness_votes();
    let plan = generate_plan(&spec, 120, 1);
    let mut network = Network::new(Forge::new(&spec), &plan, 1);
    network.byzantine_voters = (22..=31).collect();
    network.start_nodes(&list_nodes(&spec).into_iter().filter(|node| !(22..=31).contains(&node.0)).collect::<Vec<_>>());
    let log = get_log(5);
    network.log_sizes.remove(&log);
    // The gateway appears connected, and delivers no block and no anchor of a satellite.
    network.filter = Box::new(move |_, sender, receiver, message| match message {
        Message::Block(_) => sender != log.center,
        Message::Item(_) => receiver != log.center,
        _ => true,
    });
    let is_faulty = |node: NodeId| node == log.center || (22..=31).contains(&node.0);
    let contacts = plan.get_contacts().iter().filter(|contact| contact.start.0 < 72 * HOUR_MS);
    let attacks = contacts.filter(|contact| is_faulty(contact.sender) && contact.receiver.0 < 22);
    for (size, contact) in (1..).zip(attacks) {
        network.run_until(contact.start.max(network.now));
        let replica = network.replicas.get_mut(&contact.receiver).unwrap();
        let anchor = network.forge.create_anchor(log, replica.get_tip().state.chain.logs[&log].get_size(), size);
        replica.handle_message(network.now, contact.sender, Message::Item(anchor));
    }
    assert_eq!(network.get_highest_view(), View::default());
}
