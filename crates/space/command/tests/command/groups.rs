//! Replacements, alternatives and selections. `model::groups` explores their orders of arrival.

use crate::{ledger::*, satellite::*};
use OutcomeKind::*;
use orbital_protocol::*;

pub fn create_member(nonce: u128, hour: u64, rivals: &[&CommandOrder], is_alternative: bool) -> CommandOrder {
    let mut order = create_timed_burn(nonce, from_hours(hour), None);
    let rivals = Vec::from_iter(rivals.iter().map(|rival| GroupMember::from_order(rival)));
    order.set_group_link(GroupLink {
        first: rivals.first().copied(),
        revision: rivals.len() as u32,
        is_alternative,
        rivals,
    });
    order
}

pub fn create_selection(first: &CommandOrder, revision: u32, choice: Option<&CommandOrder>) -> CommandOrder {
    first.create_selection([0; 16], GroupMember::from_order(first), revision, choice.map(CommandOrder::compute_id))
}

#[test]
fn run_only_newest_replacement_in_any_order_of_arrival() {
    let original = create_timed_burn(1, from_hours(3), None);
    let second = create_member(2, 4, &[&original], false);
    let third = create_member(3, 2, &[&original, &second], false);
    let orders = [&original, &second, &third];
    for indexes in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut satellite = TestSatellite::new();
        for index in indexes {
            satellite.uplink_order(orders[index]);
            satellite.restart_gate();
        }
        satellite.run_gate_until(from_hours(5));
        let outcomes = orders.map(|order| satellite.list_outcomes(order.compute_id()).pop());
        assert_eq!(outcomes, [Replaced, Replaced, Executed].map(Some), "{indexes:?}");
    }
}

#[test]
fn run_original_if_replacement_is_late_or_not_ready() {
    let original = create_timed_burn(1, from_hours(3), None);
    let image = BlobId::from_bytes(b"image").unwrap();
    let later = create_member(2, 5, &[&original], false);
    let cases = [
        (4, later.clone(), Preempted),
        (2, create_member(2, 1, &[&original], false), Missed),
        (2, CommandOrder { predecessor: Some(create_routine(9).compute_id()), ..later.clone() }, Preempted),
        (2, CommandOrder { action: CommandAction::SoftwareLoad { image }, ..later }, Preempted),
    ];
    for (arrival_hour, replacement, expected) in cases {
        let mut satellite = TestSatellite::new();
        let original = satellite.uplink_order(&original);
        satellite.run_gate_until(from_hours(arrival_hour));
        let replacement = satellite.uplink_order(&replacement);
        satellite.run_gate_until(from_hours(6));
        assert_eq!(
            (&satellite.executed, satellite.list_outcomes(replacement).pop()),
            (&vec![original], Some(expected))
        );
    }
}

#[test]
fn ignore_replacement_and_selection_of_one_signer() {
    let mut satellite = TestSatellite::new();
    let original = create_timed_burn(1, from_hours(3), None);
    let command = satellite.uplink_order(&original);
    let replacement = CommandOrder { action: create_routine(0).action, ..create_member(2, 2, &[&original], false) };
    for mut order in [replacement, create_selection(&original, 1, None)] {
        let bundle = satellite.ledger.log_order(&order, &BOTH_OPERATORS[..1]);
        satellite.assert_ignored(&bundle, CommandError::MissingApprover);
        order.extensions.needs_approver = false;
        let bundle = satellite.ledger.log_order(&order, &BOTH_OPERATORS[..1]);
        satellite.assert_ignored(&bundle, CommandError::InvalidGroupLink("the order lacks needs_approver"));
    }
    satellite.run_gate_until(from_hours(4));
    assert_eq!(satellite.executed, [command]);
}

