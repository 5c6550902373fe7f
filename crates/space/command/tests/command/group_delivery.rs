//! How a courier delivers decisions and countersignatures, and the outcomes that a group waits for.

use crate::cancellation_delivery::{create_current_boot, report_acceptances};
use crate::groups::{create_member, create_selection};
use crate::{courier::*, ledger::*, satellite::*};
use OutcomeKind::*;
use orbital_command::courier::*;
use orbital_contact_plan::ContactPlan;
use orbital_protocol::*;
use std::sync::Arc;

fn create_gateway(ledger: &Ledger, bundles: &[Arc<CommandBundle>]) -> Courier {
    let mut gateway = create_courier(ledger, GATEWAY, ContactPlan::default());
    gateway.mark_cancellations_complete();
    bundles.iter().for_each(|bundle| gateway.insert_bundle(MissionTime::ZERO, Source::Local, bundle.clone()).unwrap());
    gateway
}

fn sign_report(ledger: &Ledger, order: &CommandOrder, kind: OutcomeKind) -> Report {
    let outcome =
        Outcome { command: order.compute_id(), center: GATEWAY, satellite: TARGET, kind, time: MissionTime(1) };
    Report::Unchained(outcome.sign(&ledger.keys.context, &*ledger.keys.create_signer(KeyOwner::Satellite(TARGET))))
}

/// The original is overdue after a restart. The pass has no second briefing, as if it were one-way.
#[test]
fn start_no_overdue_original_before_the_decision_in_the_pass_of_its_briefing() {
    let original = create_timed_burn(1, from_hours(3), Some(from_hours(1).0));
    let create_replacement = |hour| {
        let mut replacement = create_member(2, hour, &[&original], false);
        replacement.extensions.tolerance_ms = original.extensions.tolerance_ms;
        replacement
    };
    let cases = [
        (create_replacement(3), [Replaced, Executed]),
        (create_replacement(5), [Replaced, Executed]),
        (create_selection(&original, 1, None), [Replaced, Executed]),
        // A decision that cannot apply leaves the original in force.
        (create_replacement(1), [Executed, Missed]),
    ];
    for ((decision, expected), precedes_briefing) in cases.iter().flat_map(|case| [(case, true), (case, false)]) {
        let mut satellite = TestSatellite::new();
        satellite.uplink_order(&original);
        let bundle = satellite.ledger.finalize_order(decision);
        let gateway = create_gateway(&satellite.ledger, std::slice::from_ref(&bundle));
        satellite.run_gate_until(from_minutes(170));
        satellite.restart_gate_at(from_minutes(190));
        if precedes_briefing {
            satellite.uplink_bundle(&bundle).unwrap();
        }
        assert_eq!(satellite.executed, []);
        let commands = gateway.create_briefing(satellite.now, TARGET, (0, 0)).0.commands;
        satellite.receive_briefing(GATEWAY, Briefing { commands, ..satellite.create_briefing() }, true);
        satellite.uplink_bundle(&bundle).unwrap();
        satellite.run_gate_until(from_hours(6));
        let outcomes = [&original, decision].map(|order| satellite.list_outcomes(order.compute_id()).pop());
        assert_eq!(outcomes, expected.map(Some), "{decision:?}, {precedes_briefing}");
    }
}

#[test]
fn start_no_overdue_default_between_a_selection_and_its_alternative() {
    let default = create_timed_burn(1, from_hours(3), Some(from_hours(1).0));
    let alternative = create_member(2, 5, &[&default], true);
    let selection = create_selection(&default, 2, Some(&alternative));
    let mut satellite = TestSatellite::new();
    satellite.uplink_order(&default);
    let bundles = [&selection, &alternative].map(|order| satellite.ledger.finalize_order(order));
    let gateway = create_gateway(&satellite.ledger, &bundles);
    satellite.run_gate_until(from_minutes(170));
    satellite.restart_gate_at(from_minutes(190));
    let commands = gateway.create_briefing(satellite.now, TARGET, (0, 0)).0.commands;
    satellite.receive_briefing(GATEWAY, Briefing { commands, ..satellite.create_briefing() }, true);
    bundles.iter().for_each(|bundle| satellite.uplink_bundle(bundle).unwrap());
    satellite.run_gate_until(from_hours(6));
    assert_eq!(satellite.executed, [alternative.compute_id()]);
}

