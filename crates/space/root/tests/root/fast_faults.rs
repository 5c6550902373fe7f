//! The fast path under combined faults: lost disks, Byzantine satellites, and gateways that withhold or equivocate.

use crate::{HOUR_MS, MINUTE_MS, forge::*, network::*};
use orbital_protocol::*;
use orbital_root::*;

/// Returns a child of `parent` in the first view. Different values of `variant` give different blocks.
fn build_variant(forge: &Forge, parent: &TestBlock, variant: u64) -> TestBlock {
    let signed = forge.fleet.sign_queued_governance(0, 1000 * parent.header.height + variant, Vec::new());
    forge.build_block(parent, 0, vec![Item::Governance(signed.into())])
}

fn deliver_endorsed_block(replica: &mut Replica, forge: &Forge, block: &TestBlock) {
    deliver(replica, forge.sign_block(block, None));
    deliver(replica, forge.endorse_block(block));
}

fn transfer_messages(sender: &Replica, receiver: &mut Replica) {
    list_messages(sender).into_iter().for_each(|message| deliver(receiver, message));
}

/// The readmission has a certified base, so only its endorsement protects a higher block.
fn create_readmission_message(forge: &Forge, reports: &[RecoveryReport]) -> Message {
    let readmission = plan_readmission(&forge.fleet.context, &forge.genesis.create_snapshot(), reports).unwrap();
    let readmission = ReadmissionPlan { base: readmission.certified, ..readmission };
    let signed = forge.fleet.sign_queued_governance(0, 0, readmission.create_actions());
    Message::Item(Item::Governance(signed.into()))
}

fn create_small_forge() -> Forge {
    Forge::new(&FleetSpec { proposers: vec![NodeId(4)], ..create_fast_spec(4, 2, FastQuorum::High) })
}

/// The endorsed block may be final although no prepare certificate for it exists.
#[test]
fn keep_endorsed_block_that_relay_withholds_from_readmitted_satellite() {
    let forge = create_small_forge();
    let endorsed = forge.build_child(&forge.get_genesis_block(), 0, 0);
    let (mut gateway, mut satellite) =
        (forge.start_node(NodeId(1002), StoredState::Provisioned), forge.start_voter(StoredState::Lost));
    deliver_endorsed_block(&mut gateway, &forge, &endorsed);
    transfer_messages(&satellite, &mut gateway);

    deliver(&mut satellite, create_readmission_message(&forge, &[gateway.create_recovery_report()]));
    deliver(&mut satellite, forge.certify_view(1, &[2, 3, 4]));
    deliver(&mut satellite, forge.sign_block(&forge.build_child(&forge.get_genesis_block(), 1, 1), None));
    transfer_messages(&gateway, &mut satellite);
    assert_eq!((satellite.get_standing(), find_own_vote(&satellite, Phase::Prepare)), (Standing::Readmitted, None));

    let child = forge.build_child(&endorsed, 1, 1);
    deliver(&mut satellite, forge.sign_block(&child, None));
    assert_eq!(find_own_vote(&satellite, Phase::Prepare), Some(child.get_id()));
}

/// The faulty reporter alone holds the endorsement of `withheld`, and also reports two higher ones that no node relays.
#[test]
fn readmit_despite_withheld_unvotable_and_forged_endorsements() {
    let forge = create_small_forge();
    let withheld = forge.build_child(&forge.get_genesis_block(), 0, 0);
    let keys = forge.create_signer(NodeId(1099)).get_node_keys();
    let change = forge.fleet.sign_governance(0, vec![GovernanceAction::SetGateway { center: PEER, keys }]);
    let unvotable = forge.build_block(&withheld, 0, vec![Item::Governance(change.into())]);
    let [mut honest, mut faulty] = [1002, 1001].map(|node| forge.start_node(NodeId(node), StoredState::Provisioned));
    let mut satellite = forge.start_voter(StoredState::Lost);
    transfer_messages(&satellite, &mut honest);
    deliver(&mut honest, forge.sign_block(&withheld, None));
    for block in [&withheld, &unvotable] {
        deliver_endorsed_block(&mut faulty, &forge, block);
    }
    let unendorsed = forge.build_child(&withheld, 0, 0);
    let Message::Block(signed) = forge.sign_block(&unendorsed, None) else { unreachable!() };
    let mut report = faulty.create_recovery_report();
    report.blocks.push(signed);
    report.endorsements.push(Endorsement { block: unendorsed.get_id(), ..report.endorsements[0] });
    let readmission = create_readmission_message(&forge, &[honest.create_recovery_report(), report]);
    deliver(&mut honest, readmission);
    deliver(&mut honest, forge.certify_view(1, &[2, 3, 4]));
    transfer_messages(&honest, &mut satellite);
    assert_eq!((satellite.get_standing(), satellite.get_status().fast_lock_height), (Standing::Readmitted, 1));
}

