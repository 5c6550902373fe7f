//! Which denials and ranges decide a tail.

use super::*;

fn build_closed_head() -> TestBlock {
    build_closing(&build_dispute(2, &["d"]), 2)
}

fn start_gateway(head: &TestBlock) -> Replica {
    let mut gateway = FORGE.start_node(get_log(1).center, StoredState::Lost);
    deliver(&mut gateway, FORGE.create_jump(head, QUORUM));
    gateway
}

/// Returns the size at which the pending items of `replica` end the log.
fn find_ruled_size(replica: &Replica) -> Option<u64> {
    let state = FORGE.extend_parent(replica.get_tip(), create_view(2), replica.list_pending_items()).state;
    state.chain.logs[&LOG].is_tail_orphaned().then(|| state.get_log_size(LOG))
}

/// The satellites from 1 on name `branches`.
fn assemble_ruling(branches: &[&str], steps: &[&str], kept: &str) -> Ruling {
    let denials = Vec::from_iter((1..).zip(branches).map(|(signer, branch)| sign_denial(signer, branch)));
    let start_sizes = [0].into_iter().chain(steps.iter().map(|step| step.len() as u64));
    let anchors = Vec::from_iter(start_sizes.zip(steps).map(|(start, step)| FORGE.anchor_branch(LOG, start, step)));
    FORGE.assemble_ruling(&denials, &anchors, endorse_branch(kept))
}

fn apply_ruling(block: &TestBlock, ruling: &Ruling) -> Result<u64, StateError> {
    let mut state = block.state.clone();
    state.apply_ruling(&FORGE.fleet.context, ruling).map(|()| state.get_log_size(LOG))
}

#[test]
fn keep_the_fewest_entries_that_a_linked_quorum_allows() {
    let cases: [(&[&str], Option<u64>); 8] = [
        (&["", ""], None),
        (&["", "", ""], Some(0)),
        (&["", "", "a"], Some(1)),
        (&["a", "aaa", "aa"], Some(3)),
        (&["a", "aaaa", "aa", "aaa"], Some(3)),
        (&["", "aa", "b"], None),
        (&["aa", "aa", "b", "b"], None),
        (&["aa", "b", "aa", ""], Some(2)),
    ];
    for (branches, expected) in cases {
        let mut gateway = start_gateway(&build_closed_head());
        for (signer, branch) in (1..).zip(branches) {
            deliver(&mut gateway, Message::Denial(sign_denial(signer, branch).into()));
        }
        let find_branch = |checkpoint: &Checkpoint| {
            *branches.iter().find(|branch| compute_checkpoint(LOG, branch) == *checkpoint).unwrap()
        };
        for request in gateway.list_resolution_requests() {
            for answer in list_pairwise_links(&request, find_branch) {
                gateway.submit_resolution(MissionTime::ZERO, answer);
            }
        }
        assert_eq!(find_ruled_size(&gateway), expected, "{branches:?}");
    }
}

#[test]
fn ignore_a_false_link_and_take_the_true_one_later() {
    let mut gateway = start_gateway(&build_closed_head());
    for (signer, branch) in [(1, "a"), (2, "a"), (3, "aa")] {
        deliver(&mut gateway, Message::Denial(sign_denial(signer, branch).into()));
    }
    let link = FORGE.anchor_branch(LOG, 1, "aa");
    let false_link = Anchor { range: FORGE.anchor_branch(LOG, 1, "ab").range, ..link.clone() };
    for (anchor, expected) in [(false_link, None), (link, Some(2))] {
        gateway.submit_resolution(MissionTime::ZERO, Resolution { log: LOG, anchors: vec![anchor] });
        assert_eq!(find_ruled_size(&gateway), expected);
    }
    assert_eq!(gateway.list_resolution_requests(), []);
}

