//! Denials and rulings on a closed log.

use super::*;

fn sign_denial(signer: u16, exception: Option<&str>) -> SignedDenial {
    let denial = Denial { log: LOG, exception: exception.map(certify_branch) };
    let signature = FORGE.fleet.context.sign_ed25519(&*FORGE.create_signer(NodeId(signer)), &denial);
    SignedDenial { denial, signer: NodeId(signer), signature }
}

/// Returns the size that a gateway's ruling gives the log after the denials of the satellites from 1 on, and the
/// answers of validators on the branches `aa`, `b` and `c`.
fn compute_ruled_size(head: &TestBlock, exceptions: &[Option<&str>]) -> Option<u64> {
    let mut gateway = FORGE.start_node(get_log(1).center, StoredState::Lost);
    deliver(&mut gateway, FORGE.create_jump(head, QUORUM));
    for (signer, exception) in (1..).zip(exceptions) {
        deliver(&mut gateway, Message::Denial(sign_denial(signer, *exception).into()));
    }
    for request in gateway.list_resolution_requests() {
        let answers = ["aa", "b", "c"].map(|branch| request.read_resolution(&create_branch(branch)));
        answers.into_iter().flatten().for_each(|answer| gateway.submit_resolution(MissionTime::ZERO, answer));
    }
    let state = FORGE.build_block(head, 2, gateway.list_pending_items()).state;
    state.chain.logs[&LOG].is_tail_orphaned().then(|| state.get_log_size(LOG))
}

#[test]
fn deny_only_after_the_closing_is_final() {
    let (mut replica, _) = start_locked("a");
    let dispute = build_dispute(2, &["a", "b"]);
    let closing = build_closing(&dispute, 2);
    assert!(closing.state.chain.logs[&LOG].is_tail_undecided());
    deliver_blocks(&mut replica, &[&dispute, &closing]);
    deliver_certificate(&mut replica, Phase::Prepare, &closing);
    assert_eq!(find_own_denial(&replica), None);
    deliver_certificate(&mut replica, Phase::Commit, &closing);
    assert_eq!(find_own_denial(&replica), Some(sign_denial(1, Some("a")).denial));
}

#[test]
fn rule_once_a_quorum_denies_all_branches_but_one() {
    let head = build_closing(&build_dispute(2, &["aa", "b"]), 2);
    let cases: [(&[Option<&str>], Option<u64>); 7] = [
        (&[None, None], None),
        (&[None, None, None, Some("b")], Some(0)),
        (&[None, Some("a"), Some("aa")], Some(2)),
        (&[Some("aa"), Some("b"), Some("b"), None], Some(1)),
        (&[Some("aa"), Some("aa"), Some("b"), Some("b")], None),
        (&[None, None, Some("c")], None),
        (&[None, Some("c"), Some("c")], Some(1)),
    ];
    for (exceptions, expected) in cases {
        assert_eq!(compute_ruled_size(&head, exceptions), expected, "{exceptions:?}");
    }
}

#[test]
fn reject_ruling_without_a_quorum_of_matching_denials() {
    let dispute = build_dispute(2, &["a", "b"]);
    let closing = build_closing(&dispute, 2);
    let is_applied = |block: &TestBlock, last_denial: Option<SignedDenial>| {
        let denials = [1, 2].map(|signer| sign_denial(signer, None)).into_iter().chain(last_denial).collect();
        let ruling = Ruling { log: LOG, anchors: Vec::new(), denials, committee: None };
        block.state.clone().apply_ruling(&FORGE.fleet.context, &ruling).is_ok()
    };
    let forged = SignedDenial { signer: NodeId(3), ..sign_denial(2, None) };
    for last_denial in [None, Some(sign_denial(2, None)), Some(sign_denial(3, Some("a"))), Some(forged)] {
        assert!(!is_applied(&closing, last_denial.clone()), "{last_denial:?}");
    }
    assert!(!is_applied(&dispute, Some(sign_denial(3, None))));
    assert!(is_applied(&closing, Some(sign_denial(3, None))));
}

#[test]
fn vote_for_a_ruling_against_the_own_lock() {
    let (mut replica, _) = start_locked("a");
    let head = build_closing(&build_dispute(2, &["a", "b"]), 2);
    deliver(&mut replica, FORGE.create_jump(&head, QUORUM));
    QUORUM.iter().for_each(|&signer| deliver(&mut replica, Message::Denial(sign_denial(signer, None).into())));
    assert!(accepts_chain(&replica, &[&build_item(&head, 2, replica.list_pending_items().remove(0))]));
}

#[test]
fn keep_locks_and_count_denials_of_the_former_committee() {
    let (mut replica, _) = start_locked("a");
    let dispute = build_dispute(2, &["a", "b"]);
    let closing = build_closing(&dispute, 2);
    let change = build_item(&closing, 2, create_committee_change());
    deliver_blocks(&mut replica, &[&dispute, &closing, &change]);
    deliver_certificate(&mut replica, Phase::Commit, &change);
    assert_eq!(find_own_denial(&replica), Some(sign_denial(1, Some("a")).denial));
    QUORUM.iter().for_each(|&signer| deliver(&mut replica, Message::Denial(sign_denial(signer, None).into())));
    let ruled = FORGE.extend_parent(replica.get_tip(), create_view(1), replica.list_pending_items());
    assert!(ruled.state.chain.logs[&LOG].is_tail_orphaned());
}
