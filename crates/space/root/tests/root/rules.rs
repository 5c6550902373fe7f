//! One test per voting rule, on satellite 1 of four.

use crate::forge::*;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_root::*;

const QUORUM: &[u16] = &[2, 3, 4];
const LOCK_RULES: [LockRule; 2] = [LockRule::Reports, LockRule::Unlock];

/// Returns a satellite that has received a chain of `block_count` blocks in the first view.
fn start_with_chain(forge: &Forge, block_count: usize) -> (Replica, Vec<TestBlock>) {
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let chain = forge.build_chain(&forge.get_genesis_block(), 1, block_count);
    chain.iter().for_each(|block| deliver(&mut replica, forge.sign_block(block, None)));
    (replica, chain)
}

/// Returns a satellite in view 2 that is locked on the second of three blocks of view 1.
fn start_locked(forge: &Forge) -> (Replica, Vec<TestBlock>) {
    let (mut replica, chain) = start_with_chain(forge, 3);
    deliver(&mut replica, forge.create_certificate(Phase::Prepare, &chain[1], QUORUM));
    deliver(&mut replica, forge.certify_view(2, QUORUM));
    (replica, chain)
}

#[test]
fn vote_only_for_blocks_of_the_proposer() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let block = forge.build_child(&forge.get_genesis_block(), 1, 0);
    deliver(&mut replica, forge.sign_block_as(NodeId(3), block.block.clone().unwrap()));
    assert_eq!((find_own_vote(&replica, Phase::Prepare), replica.get_status().invalid_message_count), (None, 1));
    deliver(&mut replica, forge.sign_block(&block, None));
    assert_eq!(find_own_vote(&replica, Phase::Prepare), Some(block.get_id()));
}

#[test]
fn vote_only_in_the_current_view() {
    let forge = Forge::create_small(LockRule::Unlock);
    let (mut replica, chain) = start_with_chain(&forge, 1);
    deliver(&mut replica, forge.sign_block(&forge.build_child(&chain[0], 3, 0), None));
    deliver(&mut replica, forge.certify_view(2, QUORUM));
    deliver(&mut replica, forge.sign_block(&forge.build_child(&chain[0], 1, 0), None));
    assert_eq!(find_own_vote(&replica, Phase::Prepare), Some(chain[0].get_id()));
    deliver(&mut replica, forge.create_certificate(Phase::Prepare, &chain[0], QUORUM));
    assert_eq!(find_own_vote(&replica, Phase::Commit), None);
}

#[test]
fn reject_block_with_uncertified_anchor_or_altered_items() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let genesis = forge.get_genesis_block();
    let mut log = orbital_fixtures::FillerLog::default();
    log.fill_to_size(8);
    let minority_anchor = Item::Anchor(forge.fleet.sign_anchor(&log, TestFleet::LOG, 0, 1..=4).into());
    deliver(&mut replica, forge.sign_block(&forge.build_block(&genesis, 1, vec![minority_anchor]), None));
    let block = forge.build_child(&genesis, 1, 0).block.unwrap();
    deliver(&mut replica, forge.sign_block_as(NodeId(4), Block { items: Vec::new(), ..block }));
    assert_eq!((replica.get_status().tip_height, replica.get_status().invalid_message_count), (0, 2));
}

#[test]
fn reject_view_that_decreases_along_a_chain() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let parent = forge.build_child(&forge.get_genesis_block(), 2, 0);
    deliver(&mut replica, forge.certify_view(2, QUORUM));
    deliver(&mut replica, forge.sign_block(&parent, None));
    let child = Block::build(&forge.fleet.context, parent.as_parent(), create_view(1), []);
    deliver(&mut replica, forge.sign_block_as(NodeId(4), child));
    assert_eq!((replica.get_status().block_count, replica.get_status().invalid_message_count), (1, 1));
}

#[test]
fn keep_prepare_votes_on_one_chain_across_a_restart() {
    for lock_rule in LOCK_RULES {
        let forge = Forge::create_small(lock_rule);
        let (mut replica, chain) = start_with_chain(&forge, 1);
        let mut replica = forge.start_voter(StoredState::Restored(replica.take_durable_state().unwrap()));
        assert_eq!(find_own_vote(&replica, Phase::Prepare), Some(chain[0].get_id()));
        let rival = forge.build_child(&forge.get_genesis_block(), 1, 1);
        for block in [&rival, &forge.build_child(&rival, 1, 1)] {
            deliver(&mut replica, forge.sign_block(block, None));
        }
        assert_eq!(replica.get_status().tip_height, 2);
        assert_eq!(find_own_vote(&replica, Phase::Prepare), None, "satellite 1 voted on the second branch");
    }
}