#[test]
fn link_the_denials_from_the_own_branch_without_the_ground() {
    let (mut replica, mut block) = start_locked("a");
    for branch in ["aa", "aaa", "aaaa"] {
        block = build_anchor(&block, 1, branch);
        deliver_blocks(&mut replica, &[&block]);
    }
    deliver(&mut replica, FORGE.create_jump(&build_closed_head(), QUORUM));
    for (signer, branch) in [(2, "a"), (3, "aaa")] {
        deliver(&mut replica, Message::Denial(sign_denial(signer, branch).into()));
    }
    assert_eq!(find_ruled_size(&replica), Some(4));
}

/// Such a denial would count toward the quorum, and no range could link it.
#[test]
fn refuse_a_denial_that_no_ruling_can_keep() {
    let named = endorse_branch("a").unwrap();
    let other = endorse_branch("b").unwrap();
    let forged_endorsement = Endorsement { signature: other.endorsement.signature, ..named.endorsement.clone() };
    let exceptions = [
        EndorsedAnchor { endorsement: other.endorsement, ..named.clone() },
        EndorsedAnchor { endorsement: forged_endorsement, ..named.clone() },
        EndorsedAnchor { anchor: Anchor { range: other.anchor.range, ..named.anchor.clone() }, ..named.clone() },
        FORGE.endorse_branch(FORGE.genesis.registry.get_endorsers(), get_log(1), 0, "a"),
    ];
    let forged_denial = SignedDenial { signer: NodeId(2), ..sign_denial(3, "a") };
    for signed in
        exceptions.map(|exception| FORGE.sign_denial(2, LOG, Some(exception))).into_iter().chain([forged_denial])
    {
        let mut gateway = start_gateway(&build_closed_head());
        deliver(&mut gateway, Message::Denial(sign_denial(1, "a").into()));
        deliver(&mut gateway, Message::Denial(signed.clone().into()));
        assert_eq!(gateway.get_status().invalid_message_count, 1, "{signed:?}");
    }
}

#[test]
fn reject_a_ruling_without_a_quorum_or_without_links() {
    let head = build_closed_head();
    let valid = assemble_ruling(&["", "a", "aa"], &["a", "aa"], "aa");
    assert_eq!(apply_ruling(&head, &valid), Ok(2));
    assert_eq!(apply_ruling(&build_dispute(2, &["d"]), &valid), Err(DisputeError::NoUndecidedTail(LOG).into()));

    let too_few = DisputeError::TooFewDenials { log: LOG, denial_count: 2, expected_count: 3 };
    let invalid = StateError::from(DisputeError::InvalidRuling(LOG));
    let repeated = Ruling { signers: Bitmap::from_indexes(4, [0, 1]), ..valid.clone() };
    let mut unendorsed = valid.clone();
    unendorsed.kept.as_mut().unwrap().endorsement.signature = valid.signature;
    let cases = [
        (assemble_ruling(&["", "a"], &["a"], "a"), too_few.into()),
        (assemble_ruling(&["", "b", "aa"], &["aa"], "aa"), CertificateError::InvalidSignature.into()),
        (assemble_ruling(&["", "b", "aa"], &["b", "aa"], "aa"), invalid.clone()),
        (assemble_ruling(&["", "a", "aa"], &["a", "aa"], "a"), invalid.clone()),
        (assemble_ruling(&["", "", "a"], &["a"], ""), invalid.clone()),
        (assemble_ruling(&["", "", "a"], &["a", "aa"], "aa"), invalid),
        (repeated, CertificateError::InvalidSigner.into()),
        (unendorsed, EndorsementError::from(CertificateError::InvalidSignature).into()),
    ];
    for (ruling, expected) in cases {
        assert_eq!(apply_ruling(&head, &ruling), Err(expected), "{ruling:?}");
    }
}

