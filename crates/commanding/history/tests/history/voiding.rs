//! The open commands that each kind of governance action voids.

use crate::ledger::*;
use orbital_fixtures::TestFleet;
use orbital_history::CommandStage::{AwaitingApproval, AwaitingRoot, AwaitingUplink};
use orbital_history::{Obstacle, StateChange, VoidingCause, VoidingCause::*};
use orbital_protocol::*;

/// Returns the cause for an approved burn, an unapproved one, a routine command, and a routine successor of the first.
fn list_causes(create_action: impl FnOnce(&Ledger) -> GovernanceAction) -> [Option<VoidingCause>; 4] {
    let mut ledger = Ledger::new();
    let finished = ledger.log_burn(HOME);
    ledger.log_outcome(&finished, OutcomeKind::Executed);
    let approved = ledger.log_burn(HOME);
    ledger.finalize_logs();
    let unapproved = ledger.create_order(BURN_APID);
    let routine = ledger.create_order(HOUSEKEEPING_APID);
    let successor = CommandOrder { predecessor: Some(approved.compute_id()), ..routine.clone() };
    for order in [&unapproved, &routine, &successor] {
        ledger.log_order(HOME, order, &[OPERATOR]);
    }
    let reports = [&approved, &unapproved, &routine, &successor, &finished].map(|order| ledger.create_report(order));
    let before = ledger.head.state.clone();
    ledger.apply_governance(create_action(&ledger));
    let change = StateChange { context: &ledger.fleet.context, before: &before, after: &ledger.head.state };
    assert!(change.list_voided_commands(&reports, approved.not_after.add_ms(1)).is_empty());
    let voided = change.list_voided_commands(&reports, ledger.now);
    assert!(voided.iter().all(|(report, _)| report.id != finished.compute_id()));
    let candidates = change.list_candidates(&reports);
    for (report, cause) in &voided {
        assert!(change.may_affect_commands() && candidates.contains(&report.id), "{cause}");
        assert!(change.may_invalidate_commands() || matches!(cause, EpochClosed(_) | PredecessorVoided(_)), "{cause}");
    }
    assert_eq!(candidates.contains(&routine.compute_id()), voided.iter().any(|(report, _)| report.id == reports[2].id));
    std::array::from_fn(|index| Some(voided.iter().find(|(report, _)| report.id == reports[index].id)?.1.clone()))
}

fn change_approver(ledger: &Ledger, change: impl FnOnce(&mut Principal)) -> GovernanceAction {
    let mut principal = ledger.head.state.registry.principals[&APPROVER].clone();
    change(&mut principal);
    GovernanceAction::SetPrincipal { id: APPROVER, principal }
}

#[test]
fn void_burn_and_its_successor_with_key_or_role_of_approver() {
    let key = Ledger::new().fleet.create_signer(KeyOwner::Principal(PrincipalId(50))).get_ed25519_key();
    for causes in [
        list_causes(|_| GovernanceAction::RevokePrincipal { id: APPROVER }),
        list_causes(|ledger| change_approver(ledger, |principal| principal.key = key)),
        list_causes(|ledger| change_approver(ledger, |principal| principal.roles = vec![Role::Auditor])),
    ] {
        assert!(matches!(causes, [Some(ApprovalLost), None, None, Some(PredecessorVoided(_))]), "{causes:?}");
    }
    let causes = list_causes(|ledger| change_approver(ledger, |principal| principal.name = "renamed".into()));
    assert_eq!(causes, [const { None }; 4]);
}

#[test]
fn void_commands_with_their_operator_satellite_epoch_or_validity() {
    assert_eq!(
        list_causes(|_| GovernanceAction::RevokePrincipal { id: OPERATOR })[1..],
        [const { Some(OperatorLost) }; 3]
    );
    let closed = Some(EpochClosed(HOME));
    assert_eq!(
        list_causes(|_| GovernanceAction::CloseEpoch { log: HOME }),
        [None, closed.clone(), closed.clone(), closed]
    );
    let shorten_validity = |ledger: &Ledger| {
        let mut registry = Registry::clone(&ledger.head.state.registry);
        registry.parameters.max_command_validity_ms = 43_200_000;
        GovernanceAction::SetParameters { parameters: registry.parameters }
    };
    for causes in [list_causes(|_| GovernanceAction::RetireSatellite { id: SATELLITE }), list_causes(shorten_validity)]
    {
        assert!(causes.iter().all(|cause| matches!(cause, Some(Invalid(_)))), "{causes:?}");
    }
}

