//! Which claims a block may hold, and the effect of a dispute.

use super::*;

#[test]
fn accept_claims_only_in_the_first_block_after_a_view_change() {
    let genesis = FORGE.get_genesis_block();
    for (parent, rank) in [(&genesis, 1), (&FORGE.build_block(&genesis, 2, Vec::new()), 2)] {
        let items = [Item::Claims(create_claims(&["a"]).into())];
        let block = Block::build(&FORGE.fleet.context, parent.as_parent(), create_view(rank), items);
        assert_eq!(
            block.execute(&FORGE.fleet.context, parent.as_parent(), |_| false),
            Err(BlockError::UnexpectedClaims)
        );
    }
}

#[test]
fn reject_claims_that_are_too_many_too_small_or_uncertified() {
    let state = build_anchor(&FORGE.get_genesis_block(), 1, "a").state;
    let minority = FORGE.fleet.sign_anchor(&create_branch("aa"), LOG, 0, 1..=4).certificate;
    let too_many = create_claims(&["aa", "ab", "ac", "ad", "ae"]);
    for claims in [too_many, create_claims(&[]), create_claims(&["b"]), Claims::new(LOG, [minority])] {
        assert!(state.clone().apply_claims(&FORGE.fleet.context, &claims).is_err(), "{claims:?}");
    }
    assert_eq!(state.clone().apply_claims(&FORGE.fleet.context, &create_claims(&["aa", "ab", "ac", "ad"])), Ok(()));
}

#[test]
fn start_no_deadline_for_an_anchor_of_a_disputed_log() {
    let mut replica = FORGE.start_voter(StoredState::Provisioned);
    deliver(&mut replica, Message::Item(Item::Anchor(FORGE.anchor_branch(LOG, 0, "aa").into())));
    assert!(replica.get_oldest_due_time().is_some());
    deliver_blocks(&mut replica, &[&build_dispute(2, &["a", "b"])]);
    assert_eq!(replica.get_oldest_due_time(), None);
}

#[test]
fn prove_no_disputed_log_by_witness_votes() {
    let (_, locked) = start_locked("a");
    let dispute = build_item(&locked, 2, Item::Claims(create_claims(&["aa"]).into()));
    let certificate = Some(FORGE.certify_block(Phase::Witness, &dispute, QUORUM));
    let head = CertifiedHeader { header: dispute.header, certificate };
    let proof = RootSnapshot::new(Vec::new(), head, dispute.state).prove_record(LOG).unwrap();
    assert!(proof.verify_anchor(&FORGE.fleet.create_verifier()).is_err());
}
