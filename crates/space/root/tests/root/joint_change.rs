//! The rules of joint changes, on single replicas and the verifier. The model check has their interleavings.

use crate::{forge::*, network::create_spec};
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_root::*;
use std::sync::Arc;

const LOG: LogId = TestFleet::LOG;

/// Members 1 to 4, and candidates 5 to 7. A gateway proposes.
fn create_forge() -> Forge {
    let spec = FleetSpec { proposers: vec![PEER], ..create_spec(7, 2, LockRule::Unlock) };
    Forge::new(&spec).select_members(&[1, 2, 3, 4])
}

fn create_anchor(forge: &Forge, parent: &TestBlock, branch: &str) -> Vec<Item> {
    forge.endorse_anchor(&parent.state, forge.anchor_branch(LOG, parent.state.get_log_size(LOG), branch))
}

/// Returns a child of genesis in view 1 that admits all candidates. The quorum grows from 3 of 4 to 5 of 7.
fn build_admission(forge: &Forge) -> TestBlock {
    let certificate = forge.fleet.certify_admission(&forge.genesis.registry.committee, 5..=7);
    forge.build_block(&forge.get_genesis_block(), 1, vec![Item::Admission(certificate.into())])
}

fn create_operation(forge: &Forge, sequence: u64, action: GovernanceAction) -> Item {
    Item::Governance(forge.fleet.sign_queued_governance(sequence, sequence, vec![action]).into())
}

fn certify_header(
    forge: &Forge,
    committee: &Committee,
    phase: Phase,
    block: &TestBlock,
    voters: &[u16],
) -> CertifiedHeader {
    let votes = forge.sign_votes(phase, block, voters);
    let certificate = QuorumCertificate::aggregate(&forge.fleet.context, committee, [&block.header], &votes);
    CertifiedHeader { header: block.header.clone(), certificate }
}

fn deliver_blocks(forge: &Forge, replica: &mut Replica, blocks: &[&TestBlock]) {
    for block in blocks {
        deliver(replica, forge.certify_view(block.header.view.rank, &[2, 3, 4]));
        deliver(replica, forge.sign_block(block, None));
    }
}

fn deliver_votes(forge: &Forge, replica: &mut Replica, phase: Phase, block: &TestBlock, voters: &[u16]) {
    deliver(replica, Message::Votes(forge.sign_votes(phase, block, voters)));
}

fn find_vote(replica: &Replica, voter: u16, phase: Phase) -> Option<BlockId> {
    replica.list_newest_votes(phase).find(|vote| vote.voter == NodeId(voter)).map(|vote| vote.statement.block)
}

/// Returns the gateway that does not propose, with `blocks`.
fn start_gateway(forge: &Forge, blocks: &[&TestBlock]) -> Replica {
    let mut gateway = forge.start_node(get_log(1).center, StoredState::Provisioned);
    deliver_blocks(forge, &mut gateway, blocks);
    gateway
}

/// Sends what `receiver` lacks according to its summary.
fn send_messages(sender: &Replica, receiver: &mut Replica) {
    let (mut sender, now, peer) = (sender.clone(), MissionTime::ZERO, NodeId(999));
    let summary = list_messages(receiver).remove(0);
    sender.open_session(now, peer, SessionKind::Pass);
    sender.handle_message(now, peer, summary);
    while let Some(message) = sender.poll_message(now, peer) {
        deliver(receiver, codec::decode(&codec::encode(&message)).unwrap());
    }
}

#[test]
fn prove_entry_after_joint_change_offline_only_with_both_quorums() {
    let forge = create_forge();
    let change = build_admission(&forge);
    let block = forge.build_block(&change, 1, create_anchor(&forge, &change, "a"));
    let committees = [&forge.genesis.registry.committee, &change.state.registry.committee];
    let verify_proof = |verifier: &RootVerifier, committee_index: usize, voters: &[u16]| {
        let head = certify_header(&forge, committees[committee_index], Phase::Witness, &block, voters);
        let proof = RootSnapshot::new(Vec::new(), head, block.state.clone()).prove_record(LOG).unwrap();
        assert_eq!(codec::decode::<RecordProof>(&codec::encode(&proof)).unwrap(), proof);
        proof.verify_anchor(verifier).is_ok()
    };
    let verifier = forge.fleet.create_verifier();
    assert!(verify_proof(&verifier, 0, &[1, 2, 3, 5, 6]));
    assert!(!verify_proof(&verifier, 0, &[1, 2, 3, 4]), "the next committee has no quorum");
    assert!(!verify_proof(&verifier, 0, &[1, 2, 5, 6, 7]), "the first committee has no quorum");
    assert!(!verify_proof(&verifier, 1, &[1, 2, 5, 6, 7]), "the change is not final");

    let head = certify_header(&forge, committees[0], Phase::Commit, &change, &[1, 2, 3, 5, 6]);
    let handover = Handover::new(head, committees[0], committees[1], FleetFormat::V5);
    verifier.verify_handovers(&[handover]).unwrap();
    assert!(verify_proof(&verifier, 1, &[1, 2, 5, 6, 7]) && verify_proof(&verifier, 0, &[1, 2, 3, 5, 6]));
}