#[test]
fn list_commands_whose_class_changes_either_way() {
    let routine = vec![RoutineRule { apid: BURN_APID, offset: 0, pattern: Vec::new() }];
    let causes = list_causes(|_| GovernanceAction::SetHazardTable { table: HazardTable { routine } });
    assert_eq!(causes, [None, Some(BecomesRoutine), Some(ApprovalLost), Some(ApprovalLost)]);
}

#[test]
fn list_void_burn_that_becomes_valid_again() {
    let registry = Ledger::new().head.state.registry;
    let restore_principal = |id| GovernanceAction::SetPrincipal { id, principal: registry.principals[&id].clone() };
    let keys = registry.committee.get_keys(SATELLITE).unwrap().clone();
    for (voiding, reversal) in [
        (GovernanceAction::RetireSatellite { id: SATELLITE }, GovernanceAction::SetSatellite { id: SATELLITE, keys }),
        (GovernanceAction::RevokePrincipal { id: APPROVER }, restore_principal(APPROVER)),
    ] {
        let mut ledger = Ledger::new();
        let burn = ledger.log_burn(HOME);
        ledger.finalize_logs();
        ledger.apply_governance(voiding);
        let report = ledger.create_report(&burn);
        let before = ledger.head.state.clone();
        assert_eq!(ledger.derive_status(&report, ledger.now).obstacles, [Obstacle::Voided]);
        ledger.apply_governance(reversal);
        let change = StateChange { context: &ledger.fleet.context, before: &before, after: &ledger.head.state };
        let causes =
            Vec::from_iter(change.list_voided_commands([&report], ledger.now).into_iter().map(|(_, cause)| cause));
        assert_eq!(causes, [Revived]);
    }
}

#[test]
fn keep_cancellation_effective_through_key_rotation() {
    let mut ledger = Ledger::new();
    let command = ledger.create_order(HOUSEKEEPING_APID);
    let cancellation = command.create_cancellation([0; 16]);
    ledger.log_order(HOME, &command, &[OPERATOR]);
    ledger.log_order(HOME, &cancellation, &[APPROVER]);
    let key = ledger.fleet.create_signer(KeyOwner::Principal(PrincipalId(50))).get_ed25519_key();
    for (action, expected) in [
        (change_approver(&ledger, |principal| principal.key = key), Obstacle::CancellationPending),
        (GovernanceAction::RevokePrincipal { id: APPROVER }, Obstacle::CancellationVoided),
    ] {
        let reports = [&command, &cancellation].map(|order| ledger.create_report(order));
        let before = ledger.head.state.clone();
        ledger.apply_governance(action);
        let change = StateChange { context: &ledger.fleet.context, before: &before, after: &ledger.head.state };
        let is_voided = expected == Obstacle::CancellationVoided;
        assert_eq!(change.voids_cancellations(&reports[0]), is_voided);
        assert_eq!(change.list_voided_commands(&reports, ledger.now).len(), usize::from(is_voided));
        assert_eq!(ledger.find_obstacle(&command, ledger.now), Some(expected));
    }
}

#[test]
fn report_cancellation_that_revocation_voids() {
    let mut ledger = Ledger::new();
    let [command, twice_cancelled] = [(); 2].map(|()| {
        let command = ledger.create_order(HOUSEKEEPING_APID);
        ledger.log_order(HOME, &command, &[OPERATOR]);
        ledger.log_order(HOME, &command.create_cancellation([0; 16]), &[APPROVER]);
        command
    });
    ledger.log_order(HOME, &twice_cancelled.create_cancellation([1; 16]), &[OPERATOR]);
    let reports = [&command, &twice_cancelled].map(|order| ledger.create_report(order));
    let before = ledger.head.state.clone();
    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: APPROVER });
    let change = StateChange { context: &ledger.fleet.context, before: &before, after: &ledger.head.state };
    assert_eq!(reports.map(|report| change.voids_cancellations(&report)), [true, false]);

    let reports = [&command, &twice_cancelled].map(|order| ledger.create_report(order));
    assert!(reports[0].find_open_cancellation().is_none());
    let obstacles = reports.map(|report| ledger.derive_status(&report, ledger.now).obstacles.first().cloned());
    assert_eq!(obstacles, [Obstacle::CancellationVoided, Obstacle::CancellationPending].map(Some));
}

