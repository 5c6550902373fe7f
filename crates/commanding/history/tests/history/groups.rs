//! The reports, statuses and signing rules of replacements, alternatives and selections.

use crate::ledger::*;
use orbital_history::*;
use orbital_protocol::*;

fn create_signer(ledger: &Ledger, principal: PrincipalId) -> SignerContext {
    SignerContext { principal, state: ledger.head.state.clone(), now: ledger.now }
}

fn draft_link(ledger: &Ledger, rival: &CommandOrder, is_alternative: bool) -> Result<GroupLink, &'static str> {
    let link = create_signer(ledger, OPERATOR).draft_group_link(&ledger.create_report(rival), is_alternative);
    link.map_err(|refusal| refusal.get_reason())
}

/// Logs it at the other center.
fn log_member(
    ledger: &mut Ledger,
    rival: &CommandOrder,
    is_alternative: bool,
    signers: &[PrincipalId],
) -> CommandOrder {
    let mut order = ledger.create_order(BURN_APID);
    order.set_group_link(draft_link(ledger, rival, is_alternative).unwrap());
    ledger.log_order(OTHER, &order, signers);
    order
}

fn check_approval(ledger: &Ledger, order: &CommandOrder) -> Result<(), &'static str> {
    let report = ledger.create_report(order);
    create_signer(ledger, APPROVER).check_approval(&report, None).map(drop).map_err(|refusal| refusal.get_reason())
}

fn draft_selection(
    ledger: &Ledger,
    principal: PrincipalId,
    member: &CommandOrder,
    ends_all: bool,
) -> Result<(SignatureEffect, CommandOrder), &'static str> {
    let report = ledger.create_report(member);
    let result = create_signer(ledger, principal).check_selection(&report, ends_all);
    result.map(|(permission, order)| (permission.effect, order)).map_err(|refusal| refusal.get_reason())
}

#[test]
fn show_approved_replacement_and_start_as_obstacles() {
    let mut ledger = Ledger::new();
    let original = ledger.log_burn(HOME);
    let [first, second] = [(); 2].map(|()| log_member(&mut ledger, &original, false, &[OPERATOR]));
    assert_eq!(ledger.find_obstacle(&original, ledger.now), None);
    assert_eq!([check_approval(&ledger, &first), check_approval(&ledger, &second)], [Ok(()); 2]);
    ledger.log_order(OTHER, &first, &[OPERATOR, APPROVER]);
    assert_eq!(ledger.find_obstacle(&original, ledger.now), Some(Obstacle::DecisionPending(first.compute_id())));
    assert_eq!(check_approval(&ledger, &second), Err("superseded"));
    let link = draft_link(&ledger, &original, false).unwrap();
    assert_eq!((link.revision, link.rivals), (2, [&original, &first].map(GroupMember::from_order).to_vec()));
    ledger.log_outcome(&original, OutcomeKind::Executed);
    assert_eq!(ledger.find_obstacle(&first, ledger.now), Some(Obstacle::Preempted(original.compute_id())));
    assert_eq!(draft_link(&ledger, &first, false), Err("too-late"));
}

#[test]
fn await_no_approval_that_the_group_of_an_order_excludes() {
    let mut ledger = Ledger::new();
    let original = ledger.log_burn(HOME);
    let [first, second] = [(); 2].map(|()| log_member(&mut ledger, &original, false, &[OPERATOR]));
    let alternative = log_member(&mut ledger, &original, true, &[OPERATOR]);
    let selection = draft_selection(&ledger, OPERATOR, &original, false).unwrap().1;
    ledger.log_order(HOME, &selection, &[OPERATOR]);
    let list_refusals = |ledger: &Ledger| {
        [&second, &selection, &alternative].map(|order| {
            let status = ledger.derive_status(&ledger.create_report(order), ledger.now);
            let refusal = check_approval(ledger, order).err();
            assert_eq!(status.awaited, refusal.is_none().then_some(AwaitedEvent::Approval), "{refusal:?}");
            assert_eq!(status.get_label() == "unapprovable", refusal.is_some());
            refusal
        })
    };
    assert_eq!(list_refusals(&ledger), [None; 3]);
    ledger.log_order(OTHER, &first, &[OPERATOR, APPROVER]);
    assert_eq!(list_refusals(&ledger), [Some("superseded"), Some("superseded"), None]);
    ledger.log_outcome(&original, OutcomeKind::Executed);
    assert_eq!(list_refusals(&ledger), [Some("too-late"); 3]);
}