#[test]
fn witness_blocks_before_and_after_joint_change_with_one_vote() {
    let forge = create_forge();
    let genesis = forge.get_genesis_block();
    let before = forge.build_block(&genesis, 1, create_anchor(&forge, &genesis, "a"));
    let certificate = forge.fleet.certify_admission(&forge.genesis.registry.committee, 5..=7);
    let change = forge.build_block(&before, 1, vec![Item::Admission(certificate.into())]);
    let after = forge.build_block(&change, 1, create_anchor(&forge, &change, "aa"));
    let mut gateway = start_gateway(&forge, &[&before, &change, &after]);
    for (voter, expected_size) in [(1, 0), (2, 0), (5, 0), (3, 1), (6, 2)] {
        let mut satellite = forge.start_node(NodeId(voter), StoredState::Provisioned);
        send_messages(&gateway, &mut satellite);
        send_messages(&satellite, &mut gateway);
        let size = gateway.get_witnessed_block().map_or(0, |block| block.get_anchored_size(LOG));
        assert_eq!(size, expected_size, "after the vote of satellite {voter}");
    }
}

#[test]
fn count_votes_in_flight_for_next_committee_once_change_is_final() {
    let forge = create_forge();
    let change = build_admission(&forge);
    let block = forge.build_block(&change, 1, create_anchor(&forge, &change, "a"));
    let mut gateway = start_gateway(&forge, &[&change, &block]);
    let mut lagging = gateway.clone();
    for phase in [Phase::Witness, Phase::Commit] {
        deliver_votes(&forge, &mut gateway, phase, &block, &[1, 2, 5, 6, 7]);
    }
    assert_eq!((gateway.get_status().witnessed_height, gateway.get_final_height()), (0, 0));
    deliver_votes(&forge, &mut gateway, Phase::Commit, &change, &[3]);
    assert_eq!((gateway.get_final_height(), gateway.get_snapshot().head.get_signing_epoch()), (2, 1));

    send_messages(&gateway, &mut lagging);
    assert_eq!((lagging.get_snapshot(), lagging.get_status().invalid_message_count), (gateway.get_snapshot(), 0));
    assert_eq!(forge.fleet.create_verifier().verify_snapshot(lagging.get_snapshot()), Ok(()));
}

#[test]
fn defer_second_change_until_first_is_final() {
    let forge = create_forge();
    let change = build_admission(&forge);
    let retirement = create_operation(&forge, 0, GovernanceAction::RetireSatellite { id: NodeId(4) });
    let second = forge.build_block(&change, 1, vec![retirement]);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    deliver_blocks(&forge, &mut replica, &[&change, &second]);
    assert_eq!(find_vote(&replica, 1, Phase::Prepare), Some(change.get_id()));
    deliver(&mut replica, forge.create_certificate(Phase::Commit, &change, &[2, 3, 4, 5, 6]));
    assert_eq!(find_vote(&replica, 1, Phase::Prepare), Some(second.get_id()));
}

#[test]
fn propose_no_operation_until_joint_change_is_final() {
    let forge = create_forge();
    let change = build_admission(&forge);
    let mut gateway = start_gateway(&forge, &[&change]);
    gateway.submit_item(MissionTime::ZERO, create_operation(&forge, 0, forge.fleet.create_launch_action(NodeId(8))));
    assert_eq!(gateway.list_pending_items().len(), 0);
    deliver(&mut gateway, forge.create_certificate(Phase::Commit, &change, &[2, 3, 4, 5, 6]));
    assert_eq!(gateway.list_pending_items().len(), 1);
    let mut restarted =
        forge.start_node(get_log(1).center, StoredState::Restored(gateway.take_durable_state().unwrap()));
    send_messages(&gateway, &mut restarted);
    assert_eq!(restarted.list_pending_items().len(), 1);
}