#[test]
fn run_selected_alternative_or_default() {
    let default = create_timed_burn(1, from_hours(4), None);
    let early = create_member(2, 3, &[&default], true);
    let late = create_member(3, 5, &[&default, &early], true);
    let members = [&default, &early, &late];
    let cases = [
        (None, [Executed, NotSelected, NotSelected]),
        (Some(Some(&default)), [Executed, NotSelected, NotSelected]),
        (Some(Some(&early)), [Replaced, Executed, NotSelected]),
        (Some(Some(&late)), [Replaced, NotSelected, Executed]),
        (Some(None), [Replaced, NotSelected, NotSelected]),
    ];
    for (choice, expected) in cases {
        let mut satellite = TestSatellite::new();
        let commands = members.map(|order| satellite.uplink_order(order));
        satellite.run_gate_until(from_hours(2));
        if let Some(choice) = choice {
            let selection = satellite.uplink_signed_order(&create_selection(&default, 3, choice), &BOTH_OPERATORS);
            assert_eq!(satellite.list_outcomes(selection), [Executed]);
        }
        satellite.restart_gate();
        satellite.run_gate_until(from_hours(6));
        assert_eq!(commands.map(|command| satellite.list_outcomes(command).pop()), expected.map(Some));
        let late_selection = satellite.uplink_signed_order(&create_selection(&default, 4, None), &BOTH_OPERATORS);
        let expected_kind = if expected.contains(&Executed) { Preempted } else { Executed };
        assert_eq!(satellite.list_outcomes(late_selection), [expected_kind]);
    }
}

#[test]
fn keep_alternatives_of_replaced_default_and_ignore_older_selection() {
    let mut satellite = TestSatellite::new();
    let default = create_timed_burn(1, from_hours(4), None);
    let alternative = create_member(2, 3, &[&default], true);
    let replacement = create_member(3, 5, &[&default, &alternative], false);
    let commands = [&default, &alternative, &replacement].map(|order| satellite.uplink_order(order));
    for (revision, expected) in [(1, Replaced), (3, Executed)] {
        let order = create_selection(&default, revision, Some(&alternative));
        let selection = satellite.uplink_signed_order(&order, &BOTH_OPERATORS);
        assert_eq!(satellite.list_outcomes(selection), [expected]);
    }
    satellite.run_gate_until(from_hours(6));
    assert_eq!(
        commands.map(|command| satellite.list_outcomes(command).pop()),
        [Replaced, Executed, Replaced].map(Some)
    );
}

#[test]
fn end_selected_alternative_once_its_replacement_is_ready() {
    let mut satellite = TestSatellite::new();
    let default = create_timed_burn(1, from_hours(4), None);
    let alternative = create_member(2, 3, &[&default], true);
    let mut replacement = create_timed_burn(3, from_hours(5), None);
    let rivals = [&alternative, &default].map(GroupMember::from_order).to_vec();
    replacement.set_group_link(GroupLink { first: Some(rivals[1]), revision: 3, is_alternative: false, rivals });
    let [_, selected] = [&default, &alternative].map(|order| satellite.uplink_order(order));
    satellite.uplink_signed_order(&create_selection(&default, 2, Some(&alternative)), &BOTH_OPERATORS);
    let command = satellite.uplink_order(&replacement);
    assert_eq!(satellite.list_outcomes(selected), [Accepted, Replaced]);
    let selection = satellite.uplink_signed_order(&create_selection(&default, 4, Some(&alternative)), &BOTH_OPERATORS);
    assert_eq!(satellite.list_outcomes(selection), [Expired]);
    satellite.run_gate_until(from_hours(6));
    assert_eq!(satellite.list_outcomes(command), [Accepted, Executed]);
}

#[test]
fn run_nothing_of_group_without_default_or_selection() {
    let mut satellite = TestSatellite::new();
    let command = satellite.uplink_order(&create_member(1, 2, &[], true));
    satellite.run_gate_until(from_hours(3));
    assert_eq!(satellite.list_outcomes(command), [Accepted, NotSelected]);
}

