//! The locks of a readmitted satellite whose rejoin becomes final while a log is disputed.

use super::readmission::start_readmitted;
use super::*;

/// Finalizes the rejoin of `replica` in a child of `parent`, and returns that block.
fn finalize_rejoin(replica: &mut Replica, parent: &TestBlock, rank: u16) -> TestBlock {
    let request = Item::Rejoin(replica.create_recovery_report().rejoins.remove(0).into());
    let head = build_item(parent, rank, request);
    deliver(replica, FORGE.create_jump(&head, QUORUM));
    assert_eq!(replica.get_voting_status(), VotingStatus::Voting);
    head
}

/// Returns a satellite that has adopted locks on `locked_branches`, and the head with its rejoin and `claimed_branches`.
fn rejoin_in_dispute(locked_branches: &[&str], claimed_branches: &[&str]) -> (Replica, TestBlock) {
    let mut report = FORGE.start_node(get_log(1).center, StoredState::Lost).create_recovery_report();
    report.locked_anchors = locked_branches.iter().map(|branch| certify_branch(branch)).collect();
    let (mut replica, _) = start_readmitted(&[report]);
    let dispute = build_dispute(2, claimed_branches);
    deliver_blocks(&mut replica, &[&dispute]);
    assert!(has_voted(&replica, Phase::Prepare, &dispute));
    let head = finalize_rejoin(&mut replica, &dispute, 2);
    (replica, head)
}

fn build_resolution(parent: &TestBlock, rank: u16, branches: &[&str]) -> TestBlock {
    build_item(parent, rank, Item::Resolution(create_resolution(branches).into()))
}

#[test]
fn resolve_the_dispute_of_adopted_locks_after_the_rejoin() {
    let (replica, head) = rejoin_in_dispute(&["a", "aa"], &["a", "aa"]);
    assert!(accepts_chain(&replica, &[&build_resolution(&head, 2, &["a", "aa"])]));
    assert_eq!(find_reported_locks(&replica), Some(Vec::new()), "an unknown lock would withhold the resolution");
}

#[test]
fn refuse_and_report_claims_that_omit_an_adopted_lock_after_the_rejoin() {
    let (replica, head) = rejoin_in_dispute(&["a", "bb"], &["bb"]);
    assert!(!accepts_chain(&replica, &[&build_resolution(&head, 2, &["bb"])]));
    assert_eq!(find_reported_locks(&replica).unwrap()[0].get_certificate(), Some(&certify_branch("a")));
}

#[test]
fn refuse_resolution_after_a_later_view_has_dropped_the_claim_of_an_adopted_lock() {
    let (replica, head) = rejoin_in_dispute(&["a", "bb"], &["a", "bb"]);
    let dispute = build_item(&head, 3, Item::Claims(create_claims(&["bb"]).into()));
    assert!(!accepts_chain(&replica, &[&dispute, &build_resolution(&dispute, 3, &["bb"])]));
}

/// The adopted locks do not list every checkpoint that the lost disk has cosigned.
#[test]
fn sign_no_witness_vote_or_denial_for_an_uncertified_resolution_after_the_rejoin() {
    let (mut replica, head) = rejoin_in_dispute(&["aa"], &["aa"]);
    let resolved = build_resolution(&head, 2, &["aa"]);
    deliver_blocks(&mut replica, &[&resolved]);
    assert!(has_voted(&replica, Phase::Prepare, &resolved) && !has_voted(&replica, Phase::Witness, &resolved));
    deliver(&mut replica, FORGE.create_jump(&build_closing(&head, 3), QUORUM));
    assert_eq!(find_own_denial(&replica), None);
}

#[test]
fn resolve_the_dispute_of_adopted_locks_after_the_rejoin_and_a_restart() {
    let (mut replica, head) = rejoin_in_dispute(&["a"], &["a"]);
    let replica = restart_satellite(&mut replica);
    assert!(accepts_chain(&replica, &[&build_resolution(&head, 2, &["a"])]), "the log stays disputed");
}

/// Returns a satellite that was wiped after a dispute about `a` in view 2, and the head with its rejoin. Before the wipe,
/// the gateway has received `lock_reports`.
fn rejoin_after_dispute(lock_reports: &[Message]) -> (Replica, TestBlock) {
    let dispute = build_dispute(2, &["a"]);
    let mut gateway = FORGE.start_node(get_log(1).center, StoredState::Lost);
    deliver(&mut gateway, FORGE.certify_view(1, QUORUM));
    lock_reports.iter().for_each(|report| deliver(&mut gateway, report.clone()));
    deliver_blocks(&mut gateway, &[&dispute]);
    deliver_certificate(&mut gateway, Phase::Prepare, &dispute);
    lock_reports.iter().for_each(|report| deliver(&mut gateway, report.clone()));
    let report = codec::decode(&codec::encode(&gateway.create_recovery_report())).unwrap();
    let (mut replica, _) = start_readmitted(&[report]);
    deliver(&mut replica, FORGE.certify_view(3, QUORUM));
    assert_eq!(replica.get_voting_status(), VotingStatus::Readmitted);
    let head = finalize_rejoin(&mut replica, &dispute, 3);
    (replica, head)
}

fn report_lock(signer: u16, rank: u16, branch: &str) -> Message {
    sign_lock_report(signer, rank, vec![create_lock(&build_anchor(&FORGE.get_genesis_block(), 1, branch))])
}

/// Each satellite that votes for a dispute reports its locks.
#[test]
fn resolve_a_dispute_from_before_the_readmission_after_the_rejoin() {
    let (replica, head) = rejoin_after_dispute(&[1, 2, 3].map(|signer| report_lock(signer, 2, "a")));
    assert!(accepts_chain(&replica, &[&build_resolution(&head, 3, &["a"])]), "the log stays disputed");
}

#[test]
fn refuse_to_resolve_an_earlier_dispute_that_can_omit_a_root_final_checkpoint() {
    let unknown_lock = CheckpointLock::Unknown { block: build_dispute(2, &["a"]).get_id(), log: LOG };
    let last_reports = [
        report_lock(2, 2, "a"),
        report_lock(3, 1, "a"),
        report_lock(3, 2, "aa"),
        sign_lock_report(3, 2, vec![unknown_lock]),
    ];
    for last_report in last_reports {
        let reports = [report_lock(1, 2, "a"), report_lock(2, 2, "a"), last_report];
        let (replica, head) = rejoin_after_dispute(&reports);
        assert!(!accepts_chain(&replica, &[&build_resolution(&head, 3, &["a"])]), "{:?}", reports[2]);
    }
}

/// The adopted locks do not show which of the two branches is endorsed. See `journal/endorsed-rulings.md`.
#[test]
#[should_panic(expected = "the tail stays undecided")]
fn deny_the_tail_of_a_forked_log_after_a_readmission() {
    let (mut replica, head) = rejoin_in_dispute(&["a", "bb"], &["a", "bb"]);
    deliver(&mut replica, FORGE.create_jump(&build_closing(&head, 2), QUORUM));
    assert!(find_own_denial(&replica).is_some(), "the tail stays undecided");
}