/// The witness votes of 1, 2, 5, 6 and 7 prove "a" as soon as the change is final. If satellite 1 had replaced its lock on the
/// rival chain, it could vote with 2, 3, 4 and the Byzantine 7 for a resolution that omits "a".
#[test]
fn keep_checkpoint_lock_while_abandoned_joint_change_can_become_final() {
    let forge = create_forge();
    let (genesis, change) = (forge.get_genesis_block(), build_admission(&forge));
    let witnessed = forge.build_block(&change, 1, create_anchor(&forge, &change, "a"));
    let rival = forge.build_block(&genesis, 2, create_anchor(&forge, &genesis, "b"));
    let mut replica = forge.start_voter(StoredState::Provisioned);
    deliver_blocks(&forge, &mut replica, &[&change, &witnessed, &rival]);
    deliver(&mut replica, forge.create_certificate(Phase::Prepare, &rival, &[2, 3, 4]));
    let child = forge.build_block(&rival, 2, create_anchor(&forge, &rival, "bb"));
    deliver_blocks(&forge, &mut replica, &[&child]);
    let votes = [Phase::Prepare, Phase::Witness].map(|phase| find_vote(&replica, 1, phase));
    assert_eq!(votes, [Some(child.get_id()), Some(witnessed.get_id())]);
    deliver(&mut replica, forge.create_certificate(Phase::Commit, &rival, &[2, 3, 4]));
    assert_eq!(find_vote(&replica, 1, Phase::Witness), Some(child.get_id()));
}

#[test]
fn enter_view_by_certificate_of_previous_committee() {
    let forge = create_forge();
    let change = build_admission(&forge);
    let mut gateway = start_gateway(&forge, &[&change]);
    deliver(&mut gateway, forge.create_certificate(Phase::Commit, &change, &[2, 3, 4, 5, 6]));
    deliver(&mut gateway, forge.certify_view(2, &[2, 3, 4]));
    assert_eq!(gateway.get_view(), create_view(2));
}

#[test]
fn ignore_view_certificate_of_long_retired_satellites() {
    let forge = create_forge();
    let mut block = build_admission(&forge);
    let mut gateway = start_gateway(&forge, &[&block]);
    deliver_votes(&forge, &mut gateway, Phase::Commit, &block, &[1, 2, 3, 4, 5, 6, 7]);
    for (sequence, id) in (0..).zip([2, 3, 4].map(NodeId)) {
        let retirement = create_operation(&forge, sequence, GovernanceAction::RetireSatellite { id });
        block = forge.build_block(&block, 1, vec![retirement]);
        deliver(&mut gateway, forge.sign_block(&block, None));
        deliver_votes(&forge, &mut gateway, Phase::Commit, &block, &[1, 2, 3, 4, 5, 6, 7]);
    }
    deliver(&mut gateway, forge.certify_view(2, &[2, 3, 4]));
    let status = gateway.get_status();
    assert_eq!((status.final_height, status.view, status.invalid_message_count), (4, create_view(1), 0));
}

/// Its signature would not verify under the key that a later change admits.
#[test]
fn drop_vote_of_candidate_whose_key_is_replaced() {
    let forge = create_forge();
    let keys = forge.create_signer(NodeId(99)).get_node_keys();
    let rekeying = create_operation(&forge, 0, GovernanceAction::SetSatellite { id: NodeId(5), keys });
    let change = forge.build_block(&forge.get_genesis_block(), 1, vec![rekeying]);
    let child = forge.build_child(&change, 1, 0);
    let mut gateway = start_gateway(&forge, &[&change, &child]);
    deliver_votes(&forge, &mut gateway, Phase::Prepare, &child, &[5, 6]);
    deliver_votes(&forge, &mut gateway, Phase::Commit, &change, &[1, 2, 3]);
    assert_eq!([5, 6].map(|voter| find_vote(&gateway, voter, Phase::Prepare)), [None, Some(child.get_id())]);
}

