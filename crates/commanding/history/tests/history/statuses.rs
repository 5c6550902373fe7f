//! The stage of a command, whether it may have run, and its obstacles.

use crate::ledger::*;
use orbital_history::{CommandStage::*, *};
use orbital_protocol::{OutcomeKind::*, *};

/// The gateways vouch that they have not sent the command.
fn deny_uplink() -> StatusEvidence {
    StatusEvidence { earliest_arrival: MissionTime::MAX, ..StatusEvidence::default() }
}

fn log_uplink(ledger: &mut Ledger, order: &CommandOrder) {
    let event = DeliveryEvent::Uplinked { satellite: SATELLITE };
    ledger
        .log_entry(HOME, Entry::Delivery(Box::new(Delivery { command: order.compute_id(), event, time: ledger.now })));
}

fn create_timed_burn(ledger: &Ledger) -> CommandOrder {
    CommandOrder { execute_at: Some(ledger.now.add_ms(600_000)), ..ledger.create_order(BURN_APID) }
}

#[test]
fn await_outcome_of_uplinked_command_after_its_window() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    ledger.finalize_logs();
    log_uplink(&mut ledger, &burn);
    let mut report = ledger.create_report(&burn);
    let now = burn.not_after.add_ms(1);
    report.apply_time(now);
    assert_eq!(
        (
            report.stage,
            ledger.derive_status(&report, ledger.now).is_settled,
            ledger.derive_status(&report, now).may_have_run
        ),
        (WindowEnded, false, true)
    );
}

#[test]
fn count_uplink_of_burn_whose_root_proof_reader_lacks() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    assert!(!ledger.derive_status(&ledger.create_report(&burn), ledger.now).may_have_run);
    log_uplink(&mut ledger, &burn);
    assert!(ledger.derive_status(&ledger.create_report(&burn), ledger.now).may_have_run);
}

#[test]
fn apply_start_time_and_evidence_to_possible_run() {
    let mut ledger = Ledger::new();
    let burn = create_timed_burn(&ledger);
    let start = burn.get_start_time();
    ledger.log_order(HOME, &burn, &[OPERATOR, APPROVER]);
    ledger.finalize_logs();
    let report = ledger.create_report(&burn);
    assert_eq!(
        [deny_uplink(), StatusEvidence::default()]
            .map(|evidence| report.derive_status(&ledger.head.state, &evidence, start).may_have_run),
        [false, true]
    );

    ledger.log_outcome(&burn, Accepted);
    let report = ledger.create_report(&burn);
    assert_eq!([ledger.now, start].map(|now| ledger.derive_status(&report, now).may_have_run), [false, true]);
    let evidence = StatusEvidence { earliest_prerequisite: start.add_ms(1), ..deny_uplink() };
    assert_eq!(
        [start, start.add_ms(1)].map(|now| report.derive_status(&ledger.head.state, &evidence, now).may_have_run),
        [false, true]
    );
}

#[test]
fn find_each_obstacle_of_approved_burn() {
    let mut ledger = Ledger::new();
    let [burn, cancelled] = [(); 2].map(|()| {
        let burn = create_timed_burn(&ledger);
        ledger.log_order(HOME, &burn, &[OPERATOR, APPROVER]);
        ledger.log_outcome(&burn, Accepted);
        burn
    });
    assert_eq!(ledger.find_obstacle(&burn, ledger.now), None);
    let after_deadline = burn.get_start_deadline().add_ms(1);
    assert_eq!(ledger.find_obstacle(&burn, after_deadline), Some(Obstacle::DeadlinePassed));

    let cancellation = cancelled.create_cancellation([0; 16]);
    ledger.log_order(HOME, &cancellation, &[OPERATOR]);
    assert_eq!(ledger.find_obstacle(&cancelled, ledger.now), Some(Obstacle::CancellationPending));
    ledger.log_outcome(&cancellation, Executed);
    assert_eq!(ledger.find_obstacle(&cancelled, ledger.now), Some(Obstacle::Cancelled));
    assert!(!ledger.derive_status(&ledger.create_report(&cancelled), after_deadline).may_have_run);

    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: APPROVER });
    assert_eq!(ledger.find_obstacle(&burn, ledger.now), Some(Obstacle::Voided));
    assert!(!ledger.derive_status(&ledger.create_report(&burn), ledger.now).may_have_run);
}

#[test]
fn end_unapproved_burn_at_its_last_start_time() {
    let mut ledger = Ledger::new();
    let burn = create_timed_burn(&ledger);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    let report = ledger.create_report(&burn);
    let stages = [0, 1].map(|delay_ms| report.get_stage_at(burn.get_start_deadline().add_ms(delay_ms)));
    assert_eq!(stages, [(AwaitingApproval, false), (WindowEnded, true)]);

    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: OPERATOR });
    let refusal = CommandRefusal::AuthorRevoked(report.id);
    assert_eq!(ledger.find_obstacle(&burn, ledger.now), Some(Obstacle::Unapprovable(refusal)));
}

#[test]
fn end_unapproved_request_with_its_command() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    let mut request = burn.create_cancellation([0; 16]);
    request.extensions.needs_approver = true;
    ledger.log_order(HOME, &request, &[OPERATOR]);
    assert_eq!(ledger.create_report(&request).stage, AwaitingApproval);
    ledger.log_outcome(&burn, Executed);
    let report = ledger.create_report(&request);
    assert_eq!((report.stage, report.is_terminal), (Withdrawn, true));
    assert_eq!(ledger.create_report(&burn).cancellations[0].stage, Withdrawn);
}

