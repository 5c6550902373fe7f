//! The sequencer under faults of the gateways. All times are virtual.

mod byzantine;
mod endorsements;
mod network;

use network::{Disk, Network};
use orbital_fixtures::create_stand_in_signer;
use orbital_protocol::*;
use orbital_root::{Item, Tuning};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MINUTE_MS: u64 = 60_000;

/// Submits an anchor, and checks that it is released within `extra_delay_ms` of the root's own gathering delay.
fn assert_anchored_within(network: &mut Network, extra_delay_ms: u64) {
    network.run_for(Tuning::default().block_interval_ms);
    network.submit_anchor(0);
    network.run_for(Tuning::default().gather_delay_ms + extra_delay_ms);
    assert!(network.is_everything_anchored());
}

#[test]
fn release_block_after_four_wan_delays() {
    for center_count in [1, 2, 6, 24] {
        let mut network = Network::new(center_count, 0);
        assert_anchored_within(&mut network, 250);
        assert_anchored_within(&mut network, 250);
    }
}

#[test]
fn keep_one_view_through_idle_day() {
    let mut network = Network::new(6, 0);
    let (_, view) = network.get_leader();
    network.run_for(24 * 60 * MINUTE_MS);
    for gateway in network.list_running() {
        let status = gateway.sequencer.get_status().unwrap().core;
        assert_eq!((status.view, gateway.root.get_tip().id.height), (view, 0));
        assert!(gateway.root.get_sequencer_deadline().unwrap() > network.now, "the last heartbeat is overdue");
    }
}

#[test]
fn continue_without_two_leaders_and_resume_after_losing_quorum() {
    let mut network = Network::new(6, 0);
    let stopped_indexes = [(); 3].map(|()| {
        assert_anchored_within(&mut network, 250);
        let (leader_index, _) = network.get_leader();
        network.stop_gateway(leader_index);
        leader_index
    });
    network.submit_anchor(0);
    network.run_for(60 * MINUTE_MS);
    assert!(!network.is_everything_anchored());
    assert!(network.list_running().all(|gateway| gateway.sequencer.get_deadline().is_none()));
    network.start_gateway(stopped_indexes[0]);
    network.run_for(MINUTE_MS);
    assert!(network.is_everything_anchored());
}

#[test]
fn resume_after_all_gateways_restart_at_any_moment() {
    let mut network = Network::new(6, 0);
    for offset_ms in (0..400).step_by(30) {
        let anchor = network.create_anchor(0);
        network.submit_item(&anchor);
        network.run_for(Tuning::default().gather_delay_ms + offset_ms);
        (0..6).for_each(|index| network.stop_gateway(index));
        (0..6).for_each(|index| network.start_gateway(index));
        network.submit_item(&anchor);
        network.run_for(2 * MINUTE_MS);
        assert!(network.is_everything_anchored(), "restart after {offset_ms} ms");
    }
}

#[test]
fn replace_leader_that_censors_one_center() {
    let mut network = Network::new(6, 0);
    let (leader_index, view) = network.get_leader();
    network.censorship = Some((leader_index, network.get_node(2)));
    network.submit_anchor(2);
    network.run_for(1_000);
    for _ in 0..20 {
        network.submit_anchor(1);
        network.run_for(2_000);
    }
    assert_eq!(network.get_leader().1, view + 1);
    network.run_for(MINUTE_MS);
    assert!(network.is_everything_anchored());
}

#[test]
fn continue_after_gateway_key_changes() {
    let mut network = Network::new(6, 0);
    let next_signer = create_stand_in_signer([9; 32]);
    let action = GovernanceAction::SetGateway { center: network.get_node(3), keys: next_signer.get_node_keys() };
    network.next_signers.insert(3, next_signer);
    network.stop_gateway(3);
    network.start_gateway(3);
    let sequence = network.list_running().next().unwrap().root.get_final_state().registry.governance_sequence;
    network.submit_item(&Item::Governance(network.fleet.sign_governance(sequence, vec![action]).into()));
    network.run_for(MINUTE_MS);
    assert!(network.list_running().all(|gateway| gateway.root.get_tip().id.height == 1));
    network.stop_gateway(0);
    network.stop_gateway(1);
    assert_anchored_within(&mut network, 250);
}

