//! Which checkpoint a satellite's denial names.

use super::*;

/// Returns a final head of view `rank` that has closed the log at size 0, during a dispute about another branch.
fn build_closed_head(rank: u16) -> TestBlock {
    build_closing(&build_dispute(rank, &["c"]), rank)
}

/// Returns the denial of `replica` after `head` and a restart.
fn find_denial_after(mut replica: Replica, head: &TestBlock) -> Option<Denial> {
    deliver(&mut replica, FORGE.create_jump(head, QUORUM));
    find_own_denial(&restart_satellite(&mut replica))
}

/// Lets `replica` witness-vote for the last of `blocks`, which are of a later view than the first.
fn cosign_blocks(replica: &mut Replica, blocks: &[&TestBlock]) {
    let last = blocks.last().unwrap();
    deliver_blocks(replica, blocks);
    deliver_certificate(replica, Phase::Prepare, last);
    assert!(has_voted(replica, Phase::Witness, last));
}

#[test]
fn deny_only_after_the_closing_is_final() {
    let (mut replica, _) = start_locked("a");
    let dispute = build_dispute(2, &["a", "b"]);
    let closing = build_closing(&dispute, 2);
    deliver_blocks(&mut replica, &[&dispute, &closing]);
    deliver_certificate(&mut replica, Phase::Prepare, &closing);
    assert_eq!(find_own_denial(&replica), None);
    deliver_certificate(&mut replica, Phase::Commit, &closing);
    assert_eq!(find_own_denial(&replica), Some(create_denial("a")));
}

#[test]
fn name_the_last_endorsed_checkpoint_below_an_unendorsed_vote() {
    let (mut replica, first) = start_locked("a");
    let second = build_anchor(&first, 1, "aa");
    cosign_blocks(&mut replica, &[&second, &build_unendorsed_anchor(&second, 1, "aaa")]);
    assert_eq!(find_denial_after(replica, &build_closed_head(2)), Some(create_denial("aa")));
}

#[test]
fn name_only_a_checkpoint_that_a_voted_block_has_endorsed() {
    let mut replica = FORGE.start_voter(StoredState::Provisioned);
    let block = build_unendorsed_anchor(&FORGE.get_genesis_block(), 1, "a");
    cosign_blocks(&mut replica, &[&block]);
    assert_eq!(find_denial_after(replica.clone(), &build_closed_head(2)), Some(create_denial("")));
    let endorsement = FORGE.endorse_checkpoint(&block.state, compute_checkpoint(LOG, "a")).unwrap();
    cosign_blocks(&mut replica, &[&build_item(&block, 1, endorsement)]);
    assert_eq!(find_denial_after(replica, &build_closed_head(2)), Some(create_denial("a")));
}

#[test]
fn lock_an_unendorsed_checkpoint() {
    let genesis = FORGE.get_genesis_block();
    let mut replica = FORGE.start_voter(StoredState::Provisioned);
    deliver_blocks(&mut replica, &[&build_unendorsed_anchor(&genesis, 1, "a")]);
    assert!(!accepts_chain(&replica, &[&build_anchor(&genesis, 2, "b")]));
}

#[test]
fn name_the_latest_checkpoint_although_an_earlier_one_is_larger() {
    let (mut replica, _) = start_locked("aa");
    cosign_blocks(&mut replica, &[&build_anchor(&FORGE.get_genesis_block(), 2, "b")]);
    assert_eq!(find_denial_after(replica, &build_closed_head(3)), Some(create_denial("b")));
}

#[test]
fn keep_the_name_after_a_later_view_has_cosigned_an_unendorsed_extension() {
    let (mut replica, first) = start_locked("a");
    cosign_blocks(&mut replica, &[&build_unendorsed_anchor(&first, 2, "aa")]);
    assert_eq!(find_denial_after(replica, &build_closed_head(3)), Some(create_denial("a")));
}

#[test]
fn name_no_ancestor_of_an_earlier_view() {
    let (mut replica, first) = start_locked("a");
    deliver_blocks(&mut replica, &[&build_anchor(&first, 1, "aa")]);
    cosign_blocks(&mut replica, &[&build_unendorsed_anchor(&first, 2, "aa")]);
    assert_eq!(find_denial_after(replica, &build_closed_head(3)), Some(create_denial("aa")));
}

#[test]
fn name_the_latest_checkpoint_that_continues_the_closing_checkpoint() {
    let (mut replica, first) = start_locked("a");
    deliver_blocks(&mut replica, &[&build_anchor(&first, 1, "aa")]);
    cosign_blocks(&mut replica, &[&build_anchor(&FORGE.get_genesis_block(), 2, "bbb")]);
    let rival = build_anchor(&FORGE.get_genesis_block(), 1, "c");
    for (base, expected) in [(first, "aa"), (rival, "")] {
        let head = build_closing(&build_item(&base, 3, Item::Claims(create_claims(&["dd"]).into())), 3);
        assert_eq!(find_denial_after(replica.clone(), &head), Some(create_denial(expected)));
    }
}

#[test]
fn deny_nothing_after_a_rejoin_in_the_dispute_although_a_vote_has_replaced_the_unknown_lock() {
    let mut replica = FORGE.start_voter(StoredState::Lost);
    let head = build_item(&build_dispute(2, &["a"]), 2, replica.list_pending_items().remove(0));
    deliver(&mut replica, FORGE.create_jump(&head, QUORUM));
    let resolved = build_item(&head, 2, Item::Resolution(create_resolution(&["a"]).into()));
    cosign_blocks(&mut replica, &[&resolved]);
    assert!(replica.get_checkpoint_lock(LOG).unwrap().get_certificate().is_some());
    assert_eq!(find_denial_after(replica.clone(), &build_closing(&head, 3)), None);

    deliver_certificate(&mut replica, Phase::Commit, &resolved);
    let next_dispute = build_item(&resolved, 3, Item::Claims(create_claims(&["aa"]).into()));
    assert_eq!(find_denial_after(replica, &build_closing(&next_dispute, 3)), Some(create_denial("")));
}

#[test]
fn deny_after_leaving_the_committee() {
    let (mut replica, _) = start_locked("a");
    let dispute = build_dispute(2, &["a", "b"]);
    let closing = build_closing(&dispute, 2);
    let change = build_item(&closing, 2, sign_actions(vec![GovernanceAction::RetireSatellite { id: NodeId(1) }]));
    deliver_blocks(&mut replica, &[&dispute, &closing, &change]);
    deliver_certificate(&mut replica, Phase::Commit, &change);
    assert_eq!(replica.get_voting_status(), VotingStatus::Relaying);
    assert_eq!(find_own_denial(&replica), Some(create_denial("a")));
}