#[test]
fn refuse_cancellation_of_confirmation() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    ledger.log_outcome(&burn, Held);
    let confirmation = burn.create_confirmation([0; 16], ledger.chain.boot, CommandClass::Hazardous);
    ledger.log_order(HOME, &confirmation, &[OPERATOR]);
    let signer = SignerContext { principal: OPERATOR, state: ledger.head.state.clone(), now: ledger.now };
    let report = ledger.create_report(&confirmation);
    assert_eq!(signer.check_cancellation(&report).unwrap_err(), CommandRefusal::NotCancellable(report.id));
}

#[test]
fn expect_no_start_of_burn_whose_cancellation_is_contested_or_orphaned() {
    for status in [EntryStatus::Orphaned, EntryStatus::Contested] {
        let mut ledger = Ledger::new();
        let burn = ledger.log_burn(HOME);
        ledger.finalize_logs();
        ledger.log_order(OTHER, &burn.create_cancellation([0; 16]), &[OPERATOR]);
        ledger.entries.last_mut().unwrap().status = status;
        assert!(ledger.create_report(&burn).cancellations[0].is_authorized, "{status:?}");
        assert_eq!(ledger.find_obstacle(&burn, ledger.now), Some(Obstacle::CancellationUncertain));

        ledger.log_order(HOME, &burn.create_cancellation([1; 16]), &[OPERATOR]);
        assert_eq!(ledger.find_obstacle(&burn, ledger.now), Some(Obstacle::CancellationPending));
    }
}

const OUTCOME_TIMEOUT_MS: u64 = 48 * 3_600_000;

fn get_stage(ledger: &Ledger, order: &CommandOrder) -> (CommandStage, bool) {
    ledger.create_report(order).get_stage_at(ledger.now)
}

#[test]
fn keep_withdrawn_burn_open_until_its_cancellation_is_answered_or_overdue() {
    let mut ledger = Ledger::new();
    let [answered, overdue] = [(); 2].map(|()| {
        let burn = create_timed_burn(&ledger);
        ledger.log_order(HOME, &burn, &[OPERATOR]);
        ledger.log_order(HOME, &burn.create_cancellation([0; 16]), &[OPERATOR]);
        burn
    });
    ledger.now = overdue.not_after.add_ms(1);
    assert_eq!(get_stage(&ledger, &answered), (Withdrawn, false));
    ledger.log_outcome(&answered, Cancelled);

    ledger.now = ledger.now.add_ms(OUTCOME_TIMEOUT_MS);
    assert_eq!(get_stage(&ledger, &overdue), (Withdrawn, true));
    ledger.log_outcome(&overdue, Cancelled);
    assert_eq!(get_stage(&ledger, &overdue), (Withdrawn, true));
    assert_eq!(get_stage(&ledger, &answered), (Reported(Cancelled), true));
}

#[test]
fn keep_unapproved_burn_open_while_it_is_contested() {
    let mut ledger = Ledger::new();
    let burn = create_timed_burn(&ledger);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    ledger.now = burn.not_after.add_ms(1);
    for (status, expected) in [(EntryStatus::Contested, (Contested, false)), (EntryStatus::Orphaned, (Orphaned, true))]
    {
        ledger.entries.last_mut().unwrap().status = status;
        assert_eq!(get_stage(&ledger, &burn), expected);
    }
}

#[test]
fn keep_terminal_stage_of_unapproved_burn_that_is_cancelled_afterwards() {
    let mut ledger = Ledger::new();
    let burn = create_timed_burn(&ledger);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    ledger.now = burn.get_start_deadline().add_ms(1);
    assert_eq!(get_stage(&ledger, &burn), (WindowEnded, true));
    ledger.log_order(HOME, &burn.create_cancellation([0; 16]), &[OPERATOR]);
    assert_eq!(get_stage(&ledger, &burn), (WindowEnded, true));
    ledger.log_outcome(&burn, Cancelled);
    assert_eq!(get_stage(&ledger, &burn), (WindowEnded, true));
    assert!(!ledger.derive_status(&ledger.create_report(&burn), ledger.now).may_have_run);
}

#[test]
fn keep_unapproved_burn_open_while_unread_center_may_have_its_approval() {
    let mut ledger = Ledger::new();
    let burn = create_timed_burn(&ledger);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    let mut report = ledger.create_report(&burn);
    report.unread_centers = vec![OTHER.center];
    let times = [burn.get_start_deadline(), burn.not_after.add_ms(OUTCOME_TIMEOUT_MS)];
    assert_eq!(times.map(|time| report.get_stage_at(time.add_ms(1))), [(WindowEnded, false), (WindowEnded, true)]);

    ledger.log_order(HOME, &burn.create_cancellation([0; 16]), &[OPERATOR]);
    let mut report = ledger.create_report(&burn);
    assert!(ledger.derive_status(&report, ledger.now).is_settled);
    report.unread_centers = vec![OTHER.center];
    assert!(!ledger.derive_status(&report, ledger.now).is_settled);
}