#[test]
fn count_votes_for_descendants_toward_their_ancestors() {
    let forge = Forge::create_small(LockRule::Unlock);
    let (mut replica, chain) = start_with_chain(&forge, 4);
    deliver(&mut replica, Message::Votes(forge.sign_votes(Phase::Prepare, &chain[2], &[2])));
    assert_eq!(find_own_vote(&replica, Phase::Commit), None);
    deliver(&mut replica, Message::Votes(forge.sign_votes(Phase::Prepare, &chain[1], &[3])));
    assert_eq!(find_own_vote(&replica, Phase::Commit), Some(chain[1].get_id()));
    deliver(&mut replica, Message::Votes(forge.sign_votes(Phase::Commit, &chain[3], &[2])));
    assert_eq!(replica.get_final_height(), 0);
    deliver(&mut replica, Message::Votes(forge.sign_votes(Phase::Commit, &chain[0], &[3])));
    assert_eq!(replica.get_final_height(), 1);
    assert_eq!(forge.fleet.create_verifier().verify_snapshot(replica.get_snapshot()), Ok(()));
}

#[test]
fn count_no_vote_toward_an_earlier_view_or_another_branch() {
    let forge = Forge::create_small(LockRule::Unlock);
    let (mut replica, chain) = start_with_chain(&forge, 1);
    let later = forge.build_child(&chain[0], 2, 0);
    let rival = forge.build_child(&forge.get_genesis_block(), 1, 1);
    deliver(&mut replica, forge.certify_view(2, QUORUM));
    [&later, &rival].into_iter().for_each(|block| deliver(&mut replica, forge.sign_block(block, None)));
    for (voter, block) in [(2, &chain[0]), (3, &later), (4, &rival)] {
        deliver(&mut replica, Message::Votes(forge.sign_votes(Phase::Commit, block, &[voter])));
    }
    assert_eq!((replica.get_status().commit_vote_count, replica.get_final_height()), (3, 0));
}

#[test]
fn reject_every_certificate_below_the_quorum() {
    let forge = Forge::create_small(LockRule::Unlock);
    let (mut replica, chain) = start_with_chain(&forge, 1);
    deliver(&mut replica, forge.create_certificate(Phase::Prepare, &chain[0], &[2, 3]));
    deliver(&mut replica, forge.create_certificate(Phase::Commit, &chain[0], &[2, 3]));
    deliver(&mut replica, forge.create_jump(&chain[0], &[2, 3]));
    deliver(&mut replica, forge.certify_view(2, &[2, 3]));
    let status = replica.get_status();
    assert_eq!((status.certified_height, status.view, status.invalid_message_count), (0, create_view(1), 4));
}

#[test]
fn accept_a_late_commit_certificate_and_follow_a_higher_one() {
    let forge = Forge::create_small(LockRule::Unlock);
    let (mut replica, chain) = start_with_chain(&forge, 2);
    deliver(&mut replica, forge.certify_view(3, QUORUM));
    deliver(&mut replica, forge.create_certificate(Phase::Commit, &chain[0], QUORUM));
    assert_eq!((replica.get_final_height(), replica.get_view()), (1, create_view(3)));
    deliver(&mut replica, forge.create_jump(&forge.build_child(&chain[1], 5, 0), QUORUM));
    assert_eq!((replica.get_final_height(), replica.get_view()), (3, create_view(5)));
    deliver(&mut replica, forge.certify_view(4, QUORUM));
    deliver(&mut replica, forge.create_jump(&chain[1], QUORUM));
    assert_eq!((replica.get_final_height(), replica.get_view()), (3, create_view(5)));
}

#[test]
fn change_view_only_on_a_quorum_of_matching_complaints() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let complaint = Complaint { committee_epoch: 0, target: create_view(2), period: 0 };
    deliver(&mut replica, Message::Complaints(forge.sign_complaints(complaint, &[2, 3])));
    deliver(&mut replica, Message::Complaints(forge.sign_complaints(Complaint { period: 1, ..complaint }, &[4])));
    assert_eq!((replica.get_view(), replica.get_status().is_complaining), (create_view(1), false));
    deliver(&mut replica, Message::Complaints(forge.sign_complaints(complaint, &[4])));
    assert_eq!(replica.get_view(), create_view(2));
}

