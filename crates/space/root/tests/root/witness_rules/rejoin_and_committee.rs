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
fn keep_the_retirement_of_a_satellite_pending_while_a_dispute_holds_its_launch() {
    let mut replica = FORGE.start_voter(StoredState::Provisioned);
    let dispute = build_dispute(2, &["a", "b"]);
    deliver(&mut replica, FORGE.create_jump(&dispute, QUORUM));
    let actions = [
        FORGE.fleet.create_launch_action(NodeId(5)),
        GovernanceAction::RetireSatellite { id: NodeId(5) },
        GovernanceAction::CloseEpoch { log: LOG },
    ];
    let sign_action =
        |(time, action)| Item::Governance(FORGE.fleet.sign_queued_governance(0, time, vec![action]).into());
    let items = Vec::from_iter((1..).zip(actions).map(sign_action));
    items.iter().for_each(|item| assert!(replica.submit_item(MissionTime::ZERO, item.clone())));
    assert_eq!(replica.list_pending_items(), items[2..]);

    // A view's first block starts the dispute itself.
    let claims = Item::Claims(create_claims(&["a", "b"]).into());
    let block = FORGE.build_block(&FORGE.get_genesis_block(), 2, [std::slice::from_ref(&claims), &items[..2]].concat());
    assert_eq!(block.block.unwrap().items, [claims]);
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
