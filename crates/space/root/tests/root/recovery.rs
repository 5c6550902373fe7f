//! Restarts with intact, empty and old disks.

use crate::{forge::*, network::*};
use orbital_protocol::*;
use orbital_root::*;

fn start_fleet(seed: u64) -> (Network, FleetSpec) {
    let spec = create_spec(7, 2, LockRule::Unlock);
    let mut network = Network::start(&spec, 160, seed);
    network.run_for_hours(24);
    (network, spec)
}

fn wait_for_incarnation(network: &mut Network, satellite: u16) {
    network.wait_until(48, |network| {
        let replica = network.get_replica(satellite);
        replica.is_voting() && replica.get_final_state().get_incarnation(NodeId(satellite)) == 1
    });
}

#[test]
fn keep_variant_tags_of_stored_state() {
    let [two_phase, witness] = [LockRule::Reports, LockRule::Unlock].map(|lock_rule| {
        let forge = Forge::create_small(lock_rule);
        let mut replica = forge.start_voter(StoredState::Provisioned);
        deliver(&mut replica, forge.sign_block(&forge.build_child(&forge.get_genesis_block(), 1, 0), None));
        StoredState::Restored(replica.take_durable_state().unwrap())
    });
    let states = [StoredState::Lost, StoredState::Provisioned, two_phase, witness];
    assert_eq!(states.map(|state| codec::encode(&state)[0]), [0, 1, 2, 4]);
}

#[test]
fn resume_after_all_nodes_restart_at_once() {
    let (mut network, spec) = start_fleet(1);
    network.stop_nodes(&list_nodes(&spec));
    network.start_nodes(&list_nodes(&spec));
    network.run_for_hours(1);
    network.wait_for_finality(36);
    assert!(network.get_replica(1001).get_final_state().chain.rejoins.is_empty());
    assert_eq!(network.get_highest_view(), create_view(1));
}

#[test]
fn count_a_rejoined_satellite_toward_the_quorum() {
    let (mut network, _) = start_fleet(2);
    network.start_node(NodeId(3), StoredState::Lost);
    assert_eq!(network.get_replica(3).get_status().voting_status, VotingStatus::Rejoining);
    wait_for_incarnation(&mut network, 3);
    network.stop_nodes(&[6, 7].map(NodeId));
    network.wait_for_finality(48);
}

#[test]
fn rejoin_after_a_restart_from_an_old_disk() {
    let (mut network, _) = start_fleet(3);
    let old_disk = network.disks[&NodeId(3)].clone();
    network.run_for_hours(12);
    network.start_node(NodeId(3), StoredState::Restored(old_disk));
    wait_for_incarnation(&mut network, 3);
}

#[test]
fn replace_a_proposer_that_lost_its_disk() {
    let (mut network, _) = start_fleet(4);
    network.start_node(NodeId(1), StoredState::Lost);
    network.run_for_hours(1);
    network.wait_for_finality(72);
    wait_for_incarnation(&mut network, 1);
}

#[test]
fn treat_the_disk_of_another_node_as_lost() {
    let (mut network, _) = start_fleet(5);
    network.start_node(NodeId(3), StoredState::Restored(network.disks[&NodeId(4)].clone()));
    assert_eq!(network.get_replica(3).get_status().voting_status, VotingStatus::Rejoining);
}

#[test]
fn keep_anchors_that_arrive_before_an_empty_gateway_catches_up() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut gateway = Replica::new(forge.create_config(NodeId(1002)), StoredState::Lost, MissionTime::ZERO);
    for size in [8, 16] {
        gateway.submit_item(MissionTime::ZERO, forge.create_anchor(get_log(0), size, size + 8));
    }
    deliver(&mut gateway, forge.create_jump(&forge.build_child(&forge.get_genesis_block(), 1, 0), &[2, 3, 4]));
    assert_eq!(gateway.get_status().pending_item_count, 2);
}

#[test]
fn keep_the_view_when_a_proposing_gateway_loses_its_disk() {
    let mut spec = create_spec(7, 2, LockRule::Unlock);
    spec.proposers.insert(0, PEER);
    let mut network = Network::start(&spec, 96, 6);
    network.run_for_hours(24);
    network.start_node(PEER, StoredState::Lost);
    network.run_for_hours(24);
    network.wait_for_finality(24);
    assert_eq!(network.get_highest_view(), create_view(1));
}
