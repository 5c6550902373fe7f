//! A root that has lost the state of more than a third of its satellites.

use crate::{forge::*, network::*};
use orbital_protocol::*;
use orbital_root::*;
use std::sync::Arc;

const QUORUM: &[u16] = &[2, 3, 4];
const LOCK_RULES: [LockRule; 2] = [LockRule::Reports, LockRule::Unlock];

fn draft_readmission<'a>(forge: &Forge, reporters: impl Iterator<Item = &'a Replica> + Clone) -> ReadmissionPlan {
    let head = reporters.clone().map(Replica::get_snapshot).max_by_key(|head| head.head.header.get_position());
    let reports: Vec<_> = reporters.map(Replica::create_recovery_report).collect();
    plan_readmission(&forge.fleet.create_verifier(), head.unwrap(), &reports).unwrap()
}

fn sign_readmission(forge: &Forge, readmission: ReadmissionPlan) -> Item {
    Item::Governance(forge.fleet.sign_queued_governance(0, 0, readmission.create_actions()).into())
}

/// Checks that the root has stopped, readmits `satellite_count` satellites, and waits until they have rejoined.
fn readmit_satellites(network: &mut Network, satellite_count: usize) {
    network.run_for_hours(24);
    let height = network.get_replica(1001).get_final_height();
    network.run_for_hours(24);
    assert_eq!(network.get_replica(1001).get_final_height(), height);

    let readmission = draft_readmission(&network.forge, network.replicas.range(PEER..).map(|(_, replica)| replica));
    assert_eq!(readmission.requests.len(), satellite_count);
    let base = readmission.base;
    network.submit_item(PEER, &sign_readmission(&network.forge, readmission));
    let hours = network.wait_for_finality(96);
    println!("{satellite_count} satellites: finality resumed after {hours} h");
    network.wait_until(48, |network| network.replicas.range(..PEER).all(|(_, replica)| replica.is_voting()));
    assert_eq!(network.final_hashes[&base.height], base.hash);
    network.wait_until(24, |network| network.get_replica(1001).get_final_state().registry.governance_sequence == 1);
}

#[test]
fn resume_after_eleven_of_thirty_one_satellites_are_wiped() {
    let mut network = Network::start(&FleetSpec::new(31, 6).with_witness_votes(), 240, 1);
    network.run_for_hours(24);
    (1..=11).for_each(|number| network.start_node(NodeId(number), StoredState::Lost));
    readmit_satellites(&mut network, 11);
}

#[test]
fn resume_after_repeated_wipes_or_rollbacks() {
    let cases: Vec<_> =
        LOCK_RULES.into_iter().flat_map(|lock_rule| (0..10).map(move |seed| (lock_rule, seed))).collect();
    map_in_parallel(&cases, |&(lock_rule, seed)| {
        let mut network = Network::start(&create_spec(7, 2, lock_rule), 300, seed);
        network.run_for_hours(12);
        let old_disks = network.disks.clone();
        network.run_for_hours(24);
        let satellite_count = 3 + seed as u16 % 5;
        // The second loss leaves a request with an obsolete nonce in every pool.
        for _ in 0..2 {
            for satellite in (1..=satellite_count).map(NodeId) {
                let old_disk = StoredState::Restored(old_disks[&satellite].clone());
                network.start_node(satellite, if seed < 5 { StoredState::Lost } else { old_disk });
            }
            network.run_for_hours(12);
        }
        readmit_satellites(&mut network, satellite_count.into());
    });
}

/// Returns satellite 1 after a wipe, with a block of view 1, and a readmission from that block.
fn start_wiped(forge: &Forge) -> (Replica, TestBlock, ReadmissionPlan) {
    let mut replica = forge.start_voter(StoredState::Lost);
    let base = forge.build_child(&forge.get_genesis_block(), 1, 0);
    deliver(&mut replica, forge.sign_block(&base, None));
    let readmission = ReadmissionPlan {
        base: base.get_id(),
        certified: base.get_id(),
        ..draft_readmission(forge, [&replica].into_iter())
    };
    (replica, base, readmission)
}

fn deliver_all(replica: &mut Replica, forge: &Forge, base: &TestBlock, readmission: Item) {
    deliver(replica, Message::Item(readmission));
    deliver(replica, forge.create_certificate(Phase::Prepare, base, QUORUM));
    deliver(replica, forge.certify_view(2, QUORUM));
}

#[test]
fn vote_only_with_readmission_and_its_base_and_a_later_view() {
    let forge = Forge::create_small(LockRule::Unlock);
    for last_index in 0..3 {
        let (mut replica, base, readmission) = start_wiped(&forge);
        let mut messages = vec![
            Message::Item(sign_readmission(&forge, readmission)),
            forge.create_certificate(Phase::Prepare, &base, QUORUM),
            forge.certify_view(2, QUORUM),
        ];
        let last_message = messages.remove(last_index);
        messages.into_iter().for_each(|message| deliver(&mut replica, message));
        assert_eq!(replica.get_status().voting_status, VotingStatus::Rejoining, "without message {last_index}");
        deliver(&mut replica, last_message);
        assert_eq!((replica.get_status().voting_status, replica.is_voting()), (VotingStatus::Readmitted, false));
    }
}