#[test]
fn reject_a_ruling_of_the_other_mode() {
    let sign_plain_denial = |signer| {
        let denial = FORGE.create_plain_denial(LOG, &[]);
        let signature = FORGE.fleet.context.sign_ed25519(&*FORGE.create_signer(NodeId(signer)), &denial);
        SignedPlainDenial { denial, signer: NodeId(signer), signature }
    };
    let denials = [1, 2, 3].map(sign_plain_denial).into();
    let plain = PlainRuling { log: LOG, anchors: Vec::new(), links: Vec::new(), denials, committee: None };
    let expected = StateError::from(DisputeError::WrongCommittee(LOG));
    assert_eq!(build_closed_head().state.apply_plain_ruling(&FORGE.fleet.context, &plain), Err(expected.clone()));
    let _mode = PlainMode::select_mode();
    assert_eq!(apply_ruling(&build_closed_head(), &assemble_ruling(&["", "", ""], &[], "")), Err(expected));
}

#[test]
fn vote_for_a_ruling_against_the_own_lock() {
    let (mut replica, _) = start_locked("a");
    let head = build_closed_head();
    deliver(&mut replica, FORGE.create_jump(&head, QUORUM));
    let denials = Vec::from_iter(QUORUM.iter().map(|signer| sign_denial(*signer, "")));
    let ruling = Item::Ruling(FORGE.assemble_ruling(&denials, &[], None).into());
    assert!(accepts_chain(&replica, &[&build_item(&head, 2, ruling)]));
}

#[test]
fn rule_with_the_voters_and_endorsers_of_the_dispute_after_a_committee_change() {
    let selection =
        GovernanceAction::SetEndorsers { centers: vec![get_log(3).center, get_log(4).center], threshold: 2 };
    let changes = [selection, GovernanceAction::DisableWitnessVotes {}].map(|action| sign_actions(vec![action]));
    for (change, committee_epoch) in changes.into_iter().chain([create_committee_change()]).zip([0, 1, 1]) {
        let (mut replica, _) = start_locked("a");
        let dispute = build_dispute(2, &["a", "b"]);
        let closing = build_closing(&dispute, 2);
        let change = build_item(&closing, 2, change);
        deliver_blocks(&mut replica, &[&dispute, &closing, &change]);
        deliver_certificate(&mut replica, Phase::Commit, &change);
        let mut replica = restart_satellite(&mut replica);
        [2, 3].into_iter().for_each(|signer| deliver(&mut replica, Message::Denial(sign_denial(signer, "").into())));
        assert_eq!((replica.get_status().committee_epoch, find_ruled_size(&replica)), (committee_epoch, Some(1)));
    }
}

/// The endorsers change during the dispute, so the log closes under others than have signed its root-final checkpoint.
#[test]
fn keep_checkpoint_of_former_endorsers_in_a_ruling() {
    let (mut replica, _) = start_locked("a");
    let selection =
        GovernanceAction::SetEndorsers { centers: vec![get_log(3).center, get_log(4).center], threshold: 2 };
    let change = build_item(&build_dispute(2, &["a", "b"]), 2, sign_actions(vec![selection]));
    let closing = FORGE.fleet.sign_governance(1, vec![GovernanceAction::CloseEpoch { log: LOG }]);
    let closing = build_item(&change, 2, Item::Governance(closing.into()));
    deliver_blocks(&mut replica, &[&build_dispute(2, &["a", "b"]), &change, &closing]);
    deliver_certificate(&mut replica, Phase::Commit, &closing);
    [2, 3].into_iter().for_each(|signer| deliver(&mut replica, Message::Denial(sign_denial(signer, "").into())));
    assert_eq!((replica.get_final_state().registry.get_endorsers().epoch, find_ruled_size(&replica)), (1, Some(1)));
}

/// Satellite 4 is Byzantine, satellite 3 is slow, and the hacked endorsers sign after the closing. The same messages arrive
/// if satellite 1 is the Byzantine one, and has made the checkpoint root-final with 3 and 4. See `journal/endorsed-rulings.md`.
#[test]
#[should_panic(expected = "the closed log has grown")]
fn extend_no_closed_log_with_every_endorser_hacked() {
    let mut gateway = start_gateway(&build_closed_head());
    for (signer, branch) in [(1, ""), (2, ""), (4, "late")] {
        deliver(&mut gateway, Message::Denial(sign_denial(signer, branch).into()));
    }
    assert_ne!(find_ruled_size(&gateway), Some(4), "the closed log has grown");
}
