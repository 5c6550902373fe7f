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
    assert!(replica.submit_item(MissionTime::ZERO, create_committee_change()));
    assert_eq!(replica.list_pending_items(), []);
    deliver_blocks(&mut replica, &[&build_closing(&dispute, 2)]);
    assert_eq!(replica.list_pending_items(), [create_committee_change()]);
}

#[test]
fn keep_a_readmitted_base_against_reports_from_lost_disks() {
    let mut replica = FORGE.start_voter(StoredState::Lost);
    let shared = build_anchor(&FORGE.get_genesis_block(), 1, "a");
    let locked = build_anchor(&shared, 1, "aa");
    deliver_blocks(&mut replica, &[&shared, &build_anchor(&shared, 1, "aaa")]);
    let reports = [replica.create_recovery_report()];
    let plan = plan_readmission(&FORGE.fleet.create_verifier(), replica.get_snapshot(), &reports).unwrap();
    deliver(&mut replica, Message::Item(sign_actions(plan.create_actions())));
    deliver_blocks(&mut replica, &[&locked]);
    // The replica is satellite 1, which the readmission names.
    for reporter in [1, 2] {
        deliver(&mut replica, sign_lock_report(reporter, 1, vec![create_lock(&locked)]));
    }
    assert!(!accepts_chain(&replica, &[&FORGE.build_block(&locked, 2, Vec::new())]));
}

#[test]
fn leave_a_readmitted_base_that_more_than_a_third_refuse() {
    let mut replica = FORGE.start_voter(StoredState::Lost);
    let shared = build_anchor(&FORGE.get_genesis_block(), 1, "a");
    let locked = build_anchor(&shared, 1, "aa");
    deliver_blocks(&mut replica, &[&shared, &build_anchor(&shared, 1, "aaa")]);
    let reports = [replica.create_recovery_report()];
    let plan = plan_readmission(&FORGE.fleet.create_verifier(), replica.get_snapshot(), &reports).unwrap();
    deliver(&mut replica, Message::Item(sign_actions(plan.create_actions())));
    deliver_blocks(&mut replica, &[&locked]);
    for (reporter, expected) in [(2, false), (3, true)] {
        deliver(&mut replica, sign_lock_report(reporter, 1, vec![create_lock(&locked)]));
        assert_eq!(accepts_chain(&replica, &[&FORGE.build_block(&locked, 2, Vec::new())]), expected);
    }
    assert!(!accepts_chain(&replica, &[&build_dispute(2, &["aa"])]));
}

#[test]
fn adopt_reported_locks_on_readmission() {
    let (intact, _) = start_locked("a");
    let mut replica = FORGE.start_voter(StoredState::Lost);
    let reports =
        [replica.create_recovery_report(), RecoveryReport { blocks: Vec::new(), ..intact.create_recovery_report() }];
    let plan = plan_readmission(&FORGE.fleet.create_verifier(), replica.get_snapshot(), &reports).unwrap();
    deliver(&mut replica, Message::Item(sign_actions(plan.create_actions())));
    assert!(!accepts_chain(&replica, &[&build_anchor(&FORGE.get_genesis_block(), 2, "b")]));
    assert!(accepts_chain(&replica, &[&build_dispute(2, &["a"])]));
}
