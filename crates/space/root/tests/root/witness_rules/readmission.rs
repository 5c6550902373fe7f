//! Which base and locks a readmission adopts.

use super::*;

/// Returns a wiped satellite that governance has readmitted from `reports`, and that has their blocks.
pub(super) fn start_readmitted(reports: &[RecoveryReport]) -> (Replica, ReadmissionPlan) {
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
pub(super) fn report_blocks(phase: Phase, blocks: &[&TestBlock]) -> RecoveryReport {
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
/// Only the shorter is endorsed.
fn report_two_branches() -> (RecoveryReport, TestBlock, TestBlock) {
    let certified = build_anchor(&FORGE.get_genesis_block(), 1, "a");
    let shorter = build_anchor(&certified, 1, "aa");
    let rival = build_unendorsed_anchor(&certified, 1, "ab");
    let longer = build_unendorsed_anchor(&rival, 1, "abb");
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

/// Returns an intact satellite that has witness-voted for `voted` above `certified`, and holds the blocks of `report`.
fn start_intact(certified: &TestBlock, voted: &TestBlock, report: &RecoveryReport) -> Replica {
    let mut intact = FORGE.start_voter(StoredState::Provisioned);
    deliver_blocks(&mut intact, &[certified, voted]);
    deliver_certificate(&mut intact, Phase::Prepare, certified);
    assert!(has_voted(&intact, Phase::Witness, voted));
    report.blocks.iter().for_each(|signed| deliver(&mut intact, Message::Block(signed.clone())));
    intact
}

fn deliver_draft(replica: &mut Replica, drafted_unix_ms: u64, plan: &ReadmissionPlan) {
    let operation = FORGE.fleet.sign_queued_governance(0, drafted_unix_ms, plan.create_actions());
    deliver(replica, Message::Item(Item::Governance(operation.into())));
}

fn override_locks(plan: &ReadmissionPlan) -> ReadmissionPlan {
    ReadmissionPlan { overrides_locks: true, ..plan.clone() }
}

#[test]
fn resume_from_the_base_although_an_unreported_lock_is_on_its_rival() {
    let (report, shorter, longer) = report_two_branches();
    let certified = build_anchor(&FORGE.get_genesis_block(), 1, "a");
    let mut intact = start_intact(&certified, &shorter, &report);
    let (mut readmitted, plan) = start_readmitted(&[report]);
    assert_eq!(plan.base, longer.get_id());
    let child = FORGE.build_block(&longer, 2, Vec::new());
    deliver_draft(&mut intact, 0, &plan);
    assert!(!accepts_chain(&intact, &[&child]));

    [&mut intact, &mut readmitted].into_iter().for_each(|replica| deliver_draft(replica, 1, &override_locks(&plan)));
    assert!(accepts_chain(&intact, &[&child]) && accepts_chain(&readmitted, &[&child]));
    assert!(!accepts_chain(&readmitted, &[&FORGE.build_block(&shorter, 2, Vec::new())]));
    assert!(!accepts_chain(&intact, &[&build_anchor(&certified, 2, "ab")]), "the lock binds outside the base's chain");
    deliver_draft(&mut intact, 2, &plan);
    assert!(!accepts_chain(&intact, &[&child]), "only the newest readmission counts");
}

#[test]
fn keep_an_overridden_lock_on_a_descendant_of_the_base() {
    let certified = build_anchor(&FORGE.get_genesis_block(), 1, "a");
    let base = build_anchor(&certified, 1, "aa");
    let report = report_blocks(Phase::Prepare, &[&certified, &base]);
    let mut intact = start_intact(&certified, &base, &report);
    deliver_blocks(&mut intact, &[&build_anchor(&base, 1, "aaa")]);
    let (_, plan) = start_readmitted(&[report]);
    let dispute = build_item(&base, 2, Item::Claims(create_claims(&["aaa", "aaaa"]).into()));
    deliver_draft(&mut intact, 0, &plan);
    assert!(!accepts_chain(&intact, &[&dispute]));
    deliver_draft(&mut intact, 1, &override_locks(&plan));
    assert!(accepts_chain(&intact, &[&dispute]) && !accepts_chain(&intact, &[&build_anchor(&base, 2, "aab")]));
}

#[test]
fn override_no_lock_that_a_child_of_the_base_can_satisfy() {
    let certified = build_anchor(&FORGE.get_genesis_block(), 1, "a");
    let base = FORGE.build_child(&certified, 1, 1);
    let report = report_blocks(Phase::Prepare, &[&certified, &base]);
    let mut intact = start_intact(&certified, &build_anchor(&certified, 1, "aa"), &report);
    deliver_draft(&mut intact, 0, &override_locks(&start_readmitted(&[report]).1));
    assert!(!accepts_chain(&intact, &[&build_anchor(&base, 2, "ab")]));
    assert!(accepts_chain(&intact, &[&build_item(&base, 2, Item::Claims(create_claims(&["aa"]).into()))]));
}

#[test]
fn adopt_the_locks_of_a_second_draft_before_it_overrides_their_holders() {
    let certified = build_anchor(&FORGE.get_genesis_block(), 1, "a");
    let base = build_anchor(&certified, 1, "aa");
    let report = report_blocks(Phase::Prepare, &[&certified, &base]);
    let mut intact = start_intact(&certified, &build_anchor(&certified, 1, "aaa"), &report);
    let (mut readmitted, plan) = start_readmitted(&[report]);
    deliver(&mut readmitted, FORGE.certify_view(2, QUORUM));
    assert_eq!(readmitted.get_voting_status(), VotingStatus::Readmitted);
    let locked_anchors = vec![certify_branch("aaa")];
    let second_plan = ReadmissionPlan { view: create_view(2), locked_anchors, ..override_locks(&plan) };
    [&mut intact, &mut readmitted].into_iter().for_each(|replica| deliver_draft(replica, 1, &second_plan));
    assert!(!accepts_chain(&intact, &[&build_closing(&base, 2)]), "adopted locks bind only after the draft's view");
    assert!(!accepts_chain(&readmitted, &[&build_closing(&base, 3)]));
    let dispute = build_item(&base, 3, Item::Claims(create_claims(&["aaa"]).into()));
    assert!(accepts_chain(&intact, &[&dispute]) && accepts_chain(&readmitted, &[&dispute]));
}

#[test]
fn override_an_adopted_lock_for_a_base_that_changes_the_committee() {
    let certified = build_anchor(&FORGE.get_genesis_block(), 1, "a");
    let base = build_item(&certified, 1, create_committee_change());
    let report = report_blocks(Phase::Prepare, &[&certified, &base]);
    let (mut replica, plan) =
        start_readmitted(&[RecoveryReport { locked_anchors: vec![certify_branch("aa")], ..report }]);
    let child = FORGE.build_block(&base, 2, Vec::new());
    assert!(!accepts_chain(&replica, &[&child]));
    deliver_draft(&mut replica, 1, &override_locks(&plan));
    assert!(accepts_chain(&replica, &[&child]));
}

/// Returns a readmitted satellite in view 2 whose adopted lock refuses every child of its base, a committee change.
fn start_with_refused_committee_change() -> (Replica, ReadmissionPlan, TestBlock) {
    let certified = build_anchor(&FORGE.get_genesis_block(), 1, "a");
    let base = build_item(&certified, 1, create_committee_change());
    let report = report_blocks(Phase::Prepare, &[&certified, &base]);
    assert!(!start_readmitted(std::slice::from_ref(&report)).1.is_base_refused);
    let (mut replica, plan) =
        start_readmitted(&[RecoveryReport { locked_anchors: vec![certify_branch("aa")], ..report }]);
    assert!(plan.is_base_refused);
    deliver(&mut replica, FORGE.certify_view(2, QUORUM));
    (replica, plan, base)
}

#[test]
fn keep_overriding_an_adopted_lock_once_the_base_is_certified() {
    for is_certified_before_draft in [false, true] {
        let (mut replica, plan, change) = start_with_refused_committee_change();
        let base = FORGE.build_block(&change, 2, Vec::new());
        deliver_blocks(&mut replica, &[&base]);
        let certified = if is_certified_before_draft { base.get_id() } else { plan.certified };
        let plan = ReadmissionPlan { base: base.get_id(), certified, view: create_view(2), ..override_locks(&plan) };
        deliver_draft(&mut replica, 1, &plan);
        deliver_certificate(&mut replica, Phase::Prepare, &base);
        let child = FORGE.build_block(&base, 3, Vec::new());
        assert!(accepts_chain(&replica, &[&child]), "is_certified_before_draft {is_certified_before_draft}");
    }
}

#[test]
fn override_no_adopted_lock_by_a_plain_draft_that_names_the_refused_block() {
    let (mut replica, plan, change) = start_with_refused_committee_change();
    let refused = FORGE.build_block(&change, 2, Vec::new());
    deliver_blocks(&mut replica, &[&refused]);
    deliver_draft(&mut replica, 1, &ReadmissionPlan { base: refused.get_id(), view: create_view(2), ..plan });
    assert!(!has_voted(&replica, Phase::Prepare, &refused));
}

#[test]
fn name_a_witnessed_checkpoint_that_the_certified_block_orphans() {
    let genesis = FORGE.get_genesis_block();
    let witnessed_anchors = report_blocks(Phase::Witness, &[&build_anchor(&genesis, 2, "a")]).witnessed_anchors;
    for (certified, expected_count) in [(FORGE.build_child(&genesis, 1, 1), 0), (build_closing(&genesis, 1), 1)] {
        let report = report_blocks(Phase::Prepare, &[&certified]);
        let (_, plan) = start_readmitted(&[RecoveryReport { witnessed_anchors: witnessed_anchors.clone(), ..report }]);
        assert_eq!(plan.endangered_checkpoints, vec![compute_checkpoint(LOG, "a"); expected_count]);
    }
}

/// The lost disks can have finalized `longer` or witnessed `shorter`. See `journal/bug-readmission-halts-root.md`.
#[test]
#[should_panic(expected = "a checkpoint that can be root-final is orphaned")]
fn keep_every_checkpoint_of_a_forked_log_after_overriding_locks() {
    let (report, shorter, longer) = report_two_branches();
    let mut intact = start_intact(&build_anchor(&FORGE.get_genesis_block(), 1, "a"), &shorter, &report);
    deliver_draft(&mut intact, 0, &override_locks(&start_readmitted(&[report]).1));
    let child = FORGE.build_block(&longer, 2, Vec::new());
    assert!(!accepts_chain(&intact, &[&child]), "a checkpoint that can be root-final is orphaned");
}

#[test]
fn report_an_adopted_unknown_lock_after_refusing_a_resolution() {
    let dispute = build_dispute(2, &["a"]);
    let (mut replica, _) = start_readmitted(&[report_blocks(Phase::Prepare, &[&dispute])]);
    deliver_blocks(&mut replica, &[&build_item(&dispute, 3, Item::Resolution(create_resolution(&["a"]).into()))]);
    assert_eq!(
        find_reported_locks(&replica),
        Some(vec![CheckpointLock::Unknown { block: dispute.get_id(), log: LOG }])
    );
}

#[test]
fn ignore_an_own_lost_witness_vote_at_a_base_that_disables_witness_votes() {
    let witnessed = build_anchor(&FORGE.get_genesis_block(), 1, "a");
    let base = build_item(&witnessed, 1, sign_actions(vec![GovernanceAction::DisableWitnessVotes {}]));
    let mut gateway = FORGE.start_node(get_log(1).center, StoredState::Lost);
    deliver_blocks(&mut gateway, &[&witnessed, &base]);
    deliver_certificate(&mut gateway, Phase::Prepare, &base);
    let (mut replica, _) = start_readmitted(&[gateway.create_recovery_report()]);
    deliver(&mut replica, FORGE.certify_view(2, QUORUM));
    deliver(&mut replica, Message::Votes(FORGE.sign_votes(Phase::Witness, &witnessed, &[1])));
    assert!(accepts_chain(&replica, &[&FORGE.build_block(&base, 2, Vec::new())]), "the satellite has rejoined again");
}

#[test]
fn drop_the_adopted_locks_once_a_committee_change_is_final() {
    let certified = build_anchor(&FORGE.get_genesis_block(), 2, "a");
    let base = build_item(&certified, 2, sign_actions(vec![GovernanceAction::DisableWitnessVotes {}]));
    let report = report_blocks(Phase::Prepare, &[&certified, &base]);
    let (mut replica, _) = start_readmitted(&[RecoveryReport { locked_anchors: vec![certify_branch("bb")], ..report }]);
    deliver(&mut replica, FORGE.certify_view(3, QUORUM));
    deliver_certificate(&mut replica, Phase::Commit, &base);
    let anchor = FORGE.create_anchor(get_log(1), 0, 8);
    let child = FORGE.extend_parent(replica.get_tip(), replica.get_view(), vec![anchor]);
    deliver(&mut replica, FORGE.sign_block(&child, None));
    assert!(has_voted(&replica, Phase::Prepare, &child));
}

#[test]
fn adopt_no_lock_beside_a_certified_committee_change() {
    let base = build_item(&FORGE.get_genesis_block(), 1, create_committee_change());
    let report = report_blocks(Phase::Prepare, &[&base]);
    let (replica, _) = start_readmitted(&[RecoveryReport { locked_anchors: vec![certify_branch("a")], ..report }]);
    assert!(accepts_chain(&replica, &[&FORGE.build_block(&base, 2, Vec::new())]));
}