#[test]
fn deny_run_of_unapproved_burn_whose_target_has_lost_its_records() {
    for kind in [OutcomeKind::WrongIncarnation, OutcomeKind::EffectUnknown] {
        let cases: [(_, &[_], &[_], _); 4] = [
            (BURN_APID, &[OPERATOR], &[], false),
            (BURN_APID, &[OPERATOR], &[OTHER.center], true),
            (BURN_APID, &[OPERATOR, APPROVER], &[], true),
            (HOUSEKEEPING_APID, &[OPERATOR], &[], true),
        ];
        for (apid, signers, unread_centers, expected) in cases {
            let mut ledger = Ledger::new();
            let order = ledger.create_order(apid);
            ledger.log_order(HOME, &order, signers);
            ledger.log_order(HOME, &order.create_cancellation([0; 16]), &[OPERATOR]);
            ledger.log_outcome(&order, kind);
            let mut report = ledger.create_report(&order);
            report.set_unread_centers(unread_centers);
            let status = ledger.derive_status(&report, ledger.now);
            assert_eq!(status.is_run_unknown, expected, "{kind:?}, {apid}, {signers:?}, {unread_centers:?}");
        }
    }
}

/// Checks that `report` has a forecast and no possible run before a root block can be final, and the reverse afterwards.
#[track_caller]
fn check_bound_of_root(ledger: &Ledger, report: &CommandReport, awaited: AwaitedEvent) {
    let evidence = StatusEvidence { earliest_root_final: ledger.now.add_ms(1), ..deny_uplink() };
    let results = [ledger.now, evidence.earliest_root_final].map(|now| {
        let status = report.derive_status(&ledger.head.state, &evidence, now);
        (status.is_run_unknown, status.allows_forecast(), status.awaited)
    });
    assert_eq!(results, [(false, true, Some(awaited)), (true, false, Some(AwaitedEvent::Outcome))]);
}

#[test]
fn count_possible_run_of_burn_whose_approval_may_be_at_unread_center() {
    for has_wan in [false, true] {
        let mut ledger = Ledger::new();
        let parameters = Parameters { has_wan, ..Parameters::default() };
        ledger.apply_governance(GovernanceAction::SetParameters { parameters });
        let burn = ledger.create_order(BURN_APID);
        ledger.log_order(HOME, &burn, &[OPERATOR]);
        let may_have_run = |ledger: &Ledger, unread_centers: &[NodeId]| {
            let mut report = ledger.create_report(&burn);
            report.unread_centers = unread_centers.to_vec();
            ledger.derive_status(&report, ledger.now).may_have_run
        };
        assert_eq!([may_have_run(&ledger, &[]), may_have_run(&ledger, &[OTHER.center])], [false, true]);
        let mut report = ledger.create_report(&burn);
        report.unread_centers = vec![OTHER.center];
        check_bound_of_root(&ledger, &report, AwaitedEvent::Approval);
        log_uplink(&mut ledger, &burn);
        assert_eq!([may_have_run(&ledger, &[]), may_have_run(&ledger, &[OTHER.center])], [false, true]);
    }
}

#[test]
fn count_possible_run_of_burn_approved_at_unread_center_with_wan() {
    let mut ledger = Ledger::new();
    let parameters = Parameters { has_wan: true, ..Parameters::default() };
    ledger.apply_governance(GovernanceAction::SetParameters { parameters });
    let burn = ledger.create_order(BURN_APID);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    let approval = ledger.log_order(OTHER, &burn, &[OPERATOR, APPROVER]);
    ledger.finalize_logs();
    let outcome = ledger.create_outcome(&burn, Executed);
    let link = ledger.sign_link(ChainEvent::Outcome { outcome, copy: None });
    let execution = ledger.log_entry(OTHER, link);
    assert_eq!(get_stage(&ledger, &burn), (Reported(Executed), true));

    ledger.entries.retain(|entry| ![approval, execution].contains(&entry.location));
    let mut report = ledger.create_report(&burn);
    report.unread_centers = vec![OTHER.center];
    assert_eq!(report.get_stage_at(ledger.now), (AwaitingApproval, false));
    assert!(ledger.derive_status(&report, ledger.now).is_run_unknown, "is_run_unknown is false for an executed burn");
}

/// The entries do not show whether the ruling or the answer came first, so only one of the two stages can be terminal.
#[test]
fn keep_terminal_stage_of_orphaned_unapproved_burn_whose_cancellation_is_answered() {
    for (is_orphaned_first, answer_delay_ms, expected) in
        [(false, 0, Reported(Cancelled)), (true, 0, Reported(Cancelled)), (true, 2 * OUTCOME_TIMEOUT_MS, Orphaned)]
    {
        let mut ledger = Ledger::new();
        let burn = create_timed_burn(&ledger);
        ledger.log_order(HOME, &burn, &[OPERATOR]);
        ledger.log_order(OTHER, &burn.create_cancellation([0; 16]), &[OPERATOR]);
        ledger.now = ledger.now.add_ms(answer_delay_ms);
        for is_ruling in [is_orphaned_first, !is_orphaned_first] {
            match is_ruling {
                true => ledger.entries[0].status = EntryStatus::Orphaned,
                false => ledger.log_outcome(&burn, Cancelled),
            }
            let report = ledger.create_report(&burn);
            assert!(
                !ledger.derive_status(&report, ledger.now).may_have_run
                    && ledger.derive_status(&report, ledger.now).is_settled
            );
            let (stage, is_terminal) = report.get_stage_at(ledger.now);
            assert!(!is_terminal || stage == expected, "the terminal stage {stage} differs from {expected}");
        }
        assert_eq!(get_stage(&ledger, &burn), (expected, true));
    }
}

