//! The fast path in a whole fleet.

use crate::{forge::*, network::*};
use orbital_protocol::*;
use orbital_root::*;

fn get_head_phase(network: &Network) -> Option<Phase> {
    Some(network.replicas[&PEER].get_snapshot().head.certificate.as_ref()?.phase)
}

/// Waits for a fast certificate of a block that does not exist yet.
#[track_caller]
fn wait_for_fast_head(network: &mut Network) {
    let tip_height = network.replicas[&PEER].get_tip().id.height;
    network.wait_until(96, |network| {
        network.replicas[&PEER].get_final_height() > tip_height && get_head_phase(network) == Some(Phase::Fast)
    });
}

/// Every gateway endorses `branch_count` children of genesis, and the satellites lock on them in turn. Then the last
/// `silent_count` satellites stop.
fn start_with_equivocation(fast_quorum: FastQuorum, branch_count: u64, silent_count: u16) -> Network {
    let spec = FleetSpec { proposers: vec![PEER], ..create_fast_spec(31, 2, fast_quorum) };
    let mut network = Network::start(&spec, 500, 1);
    let forge = network.forge.clone();
    for satellite in 1..=31 {
        let size = 1 + u64::from(satellite) % branch_count;
        let signed = forge.fleet.sign_queued_governance(0, size, Vec::new());
        let block = forge.build_block(&forge.get_genesis_block(), 0, vec![Item::Governance(signed.into())]);
        let replica = network.replicas.get_mut(&NodeId(satellite)).unwrap();
        deliver(replica, Message::Summary(Default::default()));
        deliver(replica, forge.sign_block(&block, None));
        deliver(replica, forge.endorse_block(&block));
        assert_eq!(replica.get_status().fast_lock_height, 1);
    }
    network.stop_nodes(&Vec::from_iter((32 - silent_count..=31).map(NodeId)));
    network
}

#[test]
fn fall_back_to_two_phases_while_gateway_is_down() {
    let mut network = Network::start(&create_fast_spec(7, 4, FastQuorum::Low), 300, 1);
    wait_for_fast_head(&mut network);
    network.stop_nodes(&[NodeId(1004)]);
    network.run_for_hours(1);
    network.wait_for_finality(24);
    assert_eq!(get_head_phase(&network), Some(Phase::Commit));
    assert!(!network.replicas[&PEER].is_fast_path_open());
    network.start_node(NodeId(1004), StoredState::Lost);
    wait_for_fast_head(&mut network);
    assert!(network.replicas[&PEER].is_fast_path_open());
    assert_eq!(network.get_highest_view(), View::default());
}

#[test]
fn enable_fast_path_in_new_committee_epoch() {
    let mut network = Network::start(&create_fast_spec(7, 2, FastQuorum::Off), 200, 1);
    network.run_for_hours(24);
    assert_eq!(get_head_phase(&network), Some(Phase::Commit));
    let signed =
        network.forge.fleet.sign_governance(0, vec![GovernanceAction::EnableFastPath { quorum: FastQuorum::High }]);
    network.submit_item(PEER, &Item::Governance(signed.into()));
    wait_for_fast_head(&mut network);
    let head = network.replicas[&PEER].get_snapshot();
    assert_eq!((head.handovers.len(), network.forge.fleet.create_verifier().verify_snapshot(head)), (1, Ok(())));
}

#[test]
fn resume_after_all_gateways_equivocate() {
    let cases =
        [(FastQuorum::High, 2, 0), (FastQuorum::High, 2, 4), (FastQuorum::High, 9, 4), (FastQuorum::Medium, 2, 0)];
    map_in_parallel(&cases, |&(fast_quorum, branch_count, silent_count)| {
        let mut network = start_with_equivocation(fast_quorum, branch_count, silent_count);
        let hours = network.wait_until(200, |network| network.replicas[&PEER].get_final_height() > 0);
        println!("{fast_quorum}, {branch_count} branches, {silent_count} silent: resumed after {hours} hours");
        network.wait_for_finality(48);
    });
}

#[test]
fn halt_below_default_quorum_until_emergency_release() {
    map_in_parallel(&[(FastQuorum::Medium, 1), (FastQuorum::Low, 0)], |&(fast_quorum, silent_count)| {
        let mut network = start_with_equivocation(fast_quorum, 2, silent_count);
        network.run_for_hours(48);
        let (fleet, gateway) = (&network.forge.fleet, &network.replicas[&PEER]);
        assert_eq!(gateway.get_final_height(), 0);
        let reports = [gateway.create_recovery_report()];
        let (block, _) = plan_emergency_release(&fleet.context, gateway.get_snapshot(), &reports).unwrap();
        let signed = fleet.sign_queued_governance(0, 0, vec![GovernanceAction::ReleaseFastLock { block }]);
        network.submit_item(PEER, &Item::Governance(signed.into()));
        println!("{fast_quorum}: resumed {} hours after the release", network.wait_for_finality(200));
    });
}
