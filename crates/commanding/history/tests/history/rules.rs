//! Who may approve, cancel and confirm.

use crate::ledger::*;
use orbital_history::{SignatureEffect::*, *};
use orbital_protocol::*;

const THIRD: PrincipalId = PrincipalId(50);
const FOURTH: PrincipalId = PrincipalId(51);

type Answer = Result<SignatureEffect, &'static str>;

fn create_ledger() -> Ledger {
    let mut ledger = Ledger::new();
    for (id, role) in [(THIRD, Role::Operator), (FOURTH, Role::Approver)] {
        let key = ledger.fleet.create_signer(KeyOwner::Principal(id)).get_ed25519_key();
        let principal = Principal { name: format!("person-{}", id.0), key, roles: vec![role] };
        ledger.apply_governance(GovernanceAction::SetPrincipal { id, principal });
    }
    ledger
}

fn create_signer(ledger: &Ledger, principal: PrincipalId) -> SignerContext {
    SignerContext { principal, state: ledger.head.state.clone(), now: ledger.now }
}

fn summarize_result(result: Result<Permission<'_>, CommandRefusal>) -> Answer {
    result.map(|permission| permission.effect).map_err(|refusal| refusal.get_reason())
}

fn check_approval(ledger: &Ledger, id: PrincipalId, order: &CommandOrder, target: Option<&CommandOrder>) -> Answer {
    let target = target.map(|target| ledger.create_report(target));
    summarize_result(create_signer(ledger, id).check_approval(&ledger.create_report(order), target.as_ref()))
}

fn check_cancellation(ledger: &Ledger, principal: PrincipalId, order: &CommandOrder) -> Answer {
    summarize_result(create_signer(ledger, principal).check_cancellation(&ledger.create_report(order)))
}

fn check_confirmation(ledger: &Ledger, principal: PrincipalId, order: &CommandOrder) -> Answer {
    summarize_result(create_signer(ledger, principal).check_confirmation(&ledger.create_report(order)))
}

fn create_request(burn: &CommandOrder) -> CommandOrder {
    let mut request = burn.create_cancellation([1; 16]);
    request.extensions.needs_approver = true;
    request
}

#[test]
fn refuse_approval_after_each_event_that_rules_out_the_command() {
    type Event = fn(&mut Ledger, &CommandOrder);
    let cases: [(Event, _); 7] = [
        (|ledger, burn| ledger.now = burn.get_start_deadline().add_ms(1), "expired"),
        (|ledger, _| ledger.entries.last_mut().unwrap().status = EntryStatus::Orphaned, "orphaned"),
        (|ledger, _| ledger.entries.last_mut().unwrap().status = EntryStatus::Contested, "orphaned"),
        (|ledger, _| ledger.apply_governance(GovernanceAction::RevokePrincipal { id: OPERATOR }), "author-revoked"),
        (|ledger, _| ledger.apply_governance(GovernanceAction::RetireSatellite { id: SATELLITE }), "invalid"),
        (|ledger, burn| _ = ledger.log_order(OTHER, burn, &[OPERATOR, FOURTH]), "already-approved"),
        (
            |ledger, burn| _ = ledger.log_order(OTHER, &burn.create_cancellation([1; 16]), &[OPERATOR]),
            "cancellation-requested",
        ),
    ];
    for (apply_event, expected) in cases {
        let mut ledger = create_ledger();
        let burn = CommandOrder { execute_at: Some(MissionTime(600_000)), ..ledger.create_order(BURN_APID) };
        ledger.log_order(HOME, &burn, &[OPERATOR]);
        let answers = [OPERATOR, THIRD, APPROVER].map(|id| check_approval(&ledger, id, &burn, None));
        assert_eq!(answers, [Err("already-signed"), Err("missing-role"), Ok(Release)]);
        apply_event(&mut ledger, &burn);
        assert_eq!(check_approval(&ledger, APPROVER, &burn, None), Err(expected));
    }
}