#[test]
fn count_possible_run_of_orphaned_unapproved_burn_only_if_another_center_is_unread() {
    let mut ledger = Ledger::new();
    let burn = create_timed_burn(&ledger);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    ledger.entries[0].status = EntryStatus::Orphaned;
    let signer = SignerContext { principal: OPERATOR, state: ledger.head.state.clone(), now: ledger.now };
    let mut report = ledger.create_report(&burn);
    let now = burn.get_start_deadline().add_ms(1);
    for (center, expected) in [(HOME.center, false), (OTHER.center, true)] {
        report.unread_centers = vec![center];
        assert!(signer.check_cancellation(&report).is_ok());
        assert_eq!(
            (ledger.derive_status(&report, now).may_have_run, report.get_stage_at(now)),
            (expected, (Orphaned, !expected))
        );
    }
}

#[test]
fn keep_terminal_stage_of_unapproved_burn_after_revocation_or_new_hazard_table() {
    let table = HazardTable { routine: vec![RoutineRule { apid: BURN_APID, offset: 0, pattern: Vec::new() }] };
    for action in [GovernanceAction::RevokePrincipal { id: OPERATOR }, GovernanceAction::SetHazardTable { table }] {
        let mut ledger = Ledger::new();
        let burns = [(); 2].map(|()| {
            let burn = create_timed_burn(&ledger);
            ledger.log_order(HOME, &burn, &[OPERATOR]);
            burn
        });
        ledger.log_order(HOME, &burns[0].create_cancellation([0; 16]), &[OPERATOR]);
        ledger.now = burns[1].not_after.add_ms(OUTCOME_TIMEOUT_MS + 1);
        ledger.apply_governance(action);
        assert_eq!(burns.map(|burn| get_stage(&ledger, &burn)), [(Withdrawn, true), (WindowEnded, true)]);
    }
}

#[test]
fn keep_terminal_stage_of_withdrawn_burn_after_key_rotation_of_its_canceller() {
    let mut ledger = Ledger::new();
    let burn = create_timed_burn(&ledger);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    ledger.log_order(HOME, &burn.create_cancellation([0; 16]), &[OPERATOR]);
    ledger.now = burn.not_after.add_ms(OUTCOME_TIMEOUT_MS + 1);
    assert_eq!(get_stage(&ledger, &burn), (Withdrawn, true));

    let mut principal = ledger.head.state.registry.principals[&OPERATOR].clone();
    principal.key = ledger.fleet.create_signer(KeyOwner::Principal(PrincipalId(50))).get_ed25519_key();
    ledger.apply_governance(GovernanceAction::SetPrincipal { id: OPERATOR, principal });
    assert!(!ledger.derive_status(&ledger.create_report(&burn), ledger.now).may_have_run);
    let (stage, is_terminal) = get_stage(&ledger, &burn);
    assert!(is_terminal);
    assert_eq!(stage, Withdrawn, "the terminal stage withdrawn has changed to {stage}");
}

/// Checks that no element of `stages` differs from an earlier terminal one, and that the last is the terminal `expected`.
#[track_caller]
fn check_stages(stages: &[(CommandStage, bool)], expected: CommandStage) {
    let first_index = stages.iter().position(|(_, is_terminal)| *is_terminal).expect("no stage is terminal");
    let is_stable = stages[first_index..].iter().all(|stage| *stage == (expected, true));
    assert!(is_stable, "a terminal stage has changed or is not {expected}: {stages:?}");
}

fn create_routine_table() -> GovernanceAction {
    let table = HazardTable { routine: vec![RoutineRule { apid: BURN_APID, offset: 0, pattern: Vec::new() }] };
    GovernanceAction::SetHazardTable { table }
}

#[test]
fn keep_terminal_stage_of_approved_burn_that_is_cancelled_after_it_was_orphaned() {
    for signers in [&[OPERATOR, APPROVER][..], &[OPERATOR]] {
        for (is_after_window, answer_delay_ms, expected) in
            [(false, 0, Reported(Cancelled)), (false, 2 * OUTCOME_TIMEOUT_MS, Orphaned), (true, 0, Orphaned)]
        {
            let mut ledger = Ledger::new();
            let burn = create_timed_burn(&ledger);
            ledger.log_order(HOME, &burn, signers);
            ledger.entries[0].status = EntryStatus::Orphaned;
            assert!(ledger.derive_status(&ledger.create_report(&burn), ledger.now).is_settled);
            if is_after_window {
                ledger.now = burn.not_after.add_ms(1);
            }
            let mut stages = vec![get_stage(&ledger, &burn)];
            ledger.log_order(OTHER, &burn.create_cancellation([0; 16]), &[OPERATOR]);
            ledger.now = ledger.now.add_ms(answer_delay_ms);
            stages.push(get_stage(&ledger, &burn));
            ledger.log_outcome(&burn, Cancelled);
            stages.push(get_stage(&ledger, &burn));
            check_stages(&stages, expected);
            assert_eq!(stages[0], (Orphaned, is_after_window));
            assert!(!ledger.derive_status(&ledger.create_report(&burn), ledger.now).may_have_run);
        }
    }
}

