//! Denials and rulings of a committee without endorsers.

use super::*;

fn find_own_denial(replica: &Replica) -> Option<PlainDenial> {
    list_messages(replica).into_iter().find_map(|message| match message {
        Message::PlainDenial(signed) if signed.signer == NodeId(1) => Some(signed.denial.clone()),
        _ => None,
    })
}

/// `branches` lists what the signer has cosigned, up to its lock.
fn sign_denial(signer: u16, branches: &[&str]) -> SignedPlainDenial {
    sign_statement(signer, FORGE.create_plain_denial(LOG, branches))
}

fn sign_statement(signer: u16, denial: PlainDenial) -> SignedPlainDenial {
    let signature = FORGE.fleet.context.sign_ed25519(&*FORGE.create_signer(NodeId(signer)), &denial);
    SignedPlainDenial { denial, signer: NodeId(signer), signature }
}

/// Returns the size that a gateway's ruling gives the log after the denials of the satellites from 1 on, and the
/// answers of validators on the branches `aa`, `b` and `c`.
fn compute_ruled_size(head: &TestBlock, exceptions: &[&[&str]]) -> Option<u64> {
    let mut gateway = FORGE.start_node(get_log(1).center, StoredState::Lost);
    deliver(&mut gateway, FORGE.create_jump(head, QUORUM));
    for (signer, exception) in (1..).zip(exceptions) {
        deliver(&mut gateway, Message::PlainDenial(sign_denial(signer, exception).into()));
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
    let _mode = PlainMode::select_mode();
    let (mut replica, _) = start_locked("a");
    let dispute = build_dispute(2, &["a", "b"]);
    let closing = build_closing(&dispute, 2);
    assert!(closing.state.chain.logs[&LOG].is_tail_undecided());
    deliver_blocks(&mut replica, &[&dispute, &closing]);
    deliver_certificate(&mut replica, Phase::Prepare, &closing);
    assert_eq!(find_own_denial(&replica), None);
    deliver_certificate(&mut replica, Phase::Commit, &closing);
    assert_eq!(find_own_denial(&replica), Some(sign_denial(1, &["a"]).denial));
}

#[test]
fn rule_once_a_quorum_denies_all_branches_but_one() {
    let _mode = PlainMode::select_mode();
    let head = build_closing(&build_dispute(2, &["aa", "b"]), 2);
    let cases: [(&[&[&str]], Option<u64>); 12] = [
        (&[&[], &[]], None),
        (&[&[], &[], &[], &["b"]], Some(0)),
        (&[&[], &["a"], &["aa"]], Some(2)),
        (&[&["aa"], &["b"], &["b"], &[]], Some(1)),
        (&[&["aa"], &["aa"], &["b"], &["b"]], None),
        (&[&[], &["aa"], &["b"]], None),
        (&[&[], &[], &["c"]], None),
        (&[&[], &["c"], &["c"]], Some(1)),
        (&[&[], &[], &["a"]], Some(1)),
        (&[&["aa"], &["b"], &["c"], &["d"]], Some(0)),
        (&[&["aa"], &["aa"], &["b"], &["c"]], Some(2)),
        (&[&["a", "ab"], &["a", "ac"], &["a", "ad"], &[]], Some(1)),
    ];
    for (exceptions, expected) in cases {
        assert_eq!(compute_ruled_size(&head, exceptions), expected, "{exceptions:?}");
    }
}

#[test]
fn reject_ruling_without_a_quorum_of_matching_denials() {
    let _mode = PlainMode::select_mode();
    let dispute = build_dispute(2, &["a", "b"]);
    let closing = build_closing(&dispute, 2);
    let is_applied = |block: &TestBlock, last_denial: Option<SignedPlainDenial>| {
        let denials = [1, 2].map(|signer| sign_denial(signer, &[])).into_iter().chain(last_denial).collect();
        let ruling = PlainRuling { log: LOG, anchors: Vec::new(), links: Vec::new(), denials, committee: None };
        block.state.clone().apply_plain_ruling(&FORGE.fleet.context, &ruling).is_ok()
    };
    let forged = SignedPlainDenial { signer: NodeId(3), ..sign_denial(2, &[]) };
    let exception = Some(DenialException { lock: certify_branch("a"), cosigned: None });
    let unlisted = sign_statement(3, PlainDenial { log: LOG, exception });
    for last_denial in [None, Some(unlisted), Some(sign_denial(2, &[])), Some(sign_denial(3, &["a"])), Some(forged)] {
        assert!(!is_applied(&closing, last_denial.clone()), "{last_denial:?}");
    }
    assert!(!is_applied(&dispute, Some(sign_denial(3, &[]))));
    assert!(is_applied(&closing, Some(sign_denial(3, &[]))));
}

#[test]
fn vote_for_a_ruling_against_the_own_lock() {
    let _mode = PlainMode::select_mode();
    let (mut replica, _) = start_locked("a");
    let head = build_closing(&build_dispute(2, &["a", "b"]), 2);
    deliver(&mut replica, FORGE.create_jump(&head, QUORUM));
    QUORUM.iter().for_each(|&signer| deliver(&mut replica, Message::PlainDenial(sign_denial(signer, &[]).into())));
    assert!(accepts_chain(&replica, &[&build_item(&head, 2, replica.list_pending_items().remove(0))]));
}

#[test]
fn keep_locks_and_count_denials_of_the_former_committee() {
    let _mode = PlainMode::select_mode();
    let (mut replica, _) = start_locked("a");
    let dispute = build_dispute(2, &["a", "b"]);
    let closing = build_closing(&dispute, 2);
    let change = build_item(&closing, 2, create_committee_change());
    deliver_blocks(&mut replica, &[&dispute, &closing, &change]);
    deliver_certificate(&mut replica, Phase::Commit, &change);
    assert_eq!(find_own_denial(&replica), Some(sign_denial(1, &["a"]).denial));
    QUORUM.iter().for_each(|&signer| deliver(&mut replica, Message::PlainDenial(sign_denial(signer, &[]).into())));
    let ruled = FORGE.extend_parent(replica.get_tip(), create_view(1), replica.list_pending_items());
    assert!(ruled.state.chain.logs[&LOG].is_tail_orphaned());
}

#[test]
fn reject_ruling_for_an_anchor_that_no_denial_lists() {
    let _mode = PlainMode::select_mode();
    let mut state = build_closing(&build_dispute(2, &["a", "b"]), 2).state;
    let denials = QUORUM.iter().map(|&signer| sign_denial(signer, &[])).collect();
    let ruling = PlainRuling {
        log: LOG,
        anchors: vec![FORGE.anchor_branch(LOG, 0, "a")],
        links: Vec::new(),
        denials,
        committee: None,
    };
    assert_eq!(state.apply_plain_ruling(&FORGE.fleet.context, &ruling), Err(DisputeError::UnlistedAnchor(LOG).into()));
}

#[test]
fn reject_ruling_for_an_anchor_that_can_be_newer_than_the_closing() {
    let _mode = PlainMode::select_mode();
    let closing = build_closing(&build_dispute(2, &["aa", "b"]), 2);
    let apply_plain_ruling = |branch: &str, link: Option<&str>, other_lock: &[&str]| {
        let locks = [&[], &[], other_lock, &[branch]];
        let denials = (1..).zip(locks).map(|(signer, lock)| sign_denial(signer, lock));
        let ruling = PlainRuling {
            log: LOG,
            anchors: vec![FORGE.anchor_branch(LOG, 0, branch)],
            links: Vec::from_iter(link.map(|link| FORGE.anchor_branch(LOG, branch.len() as u64, link))),
            denials: denials.collect(),
            committee: None,
        };
        let mut state = closing.state.clone();
        state.apply_plain_ruling(&FORGE.fleet.context, &ruling).map(|()| state.get_log_size(LOG))
    };
    for (branch, link) in [("c", None), ("c", Some("cc")), ("aaa", None)] {
        assert_eq!(apply_plain_ruling(branch, link, &[]), Err(DisputeError::UnclaimedAnchor(LOG).into()), "{branch}");
    }
    assert!(apply_plain_ruling("c", Some("aa"), &[]).is_err(), "the claim does not extend the branch");
    assert_eq!(apply_plain_ruling("a", Some("aa"), &[]), Ok(1));
    assert_eq!(apply_plain_ruling("c", Some("cc"), &["cc"]), Ok(1));
}

#[test]
fn rule_on_distinct_unclaimed_locks_without_cosigned_lists() {
    let _mode = PlainMode::select_mode();
    let mut replica = start_cosigner("aaaa", &build_closing(&build_dispute(2, &["b"]), 2));
    for (signer, branch) in (2..).zip(["a", "aa", "aaa"]) {
        let exception = Some(DenialException { lock: certify_branch(branch), cosigned: None });
        deliver(&mut replica, Message::PlainDenial(sign_statement(signer, PlainDenial { log: LOG, exception }).into()));
    }
    let ruled = FORGE.extend_parent(replica.get_tip(), create_view(2), replica.list_pending_items());
    assert_eq!(ruled.state.get_log_size(LOG), 3);
}

/// Returns a satellite that has witness-voted in view 1 for one block per entry of `branch`, and then learned of `head`.
fn start_cosigner(branch: &str, head: &TestBlock) -> Replica {
    let (mut replica, mut block) = start_locked(&branch[..1]);
    for size in 2..=branch.len() {
        block = build_anchor(&block, 1, &branch[..size]);
        deliver_blocks(&mut replica, &[&block]);
    }
    deliver(&mut replica, FORGE.create_jump(head, QUORUM));
    restart_satellite(&mut replica)
}

#[test]
fn list_every_cosigned_checkpoint_in_a_denial() {
    let _mode = PlainMode::select_mode();
    let head = build_closing(&build_dispute(2, &["b"]), 2);
    assert_eq!(find_own_denial(&start_cosigner("ab", &head)), Some(FORGE.create_plain_denial(LOG, &["a", "ab"])));
}

#[test]
fn rule_for_a_branch_that_its_center_withholds() {
    let _mode = PlainMode::select_mode();
    for size in [2, MAX_COSIGNED_COUNT + 1] {
        let head = build_closing(&build_dispute(2, &["b", &"a".repeat(size)]), 2);
        let mut replica = start_cosigner(&"a".repeat(size), &head);
        [2, 3]
            .into_iter()
            .for_each(|signer| deliver(&mut replica, Message::PlainDenial(sign_denial(signer, &[]).into())));
        let state = FORGE.build_block(&head, 2, replica.list_pending_items()).state;
        assert_eq!(state.get_log_size(LOG), size as u64);
    }
}

#[test]
fn deny_a_lock_that_does_not_continue_the_closing_checkpoint() {
    let _mode = PlainMode::select_mode();
    let rival = build_anchor(&FORGE.get_genesis_block(), 1, "b");
    let head = build_closing(&build_item(&rival, 2, Item::Claims(create_claims(&["aa"]).into())), 2);
    let (mut replica, _) = start_locked("aa");
    deliver(&mut replica, FORGE.create_jump(&head, QUORUM));
    [2, 3].into_iter().for_each(|signer| deliver(&mut replica, Message::PlainDenial(sign_denial(signer, &[]).into())));
    let state = FORGE.build_block(&head, 2, replica.list_pending_items()).state;
    assert!(state.chain.logs[&LOG].is_tail_orphaned() && state.get_log_size(LOG) == 1);
}

#[test]
fn deny_after_leaving_the_committee() {
    let _mode = PlainMode::select_mode();
    let (mut replica, _) = start_locked("a");
    let dispute = build_dispute(2, &["a", "b"]);
    let closing = build_closing(&dispute, 2);
    let change = build_item(&closing, 2, sign_actions(vec![GovernanceAction::RetireSatellite { id: NodeId(1) }]));
    deliver_blocks(&mut replica, &[&dispute, &closing, &change]);
    deliver_certificate(&mut replica, Phase::Commit, &change);
    assert_eq!(replica.get_voting_status(), VotingStatus::Relaying);
    assert_eq!(find_own_denial(&replica), Some(FORGE.create_plain_denial(LOG, &["a"])));
}

#[test]
fn rule_on_an_earlier_tail_after_the_migration() {
    let _mode = PlainMode::select_mode();
    let selection =
        GovernanceAction::SetEndorsers { centers: vec![get_log(1).center, get_log(2).center], threshold: 2 };
    for action in [selection, GovernanceAction::DisableWitnessVotes {}] {
        let (mut replica, _) = start_locked("a");
        let dispute = build_dispute(2, &["a", "b"]);
        let closing = build_closing(&dispute, 2);
        let change = build_item(&closing, 2, sign_actions(vec![action]));
        deliver_blocks(&mut replica, &[&dispute, &closing, &change]);
        deliver_certificate(&mut replica, Phase::Commit, &change);
        [2, 3]
            .into_iter()
            .for_each(|signer| deliver(&mut replica, Message::PlainDenial(sign_denial(signer, &[]).into())));
        let ruled = FORGE.extend_parent(replica.get_tip(), create_view(1), replica.list_pending_items());
        assert_eq!((ruled.header.committee_epoch, ruled.state.get_log_size(LOG)), (1, 1));
    }
}

#[test]
fn sign_no_denial_with_an_unknown_lock() {
    let _mode = PlainMode::select_mode();
    let mut replica = FORGE.start_voter(StoredState::Lost);
    let head = build_item(&build_dispute(2, &["a"]), 2, replica.list_pending_items().remove(0));
    deliver(&mut replica, FORGE.create_jump(&build_closing(&head, 2), QUORUM));
    assert_eq!((replica.get_voting_status(), find_own_denial(&replica)), (VotingStatus::Voting, None));
}

#[test]
fn prove_no_disputed_log_without_endorsers() {
    let _mode = PlainMode::select_mode();
    let (_, anchored) = start_locked("a");
    let dispute = build_item(&anchored, 2, Item::Claims(create_claims(&["aa"]).into()));
    for (block, is_proven) in [(anchored, true), (dispute, false)] {
        let certificate = Some(FORGE.certify_block(Phase::Witness, &block, QUORUM));
        let head = RootSnapshot::new(Vec::new(), CertifiedHeader { header: block.header, certificate }, block.state);
        assert_eq!(head.prove_record(LOG).unwrap().verify_anchor(&FORGE.fleet.create_verifier()).is_ok(), is_proven);
    }
}
