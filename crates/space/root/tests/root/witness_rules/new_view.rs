//! Lock reports and the first proposal after a view change.

use super::*;

/// Gives the proposer `messages` in view 1, and returns it with its first block of view 3.
fn propose_after(messages: Vec<Message>) -> (Replica, Block) {
    let mut proposer = FORGE.start_node(NodeId(4), StoredState::Provisioned);
    messages.into_iter().for_each(|message| deliver(&mut proposer, message));
    deliver(&mut proposer, FORGE.certify_view(3, QUORUM));
    proposer.handle_timeout(MissionTime(Tuning::default().gather_delay_ms));
    let blocks = proposer.create_recovery_report().blocks;
    (proposer, blocks.iter().find(|signed| signed.block.view == create_view(3)).unwrap().block.clone())
}

#[test]
fn report_locks_on_equivocation_refusal_or_omission() {
    let genesis = FORGE.get_genesis_block();
    for block in [build_anchor(&genesis, 1, "b"), build_anchor(&genesis, 2, "b"), build_dispute(2, &["b"])] {
        let (mut replica, locked) = start_locked("a");
        assert_eq!(find_reported_locks(&replica), None);
        deliver_blocks(&mut replica, &[&block]);
        assert_eq!(find_reported_locks(&replica), Some(vec![create_lock(&locked)]));
    }
}

#[test]
fn relay_blocks_votes_and_reports_before_complaints() {
    let (mut replica, _) = start_locked("a");
    deliver_blocks(&mut replica, &[&build_anchor(&FORGE.get_genesis_block(), 1, "b")]);
    let complaint = Complaint { committee_epoch: 0, target: create_view(2), period: 0 };
    for signer in [2, 3] {
        deliver(&mut replica, Message::Complaints(FORGE.sign_complaints(complaint, &[signer])));
        let messages = list_messages(&replica);
        let earlier =
            messages.iter().take_while(|message| !matches!(message, Message::Complaints(_) | Message::View(_)));
        let reveals_lock =
            |message: &&Message| matches!(message, Message::Block(_) | Message::Votes(_) | Message::LockReport(_));
        assert_eq!(earlier.filter(reveals_lock).count(), 3, "{messages:?}");
    }
}

#[test]
fn relay_a_witnessed_block_that_the_new_view_abandons() {
    let (mut replica, witnessed) = start_locked("a");
    deliver_certificate(&mut replica, Phase::Witness, &witnessed);
    let dispute = build_dispute(2, &["a", "b"]);
    deliver_blocks(&mut replica, &[&dispute]);
    assert_eq!(replica.get_tip().id, dispute.get_id());

    let mut peer = FORGE.start_node(NodeId(2), StoredState::Provisioned);
    list_messages(&replica).into_iter().for_each(|message| deliver(&mut peer, message));
    assert_eq!(peer.get_certified(Phase::Witness), witnessed.get_id());
    assert_eq!(peer.get_tip().id, dispute.get_id());
}

#[test]
fn extend_the_highest_witness_voted_block_without_claims() {
    let genesis = FORGE.get_genesis_block();
    let voted = build_anchor(&genesis, 1, "a");
    let blocks = [voted.clone()].into_iter().chain(FORGE.build_chain(&genesis, 1, 2));
    let messages = blocks.map(|block| FORGE.sign_block(&block, None)).collect();
    let (proposer, block) = propose_after(messages);
    assert_eq!(block.parent_hash, voted.get_id().hash);
    assert!(!proposer.get_tip().state.chain.logs[&LOG].is_disputed());
}

#[test]
fn extend_the_certified_block_and_claim_every_larger_lock() {
    let certified = build_anchor(&FORGE.get_genesis_block(), 1, "a");
    let voted = build_anchor(&certified, 1, "aa");
    let superseded = build_anchor(&FORGE.get_genesis_block(), 1, "cccc");
    let (_, block) = propose_after(vec![
        FORGE.create_jump(&certified, &[1, 2, 3]),
        FORGE.sign_block(&voted, None),
        sign_lock_report(2, 1, vec![create_lock(&build_anchor(&certified, 1, "abb"))]),
        sign_lock_report(3, 1, vec![create_lock(&superseded)]),
    ]);
    assert_eq!(block.parent_hash, certified.get_id().hash);
    assert_eq!(block.items, [Item::Claims(create_claims(&["aa", "abb", "cccc"]).into())]);
}

#[test]
fn abandon_a_committee_change_that_omits_a_lock() {
    let genesis = FORGE.get_genesis_block();
    let (_, block) = propose_after(vec![
        FORGE.sign_block(&build_item(&genesis, 1, create_committee_change()), None),
        sign_lock_report(2, 1, vec![create_lock(&build_anchor(&genesis, 1, "a"))]),
    ]);
    assert_eq!(block.items, [Item::Claims(create_claims(&["a"]).into())]);
}

#[test]
fn resolve_an_inherited_dispute_only_after_the_first_block() {
    let (mut proposer, block) = propose_after(vec![
        FORGE.create_jump(&build_dispute(2, &["a"]), &[1, 2, 3]),
        Message::Item(Item::Resolution(create_resolution(&["a"]).into())),
    ]);
    assert_eq!(block.items, []);
    proposer.handle_timeout(MissionTime::from_seconds(60));
    assert_eq!(proposer.get_tip().state.get_log_size(LOG), 1);
}

#[test]
fn complain_once_more_than_a_third_refuse_the_view() {
    let (mut replica, locked) = start_locked("a");
    deliver_blocks(&mut replica, &[&build_anchor(&FORGE.get_genesis_block(), 2, "bb")]);
    replica.handle_timeout(MissionTime::from_seconds(300));
    assert!(!replica.get_status().is_complaining);
    deliver(&mut replica, sign_lock_report(2, 2, vec![create_lock(&locked)]));
    replica.handle_timeout(MissionTime::from_seconds(600));
    assert!(replica.get_status().is_complaining);
}
