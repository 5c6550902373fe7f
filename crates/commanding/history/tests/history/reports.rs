//! The stage, signers and authorization that a report shows.

use crate::ledger::*;
use orbital_history::CommandStage::{self, *};
use orbital_protocol::{OutcomeKind::*, *};

const HOUR_MS: u64 = 3_600_000;

/// Returns the stage and whether it is terminal, `delay_ms` after the window.
fn get_late_stage(ledger: &Ledger, order: &CommandOrder, delay_ms: u64) -> (CommandStage, bool) {
    let mut report = ledger.create_report(order);
    report.apply_time(order.not_after.add_ms(delay_ms));
    (report.stage, report.is_terminal)
}

#[test]
fn keep_signers_and_class_after_each_registry_change() {
    let key = Ledger::new().fleet.create_signer(KeyOwner::Principal(PrincipalId(50))).get_ed25519_key();
    let principal = Principal { name: "successor".into(), key, roles: vec![Role::Approver] };
    for action in [
        GovernanceAction::RevokePrincipal { id: APPROVER },
        GovernanceAction::SetPrincipal { id: APPROVER, principal },
        GovernanceAction::RetireSatellite { id: SATELLITE },
        GovernanceAction::SetHazardTable { table: HazardTable::default() },
    ] {
        let mut ledger = Ledger::new();
        let burn = ledger.log_burn(HOME);
        let routine = ledger.create_order(HOUSEKEEPING_APID);
        ledger.log_order(HOME, &routine, &[APPROVER]);
        ledger.log_outcome(&burn, Executed);
        ledger.log_outcome(&routine, Executed);
        ledger.apply_governance(action.clone());
        let burn = ledger.create_report(&burn);
        let routine = ledger.create_report(&routine);
        assert_eq!(list_names(&burn.signers), ["operator-1", "operator-2"], "{action:?}");
        assert_eq!((burn.stage, burn.is_authorized, burn.registry_sequence), (Reported(Executed), true, 0));
        assert_eq!((routine.class, routine.is_authorized), (CommandClass::Routine, true), "{action:?}");
    }
}

#[test]
fn judge_open_command_under_newest_registry_until_window_ends() {
    let mut ledger = Ledger::new();
    let early_burn = ledger.log_burn(HOME);
    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: APPROVER });
    let revoked_at = ledger.now;
    let late_burn = ledger.log_burn(HOME);
    for (burn, was_authorized) in [(early_burn, true), (late_burn, false)] {
        let mut report = ledger.create_report(&burn);
        let expected = if was_authorized { AwaitingRoot } else { AwaitingApproval };
        assert_eq!((report.stage, report.is_authorized), (expected, false));
        report.apply_time(burn.not_after.add_ms(1));
        assert_eq!(report.is_authorized, was_authorized);
        assert_eq!(report.signers.last().unwrap().key_removed_at, was_authorized.then_some(revoked_at));
    }
}

#[test]
fn name_no_signer_for_forged_signature() {
    let mut ledger = Ledger::new();
    let burn = ledger.create_order(BURN_APID);
    let mut command = ledger.fleet.sign_command(burn.clone(), &[OPERATOR]);
    command.signatures.push((APPROVER, command.signatures[0].1));
    ledger.log_entry(HOME, Entry::Command(Box::new(command)));
    assert_eq!(ledger.create_report(&burn).list_signers(), [OPERATOR]);
}

#[test]
fn keep_execution_as_stage_after_any_later_outcome() {
    for kind in [WrongIncarnation, EffectUnknown, Expired, Cancelled, Missed, Failed, Held, Accepted] {
        let mut ledger = Ledger::new();
        let burn = ledger.log_burn(HOME);
        ledger.log_outcome(&burn, Executed);
        ledger.log_start();
        ledger.log_outcome(&burn, kind);
        let report = ledger.create_report(&burn);
        assert_eq!((report.get_terminal_outcome(), report.outcomes.len()), (Some(Executed), 2), "{kind:?}");
    }
}

#[test]
fn report_newest_hold_despite_replay() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    ledger.log_outcome(&burn, Held);
    let old_hold = ledger.entries.last().unwrap().leaf.entry.clone();
    ledger.log_start();
    ledger.log_outcome(&burn, Held);
    ledger.log_entry(HOME, old_hold);
    assert_eq!(ledger.create_report(&burn).held_boot, Some(ledger.chain.boot));
    ledger.log_outcome(&burn, Accepted);
    let report = ledger.create_report(&burn);
    assert_eq!((report.stage, report.held_boot), (Reported(Accepted), None));
}