#[test]
fn start_new_replacement_after_old_disk_only_once_original_is_confirmed() {
    for is_confirmed in [false, true] {
        let mut satellite = TestSatellite::new();
        let original = create_timed_burn(1, from_hours(1), Some(from_hours(9).0));
        satellite.uplink_order(&original);
        satellite.counter = Some(1000);
        satellite.restart_gate_at(from_hours(2));
        satellite.open_ground_pass();
        satellite.run_gate_until(from_hours(3));
        let replacement = satellite.uplink_order(&satellite.issue_order(create_member(2, 5, &[&original], false)));
        if is_confirmed {
            let confirmation = original.create_confirmation([0; 16], satellite.boot, CommandClass::Hazardous);
            satellite.uplink_signed_order(&confirmation, &BOTH_OPERATORS);
        }
        satellite.run_gate_until(from_hours(6));
        assert_eq!(satellite.executed, Vec::from_iter(is_confirmed.then_some(replacement)));
    }
}

#[test]
fn refuse_replacement_once_record_of_original_may_be_pruned() {
    let mut satellite = TestSatellite::new();
    let original = CommandOrder { not_after: from_hours(2), ..create_timed_burn(1, from_hours(1), None) };
    let command = satellite.uplink_order(&original);
    satellite.now = from_hours(1);
    assert!(satellite.poll_request().is_some());
    // The record of a failure stays for only 48 hours.
    satellite.gate.handle_result(command, orbital_command::ExecutionResult::Failed);
    satellite.run_gate_until(from_hours(60));
    satellite.open_ground_pass();
    let replacement = satellite.uplink_order(&satellite.issue_order(create_member(2, 61, &[&original], false)));
    assert!(satellite.gate.list_outcomes().all(|outcome| outcome.command != command));
    assert_eq!(satellite.list_outcomes(replacement), [Preempted]);
}

#[test]
fn admit_decision_to_full_gate_before_its_rival_is_due() {
    for is_alternative in [false, true] {
        let mut satellite =
            TestSatellite::with_limits(orbital_command::GateLimits { max_pending_count: 4, max_record_count: 4096 });
        let original = create_timed_burn(1, from_hours(3), None);
        satellite.uplink_order(&original);
        satellite.uplink_order(&create_timed_burn(2, from_hours(20), None));
        // They wait for a command that never arrives, and fill the operator's share of control orders.
        for nonce in [8, 9] {
            let confirmation = create_burn(nonce).create_confirmation([0; 16], satellite.boot, CommandClass::Hazardous);
            satellite.uplink_signed_order(&confirmation, &BOTH_OPERATORS);
        }
        satellite.run_gate_until(from_minutes(if is_alternative { 150 } else { 1 }));
        let member = create_member(3, 9, &[&original], is_alternative);
        satellite.uplink_order(&member);
        if is_alternative {
            satellite.uplink_signed_order(&create_selection(&original, 2, Some(&member)), &BOTH_OPERATORS);
        }
        satellite.run_gate_until(from_hours(10));
        assert_eq!(satellite.executed, [member.compute_id()]);
    }
}

#[test]
fn ignore_member_or_selection_whose_signer_may_not_cancel_the_original() {
    let mut satellite = TestSatellite::new();
    let original = CommandOrder { not_before: from_hours(5), ..create_timed_burn(1, from_hours(6), None) };
    let command = satellite.uplink_order(&original);
    let id = PrincipalId(901);
    satellite.ledger.add_principal(id, Role::Approver);
    let limits = PrincipalLimits { expires_at: Some(from_hours(4)), ..Default::default() };
    satellite.ledger.apply_governance(GovernanceAction::SetPrincipalLimits { id, limits });
    let window = |order| CommandOrder { not_before: MissionTime::ZERO, not_after: from_hours(3), ..order };
    for order in [create_member(2, 2, &[&original], false), create_selection(&original, 1, None)].map(window) {
        let bundle = satellite.ledger.log_order(&order, &[BOTH_OPERATORS[0], id]);
        let bundle = satellite.ledger.finalize_bundle(&bundle);
        satellite.assert_ignored(&bundle, orbital_command::GateError::NoAuthority);
    }
    satellite.run_gate_until(from_hours(7));
    assert_eq!(satellite.executed, [command]);
}