#[test]
fn refuse_approval_of_link_that_misstates_its_rival() {
    let mut ledger = Ledger::new();
    let original = ledger.log_burn(HOME);
    let mut link = draft_link(&ledger, &original, false).unwrap();
    link.rivals[0].runnable_from = MissionTime::MAX;
    let mut order = ledger.create_order(BURN_APID);
    order.set_group_link(link);
    ledger.log_order(HOME, &order, &[OPERATOR]);
    assert_eq!(check_approval(&ledger, &order), Err("invalid"));
}

#[test]
fn refuse_replacement_before_format_4() {
    let mut ledger = Ledger::new();
    let original = ledger.log_burn(HOME);
    let replacement = log_member(&mut ledger, &original, false, &[OPERATOR]);
    let mut signer = create_signer(&ledger, OPERATOR);
    let mut registry = Registry::clone(&signer.state.registry);
    registry.extensions.format = FleetFormat::V3;
    let error = SignedCommand::create_unsigned(replacement).check_limits(&registry).unwrap_err();
    signer.state.registry = Hashed::new(registry);
    let refusal = signer.draft_group_link(&ledger.create_report(&original), false).unwrap_err();
    assert!([error.to_string(), refusal.to_string()].iter().all(|text| text.contains("needs format 4")));
}

#[test]
fn deny_run_of_alternative_only_until_two_people_select_it() {
    let mut ledger = Ledger::new();
    let default = ledger.log_burn(HOME);
    let unapproved = log_member(&mut ledger, &default, true, &[OPERATOR]);
    let [first, second] = [(); 2].map(|()| log_member(&mut ledger, &default, true, &[OPERATOR, APPROVER]));
    ledger.log_outcome(&first, OutcomeKind::Accepted);
    assert_eq!(draft_selection(&ledger, OPERATOR, &unapproved, false), Err("not-approved"));
    let (effect, selection) = draft_selection(&ledger, OPERATOR, &first, false).unwrap();
    ledger.log_order(HOME, &selection, &[OPERATOR]);
    let mut report = ledger.create_report(&first);
    let status = ledger.derive_status(&report, ledger.now);
    assert_eq!(
        (effect, status.awaited, status.may_have_run),
        (SignatureEffect::RequestSelection, Some(AwaitedEvent::Selection), false)
    );
    report.set_unread_centers(&[HOME.center]);
    assert!(ledger.derive_status(&report, ledger.now).may_have_run);

    assert_eq!(draft_selection(&ledger, APPROVER, &first, false).unwrap().0, SignatureEffect::Select);
    ledger.log_order(HOME, &selection, &[OPERATOR, APPROVER]);
    assert!(ledger.derive_status(&ledger.create_report(&first), ledger.now).may_have_run);
    assert_eq!(ledger.find_obstacle(&second, ledger.now), Some(Obstacle::DecisionPending(selection.compute_id())));
    assert_eq!(draft_selection(&ledger, OPERATOR, &second, false), Err("superseded"));
    assert!(
        draft_selection(&ledger, OPERATOR, &second, true).unwrap().1.get_group_revision()
            > selection.get_group_revision()
    );
}

#[test]
fn refuse_repeated_selection_unless_target_may_lack_the_first() {
    let mut ledger = Ledger::new();
    let default = ledger.log_burn(HOME);
    let alternative = log_member(&mut ledger, &default, true, &[OPERATOR, APPROVER]);
    let selection = draft_selection(&ledger, OPERATOR, &alternative, false).unwrap().1;
    let list_refusals = |ledger: &Ledger| {
        [OPERATOR, APPROVER].map(|principal| draft_selection(ledger, principal, &alternative, false).err())
    };
    ledger.log_order(OTHER, &selection, &[OPERATOR]);
    assert_eq!(list_refusals(&ledger), [Some("already-signed"), None]);
    assert!(draft_selection(&ledger, OPERATOR, &alternative, true).is_ok());
    ledger.log_order(OTHER, &selection, &[OPERATOR, APPROVER]);
    assert_eq!(list_refusals(&ledger), [Some("already-approved"); 2]);
    let mut report = ledger.create_report(&alternative);
    report.set_unread_centers(&[OTHER.center]);
    assert!(create_signer(&ledger, OPERATOR).check_selection(&report, false).is_ok());
    ledger.log_outcome(&selection, OutcomeKind::Executed);
    assert_eq!(list_refusals(&ledger), [Some("already-approved"); 2]);
    ledger.log_outcome(&alternative, OutcomeKind::Held);
    assert_eq!(list_refusals(&ledger)[0], None);
}