/// 18 satellites are locked on one block. Each of three groups of nodes also gets three higher branches of its
/// own, with one Byzantine fast vote each. Those votes have one height, so no node accepts another group's.
#[test]
fn resume_although_nodes_hold_different_fast_votes_of_byzantine_satellites() {
    let spec = FleetSpec { proposers: vec![PEER], ..create_fast_spec(31, 2, FastQuorum::High) };
    let mut network = Network::start(&spec, 400, 1);
    network.stop_nodes(&[28, 29, 30, 31].map(NodeId));
    let (forge, genesis) = (network.forge.clone(), network.forge.get_genesis_block());
    let (locked, view_change) = (build_variant(&forge, &genesis, 0), forge.certify_view(1, &Vec::from_iter(1..=21)));
    for (node, replica) in &mut network.replicas {
        deliver(replica, Message::Summary(Default::default()));
        if node.0 > 18 {
            deliver(replica, view_change.clone());
        }
        deliver_endorsed_block(replica, &forge, &locked);
        deliver(replica, Message::Votes(forge.sign_votes(Phase::Fast, &locked, &[1])));
        deliver(replica, view_change.clone());
        for voter in 29..=31 {
            let parent = build_variant(&forge, &genesis, u64::from(100 * (node.0 % 3) + voter));
            let leaf = build_variant(&forge, &parent, 0);
            deliver(replica, forge.sign_block(&parent, None));
            deliver_endorsed_block(replica, &forge, &leaf);
            deliver(replica, Message::Votes(forge.sign_votes(Phase::Fast, &leaf, &[voter])));
        }
    }
    network.wait_until(300, |network| network.replicas[&PEER].get_final_height() > 0);
    network.wait_for_finality(48);
}

/// Denials precede pending items and complaints in a pass, so their number must not grow with the endorsed blocks.
#[test]
fn relay_denials_only_of_contested_blocks() {
    let forge = Forge::new(&FleetSpec { proposers: vec![NodeId(31)], ..create_fast_spec(31, 2, FastQuorum::High) });
    let mut satellite = forge.start_voter(StoredState::Provisioned);
    deliver(&mut satellite, forge.certify_view(1, &Vec::from_iter(2..=22)));
    let mut gateway = forge.start_node(NodeId(1002), StoredState::Provisioned);
    let mut blocks: Vec<_> =
        (0..100).map(|variant| build_variant(&forge, &forge.get_genesis_block(), variant)).collect();
    blocks.sort_by_key(TestBlock::get_id);
    for block in &blocks {
        deliver_endorsed_block(&mut satellite, &forge, block);
        deliver_endorsed_block(&mut gateway, &forge, block);
    }
    satellite.open_session(MissionTime::ZERO, PEER, SessionKind::Pass);
    deliver(&mut satellite, list_messages(&gateway).remove(0));
    let messages = std::iter::from_fn(|| satellite.poll_message(MissionTime::ZERO, PEER));
    assert_eq!(messages.filter(|message| matches!(message, Message::Denials(_))).count(), 4);
}

/// A gateway can sign a rejoin request at will, and keep it from the proposer.
#[test]
fn keep_proposer_if_gateway_of_pass_withholds_its_own_rejoin_request() {
    let forge = create_small_forge();
    for (requester, is_complaint_expected) in [(NodeId(1002), true), (PEER, false)] {
        let mut satellite = forge.start_voter(StoredState::Provisioned);
        let request = forge.start_node(requester, StoredState::Provisioned).list_pending_items().remove(0);
        deliver(&mut satellite, Message::Item(request));
        let now = MissionTime(HOUR_MS);
        satellite.open_session(now, PEER, SessionKind::Pass);
        satellite.handle_message(now, PEER, forge.sign_sequencer_heartbeat(now));
        satellite.handle_message(now, PEER, Message::Summary(Default::default()));
        while satellite.poll_message(now, PEER).is_some() {}
        satellite.handle_timeout(now.add_ms(5 * MINUTE_MS));
        assert_eq!(satellite.get_status().is_complaining, is_complaint_expected, "requester {requester}");
    }
}