#[test]
fn end_alternative_that_arrives_after_a_selection() {
    let default = create_timed_burn(1, from_hours(4), None);
    let alternative = create_member(2, 3, &[&default], true);
    for choice in [None, Some(&default)] {
        let mut satellite = TestSatellite::new();
        satellite.uplink_order(&default);
        satellite.uplink_signed_order(&create_selection(&default, 2, choice), &BOTH_OPERATORS);
        let command = satellite.uplink_order(&alternative);
        assert_eq!(satellite.list_outcomes(command).pop(), Some(NotSelected));
    }
}

#[test]
fn keep_alternatives_while_selected_command_waits_for_its_stage() {
    let mut satellite = TestSatellite::new();
    let mut default = create_timed_burn(1, from_hours(4), None);
    default.set_prerequisites(&[Prerequisite { satellite: NodeId(1), command: CommandId::default() }]);
    satellite.uplink_order(&default);
    let alternative = satellite.uplink_order(&create_member(2, 3, &[&default], true));
    satellite.uplink_signed_order(&create_selection(&default, 2, Some(&default)), &BOTH_OPERATORS);
    assert_eq!(satellite.list_outcomes(alternative), [Accepted]);
}

#[test]
fn ignore_cancellation_of_burn_by_its_owner_who_is_limited_to_routine_commands() {
    let mut satellite = TestSatellite::new();
    satellite.ledger.add_third_operator();
    let limits = PrincipalLimits { class: Some(CommandClass::Routine), ..Default::default() };
    satellite.ledger.apply_governance(GovernanceAction::SetPrincipalLimits { id: THIRD_OPERATOR, limits });
    let mut burn = create_timed_burn(1, from_hours(1), None);
    burn.extensions.owner = Some(THIRD_OPERATOR);
    let command = satellite.uplink_order(&burn);
    let entry = satellite.ledger.log_cancellation(std::slice::from_ref(&burn), &[THIRD_OPERATOR]);
    let order = satellite.ledger.log_order(&burn.create_cancellation([0; 16]), &[THIRD_OPERATOR]);
    for bundle in [entry, order] {
        satellite.assert_ignored(&bundle, orbital_command::GateError::NoAuthority);
    }
    satellite.run_gate_until(from_hours(2));
    assert_eq!(satellite.executed, [command]);
}

/// Open bug: `journal/bug-limited-principals-end-burn.md`.
#[test]
#[should_panic(expected = "a signer who is limited to routine commands has ended the burn")]
fn ignore_cancellation_of_unseen_burn_by_its_owner_who_is_limited_to_routine_commands() {
    let mut satellite = TestSatellite::new();
    satellite.ledger.add_third_operator();
    let limits = PrincipalLimits { class: Some(CommandClass::Routine), ..Default::default() };
    satellite.ledger.apply_governance(GovernanceAction::SetPrincipalLimits { id: THIRD_OPERATOR, limits });
    let mut burn = create_timed_burn(1, from_hours(1), None);
    burn.extensions.owner = Some(THIRD_OPERATOR);
    let entry = satellite.ledger.log_cancellation(std::slice::from_ref(&burn), &[THIRD_OPERATOR]);
    let bundles = [entry, satellite.ledger.finalize_order(&burn)];
    bundles.iter().for_each(|bundle| drop(satellite.uplink_bundle(bundle)));
    satellite.run_gate_until(from_hours(2));
    assert!(!satellite.executed.is_empty(), "a signer who is limited to routine commands has ended the burn");
}

#[test]
fn report_confirmed_member_again_in_each_boot_that_holds_its_rival() {
    let mut satellite = TestSatellite::new();
    let original = create_timed_burn(1, from_hours(1), Some(from_hours(9).0));
    let replacement = create_member(2, 5, &[&original], false);
    satellite.counter = Some(1000);
    satellite.restart_gate_at(from_hours(2));
    satellite.open_ground_pass();
    let commands = [&original, &replacement].map(|order| satellite.uplink_order(order));
    let confirmation = replacement.create_confirmation([0; 16], satellite.boot, CommandClass::Hazardous);
    satellite.uplink_signed_order(&confirmation, &BOTH_OPERATORS);
    satellite.outcomes.clear();
    satellite.restart_gate();
    satellite.open_ground_pass();
    assert_eq!(commands.map(|command| satellite.list_outcomes(command)), [[Held], [Accepted]]);
}
