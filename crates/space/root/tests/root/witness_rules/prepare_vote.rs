//! How checkpoint locks restrict prepare votes.

use super::*;

#[test]
fn require_the_exact_checkpoint_or_a_dispute() {
    let (replica, locked) = start_locked("aa");
    let genesis = FORGE.get_genesis_block();
    for (branch, expected) in [("a", false), ("aa", true), ("ab", false), ("aaa", false), ("abb", false)] {
        assert_eq!(accepts_chain(&replica, &[&build_anchor(&genesis, 2, branch)]), expected, "branch {branch}");
    }
    assert!(!accepts_chain(&replica, &[&FORGE.build_block(&genesis, 2, Vec::new())]));
    assert!(!accepts_chain(&replica, &[&build_closing(&genesis, 2)]));
    assert!(accepts_chain(&replica, &[&build_closing(&locked, 2)]));
    assert!(accepts_chain(&replica, &[&build_dispute(2, &["b"])]));
}

#[test]
fn refuse_a_dispute_above_the_certified_checkpoint() {
    let (replica, _) = start_locked("a");
    let rival = build_anchor(&FORGE.get_genesis_block(), 2, "b");
    assert!(!accepts_chain(&replica, &[&rival, &build_item(&rival, 3, Item::Claims(create_claims(&["bb"]).into()))]));
}

#[test]
fn check_every_block_of_the_view() {
    let (replica, _) = start_locked("a");
    let empty = FORGE.build_block(&FORGE.get_genesis_block(), 2, Vec::new());
    assert!(!accepts_chain(&replica, &[&empty, &build_anchor(&empty, 2, "a")]));
}

#[test]
fn vote_for_the_highest_block_that_passes() {
    let (mut replica, _) = start_locked("a");
    let stored = StoredState::Restored(replica.take_durable_state().unwrap());
    let mut replica = Replica::new(FORGE.create_config(NodeId(1)), stored, MissionTime::ZERO);
    let dispute = build_dispute(2, &["b"]);
    deliver_blocks(
        &mut replica,
        &[&dispute, &build_item(&dispute, 2, Item::Resolution(create_resolution(&["b"]).into()))],
    );
    deliver(&mut replica, Message::Summary(Arc::default()));
    assert!(has_voted(&replica, Phase::Prepare, &dispute));
}

#[test]
fn ignore_lock_that_a_certified_rival_supersedes() {
    let (mut replica, _) = start_locked("aaa");
    let rival = build_anchor(&FORGE.get_genesis_block(), 1, "b");
    deliver_blocks(&mut replica, &[&rival]);
    assert!(!accepts_chain(&replica, &[&build_anchor(&rival, 2, "bb")]));
    deliver_certificate(&mut replica, Phase::Prepare, &rival);
    assert!(accepts_chain(&replica, &[&build_anchor(&rival, 2, "bb")]));
}