/// One gateway has a twin, or loses its disk. The network checks that no height is signed twice.
#[test]
fn keep_one_chain_under_random_faults() {
    for seed in 0..40 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let twin_count = usize::from(seed % 2 == 0);
        let mut network = Network::new(6, twin_count);
        let process_count = network.gateways.len();
        let mut anchors = Vec::new();
        for _ in 0..60 {
            let index = rng.random_range(0..process_count);
            match rng.random_range(0..8) {
                0 => network.stop_gateway(index),
                1 | 2 => (0..process_count).for_each(|index| network.start_gateway(index)),
                3 if twin_count == 0 => {
                    network.stop_gateway(0);
                    network.disks[0] = Disk::default();
                }
                3..=5 => (0..process_count).for_each(|peer| network.set_connected(index, peer, rng.random_bool(0.7))),
                _ => {
                    anchors.push(network.create_anchor(rng.random_range(0..6)));
                    network.submit_item(anchors.last().unwrap());
                }
            }
            let max_gap_ms = [300, 4_000, 30_000][rng.random_range(0..3)];
            network.run_for(rng.random_range(0..max_gap_ms));
        }
        (6..process_count).for_each(|index| network.stop_gateway(index));
        (0..6).for_each(|index| network.start_gateway(index));
        (0..36).for_each(|pair| network.set_connected(pair / 6, pair % 6, true));
        anchors.iter().for_each(|anchor| network.submit_item(anchor));
        network.run_for(10 * MINUTE_MS);
        assert!(network.is_everything_anchored(), "seed {seed}");
    }
}

#[test]
fn continue_after_any_number_of_gateways_lose_their_disks() {
    let mut stalled_cases = Vec::new();
    for (wiped_count, first_index) in (2..=5).flat_map(|count| (0..6).map(move |index| (count, index))) {
        let mut network = Network::new(6, 0);
        (0..2).for_each(|_| assert_anchored_within(&mut network, 250));
        let wiped_indexes = (first_index..first_index + wiped_count).map(|index| index % 6);
        for index in wiped_indexes.clone() {
            network.stop_gateway(index);
            network.disks[index] = Disk::default();
        }
        wiped_indexes.for_each(|index| network.start_gateway(index));
        network.submit_anchor(0);
        network.run_for(10 * MINUTE_MS);
        if !network.is_everything_anchored() {
            stalled_cases.push((wiped_count, first_index));
        }
    }
    assert_eq!(stalled_cases, []);
}

/// The four commit heartbeats from height 1 of the core before they hear of the other two.
#[test]
fn continue_after_quorum_without_sequencer_state_has_run_alone() {
    for block_count in [1, 6, 12] {
        let mut network = Network::new(6, 0);
        (0..block_count).for_each(|_| assert_anchored_within(&mut network, 250));
        (0..6).for_each(|index| network.stop_gateway(index));
        for index in 0..4 {
            network.disks[index].sequencer = None;
            network.start_gateway(index);
        }
        network.run_for(30 * MINUTE_MS);
        assert_anchored_within(&mut network, MINUTE_MS);
        (4..6).for_each(|index| network.start_gateway(index));
        network.run_for(MINUTE_MS);
        network.submit_anchor(0);
        network.run_for(10 * MINUTE_MS);
        assert!(network.is_everything_anchored(), "the sequencer stalls with block_count {block_count}");
        // A gateway on the other chain of the core jumps once its peers have pruned the first conflicting block.
        network.run_for(48 * 60 * MINUTE_MS);
        network.stop_gateway(0);
        assert_anchored_within(&mut network, 5 * MINUTE_MS);
    }
}

#[test]
fn continue_beyond_term_65535() {
    let mut network = Network::new(6, 0);
    for term in [65_535, 65_536, 65_537] {
        network.enter_term(term);
        assert_anchored_within(&mut network, 5 * MINUTE_MS);
    }
}
