//! Locks and disputes across a rejoin or a committee change.

use super::*;

#[test]
fn hold_an_unknown_lock_after_a_rejoin_during_a_dispute() {
    let mut replica = FORGE.start_voter(StoredState::Lost);
    let request = Item::Rejoin(replica.create_recovery_report().rejoins.remove(0).into());
    let head = build_item(&build_dispute(2, &["a"]), 2, request);
    deliver(&mut replica, FORGE.create_jump(&head, QUORUM));
    assert!(accepts_chain(&replica, &[&FORGE.build_child(&head, 2, 1)]));
    assert!(!accepts_chain(&replica, &[&build_item(&head, 2, Item::Resolution(create_resolution(&["a"]).into()))]));
    deliver(&mut replica, FORGE.create_jump(&build_closing(&head, 2), QUORUM));
    assert_eq!(find_own_denial(&replica), None);
}

#[test]
fn keep_a_committee_change_pending_until_the_disputed_log_closes() {
    let mut replica = FORGE.start_voter(StoredState::Provisioned);
    let dispute = build_dispute(2, &["a", "b"]);
    deliver(&mut replica, FORGE.create_jump(&dispute, QUORUM));
    let launch = sign_actions(vec![FORGE.fleet.create_launch_action(NodeId(5))]);
    assert!(replica.submit_item(MissionTime::ZERO, launch.clone()));
    assert_eq!(replica.list_pending_items(), []);
    deliver_blocks(&mut replica, &[&build_closing(&dispute, 2)]);
    assert_eq!(replica.list_pending_items(), [launch]);
}