#[test]
fn cancel_alone_as_signer_and_otherwise_with_second_person() {
    let mut ledger = create_ledger();
    let burn = ledger.log_burn(HOME);
    let answers = [APPROVER, THIRD, FOURTH].map(|id| check_cancellation(&ledger, id, &burn));
    assert_eq!(answers, [Ok(Cancel), Ok(RequestCancellation), Err("missing-role")]);

    let request = create_request(&burn);
    ledger.log_order(OTHER, &CommandOrder { execute_at: Some(burn.not_after), ..request.clone() }, &[THIRD]);
    assert_eq!(check_cancellation(&ledger, FOURTH, &burn), Err("missing-role"), "a delayed request is not offered");
    ledger.log_order(OTHER, &request, &[THIRD]);
    assert_eq!(check_cancellation(&ledger, FOURTH, &burn), Ok(Cancel));
    assert_eq!(check_approval(&ledger, FOURTH, &request, Some(&burn)), Ok(Cancel));
    assert_eq!(check_cancellation(&ledger, THIRD, &request), Err("not-cancellable"));

    ledger.log_outcome(&burn, OutcomeKind::Executed);
    assert_eq!(check_cancellation(&ledger, OPERATOR, &burn), Err("too-late"));
    assert_eq!(check_approval(&ledger, FOURTH, &request, Some(&burn)), Err("too-late"));
}

#[test]
fn tell_approver_of_cancellation_request_without_giving_it_a_veto() {
    let mut ledger = create_ledger();
    let burn = ledger.create_order(BURN_APID);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    ledger.log_order(OTHER, &create_request(&burn), &[THIRD]);
    let report = ledger.create_report(&burn);
    let text = create_signer(&ledger, APPROVER).check_approval(&report, None).unwrap().to_string();
    assert!(text.contains("releases") && text.contains("person-50 has requested its cancellation"), "{text}");
}

#[test]
fn judge_cancellation_by_its_copy_with_authority() {
    let mut ledger = create_ledger();
    let burn = ledger.create_order(BURN_APID);
    let cancellation = burn.create_cancellation([1; 16]);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    ledger.log_order(HOME, &cancellation, &[THIRD]);
    assert_eq!(check_approval(&ledger, APPROVER, &burn, None), Ok(Release));
    ledger.log_order(OTHER, &cancellation, &[OPERATOR]);
    assert_eq!(check_approval(&ledger, APPROVER, &burn, None), Err("cancellation-requested"));
}

#[test]
fn confirm_only_held_command_of_same_boot_without_cancellation() {
    let mut ledger = create_ledger();
    let burn = ledger.log_burn(HOME);
    assert_eq!(check_confirmation(&ledger, OPERATOR, &burn), Err("not-held"));
    ledger.log_outcome(&burn, OutcomeKind::Held);
    assert_eq!(check_confirmation(&ledger, OPERATOR, &burn), Ok(RequestConfirmation));
    let request = burn.create_confirmation([1; 16], ledger.chain.boot, CommandClass::Hazardous);
    ledger.log_order(HOME, &request, &[OPERATOR]);
    assert_eq!(check_confirmation(&ledger, FOURTH, &burn), Ok(Confirm));
    assert_eq!(check_approval(&ledger, FOURTH, &request, Some(&burn)), Ok(Confirm));

    ledger.log_start();
    ledger.log_outcome(&burn, OutcomeKind::Held);
    assert_eq!(check_approval(&ledger, FOURTH, &request, Some(&burn)), Err("wrong-boot"));
    ledger.log_order(OTHER, &burn.create_cancellation([2; 16]), &[OPERATOR]);
    assert_eq!(check_confirmation(&ledger, OPERATOR, &burn), Err("cancellation-requested"));
    assert_eq!(check_approval(&ledger, FOURTH, &request, Some(&burn)), Err("cancellation-requested"));
}

#[test]
fn keep_orphaned_command_open_only_if_its_receipt_sufficed() {
    for (apid, is_terminal) in [(HOUSEKEEPING_APID, false), (BURN_APID, true)] {
        let mut ledger = create_ledger();
        let order = ledger.create_order(apid);
        ledger.log_order(HOME, &order, &[OPERATOR, FOURTH]);
        // No entry shows an uplink: it was lost with the center, or is not logged yet.
        ledger.entries.last_mut().unwrap().status = EntryStatus::Orphaned;
        assert!(check_cancellation(&ledger, OPERATOR, &order).is_ok(), "apid {apid}");
        let report = ledger.create_report(&order);
        assert_eq!(ledger.derive_status(&report, ledger.now).is_settled, is_terminal, "apid {apid}");
        assert_eq!(report.get_stage_at(order.not_after.add_ms(1)).1, is_terminal, "apid {apid}");
    }
}

