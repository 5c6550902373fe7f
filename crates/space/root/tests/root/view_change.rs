//! Dead, censoring and returning proposers, and the absence of cascades.

use crate::{HOUR_MS, MINUTE_MS, forge::*, network::*};
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::*;
use orbital_root::*;

const LOCK_RULES: [LockRule; 2] = [LockRule::Reports, LockRule::Unlock];

/// Six centers with a sequencer, followed by three gateways and the satellites.
fn create_sequencer_spec(lock_rule: LockRule) -> FleetSpec {
    let mut spec = create_spec(10, 6, lock_rule);
    spec.parameters.has_sequencer = true;
    spec.proposers.splice(0..0, [1004, 1005, 1001].map(NodeId));
    spec
}

#[test]
fn skip_dead_proposers_in_one_view_change() {
    for lock_rule in LOCK_RULES {
        let mut network = Network::start(&create_spec(13, 2, lock_rule), 120, 1);
        network.run_for_hours(12);
        network.stop_nodes(&[1, 2, 3].map(NodeId));
        network.run_for_hours(1);
        network.wait_for_finality(72);
        assert_eq!(network.get_highest_view(), create_view(4));
    }
}

#[test]
fn replace_a_proposer_that_censors_one_center() {
    for lock_rule in LOCK_RULES {
        let mut network = Network::start(&create_spec(10, 2, lock_rule), 120, 2);
        network.filter = Box::new(
            |_, _, receiver, message| !matches!(message, Message::Item(Item::Anchor(anchor)) if receiver == NodeId(1) && anchor.get_checkpoint().log == get_log(1)),
        );
        network.run_for_hours(12);
        network.wait_for_finality(60);
        network.run_for_hours(24);
        assert_eq!(network.get_highest_view(), create_view(2));
    }
}

#[test]
fn keep_the_view_through_missed_passes_drift_and_byzantine_complaints() {
    let spec = create_spec(31, 6, LockRule::Unlock);
    let plan = generate_plan(&spec, 144, 3);
    let drift_contact = |contact: &Contact| {
        let drift_ms = contact.start.0 / 7 % (30 * MINUTE_MS);
        Contact { start: contact.start.add_ms(drift_ms), end: contact.end.add_ms(drift_ms), ..*contact }
    };
    let actual =
        ContactPlan::new(plan.get_contacts().iter().filter(|contact| contact.start.0 % 10 >= 3).map(drift_contact));
    let mut network = Network::new(Forge::new(&spec), &actual, 3);
    network.plan = plan.into();
    network.byzantine_voters = (22..=31).collect();
    network.start_nodes(&list_nodes(&spec).into_iter().filter(|node| !(22..=31).contains(&node.0)).collect::<Vec<_>>());
    network.run_for_hours(96);
    network.wait_for_finality(48);
    assert_eq!(network.get_highest_view(), create_view(1));
}

#[test]
fn keep_the_view_through_days_without_a_quorum() {
    let mut network = Network::start(&create_spec(10, 2, LockRule::Unlock), 200, 4);
    let stopped = [7, 8, 9, 10].map(NodeId);
    network.run_for_hours(12);
    network.stop_nodes(&stopped);
    network.run_for_hours(24);
    let final_height = network.final_hashes.len();
    network.run_for_hours(96);
    assert_eq!(network.final_hashes.len(), final_height);
    network.start_nodes(&stopped);
    network.wait_for_finality(24);
    assert_eq!(network.get_highest_view(), create_view(1));
}

#[test]
fn leave_a_stopped_sequencer_and_return_to_it() {
    for lock_rule in LOCK_RULES {
        let mut network = Network::start(&create_sequencer_spec(lock_rule), 120, 5);
        network.run_for_hours(12);
        network.wait_for_finality(12);
        assert_eq!(network.get_highest_view(), View::default());
        let stopped = [1004, 1005, 1006].map(NodeId);
        network.stop_nodes(&stopped);
        network.run_for_hours(1);
        network.wait_for_finality(36);
        assert_eq!(network.get_highest_view(), create_view(3));
        network.start_nodes(&stopped);
        network.wait_until(24, |network| network.get_highest_view().term == 1);
        network.wait_for_finality(24);
        assert_eq!(network.get_highest_view(), View { term: 1, rank: 0 });
    }
}

#[test]
fn keep_the_sequencer_when_a_minority_of_gateways_is_cut_off() {
    let mut network = Network::start(&create_sequencer_spec(LockRule::Unlock), 72, 6);
    let is_cut_off = |node: NodeId| node.0 >= 1005;
    network.filter = Box::new(move |_, sender, receiver, message| {
        let crosses_partition =
            sender.is_center() && receiver.is_center() && is_cut_off(sender) != is_cut_off(receiver);
        let is_heartbeat =
            matches!(message, Message::Heartbeat(signed) if signed.heartbeat.source == Proposer::Sequencer);
        !(crosses_partition || (is_cut_off(sender) && is_heartbeat))
    });
    network.run_for_hours(48);
    network.wait_for_finality(24);
    assert_eq!(network.get_highest_view(), View::default());
}

#[test]
fn change_the_view_once_when_the_wan_splits_in_half() {
    let mut network = Network::start(&create_sequencer_spec(LockRule::Unlock), 96, 8);
    network.filter = Box::new(|_, sender, receiver, _| {
        sender.is_satellite() || receiver.is_satellite() || (sender.0 > 1003) == (receiver.0 > 1003)
    });
    network.is_sequencer_stopped = true;
    network.run_for_hours(72);
    network.wait_for_finality(24);
    assert_eq!(network.get_replica(1).get_status().view_change_count, 1);
}

#[test]
fn hand_over_to_satellites_when_the_gateways_censor() {
    for lock_rule in LOCK_RULES {
        let mut network = Network::start(&create_sequencer_spec(lock_rule), 240, 7);
        // The sequencer's leader and the first three ranks keep sending heartbeats.
        network.censoring_gateways = [1001, 1004, 1005].map(NodeId).into();
        network.run_for_hours(1);
        network.wait_for_finality(220);
        assert_eq!(network.get_replica(1001).get_snapshot().head.header.view, create_view(4));
    }
}

#[test]
fn keep_proposing_after_the_clock_steps_back() {
    let forge = Forge::create_small(LockRule::Unlock);
    let future = MissionTime(1000 * HOUR_MS);
    let mut proposer = Replica::new(forge.create_config(NodeId(4)), StoredState::Provisioned, future);
    proposer.handle_message(future, PEER, Message::Summary(Default::default()));
    for (now, size) in [(future, 0), (MissionTime::ZERO, 8)] {
        proposer.submit_item(now, forge.create_anchor(get_log(0), size, size + 8));
        proposer.handle_timeout(now.add_ms(MINUTE_MS));
    }
    assert_eq!(proposer.get_status().tip_height, 2);
    assert!(proposer.get_deadline() < MissionTime(HOUR_MS));
}
