//! How long a satellite keeps a checkpoint lock.

use super::*;

#[test]
fn keep_lock_across_a_restart() {
    let (mut replica, _) = start_locked("a");
    let replica = restart_satellite(&mut replica);
    assert!(!accepts_chain(&replica, &[&build_anchor(&FORGE.get_genesis_block(), 2, "b")]));
    assert!(accepts_chain(&replica, &[&build_anchor(&FORGE.get_genesis_block(), 2, "a")]));
}

#[test]
fn keep_lock_through_a_witnessed_and_final_dispute() {
    let (mut replica, locked) = start_locked("a");
    deliver_blocks(&mut replica, &[&build_anchor(&locked, 1, "aa")]);
    deliver_certificate(&mut replica, Phase::Prepare, &locked);
    let dispute = build_item(&locked, 2, Item::Claims(create_claims(&["ab"]).into()));
    deliver_blocks(&mut replica, &[&dispute]);
    deliver_certificate(&mut replica, Phase::Prepare, &dispute);
    assert!(has_voted(&replica, Phase::Witness, &dispute));
    deliver_certificate(&mut replica, Phase::Commit, &dispute);
    let resolution = Resolution { log: LOG, anchors: vec![FORGE.anchor_branch(LOG, 1, "ab")] };
    assert!(!accepts_chain(&replica, &[&build_item(&dispute, 2, Item::Resolution(resolution.into()))]));
}