#[test]
fn lock_readmitted_satellite_on_the_base_without_voting_for_it() {
    let forge = Forge::create_small(LockRule::Unlock);
    let (mut replica, base, readmission) = start_wiped(&forge);
    deliver_all(&mut replica, &forge, &base, sign_readmission(&forge, readmission));
    let mut misled = replica.clone();
    deliver(&mut misled, forge.sign_block(&forge.build_child(&forge.get_genesis_block(), 2, 1), None));
    assert_eq!([Phase::Prepare, Phase::Commit].map(|phase| find_own_vote(&misled, phase)), [None, None]);

    let child = forge.build_child(&base, 2, 1);
    deliver(&mut replica, forge.sign_block(&child, None));
    assert_eq!(find_own_vote(&replica, Phase::Prepare), Some(child.get_id()));
    // The quorum is still three of four.
    deliver(&mut replica, Message::Votes(forge.sign_votes(Phase::Prepare, &child, &[2])));
    assert_eq!(replica.get_status().certified_height, base.header.height);
}

#[test]
fn report_the_base_as_the_lock_of_a_readmitted_satellite() {
    let forge = Forge::create_small(LockRule::Reports);
    let (mut replica, base, readmission) = start_wiped(&forge);
    deliver_all(&mut replica, &forge, &base, sign_readmission(&forge, readmission));
    assert_eq!(find_own_report(&replica).unwrap().lock, base.get_id().into());
}

#[test]
fn ignore_readmission_of_an_earlier_start_or_without_enough_signatures() {
    let forge = Forge::create_small(LockRule::Unlock);
    let (mut replica, base, readmission) = start_wiped(&forge);
    let Item::Governance(mut signed) = sign_readmission(&forge, readmission) else { unreachable!() };

    let config = ReplicaConfig { entropy: [1; 32], ..forge.create_config(NodeId(1)) };
    let mut wiped_again = Replica::new(config, StoredState::Lost, MissionTime::ZERO);
    deliver(&mut wiped_again, forge.sign_block(&base, None));
    deliver_all(&mut wiped_again, &forge, &base, Item::Governance(signed.clone()));
    assert_eq!(wiped_again.get_status().voting_status, VotingStatus::Rejoining);

    Arc::make_mut(&mut signed).signatures.pop();
    deliver_all(&mut replica, &forge, &base, Item::Governance(signed));
    assert_eq!(replica.get_status().voting_status, VotingStatus::Rejoining);
}

#[test]
fn keep_the_lock_of_an_intact_satellite() {
    let forge = Forge::create_small(LockRule::Unlock);
    let (_, lock, readmission) = start_wiped(&forge);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    deliver(&mut replica, forge.sign_block(&lock, None));
    let readmission = ReadmissionPlan {
        base: forge.get_genesis_block().get_id(),
        certified: forge.get_genesis_block().get_id(),
        ..readmission
    };
    deliver_all(&mut replica, &forge, &lock, sign_readmission(&forge, readmission));
    deliver(&mut replica, forge.sign_block(&forge.build_child(&forge.get_genesis_block(), 2, 1), None));
    assert_eq!((replica.is_voting(), replica.get_tip().id.view), (true, create_view(2)));
    assert_eq!(find_own_vote(&replica, Phase::Prepare), None);
}

#[test]
fn report_the_incarnation_of_a_certified_rejoin() {
    let forge = Forge::create_small(LockRule::Reports);
    let mut replica = forge.start_voter(StoredState::Lost);
    let rejoin = Item::Rejoin(replica.create_recovery_report().rejoins.remove(0).into());
    let base = forge.build_block(&forge.get_genesis_block(), 1, vec![rejoin]);
    deliver(&mut replica, forge.sign_block(&base, None));
    let readmission = ReadmissionPlan {
        base: base.get_id(),
        certified: base.get_id(),
        ..draft_readmission(&forge, [&replica].into_iter())
    };
    deliver_all(&mut replica, &forge, &base, sign_readmission(&forge, readmission));
    let report = find_own_report(&replica).unwrap();
    assert_eq!((report.incarnation, report.lock), (1, base.get_id().into()));
}

#[test]
fn plan_from_the_highest_valid_report() {
    let forge = Forge::create_small(LockRule::Unlock);
    let chain = forge.build_chain(&forge.get_genesis_block(), 1, 3);
    let rejoins = forge.start_voter(StoredState::Lost).create_recovery_report().rejoins;
    let create_report = |index: usize, signers: &[u16]| {
        let Message::View(certificate) = forge.certify_view(2 + index as u16, signers) else { unreachable!() };
        RecoveryReport {
            lock_reports: Vec::new(),
            prepare_certificate: Some(forge.certify_block(Phase::Prepare, &chain[index], signers)),
            view_certificate: Some(Arc::unwrap_or_clone(certificate)),
            rejoins: rejoins.clone(),
            locked_anchors: Vec::new(),
            witness_votes: Vec::new(),
            witnessed_anchors: Vec::new(),
            blocks: Vec::new(),
        }
    };
    let mut reports = [create_report(1, QUORUM), create_report(0, QUORUM), create_report(2, &[3, 4])];
    reports[2].rejoins[0].request.satellite = NodeId(2);
    let head = forge.genesis.create_snapshot();
    let readmission = plan_readmission(&forge.fleet.create_verifier(), &head, &reports).unwrap();
    assert_eq!(
        (readmission.base, readmission.view, readmission.requests.len()),
        (chain[1].get_id(), create_view(3), 1)
    );
    assert_eq!(plan_readmission(&forge.fleet.create_verifier(), &head, &[]), Err(NoRejoinError { report_count: 0 }));
}

