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