#[test]
fn refuse_selection_of_alternative_whose_selection_a_replacement_overrides() {
    for (outcome, expected) in [
        (None, Some("superseded")),
        (Some(OutcomeKind::Executed), Some("superseded")),
        (Some(OutcomeKind::Replaced), None),
    ] {
        let mut ledger = Ledger::new();
        let default = ledger.log_burn(HOME);
        let alternative = log_member(&mut ledger, &default, true, &[OPERATOR, APPROVER]);
        let selection = draft_selection(&ledger, OPERATOR, &alternative, false).unwrap().1;
        ledger.log_order(HOME, &selection, &[OPERATOR, APPROVER]);
        log_member(&mut ledger, &alternative, false, &[OPERATOR, APPROVER]);
        if let Some(kind) = outcome {
            ledger.log_outcome(&selection, kind);
        }
        assert_eq!(draft_selection(&ledger, OPERATOR, &alternative, false).err(), expected, "{outcome:?}");
    }
}

#[test]
fn warn_that_cancellation_of_replacement_does_not_restore_original() {
    let mut ledger = Ledger::new();
    let original = ledger.log_burn(HOME);
    let replacement = log_member(&mut ledger, &original, false, &[OPERATOR, APPROVER]);
    let describe_cancellation = |ledger: &Ledger, order: &CommandOrder| {
        create_signer(ledger, OPERATOR).check_cancellation(&ledger.create_report(order)).unwrap().to_string()
    };
    assert!(!describe_cancellation(&ledger, &replacement).contains("replaced"));
    ledger.finalize_logs();
    assert!(!describe_cancellation(&ledger, &original).contains("replaced"));
    assert!(describe_cancellation(&ledger, &replacement).contains("may already be replaced"));
    ledger.log_outcome(&original, OutcomeKind::Replaced);
    let expected = format!("Command {} is replaced, and does not run", original.compute_id());
    assert!(describe_cancellation(&ledger, &replacement).contains(&expected));
}

#[test]
fn confirm_held_original_only_once_target_has_reported_its_replacement() {
    let mut ledger = Ledger::new();
    let original = ledger.log_burn(HOME);
    let replacement = log_member(&mut ledger, &original, false, &[OPERATOR, APPROVER]);
    ledger.finalize_logs();
    ledger.log_outcome(&original, OutcomeKind::Held);
    let check_confirmation = |ledger: &Ledger| {
        let report = ledger.create_report(&original);
        create_signer(ledger, OPERATOR).check_confirmation(&report).map(drop).map_err(|refusal| refusal.get_reason())
    };
    assert_eq!(check_confirmation(&ledger), Err("member-unreported"));
    ledger.log_outcome(&replacement, OutcomeKind::Held);
    assert_eq!(check_confirmation(&ledger), Ok(()));
    ledger.log_outcome(&replacement, OutcomeKind::EffectUnknown);
    assert_eq!(check_confirmation(&ledger), Err("too-late"));
}

#[test]
fn refuse_confirmation_if_replaced_original_was_confirmed_on_another_disk() {
    for is_confirmed in [false, true] {
        let mut ledger = Ledger::new();
        let original = ledger.log_burn(HOME);
        let replacement = log_member(&mut ledger, &original, false, &[OPERATOR, APPROVER]);
        ledger.finalize_logs();
        ledger.log_outcome(&original, OutcomeKind::Replaced);
        if is_confirmed {
            let confirmation = original.create_confirmation([0; 16], BootId([1; 16]), CommandClass::Hazardous);
            ledger.log_order(HOME, &confirmation, &[OPERATOR, APPROVER]);
        }
        ledger.log_outcome(&replacement, OutcomeKind::Held);
        let report = ledger.create_report(&replacement);
        let refusal = create_signer(&ledger, OPERATOR).check_confirmation(&report).err();
        assert_eq!(refusal.map(|refusal| refusal.get_reason()), is_confirmed.then_some("member-unreported"));
    }
}

#[test]
fn update_reports_of_all_members_after_entry_of_one() {
    let mut ledger = Ledger::new();
    let default = ledger.log_burn(HOME);
    let [first, second] = [(); 2].map(|()| log_member(&mut ledger, &default, true, &[OPERATOR, APPROVER]));
    ledger.log_outcome(&second, OutcomeKind::Executed);
    assert_eq!(ledger.find_obstacle(&first, ledger.now), Some(Obstacle::Preempted(second.compute_id())));
}

fn limit_operators(ledger: &mut Ledger, limits: PrincipalLimits) {
    for id in [OPERATOR, APPROVER] {
        ledger.apply_governance(GovernanceAction::SetPrincipalLimits { id, limits: limits.clone() });
    }
}