#[test]
fn keep_stage_of_command_whose_approval_is_orphaned() {
    let mut ledger = Ledger::new();
    let burn = create_timed_burn(&ledger);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    ledger.finalize_logs();
    ledger.log_order(OTHER, &burn, &[OPERATOR, APPROVER]);
    assert_eq!(get_stage(&ledger, &burn), (AwaitingRoot, false));
    ledger.entries[1].status = EntryStatus::Orphaned;
    let report = ledger.create_report(&burn);
    let status = ledger.derive_status(&report, ledger.now);
    assert_eq!((status.stage, status.awaited), (AwaitingRoot, Some(AwaitedEvent::Approval)));
    assert_eq!(status.obstacles, [Obstacle::ApprovalOrphaned]);
    assert!(!report.is_authorized && !status.may_have_run && !status.is_settled && !status.allows_forecast());

    let status = ledger.derive_status(&report, burn.get_start_deadline().add_ms(1));
    assert_eq!((status.stage, status.is_terminal, status.may_have_run), (WindowEnded, true, false));
    assert_eq!(status.obstacles, [Obstacle::ApprovalOrphaned]);

    ledger.log_order(HOME, &burn, &[OPERATOR, APPROVER]);
    let status = ledger.derive_status(&ledger.create_report(&burn), ledger.now);
    assert_eq!((status.stage, status.awaited), (AwaitingRoot, Some(AwaitedEvent::RootFinality)));
    assert_eq!(status.obstacles, []);
}

#[test]
fn keep_stage_of_cancelled_command_whose_approval_is_orphaned() {
    let mut ledger = Ledger::new();
    let burn = create_timed_burn(&ledger);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    ledger.log_order(OTHER, &burn, &[OPERATOR, APPROVER]);
    ledger.log_order(HOME, &burn.create_cancellation([0; 16]), &[OPERATOR]);
    assert_eq!(get_stage(&ledger, &burn), (AwaitingRoot, false));
    ledger.entries[1].status = EntryStatus::Orphaned;
    let status = ledger.derive_status(&ledger.create_report(&burn), ledger.now);
    assert_eq!((status.stage, status.awaited, status.is_settled), (AwaitingRoot, None, true));
    assert!(matches!(status.obstacles[..], [Obstacle::Unapprovable(_), Obstacle::ApprovalOrphaned]), "{status:?}");

    ledger.now = burn.not_after.add_ms(OUTCOME_TIMEOUT_MS + 1);
    let first = get_stage(&ledger, &burn);
    ledger.log_outcome(&burn, Cancelled);
    check_stages(&[first, get_stage(&ledger, &burn)], WindowEnded);
}

#[test]
fn keep_terminal_stage_of_burn_with_orphaned_approval_that_is_cancelled_afterwards() {
    let mut ledger = Ledger::new();
    let burn = create_timed_burn(&ledger);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    ledger.log_order(OTHER, &burn, &[OPERATOR, APPROVER]);
    ledger.entries[1].status = EntryStatus::Orphaned;
    ledger.now = burn.get_start_deadline().add_ms(1);
    let first = get_stage(&ledger, &burn);
    ledger.log_order(HOME, &burn.create_cancellation([0; 16]), &[OPERATOR]);
    ledger.log_outcome(&burn, Cancelled);
    check_stages(&[first, get_stage(&ledger, &burn)], WindowEnded);
}

#[test]
fn keep_terminal_stage_of_orphaned_burn_that_a_hazard_table_makes_routine() {
    for signers in [&[OPERATOR][..], &[OPERATOR, APPROVER]] {
        for (is_after_window, expected) in [(false, OutcomeUnknown), (true, Orphaned)] {
            let mut ledger = Ledger::new();
            let burn = create_timed_burn(&ledger);
            ledger.log_order(HOME, &burn, signers);
            ledger.entries[0].status = EntryStatus::Orphaned;
            if is_after_window {
                ledger.now = burn.not_after.add_ms(1);
            }
            let first = get_stage(&ledger, &burn);
            ledger.apply_governance(create_routine_table());
            ledger.now = burn.not_after.add_ms(OUTCOME_TIMEOUT_MS + 1);
            check_stages(&[first, get_stage(&ledger, &burn)], expected);
        }
    }
}

#[test]
fn keep_terminal_stage_of_unapproved_burn_that_a_later_hazard_table_releases() {
    let mut ledger = Ledger::new();
    let burn = create_timed_burn(&ledger);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    ledger.now = burn.get_start_deadline();
    let table = HazardTable { routine: vec![RoutineRule { apid: BURN_APID, offset: 0, pattern: Vec::new() }] };
    ledger.apply_governance(GovernanceAction::SetHazardTable { table });
    log_uplink(&mut ledger, &burn);
    assert_eq!(get_stage(&ledger, &burn), (WindowEnded, true));
    ledger.log_outcome(&burn, Missed);
    assert_eq!(get_stage(&ledger, &burn), (WindowEnded, true));
    assert_eq!(ledger.create_report(&burn).class, CommandClass::Hazardous);
}