#[test]
fn count_signatures_of_key_whose_rotation_was_logged_but_still_pending() {
    let mut ledger = Ledger::new();
    let key = ledger.fleet.create_signer(KeyOwner::Principal(PrincipalId(50))).get_ed25519_key();
    ledger.apply_governance(change_approver(&ledger, |principal| principal.key = key));
    let command = ledger.create_order(HOUSEKEEPING_APID);
    ledger.log_order(HOME, &command, &[OPERATOR]);
    ledger.log_order(HOME, &command.create_cancellation([0; 16]), &[APPROVER]);
    let obstacle = ledger.find_obstacle(&command, ledger.now);

    let burn = ledger.log_burn(HOME);
    ledger.finalize_logs();
    let event = DeliveryEvent::Uplinked { satellite: SATELLITE };
    let delivery = Delivery { command: burn.compute_id(), event, time: ledger.now };
    ledger.log_entry(HOME, Entry::Delivery(Box::new(delivery)));
    let may_have_run = ledger.derive_status(&ledger.create_report(&burn), ledger.now).may_have_run;
    assert_eq!((obstacle, may_have_run), (Some(Obstacle::CancellationPending), true));
}

#[test]
fn void_unsigned_packet_with_its_owner() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_unsigned_burn(HOME);
    let reports = [ledger.create_report(&burn)];
    let before = ledger.head.state.clone();
    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: OPERATOR });
    let change = StateChange { context: &ledger.fleet.context, before: &before, after: &ledger.head.state };
    assert!(matches!(change.list_voided_commands(&reports, ledger.now)[..], [(_, OperatorLost)]));
}

#[test]
fn name_revoked_owner_who_has_signed_packet_of_mission_gate() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_unsigned_burn(HOME);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: OPERATOR });
    assert_eq!(Vec::from_iter(ledger.create_report(&burn).signers.iter().map(|signer| signer.principal)), [OPERATOR]);
}

#[test]
fn keep_cancellation_effective_although_its_replaced_key_is_not_in_genesis() {
    let mut ledger = Ledger::new();
    let id = PrincipalId(50);
    let [registration, rotation] = [id, PrincipalId(51)].map(|key_owner| {
        let key = ledger.fleet.create_signer(KeyOwner::Principal(key_owner)).get_ed25519_key();
        GovernanceAction::SetPrincipal {
            id,
            principal: Principal { name: "new".into(), key, roles: vec![Role::Operator] },
        }
    });
    ledger.apply_governance(registration);
    let command = ledger.create_order(HOUSEKEEPING_APID);
    ledger.log_order(HOME, &command, &[OPERATOR]);
    ledger.log_order(HOME, &command.create_cancellation([0; 16]), &[id]);
    let report = ledger.create_report(&command);
    let before = ledger.head.state.clone();
    ledger.apply_governance(rotation);
    let change = StateChange { context: &ledger.fleet.context, before: &before, after: &ledger.head.state };
    assert!(!change.voids_cancellations(&report));
    let obstacle = ledger.find_obstacle(&command, ledger.now);
    assert_ne!(obstacle, Some(Obstacle::CancellationVoided));
    assert!(ledger.create_report(&command).find_effective_cancellation().is_some());
}

#[test]
fn name_limit_that_voids_burn() {
    let limits = PrincipalLimits { class: Some(CommandClass::Routine), ..Default::default() };
    let action = GovernanceAction::SetPrincipalLimits { id: APPROVER, limits };
    assert!(matches!(list_causes(|_| action.clone()), [Some(ApprovalLost), None, None, Some(PredecessorVoided(_))]));

    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    ledger.apply_governance(action);
    let cause = LimitError::Class { principal: APPROVER, class: CommandClass::Routine };
    let status = ledger.derive_status(&ledger.create_report(&burn), ledger.now);
    assert_eq!(status.obstacles, [Obstacle::Voided, Obstacle::OutsideLimits(cause)]);
}

fn add_deputy(ledger: &mut Ledger) -> PrincipalId {
    let id = PrincipalId(50);
    let key = ledger.fleet.create_signer(KeyOwner::Principal(id)).get_ed25519_key();
    let principal = Principal { name: "deputy".into(), key, roles: vec![Role::Approver] };
    ledger.apply_governance(GovernanceAction::SetPrincipal { id, principal });
    id
}

#[test]
fn list_countersigned_burn_until_its_copy_is_on_board() {
    let mut ledger = Ledger::new();
    let deputy = add_deputy(&mut ledger);
    let burn = ledger.log_burn(HOME);
    ledger.finalize_logs();
    ledger.log_outcome(&burn, OutcomeKind::Accepted);
    let location = ledger.log_order(HOME, &burn, &[OPERATOR, APPROVER, deputy]);
    ledger.finalize_logs();
    let pending_report = ledger.create_report(&burn);
    let command = ledger.fleet.sign_command(burn.clone(), &[OPERATOR, APPROVER, deputy]);
    let header = TestFleet::create_leaf(ledger.now, Entry::Closing).get_header();
    let copy = CommandCopy { log: HOME, index: location.index, header, command, ground_proof: None };
    let outcome = ledger.create_outcome(&burn, OutcomeKind::Accepted);
    ledger.log_link(ChainEvent::Outcome { outcome, copy: Some(copy.into()) });
    let final_report = ledger.create_report(&burn);

    let before = ledger.head.state.clone();
    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: APPROVER });
    let change = StateChange { context: &ledger.fleet.context, before: &before, after: &ledger.head.state };
    assert_eq!(change.list_voided_commands([&pending_report], ledger.now)[0].1, CountersignaturePending);
    assert_eq!(pending_report.list_pending_countersigners()[0].name, "deputy");
    assert!(change.list_voided_commands([&final_report], ledger.now).is_empty());
    assert!(final_report.list_pending_countersigners().is_empty());
}