#[test]
fn stop_chain_for_new_voting_key_after_joint_change() {
    let forge = create_forge();
    let admission = build_admission(&forge);
    let signer = forge.create_signer(NodeId(99));
    let action = GovernanceAction::SetSatellite { id: NodeId(7), keys: signer.get_node_keys() };
    let signed = forge.fleet.sign_queued_governance(0, 0, vec![action]);
    let committee = &admission.state.registry.committee;
    let readiness = forge.fleet.confirm_operation(committee, &signed.operation, 1..=6, &[(NodeId(7), signer)]);
    let rekeying = forge.build_block(&admission, 1, vec![Item::ConfirmedGovernance(signed.into(), readiness.into())]);
    assert!(!admission.as_parent().changes_committee() && rekeying.as_parent().changes_committee());

    let mut gateway = start_gateway(&forge, &[&admission]);
    deliver_votes(&forge, &mut gateway, Phase::Commit, &admission, &[1, 2, 3, 4, 5]);
    deliver(&mut gateway, forge.sign_block(&rekeying, None));
    deliver(&mut gateway, forge.create_certificate(Phase::Commit, &rekeying, &[1, 2, 3, 4, 5, 6]));
    assert_eq!(gateway.get_final_height(), 1, "the first committee has handed over");
    deliver_votes(&forge, &mut gateway, Phase::Commit, &rekeying, &[1, 2, 3, 4, 5]);
    let child = forge.extend_parent(gateway.get_tip(), create_view(1), create_anchor(&forge, &rekeying, "a"));
    deliver(&mut gateway, forge.sign_block(&child, None));
    deliver_votes(&forge, &mut gateway, Phase::Commit, &child, &[1, 2, 3, 4, 5]);
    assert_eq!(gateway.get_snapshot().head.header.get_position(), (2, 3));

    let mut newcomer = forge.start_node(NodeId(6), StoredState::Provisioned);
    send_messages(&gateway, &mut newcomer);
    assert_eq!((newcomer.get_snapshot(), newcomer.get_status().invalid_message_count), (gateway.get_snapshot(), 0));
}

#[test]
fn send_only_the_handovers_above_the_recipients_head() {
    let forge = create_forge();
    let mut block = forge.get_genesis_block();
    let mut gateway = start_gateway(&forge, &[]);
    let mut heads = Vec::new();
    for sequence in 0..3 {
        let launch = create_operation(&forge, sequence, forge.fleet.create_launch_action(NodeId(8 + sequence as u16)));
        block = forge.build_block(&block, 1, vec![launch]);
        deliver(&mut gateway, forge.sign_block(&block, None));
        deliver_votes(&forge, &mut gateway, Phase::Commit, &block, &[1, 2, 3]);
        heads.push(Arc::clone(gateway.get_snapshot()));
    }
    let mut update = heads[2].create_update(Some(heads[1].get_update_base()));
    assert_eq!(update.get_handovers_mut().map(|handovers| handovers.len()), Some(1));
    assert_eq!(update.into_snapshot(&heads[1]), *heads[2]);
}

#[test]
fn readmit_candidates_that_a_certified_change_needs() {
    let forge = create_forge();
    let change = build_admission(&forge);
    let mut gateway = start_gateway(&forge, &[&change]);
    deliver_votes(&forge, &mut gateway, Phase::Prepare, &change, &[1, 2, 3, 4, 5]);
    let mut wiped = [5, 6, 7].map(|number| forge.start_node(NodeId(number), StoredState::Lost));
    wiped.iter().for_each(|candidate| send_messages(candidate, &mut gateway));
    let report = gateway.create_recovery_report();
    let plan = plan_readmission(&forge.fleet.create_verifier(), gateway.get_snapshot(), &[report]).unwrap();
    assert_eq!((plan.requests.len(), plan.certified), (3, change.get_id()));

    let draft = forge.fleet.sign_queued_governance(0, 0, plan.create_actions());
    gateway.submit_item(MissionTime::ZERO, Item::Governance(draft.into()));
    let child = forge.build_block(&change, 2, Vec::new());
    deliver_blocks(&forge, &mut gateway, &[&child]);
    send_messages(&gateway, &mut wiped[0]);
    assert_eq!(find_vote(&wiped[0], 5, Phase::Prepare), Some(child.get_id()));
}

#[test]
fn take_no_certificate_of_one_committee_as_base_of_readmission() {
    let forge = create_forge();
    let change = build_admission(&forge);
    let mut gateway = start_gateway(&forge, &[&change]);
    send_messages(&forge.start_node(NodeId(1), StoredState::Lost), &mut gateway);
    let prepare_certificate = Some(forge.certify_block(Phase::Prepare, &change, &[2, 3, 4]));
    let report = RecoveryReport { prepare_certificate, ..gateway.create_recovery_report() };
    let plan = plan_readmission(&forge.fleet.create_verifier(), gateway.get_snapshot(), &[report]).unwrap();
    assert_eq!((plan.certified.height, plan.base), (0, change.get_id()));
}