#[test]
fn keep_terminal_stage_of_unapproved_request_whose_command_ends_later() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    let mut request = burn.create_cancellation([0; 16]);
    request.extensions.needs_approver = true;
    ledger.log_order(HOME, &request, &[OPERATOR]);
    ledger.now = burn.not_after.add_ms(1);
    assert_eq!(get_stage(&ledger, &request), (WindowEnded, true));
    ledger.log_outcome(&burn, Executed);
    assert_eq!(get_stage(&ledger, &request), (WindowEnded, true));
}

#[test]
fn count_possible_run_of_routine_command_whose_approval_is_orphaned() {
    let mut ledger = Ledger::new();
    let mut step = ledger.create_order(HOUSEKEEPING_APID);
    step.extensions.needs_approver = true;
    ledger.log_order(HOME, &step, &[OPERATOR]);
    ledger.log_order(OTHER, &step, &[OPERATOR, APPROVER]);
    ledger.entries.last_mut().unwrap().status = EntryStatus::Orphaned;
    ledger.now = step.not_after.add_ms(1);
    assert!(ledger.create_report(&step).derive_status(&ledger.head.state, &deny_uplink(), ledger.now).may_have_run);
    assert_eq!(get_stage(&ledger, &step), (Orphaned, false));
}

/// No entry dates the table's effect, so a gateway with a newer head than the reader's may have sent the burn.
#[test]
fn keep_terminal_stage_of_unapproved_burn_that_ends_while_a_hazard_table_is_pending() {
    let unrelated = GovernanceAction::SetHazardTable { table: HazardTable { routine: Vec::new() } };
    for (action, is_after_deadline, expected) in [
        (create_routine_table(), false, OutcomeUnknown),
        (create_routine_table(), true, WindowEnded),
        (unrelated, false, WindowEnded),
    ] {
        let mut ledger = Ledger::new();
        let burn = create_timed_burn(&ledger);
        ledger.log_order(HOME, &burn, &[OPERATOR]);
        if is_after_deadline {
            ledger.now = burn.get_start_deadline();
        }
        let earlier_head = ledger.head.clone();
        ledger.apply_governance(action);
        let later_head = std::mem::replace(&mut ledger.head, earlier_head);
        ledger.now = burn.get_start_deadline().add_ms(1_000);
        let mut stages = vec![get_stage(&ledger, &burn)];
        ledger.head = later_head;
        stages.push(get_stage(&ledger, &burn));
        ledger.now = burn.not_after.add_ms(OUTCOME_TIMEOUT_MS + 1);
        stages.push(get_stage(&ledger, &burn));
        check_stages(&stages, expected);
        assert_eq!(stages[0], (WindowEnded, expected == WindowEnded));
    }
}

#[test]
fn count_uplink_under_pending_hazard_table_only_if_governance_has_signed_it() {
    let mut ledger = Ledger::new();
    let burn = create_timed_burn(&ledger);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    log_uplink(&mut ledger, &burn);
    let signed = ledger.fleet.sign_governance(0, vec![create_routine_table()]);
    let now = burn.not_after.add_ms(1);
    for (governance, expected) in [(SignedGovernance::create_unsigned(signed.operation.clone()), false), (signed, true)]
    {
        ledger.log_entry(OTHER, Entry::Governance(Box::new(governance)));
        let report = ledger.create_report(&burn);
        assert_eq!(
            (ledger.derive_status(&report, now).may_have_run, report.get_stage_at(now)),
            (expected, (WindowEnded, !expected))
        );
    }
}

#[test]
fn count_possible_run_of_burn_whose_root_proof_may_be_at_unread_center() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    let mut report = ledger.create_report(&burn);
    assert_eq!(report.stage, AwaitingRoot);
    assert!(!ledger.derive_status(&report, ledger.now).is_run_unknown);
    for center in [HOME.center, OTHER.center] {
        report.unread_centers = vec![center];
        check_bound_of_root(&ledger, &report, AwaitedEvent::RootFinality);
    }
}

#[test]
fn keep_terminal_stage_of_burn_whose_approval_is_logged_after_its_last_start_time() {
    for (status, expected) in [(EntryStatus::GroundFinal, WindowEnded), (EntryStatus::Orphaned, Orphaned)] {
        let mut ledger = Ledger::new();
        let burn = create_timed_burn(&ledger);
        ledger.log_order(HOME, &burn, &[OPERATOR]);
        ledger.entries[0].status = status;
        ledger.now = burn.get_start_deadline().add_ms(1);
        let mut stages = vec![get_stage(&ledger, &burn)];
        ledger.log_order(OTHER, &burn, &[OPERATOR, APPROVER]);
        stages.push(get_stage(&ledger, &burn));
        log_uplink(&mut ledger, &burn);
        ledger.log_outcome(&burn, Missed);
        stages.push(get_stage(&ledger, &burn));
        check_stages(&stages, expected);
        ledger.log_outcome(&burn, Executed);
        assert_eq!(get_stage(&ledger, &burn), (Reported(Executed), true));
        assert!(ledger.create_report(&burn).is_authorized);
    }
}

#[test]
fn keep_approval_of_burn_that_was_logged_while_retirement_of_its_target_was_pending() {
    let mut ledger = Ledger::new();
    ledger.apply_governance(GovernanceAction::RetireSatellite { id: SATELLITE });
    let burn = ledger.log_burn(HOME);
    ledger.entries.iter_mut().for_each(|entry| entry.status = EntryStatus::RootFinal);
    assert_eq!(get_stage(&ledger, &burn), (AwaitingUplink, false));
    assert_eq!(ledger.find_obstacle(&burn, ledger.now), Some(Obstacle::Voided));
}