#[test]
fn readmit_despite_a_report_with_the_request_of_an_earlier_start() {
    let forge = Forge::create_small(LockRule::Unlock);
    let reports = [1, 2].map(|seed| {
        let config = ReplicaConfig { entropy: [seed; 32], ..forge.create_config(NodeId(1)) };
        Replica::new(config, StoredState::Lost, MissionTime::ZERO).create_recovery_report()
    });
    let plan = plan_readmission(&forge.fleet.create_verifier(), &forge.genesis.create_snapshot(), &reports).unwrap();
    let GovernanceAction::ReadmitSatellites(readmission) = plan.create_actions().remove(0) else { unreachable!() };
    // A satellite outbids only the requests that it is shown, so either nonce can be the current one.
    assert_eq!(reports.map(|report| readmission.has_request(NodeId(1), &report.rejoins[0].request.nonce)), [true; 2]);
}

/// Returns the report of a wiped satellite that holds `blocks`.
fn report_blocks(forge: &Forge, satellite: u16, blocks: &[&TestBlock]) -> RecoveryReport {
    let mut replica = forge.start_node(NodeId(satellite), StoredState::Lost);
    blocks.iter().for_each(|block| deliver(&mut replica, forge.sign_block(block, None)));
    replica.create_recovery_report()
}

#[test]
fn plan_from_the_highest_block_that_can_be_final() {
    let forge = Forge::create_small(LockRule::Unlock);
    let plan = |reports: &[_]| {
        plan_readmission(&forge.fleet.create_verifier(), &forge.genesis.create_snapshot(), reports).unwrap()
    };
    let chain = forge.build_chain(&forge.get_genesis_block(), 1, 2);
    let rival = forge.build_child(&forge.get_genesis_block(), 1, 1);
    let rejoins = [1, 2].map(|satellite| Item::Rejoin(report_blocks(&forge, satellite, &[]).rejoins.remove(0).into()));
    let block_after_loss = forge.build_block(&chain[1], 1, rejoins.into());
    let mut reports = [
        report_blocks(&forge, 1, &[&chain[0], &chain[1], &block_after_loss]),
        report_blocks(&forge, 2, &[&chain[0]]),
        report_blocks(&forge, 3, &[&chain[0], &rival]),
    ];
    assert_eq!(reports[0].blocks.len(), 3);
    let summarize = |plan: ReadmissionPlan| (plan.base, plan.conflicting_blocks, plan.is_quorum_wiped);
    assert_eq!(summarize(plan(&reports[..2])), (chain[1].get_id(), vec![], false));
    assert_eq!(summarize(plan(&reports)), (chain[1].get_id(), vec![rival.get_id()], true));

    Arc::make_mut(&mut reports[0].blocks[1]).authorization = reports[0].blocks[0].authorization.clone();
    assert_eq!(plan(&reports[..2]).base, chain[0].get_id());
}

#[test]
fn vote_only_for_a_descendant_of_an_uncertified_base() {
    let forge = Forge::create_small(LockRule::Unlock);
    let (mut replica, certified, plan) = start_wiped(&forge);
    let base = forge.build_child(&certified, 1, 1);
    let plan = ReadmissionPlan { base: base.get_id(), ..plan };
    deliver_all(&mut replica, &forge, &certified, sign_readmission(&forge, plan));
    let mut misled = replica.clone();
    for block in [&forge.build_block(&certified, 2, Vec::new()), &base] {
        deliver(&mut misled, forge.sign_block(block, None));
        assert_eq!((misled.get_tip().id.view, find_own_vote(&misled, Phase::Prepare)), (create_view(2), None));
    }
    let child = forge.build_block(&base, 2, Vec::new());
    [&base, &child].into_iter().for_each(|block| deliver(&mut replica, forge.sign_block(block, None)));
    assert_eq!(find_own_vote(&replica, Phase::Prepare), Some(child.get_id()));
}

#[test]
fn keep_every_block_of_the_gateways_after_all_satellites_are_wiped() {
    for lock_rule in LOCK_RULES {
        let mut network = Network::start(&create_spec(4, 2, lock_rule), 300, 1);
        network.run_for_hours(24);
        let tip = network.get_replica(1001).get_tip().id;
        assert!(tip.height > network.get_replica(1001).get_status().certified_height);
        (1..=4).for_each(|number| network.start_node(NodeId(number), StoredState::Lost));
        readmit_satellites(&mut network, 4);
        assert_eq!(network.final_hashes[&tip.height], tip.hash, "{lock_rule:?}");
    }
}
