//! Which base and locks a readmission adopts.

use super::*;

/// Returns a wiped satellite that governance has readmitted from `reports`, and that has their blocks.
fn start_readmitted(reports: &[RecoveryReport]) -> (Replica, ReadmissionPlan) {
    let mut replica = FORGE.start_voter(StoredState::Lost);
    let reports = [&[replica.create_recovery_report()], reports].concat();
    let plan = plan_readmission(&FORGE.fleet.create_verifier(), replica.get_snapshot(), &reports).unwrap();
    deliver(&mut replica, Message::Item(sign_actions(plan.create_actions())));
    deliver(&mut replica, FORGE.certify_target(plan.view, QUORUM));
    for report in reports {
        report.blocks.into_iter().for_each(|signed| deliver(&mut replica, Message::Block(signed)));
        if let Some(certificate) = report.prepare_certificate {
            deliver(&mut replica, Message::Certificate(certificate.into()));
        }
    }
    (replica, plan)
}

/// Returns the report of a gateway that has `blocks`, and a certificate of `phase` for the first.
fn report_blocks(phase: Phase, blocks: &[&TestBlock]) -> RecoveryReport {
    let mut gateway = FORGE.start_node(get_log(1).center, StoredState::Lost);
    deliver_blocks(&mut gateway, blocks);
    deliver_certificate(&mut gateway, phase, blocks[0]);
    gateway.create_recovery_report()
}

#[test]
fn keep_a_witnessed_anchor_despite_a_higher_rival() {
    let genesis = FORGE.get_genesis_block();
    let witnessed = build_anchor(&genesis, 1, "a");
    let change = build_item(&genesis, 2, create_committee_change());
    for rival in [build_anchor(&genesis, 2, "b"), build_closing(&genesis, 2), change] {
        let (replica, plan) = start_readmitted(&[report_blocks(Phase::Witness, &[&witnessed, &rival])]);
        assert!(!accepts_chain(&replica, &[&FORGE.build_block(&rival, 3, Vec::new())]));
        assert!(accepts_chain(&replica, &[&FORGE.build_block(&witnessed, 3, Vec::new())]));
        assert_eq!(plan.conflicting_blocks, [rival.get_id()]);
    }
}

#[test]
fn ignore_a_witnessed_anchor_without_a_quorum() {
    let genesis = FORGE.get_genesis_block();
    let [unwitnessed, rival] = [build_anchor(&genesis, 1, "a"), build_anchor(&genesis, 2, "b")];
    let mut report = report_blocks(Phase::Witness, &[&unwitnessed, &rival]);
    Arc::make_mut(&mut report.witnessed_anchors[0].proof).head.certificate =
        Some(FORGE.certify_block(Phase::Witness, &unwitnessed, &[3, 4]));
    assert_eq!(start_readmitted(&[report]).1.base, rival.get_id());
}

#[test]
fn adopt_a_lock_despite_a_report_with_many_larger_anchors() {
    let honest = RecoveryReport { blocks: Vec::new(), ..start_locked("a").0.create_recovery_report() };
    let branches = ["bb", "bbb", "bbbb", "bbbbb"];
    let faulty = RecoveryReport { locked_anchors: branches.map(certify_branch).into(), ..honest.clone() };
    let (replica, _) = start_readmitted(&[faulty, honest]);
    let dispute = build_dispute(2, &branches);
    let resolved = build_item(&dispute, 2, Item::Resolution(create_resolution(&branches).into()));
    assert!(accepts_chain(&replica, &[&dispute]) && !accepts_chain(&replica, &[&dispute, &resolved]));
}

#[test]
fn extend_a_base_that_resolves_the_certified_dispute() {
    let dispute = build_dispute(2, &["a"]);
    let resolution = Item::Resolution(create_resolution(&["a"]).into());
    let resolved = build_item(&dispute, 2, resolution.clone());
    let (replica, _) = start_readmitted(&[report_blocks(Phase::Prepare, &[&dispute, &resolved])]);
    assert!(accepts_chain(&replica, &[&FORGE.build_block(&resolved, 3, Vec::new())]));

    let (replica, _) = start_readmitted(&[report_blocks(Phase::Prepare, &[&dispute])]);
    assert!(!accepts_chain(&replica, &[&build_item(&dispute, 3, resolution)]));
}