#[test]
fn complain_at_once_on_equivocation() {
    let forge = Forge::create_small(LockRule::Unlock);
    let (mut replica, _) = start_with_chain(&forge, 1);
    deliver(&mut replica, forge.sign_block(&forge.build_child(&forge.get_genesis_block(), 1, 1), None));
    assert!(replica.get_status().is_complaining);
    let proof =
        list_messages(&replica).into_iter().find(|message| matches!(message, Message::Equivocation(_))).unwrap();
    let mut other = forge.start_voter(StoredState::Provisioned);
    let Message::Equivocation(mut forged) = proof.clone() else { unreachable!() };
    std::sync::Arc::make_mut(&mut forged).blocks[1].0.hash = Hash::default();
    deliver(&mut other, Message::Equivocation(forged));
    assert!(!other.get_status().is_complaining);
    deliver(&mut other, proof);
    assert!(other.get_status().is_complaining);
}

#[test]
fn report_the_lock_on_view_entry() {
    let (replica, chain) = start_locked(&Forge::create_small(LockRule::Reports));
    let expected = Report { committee_epoch: 0, view: create_view(2), lock: chain[1].get_id().into(), incarnation: 0 };
    assert_eq!(find_own_report(&replica), Some(expected));
}

#[test]
fn accept_only_a_justified_base() {
    let forge = Forge::create_small(LockRule::Reports);
    let (mut replica, chain) = start_locked(&forge);
    let locks = [Position::default(), Position::default(), chain[1].get_id().into()];
    let unjustified = [
        (&chain[1], None),
        (&chain[0], Some(forge.justify_base(&chain[0], QUORUM, 2, &locks))),
        (&chain[0], Some(forge.justify_base(&chain[0], QUORUM, 2, &locks[..2]))),
        (&chain[2], Some(forge.justify_base(&chain[1], QUORUM, 2, &locks))),
        (&chain[2], Some(forge.justify_base(&chain[2], &[2, 3], 2, &locks))),
        (&chain[1], Some(forge.justify_base(&chain[1], QUORUM, 3, &locks))),
    ];
    for (count, (base, justification)) in (1..).zip(unjustified) {
        deliver(&mut replica, forge.sign_block(&forge.build_child(base, 2, 1), justification));
        assert_eq!(replica.get_status().invalid_message_count, count);
    }
    let block = forge.build_child(&chain[1], 2, 1);
    deliver(&mut replica, forge.sign_block(&block, Some(forge.justify_base(&chain[1], QUORUM, 2, &locks))));
    assert_eq!(find_own_vote(&replica, Phase::Prepare), Some(block.get_id()));
}

#[test]
fn vote_against_the_lock_only_on_a_certificate_from_a_higher_view() {
    let forge = Forge::create_small(LockRule::Unlock);
    let (mut replica, chain) = start_locked(&forge);
    let below_lock = forge.build_child(&chain[0], 2, 1);
    deliver(&mut replica, forge.sign_block(&below_lock, None));
    assert_eq!(find_own_vote(&replica, Phase::Prepare), None);
    deliver(&mut replica, forge.certify_view(3, QUORUM));
    deliver(&mut replica, forge.create_certificate(Phase::Prepare, &below_lock, QUORUM));
    let unlocked = forge.build_child(&below_lock, 3, 1);
    deliver(&mut replica, forge.sign_block(&unlocked, None));
    assert_eq!(find_own_vote(&replica, Phase::Prepare), Some(unlocked.get_id()));
}

#[test]
fn vote_only_for_empty_blocks_after_a_committee_change() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let operation = forge.fleet.sign_governance(0, vec![GovernanceAction::RetireSatellite { id: NodeId(2) }]);
    let change = forge.build_block(&forge.get_genesis_block(), 1, vec![Item::Governance(operation.into())]);
    let empty = forge.build_child(&change, 1, 0);
    let with_item = Block { items: vec![forge.create_anchor(TestFleet::LOG, 0, 8)], ..empty.block.clone().unwrap() };
    deliver(&mut replica, forge.sign_block(&change, None));
    deliver(&mut replica, forge.sign_block_as(NodeId(4), with_item));
    assert_eq!(replica.get_status().invalid_message_count, 1);
    deliver(&mut replica, forge.sign_block(&empty, None));
    assert_eq!(find_own_vote(&replica, Phase::Prepare), Some(empty.get_id()));

    // The empty block finalizes the change, and the new committee builds on the change itself.
    deliver(&mut replica, forge.create_certificate(Phase::Commit, &empty, QUORUM));
    let base = Parent::from_snapshot(replica.get_snapshot()).id;
    assert_eq!((base.committee_epoch, base.height, base.hash), (1, 1, change.get_id().hash));
    assert_eq!(forge.fleet.create_verifier().verify_snapshot(replica.get_snapshot()), Ok(()));
}

