//! How a dispute is resolved.

use super::*;

#[test]
fn require_ranges_through_every_claim() {
    let mut state = build_dispute(2, &["a", "aaa"]).state;
    assert_eq!(state.apply_resolution(&create_resolution(&["aaa"])), Err(DisputeError::WrongClaims(LOG).into()));
    assert_eq!(state.apply_resolution(&create_resolution(&["a", "aaa"])), Ok(()));
    assert_eq!((state.get_log_size(LOG), state.chain.logs[&LOG].is_disputed()), (3, false));

    let anchors = vec![FORGE.anchor_branch(LOG, 0, "a"), FORGE.anchor_branch(LOG, 1, "bb")];
    let result = build_dispute(2, &["a", "bb"]).state.apply_resolution(&Resolution { log: LOG, anchors });
    assert!(matches!(result, Err(StateError::Merkle(_))), "{result:?}");
}

#[test]
fn request_ranges_and_cover_the_lock_with_them() {
    let (mut replica, _) = start_locked("a");
    let dispute = build_dispute(2, &["a", "aaa"]);
    deliver_blocks(&mut replica, &[&dispute]);
    let resolution = replica.list_resolution_requests()[0].read_resolution(&create_branch("aaaa")).unwrap();
    replica.submit_resolution(MissionTime::ZERO, resolution);
    assert!(replica.list_resolution_requests().is_empty() && replica.get_oldest_due_time().is_some());
    assert!(accepts_chain(&replica, &[&build_item(&dispute, 2, replica.list_pending_items().remove(0))]));
}

#[test]
fn derive_resolution_from_abandoned_blocks() {
    let (mut replica, locked) = start_locked("a");
    deliver_blocks(&mut replica, &[&build_anchor(&locked, 1, "aaa"), &build_dispute(2, &["aaa"])]);
    assert_eq!(replica.list_pending_items(), [Item::Resolution(create_resolution(&["aaa"]).into())]);
}

#[test]
fn withhold_resolution_until_a_quorum_without_unknown_locks_has_reported() {
    let (mut replica, _) = start_locked("a");
    let dispute = build_dispute(2, &["a"]);
    deliver_blocks(&mut replica, &[&dispute]);
    deliver(&mut replica, sign_lock_report(2, 2, vec![CheckpointLock::Unknown { block: dispute.get_id(), log: LOG }]));
    deliver(&mut replica, sign_lock_report(3, 2, Vec::new()));
    assert_eq!((replica.list_pending_items().len(), replica.get_oldest_due_time()), (0, None));
    deliver(&mut replica, sign_lock_report(4, 2, Vec::new()));
    assert_eq!(replica.list_pending_items().len(), 1);
}

#[test]
fn report_in_a_dispute_although_a_faulty_satellite_shows_its_unknown_lock_only_to_others() {
    let (mut replica, locked) = start_locked("a");
    deliver_blocks(&mut replica, &[&build_item(&locked, 2, Item::Claims(create_claims(&["aa"]).into()))]);
    deliver(&mut replica, sign_lock_report(2, 2, Vec::new()));
    assert_eq!(find_reported_locks(&replica), Some(vec![create_lock(&locked)]));
}