#[test]
fn give_each_target_of_one_cancellation_its_own_result() {
    check_results_of_targets(Executed, CancelledTooLate);
    check_results_of_targets(EffectUnknown, EffectUnknown);
    check_results_of_targets(WrongIncarnation, WrongIncarnation);
}

/// The first of three targets ends as `first_outcome`, which gives the cancellation `result`.
fn check_results_of_targets(first_outcome: OutcomeKind, result: OutcomeKind) {
    let mut ledger = Ledger::new();
    let burns = [1, 2, 3].map(|number| CommandOrder { nonce: [number; 16], ..create_timed_burn(&ledger) });
    let signers = [FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR];
    for burn in &burns {
        ledger.log_order(HOME, burn, &signers);
    }
    ledger.finalize_logs();
    let targets = burns.iter().map(CancellationTarget::from_order).collect();
    let cancellation = CommandOrder::create_cancellations([9; 16], SATELLITE, targets).remove(0);
    ledger.log_order(HOME, &cancellation, &signers);
    assert_eq!(
        burns.each_ref().map(|burn| ledger.find_obstacle(burn, ledger.now)),
        [const { Some(Obstacle::CancellationPending) }; 3]
    );

    // The outcome of the third burn is not logged yet.
    ledger.log_outcome(&burns[0], first_outcome);
    ledger.log_outcome(&burns[1], Cancelled);
    ledger.log_outcome(&cancellation, result);
    let stages = burns.each_ref().map(|burn| ledger.create_report(burn).cancellations[0].stage);
    assert_eq!(stages, [Reported(result), Reported(Executed), Reported(Accepted)]);
}

#[test]
fn count_possible_run_of_burn_whose_uplink_may_be_in_the_lost_tail_of_a_log() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    ledger.finalize_logs();
    let may_have_run = |ledger: &Ledger, order| {
        ledger.create_report(order).derive_status(&ledger.head.state, &deny_uplink(), ledger.now).may_have_run
    };
    assert!(!may_have_run(&ledger, &burn));
    ledger.apply_governance(GovernanceAction::CloseEpoch { log: OTHER });
    let validators = ledger.fleet.fleet.create_validator_set(LogId { epoch: 1, ..OTHER }, 7);
    ledger.apply_governance(GovernanceAction::ReplaceValidators { center: OTHER.center, validators });
    let pending_burn = ledger.log_burn(HOME);
    ledger.log_entry(
        LogId { epoch: 1, ..OTHER },
        Entry::Governance(Box::new(ledger.fleet.sign_governance(9, Vec::new()))),
    );
    let later_burn = ledger.log_burn(HOME);
    ledger.entries.iter_mut().for_each(|entry| entry.status = EntryStatus::RootFinal);
    assert_eq!([&burn, &pending_burn, &later_burn].map(|order| may_have_run(&ledger, order)), [true, true, false]);
}

#[test]
fn forecast_no_burn_that_a_pending_operation_voids() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    let report = ledger.create_report(&burn);
    assert!(ledger.derive_status(&report, ledger.now).allows_forecast());
    let evidence = StatusEvidence { is_voiding_pending: true, ..StatusEvidence::default() };
    let status = report.derive_status(&ledger.head.state, &evidence, ledger.now);
    assert_eq!((status.allows_forecast(), status.get_label()), (false, "voiding-pending".to_owned()));
}

#[test]
fn forecast_no_burn_whose_log_closes_after_the_lookup() {
    let forked = EpochStatus::Forked { culprits: Vec::new() };
    for (log_status, expected) in [(forked, Obstacle::Contested), (EpochStatus::Closed, Obstacle::VoidingPending)] {
        let mut ledger = Ledger::new();
        let anchored_burn = ledger.log_burn(HOME);
        let anchored_report = ledger.create_report(&anchored_burn);
        ledger.finalize_logs();
        let burn = ledger.log_burn(HOME);
        let report = ledger.create_report(&burn);
        ledger.head = ledger
            .fleet
            .finalize_block(&ledger.head, |state| state.chain.logs.get_mut(&HOME).unwrap().status = log_status);
        let status = ledger.derive_status(&report, ledger.now);
        assert_eq!((status.allows_forecast(), status.obstacles), (false, vec![expected]));
        assert!(ledger.derive_status(&anchored_report, ledger.now).allows_forecast());
    }
}

#[test]
fn name_fork_or_closed_epoch_as_the_cause_of_an_orphaned_burn() {
    let forked = EpochStatus::Forked { culprits: Vec::new() };
    for (log_status, expected) in [(forked, Obstacle::ForkLost), (EpochStatus::Closed, Obstacle::EpochClosed)] {
        let mut ledger = Ledger::new();
        let burn = ledger.log_burn(HOME);
        ledger.entries.iter_mut().for_each(|entry| entry.status = EntryStatus::Orphaned);
        ledger.head = ledger
            .fleet
            .finalize_block(&ledger.head, |state| state.chain.logs.get_mut(&HOME).unwrap().status = log_status);
        for now in [ledger.now, MissionTime::MAX] {
            assert_eq!(ledger.find_obstacle(&burn, now), Some(expected.clone()));
        }
        assert_eq!(ledger.create_report(&burn).leaf_hash, ledger.entries[1].leaf.compute_hash());
    }
}

