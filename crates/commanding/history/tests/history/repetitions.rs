//! The center that decides on the repetitions of a mission gate's packet.

use crate::ledger::*;
use orbital_history::*;
use orbital_protocol::*;

fn find_center(ledger: &Ledger, order: &CommandOrder, unread_log: Option<LogId>) -> Option<NodeId> {
    let mut catalog = CommandCatalog::default();
    let entries = ledger.entries.iter().filter(|entry| Some(entry.location.log) != unread_log);
    entries.for_each(|entry| catalog.add_entry(entry.clone()));
    catalog.find_repetition_center(order.compute_id(), &ledger.head.state.registry, unread_log.is_none(), false)
}

#[test]
fn keep_center_of_packet_whatever_is_signed_or_repeated_elsewhere() {
    for (gate_log, other_log) in [(HOME, OTHER), (OTHER, HOME)] {
        let mut ledger = Ledger::new();
        let burn = ledger.log_unsigned_burn(gate_log);
        ledger.log_order(other_log, &burn, &[OPERATOR]);
        ledger.log_order(other_log, &burn, &[OPERATOR, APPROVER]);
        let repetition = burn.create_repetition([1; 16], ledger.now);
        [other_log, gate_log].into_iter().for_each(|log| _ = ledger.log_order(log, &repetition, &[]));
        for order in [&burn, &repetition] {
            let centers = [None, Some(other_log), Some(gate_log)].map(|unread| find_center(&ledger, order, unread));
            assert_eq!(centers, [Some(gate_log.center), Some(gate_log.center), None]);
        }
    }
}

#[test]
fn take_no_center_from_the_copy_of_the_satellite_while_a_center_is_unread() {
    let mut ledger = Ledger::new();
    let packet = ledger.log_hidden_execution();
    assert_eq!(find_center(&ledger, &packet, Some(HOME)), None);
}

/// Open bug: `journal/bug-repetition-center-depends-on-reader.md`.
#[test]
#[should_panic(expected = "two readers disagree")]
fn keep_center_of_routine_packet_that_its_gate_has_moved_in_flight() {
    let mut ledger = Ledger::new();
    let mut packet = ledger.create_order(HOUSEKEEPING_APID);
    packet.set_routine_only(true, FleetFormat::NEWEST);
    [HOME, OTHER].into_iter().for_each(|log| _ = ledger.log_order(log, &packet, &[OPERATOR]));
    let center = find_center(&ledger, &packet, Some(HOME));
    assert!(center.is_none() || center == find_center(&ledger, &packet, None), "two readers disagree");
}

#[test]
fn refuse_approval_of_identifier_that_has_a_repetition() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_unsigned_burn(HOME);
    let repetition = burn.create_repetition([1; 16], ledger.now);
    ledger.log_order(HOME, &repetition, &[]);
    let refusal = ledger.create_report(&burn).check_approvability(&ledger.head.state, ledger.now).unwrap_err();
    assert!(matches!(refusal, CommandRefusal::Repeated { .. }), "{refusal}");
}

#[test]
fn repeat_packet_unless_its_replacement_is_approved_and_uncancelled() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_unsigned_burn(HOME);
    let mut replacement = ledger.create_order(BURN_APID);
    let first = GroupMember { id: burn.compute_id(), runnable_from: burn.not_before, not_after: burn.not_after };
    replacement.extensions.group = Some(GroupLink { first: Some(first), revision: 1, ..Default::default() }.into());
    replacement.extensions.needs_approver = true;
    ledger.log_order(HOME, &replacement, &[OPERATOR]);
    assert_eq!(ledger.create_report(&burn).list_other_members().count(), 1);
    assert!(!ledger.create_report(&burn).is_superseded());
    ledger.log_order(HOME, &replacement, &[OPERATOR, APPROVER]);
    assert!(ledger.create_report(&burn).is_superseded());
    ledger.log_order(HOME, &replacement.create_cancellation([0; 16]), &[OPERATOR]);
    assert!(!ledger.create_report(&burn).is_superseded());
    let mut selection = burn.create_selection([0; 16], first, 2, None);
    selection.extensions.needs_approver = true;
    ledger.log_order(HOME, &selection, &[OPERATOR, APPROVER]);
    assert!(ledger.create_report(&burn).is_superseded());
}