#[test]
fn repeat_campaign_cancellation_for_another_signer_or_center() {
    let mut ledger = create_ledger();
    let mut burn = ledger.create_order(BURN_APID);
    burn.extensions.campaign =
        Some(CampaignLink { name: "raise".into(), index: 0, command_count: 1, previous: None }.into());
    ledger.log_order(HOME, &burn, &[OPERATOR, APPROVER]);
    ledger.log_order(HOME, &burn.create_cancellation([0; 16]), &[APPROVER]);
    let reports = [ledger.create_report(&burn)];
    let results = [(APPROVER, HOME), (APPROVER, OTHER), (OPERATOR, HOME)].map(|(principal, log)| {
        create_signer(&ledger, principal).check_campaign_cancellation(&reports, Some(log.center)).is_ok()
    });
    assert_eq!(results, [false, true, true]);
}

#[test]
fn plan_a_cancellation_with_authority_for_each_principal_that_may_cancel_alone() {
    const FIFTH: PrincipalId = PrincipalId(52);
    let mut ledger = create_ledger();
    let key = ledger.fleet.create_signer(KeyOwner::Principal(FIFTH)).get_ed25519_key();
    let principal = Principal { name: "person-52".into(), key, roles: vec![Role::Operator, Role::Approver] };
    ledger.apply_governance(GovernanceAction::SetPrincipal { id: FIFTH, principal });
    let mut burn = ledger.create_order(BURN_APID);
    burn.extensions.owner = Some(OPERATOR);
    // An operator without the approver role issues it for its owner. Two approvers sign a copy each.
    let approvers = [FleetSpec::SECOND_OPERATOR, FIFTH];
    let copies = approvers.map(|approver| ledger.fleet.sign_command(burn.clone(), &[THIRD, approver]));
    for (log, approver) in [HOME, OTHER].into_iter().zip(approvers) {
        ledger.log_order(log, &burn, &[THIRD, approver]);
    }
    let report = ledger.create_report(&burn);
    let mut formats = Vec::new();
    for principal in [OPERATOR, THIRD, approvers[0], approvers[1]] {
        assert_eq!(check_cancellation(&ledger, principal, &burn), Ok(Cancel));
        let signer = create_signer(&ledger, principal);
        // The Rust client selects a copy. The HTTP API shows only that of the report.
        for evidence in [report.select_evidence(principal), (&report.command, &report.signers[..])] {
            let format = signer.select_cancellation_format([evidence]);
            let order = CommandOrder::plan_cancellations(format, principal, &[evidence.0], || [1; 16]).remove(0);
            let signed = ledger.fleet.sign_command(order, &[principal]);
            let may_cancel = |copy| signed.may_cancel(copy, &ledger.fleet.context, &signer.state.registry);
            assert!(copies.iter().any(may_cancel), "principal {principal} has no authority in format {format}");
            formats.push(u8::from(format));
        }
    }
    assert_eq!(formats, [5, 5, 3, 3, 5, 5, 5, 3]);
}

#[test]
fn need_every_log_for_format_5_only_with_a_limited_principal() {
    let limits = PrincipalLimits { class: Some(CommandClass::Routine), ..Default::default() };
    for is_limited in [false, true] {
        let fleet = orbital_fixtures::TestFleet::create_stand_in(&FleetSpec {
            format: FleetFormat::V4,
            ..FleetSpec::new(7, 2)
        });
        let mut ledger = Ledger::new();
        (ledger.head, ledger.fleet) = (fleet.genesis.create_snapshot(), fleet);
        if is_limited {
            ledger.apply_governance(GovernanceAction::SetPrincipalLimits { id: APPROVER, limits: limits.clone() });
        }
        let before = ledger.head.state.clone();
        ledger.apply_governance(GovernanceAction::EnableFormat { format: FleetFormat::V5 });
        let change = StateChange { context: &ledger.fleet.context, before: &before, after: &ledger.head.state };
        assert_eq!(change.may_invalidate_commands(), is_limited);
    }
}