#[test]
fn keep_stage_of_voided_command() {
    let mut ledger = Ledger::new();
    let [unsent, sent] = [(); 2].map(|()| ledger.log_burn(HOME));
    let routine = ledger.create_order(HOUSEKEEPING_APID);
    ledger.log_order(HOME, &routine, &[APPROVER]);
    ledger.finalize_logs();
    log_uplink(&mut ledger, &sent);
    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: APPROVER });
    for (order, expected) in [(unsent, AwaitingUplink), (sent, Uplinked), (routine, AwaitingUplink)] {
        let status = ledger.derive_status(&ledger.create_report(&order), ledger.now);
        // Each was released before the revocation, so no stage may deny its run or invite a second issue.
        assert!(status.may_have_run && status.awaited == Some(orbital_history::AwaitedEvent::Outcome), "{status:?}");
        assert_eq!((status.stage, status.obstacles), (expected, vec![Obstacle::Voided]));
    }
}

#[test]
fn count_possible_run_of_approved_command_that_was_routine_before_a_hazard_table() {
    let mut ledger = Ledger::new();
    let command = ledger.create_order(HOUSEKEEPING_APID);
    ledger.log_order(HOME, &command, &[OPERATOR, APPROVER]);
    ledger.apply_governance(GovernanceAction::SetHazardTable { table: HazardTable { routine: Vec::new() } });
    let status = ledger.derive_status(&ledger.create_report(&command), ledger.now);
    assert!(status.is_run_unknown, "{status:?}");
}

#[test]
fn end_no_window_by_the_clock_of_one_center() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    let cancellation = burn.create_cancellation([0; 16]);
    ledger.log_order(HOME, &cancellation, &[OPERATOR]);
    let now = std::mem::replace(&mut ledger.now, burn.not_after);
    for command in [burn.compute_id(), cancellation.compute_id()] {
        let delivery = Delivery { command, event: DeliveryEvent::Expired, time: ledger.now };
        ledger.log_entry(OTHER, Entry::Delivery(Box::new(delivery)));
    }
    let status = ledger.derive_status(&ledger.create_report(&burn), now);
    assert_eq!((status.stage, status.obstacles), (AwaitingRoot, vec![Obstacle::CancellationPending]));
}

#[test]
fn keep_stage_when_the_pending_replacement_of_the_key_of_an_outcome_becomes_final() {
    let mut ledger = Ledger::new();
    let [early, late] = [(); 2].map(|()| ledger.log_burn(HOME));
    ledger.finalize_logs();
    ledger.log_outcome(&early, Executed);
    let earlier_head = ledger.head.clone();
    let keys = ledger.fleet.create_signer(KeyOwner::Satellite(NodeId(99))).get_node_keys();
    ledger.apply_governance(GovernanceAction::SetSatellite { id: SATELLITE, keys });
    ledger.log_outcome(&late, Executed);
    for head in [earlier_head, ledger.head.clone()] {
        ledger.head = head;
        let statuses = [&early, &late]
            .map(|order| ledger.create_report(order).derive_status(&ledger.head.state, &deny_uplink(), ledger.now));
        assert_eq!(
            statuses.map(|status| (status.stage, status.may_have_run)),
            [(Reported(Executed), true), (AwaitingUplink, true)]
        );
    }
}

#[test]
fn name_no_limit_of_the_gate_for_burn_with_an_outcome_under_a_replaced_key() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    ledger.finalize_logs();
    let keys = ledger.fleet.create_signer(KeyOwner::Satellite(NodeId(99))).get_node_keys();
    ledger.apply_governance(GovernanceAction::SetSatellite { id: SATELLITE, keys });
    let evidence = StatusEvidence { stall_cause: Some(StallCause::NotAdmitted), ..StatusEvidence::default() };
    let list_obstacles = |ledger: &Ledger| {
        ledger.create_report(&burn).derive_status(&ledger.head.state, &evidence, ledger.now).obstacles
    };
    assert_eq!(list_obstacles(&ledger), [Obstacle::Stalled(StallCause::NotAdmitted)]);
    ledger.log_outcome(&burn, Executed);
    assert_eq!(list_obstacles(&ledger), []);
}

#[test]
fn count_possible_run_of_held_load_although_its_target_requests_the_image() {
    let mut ledger = Ledger::new();
    let action = CommandAction::SoftwareLoad { image: BlobId::from_bytes(b"image").unwrap() };
    let load = CommandOrder { action, ..ledger.create_order(BURN_APID) };
    ledger.log_order(HOME, &load, &[FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR]);
    ledger.finalize_logs();
    let state = ledger.fleet.genesis.create_snapshot().state;
    let evidence = StatusEvidence { earliest_prerequisite: MissionTime::MAX, ..StatusEvidence::default() };
    for (kind, expected) in [(Accepted, false), (Held, true)] {
        ledger.log_outcome(&load, kind);
        let status = ledger.create_report(&load).derive_status(&state, &evidence, load.get_start_deadline());
        assert_eq!(status.may_have_run, expected, "{kind:?}");
    }
}