/// A gate of version 5 does not recognize the tag of the decision, and needs the new briefing.
#[test]
fn release_original_in_a_new_briefing_once_the_target_has_signed_for_the_decision() {
    let mut ledger = Ledger::new();
    let original = create_timed_burn(1, from_hours(3), None);
    let replacement = create_member(2, 5, &[&original], false);
    let bundles = [&original, &replacement].map(|order| ledger.finalize_order(order));
    let mut gateway = create_gateway(&ledger, &bundles);
    let list_releases = |gateway: &Courier| {
        let briefing = gateway.create_briefing(MissionTime::ZERO, TARGET, (0, 0)).0;
        [&original, &replacement].map(|order| briefing.excludes_cancellation(Tag::from_order(order), &[]))
    };
    let version = gateway.get_briefing_version(TARGET);
    assert_eq!(list_releases(&gateway), [false, true]);
    gateway.insert_report(MissionTime::ZERO, sign_report(&ledger, &replacement, Accepted)).unwrap();
    assert_eq!(list_releases(&gateway), [true, true]);
    assert_ne!(gateway.get_briefing_version(TARGET), version);
}

#[test]
fn send_decision_before_the_member_that_it_ends_and_before_a_backlog() {
    let original = create_burn(1);
    let link = create_member(2, 20, &[&original], false).extensions;
    let untimed = CommandOrder { extensions: link, ..create_burn(2) };
    // An untimed replacement starts on arrival, so it keeps its position in the queue.
    for (decision, expected) in [
        (create_member(2, 20, &[&original], false), [3, 0, 1, 2]),
        (create_selection(&original, 1, None), [3, 0, 1, 2]),
        (untimed, [0, 2, 3, 1]),
    ] {
        let mut ledger = Ledger::new();
        let bundles =
            [&create_burn(8), &original, &create_burn(9), &decision].map(|order| ledger.finalize_order(order));
        let messages = run_pass(&mut create_gateway(&ledger, &bundles), MissionTime(1), TARGET);
        assert_eq!(list_sent_indexes(&messages).concat(), expected);
    }
}

fn list_indexes_of_one_way_pass(gateway: &mut Courier, now: MissionTime) -> Vec<u64> {
    gateway.open_session(now, TARGET, SessionKind::OneWayPass);
    let messages = Vec::from_iter(std::iter::from_fn(|| gateway.poll_message(now, TARGET, Urgency::Normal)));
    gateway.close_session(TARGET);
    list_sent_indexes(&messages).concat()
}

#[test]
fn send_no_ended_member_in_a_one_way_pass_before_the_target_has_signed_for_the_decision() {
    let original = create_burn(1);
    for decision in [create_member(2, 20, &[&original], false), create_selection(&original, 1, None)] {
        let mut ledger = Ledger::new();
        let bundles = [&original, &decision].map(|order| ledger.finalize_order(order));
        let mut gateway = create_gateway(&ledger, &bundles);
        assert_eq!(list_indexes_of_one_way_pass(&mut gateway, MissionTime(1)), [1]);
        // A decision that cannot apply leaves the original in force.
        gateway.insert_report(MissionTime(1), sign_report(&ledger, &decision, Missed)).unwrap();
        assert_eq!(list_indexes_of_one_way_pass(&mut gateway, MissionTime(2)), [0]);
    }
}

/// Open bug: `journal/bug-decision-is-late.md`.
#[test]
#[should_panic(expected = "the replaced burn has run")]
fn start_no_replaced_burn_by_its_predecessor_if_a_one_way_pass_loses_the_decision() {
    let mut satellite = TestSatellite::new();
    let predecessor = create_burn(1);
    let original = CommandOrder { predecessor: Some(predecessor.compute_id()), ..create_burn(2) };
    let replacement = CommandOrder { predecessor: original.predecessor, ..create_member(3, 20, &[&original], false) };
    satellite.uplink_order(&original);
    let bundles = [&predecessor, &replacement].map(|order| satellite.ledger.finalize_order(order));
    let sent = list_indexes_of_one_way_pass(&mut create_gateway(&satellite.ledger, &bundles), satellite.now);
    if sent.contains(&bundles[0].index) {
        satellite.uplink_bundle(&bundles[0]).unwrap();
    }
    satellite.run_gate_until(from_hours(1));
    assert!(!satellite.executed.contains(&original.compute_id()), "the replaced burn has run");
}