#[test]
fn give_every_command_a_terminal_stage() {
    let mut ledger = Ledger::new();
    let [silent, accepted, held] = [(); 3].map(|()| ledger.log_burn(HOME));
    ledger.log_outcome(&accepted, Accepted);
    ledger.log_outcome(&held, Held);
    let unapproved = ledger.create_order(BURN_APID);
    ledger.log_order(HOME, &unapproved, &[OPERATOR]);
    ledger.finalize_logs();
    let unanchored = ledger.log_burn(HOME);
    let approved =
        [(unanchored, AwaitingRoot), (silent, AwaitingUplink), (accepted, Reported(Accepted)), (held, Reported(Held))];
    for (order, stage) in approved {
        let stages = [0, 48 * HOUR_MS, 49 * HOUR_MS].map(|delay_ms| get_late_stage(&ledger, &order, delay_ms));
        assert_eq!(stages, [(stage, false), (WindowEnded, false), (OutcomeUnknown, true)]);
    }
    let stages = [0, 1, 49 * HOUR_MS].map(|delay_ms| get_late_stage(&ledger, &unapproved, delay_ms));
    assert_eq!(stages, [(AwaitingApproval, false), (WindowEnded, true), (WindowEnded, true)]);
}

#[test]
fn ignore_expiry_claim_before_window_ends() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    let claim = Delivery { command: burn.compute_id(), event: DeliveryEvent::Expired, time: MissionTime::MAX };
    for (now, expected_count) in [(ledger.now, 0), (burn.not_after, 1)] {
        ledger.now = now;
        ledger.log_entry(HOME, Entry::Delivery(Box::new(claim.clone())));
        let report = ledger.create_report(&burn);
        assert_eq!((report.stage, report.deliveries.len()), (AwaitingRoot, expected_count));
    }
}

#[test]
fn show_cancellation_from_another_center() {
    let mut ledger = Ledger::new();
    let burn = ledger.create_order(BURN_APID);
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    ledger.log_order(OTHER, &burn.create_cancellation([1; 16]), &[]);
    assert!(ledger.create_report(&burn).cancellations.is_empty());

    ledger.log_order(OTHER, &burn.create_cancellation([2; 16]), &[APPROVER]);
    let report = ledger.create_report(&burn);
    assert_eq!((report.stage, report.cancellations[0].is_authorized), (AwaitingApproval, false));

    let cancellation = burn.create_cancellation([3; 16]);
    ledger.log_order(OTHER, &cancellation, &[OPERATOR]);
    let report = ledger.create_report(&burn);
    let request = report.find_authorized_cancellation().unwrap();
    assert_eq!(
        (report.stage, request.id, list_names(&request.signers)),
        (Withdrawn, cancellation.compute_id(), vec!["operator-1"])
    );

    ledger.log_outcome(&cancellation, Executed);
    assert_eq!(ledger.create_report(&burn).cancellations[1].stage, Reported(Executed));
}

#[test]
fn report_command_that_only_its_target_shows() {
    let mut ledger = Ledger::new();
    let order = ledger.log_hidden_execution();
    let report = ledger.create_report(&order);
    assert_eq!((report.stage, list_names(&report.signers)), (Reported(Executed), vec!["operator-1"]));
    assert_eq!((report.location.log, report.claimed_location), (OTHER, Some(EntryLocation { log: HOME, index: 900 })));
}

#[test]
fn take_no_stage_from_outcome_that_is_logged_after_its_key_was_replaced() {
    let mut ledger = Ledger::new();
    let new_key = KeyOwner::Satellite(NodeId(99));
    let [early_burn, burn] = [(); 2].map(|()| ledger.log_burn(HOME));
    ledger.log_outcome(&early_burn, Executed);
    ledger.log_outcome(&burn, Accepted);
    let keys = ledger.fleet.create_signer(new_key).get_node_keys();
    ledger.apply_governance(GovernanceAction::SetSatellite { id: SATELLITE, keys });
    // The satellite's own chain does not continue from a forged link.
    let genuine_chain = ledger.chain;
    ledger.log_outcome(&burn, Executed);
    ledger.chain = genuine_chain;
    assert_eq!(ledger.create_report(&early_burn).stage, Reported(Executed));
    assert_eq!(ledger.create_report(&burn).stage, Reported(Accepted));

    ledger.satellite_key = new_key;
    ledger.apply_governance(GovernanceAction::RetireSatellite { id: SATELLITE });
    ledger.log_outcome(&burn, Unauthorized);
    let report = ledger.create_report(&burn);
    assert_eq!((report.stage, report.replaced_key_outcomes[0].kind), (Reported(Unauthorized), Executed));
}