#[test]
fn keep_stage_of_voided_burn_and_of_its_new_approval() {
    let mut ledger = Ledger::new();
    let deputy = add_deputy(&mut ledger);
    let burn = ledger.log_burn(HOME);
    ledger.finalize_logs();
    let get_stages = |ledger: &Ledger| {
        let report = ledger.create_report(&burn);
        (report.stage, report.get_copy_stage())
    };
    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: APPROVER });
    assert_eq!(get_stages(&ledger), (AwaitingUplink, AwaitingApproval));
    ledger.log_order(HOME, &burn, &[OPERATOR, deputy]);
    assert_eq!(get_stages(&ledger), (AwaitingUplink, AwaitingRoot));
    ledger.finalize_logs();
    assert_eq!(get_stages(&ledger), (AwaitingUplink, AwaitingUplink));
}

#[test]
fn keep_accepted_command_when_its_epoch_closes() {
    let mut ledger = Ledger::new();
    let order = ledger.create_order(HOUSEKEEPING_APID);
    ledger.log_order(HOME, &order, &[OPERATOR]);
    let count_voided = |ledger: &Ledger| {
        let before = &ledger.head.state;
        let mut after = before.clone();
        after.chain.logs.get_mut(&HOME).unwrap().status = EpochStatus::Closed;
        let change = StateChange { context: &ledger.fleet.context, before, after: &after };
        change.list_voided_commands([&ledger.create_report(&order)], ledger.now).len()
    };
    assert_eq!(count_voided(&ledger), 1);
    ledger.log_outcome(&order, OutcomeKind::Accepted);
    assert_eq!(count_voided(&ledger), 0);
}

#[test]
fn allow_no_forecast_after_new_approval_while_target_may_hold_voided_copy() {
    for is_sent_before in [false, true] {
        let mut ledger = Ledger::new();
        let deputy = add_deputy(&mut ledger);
        let burn = ledger.log_burn(HOME);
        ledger.finalize_logs();
        let log_uplink = |ledger: &mut Ledger| {
            let event = DeliveryEvent::Uplinked { satellite: SATELLITE };
            let delivery = Delivery { command: burn.compute_id(), event, time: ledger.now };
            ledger.log_entry(HOME, Entry::Delivery(Box::new(delivery)));
        };
        if is_sent_before {
            log_uplink(&mut ledger);
        }
        ledger.apply_governance(GovernanceAction::RevokePrincipal { id: APPROVER });
        ledger.log_order(HOME, &burn, &[OPERATOR, deputy]);
        ledger.finalize_logs();
        log_uplink(&mut ledger);
        assert_eq!(ledger.find_obstacle(&burn, ledger.now), is_sent_before.then_some(Obstacle::VoidedCopySent));
    }
}

/// The approval is logged after the rotation, which takes effect later.
#[test]
fn keep_stage_of_burn_that_is_approved_during_a_key_rotation() {
    let mut ledger = Ledger::new();
    let key = ledger.fleet.create_signer(KeyOwner::Principal(PrincipalId(50))).get_ed25519_key();
    ledger.apply_governance(change_approver(&ledger, |principal| principal.key = key));
    let burn = ledger.log_burn(HOME);
    let report = ledger.create_report(&burn);
    assert_ne!(report.stage, AwaitingApproval, "the stage has gone back");
    assert_eq!((report.is_authorized, report.get_copy_stage(), report.signers.len()), (false, AwaitingApproval, 2));
}

/// Open bug: `journal/bug-stage-goes-back-under-pending-operation.md`. The command is logged after the table, which takes effect later.
#[test]
#[should_panic(expected = "the stage has gone back")]
fn keep_stage_of_command_that_is_issued_while_a_hazard_table_is_pending() {
    let mut ledger = Ledger::new();
    ledger.apply_governance(GovernanceAction::SetHazardTable { table: HazardTable { routine: Vec::new() } });
    let command = ledger.create_order(HOUSEKEEPING_APID);
    ledger.log_order(HOME, &command, &[OPERATOR]);
    assert_ne!(ledger.create_report(&command).stage, AwaitingApproval, "the stage has gone back");
}