#[test]
fn adopt_reported_locks_on_readmission() {
    let (intact, _) = start_locked("a");
    let (replica, _) = start_readmitted(&[RecoveryReport { blocks: Vec::new(), ..intact.create_recovery_report() }]);
    assert!(!accepts_chain(&replica, &[&build_anchor(&FORGE.get_genesis_block(), 2, "b")]));
    assert!(accepts_chain(&replica, &[&build_dispute(2, &["a"])]));
}

/// Returns a report with two branches above a certified block, the last block of the shorter, and that of the longer.
fn report_two_branches() -> (RecoveryReport, TestBlock, TestBlock) {
    let certified = build_anchor(&FORGE.get_genesis_block(), 1, "a");
    let [shorter, rival] = ["aa", "ab"].map(|branch| build_anchor(&certified, 1, branch));
    let longer = build_anchor(&rival, 1, "abb");
    (report_blocks(Phase::Prepare, &[&certified, &rival, &longer, &shorter]), shorter, longer)
}

#[test]
fn keep_the_base_although_more_than_a_third_refuse_it() {
    let (report, shorter, longer) = report_two_branches();
    let (mut replica, _) = start_readmitted(&[report]);
    for reporter in [3, 4] {
        deliver(&mut replica, sign_lock_report(reporter, 1, vec![create_lock(&shorter)]));
    }
    assert!(!accepts_chain(&replica, &[&FORGE.build_block(&shorter, 2, Vec::new())]));
    assert!(accepts_chain(&replica, &[&FORGE.build_block(&longer, 2, Vec::new())]));
}

#[test]
fn plan_from_the_branch_that_intact_satellites_accept() {
    let (report, shorter, longer) = report_two_branches();
    let forged = Vote { voter: NodeId(2), ..FORGE.sign_votes(Phase::Witness, &shorter, &[3])[0] };
    // The readmission names satellite 1.
    let [lost, intact] = FORGE.sign_votes(Phase::Witness, &shorter, &[1, 2])[..] else { unreachable!() };
    for (vote, base, rival) in [(forged, &longer, &shorter), (lost, &longer, &shorter), (intact, &shorter, &longer)] {
        let (_, plan) = start_readmitted(&[RecoveryReport { witness_votes: vec![vote], ..report.clone() }]);
        assert!(plan.base == base.get_id() && plan.conflicting_blocks.contains(&rival.get_id()), "{vote:?}");
    }
}

/// The draft cannot tell which branch the lost disks supported. See `journal/bug-readmission-halts-root.md`.
#[test]
#[should_panic(expected = "the intact satellite refuses the base")]
fn resume_from_the_base_although_an_unreported_lock_is_on_its_rival() {
    let (report, shorter, longer) = report_two_branches();
    let (mut intact, certified) = start_locked("a");
    deliver_blocks(&mut intact, &[&shorter]);
    deliver_certificate(&mut intact, Phase::Prepare, &certified);
    report.blocks.iter().for_each(|signed| deliver(&mut intact, Message::Block(signed.clone())));
    let (_, plan) = start_readmitted(&[report]);
    deliver(&mut intact, Message::Item(sign_actions(plan.create_actions())));
    assert_eq!(plan.base, longer.get_id());
    assert!(
        accepts_chain(&intact, &[&FORGE.build_block(&longer, 2, Vec::new())]),
        "the intact satellite refuses the base"
    );
}

#[test]
#[should_panic(expected = "a block that can be final is reverted")]
fn keep_every_block_that_can_be_final_after_discarding_uncertified_blocks() {
    let certified = build_anchor(&FORGE.get_genesis_block(), 1, "a");
    let report = report_blocks(Phase::Prepare, &[&certified, &build_anchor(&certified, 1, "aa")]);
    let (mut replica, mut plan) = start_readmitted(&[report]);
    let rival = build_anchor(&certified, 2, "aa");
    assert!(!accepts_chain(&replica, &[&rival]));
    plan.discard_uncertified_blocks();
    let operation = FORGE.fleet.sign_queued_governance(0, 1, plan.create_actions());
    deliver(&mut replica, Message::Item(Item::Governance(operation.into())));
    assert!(!accepts_chain(&replica, &[&rival]), "a block that can be final is reverted");
}