fn create_staged_order(ledger: &Ledger, apid: u16) -> CommandOrder {
    let mut order = ledger.create_order(apid);
    order.set_prerequisites(&[Prerequisite { satellite: NodeId(1), command: CommandId::default() }]);
    order
}

#[test]
fn refuse_confirmation_while_only_an_earlier_boot_holds_another_member() {
    let mut ledger = Ledger::new();
    let original = ledger.log_burn(HOME);
    let replacement = log_member(&mut ledger, &original, false, &[OPERATOR, APPROVER]);
    ledger.finalize_logs();
    let find_refusal = |ledger: &Ledger| {
        let report = ledger.create_report(&original);
        create_signer(ledger, OPERATOR).check_confirmation(&report).err().map(|refusal| refusal.get_reason())
    };
    [&original, &replacement].into_iter().for_each(|order| ledger.log_outcome(order, OutcomeKind::Held));
    ledger.log_start();
    ledger.log_outcome(&original, OutcomeKind::Held);
    assert_eq!(find_refusal(&ledger), Some("member-unreported"));
    ledger.log_outcome(&replacement, OutcomeKind::Held);
    assert_eq!(find_refusal(&ledger), None);
}

#[test]
fn refuse_member_that_omits_stage_or_predecessor() {
    let mut ledger = Ledger::new();
    let staged = create_staged_order(&ledger, BURN_APID);
    ledger.log_order(HOME, &staged, &[OPERATOR, APPROVER]);
    let predecessor = Some(ledger.log_burn(HOME).compute_id());
    let successor = CommandOrder { predecessor, ..ledger.create_order(BURN_APID) };
    ledger.log_order(HOME, &successor, &[OPERATOR, APPROVER]);
    for is_alternative in [false, true] {
        assert_eq!(draft_link(&ledger, &staged, is_alternative), Err("invalid"));
        for (rival, predecessor, expected) in
            [(&staged, None, Err("invalid")), (&successor, None, Err("invalid")), (&successor, predecessor, Ok(()))]
        {
            let first = GroupMember::from_order(rival);
            let mut order = CommandOrder { predecessor, ..ledger.create_order(BURN_APID) };
            order.set_group_link(GroupLink { first: Some(first), revision: 1, is_alternative, rivals: vec![first] });
            ledger.log_order(HOME, &order, &[OPERATOR]);
            assert_eq!(check_approval(&ledger, &order), expected);
        }
    }
}

#[test]
fn refuse_decision_of_principal_that_may_not_cancel_a_member() {
    let mut ledger = Ledger::new();
    let template = ledger.create_order(BURN_APID);
    let expires_at = template.not_after;
    let not_before = expires_at.add_ms(1);
    let burn = CommandOrder { not_before, not_after: not_before.add_ms(1_000), ..template };
    ledger.log_order(HOME, &burn, &[OPERATOR, APPROVER]);
    let replacement = log_member(&mut ledger, &burn, false, &[OPERATOR]);
    let limits = PrincipalLimits { expires_at: Some(expires_at), ..Default::default() };
    ledger.apply_governance(GovernanceAction::SetPrincipalLimits { id: APPROVER, limits });
    assert_eq!(check_approval(&ledger, &replacement), Err("outside-limits"));
    let refusal = create_signer(&ledger, APPROVER).draft_group_link(&ledger.create_report(&burn), false).unwrap_err();
    assert_eq!(refusal.get_reason(), "outside-limits");
}

#[test]
fn let_expiring_signers_select_what_they_have_approved() {
    let mut ledger = Ledger::new();
    let expires_at = MissionTime(1_000_000);
    limit_operators(&mut ledger, PrincipalLimits { expires_at: Some(expires_at), ..Default::default() });
    let create_burn =
        |ledger: &Ledger| CommandOrder { execute_at: Some(MissionTime(500_000)), ..ledger.create_order(BURN_APID) };
    let default = create_burn(&ledger);
    ledger.log_order(HOME, &default, &[OPERATOR, APPROVER]);
    let mut alternative = create_burn(&ledger);
    alternative.set_group_link(draft_link(&ledger, &default, true).unwrap());
    ledger.log_order(HOME, &alternative, &[OPERATOR, APPROVER]);
    for ends_all in [false, true] {
        let selection = draft_selection(&ledger, OPERATOR, &alternative, ends_all).unwrap().1;
        let signed = ledger.fleet.sign_command(selection, &[OPERATOR, APPROVER]);
        signed.authorize(&ledger.fleet.context, &ledger.head.state.registry).unwrap();
    }
}