#[test]
fn return_ended_rival_of_a_held_member_to_a_starting_satellite() {
    let mut ledger = Ledger::new();
    let original = create_timed_burn(1, from_hours(3), None);
    let bundle = ledger.finalize_order(&create_member(2, 5, &[&original], false));
    let mut gateway = create_gateway(&ledger, &[bundle]);
    let now = MissionTime(1);
    gateway.handle_timeout(now);
    let request = Event::OutcomesMissing(vec![(TARGET, original.compute_id())]);
    assert!(std::iter::from_fn(|| gateway.poll_event()).any(|event| event == request));
    let report = sign_report(&ledger, &original, Replaced);
    gateway.insert_requested_report(now, &report);
    gateway.open_session(now, TARGET, SessionKind::TwoWayPass);
    gateway.handle_message(now, TARGET, CourierMessage::Inventory { tags: Vec::new(), is_starting: true }, true);
    assert!(std::iter::from_fn(|| gateway.poll_message(now, TARGET, Urgency::Normal)).any(|message| {
        matches!(message, CourierMessage::ReturnedOutcomes(reports) if reports.iter().any(|other| other.report == report))
    }));
}

#[test]
fn send_countersigned_copy_to_a_target_that_lists_its_command() {
    let mut ledger = Ledger::new();
    let countersigner = PrincipalId(901);
    ledger.add_principal(countersigner, Role::Approver);
    let burn = create_timed_burn(1, from_hours(3), None);
    let copy = ledger.log_order(&burn, &[BOTH_OPERATORS[0], BOTH_OPERATORS[1], countersigner]);
    let copy = ledger.finalize_bundle(&copy);
    let mut gateway = create_gateway(&ledger, std::slice::from_ref(&copy));
    let now = MissionTime(1);
    gateway.open_session(now, TARGET, SessionKind::TwoWayPass);
    let inventory = CourierMessage::Inventory { tags: vec![Tag::from_order(&burn)], is_starting: false };
    gateway.handle_message(now, TARGET, inventory, true);
    let messages = Vec::from_iter(std::iter::from_fn(|| gateway.poll_message(now, TARGET, Urgency::Normal)));
    assert_eq!(list_sent_indexes(&messages), [[copy.index]]);
}

/// An earlier boot has accepted the replacement, and may have run it. The confirmed boot has a disk without it.
#[test]
fn withhold_confirmation_until_its_boot_knows_each_member_that_may_have_run() {
    let mut ledger = Ledger::new();
    let original = create_timed_burn(1, from_hours(1), Some(from_hours(9).0));
    let replacement = create_member(2, 2, &[&original], false);
    let confirmation = original.create_confirmation([0; 16], create_current_boot(), CommandClass::Hazardous);
    let bundles = [&original, &replacement, &confirmation].map(|order| ledger.finalize_order(order));
    let earlier_boot = BootId::derive(&[1; 32]);
    for (boot, now, is_listed, is_sent) in [
        (earlier_boot, from_hours(3), false, false),
        (create_current_boot(), from_hours(3), false, true),
        (earlier_boot, from_hours(3), true, true),
        (earlier_boot, from_minutes(90), false, true),
    ] {
        let mut gateway = create_gateway(&ledger, &bundles);
        report_acceptances(&ledger, &mut gateway, boot, &[&bundles[1]]);
        gateway.open_session(now, TARGET, SessionKind::TwoWayPass);
        let tags = Vec::from_iter(is_listed.then(|| Tag::from_order(&replacement)));
        gateway.handle_message(now, TARGET, CourierMessage::Inventory { tags, is_starting: false }, true);
        let messages = Vec::from_iter(std::iter::from_fn(|| gateway.poll_message(now, TARGET, Urgency::Normal)));
        let indexes = list_sent_indexes(&messages).concat();
        assert_eq!(indexes.contains(&bundles[2].index), is_sent, "{boot:?}, {now}, {is_listed}");
        assert_eq!(indexes.contains(&bundles[1].index), !is_listed);
    }
}