#[test]
fn sign_nothing_before_a_state_exchange() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut replica = Replica::new(forge.create_config(NodeId(1)), StoredState::Provisioned, MissionTime::ZERO);
    deliver(&mut replica, forge.sign_block(&forge.build_child(&forge.get_genesis_block(), 1, 0), None));
    assert_eq!((replica.get_status().voting_status, replica.take_durable_state()), (VotingStatus::Starting, None));
    deliver(&mut replica, Message::Summary(Default::default()));
    assert!(replica.take_durable_state().is_some() && find_own_vote(&replica, Phase::Prepare).is_some());
}

#[test]
fn rejoin_on_an_own_signature_beyond_the_disk() {
    let forge = Forge::create_small(LockRule::Reports);
    let (replica, chain) = start_with_chain(&forge, 1);
    let unknown = forge.build_child(&chain[0], 1, 0);
    let mut forged = forge.sign_votes(Phase::Prepare, &unknown, &[2]);
    forged[0].voter = NodeId(1);
    let cases = [
        (Message::Votes(forge.sign_votes(Phase::Prepare, &chain[0], &[1])), VotingStatus::Voting),
        (Message::Votes(forged), VotingStatus::Voting),
        (Message::Votes(forge.sign_votes(Phase::Prepare, &unknown, &[1])), VotingStatus::Rejoining),
        (Message::Votes(forge.sign_votes(Phase::Commit, &chain[0], &[1])), VotingStatus::Rejoining),
        (Message::Reports(vec![forge.sign_report(1, 2, Position::default())]), VotingStatus::Rejoining),
        (forge.create_jump(&unknown, &[1, 2, 3]), VotingStatus::Rejoining),
    ];
    for (message, expected) in cases {
        let mut replica = replica.clone();
        deliver(&mut replica, message.clone());
        assert_eq!(replica.get_status().voting_status, expected, "after {message:?}");
    }
}

#[test]
fn resume_only_on_a_final_request_with_the_fresh_nonce() {
    let forge = Forge::create_small(LockRule::Reports);
    let find_request = |replica: &Replica| {
        list_messages(replica).into_iter().find_map(|message| match message {
            Message::Item(item @ Item::Rejoin(_)) => Some(item),
            _ => None,
        })
    };
    let earlier = ReplicaConfig { entropy: [1; 32], ..forge.create_config(NodeId(1)) };
    let old_request = find_request(&Replica::new(earlier, StoredState::Lost, MissionTime::ZERO)).unwrap();
    let mut replica = forge.start_voter(StoredState::Lost);
    let replayed = forge.build_block(&forge.get_genesis_block(), 1, vec![old_request]);
    deliver(&mut replica, forge.create_jump(&replayed, QUORUM));
    assert_eq!(replica.get_status().voting_status, VotingStatus::Rejoining);

    let fresh = forge.build_block(&replayed, 1, vec![find_request(&replica).unwrap()]);
    deliver(&mut replica, forge.sign_block(&fresh, None));
    assert_eq!(find_own_vote(&replica, Phase::Prepare), None);
    deliver(&mut replica, forge.create_certificate(Phase::Commit, &fresh, QUORUM));
    deliver(&mut replica, forge.certify_view(2, QUORUM));
    let report = find_own_report(&replica).unwrap();
    assert_eq!((report.lock, report.incarnation), (fresh.get_id().into(), 2));
}

#[test]
fn reject_report_of_an_earlier_incarnation() {
    let forge = Forge::create_small(LockRule::Reports);
    let request = RejoinRequest { satellite: NodeId(2), previous_incarnation: 0, nonce: [1; 16] };
    let signature = forge.fleet.context.sign_ed25519(&*forge.create_signer(NodeId(2)), &request);
    let base = forge.build_block(
        &forge.get_genesis_block(),
        1,
        vec![Item::Rejoin(SignedRejoin { request, signature }.into())],
    );
    let mut replica = forge.start_voter(StoredState::Provisioned);
    deliver(&mut replica, forge.sign_block(&base, None));
    deliver(&mut replica, forge.certify_view(2, QUORUM));
    let justification = forge.justify_base(&base, QUORUM, 2, &[Position::default(); 3]);
    deliver(&mut replica, forge.sign_block(&forge.build_child(&base, 2, 0), Some(justification)));
    assert_eq!((replica.get_status().tip_height, replica.get_status().invalid_message_count), (1, 1));
}