#[test]
fn let_routine_signers_cancel_their_routine_rollout() {
    let mut ledger = Ledger::new();
    limit_operators(&mut ledger, PrincipalLimits { class: Some(CommandClass::Routine), ..Default::default() });
    let staged = create_staged_order(&ledger, HOUSEKEEPING_APID);
    ledger.log_order(HOME, &staged, &[OPERATOR, APPROVER]);
    let report = ledger.create_report(&staged);
    for principal in [OPERATOR, APPROVER] {
        let effect = create_signer(&ledger, principal).check_cancellation(&report).map(|permission| permission.effect);
        assert_eq!(effect, Ok(SignatureEffect::Cancel));
    }
}

#[test]
fn name_members_that_can_run_after_a_cancellation() {
    let mut ledger = Ledger::new();
    let original = ledger.log_burn(HOME);
    let replacement = log_member(&mut ledger, &original, false, &[OPERATOR, APPROVER]);
    for (cancelled, other) in [(&original, &replacement), (&replacement, &original)] {
        let report = ledger.create_report(cancelled);
        let text = create_signer(&ledger, OPERATOR).check_cancellation(&report).unwrap().to_string();
        assert!(text.contains(&format!("can still run: {}", other.compute_id())), "{text}");
    }
}

/// Returns a default, its alternative and the approved selection of that, which is the last entry.
fn log_selection(ledger: &mut Ledger) -> [CommandOrder; 3] {
    let default = ledger.log_burn(HOME);
    let alternative = log_member(ledger, &default, true, &[OPERATOR, APPROVER]);
    ledger.log_outcome(&alternative, OutcomeKind::Accepted);
    ledger.finalize_logs();
    let selection = draft_selection(ledger, OPERATOR, &alternative, false).unwrap().1;
    ledger.log_order(OTHER, &selection, &[OPERATOR, APPROVER]);
    [default, alternative, selection]
}

#[test]
fn ask_for_new_selection_if_the_logged_one_is_orphaned_or_contested() {
    for status in [EntryStatus::Orphaned, EntryStatus::Contested] {
        let mut ledger = Ledger::new();
        let [default, alternative, selection] = log_selection(&mut ledger);
        ledger.entries.last_mut().unwrap().status = status;
        assert_eq!(
            ledger.find_obstacle(&default, ledger.now),
            Some(Obstacle::DecisionUncertain(selection.compute_id()))
        );
        let awaited = ledger.derive_status(&ledger.create_report(&alternative), ledger.now).awaited;
        assert_eq!(awaited, Some(AwaitedEvent::Selection));
    }
}

#[test]
fn count_no_selection_that_precedes_a_hold_of_its_alternative() {
    let mut ledger = Ledger::new();
    let [_, alternative, selection] = log_selection(&mut ledger);
    ledger.log_outcome(&selection, OutcomeKind::Executed);
    assert_eq!(ledger.find_obstacle(&alternative, ledger.now), None);
    ledger.log_start();
    ledger.log_outcome(&alternative, OutcomeKind::Held);
    ledger.log_outcome(&alternative, OutcomeKind::Accepted);
    assert_eq!(ledger.find_obstacle(&alternative, ledger.now), Some(Obstacle::SelectionUncertain));
}

#[test]
fn name_replacement_in_selection_and_approve_the_request_after_it_has_ended() {
    let mut ledger = Ledger::new();
    let original = ledger.log_burn(HOME);
    let replacement = log_member(&mut ledger, &original, false, &[OPERATOR, APPROVER]);
    let selection = draft_selection(&ledger, OPERATOR, &original, true).unwrap().1;
    assert_eq!(selection.list_rivals(), [GroupMember::from_order(&replacement)]);
    ledger.log_order(HOME, &selection, &[OPERATOR]);
    ledger.log_outcome(&replacement, OutcomeKind::Cancelled);
    assert_eq!(draft_selection(&ledger, APPROVER, &original, true), Ok((SignatureEffect::SelectNone, selection)));
}

#[test]
fn refuse_approval_of_first_command_once_its_replacement_has_run() {
    let mut ledger = Ledger::new();
    let original = ledger.create_order(BURN_APID);
    ledger.log_order(HOME, &original, &[OPERATOR]);
    let replacement = log_member(&mut ledger, &original, false, &[OPERATOR, APPROVER]);
    assert_eq!(check_approval(&ledger, &original), Ok(()));
    ledger.log_outcome(&replacement, OutcomeKind::Executed);
    assert_eq!(check_approval(&ledger, &original), Err("too-late"));
}
